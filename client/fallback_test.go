package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/txn"
)

// A commit takes 164 ms locally, 70 + 194 through the region "best" and 60 + 224 through "near".
const fallbackLatency = 264 * time.Millisecond

func newScriptedCluster(t *testing.T, localCount int, isListedAsFallback bool) *scriptedRegion {
	nodes := slices.Concat(
		slices.Repeat([]scriptedNode{{regionName: "local"}}, localCount),
		slices.Repeat([]scriptedNode{{regionName: "near", roundTrip: 60 * time.Millisecond, extraLatency: 60 * time.Millisecond}}, 2),
		slices.Repeat([]scriptedNode{{regionName: "best", roundTrip: 70 * time.Millisecond, extraLatency: 30 * time.Millisecond}}, 2),
	)
	options := Options{MaxAttempts: 1}
	for i := range nodes {
		address := fmt.Sprintf("n%d:1", i)
		if options.FallbackEndpoints = append(options.FallbackEndpoints, address); i < localCount || !isListedAsFallback {
			options.Endpoints = append(options.Endpoints, address)
		}
	}
	cluster := newScriptedClient(t, nodes, options)
	cluster.advanceTime(100 * time.Millisecond)
	return cluster
}

// takeCallCounts returns the calls that each region has received since the previous use.
func (r *scriptedRegion) takeCallCounts() map[string]int {
	counts := map[string]int{}
	for i := range r.nodes {
		if node := &r.nodes[i]; node.callCount > 0 {
			counts[node.regionName], node.callCount = counts[node.regionName]+node.callCount, 0
		}
	}
	return counts
}

func TestOtherRegionsGetNoCallsWhileALocalNodeMeetsTheContract(t *testing.T) {
	isInPause := func(elapsed time.Duration) bool { return elapsed%time.Second > 700*time.Millisecond }
	for name, prepare := range map[string]func(*scriptedRegion, time.Duration){
		"healthy":         func(*scriptedRegion, time.Duration) {},
		"one node pauses": func(r *scriptedRegion, elapsed time.Duration) { r.nodes[0].isPaused = isInPause(elapsed) },
		"one drains and the other is slow": func(r *scriptedRegion, elapsed time.Duration) {
			r.nodes[0].isUnavailable, r.nodes[1].isLagging, r.nodes[1].resultDelay = true, true, 60*time.Millisecond
		},
		"the whole cluster stalls": func(r *scriptedRegion, elapsed time.Duration) {
			for i := range r.nodes {
				r.nodes[i].resultDelay = time.Duration(convertToBit(isInPause(elapsed))) * time.Second
			}
		},
	} {
		for _, isListedAsFallback := range []bool{true, false} {
			t.Run(fmt.Sprint(name, "/", isListedAsFallback), func(t *testing.T) {
				cluster := newScriptedCluster(t, 2, isListedAsFallback)
				summarizeOutcomes(t, cluster.runLoad(3*time.Second, func(elapsed time.Duration) { prepare(cluster, elapsed) }))
				counts := cluster.takeCallCounts()
				require.Zero(t, counts["near"]+counts["best"])
			})
		}
	}
}

func TestDrainAndReturnOfARegionLoseNoTime(t *testing.T) {
	const localCount = 6
	cluster := newScriptedCluster(t, localCount, true)
	longestLatency, _ := summarizeOutcomes(t, cluster.runLoad(time.Second, func(elapsed time.Duration) {
		for i := range localCount {
			cluster.nodes[i].isUnavailable = elapsed >= 500*time.Millisecond
		}
	}))
	require.Less(t, longestLatency, fallbackLatency+12*time.Millisecond)
	require.Zero(t, cluster.takeCallCounts()["near"])

	for i := range localCount {
		cluster.disconnectNode(i)
	}
	cluster.connectNode(0)
	summarizeOutcomes(t, cluster.runLoad(time.Second, nil))
	require.Equal(t, map[string]int{"best": 1000}, cluster.takeCallCounts(), "a node that catches up gets no call")

	cluster.nodes[0].isUnavailable = false
	summarizeOutcomes(t, cluster.runLoad(time.Second, nil))
	require.Less(t, cluster.takeCallCounts()["best"], 30)
}

func TestClientWithFewCallsLeavesAndReturns(t *testing.T) {
	const localCount = 6
	cluster := newScriptedCluster(t, localCount, true)
	commitWrite := func() time.Duration {
		cluster.advanceTime(time.Second)
		latency, _ := summarizeOutcomes(t, cluster.runLoad(time.Millisecond, nil))
		return latency
	}
	for i := range localCount {
		cluster.nodes[i].isUnavailable = true
	}
	require.Less(t, commitWrite(), fallbackLatency+12*time.Millisecond)
	cluster.nodes[3].isUnavailable = false
	commitWrite()
	require.Less(t, commitWrite(), maxLatency)
}

