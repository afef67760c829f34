package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The batches of node 4 are late at nodes 0 and 1. Only node 4 receives all three YES votes,
// and nodes 0 and 1 receive its ballots only through the resends of the others.
func TestContestedBatchIsDecidedWithThreePairsOfRegionsBlocked(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(5, 1), func(s *script) {
		s.blockPairs([2]*host{s.hosts[0], s.hosts[4]}, [2]*host{s.hosts[1], s.hosts[4]}, [2]*host{s.hosts[2], s.hosts[3]})
		s.runFor(2 * time.Second)
		for range 3 {
			for _, h := range s.hosts {
				require.NotNil(t, s.commitWithRetries(s.workload.newProbe(), h, 4*time.Second, true), "the call of node %d has no result", h.id)
			}
		}
	})
}
