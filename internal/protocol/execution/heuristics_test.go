package execution_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

var localCounterparty = sharingLayout.GetNode(0, 1)

func (messages traffic) countPulledSlots() int {
	slots := map[state.Slot]bool{}
	for _, m := range messages {
		if pull, ok := m.body.(*wire.Pull); ok {
			slots[pull.Slot] = true
		}
	}
	return len(slots)
}

func TestPullsCoverMoreSlotsOnlyAfterAUsefulAnswer(t *testing.T) {
	r := newReplica(t, sharingLayout, 0)
	chain := r.deliverChain("account", 50)
	require.Equal(t, 2, r.runFor(300*time.Millisecond).countPulledSlots())
	report := wire.Report{Ref: chain[0].Ref, Group: 1, Data: r.buildEmptyReport(chain[0], 1)}
	r.handleMessage(localCounterparty, &wire.Reports{Route: wire.RoutePulled, Data: wire.AppendReport(nil, report)})
	require.Greater(t, r.runFor(50*time.Millisecond).countPulledSlots(), 5)
}

func TestFirstPullAsksOnlyTheLocalReplica(t *testing.T) {
	r := newReplica(t, sharingLayout, 0)
	r.deliverChain("account", 1)
	require.Empty(t, listReceivers[*wire.Pull](r.runFor(50*time.Millisecond)))
	require.Equal(t, []topology.NodeID{localCounterparty}, listReceivers[*wire.Pull](r.runFor(100*time.Millisecond)))
	require.Len(t, listReceivers[*wire.Pull](r.runFor(100*time.Millisecond)), sharingLayout.RegionCount)
}

func TestReportsOfAnOldSlotArePulledAtOnce(t *testing.T) {
	r := newReplica(t, sharingLayout, 0)
	r.deliverChain("account", 1)
	protocoltest.AdvanceTime(r.context, 5*time.Second)
	require.NotEmpty(t, listReceivers[*wire.Pull](r.runFor(30*time.Millisecond)))
}

func TestRegionsThatSkipAReadAreNotAskedForItsReport(t *testing.T) {
	r := newReplica(t, sharingLayout, 0)
	attempt := r.newNextAttempt(txn.Operation{Kind: txn.Get, Key: protocoltest.FindGroupKey(sharingLayout, 0)}, txn.Operation{Kind: txn.Get, Key: protocoltest.FindGroupKey(sharingLayout, 1)})
	attempt.ResultRegions = 0b1
	r.deliverBatches(attempt.Slot, protocol.Candidate{Batch: attempt.Batch})
	receivers := listReceivers[*wire.Pull](r.runFor(500 * time.Millisecond))
	slices.Sort(receivers)
	require.Equal(t, []topology.NodeID{localCounterparty}, slices.Compact(receivers))
}

func TestSubscriberGetsNoCopyOfALargeReport(t *testing.T) {
	r, key := newReplica(t, sharingLayout, 0), protocoltest.FindGroupKey(sharingLayout, 0)
	r.deliverOperations(txn.Operation{Kind: txn.Put, Key: key, Value: make([]byte, txn.MaxValueBytes)})
	r.handleMessage(sharingLayout.GetNode(1, 1), &wire.Subscription{})
	r.deliverOperations(txn.Operation{Kind: txn.Get, Key: protocoltest.FindGroupKey(sharingLayout, 1)}, txn.Operation{Kind: txn.Get, Key: key})
	require.Equal(t, []topology.NodeID{localCounterparty}, listReceivers[*wire.Reports](r.runFor(80*time.Millisecond)))
}

