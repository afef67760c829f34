// Package typescript_test runs the TypeScript example and its tests on a real node.
package typescript_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

func TestTypeScriptExample(t *testing.T) {
	if _, err := os.Stat("node_modules"); err != nil {
		t.Skip(`run "npm ci" in examples/typescript first`)
	}
	cluster := localclustertest.Start(t, localcluster.Options{RegionCount: 1, GroupCount: 1})
	url := "http://" + cluster.GetConfig().Nodes[0].HTTPAddress
	runScript := func(arguments ...string) string {
		command := exec.CommandContext(t.Context(), "npm", arguments...)
		command.Env = append(os.Environ(), "FORESTAMP_URL="+url, "npm_config_update_notifier=false")
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	require.Contains(t, runScript("test"), "pass 18")
	require.Regexp(t, `committed: carol has 70, dave has 30\nposition [0-9a-f]{28} at \d{4}-`, runScript("start", "--", url))
}
