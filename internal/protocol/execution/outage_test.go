package execution_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// Group 1 owes the first reports for as long as they wait there for a third group.
func TestLostReportIsPulledBehindDeferredAttempts(t *testing.T) {
	layout := protocoltest.NewLayout(1, 2)
	r := newReplica(t, layout, 0)
	for range 20 {
		r.deliverOperations(newAdds(layout, 0, 1)...)
	}
	r.runFor(2 * r.tuning.DeferDelay)
	lost := r.deliverOperations(newAdds(layout, 0, 1)...)
	for range 2 {
		var pulledSlots []state.Slot
		for _, m := range r.runFor(settlingTime) {
			if pull, ok := m.body.(*wire.Pull); ok {
				pulledSlots = append(pulledSlots, pull.Slot)
			}
		}
		require.Contains(t, pulledSlots, lost.Slot)
		r.runFor(r.tuning.DeferDelay)
		r.restartExecutor()
	}
}

func TestDeferredAttemptCountsAsLagOnlyWhileNoGroupIsBlocked(t *testing.T) {
	layout := protocoltest.NewLayout(1, 2)
	r := newReplica(t, layout, 0)
	r.deliverOperations(newAdds(layout, 0, 1)...)
	r.downGroups = []int{1}
	r.runFor(2 * r.tuning.DeferDelay)
	require.Zero(t, r.GetLag())
	r.downGroups = nil
	r.runTick()
	require.Greater(t, r.GetLag(), r.tuning.DeferDelay)
}

// Group 1 goes down when only the peer has its report for the second attempt, and nobody that for the first.
func TestDeferredAttemptTakesItsEffectsFromAPeerThatHasAnOlderOneDeferred(t *testing.T) {
	layout := protocoltest.NewLayout(3, 2)
	r, peer := newReplica(t, layout, 0), newReplica(t, layout, layout.GetNode(1, 0))
	key := "free"
	for layout.GetKeyGroup(key) != 0 {
		key += "x"
	}
	var second sentAttempt
	for _, replica := range []*replica{r, peer} {
		replica.deliverOperations(newAdds(layout, 0, 1)...)
		second = replica.deliverOperations(append(newAdds(layout, 1), txn.Operation{Kind: txn.Add, Key: key, Delta: 7})...)
	}
	peer.receiveEmptyReport(second, 1)
	r.runFor(2 * r.tuning.DeferDelay)
	peer.runFor(2 * r.tuning.DeferDelay)
	r.runWithPeer(peer, time.Second)
	require.Equal(t, "7", string(r.spaces[state.DataSpace][key].Value))
	require.Equal(t, peer.spaces[state.DataSpace], r.spaces[state.DataSpace])
}

func TestDeferredAttemptsThatFillTheBacklogBlockOnlyTheirPartitions(t *testing.T) {
	const blockedCount, freeCount = 22, 20
	for _, kind := range []txn.OperationKind{txn.Get, txn.Put} {
		layout := protocoltest.NewLayout(1, 2)
		r := newReplica(t, layout, 0)
		r.context.QueueBytes = 48 << 20
		gets := slices.DeleteFunc(r.storeLargeValues(4*(blockedCount+freeCount)), func(get txn.Operation) bool { return layout.GetKeyGroup(get.Key) != 0 })
		for _, operation := range gets[:blockedCount] {
			if operation.Kind = kind; kind == txn.Put {
				operation.Value = make([]byte, txn.MaxValueBytes)
			}
			r.deliverOperations(append(newAdds(layout, 1), operation)...)
		}
		r.downGroups = []int{1}
		r.runFor(3 * r.tuning.DeferDelay)
		for _, get := range gets[blockedCount:][:freeCount] {
			r.deliverOperations(get)
		}
		require.Len(t, r.runFor(settlingTime).listResults(), freeCount, "operation kind %d", kind)
	}
}

