package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/txn"
)

// hideIncarnation rebuilds region 0 from an empty disk while region 4, which
// alone knows its highest incarnation, is cut off. All replicas end up trusted.
func (s *script) hideIncarnation() (reconnectInformed func()) {
	rebuilt := s.hosts[0]
	reconnectPair := s.isolateRegions(0, 4)
	for range 3 {
		s.crashHost(rebuilt, 0)
		s.restartHost(rebuilt)
		s.runFor(500 * millisecond)
	}
	s.replaceDisk(rebuilt, newDisk(), emptyDisk)
	reconnectInformed = s.isolateRegions(4)
	reconnectPair()
	s.runFor(time.Second) // The frames that region 4 has sent find no process.
	s.restartHost(rebuilt)
	s.requireProgress("five trusted replicas", func() bool {
		return isEveryHost(s.hosts, func(status node.Status) bool { return status.Trusted })
	})
	return reconnectInformed
}

func TestHigherIncarnationOfRebuiltReplicaCountsAsRestart(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(5, 1), func(s *script) {
		reconnectInformed := s.hideIncarnation()

		// Regions 0, 1 and 4 are a trusted majority, and none of their processes exits.
		s.isolateRegions(2)
		reconnectReserve := s.isolateRegions(3)
		s.runFor(time.Second)
		reconnectInformed()
		s.runFor(time.Second)
		require.False(t, s.hosts[0].process.node.GetStatus().Trusted)
		require.Nil(t, s.commitWithRetries(s.newCounterRequest(txn.Get), s.hosts[1], 10*time.Second, true))

		reconnectReserve()
		s.requireCommit("with one more intact replica", s.hosts[1])
	})
}

// Random seeds almost never reach this case of the quorum phase.
func TestQuorumPhaseConnectsReserveAfterIncarnationBump(t *testing.T) {
	t.Parallel()
	var wideningCount uint64
	for skippedDrawCount := range 15 {
		runScript(t, newScriptProfile(5, 1), func(s *script) {
			s.hideIncarnation()()
			for range skippedDrawCount { // This varies the quorum.
				s.Uint64()
			}
			s.runQuorumPhase()
			wideningCount += s.counters["simulator_quorum_widened"]
		})
	}
	require.Positive(t, wideningCount)
}
