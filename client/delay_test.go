package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowNodeGetsAlmostNoCallsUntilItRecovers(t *testing.T) {
	throttleNode := func(period time.Duration) func(*scriptedNode, time.Duration) {
		return func(node *scriptedNode, elapsed time.Duration) { node.isPaused = elapsed%period != 0 }
	}
	for name, test := range map[string]struct {
		slowDown func(node *scriptedNode, elapsed time.Duration)
		maxShare float64 // A healthy node gets a quarter.
	}{
		"runs 1 ms in 8":      {throttleNode(8 * time.Millisecond), 0.005},
		"runs 1 ms in 12":     {throttleNode(12 * time.Millisecond), 0.005},
		"runs 1 ms in 16":     {throttleNode(16 * time.Millisecond), 0.005},
		"says that it lags":   {func(node *scriptedNode, _ time.Duration) { node.isLagging = true }, 0.001},
		"stamps 600 ms late":  {func(node *scriptedNode, _ time.Duration) { node.stampDelay = 600 * time.Millisecond }, 0.01},
		"stamps 9 ms late":    {func(node *scriptedNode, _ time.Duration) { node.stampDelay = 9 * time.Millisecond }, 0.1},
		"answers 15 ms late":  {func(node *scriptedNode, _ time.Duration) { node.resultDelay = 15 * time.Millisecond }, 0.125},
		"answers 600 ms late": {func(node *scriptedNode, _ time.Duration) { node.resultDelay = 600 * time.Millisecond }, 0.06},
	} {
		t.Run(name, func(t *testing.T) {
			const callCount = 10000
			region := newScriptedRegion(t, 4, Options{})
			region.runLoad(time.Second, nil)
			node := &region.nodes[1]
			node.callCount, node.pingCount = 0, 0
			longestLatency, _ := summarizeOutcomes(t, region.runLoad(callCount*time.Millisecond, func(elapsed time.Duration) { test.slowDown(node, elapsed) }))
			t.Logf("%d calls and %d pings", node.callCount, node.pingCount)
			require.Less(t, longestLatency, maxLatency)
			require.Less(t, float64(node.callCount), test.maxShare*callCount)
			require.LessOrEqual(t, node.pingCount, int(callCount*time.Millisecond/minProbeInterval))

			*node = scriptedNode{calls: node.calls, hasPing: node.hasPing}
			region.runLoad(4*time.Second, nil)
			require.Greater(t, node.callCount, 4000/5)
		})
	}
}

func TestNodeGetsNoNewCallsWellBeforeItsCallsAreHedged(t *testing.T) {
	region := newScriptedRegion(t, 2, Options{})
	region.nodes[0].isPaused = true
	region.runLoad(100*time.Millisecond, nil)
	require.Less(t, region.nodes[0].callCount, int(hedgeLag/time.Millisecond)/2)
}

func TestSlowNodesAreUsedIfNoOtherIsLeft(t *testing.T) {
	region := newScriptedRegion(t, 2, Options{})
	region.nodes[0].isLagging, region.nodes[1].isLagging = true, true
	_, hedgedShare := summarizeOutcomes(t, region.runLoad(time.Second, nil))
	require.Zero(t, hedgedShare)
	require.InDelta(t, region.nodes[0].callCount, region.nodes[1].callCount, 50)
}

func TestCostOfAClientFollowsItsRate(t *testing.T) {
	const callCount = 40
	region := newScriptedRegion(t, 3, Options{})
	region.answersWhenDue, region.nodes[0].isLagging = true, true
	for range callCount {
		region.submitWrite()
		region.advanceTime(time.Second)
	}
	require.Less(t, region.tickCount, 8*callCount)
	require.Less(t, region.nodes[0].pingCount+region.nodes[1].pingCount+region.nodes[2].pingCount, callCount/2)
}
