package network

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/health"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// frameSplitBytes is the size at which a frame accepts no further message. With one more of the usual
	// maximum, its buffer is still reused and the transport still sends it without a copy.
	frameSplitBytes   = 96 << 10
	largeMessageBytes = 256 << 10
	// Up to maxFreeBufferCount buffers of up to maxFreeBufferBytes are reused, within protocol.FreeBufferShare.
	maxFreeBufferCount = 64
	maxFreeBufferBytes = wire.MaxReusedFrameBytes
)

// outbox merges the messages of all roles into one frame per neighbor. A frame costs
// far more than a message in it, so the frames to each neighbor are paced.
type outbox struct {
	context   *protocol.Context
	monitor   *health.Monitor
	lazyDelay time.Duration
	// buffers holds the nodes of the region, then those of the group. Frames leave in
	// that order, which broadcastBatch relies on.
	buffers []peerBuffer
	forward wire.Forward // Scratch.
	// frames holds the frames of this step, and sent those of the previous one. Their
	// buffers then move to free, and so are still in the processor's cache when reused.
	frames, sent []protocol.Frame
	free         [][]byte
	freeBytes    int
}

type peerBuffer struct {
	peer     topology.NodeID
	interval time.Duration
	encoder  wire.Encoder
	dueAt    time.Duration // protocol.Never while empty.
	sentAt   time.Duration
	minBytes int // See schedulePadding.
	// heartbeat joins the frame when it leaves, so that its clock sample has not waited.
	heartbeat    wire.Heartbeat
	hasHeartbeat bool
}

func (o *outbox) initBuffers(c *protocol.Context, tuning Tuning, monitor *health.Monitor) {
	o.context, o.monitor, o.lazyDelay = c, monitor, tuning.LazyDelay
	for region := range c.Layout.RegionCount {
		o.buffers = append(o.buffers, peerBuffer{peer: c.GetGroupPeer(region), interval: tuning.RemoteInterval, dueAt: protocol.Never})
	}
	o.adoptLayout(tuning.GetLocalInterval(c.Layout))
}

// adoptLayout gives each node of the region a buffer whose frames are paced at localInterval.
func (o *outbox) adoptLayout(localInterval time.Duration) {
	c := o.context
	for group := range c.Layout.GroupCount {
		if group == len(o.buffers)-c.Layout.RegionCount {
			o.buffers = slices.Insert(o.buffers, group, peerBuffer{peer: c.GetLocalReplica(group), dueAt: protocol.Never})
		}
		o.buffers[group].interval = localInterval
	}
}

// addForward is addMessage for a value that the caller reuses.
func (o *outbox) addForward(to topology.NodeID, route protocol.Route, forward *wire.Forward) {
	// Without its Forward, a batch is encoded like the answer to a BodyRequest, which the transport then drops as a copy.
	if isLargeBatch(forward.Message) && o.isSingleHop(to, forward) {
		o.addMessage(to, route, forward.Message)
		return
	}
	o.forward = *forward
	o.addMessage(to, route, &o.forward)
	o.forward.Message = nil
}

// isSingleHop reports whether forward comes from this node and ends at the node to.
func (o *outbox) isSingleHop(to topology.NodeID, forward *wire.Forward) bool {
	c := o.context
	return forward.From == c.Self && forward.Group == c.Layout.GetGroup(to) && forward.Regions == 1<<c.Layout.GetRegion(to) && forward.OnwardRegions == 0
}

// addMessage encodes message for the link to a node.
func (o *outbox) addMessage(to topology.NodeID, route protocol.Route, message wire.Message) {
	c := o.context
	if c.Layout.GetRegion(to) != c.Region && isLargeBatch(message) { // Votes would wait for its transfer.
		route = protocol.RouteBulk
	}
	if route == protocol.RouteBulk || c.Layout.GetRegion(to) != c.Region && c.Layout.GetGroup(to) != c.Group {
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
		// The next vote leaves a busy link about one interval after the last, and would not share a frame that is due then.
		if dueAt = buffer.sentAt + buffer.interval; c.Layout.GetRegion(to) != c.Region && isReadMessage(message) {
			dueAt += buffer.interval
		}
	case protocol.RouteLazy:
		dueAt += max(o.lazyDelay, buffer.interval)
	}
	buffer.dueAt = min(buffer.dueAt, dueAt)
	if heartbeat, ok := message.(*wire.Heartbeat); ok {
		buffer.heartbeat, buffer.hasHeartbeat = *heartbeat, true
	} else if o.encodeMessage(&buffer.encoder, message); buffer.encoder.GetSize() >= frameSplitBytes {
		o.finishFrame(buffer)
	}
}

