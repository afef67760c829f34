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

// sharingLayout has the replica under test in group 0, its counterparty in group 1 and the evaluator in group 2.
var (
	sharingLayout  = protocoltest.NewLayout(3, 3)
	localEvaluator = sharingLayout.GetNode(0, 2)
)

// newTransfer returns an Add to a key of group 0 in a partition that depends on name, and one to group 1.
func newTransfer(layout topology.Layout, name string) []txn.Operation {
	for layout.GetKeyGroup(name) != 0 {
		name += "x"
	}
	return append([]txn.Operation{{Kind: txn.Add, Key: name, Delta: 1}}, newAdds(layout, 1)...)
}

// deliverChain delivers length conflicting attempts, one per slot, that await reports of group 1.
func (r *replica) deliverChain(name string, length int) (chain []sentAttempt) {
	for range length {
		chain = append(chain, r.deliverOperations(newTransfer(r.context.Layout, name)...))
	}
	return chain
}

// receiveDerivedReport is receiveEmptyReport for a report of group 1 that evaluator derived.
func (r *replica) receiveDerivedReport(evaluator topology.NodeID, attempt sentAttempt) {
	report := wire.Report{Ref: attempt.Ref, Group: 1, Data: r.buildEmptyReport(attempt, 1)}
	r.handleMessage(evaluator, &wire.Reports{Route: wire.RouteDerived, Data: wire.AppendReport(nil, report)})
}

func (messages traffic) listSharedRefs() (refs []wire.Ref) {
	for _, m := range messages {
		if body, ok := m.body.(*wire.Dependencies); ok {
			for _, dependency := range protocoltest.ListEntries(body.Data, (*wire.Reader).ReadDependency) {
				refs = append(refs, dependency.Ref)
			}
		}
	}
	return refs
}

func TestDerivedReportIsForwardedIfAnEvaluatorMayLackIt(t *testing.T) {
	for name, test := range map[string]struct {
		source        topology.NodeID
		hasSubscriber bool
		expected      []topology.NodeID
	}{
		"only evaluator":     {localEvaluator, false, nil},
		"former evaluator":   {sharingLayout.GetNode(0, 1), false, []topology.NodeID{localEvaluator}},
		"several evaluators": {localEvaluator, true, []topology.NodeID{localEvaluator, sharingLayout.GetNode(1, 2)}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newReplica(t, sharingLayout, 0)
			if test.hasSubscriber {
				r.handleMessage(sharingLayout.GetNode(1, 1), &wire.Subscription{EvaluatorGroup: 2})
			}
			last := r.deliverChain("account", 3)[2]
			require.Contains(t, r.runFor(50*time.Millisecond).listSharedRefs(), last.Ref)
			r.receiveDerivedReport(test.source, last)
			require.Equal(t, test.expected, listReceivers[*wire.Reports](r.runTick()))
		})
	}
}

func TestOnlyProgressOfTheOldestChainPostponesResharing(t *testing.T) {
	const chainLength = 20
	for _, isOldestAdvancing := range []bool{false, true} {
		r := newReplica(t, sharingLayout, 0)
		oldest, advancing := r.deliverChain("oldest", chainLength), r.deliverChain("unrelated", chainLength)
		if isOldestAdvancing {
			advancing = oldest
		}
		last := oldest[chainLength-1].Ref
		require.Contains(t, r.runFor(50*time.Millisecond).listSharedRefs(), last)
		var messages traffic
		for _, attempt := range advancing[:chainLength/2] {
			r.receiveDerivedReport(localEvaluator, attempt)
			messages = append(messages, r.runFor(30*time.Millisecond)...)
		}
		require.Len(t, messages.listResults(), chainLength/2)
		require.Equal(t, !isOldestAdvancing, slices.Contains(messages.listSharedRefs(), last), "isOldestAdvancing=%v", isOldestAdvancing)
	}
}

// The derived reports are those of group 1, whose chain the evaluator still has.
func TestProgressFromALostSlotDoesNotPostponeResharing(t *testing.T) {
	const chainLength = 20
	for lostIndex, expectsReshare := range map[int]bool{2: true, chainLength - 1: false} {
		r := newReplica(t, sharingLayout, 0)
		chain := r.deliverChain("account", chainLength)
		last := chain[chainLength-1].Ref
		require.Contains(t, r.runFor(50*time.Millisecond).listSharedRefs(), last)
		r.handleMessage(localEvaluator, &wire.Reports{Route: wire.RouteDerived, LostSlot: chain[lostIndex].Slot})
		reshareCount := 0
		for _, attempt := range chain[:chainLength-2] {
			if r.receiveDerivedReport(localEvaluator, attempt); slices.Contains(r.runFor(30*time.Millisecond).listSharedRefs(), last) {
				reshareCount++
			}
		}
		require.Equal(t, expectsReshare, reshareCount > 0, "lostIndex=%d", lostIndex)
		require.LessOrEqual(t, reshareCount, 1, "lostIndex=%d", lostIndex)
	}
}

