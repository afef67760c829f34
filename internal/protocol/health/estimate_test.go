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

// Node (0, 0) learns the health of (1, 1) from two observers, one of which receives no frame from it.
func TestHealthyObserverOverrulesASlowOne(t *testing.T) {
	for name, test := range map[string]struct {
		region, group int
		expected      wire.Health // While both observers are healthy.
	}{"observer in this region": {0, 1, wire.Silent}, "observer in this group": {1, 0, wire.Slow}} {
		t.Run(name, func(t *testing.T) {
			g := protocoltest.StartGrid(t, 3, 3)
			node, subject, observer := g.GetNode(0, 0), g.GetNode(1, 1), g.GetNode(test.region, test.group)
			g.BlockLinks(func(from, to topology.NodeID) bool { return from == subject.Self && to == observer.Self })
			g.RunFor(silenceTime)
			require.Equal(t, opinions{subject.Self: test.expected}, listUnhealthy(node))
			observer.ExecutionLag = 200 * time.Millisecond
			g.RunFor(clusterTime)
			require.Equal(t, opinions{observer.Self: wire.Slow}, listUnhealthy(node))
		})
	}
}

func TestReplicaThatHasJustStartedReportsAnOverloadOnlyIfItHearsAllOthers(t *testing.T) {
	congestion := &protocol.Congestion{Partitions: []wire.PartitionDelay{{Partition: 7, Delay: time.Second}}}
	for runningCount, expected := range map[int]struct{ atStart, later bool }{2: {false, false}, 3: {false, true}, 5: {true, true}} {
		g := protocoltest.NewGrid(t, protocoltest.NewLayout(5, 1))
		for region, n := range g.Nodes {
			n.IsPaused, n.ExecutionLag = region >= runningCount, time.Second
		}
		g.Nodes[1].ExecutionLag = 0 // Without it, the others that lag are no majority unless all run.
		for _, isOverloaded := range []bool{expected.atStart, expected.later} {
			for range 16 {
				for _, n := range g.Nodes[:runningCount] {
					n.HandleInput(protocol.Envelope{Body: congestion})
				}
				g.RunFor(50 * time.Millisecond)
			}
			view := g.Nodes[0].View
			require.Equal(t, isOverloaded, view.Groups[0].Lag > 0, "lag at %v with runningCount=%d", g.Now, runningCount)
			require.Equal(t, isOverloaded, view.Congestion[0] != nil, "congestion at %v with runningCount=%d", g.Now, runningCount)
		}
	}
}

// The lag that a majority shares is a lower bound on the median of the group.
func TestReplicaThatHasJustStartedReportsTheLagOfAMajority(t *testing.T) {
	for runningCount, expected := range map[int]bool{2: false, 3: true} {
		g := protocoltest.NewGrid(t, protocoltest.NewLayout(5, 1))
		for region, n := range g.Nodes {
			n.IsPaused, n.ExecutionLag = region >= runningCount, time.Second
		}
		g.RunFor(800 * time.Millisecond)
		require.Equal(t, expected, g.Nodes[0].View.Groups[0].Lag > 500*time.Millisecond, "runningCount=%d", runningCount)
	}
}

func TestCoordinatorCountIsTheNumberOfRecentSendersOfBatches(t *testing.T) {
	g := protocoltest.StartGrid(t, 3, 1)
	receiver := g.Nodes[0]
	for _, sender := range []topology.NodeID{1, 2, 1} {
		frame := protocoltest.EncodeFrame(0, &wire.Batch{Ref: wire.Ref{Slot: receiver.GetEndedSlot(), ID: wire.NewAttemptID(sender, wire.MaxBatchLength)}, Count: 1, Data: []byte{0, 0}})
		receiver.HandleInput(protocol.Envelope{Peer: sender, Body: &protocol.Frame{Data: frame, ReceivedAt: g.Now}})
	}
	g.RunFor(localTime)
	require.Equal(t, 2, receiver.View.CoordinatorCount)
	g.RunFor(time.Second)
	require.Zero(t, receiver.View.CoordinatorCount)
}

func TestResumedNodeFindsNoPeerSilentBeforeItHasReadItsSockets(t *testing.T) {
	g := protocoltest.StartGrid(t, 3, 2)
	resumed := g.GetNode(0, 0)
	readAt := g.Now + 403*time.Millisecond
	g.GetDelay = func(from, to topology.NodeID) time.Duration {
		if to == resumed.Self {
			return max(readAt-g.Now, g.GetBaseDelay(from, to))
		}
		return g.GetBaseDelay(from, to)
	}
	g.RunFor(100 * time.Millisecond)
	resumed.IsPaused = true
	g.RunFor(300 * time.Millisecond)
	resumed.IsPaused = false
	for range 300 {
		g.RunFor(protocoltest.Tick)
		require.True(t, resumed.View.Connected)
	}
}
