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