func TestOlderTaskIsSharedAlthoughTheWindowIsFull(t *testing.T) {
	r := newReplica(t, sharingLayout, 0)
	r.context.QueueBytes = 2 << 20
	transfer := newTransfer(sharingLayout, "older")
	older := r.deliverSlot(true, transfer, transfer)
	newer := r.deliverChain("newer", 120)
	shared := r.runFor(50 * time.Millisecond).listSharedRefs()
	require.Contains(t, shared, newer[1].Ref)
	require.NotContains(t, shared, newer[len(newer)-1].Ref, "the window is not full")
	require.NotContains(t, shared, older[1].Ref, "its predecessor is undecided")

	r.postInput(protocol.Decision{Batch: older[0].Batch, Included: true})
	require.Equal(t, []wire.Ref{older[0].Ref, older[1].Ref}, r.runFor(30*time.Millisecond).listSharedRefs())
}

func TestWindowIsLongerForTasksOfTheOldestSlots(t *testing.T) {
	countShared := func(slotGap state.Slot) int {
		r := newReplica(t, sharingLayout, 0)
		r.context.QueueBytes = 2 << 20
		r.deliverChain("oldest", 1)
		r.orderedSlot += slotGap
		r.deliverChain("account", 120)
		return len(r.runFor(50 * time.Millisecond).listSharedRefs())
	}
	require.Greater(t, countShared(0), 3*countShared(state.Slot(time.Second/state.SlotWidth)))
}

func TestWindowIsNotLongerWhileTheEvaluatorIsFull(t *testing.T) {
	countShared := func(isFull bool, age time.Duration) int {
		r := newReplica(t, sharingLayout, 0)
		r.context.QueueBytes = 2 << 20
		r.handleMessage(localEvaluator, &wire.Reports{Route: wire.RouteDerived, ShareCount: sharingLayout.GroupCount, IsFull: isFull})
		r.runFor(age)
		r.deliverChain("account", 120)
		return len(r.runFor(50 * time.Millisecond).listSharedRefs())
	}
	require.Greater(t, countShared(false, 0), 3*countShared(true, 0))
	require.Equal(t, countShared(false, 0), countShared(true, 2*time.Second))
}

func TestWindowFollowsTheGroupsFractionOfTheEvaluatorsTasks(t *testing.T) {
	const groupCount = 24
	countShared := func(shareCount int, age time.Duration) int {
		r := newReplica(t, protocoltest.NewLayout(sharingLayout.RegionCount, groupCount), 0)
		r.context.QueueBytes = 4 << 20
		r.handleMessage(r.context.GetLocalReplica(r.context.View.EvaluatorGroup), &wire.Reports{Route: wire.RouteDerived, ShareCount: shareCount})
		r.runFor(age)
		r.deliverChain("account", 300)
		return len(r.runFor(50 * time.Millisecond).listSharedRefs())
	}
	equalCount := countShared(groupCount, 0)
	require.Greater(t, countShared(1, 0), 3*equalCount)
	require.Equal(t, equalCount, countShared(10*groupCount, 0))
	require.Equal(t, equalCount, countShared(1, 2*time.Second))
}

func TestEachNewEvaluatorGetsALongChainAtOnce(t *testing.T) {
	layout := protocoltest.NewLayout(sharingLayout.RegionCount, 40)
	r := newReplica(t, layout, 0)
	last := r.deliverChain("account", 200)[199].Ref
	require.Contains(t, r.runFor(50*time.Millisecond).listSharedRefs(), last)
	for group := 2; group < 8; group++ {
		r.context.View.EvaluatorGroup = group
		r.postInput(r.context.View)
		messages := traffic(r.runTick())
		require.Contains(t, messages.listSharedRefs(), last, "EvaluatorGroup=%d", group)
		require.Equal(t, []topology.NodeID{layout.GetNode(0, group)}, slices.Compact(listReceivers[*wire.Dependencies](messages)))
	}
}