// A request for an unlisted one would block its other partitions too, for as long as the outage lasts.
func TestEveryBlockedPartitionIsListedAtOnce(t *testing.T) {
	const attemptCount, partitionsPerAttempt = 40, 500
	layout := protocoltest.NewLayout(1, 2)
	r := newReplica(t, layout, 0)
	r.downGroups = []int{1}
	for attempt := range attemptCount {
		operations := newAdds(layout, 1)
		for suffix := 0; len(operations) <= partitionsPerAttempt; suffix++ {
			if key := fmt.Sprint(attempt, "/", suffix); layout.GetKeyGroup(key) == 0 {
				operations = append(operations, txn.Operation{Kind: txn.Add, Key: key, Delta: 1})
			}
		}
		r.deliverOperations(operations...)
	}
	r.runFor(r.context.View.GetBlockedLag() * 3 / 4)
	require.NotNil(t, r.congestion)
	require.Equal(t, attemptCount*partitionsPerAttempt, len(r.congestion.Partitions)) //nolint:testifylint // Len would print the list.
}

// The replica gets no report, and must not wait until it has deferred the attempt itself.
func TestAttemptThatARecordLeftUnresolvedIsFetchedAgain(t *testing.T) {
	layout := protocoltest.NewLayout(3, 2)
	r, peer := newReplica(t, layout, 0), newReplica(t, layout, layout.GetNode(1, 0))
	r.context.View.Stage, r.tuning.DeferDelay = wire.CatchingUp, time.Hour
	r.restartExecutor()
	attempt := peer.deliverOperations(newAdds(layout, 0, 1)...)
	r.runWithPeer(peer, 2*peer.tuning.DeferDelay)
	require.Equal(t, attempt.Slot, r.GetProgress().Recorded)
	peer.receiveEmptyReport(attempt, 1)
	r.runWithPeer(peer, time.Second)
	require.Len(t, r.spaces[state.DataSpace], 1)
}

// runWithPeer runs both replicas for duration, and lets r hear the progress of peer.
func (r *replica) runWithPeer(peer *replica, duration time.Duration) {
	for end := r.context.Now + duration; r.context.Now < end; {
		r.context.View.Peers[peer.context.Region] = peer.GetProgress().Progress
		for _, m := range append(r.runTick(), peer.runTick()...) {
			for _, replica := range []*replica{r, peer} {
				if m.to == replica.context.Self {
					replica.handleMessage(m.from, m.body)
				}
			}
		}
	}
}

func TestBlockedPartitionWithHashZeroIsNotListedAsTheWholeGroup(t *testing.T) {
	layout := protocoltest.NewLayout(1, 2)
	r := newReplica(t, layout, 0)
	r.downGroups = []int{1}
	r.deliverOperations(append(newAdds(layout, 1), txn.Operation{Kind: txn.Put, Key: protocoltest.ZeroHashKey})...)
	r.runFor(time.Second)
	congestion := wire.Congestion(*r.congestion)
	require.Positive(t, congestion.FindDelay(wire.GetListedHash(0)))
	require.Zero(t, congestion.FindDelay(wire.WholeGroup))
}

func TestDeferredAttemptsBeyondTheMemoryBlockOnlyTheirPartitions(t *testing.T) {
	const blockedCount = 40
	layout := protocoltest.NewLayout(1, 2)
	r := newReplica(t, layout, 0)
	r.context.QueueBytes, r.downGroups = 48<<20, []int{1}
	keys := slices.DeleteFunc(r.storeLargeValues(4*blockedCount), func(get txn.Operation) bool { return layout.GetKeyGroup(get.Key) != 0 })
	for _, blocked := range keys[:blockedCount] {
		r.deliverOperations(append(newAdds(layout, 1), txn.Operation{Kind: txn.Put, Key: blocked.Key, Value: make([]byte, txn.MaxValueBytes)})...)
	}
	r.deliverOperations(txn.Operation{Kind: txn.Delete, Key: keys[blockedCount].Key})
	require.Len(t, r.runFor(time.Minute).listResults(), 1, "a write to a free partition has no result behind %d MiB of blocked attempts", blockedCount)
}

func TestManyShortDeferredAttemptsBlockOnlyTheirPartitions(t *testing.T) {
	const blockedCount = 2000
	layout := protocoltest.NewLayout(1, 2)
	r := newReplica(t, layout, 0)
	r.context.QueueBytes, r.downGroups = 4<<20, []int{1}
	for range blockedCount {
		r.deliverOperations(newAdds(layout, 1, 0)...)
	}
	r.deliverPut()
	require.Len(t, r.runFor(time.Minute).listResults(), 1, "a write to a free partition has no result behind %d deferred attempts", r.context.Counters[protocol.AttemptsDeferred])
}
