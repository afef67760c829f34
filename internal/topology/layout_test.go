package topology_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/topology"
)

func TestPartitionIsTheFirstHashTagOrTheKey(t *testing.T) {
	for key, expected := range map[string]string{
		"{alice}/balance": "alice", "item/{bob}": "bob", "{a}{b}": "a", "{{a}}": "{a", "}{a}": "a",
		"plain": "plain", "{}/x": "{}/x", "{}{a}": "{}{a}", "{open": "{open", "close}": "close}",
	} {
		require.Equal(t, expected, topology.GetPartition(key), key)
	}
}

// Stored data is found by this mapping, so it can never change.
func TestShardOfKeyIsStable(t *testing.T) {
	layout := topology.Layout{RegionCount: 5, GroupCount: 7, ShardCount: 4000}
	const hashOfA = 0xd24ec4f1a98c6e5b // XXH64("a") with seed 0.
	for _, key := range []string{"a", "{a}/balance", "item/{a}"} {
		require.Equal(t, hashOfA%4000, layout.GetShard(key))
		require.Equal(t, hashOfA%4000%7, layout.GetKeyGroup(key))
	}
}

func TestKeysSpreadEvenlyOverGroups(t *testing.T) {
	layout := topology.Layout{RegionCount: 5, GroupCount: 40, ShardCount: topology.DefaultShardCount}
	keyCounts := make([]int, layout.GroupCount)
	for account := range 2000 * layout.GroupCount {
		keyCounts[layout.GetKeyGroup(fmt.Sprintf("{%d}/balance", account))]++
	}
	for _, keyCount := range keyCounts {
		require.InEpsilon(t, 2000, keyCount, 0.1)
	}
}

func TestEachNodeHasOnePositionAndOneStandbyInItsRegion(t *testing.T) {
	for _, groupCount := range []int{1, 2, 7} {
		layout := topology.Layout{RegionCount: 3, GroupCount: groupCount, ShardCount: 10}
		standbys := map[topology.NodeID]bool{}
		for node := range topology.NodeID(layout.NodeCount()) {
			require.Equal(t, node, layout.GetNode(layout.GetRegion(node), layout.GetGroup(node)))
			standby := layout.GetStandby(node)
			require.Equal(t, layout.GetRegion(node), layout.GetRegion(standby))
			require.Equal(t, groupCount == 1, standby == node)
			standbys[standby] = true
		}
		require.Len(t, standbys, layout.NodeCount())
	}
}

func TestValidateNamesTheInvalidCount(t *testing.T) {
	require.NoError(t, topology.Layout{RegionCount: 1, GroupCount: topology.MaxNodeCount, ShardCount: topology.MaxNodeCount}.Validate())
	for expected, layout := range map[string]topology.Layout{
		"region count is 4":  {RegionCount: 4, GroupCount: 1, ShardCount: 1},
		"node count is 0":    {RegionCount: 3, ShardCount: 1},
		"node count is 5000": {RegionCount: 5, GroupCount: 1000, ShardCount: 4000},
		"shard count 1":      {RegionCount: 5, GroupCount: 2, ShardCount: 1},
	} {
		require.ErrorContains(t, layout.Validate(), expected)
	}
}
