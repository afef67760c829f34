package protocol

import (
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// Role names the receiver of an Envelope.
type Role uint8

// The roles of a node, and its driver, which performs all I/O.
const (
	RoleNetwork Role = iota
	RoleCoordinator
	RoleOrdering
	RoleExecution
	RoleEvaluator
	RoleDriver

	RoleCount = int(RoleDriver)
)

func (r Role) String() string {
	return [...]string{"network", "coordinator", "ordering", "execution", "evaluator", "driver"}[r]
}

// Route says how soon, and on which path, an Envelope travels.
type Route uint8

const (
	// RoutePaced leaves as soon as the pacing of frames to the next hop allows.
	RoutePaced Route = iota
	// RouteUrgent leaves at once.
	RouteUrgent
	// RouteLazy waits some milliseconds for another frame. Between the roles of a node,
	// it waits for the receiver's next step.
	RouteLazy
	// RouteBulk is for catch-up data and bulk batches, which must not delay other frames.
	RouteBulk
	// RouteBroadcast reaches every replica of the group of Envelope.Peer.
	RouteBroadcast
)

// Envelope is an input or output of a role. Envelopes from one role to another
// arrive in order. The sender never modifies Body again, except where noted.
type Envelope struct {
	To    Role
	Route Route
	// Size is positive for a message from another node, which a driver may drop to
	// bound a role's queue. It estimates the memory.
	Size int32
	// Peer is the sender of Body or, if that is a wire.Message for RoleNetwork, its
	// receiver.
	Peer topology.NodeID
	// Body is a wire.Message, a pointer to a request of package state, or one of the
	// types below. The driver completes a storage request by returning it to its role.
	Body any
}

// GetHandler returns the role that handles a message from another node.
func GetHandler(message wire.Message) Role {
	switch message := message.(type) {
	case *wire.Batch, *wire.Consensus, *wire.Announcement, *wire.State, *wire.ResendRequest, *wire.BodyRequest, *wire.BoundRequest:
		return RoleOrdering
	case *wire.Results, *wire.LateNotice, *wire.BulkAck, *wire.ReadBound, *wire.ReadAnswers:
		return RoleCoordinator
	case *wire.RecordRequest:
		return RoleDriver
	case *wire.Records:
		if message.IsForLog {
			return RoleOrdering
		}
	case *wire.Dependencies:
		return RoleEvaluator
	case *wire.Reports:
		if message.Route == wire.RouteEvaluator {
			return RoleEvaluator
		}
	}
	return RoleExecution
}

// LargeBatchBytes is the size of its data from which any batch crosses regions as RouteBulk.
const LargeBatchBytes = 256 << 10

// Frame is an encoded wire.Frame, between RoleNetwork and the driver. The network may
// lose, delay, reorder or duplicate it. One that RoleNetwork emits is valid, with its Data,
// until that role's next step.
type Frame struct {
	Data []byte
	// ReceivedAt is the monotonic time at which the driver read it. Delayed is set if
	// the process had not read its sockets for some milliseconds before.
	ReceivedAt time.Duration
	Delayed    bool
}

// Stall, from the driver to RoleNetwork, is how long the process has just not run, although it had work.
type Stall time.Duration

// Calls, for RoleCoordinator, starts calls. Each gets exactly one reply.
type Calls []txn.Call

// LowOnSpace, from the driver to RoleNetwork, states whether the disk is full or nearly so.
type LowOnSpace bool

// DeletionRate, from the driver to RoleNetwork, is that of the node's disk.
type DeletionRate wire.DeletionRate

// Draining, for RoleCoordinator, selects whether new calls are refused.
type Draining bool

// MemoryShortage, for RoleCoordinator, is how many bytes a call waits for, of the memory that admitted calls hold in the driver.
type MemoryShortage int

// Stopping, for RoleNetwork, announces that the process will stop after node.Status.WarmUpTime.
type Stopping struct{}

// Answers goes from RoleCoordinator to the driver, and is valid until that role's
// next step.
type Answers struct {
	Stamps  []txn.Stamp
	Replies []txn.Reply
}

// Delivery, from RoleOrdering to RoleExecution, ends a run of slots of which only the
// last may hold batches. No batch but those listed can be in these slots.
type Delivery struct {
	Slot    state.Slot
	Batches []Candidate // By ascending ID.
	// Next is the next slot that will be delivered, as far as is known.
	Next         state.Slot
	FastPath     bool
	SyncDuration time.Duration // Of the latest log write.
	PostedAt     time.Duration // Monotonic.
}

// Candidate is a batch that is in its slot or, if Undecided, may be. A Decision then
// follows.
type Candidate struct {
	Batch     *wire.Batch
	Undecided bool
}

// Decision, from RoleOrdering to RoleExecution, ends the doubt about a Candidate.
type Decision struct {
	Batch    *wire.Batch
	Included bool
}

// UnlistedBatch, from RoleOrdering to RoleExecution, is a batch of a delivered slot
// that its Delivery may not have listed.
type UnlistedBatch struct{ Batch *wire.Batch }

// LogFloor, from RoleOrdering to RoleExecution, is the slot up to which the vote log has replaced ballots and batches
// by records. Earlier deliveries up to it are withdrawn, and later ones follow it, so execution needs a peer's records.
type LogFloor state.Slot

// UndecidedSlot, from RoleOrdering to RoleNetwork, is the next slot that has a batch or closes when idle.
type UndecidedSlot state.Slot

// InputWatermark, from RoleNetwork to RoleOrdering, is the monotonic time up to which the frames that were due at this node
// have arrived, or 0 if it receives too few to know that. It holds until the next one.
type InputWatermark time.Duration

// Prefetch, from RoleOrdering to the driver, lists keys that execution will read once
// their slot is decided.
type Prefetch struct{ Keys []string }

// ArrivedWrites, from RoleOrdering to RoleExecution, lists the partitions that new batches may write.
type ArrivedWrites []ArrivedWrite

// ArrivedWrite is an element of ArrivedWrites.
type ArrivedWrite struct {
	Partition uint64
	Slot      state.Slot
}

// SyncRequest, from RoleOrdering to RoleExecution, asks that the store make its writes
// durable as soon as its wire.Progress has reached both slots.
type SyncRequest struct{ Applied, Resolved state.Slot }

// MajorityDurable, from RoleOrdering to RoleNetwork, is that field of the group's wire.GroupStatus.
type MajorityDurable state.Slot

// NonVoters, from RoleOrdering to RoleNetwork, is the bit set of the regions whose replica of the group
// is active, but casts no ballot in time. It holds until the next one.
type NonVoters uint8

// DurableSlot, from the driver to RoleExecution, reports that the store would recover
// to at least this applied slot.
type DurableSlot state.Slot

// SendBacklog, from the driver to RoleExecution, is by region the size of the frames that wait for the
// slowest connection that is not stalled. It holds until the next one.
type SendBacklog [topology.MaxRegionCount]int

// Progress goes from RoleExecution to RoleNetwork and RoleOrdering.
type Progress struct {
	wire.Progress
	// AwaitedSince is the Delivery.PostedAt of the awaited slot, or 0 if ordering has not delivered it.
	AwaitedSince time.Duration
	// Recorded is the highest slot that came from a peer's records, with all below it.
	Recorded state.Slot
	// Synced is the latest DurableSlot.
	Synced state.Slot
	// StateSlot is 0, or a slot of group 0 whose cluster state, or a later one, has been posted as a CommittedState.
	StateSlot state.Slot
}

// Congestion, from RoleExecution to RoleNetwork, lists this replica's overdue partitions.
type Congestion wire.Congestion

// CommittedState, from RoleExecution in group 0 to RoleNetwork, is a value of the row cluster.StateKey.
type CommittedState []byte

// CutRequest, from the driver to RoleExecution, asks that a later state.WriteBatch end
// exactly at the slot, with Cut set.
type CutRequest state.Slot

// CutAnswer answers a CutRequest. One without Err may be followed by one with it, in
// place of the batch.
type CutAnswer struct {
	Slot state.Slot
	Err  error
}

// ContradictedRegions, from the driver to RoleExecution and on to RoleOrdering, is the bit set of the group's replicas whose data a majority
// contradicts. They supply records and snapshots only while no other peer is active.
type ContradictedRegions uint8

// SnapshotInterruption, from the driver to RoleExecution, reports that no transfer runs although a
// copy may be incomplete: that of a SnapshotRequest has failed, or an earlier process has left one.
type SnapshotInterruption struct {
	LacksSpace bool // The copy does not fit on the disk, or may not replace the store.
}

// SnapshotRequest, from RoleExecution to the driver, lists the peers that are ahead,
// nearest first, when none of them retains the records that this replica needs. The driver
// copies their store (entries, retained records and applied slot) while the node keeps running,
// then discards the node, finishes its outstanding log write, replaces the store if the copy is
// ahead, and creates a new node on the same log. Otherwise it sends a SnapshotInterruption. If the copy
// needs the space of a store that is within View.GetRedundantSlot, the driver discards that
// store and creates a new node, which repeats the request.
type SnapshotRequest struct{ Sources []topology.NodeID }
