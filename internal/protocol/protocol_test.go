package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/topology"
)

var layout = protocoltest.NewLayout(5, 2)

func TestMessageToTheOwnNodeGoesStraightToItsRole(t *testing.T) {
	context := protocoltest.NewContext(layout, 3)
	for message, expected := range map[wire.Message]protocol.Role{
		&wire.Batch{}: protocol.RoleOrdering, &wire.Results{}: protocol.RoleCoordinator, &wire.Dependencies{}: protocol.RoleEvaluator,
		&wire.Reports{Route: wire.RouteEvaluator}: protocol.RoleEvaluator, &wire.Reports{Route: wire.RouteDerived}: protocol.RoleExecution,
	} {
		context.Send(3, protocol.RouteLazy, message)
		context.Send(4, protocol.RouteLazy, message)
		output, _ := context.TakeOutput()
		require.Equal(t, []protocol.Envelope{{To: expected, Peer: 3, Body: message}, {To: protocol.RoleNetwork, Route: protocol.RouteLazy, Peer: 4, Body: message}}, output)
	}
}

func TestTimerFiresOncePerIntervalAndRequestsItsWakeUp(t *testing.T) {
	context := protocoltest.NewContext(layout, 0)
	var timer protocol.Timer
	require.True(t, timer.Fire(context, time.Second))
	context.Now = time.Second - 1
	require.False(t, timer.Fire(context, time.Second))
	for _, expected := range []time.Duration{time.Second, protocol.Never} {
		_, wakeAt := context.TakeOutput()
		require.Equal(t, expected, wakeAt)
	}
	context.Now = time.Hour
	require.True(t, timer.Fire(context, time.Second))
	require.False(t, timer.Fire(context, time.Second))
}

func TestTokenBucketAllowsItsBurstAndThenItsRate(t *testing.T) {
	const perSecond, burst = 100, 10
	for _, itemSize := range []int{1, 5 * burst} {
		var bucket protocol.TokenBucket
		takenCount := 0
		for now := time.Hour; now < time.Hour+10*time.Second; now += time.Millisecond {
			if bucket.Take(now, itemSize, perSecond, burst) {
				takenCount += itemSize
			}
		}
		require.InDelta(t, 10*perSecond+burst, takenCount, float64(itemSize))
	}
}

func TestNearestReplicasOmitTheUnhealthy(t *testing.T) {
	context := protocoltest.NewContext(layout, 0)
	context.View.NearestRegions = []int{2, 4, 3, 1}
	context.View.Health[layout.GetNode(4, 1)], context.View.Health[layout.GetNode(3, 1)] = wire.Slow, wire.Silent
	require.Equal(t, []topology.NodeID{7, 6}, context.AppendNearestReplicas(nil, 1, wire.Healthy))
	require.Equal(t, []topology.NodeID{7, 9, 6}, context.AppendNearestReplicas(nil, 1, wire.Slow))
}

func TestEveryCounterHasItsOwnName(t *testing.T) {
	var counters protocol.Counters
	byName := map[string]uint64{}
	counters.AddTo(byName)
	require.Len(t, byName, len(counters))
	require.NotContains(t, byName, "")
}
