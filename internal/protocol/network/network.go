package network

import (
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/health"
	"github.com/forestamp/forestamp/internal/protocol/propagation"
	"github.com/forestamp/forestamp/internal/topology"
)

// Tuning holds the constants of the role. None affects safety.
type Tuning struct {
	// LocalFramesPerSecond limits the paced frames to all nodes of the region together.
	LocalFramesPerSecond int
	// RemoteInterval is the least time between paced frames to another region.
	RemoteInterval time.Duration
	// LazyDelay is how long a lazy message waits for another frame.
	LazyDelay time.Duration
	// LazySlack is how early a batch must be to travel lazily. It exceeds LazyDelay.
	LazySlack time.Duration
	// SecondRouteBytesPerSecond limits the batches that take a second route.
	SecondRouteBytesPerSecond float64
}

// DefaultTuning is the Tuning of a server.
var DefaultTuning = Tuning{
	LocalFramesPerSecond: 4000, RemoteInterval: 2 * time.Millisecond, LazyDelay: 5 * time.Millisecond,
	LazySlack: 12 * time.Millisecond, SecondRouteBytesPerSecond: 16 << 20,
}

// GetLocalInterval returns the least time between paced frames to a node of the region.
func (t *Tuning) GetLocalInterval(layout topology.Layout) time.Duration {
	const maxInterval = 8 * time.Millisecond
	return min(time.Duration(layout.CountActiveGroups()-1)*time.Second/time.Duration(t.LocalFramesPerSecond), maxInterval)
}

// Network is the state machine of protocol.RoleNetwork.
type Network struct {
	context     *protocol.Context
	tuning      Tuning
	monitor     *health.Monitor
	propagator  *propagation.Propagator
	decoder     wire.Decoder
	outbox      outbox
	handovers   handovers
	localRelays localRelays

	secondRouteBudget protocol.TokenBucket
}

// New returns a Network that passes heartbeats to monitor, which uses the same context.
func New(context *protocol.Context, tuning Tuning, monitor *health.Monitor) *Network {
	n := &Network{context: context, tuning: tuning, monitor: monitor}
	n.outbox.initBuffers(context, tuning, monitor)
	n.propagator = propagation.New(context, n.outbox.addMessage)
	return n
}

// HandleInput accepts a frame from the driver, or a message or report from a role.
func (n *Network) HandleInput(input *protocol.Envelope) {
	switch body := input.Body.(type) {
	case *protocol.Frame:
		n.receiveFrame(input.Peer, body)
	case protocol.UndecidedSlot:
		n.monitor.SetUndecidedSlot(body)
	case protocol.Stall:
		n.monitor.AddStall(time.Duration(body))
	case protocol.Stopping:
		n.monitor.AnnounceStop()
	case *protocol.Progress:
		n.monitor.SetProgress(body.Progress, body.AwaitedSince)
		n.monitor.SetStateSlot(body.StateSlot)
	case protocol.MajorityDurable:
		n.monitor.SetMajorityDurable(body)
	case protocol.NonVoters:
		n.monitor.SetNonVoters(body)
	case protocol.LowOnSpace:
		n.monitor.SetLowOnSpace(bool(body))
	case protocol.DeletionRate:
		n.monitor.SetDeletionRate(wire.DeletionRate(body))
	case protocol.CommittedState:
		n.adoptState(body)
	case *protocol.Congestion:
		n.monitor.HandleCongestion(n.context.Self, (*wire.Congestion)(body))
	case wire.Message:
		if input.Route == protocol.RouteBroadcast {
			n.sendBatch(n.context.Layout.GetGroup(input.Peer), body.(*wire.Batch))
		} else {
			n.sendMessage(input.Peer, input.Route, body)
		}
	}
}

func (n *Network) adoptState(data []byte) {
	if n.propagator.AdoptState(data) {
		localInterval := n.tuning.GetLocalInterval(n.context.Layout)
		n.outbox.adoptLayout(localInterval)
		n.monitor.AdoptLayout(localInterval)
	}
}

// Flush emits the frames that are due. They are valid until the role's next step.
func (n *Network) Flush() {
	n.monitor.Poll(n.outbox.addMessage)
	n.pollHandovers()
	n.pollLocalRelays()
	n.outbox.flushBuffers()
}

func (n *Network) receiveFrame(from topology.NodeID, received *protocol.Frame) {
	if int(from) >= n.context.Layout.NodeCount() {
		n.context.Counters[protocol.MessagesOutsideLayout]++
		return
	}
	frame, err := n.decoder.DecodeFrame(received.Data)
	if err != nil {
		n.context.Counters[protocol.MalformedFrames]++
		return
	}
	n.monitor.ObserveFrame(from, frame.SendTime, received)
	senderDelay := n.monitor.AdvanceWatermark(from, frame.SendTime)
	if n.monitor.NeedsPadding() && n.context.View.Health[from] < wire.Inactive && frame.SendTime != 0 {
		n.outbox.schedulePadding(len(received.Data))
	}
	size := int32(1 + len(received.Data)/max(len(frame.Messages), 1))
	var relayed *wire.Forward
	for index, message := range frame.Messages {
		if !n.decoder.FitsLayout(index, n.context.Layout) { // Every role recovers from the loss of a message.
			n.context.Counters[protocol.MessagesOutsideLayout]++
			continue
		}
		switch message := message.(type) {
		case *wire.Heartbeat:
			n.monitor.HandleHeartbeat(from, message, received.ReceivedAt)
			n.propagator.HandleHeartbeat(from, message)
		case *wire.ClusterStateRequest:
			n.propagator.HandleRequest(from, message)
		case *wire.ClusterState:
			n.adoptState(message.Data)
		case *wire.Probe:
			n.monitor.HandleProbe(from, message)
		case *wire.FrontierRequest:
			n.monitor.HandleFrontierRequest(from, message, n.outbox.addMessage)
		case *wire.Frontier:
			n.monitor.HandleFrontier(message)
		case *wire.PathRequest:
			n.monitor.HandlePathRequest(from, message, n.outbox.addMessage)
		case *wire.PathResponse:
			n.monitor.HandlePathResponse(from, message)
		case *wire.Relay:
			n.sendNextHop(message.Path, &message.Forward)
		case *wire.Congestion:
			n.monitor.HandleCongestion(from, message)
		case *wire.HandoverAck:
			n.handovers.handleAck(from, message)
			n.localRelays.handleAck(n.context.Layout.GetGroup(from), message)
		case *wire.Padding:
		case *wire.Forward:
			if n.isLocalRelay(from, message) {
				if relayed = message; n.dropDelayedForward(message, senderDelay) {
					continue
				}
			}
			n.relayMessage(message, size)
		default:
			n.deliverMessage(from, message, size)
		}
	}
	if relayed != nil {
		n.acknowledgeForward(from, relayed)
	}
}

func (n *Network) deliverMessage(from topology.NodeID, message wire.Message, size int32) {
	if batch, isBatch := message.(*wire.Batch); isBatch {
		n.monitor.ObserveBatch(from, batch)
	}
	n.context.Emit(protocol.Envelope{To: protocol.GetHandler(message), Peer: from, Size: size, Body: message})
}
