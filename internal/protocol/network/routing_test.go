package network_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/network"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// transitTime exceeds the delay of every route.
const transitTime = 110 * time.Millisecond

func sendMessage(from *protocoltest.GridNode, to topology.NodeID, route protocol.Route, message wire.Message) {
	from.HandleInput(protocol.Envelope{Peer: to, Route: route, Body: message})
}

// broadcastBatch sends a batch of size bytes, and returns the copies that each node received.
func broadcastBatch(g *protocoltest.Grid, from *protocoltest.GridNode, group, size int) map[topology.NodeID]int {
	g.Frames = []protocoltest.SentFrame{}
	sendMessage(from, from.GetLocalReplica(group), protocol.RouteBroadcast, &wire.Batch{Ref: wire.Ref{Slot: state.GetEndedSlot(from.ClusterTime+from.View.Headroom) + 1, ID: wire.NewAttemptID(from.Self, 1)}, Data: make([]byte, size)})
	g.FlushNode(from)
	g.RunFor(transitTime)
	copyCounts := map[topology.NodeID]int{}
	for _, n := range g.Nodes {
		for _, envelope := range n.Received {
			if envelope.To == protocol.RoleOrdering && envelope.Peer == from.Self {
				copyCounts[n.Self]++
			}
		}
		n.Received = nil
	}
	return copyCounts
}

func listMessages(t *testing.T, g *protocoltest.Grid, sent protocoltest.SentFrame) []wire.Message {
	frame, err := wire.DecodeFrame(sent.Data)
	require.NoError(t, err)
	return slices.DeleteFunc(frame.Messages, func(message wire.Message) bool {
		_, isHeartbeat := message.(*wire.Heartbeat)
		return isHeartbeat
	})
}

// listRelays returns the nodes that carried a message to the node to, by column.
func listRelays(t *testing.T, g *protocoltest.Grid, to topology.NodeID) map[int][]topology.NodeID {
	relays := map[int][]topology.NodeID{}
	for _, sent := range g.Frames {
		for _, message := range listMessages(t, g, sent) {
			if forward, isForward := message.(*wire.Forward); isForward && forward.Regions>>g.Layout.GetRegion(to)&1 != 0 {
				if relays[forward.Column] = append(relays[forward.Column], sent.To); sent.To == to {
					relays[forward.Column] = relays[forward.Column][:len(relays[forward.Column])-1]
				}
			}
		}
	}
	return relays
}

func requireOnlyNeighborsGetFrames(t *testing.T, g *protocoltest.Grid) {
	for _, frame := range g.Frames {
		isSameRegion, isSameGroup := g.Layout.GetRegion(frame.From) == g.Layout.GetRegion(frame.To), g.Layout.GetGroup(frame.From) == g.Layout.GetGroup(frame.To)
		require.NotEqual(t, isSameRegion, isSameGroup, "node %d sent a frame to node %d", frame.From, frame.To)
	}
}

func TestEveryNodeReachesEveryOtherThroughNeighborsOnly(t *testing.T) {
	g := protocoltest.StartGrid(t, 3, 4)
	g.Frames = []protocoltest.SentFrame{}
	for _, from := range g.Nodes {
		for _, to := range g.Nodes {
			if from != to {
				sendMessage(from, to.Self, protocol.RoutePaced, &wire.Pull{Slot: 1, IDs: []wire.AttemptID{wire.NewAttemptID(from.Self, 1)}})
			}
		}
	}
	g.RunFor(transitTime)
	requireOnlyNeighborsGetFrames(t, g)
	for _, n := range g.Nodes {
		senders := map[topology.NodeID]bool{}
		for _, envelope := range n.Received {
			require.Equal(t, protocol.RoleExecution, envelope.To)
			require.Positive(t, envelope.Size, "a driver may drop it")
			require.Equal(t, envelope.Body.(*wire.Pull).IDs[0].GetCoordinator(), envelope.Peer, "the sender is the origin, not the relay")
			senders[envelope.Peer] = true
		}
		require.Len(t, n.Received, len(g.Nodes)-1)
		require.Len(t, senders, len(g.Nodes)-1)
	}
}

