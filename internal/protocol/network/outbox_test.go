package network_test

import (
	"bytes"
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
	"github.com/forestamp/forestamp/internal/txn"
)

// startSender returns node 0 of a region of groupCount nodes just after its heartbeats
// have left. Only the test steps it.
func startSender(t *testing.T, groupCount int) (*protocoltest.Grid, *protocoltest.GridNode) {
	g := protocoltest.StartGrid(t, 1, groupCount)
	g.Frames = []protocoltest.SentFrame{}
	g.RunUntil("a heartbeat", time.Second, func() bool {
		for _, frame := range g.Frames {
			if frame.From == 0 {
				return true
			}
		}
		return false
	})
	g.Frames = g.Frames[:0]
	return g, g.Nodes[0]
}

func TestPacedMessagesShareOneFramePerInterval(t *testing.T) {
	const messageCount = 1000
	g, n := startSender(t, 17)
	interval := network.DefaultTuning.GetLocalInterval(g.Layout)
	require.Equal(t, 4*protocoltest.Tick, interval)
	for slot := range state.Slot(messageCount) {
		sendMessage(n, 1, protocol.RoutePaced, &wire.Pull{Slot: slot})
		g.RunFor(protocoltest.Tick)
	}
	g.RunFor(interval + protocoltest.Tick)
	var previous time.Duration
	for _, frame := range g.Frames {
		if frame.From == 0 && frame.To == 1 {
			require.GreaterOrEqual(t, frame.SentAt-previous, interval)
			previous = frame.SentAt
		}
	}
	pulls := protocoltest.ListBodies[*wire.Pull](g.Nodes[1].Received)
	require.Len(t, pulls, messageCount)
	for slot, pull := range pulls {
		require.EqualValues(t, slot, pull.Slot)
	}
}

func TestWaitingMessageLeavesWithAnUrgentOneOrAtTheWakeTime(t *testing.T) {
	for _, route := range []protocol.Route{protocol.RoutePaced, protocol.RouteLazy} {
		g, n := startSender(t, 17)
		first, second := &wire.ResendRequest{After: 1}, &wire.ResendRequest{After: 2}
		sendMessage(n, 1, route, first)
		sendMessage(n, 2, route, first)
		sendMessage(n, 1, protocol.RouteUrgent, second)
		delay := g.FlushNode(n) - g.Now
		require.Len(t, g.Frames, 1)
		require.Equal(t, []wire.Message{first, second}, listMessages(t, g, g.Frames[0]))

		require.True(t, delay > 0 && delay <= network.DefaultTuning.LazyDelay, "the next step is due in %v", delay)
		g.RunFor(delay + protocoltest.Tick)
		require.Equal(t, []*wire.ResendRequest{first}, protocoltest.ListBodies[*wire.ResendRequest](g.Nodes[2].Received))
	}
}

func TestLargeOutputIsSplitIntoLegalFrames(t *testing.T) {
	g, n := startSender(t, 2)
	reports := &wire.Reports{Data: make([]byte, txn.MaxReadBytes)}
	const messageCount = wire.MaxFrameBytes/txn.MaxReadBytes + 1
	for range messageCount {
		sendMessage(n, 1, protocol.RoutePaced, reports)
	}
	g.RunFor(10 * time.Millisecond)
	for _, frame := range g.Frames {
		require.LessOrEqual(t, len(frame.Data), wire.MaxFrameBytes)
	}
	require.Len(t, g.Nodes[1].Received, messageCount)
}

// A receiver takes a send time as a sample of the link's delay.
func TestOnlySynchronizedOrdinaryFramesCarryASendTime(t *testing.T) {
	g := protocoltest.NewGrid(t, protocoltest.NewLayout(3, 1))
	n := g.Nodes[0]
	for _, isSynchronized := range []bool{false, true} {
		g.RunFor(protocoltest.Tick)
		g.RunUntil("the clock", 10*time.Second, func() bool { return n.View.Synchronized == isSynchronized })
		g.Frames = []protocoltest.SentFrame{}
		sendMessage(n, 1, protocol.RouteUrgent, &wire.ResendRequest{})
		sendMessage(n, 1, protocol.RouteBulk, &wire.Records{})
		g.FlushNode(n)
		require.Len(t, g.Frames, 2)
		require.NotEqual(t, g.Frames[0].Route == protocol.RouteBulk, g.Frames[1].Route == protocol.RouteBulk)
		for _, sent := range g.Frames {
			frame, err := wire.DecodeFrame(sent.Data)
			require.NoError(t, err)
			if isSynchronized && sent.Route != protocol.RouteBulk {
				require.Equal(t, n.ClusterTime, frame.SendTime)
			} else {
				require.Zero(t, frame.SendTime)
			}
		}
	}
}

// A sample that had waited for its frame would make the link seem longer in one direction.
func TestHeartbeatCarriesTheTimeAtWhichItsFrameLeaves(t *testing.T) {
	g, _ := startSender(t, 2)
	g.RunFor(100 * time.Millisecond)
	require.NotEmpty(t, g.Frames)
	for _, sent := range g.Frames {
		frame, err := wire.DecodeFrame(sent.Data)
		require.NoError(t, err)
		require.Equal(t, sent.SentAt, frame.Messages[0].(*wire.Heartbeat).Clock.Monotonic)
	}
}

// The transport drops the answer to a BodyRequest only if an identical frame is in flight.
func TestLargeBatchHasTheSameFrameInItsBroadcastAndInARetransmission(t *testing.T) {
	g := protocoltest.StartGrid(t, 3, 3)
	from, to := g.GetNode(0, 0), g.GetNode(1, 0)
	batch := &wire.Batch{
		Ref:  wire.Ref{Slot: state.GetEndedSlot(from.ClusterTime + time.Second), ID: wire.NewAttemptID(from.Self, 1)},
		Data: make([]byte, protocol.LargeBatchBytes),
	}
	g.Frames = []protocoltest.SentFrame{}
	sendMessage(from, from.Self, protocol.RouteBroadcast, batch)
	sendMessage(from, to.Self, protocol.RoutePaced, batch)
	g.FlushNode(from)
	frames := slices.DeleteFunc(g.Frames, func(sent protocoltest.SentFrame) bool { return sent.To != to.Self || sent.Route != protocol.RouteBulk })
	require.Equal(t, 2, len(frames))
	require.True(t, bytes.Equal(frames[0].Data, frames[1].Data))
}

func TestLargeBatchReachesTheSameReplicasAsASmallOne(t *testing.T) {
	for group := range 3 {
		countCopies := func(size int) map[topology.NodeID]int {
			g := protocoltest.StartGrid(t, 3, 3)
			return broadcastBatch(g, g.GetNode(0, 0), group, size)
		}
		require.Equal(t, countCopies(100), countCopies(protocol.LargeBatchBytes), "group %d", group)
	}
}
