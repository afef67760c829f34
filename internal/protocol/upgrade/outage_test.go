package upgrade

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/membership"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/topology"
)

// restartGroup crashes all replicas of a group after the first promisedCount have promised, and starts the last rollbackCount
// of them with earlierRelease. It reports whether any replica has a quorum among the peers whose handshakes succeed.
func restartGroup(t *testing.T, regionCount, promisedCount, rollbackCount int) (hasQuorum bool) {
	const epoch = 1
	nodes, machines := make([]Node, regionCount), make([]membership.Machine, regionCount)
	for region := range nodes {
		node := Node{Supported: laterRelease, Record: Record{Active: earlierRelease.Max}}
		if region < promisedCount {
			for offset := 1; offset < regionCount; offset++ {
				node.GroupPeers = append(node.GroupPeers, topology.NodeID((region+offset)%regionCount))
			}
			require.NoError(t, node.Promise(Attempt{laterRelease.Max, epoch}))
		} else if region >= regionCount-rollbackCount {
			node.Supported = earlierRelease
		}
		require.NoError(t, node.CheckRelease())
		node.ObserveState(epoch, earlierRelease.Max)
		nodes[region], machines[region] = node, membership.New(region, regionCount, membership.NewPromise(wire.LogHeader{Complete: true}, wire.Generation{}), 0)
		machines[region].StartGeneration()
	}
	for range regionCount + 1 {
		for receiver := range nodes {
			members := uint(1) << receiver
			for sender := range nodes {
				if sender == receiver || nodes[receiver].AcceptPeer(topology.NodeID(sender), nodes[sender].GetVersions()) != nil {
					continue
				}
				state := machines[sender].BuildState()
				if machines[receiver].MergeState(&state); machines[receiver].AddState(sender, &state) {
					members |= 1 << sender
				}
			}
			_, ok := machines[receiver].CheckQuorum(members)
			hasQuorum = hasQuorum || ok
		}
	}
	return hasQuorum
}

func TestGroupResumesAfterACrashOfAllNodesDuringFinalize(t *testing.T) {
	require.True(t, restartGroup(t, 3, 1, 0))
	require.True(t, restartGroup(t, 3, 1, 1))
	require.True(t, restartGroup(t, 5, 1, 4))
	require.True(t, restartGroup(t, 3, 1, 2), "no replica has a quorum, so none can cancel the attempt")
}

func TestGroupResumesAfterACrashDuringFinalizeAndTheRollbackOfAMinority(t *testing.T) {
	for _, regionCount := range []int{3, 5} {
		promisedCount := regionCount/2 + 1
		require.True(t, restartGroup(t, regionCount, promisedCount, 0))
		var violation error
		if !restartGroup(t, regionCount, promisedCount, regionCount-promisedCount) {
			violation = fmt.Errorf("none of %d replicas has a quorum, so none can cancel the attempt", regionCount)
		}
		knownbug.ExpectFailure(t, "minority_rollback_stops_group", violation)
	}
}

func TestPromiseEndsOnlyIfAMajorityOfTheGroupHasRolledBackSince(t *testing.T) {
	node, attempt := Node{Supported: laterRelease, Record: Record{Active: earlierRelease.Max}, GroupPeers: []topology.NodeID{1, 2}}, Attempt{laterRelease.Max, 1}
	earlier := Versions{Supported: earlierRelease, Active: earlierRelease.Max}
	require.NoError(t, node.Promise(attempt))
	for _, peer := range []topology.NodeID{1, 1, 3, 4} {
		require.Error(t, node.AcceptPeer(peer, earlier))
	}
	require.NoError(t, node.AcceptPeer(1, Versions{Supported: laterRelease, Active: earlierRelease.Max}))
	require.Error(t, node.AcceptPeer(2, earlier), "peer 1 has been upgraded again")
	require.NoError(t, node.Promise(attempt))
	require.Error(t, node.AcceptPeer(1, earlier), "peer 2 may have made the second promise too")
	require.NoError(t, node.AcceptPeer(2, earlier))
	require.Zero(t, node.Record.Promise)
}
