package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Until it hears another region, a restarted replica knows only its own old slots.
func TestRestartedReplicaCausesNoRefusalInItsRegion(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(5, 2), func(s *script) {
		restarted, coordinators := s.getHost(0, 1), []*host{s.getHost(0, 0)}
		s.crashHost(restarted, 0)
		s.runFor(3 * time.Second)
		s.restartHost(restarted)
		require.Less(t, s.measureMaxLatency(coordinators, 5*millisecond, time.Second), maxLatency)
	})
}
