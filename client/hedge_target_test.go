package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/apicodec"
)

func TestSilentNodeIsLeftForAStandbyWhoseResultsAreLate(t *testing.T) {
	const pausedAt, resultDelay = time.Second, 100 * time.Millisecond
	region := newScriptedRegion(t, 2, Options{})
	longestLatency, _ := summarizeOutcomes(t, region.runLoad(pausedAt+300*time.Millisecond, func(elapsed time.Duration) {
		if region.nodes[0].isPaused = elapsed >= pausedAt && elapsed < 2*pausedAt; elapsed == pausedAt {
			region.nodes[0].callCount, region.nodes[1].resultDelay = 0, resultDelay
		}
	}))
	require.Less(t, longestLatency, testLatency+resultDelay+2*hedgeLag)
	require.Less(t, region.nodes[0].callCount, 20, "new calls of 300")
}

func TestStampedCallsOfTheLastNodeGetCopiesAtItsReplica(t *testing.T) {
	const pausedAt = 1000
	cluster := newScriptedCluster(t, 2, true)
	for index, e := range cluster.endpoints {
		e.node.Group, e.node.ReplicaAddresses = index%2, []string{"replica:1"}
	}
	cluster.disconnectNode(0)
	outcomes := cluster.runLoad(1300*time.Millisecond, func(elapsed time.Duration) { cluster.nodes[1].isPaused = elapsed >= pausedAt*time.Millisecond })
	longestLatency, _ := summarizeOutcomes(t, outcomes)
	require.Less(t, longestLatency, fallbackLatency+2*hedgeLag)
	require.Zero(t, cluster.nodes[4].hedgeCount, "the node of another group has no copies")
}

func TestBusyClientConnectsToOtherRegionsOnlyWithoutAStandby(t *testing.T) {
	replicaAddresses := []string{"west:1", "eu:1"}
	for name, test := range map[string]struct {
		nodeCount, lostCount, requestCount int
		disablesHedging, isExpected        bool
	}{
		"last of two nodes": {nodeCount: 2, lostCount: 1, requestCount: 2 * requestsPerDiscovery, isExpected: true},
		"two of three left": {nodeCount: 3, lostCount: 1, requestCount: 2 * requestsPerDiscovery},
		"single node":       {nodeCount: 1, requestCount: 2 * requestsPerDiscovery},
		"few requests":      {nodeCount: 2, lostCount: 1, requestCount: requestsPerDiscovery / 2},
		"without hedging":   {nodeCount: 2, lostCount: 1, requestCount: 2 * requestsPerDiscovery, disablesHedging: true},
	} {
		t.Run(name, func(t *testing.T) {
			region := newScriptedRegion(t, test.nodeCount, Options{DisableHedging: test.disablesHedging, Dialer: func(ctx context.Context, _ string) (net.Conn, error) {
				<-ctx.Done()
				return nil, errors.New("unreachable")
			}})
			defer region.Close()
			for index, e := range region.endpoints {
				if e.node.ReplicaAddresses = replicaAddresses; index < test.lostCount {
					region.disconnectNode(index)
				}
			}
			region.runLoad(time.Duration(test.requestCount)*time.Millisecond, nil)
			var discovered []string
			for _, e := range region.endpoints[test.nodeCount:] {
				require.True(t, e.isFallback)
				discovered = append(discovered, e.address)
			}
			require.Equal(t, test.isExpected, slices.Equal(replicaAddresses, discovered), "discovered %v", discovered)
		})
	}
}

func TestHedgeNamesAStampOnlyIfItsNodeWasHeardLater(t *testing.T) {
	for _, isHeardLater := range []bool{false, true} {
		region := newScriptedRegion(t, 2, Options{})
		region.submitWrite()
		region.advanceTime(2 * broadcastTime)
		if isHeardLater {
			region.sendMessage(0, apicodec.Header{})
		}
		region.nodes[0].isPaused = true
		region.advanceTime(testLatency + hedgeLag)
		require.Len(t, region.nodes[1].calls, 1)
		require.Equal(t, isHeardLater, region.nodes[1].calls[0].IsOriginalStamped)
	}
}

func TestBrieflyLateResultsDoNotDelayTheHedgeOfAnUnstampedCall(t *testing.T) {
	region := newScriptedRegion(t, 2, Options{})
	region.nodes[0].resultDelay = 15 * time.Millisecond
	region.runLoad(time.Millisecond, nil)
	region.advanceTime(100 * time.Millisecond)
	region.currentIndex, region.nodes[1].isPaused = 1, true
	outcomes := region.runLoad(time.Millisecond, nil)
	require.InDelta(t, avoidLag, outcomes[0].result.HedgeDelay, float64(avoidLag))
	require.Positive(t, outcomes[0].result.HedgeDelay)
}

