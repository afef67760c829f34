package protocol

import (
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// frameSplitBytes is the size at which a frame accepts no further message.
const frameSplitBytes = 256 << 10

// Frame is an encoded wire.Frame. The network may lose, delay, reorder or
// duplicate it. Data is never modified again.
type Frame struct {
	To   topology.NodeID
	Data []byte
	Bulk bool // Catch-up data, which should not delay other frames.
}

// Outbox batches outgoing messages into one frame per peer.
type Outbox struct {
	context *Context
	buffers []*peerBuffer // By NodeID; nil until first used.
	pending []*peerBuffer
	frames  []Frame
	local   []wire.Message
	// flushedSlot is the ended slot at the last flush.
	flushedSlot state.Slot
	// The results of GetStampPeriod and getReportInterval.
	stampPeriod, reportInterval state.Slot
}

type peerBuffer struct {
	peer    topology.NodeID
	encoder wire.Encoder
	// pending is set while the buffer is listed in Outbox.pending. It then leaves
	// in the first flush after waitCount more slots have ended.
	pending   bool
	waitCount state.Slot
	sentSlot  state.Slot // The ended slot at the last frame.
}

func (o *Outbox) initBuffers(c *Context) {
	o.context, o.buffers = c, make([]*peerBuffer, c.Layout.NodeCount())
	o.stampPeriod, o.reportInterval = GetStampPeriod(c.Layout), getReportInterval(c.Layout)
}

// Send queues message for the end of the current flush.
func (o *Outbox) Send(to topology.NodeID, message wire.Message) { o.addMessage(to, message, 0) }

// SendBatched queues message for the next frame to that peer, which leaves no
// later than the end of the current slot, or in a large cluster, to a node of
// another group, a third of the stamping period from now.
func (o *Outbox) SendBatched(to topology.NodeID, message wire.Message) {
	waitCount := state.Slot(1)
	if o.context.Layout.GetGroup(to) != o.context.Group {
		waitCount = max(o.stampPeriod/3, 1)
	}
	o.addMessage(to, message, waitCount)
}

// SendWithStamps queues message for the next frame to that peer, which leaves no
// later than one stamping period from now.
func (o *Outbox) SendWithStamps(to topology.NodeID, message wire.Message) {
	o.addMessage(to, message, o.stampPeriod)
}

// SendPaced is Send, except that in a large cluster message waits until the report
// interval has passed since the last frame to that peer.
func (o *Outbox) SendPaced(to topology.NodeID, message wire.Message) {
	var waitCount state.Slot
	if buffer := o.buffers[to]; buffer != nil {
		waitCount = o.reportInterval - min(o.flushedSlot-buffer.sentSlot, o.reportInterval)
	}
	o.addMessage(to, message, waitCount)
}

// SendToGroupPeers calls Send for each other replica of this node's group.
func (o *Outbox) SendToGroupPeers(message wire.Message) {
	for region := range o.context.Layout.RegionCount {
		if region != o.context.Region {
			o.Send(o.context.GetGroupPeer(region), message)
		}
	}
}

// SendBulk sends message in a frame of its own, apart from other traffic.
func (o *Outbox) SendBulk(to topology.NodeID, message wire.Message) {
	var encoder wire.Encoder
	encoder.Append(message)
	o.frames = append(o.frames, Frame{To: to, Data: encoder.Finish(0), Bulk: true})
}

func (o *Outbox) addMessage(to topology.NodeID, message wire.Message, waitCount state.Slot) {
	if to == o.context.Self {
		o.local = append(o.local, message)
		return
	}
	buffer := o.buffers[to]
	if buffer == nil {
		buffer = &peerBuffer{peer: to}
		o.buffers[to] = buffer
	}
	if !buffer.pending {
		buffer.pending, buffer.waitCount = true, waitCount
		o.pending = append(o.pending, buffer)
	}
	buffer.waitCount = min(buffer.waitCount, waitCount)
	buffer.encoder.Append(message)
	if buffer.encoder.GetSize() >= frameSplitBytes {
		o.finishFrame(buffer)
	}
}

func (o *Outbox) finishFrame(buffer *peerBuffer) {
	if buffer.encoder.GetSize() == 0 {
		return
	}
	var sendTime time.Duration
	if o.context.Synchronized {
		sendTime = o.context.ClusterTime
	}
	o.frames = append(o.frames, Frame{To: buffer.peer, Data: buffer.encoder.Finish(sendTime)})
}

// DrainLocal passes each message that the node sent to itself to handle,
// including those sent meanwhile, and reports whether there was any.
func (o *Outbox) DrainLocal(handle func(wire.Message)) bool {
	count := 0
	for ; count < len(o.local); count++ {
		handle(o.local[count])
	}
	clear(o.local)
	o.local = o.local[:0]
	return count > 0
}

// Flush returns the frames that are due. They are valid until the next send.
func (o *Outbox) Flush() []Frame {
	endedCount := o.context.GetEndedSlot() - o.flushedSlot // Huge if the clock stepped back.
	o.flushedSlot = o.context.GetEndedSlot()
	// The standby can finish a broadcast that a pause interrupts after its frame.
	if standby := o.buffers[o.context.Layout.GetStandby(o.context.Self)]; standby != nil && standby.pending && standby.waitCount == 0 {
		o.finishFrame(standby)
	}
	remaining := o.pending[:0]
	for _, buffer := range o.pending {
		if buffer.waitCount <= endedCount {
			o.finishFrame(buffer)
			buffer.pending, buffer.sentSlot = false, o.flushedSlot
		} else {
			buffer.waitCount -= endedCount
			remaining = append(remaining, buffer)
		}
	}
	if o.pending = remaining; len(remaining) > 0 {
		o.context.WakeAtSlotEnd(0)
	}
	frames := o.frames
	o.frames = o.frames[:0]
	return frames
}
