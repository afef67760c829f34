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

// announceLoad makes the local replica of otherGroup announce load in a new View.
func (h *harness) announceLoad(load int, health wire.Health) {
	view := *h.context.View
	view.Groups[otherGroup].Load, view.Health[h.context.GetLocalReplica(otherGroup)] = int64(load), health
	h.context.View = &view
}

func TestBurstWindowIsAnEqualShareOrWhatIsUnused(t *testing.T) {
	const manyCoordinators = 8 * topology.MaxRegionCount
	baseWindow := coordinator.DefaultTuning.BaseWindow
	budget := baseWindow / 2
	for _, test := range []struct {
		coordinatorCount, load, expected int
		health                           wire.Health // Of the replica that announces load.
	}{
		{1, 0, baseWindow, wire.Healthy},
		{1, budget, budget / topology.MaxRegionCount, wire.Healthy},
		{manyCoordinators, 0, baseWindow, wire.Healthy},
		{manyCoordinators, budget / 2, baseWindow / 2, wire.Healthy},
		{manyCoordinators, budget, budget / manyCoordinators, wire.Healthy},
		{manyCoordinators, 2 * budget, budget / manyCoordinators, wire.Healthy},
		{manyCoordinators, 0, budget / topology.MaxRegionCount, wire.Slow},
	} {
		h := newHarness(t)
		h.context.View.CoordinatorCount = test.coordinatorCount
		h.runFor(time.Second)
		h.flushOutput()
		h.announceLoad(test.load, test.health)
		require.Equal(t, test.expected, len(h.fillWindow()), "%+v", test)
	}
}

func TestSustainedLoadUsesNoneOfTheBurstBudgetAndAddsToIt(t *testing.T) {
	baseWindow := coordinator.DefaultTuning.BaseWindow
	sustainedLoad := 2 * baseWindow
	budget := baseWindow/2 + sustainedLoad
	for _, test := range []struct {
		load, expected int
		health         wire.Health // Of the replica that announces load.
	}{
		{sustainedLoad, baseWindow, wire.Healthy},
		{sustainedLoad + budget/2, baseWindow / 2, wire.Healthy},
		{0, budget / topology.MaxRegionCount, wire.Silent},
	} {
		h := newHarness(t)
		h.context.View.CoordinatorCount = 8 * topology.MaxRegionCount
		h.announceLoad(sustainedLoad, wire.Healthy)
		h.runFor(15 * time.Second)
		h.flushOutput()
		h.announceLoad(test.load, test.health)
		require.InDelta(t, test.expected, len(h.fillWindow()), 2, "%+v", test)
	}
}

func TestSustainedLoadAbsorbsABurstGradually(t *testing.T) {
	baseWindow := coordinator.DefaultTuning.BaseWindow
	load := baseWindow / 4
	// absorbedLoad is the part of load that counts as sustained after 100 ms: 1,536 × (1 - exp(-0.1/1.5)).
	const absorbedLoad = 99
	h := newHarness(t)
	h.context.View.CoordinatorCount = 8 * topology.MaxRegionCount
	h.runFor(time.Second)
	h.flushOutput()
	h.announceLoad(load, wire.Healthy)
	h.runFor(100 * time.Millisecond)
	require.Equal(t, baseWindow-baseWindow*(load-absorbedLoad)/(baseWindow/2+absorbedLoad), len(h.fillWindow()))
}

func TestBurstWindowStaysSmallWhileCallsWaitAlthoughTheLoadDecays(t *testing.T) {
	h := newHarness(t)
	h.runFor(time.Second)
	h.flushOutput()
	h.announceLoad(coordinator.DefaultTuning.BaseWindow, wire.Healthy)
	admittedCount := len(h.fillWindow())
	for range admittedCount {
		require.True(t, h.isQueued(txn.Call{Request: h.newRequest(txn.Add)}))
	}
	h.announceLoad(0, wire.Healthy)
	h.runFor(300 * time.Millisecond)
	require.Less(t, h.getAdmittedCount(), admittedCount*5/4)
}

func TestHedgeGetsNoRoomBeyondAWindowThatABurstHasFilled(t *testing.T) {
	h := newHarness(t)
	h.runFor(time.Second)
	h.flushOutput()
	h.announceLoad(coordinator.DefaultTuning.BaseWindow, wire.Healthy)
	admittedCount := len(h.fillWindow())
	h.submitCall(txn.Call{Request: h.newRequest(txn.Add), Hedge: true})
	require.Equal(t, admittedCount, h.GetCallCount())
}

func TestBacklogOfAGroupCongestsNoneOfItsPartitions(t *testing.T) {
	h := newHarness(t)
	h.reportCongestion(otherKey, 500*time.Millisecond)
	h.context.View.Groups[homeGroup].QueueDelay = 400 * time.Millisecond
	h.startPolling()
	h.runFor(time.Second)
	require.Equal(t, congestedWindowLimit, h.countAdmitted(otherKey))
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
