package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/coordinator"
	"github.com/forestamp/forestamp/internal/txn"
)

const smallWindow = 64

// newFullHarness returns a coordinator that queues calls, whose windows of homeGroup and otherGroup are full with h.attempts.
func newFullHarness(t *testing.T) *harness {
	tuning := coordinator.DefaultTuning
	tuning.BaseWindow = smallWindow
	h := newTunedHarness(t, tuning)
	for range smallWindow {
		require.True(t, h.isAdmitted(homeKey, otherKey))
	}
	h.runFor(10 * time.Millisecond)
	require.Len(t, h.attempts, smallWindow)
	h.stamps = nil
	return h
}

func TestCallsWaitAtAFullWindowInOrderAndAreAcknowledged(t *testing.T) {
	h := newFullHarness(t)
	first, second := h.newRequest(txn.Add), h.newRequest(txn.Add)
	h.submitCall(txn.Call{Request: first})
	h.runFor(10 * time.Millisecond)
	require.Len(t, h.stamps, 1)
	require.Greater(t, h.stamps[0].ResultDueIn, coordinator.DefaultTuning.MaxAdmissionWait)

	h.sendResult(h.attempts[0])
	h.submitCall(txn.Call{Request: second})
	h.attempts = nil
	h.runFor(10 * time.Millisecond)
	require.Len(t, h.attempts, 1)
	require.Equal(t, first.ID, decodeProgram(t, h.attempts[0].program).ID)
	require.Equal(t, smallWindow+1, h.GetCallCount())
}

// isQueued submits call, and reports whether it waits.
func (h *harness) isQueued(call txn.Call) bool {
	queuedCount := h.context.Counters[protocol.CallsQueued]
	h.submitCall(call)
	return h.context.Counters[protocol.CallsQueued] > queuedCount
}

func TestExpiredWaitMakesAWindowRefuseItsQueueAndThenReadsFirst(t *testing.T) {
	const timeout = time.Second
	h := newFullHarness(t)
	require.True(t, h.isQueued(txn.Call{Request: h.newRequest(txn.Add), Timeout: timeout}))
	h.runFor(timeout/2 - time.Millisecond)
	require.True(t, h.isQueued(txn.Call{Request: h.newRequest(txn.Add)}))
	require.Empty(t, h.replies)
	h.runFor(2 * time.Millisecond)
	require.Len(t, h.replies, 2)
	h.requireError(txn.CodeOverloaded)
	h.requireError(txn.CodeOverloaded)
	require.False(t, h.isQueued(txn.Call{Request: h.newRequest(txn.Add)}))
	require.Equal(t, smallWindow, h.GetCallCount())

	h.sendResult(h.attempts[0])
	h.submitCall(txn.Call{Request: h.newRequest(txn.Get)})
	h.submitCall(txn.Call{Request: h.newRequest(txn.Add), Hedge: true})
	require.Equal(t, smallWindow-1, h.GetCallCount(), "the read and the hedge are refused")
	require.True(t, h.isAdmitted(homeKey, otherKey))

	h.runFor(800 * time.Millisecond)
	require.False(t, h.isQueued(txn.Call{Request: h.newRequest(txn.Add)}), "the window is still overloaded")
	h.runFor(1100 * time.Millisecond)
	require.True(t, h.isQueued(txn.Call{Request: h.newRequest(txn.Add)}), "the window queues again")
}

func TestShortTimeoutOfOneCallRefusesNoOther(t *testing.T) {
	for _, timeout := range []time.Duration{time.Nanosecond, 20 * time.Millisecond, 600 * time.Millisecond} {
		h := newFullHarness(t)
		require.True(t, h.isQueued(txn.Call{Request: h.newRequest(txn.Add)}))
		h.submitCall(txn.Call{Token: "short", Request: h.newRequest(txn.Add), Timeout: timeout})
		require.Equal(t, "short", h.requireError(txn.CodeOverloaded).Token)
		require.True(t, h.isQueued(txn.Call{Request: h.newRequest(txn.Add)}), "timeout=%v", timeout)
		h.runFor(100 * time.Millisecond)
		require.Empty(t, h.replies)
	}
}

// The call waits for 300 ms, which are part of the group's delay.
func TestWaitingCallThatCannotFinishIsRefusedAlthoughThereIsRoom(t *testing.T) {
	for queueDelay, isAdmitted := range map[time.Duration]bool{100 * time.Millisecond: true, time.Second: true, 1300 * time.Millisecond: false} {
		h := newFullHarness(t)
		require.True(t, h.isQueued(txn.Call{Request: h.newRequest(txn.Add), Timeout: 1500 * time.Millisecond}))
		h.runFor(300 * time.Millisecond)
		h.context.View.Groups[otherGroup].QueueDelay = queueDelay
		for _, a := range h.attempts {
			h.sendResult(a)
		}
		h.runTick()
		require.Equal(t, isAdmitted, h.GetCallCount() == 1, "QueueDelay=%v", queueDelay)
	}
}

