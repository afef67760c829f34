package transport

import (
	"math"
	"slices"
)

// The protocol repeats a request after a timeout that ignores the size of the answer. On a slow link, identical
// answers would then be queued faster than they leave. A bulk connection therefore drops a frame
// while an identical one is in its queue or unacknowledged: the copy could not arrive earlier.

// minTrackedFrameBytes is the payload size from which copies are dropped. It bounds the length of connection.inFlight.
const minTrackedFrameBytes = 16 << 10

// frameDigest identifies a payload. A collision loses a frame, which the protocol retransmits.
type frameDigest struct {
	byteCount int
	checksum  uint32
}

// inFlightFrame is a frame that the writer goroutine has taken.
type inFlightFrame struct {
	digest frameDigest
	// endOffset is socket.flushedBytes after the frame's batch, or math.MaxInt64 until that is flushed.
	endOffset int64
}

func (f *frame) getDigest() frameDigest { return frameDigest{len(f.payload), f.checksum} }

func (c *connection) isTracked(f frame) bool {
	return c.kind == kindBulk && len(f.payload) >= minTrackedFrameBytes
}

// hasCopyInFlight reports whether a frame with the payload of f is queued or unacknowledged.
func (c *connection) hasCopyInFlight(f frame) bool {
	if !c.isTracked(f) {
		return false
	}
	c.removeAcknowledgedFrames()
	digest := f.getDigest()
	return slices.ContainsFunc(c.inFlight, func(sent inFlightFrame) bool { return sent.digest == digest }) ||
		slices.ContainsFunc(c.queue, func(queued queuedFrame) bool { return queued.getDigest() == digest })
}

// trackBatch records the next batch of the writer goroutine, which has flushed the previous one.
func (c *connection) trackBatch(batch []frame) {
	for i := len(c.inFlight) - 1; i >= 0 && c.inFlight[i].endOffset == math.MaxInt64; i-- {
		c.inFlight[i].endOffset = c.socket.flushedBytes.Load()
	}
	for _, f := range batch {
		if c.isTracked(f) {
			c.inFlight = append(c.inFlight, inFlightFrame{f.getDigest(), math.MaxInt64})
		}
	}
}

// removeAcknowledgedFrames underestimates the acknowledged bytes during a write, by at most the size of that write.
func (c *connection) removeAcknowledgedFrames() {
	if len(c.inFlight) == 0 {
		return
	}
	acknowledgedBytes := c.socket.flushedBytes.Load()
	acknowledgedBytes -= c.socket.countUnacknowledgedBytes()
	c.inFlight = slices.DeleteFunc(c.inFlight, func(sent inFlightFrame) bool { return sent.endOffset <= acknowledgedBytes })
}
