package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/coordinator"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

func (h *harness) sendLateNotice(a *attempt, region, group int, lateness time.Duration) {
	h.handleInput(layout.GetNode(region, group), &wire.LateNotice{Ref: a.batch.Ref, Lateness: lateness, Closed: h.context.GetEndedSlot()})
}

func (h *harness) getLead(a *attempt) time.Duration {
	return a.Slot.GetEndTime() - h.context.ClusterTime
}

func TestStampsAreMultiplesOfThePeriod(t *testing.T) {
	period := coordinator.DefaultTuning.StampPeriod
	for _, headroom := range []time.Duration{78 * time.Millisecond, 87 * time.Millisecond, 97500 * time.Microsecond} {
		h, batches := newHarness(t), map[wire.Ref]bool{}
		h.context.View.Headroom = headroom
		for range 180 {
			h.submitCall(txn.Call{Request: h.newRequest(txn.Get)})
			for h.runTick(); len(h.attempts) > 0; {
				attempt := h.takeAttempt()
				require.Zero(t, attempt.Slot%period)
				require.GreaterOrEqual(t, h.getLead(attempt), headroom)
				batches[attempt.batch.Ref] = true
			}
		}
		require.InDelta(t, float64(180*time.Millisecond/period.GetEndTime()), len(batches), 1)
	}
}

func TestSecondLateNoticeOfAGroupCausesOneNewAttempt(t *testing.T) {
	h := newHarness(t)
	h.submitCall(txn.Call{Request: h.newRequest(txn.Add)})
	require.True(t, h.isAdmitted(homeKey))
	first := h.takeAttempt()
	require.Equal(t, first.batch, h.takeAttempt().batch)
	h.runFor(headroom)
	h.sendLateNotice(first, 1, otherGroup, time.Millisecond)
	h.sendLateNotice(first, 1, otherGroup, time.Millisecond)
	h.sendLateNotice(first, 2, homeGroup, time.Millisecond)
	h.runFor(10 * time.Millisecond)
	require.Empty(t, h.attempts, "one NO vote per group leaves a fast quorum")

	h.sendLateNotice(first, 2, otherGroup, time.Millisecond)
	h.flushOutput()
	require.Len(t, h.attempts, 1, "only the call with a key in the group is stamped again, and at once")
	second := h.takeAttempt()
	require.Equal(t, first.program, second.program)
	require.Greater(t, h.getLead(second), headroom+coordinator.DefaultTuning.RestampMargin)

	h.sendLateNotice(first, 3, otherGroup, time.Millisecond)
	h.sendVerdict(first, txn.VerdictExcluded)
	h.runFor(50 * time.Millisecond)
	require.Empty(t, h.attempts)
	h.sendResult(second)
	require.Equal(t, 2, h.takeReply().Trace.AttemptCount)
}

func TestLateAttemptThatIsIncludedAnswersTheCallOnce(t *testing.T) {
	h := newHarness(t)
	h.submitCall(txn.Call{Request: h.newRequest(txn.Add)})
	first := h.takeAttempt()
	for region := range 2 {
		h.sendLateNotice(first, region, homeGroup, time.Millisecond)
	}
	second := h.takeAttempt()
	h.sendResult(first)
	h.sendResult(second)
	require.NotNil(t, h.takeReply().Result)
	h.runFor(20 * time.Second)
	require.Empty(t, h.replies)
	require.Empty(t, h.attempts)
}

func TestMarginFollowsLatenessAndDecays(t *testing.T) {
	for lateness, expected := range map[time.Duration]time.Duration{10 * time.Millisecond: 10 * time.Millisecond, maxMargin: maxMargin, time.Second: 0} {
		h := newHarness(t)
		h.submitCall(txn.Call{Request: h.newRequest(txn.Add)})
		attempt := h.takeAttempt()
		h.sendLateNotice(attempt, 1, homeGroup, lateness)
		h.sendResult(attempt)
		require.InDelta(t, headroom+expected, h.GetHeadroom(), float64(state.SlotWidth), "lateness %v", lateness)
		h.submitCall(txn.Call{Request: h.newRequest(txn.Add)})
		require.Greater(t, h.getLead(h.takeAttempt()), headroom+expected-time.Millisecond)
		h.runFor(10 * coordinator.DefaultTuning.LatenessHalfLife)
		require.InDelta(t, headroom, h.GetHeadroom(), float64(time.Millisecond))
	}
}

func TestNewAttemptPassesTheSlotsThatAGroupHasClosedEarly(t *testing.T) {
	const lead = time.Second
	h := newHarness(t)
	h.submitCall(txn.Call{Request: h.newRequest(txn.Add)})
	first := h.takeAttempt()
	for region := range 2 {
		h.handleInput(layout.GetNode(region, homeGroup), &wire.LateNotice{Ref: first.batch.Ref, Lateness: lead, Closed: state.GetEndedSlot(h.context.ClusterTime + lead)})
	}
	require.Greater(t, h.getLead(h.takeAttempt()), lead+headroom)
}

func TestResultsComeFromOneMoreRegionWhileTheNearestHasASlowNode(t *testing.T) {
	h := newHarness(t)
	h.context.View.Health[layout.GetNode(2, 0)] = wire.Slow
	h.submitCall(txn.Call{Request: h.newRequest(txn.Add)})
	require.EqualValues(t, 0b1101, h.takeAttempt().batch.ResultRegions)
}

func TestContentionLimitsResultsToThreeRegions(t *testing.T) {
	for isContended, expected := range map[bool]uint8{false: 0b11111, true: 0b1101} {
		h := newHarness(t)
		for region := range layout.RegionCount {
			h.context.View.Health[layout.GetNode(region, 0)] = wire.Slow
		}
		h.context.View.IsContended = isContended
		h.submitCall(txn.Call{Request: h.newRequest(txn.Add)})
		require.Equal(t, expected, h.takeAttempt().batch.ResultRegions, "isContended=%v", isContended)
	}
}
