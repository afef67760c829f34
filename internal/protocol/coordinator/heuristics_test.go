package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// burstCount is about twice the burst of the budgets for duplicate work.
const burstCount = 4000

func (h *harness) stampBurst() {
	for range burstCount {
		require.True(h.t, h.isAdmitted(homeKey, otherKey))
	}
	h.runUntil("the attempts", func() bool { return len(h.attempts) == burstCount })
}

// startPolling leaves a call in flight, so that the coordinator steps every few milliseconds.
func (h *harness) startPolling() {
	require.True(h.t, h.isAdmitted(homeKey, otherKey))
	h.runFor(10 * time.Millisecond)
	h.flushOutput()
}

func TestBackloggedGroupGetsNoPullAndNoNewAttempt(t *testing.T) {
	for _, queueDelay := range []time.Duration{0, time.Second} {
		h := newHarness(t)
		require.True(t, h.isAdmitted(homeKey, otherKey))
		h.context.View.Groups[otherGroup].QueueDelay = queueDelay
		h.runFor(2 * time.Second)
		require.Equal(t, queueDelay == 0, h.context.Counters[protocol.ResultPulls] > 0)
		require.Equal(t, queueDelay == 0, len(h.attempts) > 1)
	}
}

func TestRestampsOfALateBurstHaveABudget(t *testing.T) {
	h := newHarness(t)
	h.stampBurst()
	for _, late := range h.attempts {
		for region := range 2 {
			h.handleInput(layout.GetNode(region, homeGroup), &wire.LateNotice{Ref: late.batch.Ref})
		}
	}
	h.runFor(10 * time.Millisecond)
	require.InDelta(t, burstCount/2, h.context.Counters[protocol.AttemptsRestamped], burstCount/4)
}

func TestOnlyTheFirstDropOfABurstIsStampedAgainWithoutTheBudget(t *testing.T) {
	h := newHarness(t)
	h.stampBurst()
	dropAttempts := func() (restampCount int) {
		dropped := h.attempts
		h.attempts = nil
		for _, a := range dropped {
			h.handleInput(layout.GetNode(0, otherGroup), &wire.LateNotice{Ref: a.batch.Ref, IsDropped: true})
		}
		h.runFor(10 * time.Millisecond)
		return len(h.attempts)
	}
	require.Equal(t, burstCount, dropAttempts())
	require.InDelta(t, burstCount/2, dropAttempts(), burstCount/4)
}

func TestPullsOfAnOverdueBurstHaveABudget(t *testing.T) {
	h := newHarness(t)
	h.stampBurst()
	h.runFor(400 * time.Millisecond)
	require.InDelta(t, burstCount/2, h.context.Counters[protocol.ResultPulls], burstCount/4)
}

func TestPullsOfLargeResultsHaveABudget(t *testing.T) {
	h := newHarness(t)
	for range 100 { // They are admitted before their size is known.
		require.True(t, h.isGetAdmitted(homeKey))
	}
	h.runFor(10 * time.Millisecond)
	h.attempts = nil
	h.completeGet(homeKey, txn.MaxValueBytes)
	h.runFor(400 * time.Millisecond)
	require.InDelta(t, 16, h.context.Counters[protocol.ResultPulls], 8)
}

func TestLargeReadAsksOneRegionAndIsPulledOnlyAtFirst(t *testing.T) {
	h := newHarness(t)
	h.completeGet(homeKey, txn.MaxValueBytes)
	require.True(t, h.isGetAdmitted(homeKey))
	first := h.takeAttempt()
	require.EqualValues(t, 0b1, first.batch.ResultRegions)
	h.takeAttempt()
	require.NotEmpty(t, listReceivers[*wire.Pull](h))
	h.sent = nil
	h.runFor(3 * time.Second)
	for _, envelope := range h.sent {
		if pull, ok := envelope.Body.(*wire.Pull); ok {
			require.NotEqual(t, first.Slot, pull.Slot)
		}
	}
}

func TestResultsComeFromTwoHealthyReplicasOfEveryGroup(t *testing.T) {
	for slowGroup, expected := range map[int]uint8{homeGroup: 0b11101, otherGroup: 0b01101} {
		h := newHarness(t)
		h.context.View.Health[layout.GetNode(0, homeGroup)], h.context.View.Health[layout.GetNode(3, slowGroup)] = wire.Slow, wire.Slow
		require.True(t, h.isAdmitted(homeKey))
		require.Equal(t, expected, h.takeAttempt().batch.ResultRegions)
	}
}

