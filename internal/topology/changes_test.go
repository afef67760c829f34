package topology_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/topology"
)

func TestLayoutFollowsGroupPhasesAndMovedShards(t *testing.T) {
	initial := topology.Layout{RegionCount: 3, GroupCount: 3, ShardCount: 12}
	require.Equal(t, initial, initial.WithChanges(3, slices.Repeat([]topology.GroupPhase{topology.Active}, 3), nil))

	phases := []topology.GroupPhase{topology.Active, topology.Removed, topology.Active, topology.Active}
	layout := initial.WithGroupCount(5).WithChanges(3, phases, map[uint32]uint32{1: 3, 4: 0})
	require.Equal(t, 5, layout.GroupCount, "a group that the phases lack is lost")
	require.Equal(t, initial, layout.GetInitial())
	require.Equal(t, []int{0, 2, 3}, slices.Collect(layout.ListActiveGroups()))
	require.Equal(t, 3, layout.CountActiveGroups())
	require.True(t, layout.IsGroupRemoved(1))
	require.False(t, layout.IsGroupRemoved(4))
	for shard, expected := range []int{0, 3, 2, 0, 0, 2} {
		require.Equal(t, expected, layout.GetShardGroup(shard), "shard %d", shard)
	}
	for group, expected := range []int{2, 2, 3, 0, 0} {
		require.Equal(t, layout.GetNode(1, expected), layout.GetStandby(layout.GetNode(1, group)), "group %d", group)
	}
}

func TestJoiningGroupOwnsNoKey(t *testing.T) {
	initial := topology.Layout{RegionCount: 3, GroupCount: 2, ShardCount: 12}
	layout := initial.WithGroupCount(3)
	require.False(t, layout.IsGroupActive(2))
	for _, key := range []string{"a", "b", "c", "d", "e", "f"} {
		require.Equal(t, initial.GetKeyGroup(key), layout.GetKeyGroup(key), key)
	}
}
