package health

import (
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
)

// On a shared machine, the CPU that handles packets can stall while the process runs. The frames from and to all peers then
// wait outside the process. A busy node notices that from the send times of the frames that it has. See journal/decision-tail.md.

const (
	// From minWatermarkFrameCount frames per watermarkWindow, a gap of minInputGap is unlikely to be chance.
	watermarkWindow        = 100 * time.Millisecond
	minWatermarkFrameCount = 200
	minInputGap            = 10 * time.Millisecond
	// After maxInputGap the peers are gone, and ordering must not wait for them at every slot.
	maxInputGap = time.Second
	// stallProneHold is how long after such a gap the machine is expected to stall again.
	stallProneHold = 5 * time.Second
)

// inputWatermark computes protocol.InputWatermark.
type inputWatermark struct {
	// dueAt is the latest time at which a received frame would have arrived without a queue. Windows are
	// in that time, so that a stall does not lower their frame counts.
	dueAt, windowStart time.Duration
	frameCount         int
	isBusy             bool
	stallProneUntil    time.Duration
	posted             protocol.InputWatermark
}

// AdvanceWatermark records a frame that from sent at cluster time sendTime. It returns how much later than the frames
// of other peers it has arrived, which is the part of its delay that no stall of this machine explains, or 0 if that is unknown.
func (m *Monitor) AdvanceWatermark(from topology.NodeID, sendTime time.Duration) (senderDelay time.Duration) {
	c, w, peer := m.context, &m.watermark, m.findNeighbor(from)
	if peer == nil || sendTime == 0 || !m.isActive(peer) {
		return 0
	}
	usualDelay := m.delays[c.Layout.GetRegion(from)].delay
	if c.Layout.GetRegion(from) == c.Region {
		roundTrip, _ := m.clock.GetRoundTrip(from)
		usualDelay = roundTrip / 2
	}
	dueAt := c.Now - max(c.ClusterTime-sendTime-usualDelay, 0)
	if w.isBusy && c.Now-w.dueAt >= minInputGap {
		w.stallProneUntil = c.Now + stallProneHold
	}
	w.dueAt, w.frameCount = max(w.dueAt, dueAt), w.frameCount+1
	if elapsed := w.dueAt - w.windowStart; elapsed >= watermarkWindow {
		w.isBusy = int(elapsed/(watermarkWindow/minWatermarkFrameCount)) <= w.frameCount
		w.windowStart, w.frameCount = w.dueAt, 0
	}
	if w.posted == 0 {
		return 0
	}
	return max(time.Duration(w.posted)-dueAt, 0) // The sockets of one step are read in any order.
}

// GetInputLag returns the age of the watermark of the previous step. It is valid if AdvanceWatermark has returned a delay.
func (m *Monitor) GetInputLag() time.Duration {
	return m.context.Now - time.Duration(m.watermark.posted)
}

// IsStallProne reports whether this node is busy, and its process or its network interface has recently stalled.
func (m *Monitor) IsStallProne() bool {
	return m.watermark.isBusy && m.context.Now < m.watermark.stallProneUntil
}

// postWatermark passes a new watermark to ordering.
func (m *Monitor) postWatermark() {
	w, watermark := &m.watermark, protocol.InputWatermark(0)
	if w.isBusy = w.isBusy && m.context.Now-w.dueAt < maxInputGap; w.isBusy {
		watermark = protocol.InputWatermark(w.dueAt)
	}
	if watermark != w.posted {
		w.posted = watermark
		m.context.PostLazily(protocol.RoleOrdering, watermark)
	}
}
