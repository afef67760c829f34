package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The steps of a run overlap in real time, so with several cores a shared variable would change its course.
func TestRunWithServerThreadsIsDeterministic(t *testing.T) {
	t.Parallel()
	scenario := newReducedScenario(3)
	scenario.Duration = 600 * millisecond
	getTraceHash := func() uint64 {
		var c *cluster
		runScript(t, scenario.newProfile(), func(s *script) {
			l := s.startFullSizeLoad(scenario)
			s.runFor(scenario.Duration)
			s.crashHost(s.getHost(1, 1), 0)
			l.waitForResults()
			require.NotZero(t, l.selectClasses(hotTrade).countResults())
			c = s.cluster
		})
		return c.traceHash
	}
	require.Equal(t, getTraceHash(), getTraceHash())
}