// Throttled nodes in two regions delay the results of every node. The throttled coordinator is never silent, and only its standbys have copies.
func TestThrottledNodeIsLeftForAStandbyWhoseResultsAreLate(t *testing.T) {
	const throttledAt, resultDelay = time.Second, 100 * time.Millisecond
	region := newScriptedRegion(t, 4, Options{})
	longestLatency, _ := summarizeOutcomes(t, region.runLoad(throttledAt+500*time.Millisecond, func(elapsed time.Duration) {
		if region.nodes[0].isPaused = elapsed >= throttledAt && elapsed%(12*time.Millisecond) != 0; elapsed == throttledAt {
			region.nodes[0].resultDelay, region.nodes[1].resultDelay, region.nodes[2].resultDelay = time.Second, resultDelay, resultDelay
		}
	}))
	require.Less(t, longestLatency, testLatency+resultDelay+2*hedgeLag)
}

func TestUnstampedCallIsHedgedLaterAfterABriefStall(t *testing.T) {
	measureHedgeDelay := func(briefStall, calmTime time.Duration) (longest time.Duration) {
		region := newScriptedRegion(t, 3, Options{})
		pausedAt := time.Second + calmTime
		for _, o := range region.runLoad(pausedAt+100*time.Millisecond, func(elapsed time.Duration) {
			region.nodes[1].isPaused = elapsed < time.Second && elapsed >= time.Second-briefStall
			region.nodes[0].isPaused = elapsed >= pausedAt && elapsed < pausedAt+60*time.Millisecond
		})[pausedAt/time.Millisecond-5:] {
			longest = max(longest, o.result.HedgeDelay)
		}
		return longest
	}
	require.InDelta(t, maxUsualReplyWait, measureHedgeDelay(0, 200*time.Millisecond), float64(tickInterval))
	require.Greater(t, measureHedgeDelay(18*time.Millisecond, 200*time.Millisecond), hedgeLag)
	require.InDelta(t, maxUsualReplyWait, measureHedgeDelay(18*time.Millisecond, 2*briefStallMemory), float64(tickInterval))
}

func TestWriteWhoseStampIsTheLastMessageIsHedgedAtOnce(t *testing.T) {
	region := newScriptedRegion(t, 2, Options{})
	outcomes := region.runLoad(1100*time.Millisecond, func(elapsed time.Duration) {
		node := &region.nodes[0]
		if last := len(node.calls) - 1; elapsed > time.Second && !node.isPaused && node.calls[last].stampedAt == region.now {
			node.isPaused = true
			delete(region.copyTimes, node.calls[last].id) // Its batch has not left.
		}
	})
	longestLatency, _ := summarizeOutcomes(t, outcomes)
	require.Less(t, longestLatency, maxLatency)
}

func TestClientDiscoversTheReplicasOfEachLastNode(t *testing.T) {
	region := newScriptedRegion(t, 2, Options{Dialer: func(ctx context.Context, _ string) (net.Conn, error) {
		<-ctx.Done()
		return nil, errors.New("unreachable")
	}})
	defer region.Close()
	for lastIndex := range 2 {
		address := fmt.Sprintf("replica%d:1", lastIndex)
		region.endpoints[lastIndex].node.ReplicaAddresses = []string{address}
		region.disconnectNode(1 - lastIndex)
		region.runLoad(2*requestsPerDiscovery*time.Millisecond, nil)
		require.Contains(t, ListEndpointAddresses(region.Client), address)
		region.connectNode(1 - lastIndex)
	}
}

func TestClientWithoutLocalNodesUsesMoreGroupsAtAHigherRate(t *testing.T) {
	const nodeCount = 6
	for requestsPerSecond, expectedCount := range map[int]int{500: 1, 3500: 3, 9000: nodeCount} {
		region := newScriptedRegion(t, nodeCount, Options{Dialer: func(ctx context.Context, _ string) (net.Conn, error) {
			<-ctx.Done()
			return nil, errors.New("unreachable")
		}})
		for index, e := range region.endpoints {
			node := e.node
			node.ReplicaAddresses = []string{fmt.Sprintf("replica%d:1", index)}
			if region.sendMessage(index, apicodec.Header{Node: &node}); index > 0 {
				region.disconnectNode(index)
			}
		}
		region.runLoad(2*requestsPerDiscovery*time.Millisecond, nil)
		require.Len(t, region.endpoints, nodeCount+1)
		region.disconnectNode(0)
		for range 1250 {
			for range requestsPerSecond / 500 {
				region.submitWrite()
			}
			region.advanceTime(2 * time.Millisecond)
		}
		require.Len(t, region.endpoints, nodeCount+expectedCount, "requestsPerSecond=%d", requestsPerSecond)
		region.Close()
	}
}