func TestWaitingCallsLeaveHedgesLessRoom(t *testing.T) {
	const waitingCount = smallWindow - 1
	h := newFullHarness(t)
	for range waitingCount {
		require.True(t, h.isQueued(txn.Call{Request: h.newRequest(txn.Add)}))
	}
	for range smallWindow {
		h.submitCall(txn.Call{Request: h.newRequest(txn.Add), Hedge: true})
	}
	require.Equal(t, 2*smallWindow-waitingCount, h.getAdmittedCount())
}

func TestDisconnectedNodeRefusesItsWaitingCalls(t *testing.T) {
	h := newFullHarness(t)
	require.True(t, h.isQueued(txn.Call{Request: h.newRequest(txn.Add)}))
	h.context.View.Connected = false
	h.sendResult(h.attempts[0])
	require.Nil(t, h.takeReply().Err)
	h.requireError(txn.CodeUnavailable)
}

func TestDrainingNodeCompletesItsWaitingCalls(t *testing.T) {
	h := newFullHarness(t)
	require.True(t, h.isQueued(txn.Call{Request: h.newRequest(txn.Add)}))
	h.handleInput(0, protocol.Draining(true))
	for range smallWindow + 1 {
		require.Positive(t, h.GetCallCount())
		h.sendResult(h.takeAttempt())
		require.Nil(t, h.takeReply().Err)
	}
	require.Zero(t, h.GetCallCount())
}

func TestWaitingCallsAreBoundedByMemory(t *testing.T) {
	h := newFullHarness(t)
	h.context.QueueBytes = 16 << 20
	for h.isQueued(txn.Call{Request: h.newRequest(txn.Add)}) {
		require.Less(t, h.GetCallCount(), 1<<20, "the queue is unbounded")
	}
	require.Equal(t, smallWindow+1024, h.GetCallCount())
}

func TestLargeWaitingCallsLeaveMemoryForSmallOnes(t *testing.T) {
	h := newFullHarness(t)
	h.context.QueueBytes = 16 << 20
	for range 200 {
		request := h.newRequest(txn.Put)
		request.Operations[0].Value = make([]byte, 30_000)
		h.submitCall(txn.Call{Request: request})
	}
	require.Equal(t, smallWindow+64, h.GetCallCount())
	for range 512 {
		require.True(t, h.isQueued(txn.Call{Request: h.newRequest(txn.Add)}))
	}
}

func TestWaitingCallsAreAdmittedWhenTheirPartitionLosesItsWindow(t *testing.T) {
	h := newHarness(t)
	h.reportCongestion(otherKey, 500*time.Millisecond)
	h.startPolling()
	h.runFor(time.Second)
	h.attempts = nil
	require.Less(t, h.countAdmitted(otherKey), congestedWindowLimit/2)
	h.runFor(10 * time.Millisecond)
	require.Less(t, len(h.attempts), congestedWindowLimit/2)
	h.context.View.Congestion[otherGroup] = nil
	h.runFor(110 * time.Millisecond)
	require.GreaterOrEqual(t, len(h.attempts), congestedWindowLimit)
	require.Empty(t, h.replies)
}

func TestCallThatCannotFinishInACongestedQueueIsRefusedAlthoughThereIsRoom(t *testing.T) {
	const delay = 900 * time.Millisecond
	for name, congest := range map[string]func(h *harness){
		"group":     func(h *harness) { h.context.View.Groups[homeGroup].QueueDelay = delay },
		"partition": func(h *harness) { h.reportCongestion(otherKey, delay) },
	} {
		h := newHarness(t)
		congest(h)
		h.startPolling()
		h.runFor(time.Second)
		for h.GetCallCount() < 32 {
			require.True(t, h.isAdmitted(homeKey))
		}
		admittedCount := h.getAdmittedCount()
		h.submitCall(txn.Call{Request: h.newRequest(txn.Add), Timeout: delay})
		require.Equal(t, admittedCount, h.getAdmittedCount(), name)
		h.requireError(txn.CodeOverloaded)
		h.submitCall(txn.Call{Request: h.newRequest(txn.Add), Timeout: 2 * delay})
		require.Equal(t, admittedCount+1, h.getAdmittedCount(), name)
	}
}