func TestBatchReachesEveryReplicaOnTwoRoutesThatShareNoRelay(t *testing.T) {
	for _, groupCount := range []int{2, 4} {
		g := protocoltest.StartGrid(t, 5, groupCount)
		for _, from := range []*protocoltest.GridNode{g.GetNode(0, 0), g.GetNode(2, groupCount-1)} {
			for group := range groupCount {
				copyCounts := broadcastBatch(g, from, group, 10)
				requireOnlyNeighborsGetFrames(t, g)
				require.Len(t, copyCounts, g.Layout.RegionCount)
				for to, count := range copyCounts {
					require.Equal(t, group, g.Layout.GetGroup(to))
					if g.Layout.GetRegion(to) == from.Region {
						continue
					}
					var relays []topology.NodeID
					for _, route := range listRelays(t, g, to) {
						relays = append(relays, route...)
					}
					slices.Sort(relays)
					require.Equal(t, 2, count, "node %d to node %d", from.Self, to)
					require.Len(t, slices.Compact(slices.Clone(relays)), len(relays), "node %d to node %d", from.Self, to)
				}
			}
		}
	}
}

func TestBatchPassesAnyOneNodeThatPausesUndetected(t *testing.T) {
	g := protocoltest.StartGrid(t, 3, 3)
	from := g.GetNode(1, 1)
	for _, paused := range slices.DeleteFunc(slices.Clone(g.Nodes), func(n *protocoltest.GridNode) bool { return n == from }) {
		for group := range g.Layout.GroupCount {
			paused.IsPaused = true
			copyCounts := broadcastBatch(g, from, group, 10)
			for region := range g.Layout.RegionCount {
				require.True(t, copyCounts[g.Layout.GetNode(region, group)] > 0 || g.GetNode(region, group) == paused, "node %d is paused, group %d", paused.Self, group)
			}
			paused.IsPaused = false
			g.RunFor(time.Second)
			for _, n := range g.Nodes {
				n.Received = nil
			}
		}
	}
}

// A batch with slack may wait for other frames at each hop, but never so long that it is late.
func TestBothCopiesOfABatchWithTheHeadroomArriveBeforeItsSlotCloses(t *testing.T) {
	g := protocoltest.StartGrid(t, 5, 3)
	for _, from := range g.Nodes {
		group := (from.Group + 1) % g.Layout.GroupCount
		batch := &wire.Batch{Ref: wire.Ref{Slot: state.GetEndedSlot(from.ClusterTime+from.View.Headroom) + 1, ID: wire.NewAttemptID(from.Self, 1)}}
		sendMessage(from, from.GetLocalReplica(group), protocol.RouteBroadcast, batch)
		g.FlushNode(from)
		for waiting := []int{0, 1, 2, 3, 4}; len(waiting) > 0; g.RunFor(protocoltest.Tick) {
			waiting = slices.DeleteFunc(waiting, func(region int) bool {
				n := g.GetNode(region, group)
				if n.ClusterTime < batch.Slot.GetEndTime()+n.View.CloseDelay {
					return false
				}
				require.Len(t, n.Received, 2, "node %d to node %d", from.Self, n.Self)
				n.Received = nil
				return true
			})
		}
	}
}

