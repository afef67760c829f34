package deploy

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// systemd takes a termination by SIGHUP for a clean exit, which Restart=on-failure does not cover.
func TestUnitRestartsAServerThatAnEarlyReloadTerminates(t *testing.T) {
	unit, err := os.ReadFile("forestamp@.service")
	require.NoError(t, err)
	require.Regexp(t, `(?m)^RestartForceExitStatus=.*\bSIGHUP\b`, string(unit))
}

func TestImageHasRootCertificates(t *testing.T) {
	content, err := os.ReadFile("Dockerfile")
	require.NoError(t, err)
	require.Regexp(t, `(?s)\nFROM debian.*\nCOPY [^\n]* /etc/ssl/certs/ca-certificates.crt\n`, string(content))
}

// By default Kubernetes evicts an unready pod while the ready ones satisfy the budget.
func TestDisruptionBudgetPermitsNoEvictionOfAnUnreadyPod(t *testing.T) {
	content, err := os.ReadFile("kubernetes/region.yaml")
	require.NoError(t, err)
	require.Contains(t, string(content), "\n  maxUnavailable: 0\n")
	require.NotContains(t, string(content), "AlwaysAllow")
}
