package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

func newTestMover(goal Goal) *Mover {
	m := NewMover(Config{Goal: goal, Tuning: DefaultTuning, Layout: topology.Layout{RegionCount: 1, GroupCount: 4, ShardCount: 40}})
	m.state = cluster.NewFirstState(m.Layout)
	return m
}

func TestMoveTakesItsBytesFromAllSourcesInTurn(t *testing.T) {
	goal := Goal{Destinations: map[int]int{}, ShardBytes: DefaultTuning.MoveBytes / 4}
	for shard := range 20 {
		goal.Destinations[shard] = 3
	}
	routes, err := newTestMover(goal).chooseRoutes()
	require.NoError(t, err)
	var shards [][]uint32
	for _, route := range routes {
		shards = append(shards, route.Shards)
	}
	require.Equal(t, [][]uint32{{0, 4}, {1}, {2}}, shards)
}

func TestInvalidGoalIsAnError(t *testing.T) {
	for expected, destinations := range map[string]map[int]int{"shard is 40": {40: 0}, "group 4, which is not active": {0: 4}, "group 2, which is not active": {0: 2}} {
		m := newTestMover(Goal{Destinations: destinations})
		m.state.Groups[2].Phase = clusterv1.Group_DRAINING
		_, err := m.chooseRoutes()
		require.ErrorContains(t, err, expected)
	}
}

func TestMergedPageHasEachKeyOnceAndTheEarlierEnd(t *testing.T) {
	first, second := &KeyPage{Keys: []ListedKey{{Key: "a"}, {Key: "c"}}}, &KeyPage{Keys: []ListedKey{{Key: "a"}, {Key: "b"}}, Next: "c"}
	require.Equal(t, &KeyPage{Keys: []ListedKey{{Key: "a"}, {Key: "c"}, {Key: "b"}}, Next: "c"}, MergePages(first, second))
	require.Equal(t, "c", MergePages(second, first).Next)
	require.Equal(t, "b", MergePages(second, &KeyPage{Next: "b"}).Next)
}

func TestDestinationIsBlockedOnlyInAReliableView(t *testing.T) {
	const now = time.Hour
	view, routes := protocol.NewView(newTestMover(Goal{}).Layout, 0), []*clusterv1.Route{{Source: 0, Destination: 1}}
	isFound := func(sourceLag time.Duration) bool {
		view.Groups[0].Frontier = state.GetEndedSlot(now - sourceLag)
		_, found := FindBlockedDestination(routes, view, now)
		return found
	}
	require.True(t, isFound(0))
	require.False(t, isFound(view.GetBlockedLag()*9/10), "the node is isolated")
	view.ReliableAt = now + 1
	require.False(t, isFound(0), "the view is catching up")
}