func TestRoutesAvoidTheColumnOfASlowRelay(t *testing.T) {
	g := protocoltest.StartGrid(t, 3, 4)
	from, to := g.GetNode(0, 0), g.GetNode(1, 3)
	slowNodes := []*protocoltest.GridNode{g.GetNode(1, 0), g.GetNode(0, 3)}
	for _, n := range slowNodes {
		n.ExecutionLag = 200 * time.Millisecond
	}
	g.RunFor(300 * time.Millisecond)
	require.Equal(t, 2, broadcastBatch(g, from, to.Group, 10)[to.Self])
	expected := map[int][]topology.NodeID{1: {g.GetNode(0, 1).Self, g.GetNode(1, 1).Self}, 2: {g.GetNode(0, 2).Self, g.GetNode(1, 2).Self}}
	require.Equal(t, expected, listRelays(t, g, to.Self))

	g.Frames = []protocoltest.SentFrame{}
	sendMessage(from, to.Self, protocol.RoutePaced, &wire.Pull{})
	g.RunFor(transitTime)
	require.Equal(t, map[int][]topology.NodeID{1: expected[1]}, listRelays(t, g, to.Self))
	require.Len(t, to.Received, 1)
}

func TestMessageAvoidsABrokenLinkOfItsRoute(t *testing.T) {
	g := protocoltest.StartGrid(t, 3, 3)
	from, to, relay := g.GetNode(0, 0), g.GetNode(1, 2), g.GetNode(0, 2)
	g.BlockLinks(func(sender, receiver topology.NodeID) bool { return sender == relay.Self && receiver == to.Self })
	g.RunFor(time.Second)
	sendMessage(from, to.Self, protocol.RoutePaced, &wire.Pull{})
	g.RunFor(transitTime)
	require.Len(t, to.Received, 1)
}

func TestMessageGoesDirectlyIfNoColumnIsIntact(t *testing.T) {
	g := protocoltest.StartGrid(t, 3, 2)
	from, to := g.GetNode(0, 0), g.GetNode(1, 1)
	g.GetNode(0, 1).IsPaused, g.GetNode(1, 0).IsPaused = true, true
	g.RunFor(time.Second)
	require.Equal(t, 1, broadcastBatch(g, from, to.Group, 10)[to.Self])
	sendMessage(from, to.Self, protocol.RoutePaced, &wire.Pull{})
	g.RunFor(transitTime)
	require.Len(t, to.Received, 1)
}

func TestSecondRouteHasABudget(t *testing.T) {
	g := protocoltest.StartGrid(t, 3, 2)
	from, to := g.GetNode(0, 0), g.GetNode(1, 1)
	require.Equal(t, 2, broadcastBatch(g, from, to.Group, int(network.DefaultTuning.SecondRouteBytesPerSecond/2))[to.Self])
	require.Equal(t, 1, broadcastBatch(g, from, to.Group, 10)[to.Self])
	g.RunFor(time.Second)
	require.Equal(t, 2, broadcastBatch(g, from, to.Group, 10)[to.Self])
}

func TestMalformedFrameIsCountedAndDeliversNothing(t *testing.T) {
	g := protocoltest.StartGrid(t, 1, 2)
	n, valid := g.Nodes[0], protocoltest.EncodeFrame(0, &wire.Pull{}, &wire.Pull{})
	for _, data := range [][]byte{nil, valid[:len(valid)-1], protocoltest.EncodeFrame(0, &wire.Heartbeat{})} {
		n.HandleInput(protocol.Envelope{Peer: 1, Body: &protocol.Frame{Data: data}})
	}
	g.RunFor(transitTime)
	require.Empty(t, n.Received)
	require.EqualValues(t, 3, n.Counters[protocol.MalformedFrames])
}

func TestBatchWaitsForAnotherFrameOnlyWithSlackAndASecondRoute(t *testing.T) {
	for groupCount, expected := range map[int][]int{1: {1, 2}, 2: {0, 2}} {
		g := protocoltest.StartGrid(t, 3, groupCount)
		from := g.GetNode(0, 0)
		g.Frames = []protocoltest.SentFrame{}
		ref := wire.Ref{Slot: state.GetEndedSlot(from.ClusterTime+from.View.Headroom) + 1, ID: wire.NewAttemptID(from.Self, 1)}
		sendMessage(from, from.Self, protocol.RouteBroadcast, &wire.Batch{Ref: ref})
		g.FlushNode(from)
		var regions []int
		for _, sent := range g.Frames {
			regions = append(regions, g.Layout.GetRegion(sent.To))
		}
		require.Equal(t, expected, regions, "regions of the first frames with %d groups", groupCount)

		g.RunUntil("the end of the slot", time.Second, func() bool { return from.GetEndedSlot() >= ref.Slot })
		for region := 1; region < g.Layout.RegionCount; region++ {
			require.Len(t, protocoltest.ListBodies[*wire.Batch](g.GetNode(region, 0).Received), groupCount, "region %d", region)
		}
	}
}

