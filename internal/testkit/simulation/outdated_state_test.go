package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clusterstate "github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// Every running node has lost its cached cluster state, and group 0 has not yet read the stored one. The
// ledger fails the run if group 1 then permits the deletion of a report that the added group 2 still needs.
func TestOutdatedNodesKeepTheRecordsThatAnAddedGroupNeeds(t *testing.T) {
	scriptProfile := newScriptProfile(3, 2)
	scriptProfile.UnrequestedSyncRate, scriptProfile.CachedReadRate = 1, 0
	c := newCluster(newScheduler(*scriptSeed), scriptProfile, Options{})
	require.NoError(t, c.catchFailure(func() {
		c.initializeCluster()
		s := &script{c, t}
		c.topology = newTopologyChanges(c)
		c.topology.updateState(func(next *clusterstate.State) error { return clusterstate.StartChange(next, []int{0, 1, 2}) }, func() {})
		c.runFor(3 * time.Second)
		c.topology.updateState(func(next *clusterstate.State) error {
			clusterstate.ActivateGroup(next, 2, 0)
			return nil
		}, func() {})
		c.runFor(3 * time.Second)

		c.profile.UnrequestedSyncRate = 0
		shared := txn.Request{Operations: []txn.Operation{
			{Kind: txn.Add, Key: c.getGroupKey(1), Delta: 1}, {Kind: txn.Add, Key: topology.NewSystemKey(2, "counter"), Delta: 1},
		}}
		sharedSlot := s.commitOnce(c.hosts[0], c.newRequest(shared, c.hosts[0])).Result.Position.GetSlot()
		c.runFor(500 * millisecond)
		for _, h := range c.getReplicas(2) {
			c.crashHost(h, 0)
			require.Less(t, uint64(h.resolvedSlot), sharedSlot)
		}
		c.profile.UnrequestedSyncRate = 1
		c.runFor(3 * time.Second)

		for _, h := range c.hosts {
			c.crashHost(h, 1)
			h.disk.clusterState = nil
		}
		for _, group := range []int{1, 0} {
			for _, h := range c.getReplicas(group) {
				c.restartHost(h)
			}
			c.runFor(5 * time.Second)
			c.profile.ReadLatency = 1000 * time.Hour
		}
		view := s.getHost(0, 1).process.view
		require.Equal(t, 2, view.Layout.GroupCount)
		require.Greater(t, uint64(view.GetResolvedSlot()), sharedSlot)
		require.Less(t, uint64(view.GetPulledRecordsBound(1)), sharedSlot)
		require.Less(t, uint64(s.getHost(0, 0).process.view.GetPulledRecordsBound(0)), sharedSlot)
	}))
}
