package backup_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/state"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// denyingReplica treats its caller as one without the role admin.
type denyingReplica struct {
	*mockReplica
	denialCount *atomic.Int32
}

func (r denyingReplica) GetReadSlot(context.Context, *adminv1.GetReadSlotRequest) (*adminv1.GetReadSlotResponse, error) {
	r.denialCount.Add(1)
	return nil, status.Error(codes.PermissionDenied, "the call needs the role admin")
}

func TestDeniedPermissionIsNotRetried(t *testing.T) {
	cluster, replicas := startMockCluster(t, 1)
	var denialCount atomic.Int32
	for index, replica := range replicas {
		cluster.Status.Members[index].ClientAddress = startAdminServer(t, denyingReplica{replica, &denialCount})
	}
	_, err := cluster.PrepareCut(t.Context(), time.Minute)
	require.ErrorContains(t, err, "the call needs the role admin")
	require.EqualValues(t, 1, denialCount.Load())
}

// The end of a backup releases its slot on all replicas, including those that hold it for another backup.
func TestBackupAvoidsASlotThatOneReplicaHoldsForAnother(t *testing.T) {
	t.Parallel()
	cluster, replicas := startMockCluster(t, 1)
	var usedSlot, releasedSlot atomic.Uint64
	replicas[1].beforeHoldCut.Store(new(func(request *adminv1.HoldCutRequest) error {
		if request.LeaseS == 0 {
			releasedSlot.Store(request.Slot)
		}
		return nil
	}))
	replicas[2].beforeHoldCut.Store(new(func(request *adminv1.HoldCutRequest) error {
		if request.IsNew && usedSlot.CompareAndSwap(0, request.Slot) {
			replicas[0].readSlot.Store(request.Slot)
			return status.Error(codes.AlreadyExists, "the slot is in use")
		}
		return nil
	}))
	replicas[2].onRelease.Store(new(func() { t.Error("the cut of the other backup was released") }))
	slot, err := cluster.PrepareCut(t.Context(), time.Minute)
	require.NoError(t, err)
	require.Greater(t, uint64(slot), usedSlot.Load())
	require.Equal(t, usedSlot.Load(), releasedSlot.Load())
}

func TestConcurrentBackupsHoldDistinctSlots(t *testing.T) {
	t.Parallel()
	source := startCluster(t, 1, 1)
	cluster, ctx, slots := getBackupCluster(source), source.NewTimeoutContext(), make([]state.Slot, 8)
	var commands errgroup.Group
	for index := range slots {
		commands.Go(func() (err error) {
			slots[index], err = cluster.PrepareCut(ctx, time.Minute)
			return err
		})
	}
	require.NoError(t, commands.Wait())
	slices.Sort(slots)
	require.Len(t, slices.Compact(slots), len(slots))
}

// returningReplica is unavailable in its first status, as after a stall of its host or of the network.
type returningReplica struct {
	*mockReplica
	hasAnswered *atomic.Bool
}

func (r returningReplica) GetNodeStatus(context.Context, *adminv1.GetNodeStatusRequest) (*adminv1.NodeStatus, error) {
	return &adminv1.NodeStatus{Name: r.status.Load().Name, ClusterId: "cluster", Voting: true, Ready: r.hasAnswered.Swap(true)}, nil
}

// With one holder of the cut, no shard of the backup could be verified.
func TestCutWaitsForReplicasThatAreBrieflyUnavailable(t *testing.T) {
	cluster, replicas := startMockCluster(t, 1)
	var holderCount atomic.Int32
	for index, replica := range replicas[1:] {
		cluster.Status.Members[1+index].ClientAddress = startAdminServer(t, returningReplica{replica, new(atomic.Bool)})
		replica.beforeHoldCut.Store(new(func(request *adminv1.HoldCutRequest) error {
			if request.IsNew {
				holderCount.Add(1)
			}
			return nil
		}))
	}
	_, err := cluster.PrepareCut(t.Context(), time.Minute)
	require.NoError(t, err)
	require.EqualValues(t, 2, holderCount.Load())
}

// A pause of the nodes can make all but one receive the request after its slot.
func TestCutThatOnlyOneReplicaHoldsIsTakenAgain(t *testing.T) {
	t.Parallel()
	cluster, replicas := startMockCluster(t, 1)
	var missedSlot atomic.Uint64
	for _, replica := range replicas[1:] {
		replica.beforeHoldCut.Store(new(func(request *adminv1.HoldCutRequest) error {
			if missedSlot.CompareAndSwap(0, request.Slot); request.Slot == missedSlot.Load() {
				replicas[0].readSlot.Store(request.Slot)
				return errCutNotHeld
			}
			return nil
		}))
	}
	slot, err := cluster.PrepareCut(t.Context(), time.Minute)
	require.NoError(t, err)
	require.Greater(t, uint64(slot), missedSlot.Load())
}
