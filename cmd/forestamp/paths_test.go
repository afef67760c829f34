package main

import (
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoCommandTakesURLForPath(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("AWS_ENDPOINT_URL_S3", "")
	t.Setenv("AWS_ENDPOINT_URL", "")
	requireRefusal := func(line string) {
		t.Helper()
		root := newRootCommand()
		root.SetOut(io.Discard)
		root.SetArgs(strings.Fields(line))
		require.ErrorContains(t, root.ExecuteContext(t.Context()), "expected a local path", line)
	}
	for _, line := range []string{
		"archive run URL", "archive status URL", "export x --backup URL",
		"backup URL", "restore URL", "restore x --checkpoint URL", "import URL", "import - --checkpoint URL", "check x URL",
		"put key --file URL", "txn --file URL", "init --config URL", "cert ca --directory URL", "cert node --config URL",
		"cert node --directory URL", "cert client x --directory URL", "server --node x --data-dir URL",
		"server --node x --data-dir x --config URL", "status --tls-ca URL", "get key --tls-cert URL", "get key --tls-key URL",
		"bench URL", "bench x --json URL", "bench x --html URL", "bench x --history URL", "bench x --config URL",
		"bench x --data-directory URL", "bench x --profile-directory URL",
	} {
		for _, url := range []string{"s3://bucket/x", "file:/x", "Git+SSH://x"} {
			requireRefusal(strings.ReplaceAll(line, "URL", url))
		}
	}
	requireRefusal("backup -")
	requireRefusal("restore -")
	t.Setenv("FORESTAMP_TLS_CA", "s3://bucket/ca.crt")
	requireRefusal("status")
	entries, err := os.ReadDir(".")
	require.NoError(t, err)
	require.Empty(t, entries)

	for _, path := range []string{"./s3://bucket", "backup-2027-01-07T10:00", "a:b"} {
		root := newRootCommand()
		root.SetOut(io.Discard)
		root.SetArgs([]string{"cert", "ca", "--directory", path})
		require.NoError(t, root.ExecuteContext(t.Context()))
	}
}
