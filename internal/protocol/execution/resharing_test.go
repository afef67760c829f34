package execution_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/topology"
)

func (messages traffic) selectReceiver(to topology.NodeID) traffic {
	return slices.DeleteFunc(slices.Clone(messages), func(m message) bool { return m.to != to })
}

func TestOnlyANewEvaluatorGetsTheSharedTasksAgain(t *testing.T) {
	r := newReplica(t, sharingLayout, 0)
	r.deliverChain("account", 10)
	shared := r.runFor(50 * time.Millisecond).listSharedRefs()
	require.Len(t, shared, 10)
	for region := 1; region < sharingLayout.RegionCount; region++ {
		r.handleMessage(sharingLayout.GetNode(region, 1), &wire.Subscription{EvaluatorGroup: 2})
		messages := r.runFor(20 * time.Millisecond)
		require.Equal(t, []topology.NodeID{sharingLayout.GetNode(region, 2)}, listReceivers[*wire.Dependencies](messages))
		require.Equal(t, shared, messages.listSharedRefs())
	}
}

func TestReshareForOneEvaluatorPostponesNoOther(t *testing.T) {
	const chainLength = 400
	layout := protocoltest.NewLayout(5, 12)
	r := newReplica(t, layout, 0)
	r.deliverChain("account", chainLength)
	require.Len(t, r.runFor(50*time.Millisecond).listSharedRefs(), chainLength)
	var messages traffic
	for region := 1; region < layout.RegionCount; region++ {
		r.handleMessage(layout.GetNode(region, 1), &wire.Subscription{EvaluatorGroup: 2})
		messages = append(messages, r.runTick()...)
	}
	require.Len(t, messages.listSharedRefs(), (layout.RegionCount-1)*chainLength)

	r.context.View.EvaluatorGroup, r.wakeAt = 3, 0
	require.Len(t, traffic(r.runTick()).selectReceiver(layout.GetNode(0, 3)).listSharedRefs(), chainLength)
	require.Empty(t, r.runFor(100*time.Millisecond).listSharedRefs())
}

func TestWindowBoundsTheVolumeOfReshares(t *testing.T) {
	const chainLength = 400
	layout := protocoltest.NewLayout(5, 12)
	r := newReplica(t, layout, 0)
	r.context.QueueBytes = 2 << 20
	r.deliverChain("account", chainLength)
	windowLength := len(r.runFor(50 * time.Millisecond).listSharedRefs())
	require.Less(t, windowLength, chainLength/4)
	require.Positive(t, windowLength)
	subscribeRegions := func() (messages traffic) {
		for region := 1; region < layout.RegionCount; region++ {
			r.handleMessage(layout.GetNode(region, 1), &wire.Subscription{EvaluatorGroup: 2})
			messages = append(messages, r.runTick()...)
		}
		return messages
	}
	require.LessOrEqual(t, len(subscribeRegions().listSharedRefs()), (layout.RegionCount-1)*windowLength)

	// The chain stays blocked, and the subscriptions are renewed. Only the local evaluator gets it again, at doubling intervals.
	var messages traffic
	for end := r.context.Now + 900*time.Millisecond; r.context.Now < end; {
		messages = append(messages, subscribeRegions()...)
	}
	require.NotEmpty(t, messages.listSharedRefs())
	require.LessOrEqual(t, len(messages.listSharedRefs()), 4*windowLength)
	require.Less(t, len(messages.selectReceiver(layout.GetNode(1, 2)).listSharedRefs()), windowLength/2)
}

// A pull from another region resolves each attempt of a lost chain before a long reshare interval has passed.
func TestReportFromAnotherRegionCausesAReshareUnlessTheLocalReplicaIsSlow(t *testing.T) {
	for health, expectsReshare := range map[wire.Health]bool{wire.Healthy: true, wire.Slow: false} {
		r := newReplica(t, sharingLayout, 0)
		r.context.View.Health[localCounterparty] = health
		chain := r.deliverChain("account", 10)
		r.runFor(1500 * time.Millisecond)
		report := wire.Report{Ref: chain[0].Ref, Group: 1, Data: r.buildEmptyReport(chain[0], 1)}
		r.handleMessage(sharingLayout.GetNode(1, 1), &wire.Reports{Route: wire.RoutePulled, Data: wire.AppendReport(nil, report)})
		require.Equal(t, expectsReshare, slices.Contains(r.runFor(20*time.Millisecond).listSharedRefs(), chain[9].Ref), "health=%v", health)
	}
}
