package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/coordinator"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// congestedWindowLimit exceeds the window of a congested group that completes no call.
const congestedWindowLimit = 100

// countAdmitted submits congestedWindowLimit calls for key.
func (h *harness) countAdmitted(key string) (count int) {
	for range congestedWindowLimit {
		if h.isAdmitted(key) {
			count++
		}
	}
	return count
}

func TestBurstWindowIsDividedAmongTheCoordinators(t *testing.T) {
	baseWindow := coordinator.DefaultTuning.BaseWindow
	for coordinatorCount, expected := range map[int]int{1: baseWindow, 8 * topology.MaxRegionCount: baseWindow / 8} {
		h := newHarness(t)
		h.context.View.CoordinatorCount = coordinatorCount
		h.runFor(time.Second)
		require.Len(t, h.fillWindow(), expected, "CoordinatorCount=%d", coordinatorCount)
	}
}

func TestCongestedGroupRefusesHedgesAlthoughItsWindowIsEmpty(t *testing.T) {
	h := newHarness(t)
	h.context.View.Groups[otherGroup].Lag = time.Second
	h.runFor(time.Second)
	h.submitCall(txn.Call{Request: h.newRequest(txn.Add), Hedge: true})
	require.Zero(t, h.GetCallCount())
	h.requireError(txn.CodeOverloaded)
	require.True(t, h.isAdmitted(homeKey, otherKey))
}

func TestWholeGroupEntryCongestsOnlyItsGroup(t *testing.T) {
	h := newHarness(t)
	h.context.View.Congestion[otherGroup] = &wire.Congestion{Partitions: []wire.PartitionDelay{{Partition: wire.WholeGroup, Delay: 500 * time.Millisecond}}}
	h.runFor(time.Second)
	require.Less(t, h.countAdmitted(otherKey), congestedWindowLimit)
	require.Contains(t, h.requireError(txn.CodeOverloaded).Err.Message, "replica group")
	require.Equal(t, congestedWindowLimit, h.countAdmitted(homeKey))
}

func TestOnlyQueueingOrAVeryLateDecisionCongestsAGroup(t *testing.T) {
	for name, test := range map[string]struct {
		lag, queueDelay time.Duration
		isCongested     bool
	}{
		"late decisions":      {400 * time.Millisecond, 0, false},
		"short queue":         {400 * time.Millisecond, 100 * time.Millisecond, false},
		"long queue":          {150 * time.Millisecond, 150 * time.Millisecond, true},
		"very late decisions": {600 * time.Millisecond, 0, true},
	} {
		h := newHarness(t)
		status := &h.context.View.Groups[otherGroup]
		status.Lag, status.QueueDelay = test.lag, test.queueDelay
		h.runFor(time.Second)
		require.Equal(t, test.isCongested, h.countAdmitted(otherKey) < congestedWindowLimit, name)
	}
}

func TestStarvedCoordinatorStampsWithMoreThanTheMaximumMargin(t *testing.T) {
	for _, isStarved := range []bool{false, true} {
		h := newHarness(t)
		h.context.View.Health[h.context.Self], h.context.View.IsStarved = wire.Slow, isStarved
		h.submitCall(txn.Call{Request: h.newRequest(txn.Add)})
		require.Equal(t, isStarved, h.getLead(h.takeAttempt()) >= headroom+maxMargin*3/2)
	}
}

func TestResultIsPulledOnceWhenDueIfNoAskedReplicaIsHealthy(t *testing.T) {
	askedRegions := []int{0, 2}
	for slowCount, expectedPullCount := range []int{0, 0, layout.RegionCount} {
		h := newHarness(t)
		h.submitCall(txn.Call{Request: h.newRequest(txn.Add)})
		require.EqualValues(t, 0b101, h.takeAttempt().batch.ResultRegions)
		for _, region := range askedRegions[:slowCount] {
			h.context.View.Health[layout.GetNode(region, homeGroup)] = wire.Slow
		}
		h.flushOutput() // A View with a new Health causes a step.
		h.runFor(h.stamps[0].ResultDueIn - 10*time.Millisecond)
		require.Empty(t, listReceivers[*wire.Pull](h))
		h.runFor(60 * time.Millisecond)
		require.Len(t, listReceivers[*wire.Pull](h), expectedPullCount, "slowCount=%d", slowCount)
	}
}

