package deploy

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func requirePromtool(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool, from Prometheus, is not installed")
	}
}

func TestAlertRules(t *testing.T) {
	requirePromtool(t)
	output, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "alerts_test.yml").CombinedOutput()
	require.NoError(t, err, "%s", output)
}