// unwrapMessage returns the message that a Forward or Relay carries, and any other unchanged.
func unwrapMessage(message wire.Message) wire.Message {
	switch message := message.(type) {
	case *wire.Forward:
		return message.Message
	case *wire.Relay:
		return message.Forward.Message
	}
	return message
}

func isLargeBatch(message wire.Message) bool {
	batch, isBatch := unwrapMessage(message).(*wire.Batch)
	return isBatch && len(batch.Data) >= protocol.LargeBatchBytes
}

func isReadMessage(message wire.Message) bool {
	switch unwrapMessage(message).(type) {
	case *wire.BoundRequest, *wire.ReadBound, *wire.ReadRequests, *wire.ReadAnswers:
		return true
	}
	return false
}

// isLarge reports whether message needs a frame of its own, because a small message that the
// receiver retains would keep its data alive.
func isLarge(message wire.Message) bool {
	switch message := unwrapMessage(message).(type) {
	case *wire.Batch:
		return len(message.Data) >= largeMessageBytes
	case *wire.Reports:
		return len(message.Data) >= largeMessageBytes
	case *wire.Results:
		return len(message.Data) >= largeMessageBytes
	}
	return false
}

func (o *outbox) encodeMessage(encoder *wire.Encoder, message wire.Message) {
	if last := len(o.free) - 1; last >= 0 && encoder.GetSize() == 0 {
		o.freeBytes -= cap(o.free[last])
		encoder.SetBuffer(o.free[last])
		o.free[last], o.free = nil, o.free[:last]
	}
	encoder.Version = o.context.View.GetActiveVersion()
	encoder.Append(message)
}

// emitMessage sends message to any node, at once and in a frame of its own.
func (o *outbox) emitMessage(to topology.NodeID, route protocol.Route, message wire.Message) {
	var encoder wire.Encoder
	o.encodeMessage(&encoder, message)
	o.emitFrame(to, route, encoder.TakeFrame(0))
}

func (o *outbox) finishFrame(buffer *peerBuffer) {
	var sendTime time.Duration
	if o.context.View.Synchronized {
		sendTime = o.context.ClusterTime
	}
	if buffer.hasHeartbeat {
		o.monitor.RefreshHeartbeat(buffer.peer, &buffer.heartbeat)
		o.encodeMessage(&buffer.encoder, &buffer.heartbeat)
	}
	o.padFrame(buffer)
	buffer.dueAt, buffer.sentAt, buffer.hasHeartbeat = protocol.Never, o.context.Now, false
	o.emitFrame(buffer.peer, protocol.RoutePaced, buffer.encoder.TakeFrame(sendTime))
}

func (o *outbox) emitFrame(to topology.NodeID, route protocol.Route, data []byte) {
	o.frames = append(o.frames, protocol.Frame{Data: data})
	o.context.Emit(protocol.Envelope{To: protocol.RoleDriver, Peer: to, Route: route, Body: &o.frames[len(o.frames)-1]})
}

func (o *outbox) flushBuffers() {
	for i := range o.buffers {
		if buffer := &o.buffers[i]; buffer.dueAt <= o.context.Now {
			o.finishFrame(buffer)
		} else {
			o.context.WakeAt(buffer.dueAt)
		}
	}
	for i := range o.sent {
		if data := o.sent[i].Data; cap(data) <= maxFreeBufferBytes && len(o.free) < maxFreeBufferCount && o.freeBytes+cap(data) <= o.context.GetQueueBytes(protocol.FreeBufferShare) {
			o.free, o.freeBytes = append(o.free, data), o.freeBytes+cap(data)
		}
	}
	clear(o.sent)
	o.frames, o.sent = o.sent[:0], o.frames
}
