package security

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"
)

// Default validity periods.
const (
	DefaultAuthorityValidity = 10 * 365 * 24 * time.Hour
	DefaultValidity          = 365 * 24 * time.Hour
)

const (
	// peerServerName is in every node certificate. Nodes verify it instead of the
	// dialed host, so a peer address can change without a new certificate.
	peerServerName = "node.forestamp.invalid"
	// backdatePeriod lets hosts whose clocks are behind accept a new certificate.
	backdatePeriod = 24 * time.Hour
)

// IssueOptions holds the parameters that all issued certificates have.
type IssueOptions struct {
	// Validity is cut short by the expiry of the authority. Zero means DefaultValidity.
	Validity time.Duration
	// Overwrite permits replacing an existing certificate and key.
	Overwrite bool
}

// Authority issues certificates into the directory that holds its own files.
type Authority struct {
	directory string
	signer    tls.Certificate
}

// CreateAuthority writes a new certificate authority into directory, which it
// creates if necessary. It never replaces an existing authority.
func CreateAuthority(directory string, validity time.Duration) (*Authority, error) {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Forestamp CA " + rand.Text()[:8]},
		IsCA:    true, BasicConstraintsValid: true, MaxPathLenZero: true,
		KeyUsage: x509.KeyUsageCertSign,
	}
	if err := createCertificate(GetAuthorityFiles(directory), template, nil, IssueOptions{Validity: validity}); err != nil {
		return nil, err
	}
	return LoadAuthority(directory)
}

// LoadAuthority reads the authority in directory. If its certificate file lists
// several certificates, the first must match the key.
func LoadAuthority(directory string) (*Authority, error) {
	files := GetAuthorityFiles(directory)
	signer, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
	if err != nil {
		return nil, fmt.Errorf("load certificate authority from %s: %w", directory, err)
	}
	if expiry := signer.Leaf.NotAfter; time.Now().After(expiry) {
		return nil, fmt.Errorf("%s expired at %s", files.Certificate, expiry.Format(time.RFC3339))
	}
	return &Authority{directory, signer}, nil
}

// IssueNode writes the certificate of the node called name. hosts lists the DNS
// names and IP addresses at which clients reach it.
func (a *Authority) IssueNode(name string, hosts []string, options IssueOptions) error {
	template, err := newTemplate(name, nodeUnit)
	if err != nil {
		return err
	}
	template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	template.DNSNames = []string{peerServerName}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if hostPattern.MatchString(host) {
			template.DNSNames = append(template.DNSNames, host)
		} else {
			return fmt.Errorf("host is %q, expected a DNS name or an IP address without a port", host)
		}
	}
	return createCertificate(GetNodeFiles(a.directory, name), template, &a.signer, options)
}

// IssueClient writes the certificate of the client called name.
func (a *Authority) IssueClient(name string, role Role, options IssueOptions) error {
	if !role.isValid() {
		return fmt.Errorf("role is %d, expected read-only, read-write or admin", int(role))
	}
	template, err := newTemplate(name, role.String())
	if err != nil {
		return err
	}
	return createCertificate(GetClientFiles(a.directory, name), template, &a.signer, options)
}

func newTemplate(name, unit string) (*x509.Certificate, error) {
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: name, OrganizationalUnit: []string{unit}},
		BasicConstraintsValid: true,
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}, validateName(name)
}

// createCertificate generates a key and writes it with a certificate that is
// signed by signer or, if signer is nil, by the key itself.
func createCertificate(files Files, template *x509.Certificate, signer *tls.Certificate, options IssueOptions) error {
	if options.Validity < 0 {
		return fmt.Errorf("validity is %v, expected a positive duration", options.Validity)
	} else if options.Validity == 0 {
		options.Validity = DefaultValidity
	}
	if !options.Overwrite {
		if err := files.RequireAbsent(); err != nil {
			return err
		}
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdatePeriod), time.Now().Add(options.Validity)
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	} else if template.NotAfter.After(signer.Leaf.NotAfter) {
		template.NotAfter = signer.Leaf.NotAfter
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(files.Key), 0o700); err != nil {
		return err
	}
	keyPEM := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})
	if err := writeFile(files.Key, keyPEM, 0o600, options.Overwrite); err != nil {
		return err
	}
	certificatePEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER})
	return writeFile(files.Certificate, certificatePEM, 0o644, options.Overwrite)
}