func TestReportsOfHighVolumeGetOneSubstituteAndOnlyAfterALag(t *testing.T) {
	for health, expectedCount := range map[wire.Health]int{wire.Slow: 0, wire.Silent: 1} {
		r, key := newReplica(t, sharingLayout, 0), protocoltest.FindGroupKey(sharingLayout, 0)
		r.deliverOperations(txn.Operation{Kind: txn.Put, Key: key, Value: make([]byte, 50<<10)})
		deliverRead := func() sentAttempt {
			return r.deliverOperations(txn.Operation{Kind: txn.Get, Key: protocoltest.FindGroupKey(sharingLayout, 1)}, txn.Operation{Kind: txn.Get, Key: key})
		}
		r.runFor(time.Second)
		for range 100 {
			r.receiveEmptyReport(deliverRead(), 1)
		}
		r.runFor(50 * time.Millisecond)
		r.context.View.Health[localCounterparty] = health
		deliverRead()
		require.Len(t, listReceivers[*wire.Subscription](r.runFor(100*time.Millisecond)), expectedCount)
		require.Len(t, listReceivers[*wire.Subscription](r.runFor(100*time.Millisecond)), 1)
	}
}

func TestAttemptsOfAQuietPartitionAreNotShared(t *testing.T) {
	r := newReplica(t, sharingLayout, 0)
	r.deliverChain("account", 1)
	r.orderedSlot += state.Slot(r.tuning.ShareSpan / state.SlotWidth)
	r.deliverChain("account", 1)
	require.Empty(t, r.runFor(100*time.Millisecond).listSharedRefs())
}

func TestChainIsSharedLateIfItsCounterpartyLagsAndAtOnceIfThatHasPassedIt(t *testing.T) {
	r := newReplica(t, sharingLayout, 0)
	r.context.View.Groups[1].Lag = 100 * time.Millisecond
	chain, later := r.deliverChain("account", 2), r.deliverChain("other", 1)[0]
	require.Empty(t, r.runFor(50*time.Millisecond).listSharedRefs())
	r.receiveEmptyReport(later, 1)
	require.Contains(t, r.runFor(10*time.Millisecond).listSharedRefs(), chain[1].Ref)
}

func TestChainThatStaysBlockedLeavesTheShareWindow(t *testing.T) {
	r := newReplica(t, sharingLayout, 0)
	r.context.QueueBytes = 2 << 20
	r.deliverChain("oldest", 1)
	r.orderedSlot += state.Slot(time.Second / state.SlotWidth)
	r.deliverChain("blocked", 40)
	last := r.deliverChain("account", 2)[1].Ref
	require.NotContains(t, r.runFor(100*time.Millisecond).listSharedRefs(), last)
	require.Contains(t, r.runFor(2900*time.Millisecond).listSharedRefs(), last)
}

func TestStandbysGetLocalResultsOnlyWhileTheCoordinatorIsSlow(t *testing.T) {
	for health, expectedCount := range map[wire.Health]int{wire.Healthy: 1, wire.Slow: 3} {
		r := newReplica(t, sharingLayout, 0)
		attempt := r.deliverOperations(newAdds(sharingLayout, 0)...)
		r.context.View.Health[attempt.ID.GetCoordinator()] = health
		require.Len(t, listReceivers[*wire.Results](r.runFor(50*time.Millisecond)), expectedCount)
	}
}

func TestLocalCoordinatorGetsRemoteResultsOnlyWithoutAHealthyStandby(t *testing.T) {
	for health, isExpected := range map[wire.Health]bool{wire.Healthy: false, wire.Silent: true} {
		// The coordinator of the attempt is in region 0.
		r := newReplica(t, sharingLayout, sharingLayout.GetNode(1, 1))
		attempt := r.deliverOperations(newAdds(sharingLayout, 1)...)
		coordinator := attempt.ID.GetCoordinator()
		for group := range sharingLayout.GroupCount {
			if node := sharingLayout.GetNode(0, group); node != coordinator {
				r.context.View.Health[node] = health
			}
		}
		receivers := listReceivers[*wire.Results](r.runFor(50 * time.Millisecond))
		require.Contains(t, receivers, coordinator)
		require.Equal(t, isExpected, slices.Contains(receivers, r.context.GetLocalReplica(sharingLayout.GetGroup(coordinator))))
	}
}
