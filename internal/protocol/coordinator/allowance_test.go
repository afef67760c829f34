package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// submitLargeAdds submits callCount calls that each read txn.MaxValueBytes, and excludes the attempts
// that may not. It returns the others.
func (h *harness) submitLargeAdds(callCount int) []*attempt {
	h.context.QueueBytes = 176 << 20
	for range callCount {
		h.submitCall(txn.Call{Request: h.newRequest(txn.Add)})
	}
	return append(h.excludeLargeAdds(), h.excludeLargeAdds()...)
}

func (h *harness) excludeLargeAdds() (allowed []*attempt) {
	h.runFor(10 * time.Millisecond)
	for _, a := range h.attempts {
		if program := decodeProgram(h.t, a.program); program.ExceedsAllowance(txn.MaxValueBytes) {
			h.receiveResult(0, &wire.Result{Ref: a.Ref, Verdict: txn.VerdictExcluded, NeededBytes: txn.MaxValueBytes})
		} else {
			allowed = append(allowed, a)
		}
	}
	h.attempts = nil
	return allowed
}

func TestSingleCallMayReadUpToTheLimitInItsFirstAttempt(t *testing.T) {
	h := newHarness(t)
	program := decodeProgram(t, h.submitLargeAdds(1)[0].program)
	require.False(t, program.ExceedsAllowance(txn.MaxReadBytes))
	require.Len(t, h.stamps, 1)
}

func TestBurstOfLargeReadsCompletesWithBoundedBytesInFlight(t *testing.T) {
	const callCount = 600
	h := newHarness(t)
	for allowed := h.submitLargeAdds(callCount); len(h.replies) < callCount; allowed = h.excludeLargeAdds() {
		require.NotEmpty(t, allowed)
		require.LessOrEqual(t, len(allowed)*txn.MaxValueBytes, h.context.GetQueueBytes(protocol.BacklogShare))
		for _, a := range allowed {
			h.sendResult(a)
		}
	}
	require.False(t, slices.ContainsFunc(h.replies, func(reply txn.Reply) bool { return reply.Err != nil }))
	require.Zero(t, h.GetCallCount())
}

func TestCallsThatAwaitAReservationAreBoundedAndEndWithoutEffect(t *testing.T) {
	const callCount = 6000
	h := newHarness(t)
	allowed := h.submitLargeAdds(callCount)
	require.Greater(t, len(h.replies), callCount/2)
	h.runFor(10*time.Second + 20*time.Millisecond)
	codeCounts := map[txn.ErrorCode]int{}
	for _, reply := range h.replies {
		codeCounts[reply.Err.Code]++
	}
	require.Equal(t, map[txn.ErrorCode]int{txn.CodeUnknown: len(allowed), txn.CodeOverloaded: callCount - len(allowed)}, codeCounts)
}

func TestCallsThatAwaitAReservationDisplaceNoSmallCall(t *testing.T) {
	h := newHarness(t)
	h.submitLargeAdds(1000)
	for range 6000 {
		require.True(t, h.isAdmitted(homeKey, otherKey))
	}
}

func TestReadsOfABlockedGroupLeaveTheResponseWindow(t *testing.T) {
	h := newHarness(t)
	h.completeGet(homeKey, txn.MaxValueBytes)
	h.completeGet(otherKey, 5000)
	for h.isGetAdmitted(homeKey) {
	}
	require.False(t, h.isGetAdmitted(otherKey))
	for range 10 {
		protocoltest.AdvanceTime(h.context, 100*time.Millisecond)
		h.context.View.Groups[homeGroup].Frontier = 0
		h.flushOutput()
	}
	require.True(t, h.isGetAdmitted(otherKey))
}

func TestMemoryShortageEndsOnlyTheCallsOfABlockedGroup(t *testing.T) {
	h := newHarness(t)
	require.True(t, h.isAdmitted(homeKey))
	require.True(t, h.isAdmitted(otherKey))
	h.runFor(10 * time.Millisecond)
	h.handleInput(0, protocol.MemoryShortage(1))
	for range 20 {
		protocoltest.AdvanceTime(h.context, 100*time.Millisecond)
		h.context.View.Groups[homeGroup].Frontier = 0
		h.flushOutput()
	}
	require.Equal(t, 2, h.GetCallCount())
	h.handleInput(0, protocol.MemoryShortage(1))
	require.Equal(t, 1, h.GetCallCount())
	h.requireError(txn.CodeUnknown)
}

func TestCallWithResultMemoryPrecedesThoseThatAwaitAReservation(t *testing.T) {
	h := newHarness(t)
	allowed := h.submitLargeAdds(2000)
	request := h.newRequest(txn.Add)
	h.submitCall(txn.Call{Request: request, HasResultMemory: true})
	h.receiveResult(0, &wire.Result{Ref: h.takeAttempt().Ref, Verdict: txn.VerdictExcluded, NeededBytes: txn.MaxValueBytes})
	for _, a := range allowed {
		h.sendResult(a)
	}
	require.True(t, slices.ContainsFunc(h.excludeLargeAdds(), func(a *attempt) bool { return decodeProgram(t, a.program).ID == request.ID }))
}

