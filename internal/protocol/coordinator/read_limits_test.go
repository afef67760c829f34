package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/coordinator"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/txn"
)

// offerSnapshotReads submits 2 reads of homeKey per millisecond for duration. The local replica serves one every servicePeriod,
// in order of arrival, and the others have no queue.
// It returns the number of served reads, and the longest queueing delay of the last second.
func (h *harness) offerSnapshotReads(duration, servicePeriod time.Duration) (servedCount int, maxDelay time.Duration) {
	type queuedRead struct {
		request wire.ReadRequest
		sentAt  time.Duration
	}
	var queue []queuedRead
	var evaluation txn.Evaluation
	var program txn.Program
	var credit time.Duration
	for end := h.context.Now + duration; h.context.Now < end; {
		for range 2 {
			h.submitCall(txn.Call{Request: &txn.Request{Operations: []txn.Operation{{Kind: txn.Get, Key: homeKey}}, Snapshot: new(txn.SnapshotRead)}})
		}
		h.sent = nil
		h.runTick()
		for _, envelope := range h.sent {
			if message, ok := envelope.Body.(*wire.ReadRequests); ok && envelope.Peer != h.context.GetLocalReplica(homeGroup) {
				h.handleInput(envelope.Peer, &wire.ReadAnswers{HasEcho: true, EchoedTime: message.SentAt})
			} else if ok {
				for _, request := range protocoltest.ListEntries(message.Data, (*wire.Reader).ReadReadRequest) {
					queue = append(queue, queuedRead{request, message.SentAt})
				}
			}
		}
		for credit = min(credit, servicePeriod) + time.Millisecond; len(queue) > 0 && credit >= servicePeriod; credit, queue = credit-servicePeriod, queue[1:] {
			require.NoError(h.t, program.Decode(queue[0].request.Program))
			program.SetLocalRead()
			answer := &wire.ReadAnswer{ID: queue[0].request.ID, Last: 1, Report: evaluation.BuildReport(&program, &txn.ReportInput{Keys: make([]txn.KeyState, 1)})}
			h.handleInput(h.context.GetLocalReplica(homeGroup), &wire.ReadAnswers{HasEcho: true, EchoedTime: queue[0].sentAt, Data: wire.AppendReadAnswer(nil, answer)})
			if servedCount++; h.context.Now > end-time.Second {
				maxDelay = max(maxDelay, h.context.Now-queue[0].sentAt)
			}
		}
	}
	return servedCount, maxDelay
}

func TestReadsKeepTheQueueOfTheirReplicaShort(t *testing.T) {
	h := newExactHarness(t, coordinator.DefaultTuning)
	servedCount, maxDelay := h.offerSnapshotReads(4*time.Second, time.Millisecond)
	require.Less(t, maxDelay, 100*time.Millisecond)
	require.Greater(t, servedCount, 2800, "of a capacity of 4000")

	h.offerSnapshotReads(3*time.Second, 100*time.Microsecond)
	servedCount, _ = h.offerSnapshotReads(time.Second, 100*time.Microsecond)
	require.InDelta(t, 2000, servedCount, 10, "the limit outlasts the overload")
}

func TestStrictReadOfABlockedGroupThatLagsIsUnavailable(t *testing.T) {
	h := newExactHarness(t, coordinator.DefaultTuning)
	h.startPolling()
	h.downGroups, h.context.View.Groups[otherGroup].Lag = []int{otherGroup}, time.Minute
	h.runFor(time.Second)
	h.submitCall(txn.Call{Request: h.newRequest(txn.Add)})
	h.requireError(txn.CodeUnavailable)

	h.submitCall(txn.Call{Request: h.newRequest(txn.Get)})
	h.requireError(txn.CodeUnavailable)
}

func TestSnapshotReadOfABlockedGroupThatLagsIsNotOverloaded(t *testing.T) {
	h := newExactHarness(t, coordinator.DefaultTuning)
	h.startPolling()
	h.downGroups, h.context.View.Groups[homeGroup].Lag = []int{homeGroup}, time.Minute
	h.runFor(time.Second)
	servedCount, _ := h.offerSnapshotReads(100*time.Millisecond, 100*time.Microsecond)
	require.Greater(t, servedCount, 190)
	for _, reply := range h.replies {
		require.Nil(t, reply.Err)
	}
}

func TestSnapshotReadIsNotOverloadedWhileAnotherGroupIsBlockedAndLags(t *testing.T) {
	h := newExactHarness(t, coordinator.DefaultTuning)
	h.startPolling()
	h.downGroups, h.context.View.Groups[otherGroup].Lag = []int{otherGroup}, time.Minute
	h.runFor(time.Second)
	servedCount, _ := h.offerSnapshotReads(100*time.Millisecond, 100*time.Microsecond)
	require.Greater(t, servedCount, 190)
	for _, reply := range h.replies {
		require.Nil(t, reply.Err)
	}
}

// No replica answers, so the read ends with a timeout.
func TestSnapshotReadThatIncludesABlockedGroupThatLagsIsNotOverloaded(t *testing.T) {
	h := newExactHarness(t, coordinator.DefaultTuning)
	h.startPolling()
	h.downGroups, h.context.View.Groups[otherGroup].Lag = []int{otherGroup}, time.Minute
	h.runFor(time.Second)
	request := h.newRequest(txn.Get)
	request.Snapshot = new(txn.SnapshotRead)
	h.submitCall(txn.Call{Request: request})
	h.runUntil("the reply to the read", func() bool { return len(h.replies) > 0 })
	h.requireError(txn.CodeUnavailable)
}
