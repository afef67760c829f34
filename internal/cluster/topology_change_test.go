package cluster_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

func newState(groupCount, shardCount int) *cluster.State {
	return cluster.NewFirstState(topology.Layout{RegionCount: 3, GroupCount: groupCount, ShardCount: shardCount})
}

// runStep carries out the next step through the validation of an update, with at most maxMoveCount moves.
func runStep(t *testing.T, state *cluster.State, maxMoveCount int) (next *cluster.State, moveCount int) {
	next, _, err := cluster.PrepareUpdate(state, 1, func(next *cluster.State) error {
		switch kind, group := cluster.GetNextStep(next); kind {
		case cluster.StepActivate:
			cluster.ActivateGroup(next, group, 0)
		case cluster.StepMove:
			moves := cluster.PlanMoves(next)
			require.Len(t, moves, cluster.CountMoves(next))
			if moveCount = min(len(moves), maxMoveCount); next.ShardMap.MovedShards == nil {
				next.ShardMap.MovedShards = map[uint32]uint32{}
			}
			for _, move := range moves[:moveCount] {
				require.Equal(t, clusterv1.Group_ACTIVE, next.Groups[move.Destination].Phase)
				next.ShardMap.MovedShards[uint32(move.Shard)] = uint32(move.Destination)
			}
		case cluster.StepRemove:
			require.Zero(t, cluster.CountShards(next)[group])
			cluster.RemoveGroup(next, group, 7)
		default:
			cluster.AdvanceChange(next)
		}
		return nil
	})
	require.NoError(t, err)
	return next, moveCount
}

func TestChangesMoveTheFewestShardsAndEndBalanced(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		shardCount := 20 + random.IntN(100)
		state := newState(1+random.IntN(5), shardCount)
		for range 4 {
			groups := slices.DeleteFunc(cluster.ListTargetGroups(state), func(group int) bool { return group > 0 && random.IntN(3) == 0 })
			for index := range random.IntN(3) {
				groups = append(groups, len(state.Groups)+index)
			}
			require.NoError(t, cluster.StartChange(state, groups))
			// A group keeps at most the larger share, and only shardCount mod len(groups) of them get that.
			keptCount, largerCount := 0, 0
			for _, group := range groups {
				count := cluster.CountShards(state)[group]
				if keptCount += min(count, shardCount/len(groups)); count > shardCount/len(groups) {
					largerCount++
				}
			}
			expectedCount, movedCount := shardCount-keptCount-min(largerCount, shardCount%len(groups)), 0
			for cluster.IsChangeUnfinished(state) {
				var count int
				state, count = runStep(t, state, 1+random.IntN(9))
				movedCount += count
			}
			require.Equal(t, expectedCount, movedCount, "seed %d", seed)
			require.Equal(t, groups, cluster.ListGroups(state), "seed %d", seed)
			counts := make([]int, len(state.Groups))
			for shard := range shardCount {
				counts[cluster.GetShardGroup(state, shard)]++
			}
			require.Equal(t, counts, cluster.CountShards(state))
			for _, group := range groups {
				require.InDelta(t, float64(shardCount)/float64(len(groups)), counts[group], 0.999, "seed %d", seed)
			}
		}
	}
}

func TestStartChangeIsIdempotentAndRefusesBadTargets(t *testing.T) {
	state := newState(3, 5)
	require.NoError(t, cluster.StartChange(state, []int{0, 1, 2}))
	require.Nil(t, state.TopologyChange, "a target that is reached starts a change")
	require.NoError(t, cluster.StartChange(state, []int{0, 2, 3}))
	started := proto.CloneOf(state)
	require.NoError(t, cluster.StartChange(state, []int{0, 2, 3}))
	require.ErrorContains(t, cluster.StartChange(state, []int{0, 2}), "the change to the groups [0 2 3] is unfinished")
	require.True(t, proto.Equal(started, state))
	for cluster.IsChangeUnfinished(state) {
		state, _ = runStep(t, state, 5)
	}
	completed := proto.CloneOf(state)
	require.NoError(t, cluster.StartChange(state, []int{0, 2, 3}))
	for expected, groups := range map[string][]int{
		"omits group 0": {2, 3}, "group 1, which was removed": {0, 1}, "new group 5, expected the next unused ID, which is 4": {0, 5},
		"has 6 groups, expected at most the shard count 5": {0, 2, 3, 4, 5, 6},
	} {
		require.ErrorContains(t, cluster.StartChange(state, groups), expected)
	}
	require.True(t, proto.Equal(completed, state))
}

func TestPauseStopsAndCancelEndsAChange(t *testing.T) {
	for stepCount, expectedGroups := range [][]int{{0, 1}, {0, 1, 2}, {0, 1, 2}, {0, 1, 2}, {0, 2}} {
		state := newState(2, 4)
		require.ErrorIs(t, cluster.CancelChange(state), cluster.ErrNoChange)
		require.NoError(t, cluster.StartChange(state, []int{0, 2}))
		for range stepCount {
			state, _ = runStep(t, state, 1)
		}
		require.NoError(t, cluster.SetChangePaused(state, true))
		kind, _ := cluster.GetNextStep(state)
		require.Equal(t, cluster.StepNone, kind)
		counts := cluster.CountShards(state)
		require.NoError(t, cluster.CancelChange(state))
		require.ErrorContains(t, cluster.SetChangePaused(state, false), "being canceled")
		for cluster.IsChangeUnfinished(state) {
			state, _ = runStep(t, state, 1)
		}
		require.Equal(t, clusterv1.TopologyChange_CANCELED, state.TopologyChange.Phase)
		require.Equal(t, expectedGroups, cluster.ListGroups(state), "after %d steps", stepCount)
		require.Equal(t, expectedGroups, cluster.ListTargetGroups(state), "after %d steps", stepCount)
		require.Equal(t, counts, cluster.CountShards(state))
	}
}

func TestJoiningGroupTakesTheGateOfGroupZeroUnlessAFreezeHasWrittenItsOwn(t *testing.T) {
	encodeGate := func(version uint64, gate *cluster.Gate) txn.Row {
		data, err := proto.Marshal(gate)
		require.NoError(t, err)
		return txn.Row{Key: cluster.NewGateKey(2), Version: version, Value: data}
	}
	reference := encodeGate(9, &cluster.Gate{IsFrozen: true, MinRestoreEpoch: 4})
	for version, isFrozen := range []bool{true, false} {
		request, err := cluster.NewJoinRequest(encodeGate(uint64(version), &cluster.Gate{}), reference, false)
		require.NoError(t, err)
		require.Equal(t, encodeGate(0, &cluster.Gate{IsFrozen: isFrozen, MinRestoreEpoch: 4}).Value, request.Operations[0].Value)
	}
	request, err := cluster.NewJoinRequest(reference, reference, false)
	require.NoError(t, err)
	require.Nil(t, request)
}
