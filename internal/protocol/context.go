// Package protocol holds what the state machines of one node share: the time,
// the view of the peers, the outgoing messages and the event counters.
package protocol

import (
	"math"
	"time"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// MaxQueueBytes is the default and the upper bound of Context.QueueBytes. It also
// keeps the attempts of one slot below the 2^20 that a version can number.
const MaxQueueBytes = 512 << 20

// Context is the environment of a node's state machines.
type Context struct {
	Layout        topology.Layout
	Self          topology.NodeID
	Region, Group int
	RequestWindow time.Duration
	// QueueBytes is the memory that the state machines' queues divide among them.
	QueueBytes int

	Now          time.Duration // Monotonic.
	ClusterTime  time.Duration
	Synchronized bool
	// Saturated is set while the node receives work faster than it executes it.
	// Optional work, which would add to the load, waits until it clears.
	Saturated bool

	Peers    Peers
	Outbox   Outbox
	Counters Counters

	wakeAt     time.Duration
	watermarks []watermark
}

// NewContext returns the context of the node self at monotonic time now.
func NewContext(layout topology.Layout, self topology.NodeID, requestWindow, now time.Duration) *Context {
	c := &Context{
		Layout: layout, Self: self, Region: layout.GetRegion(self), Group: layout.GetGroup(self),
		RequestWindow: requestWindow, QueueBytes: MaxQueueBytes, Now: now, wakeAt: math.MaxInt64,
	}
	c.Peers.initTables(c)
	c.Outbox.initBuffers(c)
	return c
}

// GetEndedSlot returns the highest slot that has ended.
func (c *Context) GetEndedSlot() state.Slot { return state.GetEndedSlot(c.ClusterTime) }

// GetGroupPeer returns the replica of this node's group in region.
func (c *Context) GetGroupPeer(region int) topology.NodeID { return c.Layout.GetNode(region, c.Group) }

// GetLocalReplica returns the replica of group in this node's region.
func (c *Context) GetLocalReplica(group int) topology.NodeID {
	return c.Layout.GetNode(c.Region, group)
}

// WakeAt requests a flush no later than the monotonic time deadline.
func (c *Context) WakeAt(deadline time.Duration) { c.wakeAt = min(c.wakeAt, deadline) }

// WakeAtSlotEnd requests a flush when slot ends, or the current slot if later.
func (c *Context) WakeAtSlotEnd(slot state.Slot) {
	// Cluster time may be slewing, so a wake-up exactly on time could be early.
	const slewAllowance = 50 * time.Microsecond
	c.WakeAt(c.Now + max(slot, c.GetEndedSlot()+1).GetEndTime() - c.ClusterTime + slewAllowance)
}

// TakeWakeTime returns the earliest requested wake-up and clears the requests.
func (c *Context) TakeWakeTime() time.Duration {
	wakeAt := c.wakeAt
	c.wakeAt = math.MaxInt64
	return wakeAt
}

// Timer fires at most once per interval.
type Timer struct {
	firedAt time.Duration
	fired   bool
}

// Fire reports whether interval has passed since it last returned true, and
// requests a wake-up for the next time.
func (t *Timer) Fire(c *Context, interval time.Duration) bool {
	due := !t.fired || c.Now-t.firedAt >= interval
	if due {
		t.firedAt, t.fired = c.Now, true
	}
	c.WakeAt(t.firedAt + interval)
	return due
}