func TestStampsGetAMarginWhileANodeIsAbsent(t *testing.T) {
	h := newHarness(t)
	h.startPolling()
	for _, phase := range []struct {
		health           wire.Health
		duration, margin time.Duration
	}{
		{wire.Slow, time.Second, 0}, {wire.Silent, 150 * time.Millisecond, 0},
		{wire.Silent, 300 * time.Millisecond, maxMargin / 2}, {wire.Healthy, 150 * time.Millisecond, 0},
	} {
		h.context.View.Health[layout.GetNode(3, homeGroup)] = phase.health
		h.runFor(phase.duration)
		require.Equal(t, headroom+phase.margin, h.GetHeadroom(), "%+v", phase)
	}
}

// congestGroup makes otherGroup report a long queue for duration.
func (h *harness) congestGroup(duration time.Duration) {
	h.startPolling()
	h.context.View.Groups[otherGroup].QueueDelay = time.Second
	h.runFor(duration)
	h.context.View.Groups[otherGroup].QueueDelay = 0
}

func TestWindowShrinksGraduallyAfterAStall(t *testing.T) {
	h := newHarness(t)
	h.stampBurst()
	h.congestGroup(110 * time.Millisecond)
	for _, answered := range h.attempts {
		h.sendResult(answered)
	}
	require.Equal(t, congestedWindowLimit, h.countAdmitted(otherKey))
}

func TestWindowReopensLateAndGraduallyWhileCallsAreRefused(t *testing.T) {
	h := newHarness(t)
	h.congestGroup(250 * time.Millisecond)
	h.runFor(100 * time.Millisecond)
	require.Less(t, h.countAdmitted(otherKey), congestedWindowLimit)
	admittedCount := h.getAdmittedCount()
	h.runUntil("a larger window", func() bool { return h.getAdmittedCount() > admittedCount })
	for h.isAdmitted(otherKey) {
		require.Less(t, h.GetCallCount(), 4*congestedWindowLimit)
	}
}

func TestPartitionMayDrainAfterAStallOfDecisions(t *testing.T) {
	h := newHarness(t)
	h.context.View.Groups[homeGroup].Lag = 400 * time.Millisecond
	h.reportCongestion(otherKey, 400*time.Millisecond)
	h.startPolling()
	h.runFor(350 * time.Millisecond)
	h.context.View.Groups[homeGroup].Lag = 0
	h.runFor(200 * time.Millisecond)
	require.Equal(t, congestedWindowLimit, h.countAdmitted(otherKey))
}

func TestBriefDelayOfAPartitionCausesNoRefusal(t *testing.T) {
	h := newHarness(t)
	h.reportCongestion(otherKey, 200*time.Millisecond)
	h.startPolling()
	h.runFor(140 * time.Millisecond)
	h.reportCongestion(otherKey, 300*time.Millisecond)
	h.runFor(100 * time.Millisecond)
	require.Equal(t, congestedWindowLimit, h.countAdmitted(otherKey))
}

func TestDroppedBatchIsStampedAgainAtOnce(t *testing.T) {
	h := newHarness(t)
	require.True(t, h.isAdmitted(homeKey))
	h.handleInput(0, &wire.LateNotice{Ref: h.takeAttempt().batch.Ref, IsDropped: true})
	h.runTick()
	require.Len(t, h.attempts, 1)
}

func TestOnlyARepeatedDropAddsItsLatenessToTheStamp(t *testing.T) {
	const lateness = 300 * time.Millisecond
	h := newHarness(t)
	require.True(t, h.isAdmitted(homeKey))
	dropped := h.takeAttempt().batch.Ref
	for _, isRepeated := range []bool{false, true} {
		h.handleInput(0, &wire.LateNotice{Ref: dropped, Lateness: lateness, IsDropped: true})
		h.runTick()
		next := h.takeAttempt().batch.Ref
		require.Equal(t, isRepeated, (next.Slot-dropped.Slot).GetEndTime() >= lateness)
		dropped = next
	}
}

func TestPartitionBehindAnUndecidedBatchIsNotCongested(t *testing.T) {
	h := newHarness(t)
	h.reportCongestion(otherKey, 400*time.Millisecond)
	for range 5 {
		protocoltest.AdvanceTime(h.context, 100*time.Millisecond)
		h.context.View.Groups[homeGroup].Undecided = state.GetEndedSlot(h.context.ClusterTime - 400*time.Millisecond)
		h.flushOutput()
	}
	require.Equal(t, congestedWindowLimit, h.countAdmitted(otherKey))
}

func TestLateDecisionsDoNotWidenTheWindowOfACongestedGroup(t *testing.T) {
	measureWindow := func(decisionLag time.Duration) (size int) {
		h := newHarness(t)
		status := &h.context.View.Groups[otherGroup]
		status.QueueDelay, status.Lag = time.Second, time.Second+decisionLag
		for range 6 {
			size = h.measureWindow(500 * time.Millisecond)
		}
		return size
	}
	require.Equal(t, measureWindow(0), measureWindow(400*time.Millisecond))
}