func TestBlockedGroupExcusesNoDelayOfAnotherGroupsPartition(t *testing.T) {
	const blockedGroup = 0
	h := newHarness(t)
	h.reportCongestion(otherKey, 600*time.Millisecond)
	for range 10 {
		protocoltest.AdvanceTime(h.context, 100*time.Millisecond)
		h.context.View.Groups[blockedGroup].Frontier = 0
		h.flushOutput()
	}
	require.Less(t, h.countAdmitted(otherKey), congestedWindowLimit)
	require.Contains(t, h.requireError(txn.CodeOverloaded).Err.Message, "partition")
}

func TestBlockedPartitionWithHashZeroIsRefused(t *testing.T) {
	h := newHarness(t)
	h.context.View.Congestion[0] = &wire.Congestion{Partitions: []wire.PartitionDelay{{Partition: wire.GetListedHash(0), Delay: time.Minute}}}
	h.downGroups = []int{otherGroup}
	h.runFor(time.Second)
	require.False(t, h.isAdmitted(protocoltest.ZeroHashKey))
	h.requireError(txn.CodeUnavailable)
	require.True(t, h.isAdmitted(protocoltest.FindGroupKey(layout, 0)))
}

// The partition has a window, which otherwise suppresses pulls and further attempts.
func TestReadIsStampedOnceMoreIfAGroupLoadsItOnlyInSlowReplicas(t *testing.T) {
	for _, test := range []struct {
		kind                 txn.OperationKind
		slowRegions          []int
		expectedAttemptCount int
	}{{txn.Get, []int{0, 2}, 2}, {txn.Get, []int{0, 1, 2, 3, 4}, 2}, {txn.Get, []int{0}, 1}, {txn.Add, []int{0, 2}, 1}} {
		h := newHarness(t)
		h.reportCongestion(otherKey, 200*time.Millisecond)
		h.submitCall(txn.Call{Request: h.newRequest(test.kind)})
		require.EqualValues(t, 0b101, h.takeAttempt().batch.ResultRegions)
		for _, region := range test.slowRegions {
			h.context.View.Health[layout.GetNode(region, otherGroup)] = wire.Slow
		}
		h.runFor(2 * time.Second)
		require.Len(t, h.stamps, test.expectedAttemptCount, "%+v", test)
	}
}

// excludeFirstRead submits a read, which a region that skips it excludes in answer to two pulls.
func (h *harness) excludeFirstRead() (first, second *attempt) {
	h.submitCall(txn.Call{Request: h.newRequest(txn.Get)})
	first = h.takeAttempt()
	h.receiveResult(3, &wire.Result{Ref: first.Ref, Verdict: txn.VerdictExcluded})
	second = h.takeAttempt()
	h.receiveResult(3, &wire.Result{Ref: first.Ref, Verdict: txn.VerdictExcluded})
	return first, second
}

func TestReadThatOneRegionExcludesTakesTheResultOfAnother(t *testing.T) {
	h := newHarness(t)
	first, _ := h.excludeFirstRead()
	h.sendResult(first)
	h.runTick()
	require.Len(t, h.replies, 1)
	require.Nil(t, h.replies[0].Err)
}

func TestRetainedAttemptDelaysNoThirdOne(t *testing.T) {
	h := newHarness(t)
	_, second := h.excludeFirstRead()
	h.receiveResult(0, &wire.Result{Ref: second.Ref, Verdict: txn.VerdictExcluded})
	h.runTick()
	require.Len(t, h.stamps, 3)
}
