package security

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"io/fs"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var testNodeNames = []string{"first", "second"}

// newTestAuthority issues both nodes, and one client named after each role.
func newTestAuthority(t *testing.T) *Authority {
	authority, err := CreateAuthority(t.TempDir(), time.Hour)
	require.NoError(t, err)
	for _, name := range testNodeNames {
		require.NoError(t, authority.IssueNode(name, []string{"127.0.0.1", "db.example.com"}, IssueOptions{}))
	}
	for role := RoleReadOnly; role <= RoleAdmin; role++ {
		require.NoError(t, authority.IssueClient(role.String(), role, IssueOptions{}))
	}
	return authority
}

func loadFirstNode(t *testing.T, authority *Authority) *NodeCredentials {
	credentials, err := LoadNode(authority.directory, testNodeNames, 0)
	require.NoError(t, err)
	return credentials
}

func loadClient(t *testing.T, trusted *Authority, files Files) *tls.Config {
	config, err := LoadClientConfig(GetAuthorityFiles(trusted.directory).Certificate, files)
	require.NoError(t, err)
	return config
}

// startRoleServer returns a function that connects anew and reports the role that the server saw.
func startRoleServer(t *testing.T, config *tls.Config) func(*tls.Config) string {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		role, _ := GetRole(request.TLS)
		_, _ = io.WriteString(writer, role.String())
	}))
	server.TLS, server.Config.ErrorLog = config, log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	return func(clientConfig *tls.Config) string {
		client := http.Client{Transport: &http.Transport{TLSClientConfig: clientConfig, DisableKeepAlives: true}}
		response, err := client.Get(server.URL)
		if err != nil {
			return "refused"
		}
		defer func() { _ = response.Body.Close() }()
		body, _ := io.ReadAll(response.Body)
		return string(body)
	}
}

func TestServerSeesTheRoleOfTrustedClientsOnly(t *testing.T) {
	authority, other := newTestAuthority(t), newTestAuthority(t)
	credentials := loadFirstNode(t, authority)
	require.NoError(t, authority.IssueClient("expired", RoleAdmin, IssueOptions{Validity: time.Nanosecond}))
	for anonymousResult, config := range map[string]*tls.Config{"refused": credentials.GetServerConfig(), "none": credentials.GetHTTPServerConfig()} {
		getRole := startRoleServer(t, config)
		for _, name := range []string{"read-only", "read-write", "admin"} {
			require.Equal(t, name, getRole(loadClient(t, authority, GetClientFiles(authority.directory, name))))
		}
		admin := GetClientFiles(authority.directory, "admin")
		require.Equal(t, "admin", getRole(loadClient(t, authority, GetNodeFiles(authority.directory, "second"))))
		require.Equal(t, "refused", getRole(loadClient(t, authority, GetClientFiles(other.directory, "admin"))))
		require.Equal(t, "refused", getRole(loadClient(t, authority, GetClientFiles(authority.directory, "expired"))))
		require.Equal(t, "refused", getRole(loadClient(t, other, admin)), "the client does not trust the server")
		require.Equal(t, anonymousResult, getRole(&tls.Config{RootCAs: loadClient(t, authority, admin).RootCAs}))
	}
}

func TestRoleOrder(t *testing.T) {
	require.True(t, RoleAdmin.Allows(RoleReadWrite) && RoleReadOnly.Allows(RoleReadOnly))
	require.False(t, RoleReadOnly.Allows(RoleReadWrite) || RoleReadWrite.Allows(RoleAdmin) || Role(0).Allows(0))
	for _, name := range []string{"", "none", "node", "Admin"} {
		_, err := ParseRole(name)
		require.Error(t, err, name)
	}
	_, err := GetRole(nil)
	require.ErrorIs(t, err, ErrNoCertificate)
}

func TestReplacedFilesApplyWithoutRestart(t *testing.T) {
	authority, next := newTestAuthority(t), newTestAuthority(t)
	credentials := loadFirstNode(t, authority)
	getRole := startRoleServer(t, credentials.GetServerConfig())
	client := loadClient(t, authority, GetClientFiles(authority.directory, "read-only"))
	nextClient := loadClient(t, authority, GetClientFiles(next.directory, "admin"))
	require.Equal(t, "read-only", getRole(client))
	require.Equal(t, "refused", getRole(nextClient))
	initialExpiry := credentials.GetExpiry()

	// Invalid files leave the previous ones in use.
	require.NoError(t, os.WriteFile(GetNodeFiles(authority.directory, "first").Key, []byte("truncated"), 0o600))
	time.Sleep(reloadInterval)
	require.Equal(t, "read-only", getRole(client))

	options := IssueOptions{Validity: 30 * time.Minute, Overwrite: true}
	require.NoError(t, authority.IssueNode("first", []string{"127.0.0.1"}, options))
	require.NoError(t, authority.IssueClient("read-only", RoleReadWrite, options))
	authorityPath := GetAuthorityFiles(authority.directory).Certificate
	bundle := append(readFile(t, authorityPath), readFile(t, GetAuthorityFiles(next.directory).Certificate)...)
	require.NoError(t, os.WriteFile(authorityPath, bundle, 0o644))
	time.Sleep(reloadInterval)
	require.Equal(t, "read-write", getRole(client))
	require.Equal(t, "admin", getRole(nextClient))
	require.True(t, credentials.GetExpiry().Before(initialExpiry))
}

