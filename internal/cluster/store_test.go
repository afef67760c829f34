package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

var layout = topology.Layout{RegionCount: 5, GroupCount: 3, ShardCount: 4000}

// mockCoordinator evaluates requests for one row each, refuses some calls and loses the replies of others.
type mockCoordinator struct {
	mutex       sync.Mutex
	random      *rand.Rand
	failureRate float64
	rows        map[string]txn.Row
	results     map[txn.RequestID]*txn.Result
	readSlot    uint64
}

func newMockCoordinator(failureRate float64) *mockCoordinator {
	return &mockCoordinator{random: rand.New(rand.NewPCG(1, 2)), failureRate: failureRate, rows: map[string]txn.Row{}, results: map[txn.RequestID]*txn.Result{}}
}

func (*mockCoordinator) GetClusterTime() time.Duration { return time.Duration(time.Now().UnixNano()) }

func (m *mockCoordinator) SubmitRequest(_ context.Context, request *txn.Request) txn.Reply {
	time.Sleep(time.Millisecond)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.random.Float64() < m.failureRate {
		return txn.Reply{Err: &txn.Error{Code: txn.CodeUnavailable, Message: "refused"}}
	}
	operation := request.Operations[0]
	row, result := m.rows[operation.Key], m.results[request.ID]
	switch {
	case result != nil:
	case operation.Kind == txn.Get:
		result = &txn.Result{Versions: []txn.KeyVersion{{Key: operation.Key, Before: row.Version}}, Operations: []txn.OperationResult{{Value: row.Value}}}
		result.Position = txn.NewPosition(m.readSlot, 0)
	case request.Conditions[0].Version != row.Version:
		result = &txn.Result{Failure: txn.FailureCondition}
	default:
		m.rows[operation.Key], result = txn.Row{Value: operation.Value, Version: row.Version + 1}, new(txn.Result)
		m.results[request.ID] = result
	}
	if m.random.Float64() < m.failureRate {
		return txn.Reply{Err: &txn.Error{Code: txn.CodeUnknown, Message: "lost"}}
	}
	return txn.Reply{Result: result}
}

func raiseVersion(state *cluster.State) error {
	state.ActiveVersion++
	return nil
}

func TestFirstStateNeedsNoWrite(t *testing.T) {
	coordinator := newMockCoordinator(0)
	state, err := cluster.NewStore(coordinator, layout).ReadState(t.Context())
	require.NoError(t, err)
	require.Empty(t, coordinator.rows)
	require.EqualValues(t, 1, state.Epoch)
	require.EqualValues(t, 5, state.ActiveVersion)
	require.Equal(t, []int{0, 1, 2}, cluster.ListGroups(state))
	for index := range 100 {
		key := fmt.Sprint("key", index)
		require.Equal(t, layout.GetKeyGroup(key), cluster.GetShardGroup(state, layout.GetShard(key)))
	}
}

func TestJoiningGroupIsNotPreparedUntilItHasPassedTheSlotOfTheState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stateSlot = 1000
		coordinator := newMockCoordinator(0)
		store := cluster.NewStore(coordinator, layout)
		addJoiningGroup(t, store, cluster.FirstVersion)
		coordinator.rows[cluster.StateKey] = txn.Row{Value: coordinator.rows[cluster.StateKey].Value, Version: stateSlot << txn.VersionIndexBits}
		coordinator.readSlot = stateSlot - 1
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := store.PrepareJoiningGroup(ctx, 3)
		require.ErrorContains(t, err, "its slot 999 trails the last update of the cluster state")
		coordinator.readSlot = stateSlot + 1
		_, err = store.PrepareJoiningGroup(t.Context(), 3)
		require.NoError(t, err)
	})
}

func TestConcurrentUpdatesApplyOnceDespiteLostReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const updateCount = 30
		coordinator := newMockCoordinator(0.3)
		var updates sync.WaitGroup
		for range updateCount {
			updates.Go(func() {
				store := cluster.NewStore(coordinator, layout)
				state, err := store.UpdateState(t.Context(), raiseVersion)
				assert.NoError(t, err)
				assert.Same(t, state, store.GetCachedState())
			})
		}
		updates.Wait()
		state, err := cluster.NewStore(coordinator, layout).ReadState(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, cluster.FirstVersion+updateCount, state.ActiveVersion)
		require.EqualValues(t, cluster.FirstEpoch+updateCount, state.Epoch)
	})
}

func TestUpdateEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := cluster.NewStore(newMockCoordinator(1), layout).UpdateState(ctx, raiseVersion)
		require.EqualError(t, err, "refused")
	})
}

func TestUpdateKeepsUnknownFields(t *testing.T) {
	unknown := protowire.AppendString(protowire.AppendTag(nil, 1000, protowire.BytesType), "of a later release")
	later := cluster.NewFirstState(layout)
	later.ProtoReflect().SetUnknown(unknown)
	later.Groups[1].ProtoReflect().SetUnknown(unknown)
	data, err := cluster.EncodeState(later)
	require.NoError(t, err)
	coordinator := newMockCoordinator(0)
	coordinator.rows[cluster.StateKey] = txn.Row{Value: data, Version: 1}

	_, err = cluster.NewStore(coordinator, layout).UpdateState(t.Context(), raiseVersion)
	require.NoError(t, err)
	require.Equal(t, 2, strings.Count(string(coordinator.rows[cluster.StateKey].Value), string(unknown)))
}

func TestInvalidUpdateChangesNothing(t *testing.T) {
	coordinator := newMockCoordinator(0)
	store := cluster.NewStore(coordinator, layout)
	for expected, change := range map[string]func(*cluster.State){
		"active version is 4": func(state *cluster.State) { state.ActiveVersion-- },
		"group count is 2":    func(state *cluster.State) { state.Groups = state.Groups[:2] },
		"group 0 is DRAINING": func(state *cluster.State) { state.Groups[0].Phase = clusterv1.Group_DRAINING },
		"group 1 is JOINING":  func(state *cluster.State) { state.Groups[1].Phase = clusterv1.Group_JOINING },
		"shard map has 0":     func(state *cluster.State) { state.ShardMap = nil },
		"shard 1 to group 3":  func(state *cluster.State) { state.ShardMap.MovedShards = map[uint32]uint32{1: 3} },
		"the limit is 262144": func(state *cluster.State) {
			state.Leases = []*cluster.Lease{{Holder: strings.Repeat("x", cluster.MaxStateBytes)}}
		},
		"error of the function": nil,
	} {
		_, err := store.UpdateState(t.Context(), func(state *cluster.State) error {
			if change == nil {
				return errors.Join(raiseVersion(state), errors.New(expected))
			}
			change(state)
			return nil
		})
		require.ErrorContains(t, err, expected)
	}
	require.Empty(t, coordinator.rows)
	require.EqualValues(t, cluster.FirstVersion, store.GetCachedState().ActiveVersion)
}

func TestStateOfTheLargestClusterIsSmall(t *testing.T) {
	const groupCount, shardCount = 200, 4000
	state := cluster.NewFirstState(topology.Layout{RegionCount: 5, GroupCount: groupCount, ShardCount: shardCount})
	state.ShardMap.MovedShards = map[uint32]uint32{}
	for shard := range uint32(shardCount) {
		state.ShardMap.MovedShards[shard] = groupCount - 1
	}
	for group := range groupCount {
		require.NoError(t, cluster.AcquireLease(state, fmt.Sprint("restart/", group), "europe-west-199", 1<<60, time.Hour))
	}
	data, err := cluster.EncodeState(state)
	require.NoError(t, err)
	t.Log(len(data), "bytes")
	require.Less(t, len(data), cluster.MaxStateBytes/4)
	require.Equal(t, groupCount-1, cluster.GetShardGroup(state, 0))
}

func TestLeaseIsExclusiveUntilItExpiresOrIsReleased(t *testing.T) {
	state := cluster.NewFirstState(layout)
	require.NoError(t, cluster.AcquireLease(state, "scope", "first", 0, time.Minute))
	require.NoError(t, cluster.AcquireLease(state, "other", "second", 0, time.Second))
	require.NoError(t, cluster.AcquireLease(state, "scope", "first", time.Second, time.Minute))
	require.Len(t, state.Leases, 1, "an expired lease remains")

	cluster.ReleaseLease(state, "scope", "second")
	require.Equal(t, &cluster.LeaseHeldError{Scope: "scope", Holder: "first", Remaining: time.Second},
		cluster.AcquireLease(state, "scope", "second", time.Minute, time.Minute))
	require.NoError(t, cluster.AcquireLease(state, "scope", "second", time.Minute+time.Second, time.Minute))
	cluster.ReleaseLease(state, "scope", "second")
	require.Nil(t, cluster.FindLease(state, "scope", time.Minute))
}
