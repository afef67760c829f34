package protocol

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// maxWatermarkTimeout bounds the delay that any coordinator can cause.
const maxWatermarkTimeout = 100 * time.Millisecond

// watermark is the last wire.Watermark of a busy coordinator.
type watermark struct {
	coordinator         topology.NodeID
	slot                state.Slot
	timeout, receivedAt time.Duration
}

// AddWatermark records that a coordinator has sent all its attempts up to a slot.
func (c *Context) AddWatermark(message *wire.Watermark) {
	latest := watermark{message.Coordinator, message.Slot, min(message.Timeout, maxWatermarkTimeout), c.Now}
	if index := slices.IndexFunc(c.watermarks, func(w watermark) bool { return w.coordinator == latest.coordinator }); index < 0 {
		c.watermarks = append(c.watermarks, latest)
	} else if latest.slot >= c.watermarks[index].slot {
		c.watermarks[index] = latest
	}
}

// GetClosableSlot returns the highest slot that this replica may close by its
// clock. It stays behind the watermark of a coordinator whose frames are merely
// delayed, so stamps need no margin for the worst jitter. A coordinator that is
// silent or behind for its timeout no longer counts.
func (c *Context) GetClosableSlot() state.Slot {
	closingTime := c.ClusterTime - c.Peers.CloseDelay
	closable := state.GetEndedSlot(closingTime)
	c.watermarks = slices.DeleteFunc(c.watermarks, func(w watermark) bool {
		if c.Now-w.receivedAt >= w.timeout || closingTime-w.slot.GetEndTime() > w.timeout+state.SlotWidth {
			return true
		}
		closable = min(closable, w.slot)
		return false
	})
	return closable
}
