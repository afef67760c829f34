package upgrade

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/membership"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/topology"
)

// restartGroup crashes all replicas of a group after only node 0 has promised, and starts the last rollbackCount
// of them with earlierRelease. It reports whether any replica has a quorum among the peers whose handshakes succeed.
func restartGroup(t *testing.T, regionCount, rollbackCount int) (hasQuorum bool) {
	const epoch = 1
	nodes, machines := make([]Node, regionCount), make([]membership.Machine, regionCount)
	for region := range nodes {
		node := Node{Supported: laterRelease, Record: Record{Active: earlierRelease.Max}}
		if region == 0 {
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
	require.True(t, restartGroup(t, 3, 0))
	require.True(t, restartGroup(t, 3, 1))
	require.True(t, restartGroup(t, 5, 4))
	var violation error
	if !restartGroup(t, 3, 2) {
		violation = errors.New("no replica has a quorum, so none can cancel the attempt")
	}
	knownbug.ExpectFailure(t, "rollback_after_interrupted_finalize", violation)
}
