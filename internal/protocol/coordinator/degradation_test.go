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

// absorbedWindow is the part of half the base window that counts as sustained after 100 ms: 3,072 × (1 - exp(-0.1/1.5)).
const absorbedWindow = 198

func TestBurstWindowIsAnEqualShareOrAFifthOfWhatIsUnused(t *testing.T) {
	const manyCoordinators = 8 * topology.MaxRegionCount
	baseWindow := coordinator.DefaultTuning.BaseWindow
	groupWindow := baseWindow * topology.MaxRegionCount
	for _, test := range []struct {
		coordinatorCount, load, expected int
		health                           wire.Health // Of the replica that announces load.
	}{
		{1, 0, baseWindow, wire.Healthy},
		{1, groupWindow, baseWindow, wire.Healthy},
		{manyCoordinators, 0, baseWindow, wire.Healthy},
		{manyCoordinators, groupWindow / 2, baseWindow/2 + absorbedWindow, wire.Healthy},
		{manyCoordinators, groupWindow, baseWindow / 8, wire.Healthy},
		{manyCoordinators, 2 * groupWindow, baseWindow / 8, wire.Healthy},
		{manyCoordinators, 0, baseWindow / 8, wire.Slow},
	} {
		h := newHarness(t)
		view := h.context.View
		view.CoordinatorCount, view.Health[h.context.GetLocalReplica(otherGroup)] = test.coordinatorCount, test.health
		h.runFor(time.Second)
		h.flushOutput()
		view.Groups[otherGroup].Load = int64(test.load)
		h.runFor(100 * time.Millisecond)
		require.Len(t, h.fillWindow(), test.expected, "%+v", test)
	}
}

func TestSustainedLoadUsesNoneOfTheBurstWindow(t *testing.T) {
	baseWindow := coordinator.DefaultTuning.BaseWindow
	groupWindow := baseWindow * topology.MaxRegionCount
	for _, test := range []struct {
		sustainedLoad, load, expected int
		health                        wire.Health // Of the replica that announces load.
	}{
		{groupWindow, groupWindow, baseWindow, wire.Healthy},
		{groupWindow, 3 * groupWindow / 2, baseWindow/2 + absorbedWindow, wire.Healthy},
		{groupWindow / 2, 0, baseWindow / 2, wire.Silent},
	} {
		h := newHarness(t)
		view := h.context.View
		view.CoordinatorCount, view.Groups[otherGroup].Load = 8*topology.MaxRegionCount, int64(test.sustainedLoad)
		h.runFor(15 * time.Second)
		h.flushOutput()
		view.Groups[otherGroup].Load, view.Health[h.context.GetLocalReplica(otherGroup)] = int64(test.load), test.health
		h.runFor(100 * time.Millisecond)
		require.InDelta(t, test.expected, len(h.fillWindow()), 2, "%+v", test)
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
