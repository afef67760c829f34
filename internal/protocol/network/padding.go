package network

import "github.com/forestamp/forestamp/internal/format/wire"

// A node that is about to be active sends to the other regions about as much as it receives, as it will when it
// is active. Its first votes and batches would otherwise wait for the slow start of those connections.

var zeros [64 << 10]byte

// schedulePadding schedules frames to the group peers in return for one of byteCount from an active node.
func (o *outbox) schedulePadding(byteCount int) {
	c := o.context
	for region := range c.Layout.RegionCount {
		if buffer := &o.buffers[c.Layout.GroupCount+region]; region != c.Region && c.View.Health[buffer.peer] != wire.Silent {
			buffer.minBytes += byteCount / c.Layout.RegionCount
			buffer.dueAt = min(buffer.dueAt, buffer.sentAt+buffer.interval)
		}
	}
}

func (o *outbox) padFrame(buffer *peerBuffer) {
	if byteCount := buffer.minBytes - buffer.encoder.GetSize(); byteCount > 0 {
		o.encodeMessage(&buffer.encoder, &wire.Padding{Data: zeros[:min(byteCount, len(zeros))]})
	}
	buffer.minBytes = 0
}
