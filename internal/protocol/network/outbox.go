package network

import (
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
)

// frameSplitBytes is the size at which a frame accepts no further message.
const frameSplitBytes = 256 << 10

// outbox merges the messages of all roles into one frame per neighbor. A frame costs
// far more than a message in it, so the frames to each neighbor are paced.
type outbox struct {
	context   *protocol.Context
	lazyDelay time.Duration
	// buffers holds the nodes of the region, then those of the group. Frames leave in
	// that order, which broadcastBatch relies on.
	buffers []peerBuffer
	forward wire.Forward // Scratch.
}

type peerBuffer struct {
	peer     topology.NodeID
	interval time.Duration
	encoder  wire.Encoder
	dueAt    time.Duration // protocol.Never while empty.
	sentAt   time.Duration
}

func (o *outbox) initBuffers(c *protocol.Context, tuning Tuning) {
	o.context, o.lazyDelay = c, tuning.LazyDelay
	for group := range c.Layout.GroupCount {
		o.buffers = append(o.buffers, peerBuffer{peer: c.GetLocalReplica(group), interval: tuning.GetLocalInterval(c.Layout), dueAt: protocol.Never})
	}
	for region := range c.Layout.RegionCount {
		o.buffers = append(o.buffers, peerBuffer{peer: c.GetGroupPeer(region), interval: tuning.RemoteInterval, dueAt: protocol.Never})
	}
}

// addForward is addMessage for a value that the caller reuses.
func (o *outbox) addForward(to topology.NodeID, route protocol.Route, forward *wire.Forward) {
	o.forward = *forward
	o.addMessage(to, route, &o.forward)
}

// addMessage encodes message for a neighbor.
func (o *outbox) addMessage(to topology.NodeID, route protocol.Route, message wire.Message) {
	c := o.context
	if route == protocol.RouteBulk {
		o.emitMessage(to, route, message)
		return
	}
	buffer := &o.buffers[c.Layout.GetGroup(to)]
	if region := c.Layout.GetRegion(to); region != c.Region {
		buffer = &o.buffers[c.Layout.GroupCount+region]
	}
	if buffer.encoder.GetSize() > 0 && isLarge(message) {
		o.finishFrame(buffer)
	}
	dueAt := c.Now
	switch route {
	case protocol.RoutePaced:
		dueAt = buffer.sentAt + buffer.interval
	case protocol.RouteLazy:
		dueAt += max(o.lazyDelay, buffer.interval)
	}
	buffer.dueAt = min(buffer.dueAt, dueAt)
	if buffer.encoder.Append(message); buffer.encoder.GetSize() >= frameSplitBytes {
		o.finishFrame(buffer)
	}
}

// isLarge reports whether message needs a frame of its own, because a small message that the
// receiver retains would keep its data alive.
func isLarge(message wire.Message) bool {
	switch message := message.(type) {
	case *wire.Forward:
		return isLarge(message.Message)
	case *wire.Batch:
		return len(message.Data) >= frameSplitBytes
	case *wire.Reports:
		return len(message.Data) >= frameSplitBytes
	case *wire.Results:
		return len(message.Data) >= frameSplitBytes
	}
	return false
}

// emitMessage sends message to any node, at once and in a frame of its own.
func (o *outbox) emitMessage(to topology.NodeID, route protocol.Route, message wire.Message) {
	var encoder wire.Encoder
	encoder.Append(message)
	o.emitFrame(to, route, encoder.Finish(0))
}

func (o *outbox) finishFrame(buffer *peerBuffer) {
	var sendTime time.Duration
	if o.context.View.Synchronized {
		sendTime = o.context.ClusterTime
	}
	buffer.dueAt, buffer.sentAt = protocol.Never, o.context.Now
	o.emitFrame(buffer.peer, protocol.RoutePaced, buffer.encoder.Finish(sendTime))
}

func (o *outbox) emitFrame(to topology.NodeID, route protocol.Route, data []byte) {
	o.context.Emit(protocol.Envelope{To: protocol.RoleDriver, Peer: to, Route: route, Body: &protocol.Frame{Data: data}})
}

func (o *outbox) flushBuffers() {
	for i := range o.buffers {
		if buffer := &o.buffers[i]; buffer.dueAt <= o.context.Now {
			o.finishFrame(buffer)
		} else {
			o.context.WakeAt(buffer.dueAt)
		}
	}
}
