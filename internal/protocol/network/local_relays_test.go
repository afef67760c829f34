package network_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
)

func TestBatchIsOnTimeIfRelaysOfBothRoutesPauseUndetected(t *testing.T) {
	g := protocoltest.StartGrid(t, 3, 4)
	from := g.GetNode(0, 0)
	g.GetNode(0, 1).IsPaused, g.GetNode(2, 0).IsPaused = true, true
	stampBatch(g, from, 3, 0)
	g.RunFor(from.View.Headroom + 7*time.Millisecond) // The links of the grid have no jitter, for which the headroom would leave this much.
	require.NotContains(t, countBatches(g, 3), 0)
}

func TestOverdueRelayGetsNoFurtherBatch(t *testing.T) {
	g := protocoltest.StartGrid(t, 3, 4)
	from := g.GetNode(0, 0)
	g.GetNode(0, 1).IsPaused, g.GetNode(2, 0).IsPaused = true, true
	stampBatch(g, from, 2, 0)
	g.RunFor(10 * time.Millisecond)
	stampBatch(g, from, 3, 0)
	g.RunFor(from.View.Headroom)
	require.NotContains(t, countBatches(g, 3), 0)
}

func TestOneAcknowledgementCoversTheBatchesOfAFrame(t *testing.T) {
	g := protocoltest.StartGrid(t, 3, 4)
	from := g.GetNode(0, 0)
	for group := 2; group < 4; group++ {
		queueBatch(from, group, 0)
	}
	g.RunFor(transitTime)
	for group := 2; group < 4; group++ {
		require.Equal(t, []int{2, 2}, countBatches(g, group)[1:], "one copy on each route")
	}
}
