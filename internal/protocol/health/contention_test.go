package health_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
)

func TestContentionNeedsQueuesAndSlowNodesInMostRegions(t *testing.T) {
	for name, test := range map[string]struct {
		slowCounts  [3]int // By region.
		queuedCount int    // Of the 10 nodes of region 0.
		expected    bool
	}{
		"queues and slow nodes":    {[3]int{2, 2, 0}, 4, true},
		"few queues":               {[3]int{2, 2, 2}, 1, false},
		"one slow node per region": {[3]int{1, 1, 1}, 4, false},
		"one slow region":          {[3]int{3, 0, 0}, 4, false},
	} {
		t.Run(name, func(t *testing.T) {
			g := protocoltest.StartGrid(t, 3, 10)
			for region, slowCount := range test.slowCounts {
				for index := range slowCount {
					g.GetNode(region, 1+3*region+index).ExecutionLag = 200 * time.Millisecond
				}
			}
			for group := range test.queuedCount {
				g.GetNode(0, 1+group).QueueDelay = 2 * time.Millisecond
			}
			g.RunFor(time.Second)
			observer := g.GetNode(0, 0)
			require.Equal(t, test.expected, observer.View.IsContended)

			for _, n := range g.Nodes {
				n.QueueDelay = 0
			}
			g.RunFor(800 * time.Millisecond)
			require.Equal(t, test.expected, observer.View.IsContended, "within contentionHold")
			g.RunFor(600 * time.Millisecond)
			require.False(t, observer.View.IsContended)
		})
	}
}
