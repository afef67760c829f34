package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clusterstate "github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/txn"
)

// updateState commits a change through h, and waits until every node has cached it.
func (s *script) updateState(h *host) (epoch uint64) {
	next, content := s.prepareStateUpdate(clusterstate.GetRow(s.requireResult(clusterstate.NewReadRequest(clusterstate.StateKey), h)))
	require.True(s.t, s.requireResult(content, h).IsCommitted())
	s.runFor(3 * time.Second)
	return next.Epoch
}

func (s *script) waitForEpoch(epoch uint64, hosts ...*host) {
	s.requireProgress("the nodes to have the epoch", func() bool {
		return isEveryHost(hosts, func(status node.Status) bool { return status.ClusterEpoch == epoch })
	})
}

func TestStateSpreadsFromTheStoreIfEveryCacheIsLost(t *testing.T) {
	runScript(t, newScriptProfile(3, 2), func(s *script) {
		epoch := s.updateState(s.getHost(1, 1))
		for _, h := range s.hosts {
			h.disk.syncStore(len(h.disk.unsynced))
			s.crashHost(h, 0)
			h.disk.clusterState = nil
		}
		s.healCluster()
		s.waitForEpoch(epoch, s.hosts...)
	})
}

func TestRestartsAndCommitsNeedNoReplicaOfGroupZero(t *testing.T) {
	runScript(t, newScriptProfile(5, 2), func(s *script) {
		epoch := s.updateState(s.getHost(0, 0))
		for _, h := range s.hosts {
			s.crashHost(h, 0)
		}
		emptied := s.getHost(4, 1)
		s.replaceDisk(emptied, newDisk(), emptyDisk)
		for _, h := range s.getReplicas(1) {
			s.restartHost(h)
		}
		require.Equal(t, epoch, s.getHost(0, 1).process.node.GetStatus().ClusterEpoch)
		s.waitForEpoch(epoch, emptied)
		require.True(t, s.requireResult(txn.Request{Operations: []txn.Operation{{Kind: txn.Add, Key: s.getGroupKey(1), Delta: 1}}}, emptied).IsCommitted())
	})
}

func TestStateChangesWhileTheDisksAreLowOnSpace(t *testing.T) {
	runScript(t, newScriptProfile(3, 1), func(s *script) {
		setLowOnSpace := func(isLow bool) {
			for _, h := range s.hosts {
				h.process.postInput(protocol.RoleNetwork, protocol.LowOnSpace(isLow))
			}
			s.runFor(2 * time.Second)
		}
		setLowOnSpace(true)
		require.ErrorContains(t, s.waitForReply(s.sendCall(s.hosts[0], &call{request: s.newIncrement()})).Err, "nearly full")
		s.waitForEpoch(s.updateState(s.hosts[0]), s.hosts...)
		setLowOnSpace(false)
	})
}

func TestDrainingNodeChangesTheState(t *testing.T) {
	runScript(t, newScriptProfile(3, 1), func(s *script) {
		s.hosts[0].process.postInput(protocol.RoleCoordinator, protocol.Draining(true))
		s.waitForEpoch(s.updateState(s.hosts[0]), s.hosts...)
		require.ErrorContains(t, s.waitForReply(s.sendCall(s.hosts[0], &call{request: s.newIncrement()})).Err, "draining")
		s.hosts[0].process.postInput(protocol.RoleCoordinator, protocol.Draining(false))
	})
}
