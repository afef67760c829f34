package execution_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/txn"
)

// newSmallReplica returns a replica of group 0 of 3 whose backlog holds 12 of the attempts of deliverPut.
func newSmallReplica(t *testing.T) *replica {
	r := newReplica(t, protocoltest.NewLayout(1, 3), 0)
	r.context.QueueBytes = 1 << 20
	return r
}

// deliverPut delivers a write to a new key that needs the reports of otherGroups.
func (r *replica) deliverPut(otherGroups ...int) sentAttempt {
	put := txn.Operation{Kind: txn.Put, Key: fmt.Sprint(r.orderedSlot), Value: make([]byte, 31<<10)}
	for r.context.Layout.GetKeyGroup(put.Key) != 0 {
		put.Key += "x"
	}
	return r.deliverOperations(append(newAdds(r.context.Layout, otherGroups...), put)...)
}

func TestFullBacklogThatAdvancesIsNotDeferred(t *testing.T) {
	r := newSmallReplica(t)
	for range 10 {
		awaiting := r.deliverPut(1)
		for range 20 {
			r.deliverPut()
		}
		r.runFor(200 * time.Millisecond)
		require.Less(t, r.GetProgress().Delivered, r.orderedSlot, "the backlog is not full")
		r.receiveEmptyReport(awaiting, 1)
	}
	require.Zero(t, r.context.Counters[protocol.AttemptsDeferred])
}

func TestStalledBacklogIsDeferredEarlyOnlyIfThatFreesMemory(t *testing.T) {
	for awaitingCount, expectedCount := range map[int]uint64{1: 1, 20: 0} {
		r := newSmallReplica(t)
		for range awaitingCount {
			r.deliverPut(1)
		}
		for range 20 {
			r.deliverPut()
		}
		r.runFor(time.Second)
		require.Equal(t, expectedCount, r.context.Counters[protocol.AttemptsDeferred])
	}
}

func TestBacklogThatWaitsForTheStoreIsNotDeferred(t *testing.T) {
	r := newSmallReplica(t)
	for index := range 20 {
		if r.deliverPut(); index == 8 {
			r.deliverPut(1)
		}
	}
	for range 100 {
		protocoltest.AdvanceTime(r.context, 10*time.Millisecond)
		for r.runOnce(); len(r.reads) > 0; {
			r.completeRead(0)
		}
	}
	require.NotNil(t, r.write)
	require.Zero(t, r.context.Counters[protocol.AttemptsDeferred])
}

// A full disk takes no write until the records up to the state slot are deleted.
func TestStateSlotPassesAttemptsThatResolveOnlyAfterAWrite(t *testing.T) {
	r := newSmallReplica(t)
	r.downGroups = []int{1}
	var blocked []sentAttempt
	for range 40 {
		blocked = append(blocked, r.deliverPut(1))
	}
	r.runFor(20 * time.Second)
	r.restartExecutor()
	for _, attempt := range blocked {
		r.receiveEmptyReport(attempt, 1)
	}
	r.runWithoutWrites(selectAllReads)
	require.Equal(t, blocked[0].Slot-1, r.GetProgress().Resolved)
	require.Equal(t, r.appliedSlot, r.GetProgress().StateSlot)
}

func TestStateSlotWaitsForAnAttemptOnTheClusterState(t *testing.T) {
	for _, attemptCount := range []int{1, 2} { // A partition has a queue only from its second user on.
		r := newSmallReplica(t)
		r.downGroups = []int{1}
		var awaiting []sentAttempt
		for range attemptCount {
			awaiting = append(awaiting, r.deliverOperations(append(newAdds(r.context.Layout, 1), txn.Operation{Kind: txn.Put, Key: cluster.StateKey, Value: []byte("state")})...))
		}
		r.deliverPut()
		r.runFor(20 * time.Second)
		require.Equal(t, r.orderedSlot, r.appliedSlot)
		for _, attempt := range awaiting {
			require.Equal(t, attempt.Slot-1, r.GetProgress().StateSlot)
			r.receiveEmptyReport(attempt, 1)
			r.runWithoutWrites(selectAllReads)
		}
		require.Equal(t, r.appliedSlot, r.GetProgress().StateSlot)
	}
}
