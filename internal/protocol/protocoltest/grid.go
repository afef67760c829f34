package protocoltest

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/clock"
	"github.com/forestamp/forestamp/internal/protocol/health"
	"github.com/forestamp/forestamp/internal/protocol/network"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// Tick is the step of a Grid's time, and the delay of a frame within a region.
const Tick = time.Millisecond

// Grid runs protocol.RoleNetwork of every node of a cluster under load.
type Grid struct {
	Layout topology.Layout
	Nodes  []*GridNode
	Now    time.Duration
	// GetDelay returns the transit time of a frame, or protocol.Never to lose it.
	GetDelay func(from, to topology.NodeID) time.Duration
	// Frames receives every frame that is sent while it is not nil.
	Frames []SentFrame

	t testing.TB
}

// GridNode is one node of a Grid.
type GridNode struct {
	*protocol.Context
	// IsPaused stops the node. Frames for it wait.
	IsPaused bool
	// ExecutionLag is how far its execution trails the decisions. IsStalled stops that.
	ExecutionLag time.Duration
	QueueDelay   time.Duration // The part of ExecutionLag that follows the delivery.
	IsStalled    bool
	Progress     wire.Progress
	WallError    time.Duration
	// Received holds the messages for its other roles.
	Received []protocol.Envelope

	monitor  *health.Monitor
	network  *network.Network
	inFlight []SentFrame
}

// SentFrame is a frame between two nodes.
type SentFrame struct {
	From, To          topology.NodeID
	Route             protocol.Route
	Data              []byte
	SentAt, ArrivalAt time.Duration
}

// GetBaseDelay returns the default of Grid.GetDelay: 10 ms plus 20 ms for each step in
// the index of the region.
func (g *Grid) GetBaseDelay(from, to topology.NodeID) time.Duration {
	distance := time.Duration(g.Layout.GetRegion(from) - g.Layout.GetRegion(to)).Abs()
	if distance == 0 {
		return Tick
	}
	return 10*time.Millisecond + distance*20*time.Millisecond
}

// NewGrid returns a Grid whose nodes have heard nothing.
func NewGrid(t testing.TB, layout topology.Layout) *Grid {
	g := &Grid{Layout: layout, t: t}
	g.GetDelay = g.GetBaseDelay
	for self := range topology.NodeID(layout.NodeCount()) {
		n, tuning := &GridNode{Context: protocol.NewContext(NewParameters(layout, self), 0)}, network.DefaultTuning
		n.monitor = health.NewMonitor(n.Context, health.DefaultTuning, clock.New(layout, self, 1+uint64(self), 0, StartTime, 0), tuning.GetLocalInterval(layout), wire.Progress{})
		n.network, g.Nodes = network.New(n.Context, tuning, n.monitor), append(g.Nodes, n)
	}
	return g
}

// StartGrid returns a Grid whose clocks and estimates have settled.
func StartGrid(t testing.TB, regionCount, groupCount int) *Grid {
	g := NewGrid(t, NewLayout(regionCount, groupCount))
	g.RunFor(4 * time.Second)
	return g
}

// GetNode returns the replica of group in region.
func (g *Grid) GetNode(region, group int) *GridNode { return g.Nodes[g.Layout.GetNode(region, group)] }

// BlockLinks loses the frames for which isBlocked holds, and restores all other links.
func (g *Grid) BlockLinks(isBlocked func(from, to topology.NodeID) bool) {
	g.GetDelay = func(from, to topology.NodeID) time.Duration {
		if isBlocked(from, to) {
			return protocol.Never
		}
		return g.GetBaseDelay(from, to)
	}
}

// HandleInput passes an envelope of another role.
func (n *GridNode) HandleInput(input protocol.Envelope) { n.network.HandleInput(&input) }

// RunFor steps every node once per Tick.
func (g *Grid) RunFor(duration time.Duration) {
	for end := g.Now + duration; g.Now < end; {
		g.Now += Tick
		for _, n := range g.Nodes {
			if !n.IsPaused {
				g.stepNode(n)
			}
		}
	}
}

// RunUntil runs until condition holds, which must take at most timeout.
func (g *Grid) RunUntil(description string, timeout time.Duration, condition func() bool) {
	g.t.Helper()
	for deadline := g.Now + timeout; !condition(); g.RunFor(Tick) {
		require.Less(g.t, g.Now, deadline, "timeout while waiting for %s", description)
	}
}

func (g *Grid) stepNode(n *GridNode) {
	n.monitor.AdvanceClock(g.Now, StartTime+g.Now+n.WallError)
	n.monitor.MarkActive()
	n.inFlight = slices.DeleteFunc(n.inFlight, func(frame SentFrame) bool {
		if frame.ArrivalAt <= g.Now {
			n.HandleInput(protocol.Envelope{Peer: frame.From, Body: &protocol.Frame{Data: frame.Data, ReceivedAt: g.Now, Delayed: frame.ArrivalAt < g.Now-Tick}})
		}
		return frame.ArrivalAt <= g.Now
	})
	if !n.IsStalled {
		n.Progress.Delivered = state.GetEndedSlot(StartTime + g.Now - n.View.GetDecisionDelay() - n.ExecutionLag)
		n.Progress.Awaited = n.Progress.Delivered + 1
	}
	n.HandleInput(protocol.Envelope{Body: &protocol.Progress{Progress: n.Progress, AwaitedSince: g.Now - n.QueueDelay}})
	g.FlushNode(n)
}

// FlushNode ends a step of n, and returns the time by which it needs the next.
func (g *Grid) FlushNode(n *GridNode) (wakeAt time.Duration) {
	n.network.Flush()
	output, wakeAt := n.TakeOutput()
	for _, envelope := range output {
		switch body := envelope.Body.(type) {
		case *protocol.Frame:
			frame, delay := SentFrame{From: n.Self, To: envelope.Peer, Route: envelope.Route, Data: slices.Clone(body.Data), SentAt: g.Now}, g.GetDelay(n.Self, envelope.Peer)
			if delay != protocol.Never {
				frame.ArrivalAt = g.Now + delay
				g.Nodes[frame.To].inFlight = append(g.Nodes[frame.To].inFlight, frame)
			}
			if g.Frames != nil {
				g.Frames = append(g.Frames, frame)
			}
		case wire.Message:
			n.Received = append(n.Received, envelope)
		}
	}
	return wakeAt
}