func TestBatchPrefersTheRouteThatIsKnownInFull(t *testing.T) {
	g := protocoltest.StartGrid(t, 5, 4)
	from, to := g.GetNode(0, 0), g.GetNode(1, 3)
	g.BlockLinks(func(sender, receiver topology.NodeID) bool {
		return receiver == to.Self && g.Layout.GetGroup(sender) != to.Group
	})
	g.RunFor(time.Second)
	require.Equal(t, 1, broadcastBatch(g, from, to.Group, 10)[to.Self])
}

func TestMessageUsesTheSendersColumnLast(t *testing.T) {
	g := protocoltest.StartGrid(t, 3, 3)
	from, to := g.GetNode(0, 0), g.GetNode(1, 1)
	g.GetNode(0, 1).ExecutionLag = 200 * time.Millisecond
	g.RunFor(transitTime)
	g.GetNode(1, 0).IsPaused = true
	sendMessage(from, to.Self, protocol.RoutePaced, &wire.Results{})
	g.RunFor(transitTime)
	require.Len(t, to.Received, 1)
}

func TestUrgentMessageTakesTwoRoutes(t *testing.T) {
	g := protocoltest.StartGrid(t, 3, 3)
	from, to := g.GetNode(0, 0), g.GetNode(1, 1)
	g.GetNode(0, 1).IsPaused = true
	sendMessage(from, to.Self, protocol.RouteUrgent, &wire.Subscription{})
	g.RunFor(transitTime)
	require.Len(t, to.Received, 1)
}

// The sender has just stalled, and may stall again before its frames leave.
func TestBatchOfAStalledNodeReachesAllReplicasInTimeOrNone(t *testing.T) {
	for stall, expectedCount := range map[time.Duration]int{0: 3, 15 * time.Millisecond: 0} {
		g := protocoltest.StartGrid(t, 3, 3)
		from := g.GetNode(0, 0)
		from.HandleInput(protocol.Envelope{Body: protocol.Stall(15 * time.Millisecond)})
		g.GetDelay = func(sender, receiver topology.NodeID) time.Duration {
			if sender == from.Self {
				return stall + g.GetBaseDelay(sender, receiver)
			}
			return g.GetBaseDelay(sender, receiver)
		}
		require.Len(t, broadcastBatch(g, from, from.Group, 10), expectedCount)
	}
}

func TestBulkBatchSharesNoConnectionWithVotes(t *testing.T) {
	g := protocoltest.StartGrid(t, 3, 3)
	from, to := g.GetNode(0, 0), g.GetNode(2, 1)
	// The pauses move the route from the receiver's column to the sender's.
	for _, paused := range []*protocoltest.GridNode{nil, g.GetNode(0, 1), g.GetNode(0, 2)} {
		if paused != nil {
			paused.IsPaused = true
			g.RunFor(time.Second)
		}
		g.Frames, to.Received = []protocoltest.SentFrame{}, nil
		sendMessage(from, to.Self, protocol.RouteBulk, &wire.Batch{Ref: wire.Ref{Slot: 1, ID: wire.NewAttemptID(from.Self, 1)}, IsBulk: true, Data: make([]byte, 10_000)})
		g.RunFor(transitTime)
		require.Len(t, to.Received, 1)
		for _, sent := range g.Frames {
			require.Equal(t, len(sent.Data) > 10_000, sent.Route == protocol.RouteBulk, "frame from node %d to node %d", sent.From, sent.To)
		}
	}
}
