package health_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/topology"
)

func TestOnlyANodeThatStallsMostOfTheTimeAndMoreThanItsGroupIsSlow(t *testing.T) {
	const period = 16 * time.Millisecond
	for name, test := range map[string]struct {
		stall        time.Duration
		stalledCount int
		expected     opinions
	}{
		"throttled":     {15 * time.Millisecond, 1, opinions{0: wire.Slow}},
		"brief stalls":  {7 * time.Millisecond, 1, opinions{}},
		"all throttled": {15 * time.Millisecond, 6, opinions{}},
	} {
		t.Run(name, func(t *testing.T) {
			g := protocoltest.StartGrid(t, 3, 2)
			for elapsed := time.Duration(0); elapsed < 2*time.Second; elapsed += period {
				for _, n := range g.Nodes[:test.stalledCount] {
					n.HandleInput(protocol.Envelope{Body: protocol.Stall(test.stall)})
				}
				if g.RunFor(period); elapsed > time.Second {
					require.Equal(t, test.expected, listUnhealthy(g.GetNode(2, 1)))
					require.Equal(t, len(test.expected) > 0, g.Nodes[0].View.IsStarved)
				}
			}
		})
	}
}

func TestLateDecisionsOfAGroupDoNotHideTheQueueOfOneReplica(t *testing.T) {
	g := protocoltest.StartGrid(t, 3, 2)
	for _, n := range g.Nodes {
		n.ExecutionLag = 100 * time.Millisecond
	}
	g.Nodes[0].ExecutionLag, g.Nodes[0].QueueDelay = 250*time.Millisecond, 150*time.Millisecond
	g.RunFor(2 * time.Second)
	requireOpinions(t, g, time.Second, opinions{0: wire.Slow})
	require.Zero(t, g.GetNode(0, 1).View.Groups[0].QueueDelay)
	g.Nodes[1].QueueDelay = 50 * time.Millisecond
	g.RunFor(clusterTime)
	require.Equal(t, 50*time.Millisecond, g.GetNode(0, 1).View.Groups[0].QueueDelay)
}

func TestLastReplicaToDrainItsGroupsBacklogIsSlowOnlyIfItStaysBehind(t *testing.T) {
	g := protocoltest.StartGrid(t, 3, 2)
	for _, n := range g.Nodes {
		n.ExecutionLag, n.QueueDelay = 150*time.Millisecond, 150*time.Millisecond
	}
	g.RunFor(2 * time.Second)
	for _, n := range g.Nodes[1:] {
		n.ExecutionLag, n.QueueDelay = 0, 0
	}
	requireOpinions(t, g, time.Second, opinions{})
	g.RunFor(2 * time.Second)
	requireOpinions(t, g, time.Second, opinions{0: wire.Slow})
}

func TestRegionThatTrailsAsAWholeIsSlow(t *testing.T) {
	g := protocoltest.StartGrid(t, 3, 2)
	first, second := g.GetNode(1, 0), g.GetNode(1, 1)
	first.ExecutionLag, second.ExecutionLag = 500*time.Millisecond, 500*time.Millisecond
	g.RunFor(clusterTime)
	requireOpinions(t, g, time.Second, opinions{first.Self: wire.Slow, second.Self: wire.Slow})
}

func TestPausedNodeWithoutLocalPeersIsSlowBeforeItIsSilent(t *testing.T) {
	g := protocoltest.StartGrid(t, 3, 1)
	g.Nodes[1].IsPaused = true
	g.RunFor(150 * time.Millisecond)
	requireOpinions(t, g, localTime, opinions{1: wire.Slow})
}

// Each node of region 0 finds one other silent, so every choice has an opponent.
func TestDisputedEvaluatorChangesRarely(t *testing.T) {
	const groupCount = 4
	g := protocoltest.StartGrid(t, 3, groupCount)
	g.BlockLinks(func(from, to topology.NodeID) bool { return g.Layout.GetGroup(from)^1 == g.Layout.GetGroup(to) })
	g.RunFor(2 * time.Second)
	for group := range groupCount {
		require.LessOrEqual(t, g.GetNode(0, group).Counters[protocol.EvaluatorChanges], uint64(10))
	}
}

func TestStarvedNodeIsSlowBeforeItsNextStall(t *testing.T) {
	g := protocoltest.StartGrid(t, 5, 3)
	starved, observer := g.GetNode(1, 1), g.GetNode(1, 0)
	for range 8 { // Each has another phase of the heartbeats.
		g.RunFor(time.Second + protocoltest.Tick)
		require.Equal(t, wire.Healthy, observer.View.Health[starved.Self])
		starved.HandleInput(protocol.Envelope{Body: protocol.Stall(30 * time.Millisecond)})
		g.RunFor(2 * protocoltest.Tick)
		require.Equal(t, wire.Slow, observer.View.Health[starved.Self])
	}
}

func TestEvaluatorChangesLaterWhileAnotherNodeOfItsRegionIsSlow(t *testing.T) {
	measureChange := func(isOtherSlow bool) (elapsed time.Duration) {
		g := protocoltest.StartGrid(t, 3, 6)
		observer := g.GetNode(0, 1)
		first := g.GetNode(0, observer.View.EvaluatorGroup)
		if isOtherSlow {
			g.GetNode(0, 2).ExecutionLag = 200 * time.Millisecond
		}
		g.RunFor(time.Second)
		first.ExecutionLag = 200 * time.Millisecond
		g.RunUntil("the evaluator is slow", time.Second, func() bool { return observer.View.Health[first.Self] == wire.Slow })
		for ; g.GetNode(0, observer.View.EvaluatorGroup) == first && elapsed < time.Second; elapsed += protocoltest.Tick {
			g.RunFor(protocoltest.Tick)
		}
		return elapsed
	}
	require.Less(t, measureChange(false), 20*time.Millisecond)
	require.InDelta(t, 100, measureChange(true).Milliseconds(), 30)
}

func TestExcessLagIsRelativeToTheGroup(t *testing.T) {
	g := protocoltest.StartGrid(t, 3, 4)
	for region := range 3 {
		g.GetNode(region, 1).ExecutionLag = 100 * time.Millisecond
	}
	g.GetNode(0, 2).ExecutionLag = 100 * time.Millisecond
	g.GetNode(0, 3).HandleInput(protocol.Envelope{Body: protocol.Stopping{}})
	g.RunFor(time.Second)
	lags := g.GetNode(0, 0).View.ExcessLags
	require.Less(t, lags[1], 20*time.Millisecond)
	require.InDelta(t, 100, lags[2].Milliseconds(), 20)
	require.Equal(t, protocol.Never, lags[3])
}
