package main

import (
	"crypto/tls"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/security"
)

func TestCertCommandCreatesUsableFiles(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("cluster.toml", []byte(`
regions = ["local"]
tls_directory = "certs"
[[node]]
name = "first"
region = "local"
group = 0
peer_address = "127.0.0.1:7401"
client_address = "127.0.0.1:7400"
http_address = "localhost:7402"
`), 0o644))
	runCert := func(arguments ...string) error {
		command := newRootCommand()
		command.SetOut(io.Discard)
		command.SetArgs(append([]string{"cert"}, arguments...))
		return command.Execute()
	}
	require.ErrorContains(t, runCert("node"), "forestamp cert ca")
	require.ErrorContains(t, runCert("ca", "--days", "0"), "--days is 0")
	require.NoError(t, runCert("ca"))
	require.ErrorIs(t, runCert("ca"), os.ErrExist)
	require.ErrorContains(t, runCert("node", "missing"), `"missing"`)
	require.NoError(t, runCert("node"))
	require.ErrorContains(t, runCert("node", "first"), "--overwrite")
	require.NoError(t, runCert("node", "first", "--overwrite", "--host", "db.example.com"))
	require.NoError(t, runCert("node", "--overwrite"))
	require.ErrorContains(t, runCert("client", "trading", "--role", "root"), `role is "root"`)
	require.NoError(t, runCert("client", "trading"))

	credentials, err := security.LoadNode("certs", []string{"first"}, 0)
	require.NoError(t, err)
	for _, host := range []string{"127.0.0.1", "localhost", "db.example.com"} {
		require.NoError(t, credentials.GetPeerServerConfig().Certificates[0].Leaf.VerifyHostname(host))
	}
	client, err := tls.LoadX509KeyPair("certs/client.trading.crt", "certs/client.trading.key")
	require.NoError(t, err)
	require.Equal(t, []string{"read-only"}, client.Leaf.Subject.OrganizationalUnit)

	for _, role := range []string{"admin", "read-only"} {
		require.NoError(t, runCert("client", "trading", "--overwrite", "--role", role))
		require.NoError(t, runCert("client", "trading", "--overwrite"))
		client, err = tls.LoadX509KeyPair("certs/client.trading.crt", "certs/client.trading.key")
		require.NoError(t, err)
		require.Equal(t, []string{role}, client.Leaf.Subject.OrganizationalUnit)
	}
}
