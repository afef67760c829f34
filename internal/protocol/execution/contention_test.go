package execution_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
)

func newContendedReplica(t *testing.T, isContended bool) *replica {
	r := newReplica(t, sharingLayout, 0)
	r.context.View.IsContended = isContended
	return r
}

func TestContentionLimitsSharingToLongQueues(t *testing.T) {
	for isContended, expectedCount := range map[bool]int{false: 13, true: 10} {
		r := newContendedReplica(t, isContended)
		r.deliverChain("short", 3)
		r.deliverChain("long", 10)
		require.Len(t, r.runFor(50*time.Millisecond).listSharedRefs(), expectedCount, "isContended=%v", isContended)
	}
}

func TestContentionDelaysTheReshareAfterAStall(t *testing.T) {
	for _, isContended := range []bool{false, true} {
		r := newContendedReplica(t, isContended)
		r.deliverChain("account", 10)
		require.Len(t, r.runFor(50*time.Millisecond).listSharedRefs(), 10)
		require.Equal(t, isContended, len(r.runFor(250*time.Millisecond).listSharedRefs()) == 0)
		require.NotEmpty(t, r.runFor(250*time.Millisecond).listSharedRefs(), "isContended=%v", isContended)
	}
}

func TestContentionEndsEvaluatorInputForASlowReplicaButNotForASilentOne(t *testing.T) {
	for _, test := range []struct {
		isContended bool
		health      wire.Health
		expected    bool
	}{{false, wire.Slow, true}, {true, wire.Slow, false}, {true, wire.Silent, true}} {
		r := newContendedReplica(t, test.isContended)
		r.context.View.Health[sharingLayout.GetNode(1, 0)], r.context.View.Health[localCounterparty] = test.health, test.health
		r.handleMessage(sharingLayout.GetNode(1, 1), &wire.Subscription{EvaluatorGroup: 2})
		r.deliverChain("account", 10)
		require.Equal(t, test.expected, slices.Contains(listReceivers[*wire.Dependencies](r.runFor(50*time.Millisecond)), sharingLayout.GetNode(1, 2)), "remote feed with %+v", test)

		r.deliverChain("other", 1)
		require.Equal(t, test.expected, slices.Contains(listReceivers[*wire.Reports](r.runFor(20*time.Millisecond)), localEvaluator), "copied report with %+v", test)
	}
}

func TestContentionDelaysRemotePullsUnlessTheLocalReplicaIsDown(t *testing.T) {
	for health, expectedCount := range map[wire.Health]int{wire.Healthy: 1, wire.Slow: 1, wire.Silent: sharingLayout.RegionCount} {
		r := newContendedReplica(t, true)
		r.context.View.Health[localCounterparty] = health
		countReceivers := func(duration time.Duration) int {
			return len(slices.Compact(slices.Sorted(slices.Values(listReceivers[*wire.Pull](r.runFor(duration))))))
		}
		r.deliverChain("account", 1)
		require.Equal(t, expectedCount, countReceivers(350*time.Millisecond), "health=%v", health)
		require.Equal(t, sharingLayout.RegionCount, countReceivers(500*time.Millisecond), "health=%v", health)
	}
}

func TestContentionSuspendsPullsWhileTheOldestSlotAdvances(t *testing.T) {
	for _, isContended := range []bool{false, true} {
		r := newContendedReplica(t, isContended)
		var messages traffic
		for _, attempt := range r.deliverChain("account", 10)[:6] {
			messages = append(messages, r.runFor(50*time.Millisecond)...)
			r.receiveDerivedReport(localEvaluator, attempt)
		}
		require.Equal(t, isContended, messages.countPulledSlots() == 0)
		require.Positive(t, r.runFor(150*time.Millisecond).countPulledSlots(), "isContended=%v", isContended)
	}
}
