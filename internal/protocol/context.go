// Package protocol defines what the roles of a node exchange. Each role is a state
// machine without goroutines, I/O or clock reads. Roles share no mutable memory:
// each has its own Context, and they communicate only through envelopes.
package protocol

import (
	"math"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// DefaultQueueBytes is the default of Parameters.QueueBytes.
const DefaultQueueBytes = 512 << 20

// LargeResultBytes is the size from which only the coordinator's own region sends a result unasked,
// while it is healthy.
const LargeResultBytes = 64 << 10

// MaxRangeReads bounds the outstanding state.ReadBatch requests that have ranges. A driver runs
// them all at once, and apart from the others.
const MaxRangeReads = 32

// Never is the time of a deadline that does not exist.
const Never = time.Duration(math.MaxInt64)

// Parameters holds the constants of a node that every role needs.
type Parameters struct {
	// Layout is the exception: in a Context it follows View.Layout, so a role must not keep its counts.
	Layout topology.Layout
	Self   topology.NodeID
	// RequestWindow is how long after its creation a write request may apply and its
	// result is kept. It is equal on all nodes and fixed at init.
	RequestWindow time.Duration
	// QueueBytes is the memory that the roles' queues divide among them.
	QueueBytes int
}

// The shares of Parameters.QueueBytes, in sixteenths.
const (
	HeldBatchShare   = 4 // Ordering: batches that execution has not queued.
	BacklogShare     = 4 // Execution: attempts that are not applied.
	LargeReadShare   = 2 // Execution: those among them that read large values.
	EarlyReportShare = 2 // Execution: reports for slots that it has not queued.
	AnswerShare      = 2 // Execution: reports and results of applied slots.
	EvaluatorShare   = 2

	// These are in addition to the sixteen.
	LocalReadShare   = 2 // Coordinator: reads that bypass the log. With their answers they may take twice as much.
	ReplicaReadShare = 1 // Execution: such reads.
	FreeBufferShare  = 1 // Network: buffers that await reuse.

	// PeakShare is the most that all roles hold. The backlog and the evaluator may exceed their shares by half.
	PeakShare = HeldBatchShare + (BacklogShare+LargeReadShare+EvaluatorShare)*3/2 + EarlyReportShare + AnswerShare + 2*LocalReadShare + ReplicaReadShare + FreeBufferShare
)

// IsExpired reports whether program, stamped with slot, is a write past its window.
func (p *Parameters) IsExpired(program *txn.Program, slot state.Slot) bool {
	return !program.ReadOnly && slot.GetEndTime() > program.ID.GetCreationTime()+p.RequestWindow
}

// GetQueueBytes returns the size of one of the shares.
func (p *Parameters) GetQueueBytes(share int) int { return p.QueueBytes / 16 * share }

// PartRunner calls runPart once with each index in [0, partCount), in any order or concurrently, and returns
// when all calls have. A role's outputs do not depend on that order. gain estimates how much longer the calls would have taken
// on one core. It is negative if the other cores were busy or stalled, and 0 if it is unknown.
type PartRunner func(partCount int, runPart func(index int)) (gain time.Duration)

func runPartsInOrder(partCount int, runPart func(index int)) time.Duration {
	for index := range partCount {
		runPart(index)
	}
	return 0
}

// Context is the environment of one role.
type Context struct {
	Parameters
	Region, Group int

	Now         time.Duration // Monotonic.
	ClusterTime time.Duration
	WallOffset  time.Duration // The wall clock minus the monotonic one, in RoleNetwork and RoleCoordinator.
	View        *View
	Counters    Counters
	RunParts    PartRunner

	output []Envelope
	wakeAt time.Duration
}

// NewContext returns a context at monotonic time now.
func NewContext(parameters Parameters, now time.Duration) *Context {
	layout := parameters.Layout
	return &Context{
		Parameters: parameters, Region: layout.GetRegion(parameters.Self), Group: layout.GetGroup(parameters.Self),
		Now: now, View: NewView(layout, parameters.Self), RunParts: runPartsInOrder, wakeAt: Never,
	}
}

// SetTime advances to monotonic time now, and derives cluster time from the View.
func (c *Context) SetTime(now time.Duration) {
	c.Now = max(c.Now, now)
	c.ClusterTime = c.Now + c.View.ClockOffset
}

// GetEndedSlot returns the highest slot that has ended.
func (c *Context) GetEndedSlot() state.Slot { return state.GetEndedSlot(c.ClusterTime) }

// GetGroupPeer returns the replica of this node's group in region.
func (c *Context) GetGroupPeer(region int) topology.NodeID { return c.Layout.GetNode(region, c.Group) }

// GetLocalReplica returns the replica of group in this node's region.
func (c *Context) GetLocalReplica(group int) topology.NodeID {
	return c.Layout.GetNode(c.Region, group)
}

// Post passes body to another role of this node, or to the driver.
func (c *Context) Post(to Role, body any) { c.Emit(Envelope{To: to, Peer: c.Self, Body: body}) }

// PostLazily is Post, but does not make that role run any sooner.
func (c *Context) PostLazily(to Role, body any) {
	c.Emit(Envelope{To: to, Peer: c.Self, Route: RouteLazy, Body: body})
}

// Send transmits message to a node, which may be this one.
func (c *Context) Send(to topology.NodeID, route Route, message wire.Message) {
	if to == c.Self {
		c.Post(GetHandler(message), message)
	} else {
		c.Emit(Envelope{To: RoleNetwork, Peer: to, Route: route, Body: message})
	}
}

// SendToGroupPeers calls Send for each other replica of this node's group.
func (c *Context) SendToGroupPeers(route Route, message wire.Message) {
	for region := range c.Layout.RegionCount {
		if region != c.Region {
			c.Send(c.GetGroupPeer(region), route, message)
		}
	}
}

// Broadcast transmits batch to every replica of group, on two routes.
func (c *Context) Broadcast(group int, batch *wire.Batch) {
	c.Emit(Envelope{To: RoleNetwork, Peer: c.GetLocalReplica(group), Route: RouteBroadcast, Body: batch})
}

// Emit adds envelope to the output.
func (c *Context) Emit(envelope Envelope) { c.output = append(c.output, envelope) }

// WakeAt requests a step no later than the monotonic time deadline.
func (c *Context) WakeAt(deadline time.Duration) { c.wakeAt = min(c.wakeAt, deadline) }

// WakeAtClusterTime requests a step when cluster time reaches deadline.
func (c *Context) WakeAtClusterTime(deadline time.Duration) {
	c.WakeAt(c.Now + deadline - c.ClusterTime)
}

// TakeOutput returns the envelopes and the earliest wake-up that were requested since
// the last call. The slice is valid until the role's next step.
func (c *Context) TakeOutput() (envelopes []Envelope, wakeAt time.Duration) {
	envelopes, wakeAt = c.output, c.wakeAt
	c.output, c.wakeAt = envelopes[:0], Never
	return envelopes, wakeAt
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
