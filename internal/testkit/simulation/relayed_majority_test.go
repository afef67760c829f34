package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

func TestMajorityThatIsConnectedOnlyThroughAnotherGroupCommits(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 2), func(s *script) {
		tryTransfer := func() bool {
			return s.commitWithRetries(newTransfer(s.drawAccount(0), s.drawAccount(0)), s.hosts[0], 20*time.Second, true) != nil
		}
		s.warmUp()
		unblockLinks := s.network.blockLinks(func(from, to topology.NodeID) bool { return max(from, to) == 2 })
		s.runFor(8 * time.Second)
		require.True(t, tryTransfer())
		s.crashHost(s.hosts[1], 0)
		s.runFor(5 * time.Second)
		require.True(t, tryTransfer(), "group 0 commits nothing although nodes 0 and 2 have a path through group 1")
		unblockLinks()
		require.True(t, tryTransfer())
	})
}

func TestReplicaThatIsBehindWithoutADirectLinkToItsGroupCounts(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 2), func(s *script) {
		tryTransfer := func() bool {
			return s.commitWithRetries(newTransfer(s.drawAccount(0), s.drawAccount(0)), s.hosts[0], 20*time.Second, true) != nil
		}
		s.warmUp()
		unblockLinks := s.network.blockLinks(func(from, to topology.NodeID) bool { return max(from, to) == 2 })
		endOutage := s.network.blockLinks(func(from, to topology.NodeID) bool { return from == 2 || to == 2 })
		for range 3 {
			require.True(t, tryTransfer())
			s.runFor(time.Second)
		}
		s.crashHost(s.hosts[1], 0)
		endOutage()
		s.runFor(5 * time.Second)
		var violation error
		if !tryTransfer() {
			violation = errors.New("group 0 commits nothing although nodes 0 and 2 have a path through group 1")
		}
		knownbug.ExpectFailure(t, "relayed_majority_stops", violation)
		unblockLinks()
	})
}

func TestReplicaThatStartsWithoutADirectLinkToItsGroupCounts(t *testing.T) {
	t.Parallel()
	runScript(t, newScriptProfile(3, 2), func(s *script) {
		s.warmUp()
		unblockLinks := s.network.blockLinks(func(from, to topology.NodeID) bool { return max(from, to) == 2 })
		s.crashHost(s.hosts[2], 0)
		s.restartHost(s.hosts[2])
		s.runFor(20 * time.Second)
		s.crashHost(s.hosts[1], 0)
		s.runFor(5 * time.Second)
		var violation error
		if s.commitWithRetries(newTransfer(s.drawAccount(0), s.drawAccount(0)), s.hosts[0], 20*time.Second, true) == nil {
			violation = errors.New("group 0 commits nothing although nodes 0 and 2 have a path through group 1")
		}
		knownbug.ExpectFailure(t, "relayed_majority_stops", violation)
		unblockLinks()
	})
}

// Replica 0 restarts with a link to replica 1 alone, and so measures only two clocks of five.
func TestReplicaThatStartsWithOneDirectLinkCompletesAMajorityOfFive(t *testing.T) {
	t.Parallel()
	runAvailabilityScript(t, 5, func(s *script, f *availabilityInjector) {
		f.stopReplica(s.hosts[2])
		f.blockPair(s.hosts[0], s.hosts[3])
		f.blockPair(s.hosts[0], s.hosts[4])
		f.restartReplicas(s.hosts[:1])
		require.True(t, f.checkCommits())
		f.stopReplica(s.hosts[3])
		s.runFor(5 * time.Second)
		require.Len(t, f.findQuorum(), 3)
		var violation error
		if s.commitWithRetries(s.newCounterRequest(txn.Add), s.hosts[1], 20*time.Second, true) == nil {
			require.False(t, s.hosts[0].process.node.GetStatus().Synchronized)
			violation = errors.New("group 0 commits nothing although nodes 0 and 4 have direct links to node 1")
		}
		knownbug.ExpectFailure(t, "starting_replica_lacks_cluster_time", violation)
		// One more direct link suffices for the commits that runAvailabilityScript requires.
		f.blockedPairs = f.blockedPairs[:1]
	})
}