func TestRefusalByEveryLocalNodeMovesOnlyThatCall(t *testing.T) {
	cluster := newScriptedCluster(t, 2, true)
	o := cluster.submitWrite()
	for _, index := range []int{0, 1, 4} {
		cluster.answerCall(index, &txn.Error{Code: txn.CodeUnavailable, RetryAfter: time.Second})
	}
	cluster.submitWrite()
	cluster.advanceTime(100 * time.Millisecond)
	require.ErrorIs(t, o.err, ErrNotCommitted)
	require.Equal(t, map[string]int{"local": 3, "best": 1}, cluster.takeCallCounts())
}

func TestSilentRegionIsHedgedAndThenLeft(t *testing.T) {
	const pausedAt = 1000
	cluster := newScriptedCluster(t, 2, true)
	outcomes := cluster.runLoad(2*time.Second, func(elapsed time.Duration) {
		cluster.nodes[0].isPaused = elapsed >= pausedAt*time.Millisecond
		cluster.nodes[1].isPaused = cluster.nodes[0].isPaused
	})
	summarizeOutcomes(t, outcomes)
	for index, o := range outcomes {
		ageAtPause := time.Duration(max(pausedAt-index, 0)) * time.Millisecond
		require.Less(t, o.latency, ageAtPause+2*hedgeLag+fallbackLatency)
	}
	require.Less(t, cluster.takeCallCounts()["local"], pausedAt+200)
}

func TestRegionThatIsTooSlowIsLeftUntilItRecovers(t *testing.T) {
	for name, slowNode := range map[string]scriptedNode{
		"late stamps":  {regionName: "local", stampDelay: 600 * time.Millisecond},
		"late results": {regionName: "local", resultDelay: 600 * time.Millisecond, isLagging: true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newScriptedCluster(t, 1, true)
			cluster.nodes[0] = slowNode
			summarizeOutcomes(t, cluster.runLoad(15*time.Second, nil))
			require.Less(t, cluster.takeCallCounts()["local"], 2000)
			cluster.nodes[0].stampDelay, cluster.nodes[0].resultDelay = 0, 0
			cluster.advanceTime(latePenalty)
			cluster.runLoad(time.Second, nil)
			require.Equal(t, map[string]int{"local": 1000}, cluster.takeCallCounts())
		})
	}
}

func TestPauseInTheFallbackRegionCostsOneMoreRoundTripToIt(t *testing.T) {
	cluster := newScriptedCluster(t, 1, true)
	cluster.disconnectNode(0)
	longestLatency, _ := summarizeOutcomes(t, cluster.runLoad(2*time.Second, func(elapsed time.Duration) {
		cluster.nodes[3].isPaused = elapsed > time.Second && elapsed < 1300*time.Millisecond
	}))
	require.Less(t, longestLatency, 375*time.Millisecond)
	require.Zero(t, cluster.takeCallCounts()["near"])
}

func TestFallbackThatDrainsIsKnownBeforeItIsNeeded(t *testing.T) {
	cluster := newScriptedCluster(t, 1, true)
	cluster.nodes[3].isUnavailable, cluster.nodes[4].isUnavailable = true, true
	summarizeOutcomes(t, cluster.runLoad(time.Second, func(elapsed time.Duration) { cluster.nodes[0].isUnavailable = elapsed > 500*time.Millisecond }))
	require.Zero(t, cluster.takeCallCounts()["best"])
}

func TestStreamsToRemoteNodesFollowTheLoad(t *testing.T) {
	cluster := newScriptedCluster(t, 1, true)
	cluster.answersWhenDue = true
	for _, test := range []struct{ valueBytes, expectedCount int }{{100, 0}, {1000, 2}, {10_000, maxStreamCount - 1}} {
		for range 2000 {
			cluster.submitTransaction(NewTxn().Put("a", make([]byte, test.valueBytes)))
			cluster.advanceTime(time.Millisecond)
		}
		require.Zero(t, cluster.endpoints[0].extraStreamCount)
		require.Equal(t, test.expectedCount, cluster.endpoints[4].extraStreamCount)
	}
}

func TestSlowNodeOfTheFallbackRegionIsAvoided(t *testing.T) {
	cluster := newScriptedCluster(t, 1, true)
	cluster.disconnectNode(0)
	cluster.nodes[3].stampDelay = 60 * time.Millisecond // Less than the round trip to it.
	summarizeOutcomes(t, cluster.runLoad(10*time.Second, nil))
	t.Logf("%d calls", cluster.nodes[3].callCount)
	require.Less(t, cluster.nodes[3].callCount, 1500)
}
