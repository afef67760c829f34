package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

func (h *harness) getAdmittedCount() int { return int(h.context.Counters[protocol.CallsAdmitted]) }

// isRequestAdmitted submits request, and reports whether it was neither queued nor refused.
func (h *harness) isRequestAdmitted(request *txn.Request) bool {
	admittedCount := h.getAdmittedCount()
	h.submitCall(txn.Call{Request: request})
	return h.getAdmittedCount() > admittedCount
}

// isAdmitted is isRequestAdmitted for an Add to each of keys.
func (h *harness) isAdmitted(keys ...string) bool {
	request := h.newRequest(txn.Add)
	request.Operations = nil
	for _, key := range keys {
		request.Operations = append(request.Operations, txn.Operation{Kind: txn.Add, Key: key})
	}
	return h.isRequestAdmitted(request)
}

// fillWindow submits calls until one is refused, and returns the admitted attempts. The queue has no memory meanwhile.
func (h *harness) fillWindow() (attempts []*attempt) {
	queueBytes := h.context.QueueBytes
	for h.context.QueueBytes = 0; h.isAdmitted(homeKey, otherKey); {
		require.Less(h.t, h.GetCallCount(), 1<<20, "admission is unbounded")
	}
	h.context.QueueBytes = queueBytes
	require.Positive(h.t, h.requireError(txn.CodeOverloaded).Err.RetryAfter)
	h.runUntil("the attempts", func() bool { return len(h.attempts) == h.GetCallCount() })
	attempts, h.attempts, h.sent = h.attempts, nil, nil
	return attempts
}

// measureWindow answers a full window after latency and returns its size.
func (h *harness) measureWindow(latency time.Duration) int {
	attempts := h.fillWindow()
	protocoltest.AdvanceTime(h.context, latency)
	for _, attempt := range attempts {
		h.sendResult(attempt)
	}
	h.runTick()
	h.replies = nil
	return len(attempts)
}

func TestBurstOnAnIdleClusterIsNotRefused(t *testing.T) {
	const burstCount = 5000
	h := newHarness(t)
	h.runFor(10 * time.Second)
	for range burstCount {
		require.True(t, h.isAdmitted(homeKey, otherKey))
	}
	h.runFor(10 * time.Millisecond)
	require.Len(t, h.attempts, burstCount)
	for _, attempt := range h.attempts {
		h.sendResult(attempt)
	}
	h.runTick()
	require.Len(t, h.replies, burstCount)
}

// shrinkWindow congests otherGroup for a while, and returns the size of the window before and after that.
func (h *harness) shrinkWindow() (initialSize, size int) {
	h.runTick()
	initialSize = h.measureWindow(2 * time.Second)
	h.context.View.Groups[otherGroup].Lag = time.Second
	for range 8 {
		size = h.measureWindow(2 * time.Second)
	}
	require.Less(h.t, size, initialSize/4)
	h.context.View.Groups[otherGroup].Lag = 0
	return initialSize, size
}

func TestAdmissionWindowShrinksUnderCongestionAndRecovers(t *testing.T) {
	h := newHarness(t)
	initialSize, _ := h.shrinkWindow()
	h.runFor(5 * 2 * headroom)
	h.flushOutput()
	require.Equal(t, initialSize, h.measureWindow(0))
}

func TestWindowGrowsWithoutABurstWhileRefusalsContinue(t *testing.T) {
	h := newHarness(t)
	initialSize, size := h.shrinkWindow()
	for round := 0; size < initialSize; round++ {
		require.Less(t, round, 9, "the window stays at %d calls", size)
		previousSize := size
		size = h.measureWindow(2 * headroom)
		require.Less(t, size, 3*previousSize)
	}
}

func TestHedgeIsAdmittedBeyondAFullWindow(t *testing.T) {
	h := newHarness(t)
	h.fillWindow()
	h.submitCall(txn.Call{Request: h.newRequest(txn.Add), Hedge: true})
	h.takeAttempt()
}

func TestOnlyRequestsForTheCongestedGroupAreRefused(t *testing.T) {
	h := newHarness(t)
	h.context.View.Groups[otherGroup].Lag = time.Second
	h.runFor(time.Second)
	require.Less(t, len(h.fillWindow()), 100)
	require.False(t, h.isAdmitted(otherKey))
	for range 5000 {
		require.True(t, h.isAdmitted(homeKey, protocoltest.FindGroupKey(layout, 0)))
	}
}

func (h *harness) reportCongestion(key string, delay time.Duration) {
	h.context.View.Congestion[layout.GetKeyGroup(key)] = &wire.Congestion{Partitions: []wire.PartitionDelay{{Partition: topology.HashPartition(key), Delay: delay}}}
}

func TestOnlyRequestsForTheCongestedPartitionAreRefused(t *testing.T) {
	for _, test := range []struct {
		delay      time.Duration
		downGroups []int
		expected   txn.ErrorCode
	}{{500 * time.Millisecond, nil, txn.CodeOverloaded}, {time.Minute, nil, txn.CodeOverloaded}, {time.Minute, []int{0}, txn.CodeUnavailable}} {
		h := newHarness(t)
		h.downGroups = test.downGroups
		h.reportCongestion(otherKey, test.delay)
		require.True(t, h.isAdmitted(homeKey))
		h.runFor(time.Second)
		for h.isAdmitted(homeKey, otherKey+"/item") {
			require.Less(t, h.GetCallCount(), 100)
		}
		require.Contains(t, h.requireError(test.expected).Err.Message, "partition")
		neighborKey := "key"
		for layout.GetKeyGroup(neighborKey) != otherGroup {
			neighborKey += "x"
		}
		for range 5000 {
			require.True(t, h.isAdmitted(homeKey, neighborKey))
		}

		h.context.View.Congestion[otherGroup] = nil
		h.runFor(200 * time.Millisecond)
		require.True(t, h.isAdmitted(homeKey, otherKey), "the refusals end with their cause")
	}
}

// Each change of the windows counts the calls in flight again, including those with several attempts.
func TestWindowsAreEmptyAfterAllCallsEnd(t *testing.T) {
	h := newHarness(t)
	initialSize := h.measureWindow(0)
	for range 100 {
		require.True(t, h.isAdmitted(homeKey, otherKey))
	}
	h.runFor(10 * time.Millisecond)
	for region := range 2 {
		h.sendLateNotice(h.attempts[0], region, homeGroup, time.Millisecond)
	}
	for i := range 50 {
		h.sendVerdict(h.attempts[2*i], txn.VerdictExcluded)
	}
	h.reportCongestion(otherKey, 500*time.Millisecond)
	h.runUntil("the timeouts", func() bool { return h.GetCallCount() == 0 })
	h.context.View.Congestion[otherGroup], h.attempts, h.replies = nil, nil, nil
	h.runFor(time.Second)
	require.Equal(t, initialSize, h.measureWindow(0))
}