func readFile(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func TestKeysArePrivateAndNotOverwritten(t *testing.T) {
	authority := newTestAuthority(t)
	directory := authority.directory
	for files, createAgain := range map[Files]func() error{
		GetAuthorityFiles(directory):       func() error { _, err := CreateAuthority(directory, 0); return err },
		GetNodeFiles(directory, "first"):   func() error { return authority.IssueNode("first", nil, IssueOptions{}) },
		GetClientFiles(directory, "admin"): func() error { return authority.IssueClient("admin", RoleAdmin, IssueOptions{}) },
	} {
		info, err := os.Stat(files.Key)
		require.NoError(t, err)
		require.Equal(t, fs.FileMode(0o600), info.Mode())
		expected := readFile(t, files.Key)
		require.ErrorIs(t, createAgain(), fs.ErrExist)
		require.ErrorIs(t, writeFile(files.Key, nil, 0o600, false), fs.ErrExist)
		require.Equal(t, expected, readFile(t, files.Key))
	}
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 12, "no temporary file remains")
}

func TestInvalidParametersAreNamed(t *testing.T) {
	authority := newTestAuthority(t)
	require.ErrorContains(t, authority.IssueClient("a/../b", RoleAdmin, IssueOptions{}), "name is")
	require.ErrorContains(t, authority.IssueClient("a", 0, IssueOptions{}), "role is")
	require.ErrorContains(t, authority.IssueClient("a", RoleAdmin, IssueOptions{Validity: -1}), "validity is")
	require.ErrorContains(t, authority.IssueNode("a", []string{"db:7400"}, IssueOptions{}), "host is")
}

func TestNodeRefusesToStartWithWrongCertificate(t *testing.T) {
	authority, other := newTestAuthority(t), newTestAuthority(t)
	target := GetNodeFiles(authority.directory, "first")
	for expectedError, source := range map[string]Files{
		`name "second"`:     GetNodeFiles(authority.directory, "second"),
		`unit "admin"`:      GetClientFiles(authority.directory, "admin"),
		"unknown authority": GetNodeFiles(other.directory, "first"),
	} {
		require.NoError(t, os.Rename(source.Certificate, target.Certificate))
		require.NoError(t, os.Rename(source.Key, target.Key))
		_, err := LoadNode(authority.directory, testNodeNames, 0)
		require.ErrorContains(t, err, expectedError)
	}
}

func TestNodeCertificateNeedsBothUsages(t *testing.T) {
	authority := newTestAuthority(t)
	credentials := loadFirstNode(t, authority)
	initialExpiry := credentials.GetExpiry()
	for usage, missing := range map[x509.ExtKeyUsage]string{x509.ExtKeyUsageServerAuth: "client", x509.ExtKeyUsageClientAuth: "server"} {
		template, err := newTemplate("first", nodeUnit)
		require.NoError(t, err)
		template.ExtKeyUsage, template.DNSNames = []x509.ExtKeyUsage{usage}, []string{peerServerName}
		options := IssueOptions{Validity: 30 * time.Minute, Overwrite: true}
		require.NoError(t, createCertificate(GetNodeFiles(authority.directory, "first"), template, &authority.signer, options))
		credentials.reloader.loadedAt = time.Time{}
		require.Equal(t, initialExpiry, credentials.GetExpiry(), "a reload keeps the previous certificate")
		_, err = LoadNode(authority.directory, testNodeNames, 0)
		require.ErrorContains(t, err, "verify for "+missing+" authentication")
	}
}

// Another CA may issue a certificate that outlives its own.
func TestExpiryIsLimitedByTheIssuer(t *testing.T) {
	authority := newTestAuthority(t)
	authorityPath, issuer := GetAuthorityFiles(authority.directory).Certificate, *authority.signer.Leaf
	renewedPEM, nodeExpiry := readFile(t, authorityPath), loadFirstNode(t, authority).GetExpiry()
	issuer.NotAfter = nodeExpiry.Add(-10 * time.Minute)
	issuerDER, err := x509.CreateCertificate(rand.Reader, &issuer, &issuer, issuer.PublicKey, authority.signer.PrivateKey)
	require.NoError(t, err)
	issuerPEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: issuerDER})
	require.NoError(t, os.WriteFile(authorityPath, issuerPEM, 0o644))
	require.Equal(t, issuer.NotAfter, loadFirstNode(t, authority).GetExpiry())

	require.NoError(t, os.WriteFile(authorityPath, append(issuerPEM, renewedPEM...), 0o644))
	require.Equal(t, nodeExpiry, loadFirstNode(t, authority).GetExpiry(), "one valid chain suffices")

	clientAuthority := newTestAuthority(t).signer
	clientIssuer := *clientAuthority.Leaf
	clientIssuer.NotAfter = issuer.NotAfter
	clientIssuerDER, err := x509.CreateCertificate(rand.Reader, &clientIssuer, &clientIssuer, clientIssuer.PublicKey, clientAuthority.PrivateKey)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(authorityPath, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: clientIssuerDER}), renewedPEM...), 0o644))
	require.Equal(t, clientIssuer.NotAfter, loadFirstNode(t, authority).GetExpiry(), "an issuer of only client certificates counts too")

	renamed := *authority.signer.Leaf
	renamed.RawSubject, renamed.Subject.CommonName = nil, "renamed"
	renamedDER, err := x509.CreateCertificate(rand.Reader, &renamed, &renamed, renamed.PublicKey, authority.signer.PrivateKey)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(authorityPath, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: renamedDER}), issuerPEM...), 0o644))
	require.Equal(t, issuer.NotAfter, loadFirstNode(t, authority).GetExpiry(), "the same key under another name is no renewal")
}
