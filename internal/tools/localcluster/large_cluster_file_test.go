package localcluster_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

func TestTopologyCommandsAcceptTheClusterFileOfThousandsOfNodes(t *testing.T) {
	o := startOperator(t, localcluster.Options{RegionCount: 1, GroupCount: 1, TLS: true})
	document, err := os.ReadFile(o.GetClusterFile())
	require.NoError(t, err)
	writeTarget := func(commentBytes int) string {
		path := filepath.Join(t.TempDir(), "target.toml")
		require.NoError(t, os.WriteFile(path, []byte(string(document)+"# "+strings.Repeat("x", commentBytes)+"\n"), 0o600))
		return path
	}
	for _, verb := range []string{"plan", "apply"} {
		output, err := o.runCommand("topology", verb, writeTarget(2<<20))
		require.NoError(t, err, output)
		o.requireRefusal("the limit is 4194304", "topology", verb, writeTarget(4<<20))
	}
}
