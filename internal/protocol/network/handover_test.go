package network_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
)

// queueBatch passes a batch for group to the network role of from, with margin beyond the headroom.
func queueBatch(from *protocoltest.GridNode, group int, margin time.Duration) {
	slot := state.GetEndedSlot(from.ClusterTime+from.View.Headroom+margin) + 1
	sendMessage(from, from.GetLocalReplica(group), protocol.RouteBroadcast, &wire.Batch{Ref: wire.Ref{Slot: slot, ID: wire.NewAttemptID(from.Self, 1)}})
}

// stampBatch is queueBatch with the end of that step.
func stampBatch(g *protocoltest.Grid, from *protocoltest.GridNode, group int, margin time.Duration) {
	queueBatch(from, group, margin)
	g.FlushNode(from)
}

// countBatches returns the number of copies that each replica of group has received, by region.
func countBatches(g *protocoltest.Grid, group int) []int {
	counts := make([]int, g.Layout.RegionCount)
	for region := range counts {
		for _, envelope := range g.GetNode(region, group).Received {
			if _, isBatch := envelope.Body.(*wire.Batch); isBatch {
				counts[region]++
			}
		}
	}
	return counts
}

func TestHandoverToANeighborThatPausesUndetectedIsRepeatedInTime(t *testing.T) {
	const margin = 20 * time.Millisecond
	g := protocoltest.StartGrid(t, 3, 2)
	from := g.GetNode(0, 0)
	from.HandleInput(protocol.Envelope{Body: protocol.Stall(10 * time.Millisecond)})
	g.GetNode(0, 1).IsPaused = true
	stampBatch(g, from, 0, margin)
	g.RunFor(from.View.Headroom + margin)
	require.NotContains(t, countBatches(g, 0), 0)
}

func TestOverdueHandoverWithoutItsFullHeadroomIsDropped(t *testing.T) {
	g := protocoltest.StartGrid(t, 3, 2)
	from := g.GetNode(0, 0)
	from.HandleInput(protocol.Envelope{Body: protocol.Stall(10 * time.Millisecond)})
	g.GetNode(0, 1).IsPaused = true
	stampBatch(g, from, 0, 7*time.Millisecond) // Still enough for the longest link.
	g.RunFor(transitTime)
	require.Equal(t, []int{0, 0, 0}, countBatches(g, 0))
	require.True(t, from.Received[0].Body.(*wire.LateNotice).IsDropped)
}

func TestAcknowledgedHandoverIsNotRepeated(t *testing.T) {
	g := protocoltest.StartGrid(t, 3, 2)
	from := g.GetNode(0, 0)
	from.HandleInput(protocol.Envelope{Body: protocol.Stall(10 * time.Millisecond)})
	stampBatch(g, from, 0, 20*time.Millisecond)
	g.RunFor(transitTime)
	require.Equal(t, []int{2, 2}, countBatches(g, 0)[1:], "one copy on each route")
}

func TestOverdueNeighborGetsNoFurtherHandover(t *testing.T) {
	g := protocoltest.StartGrid(t, 3, 2)
	from := g.GetNode(0, 0)
	from.HandleInput(protocol.Envelope{Body: protocol.Stall(10 * time.Millisecond)})
	g.GetNode(0, 1).IsPaused = true
	stampBatch(g, from, 1, 0)
	g.RunFor(12 * time.Millisecond)
	require.Equal(t, wire.Healthy, from.View.Health[g.GetNode(0, 1).Self])
	stampBatch(g, from, 0, 0)
	g.RunFor(from.View.Headroom)
	require.NotContains(t, countBatches(g, 0), 0)
}

func TestBatchWithoutAHealthySecondRouteLeavesBeforeAPause(t *testing.T) {
	g := protocoltest.StartGrid(t, 5, 2)
	from := g.GetNode(0, 0)
	g.GetNode(0, 1).IsPaused = true
	g.RunFor(time.Second)
	stampBatch(g, from, 0, 0)
	from.IsPaused = true
	g.RunFor(transitTime)
	require.NotContains(t, countBatches(g, 0), 0)
}