func TestCallOutlastsValuesThatOutgrowEachAllowance(t *testing.T) {
	h := newHarness(t)
	h.context.QueueBytes, h.context.View.CoordinatorCount = 176<<20, 1<<16 // Leaves each call the least allowance.
	h.submitCall(txn.Call{Request: h.newRequest(txn.Add)})
	for neededBytes := 17 << 10; neededBytes <= txn.MaxReadBytes; neededBytes = 2*neededBytes + 1 {
		a := h.takeAttempt()
		program := decodeProgram(t, a.program)
		require.True(t, program.ExceedsAllowance(neededBytes))
		require.Less(t, h.getLead(a), headroom+50*time.Millisecond, "no attempt was late, so the margin must not grow")
		h.receiveResult(0, &wire.Result{Ref: a.Ref, Verdict: txn.VerdictExcluded, NeededBytes: neededBytes})
		h.flushOutput()
		require.Empty(t, h.replies)
	}
	h.sendResult(h.takeAttempt())
	require.Nil(t, h.takeReply().Err)
}

func TestLargeOutputsWaitWhileDroppedResultsAreFetchedAgain(t *testing.T) {
	h := newHarness(t)
	h.submitCall(txn.Call{Request: h.newRequest(txn.Add), HasResultMemory: true})
	h.sendResult(h.takeAttempt())
	for _, kind := range []txn.OperationKind{txn.Get, txn.Add} {
		h.submitCall(txn.Call{Request: h.newRequest(kind)})
		h.receiveResult(0, &wire.Result{Ref: h.takeAttempt().Ref, Verdict: txn.VerdictExcluded, NeededBytes: 100 << 10})
	}
	withoutOutput := h.takeAttempt()
	require.False(t, decodeProgram(t, withoutOutput.program).ReadOnly)
	h.sendResult(withoutOutput)
	h.runFor(400 * time.Millisecond)
	require.Empty(t, h.attempts)
	require.True(t, decodeProgram(t, h.takeAttempt().program).ReadOnly)
}

func TestGetsOfARequestsOwnPutCountTowardItsCost(t *testing.T) {
	const getCount, valueBytes = 125, 32_000
	h := newHarness(t)
	for range 600 {
		request := h.newRequest(txn.Put)
		request.Operations[0].Value = make([]byte, valueBytes)
		request.Operations = append(request.Operations, slices.Repeat([]txn.Operation{{Kind: txn.Get, Key: homeKey}}, getCount)...)
		h.submitCall(txn.Call{Request: request})
	}
	require.Positive(t, h.getAdmittedCount())
	require.Less(t, h.getAdmittedCount()*getCount*valueBytes, 44<<20)
}

func TestLargeWritesThatWaitInABulkFlowStayInTheWindow(t *testing.T) {
	countAdmitted := func(isRecounted bool) (admittedCount int) {
		h := newHarness(t)
		for range 8 {
			request := h.newRequest(txn.Put)
			request.Operations[0].Value = make([]byte, txn.MaxValueBytes)
			h.submitCall(txn.Call{Request: request})
		}
		h.runFor(10 * time.Millisecond)
		for _, a := range h.attempts {
			h.sendVerdict(a, txn.VerdictExcluded)
		}
		if isRecounted { // A newly listed partition makes the coordinator count its calls again.
			h.reportCongestion("unrelated", time.Millisecond)
		}
		protocoltest.AdvanceTime(h.context, 100*time.Millisecond)
		for h.isAdmitted(homeKey) {
			admittedCount++
		}
		return admittedCount
	}
	require.Equal(t, countAdmitted(false), countAdmitted(true))
}

// loseVerdicts submits callCount calls, of whose first attempts the coordinator never learns the outcome.
func (h *harness) loseVerdicts(callCount int) {
	h.context.QueueBytes = 176 << 20
	for range callCount {
		h.submitCall(txn.Call{Request: h.newRequest(txn.Add)})
	}
	h.runFor(10 * time.Millisecond)
	h.attempts = nil
}

func TestCallsWithALostVerdictGetReservations(t *testing.T) {
	const callCount = 100
	h := newHarness(t)
	for h.loseVerdicts(callCount); len(h.replies) < callCount; {
		allowed := h.excludeLargeAdds()
		require.LessOrEqual(t, len(allowed)*txn.MaxValueBytes, h.context.GetQueueBytes(protocol.BacklogShare))
		for _, a := range allowed {
			h.sendResult(a)
		}
	}
	require.EqualValues(t, callCount, h.context.Counters[protocol.CallsAnswered])
}

// The first attempt may have committed, so neither a full queue, an outage nor the timeout permits a refusal.
func TestCallWithALostVerdictThatAwaitsAReservationIsNeverRefused(t *testing.T) {
	const callCount = 1500
	for _, unreachableGroups := range [][]int{nil, {homeGroup}} {
		h := newHarness(t)
		h.loseVerdicts(callCount)
		for h.context.View.UnreachableGroups = unreachableGroups; len(h.replies) < callCount; {
			h.excludeLargeAdds()
		}
		for range callCount {
			h.requireError(txn.CodeUnknown)
		}
		require.Zero(t, h.GetCallCount())
	}
}

func TestMemoryShortageEndsNoCallOfABackloggedGroupThatAdvances(t *testing.T) {
	for _, lag := range []time.Duration{time.Second, 3 * time.Second} {
		h := newHarness(t)
		require.True(t, h.isAdmitted(homeKey))
		require.True(t, h.isAdmitted(otherKey))
		h.runFor(10 * time.Millisecond)
		h.reportCongestion(otherKey, time.Minute)
		// The group executes at half the rate at which its slots end.
		for frontier := h.context.GetEndedSlot(); h.context.ClusterTime-frontier.GetEndTime() < lag; h.flushOutput() {
			protocoltest.AdvanceTime(h.context, 50*state.SlotWidth)
			frontier += 25
			h.context.View.Groups[homeGroup].Frontier = frontier
		}
		h.handleInput(0, protocol.MemoryShortage(1))
		assert.Equal(t, 2, h.GetCallCount(), "lag=%v", lag)
	}
}
