package coordinator

import (
	"fmt"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// maxSnapshotWait is how long a snapshot read waits for its slot. It spans the period at which idle slots close, and a decision.
	maxSnapshotWait = 250 * time.Millisecond
	// snapshotDueIn is the usual bound of its latency.
	snapshotDueIn = 10 * time.Millisecond
)

var (
	errNoLocalReplica   = newRefusal(txn.CodeUnavailable, "no replica in the node's region serves a shard of the read, which is local_only", unavailableRetryAfter)
	errStalenessUnknown = &txn.Error{Code: txn.CodeTooStale, Message: "no majority of the wall clocks confirms cluster time, so the node cannot tell whether max_staleness_ms is met; check the nodes' clocks"}
	errPositionAhead    = newRefusal(txn.CodeUnavailable, "the node's cluster time has not reached min_position yet", unavailableRetryAfter)
)

// startSnapshotRead asks each local replica for its latest state.
func (c *Coordinator) startSnapshotRead(r *localRead) {
	context, plan := c.context, &r.call.plan
	r.phase, r.minSlot, r.waitUntil = phaseSnapshot, max(state.Slot(plan.Snapshot.MinPosition.GetSlot()), 1), context.Now+maxSnapshotWait
	if !wire.HasReadIDAbove(wire.AttemptID(plan.Snapshot.MinPosition.GetAttemptID())) {
		r.minSlot++
	}
	if plan.TestsCommitTime() { // "Before T" would hold at an earlier slot long after T.
		r.minSlot = max(r.minSlot, state.GetEndedSlot(r.arrivalTime)+1)
	}
	if plan.Snapshot.MaxStaleness > 0 {
		if context.IsTimeDisputed() {
			c.abandonSnapshot(r, errStalenessUnknown)
			return
		}
		r.minSlot = max(r.minSlot, state.GetEndedSlot(r.arrivalTime-plan.Snapshot.MaxStaleness+state.SlotWidth-1))
	}
	slotWait := min(max(r.minSlot.GetEndTime()+context.View.GetDecisionDelay()-context.ClusterTime, 0), maxSnapshotWait)
	if c.acknowledgeRead(r, slotWait+snapshotDueIn); plan.SumsReads() {
		plan.ReadAllowance = divideReadLimit(len(plan.Groups))
	}
	for participant, group := range plan.Groups {
		c.requestPart(r, participant, context.GetLocalReplica(group), r.minSlot)
	}
}

// repeatSnapshotParts follows reports without a slot in common. A replica that has yet to deliver the requested slot reads
// exactly there, so each round aims further ahead. If one has stopped, the others return to its slot.
func (c *Coordinator) repeatSnapshotParts(r *localRead, first, last state.Slot) {
	const maxLeadShift = 5
	if c.context.Now >= r.waitUntil {
		c.abandonSnapshot(r, r.newTooStaleError(last))
		return
	}
	isOverdue := r.arrivalTime-last.GetEndTime() > c.context.View.GetDecisionDelay()+maxSnapshotWait
	if isOverdue && r.roundCount == 0 && last >= r.minSlot && c.context.View.GetActiveVersion() >= wire.Version6 {
		r.roundCount++
		for participant, group := range r.call.plan.Groups {
			if part := &r.parts[participant]; part.first > last {
				part.isExact = true
				c.requestPart(r, participant, c.context.GetLocalReplica(group), last)
			}
		}
		return
	}
	target := first
	for i := 0; r.roundCount > 0 && i < len(r.parts); i++ {
		target = max(target, r.parts[i].last+1<<min(r.roundCount, maxLeadShift))
	}
	r.roundCount++
	for participant, group := range r.call.plan.Groups {
		if part := &r.parts[participant]; part.last < target {
			part.isExact = false
			c.requestPart(r, participant, c.context.GetLocalReplica(group), target)
		}
	}
}

func (c *Coordinator) pollSnapshotRead(r *localRead) {
	for i := range r.parts {
		if part := &r.parts[i]; part.isRequested && (c.context.View.Health[part.replica] >= wire.Inactive || c.context.Now >= r.waitUntil+replicaQueueTimeout) {
			c.abandonSnapshot(r, errNoLocalReplica)
			return
		}
	}
}

// abandonSnapshot makes r a strict read, or ends it with localErr if it is LocalOnly.
func (c *Coordinator) abandonSnapshot(r *localRead, localErr *txn.Error) {
	snapshot := r.call.plan.Snapshot
	switch refusal := c.findStampRefusal(); {
	case !snapshot.LocalOnly && refusal != nil:
		c.refuseLocalRead(r, refusal)
	case !snapshot.LocalOnly:
		clear(r.parts)
		c.assignReadID(r)
		c.startStrictRead(r)
	case localErr.Code == txn.CodeTooStale:
		c.finishLocalRead(r, txn.Reply{Err: localErr})
	default:
		c.refuseLocalRead(r, localErr)
	}
}

// newTooStaleError returns the error of a read whose region could have read at slot, unless that is 0.
func (r *localRead) newTooStaleError(slot state.Slot) *txn.Error {
	if slot == 0 {
		return errNoLocalReplica
	}
	staleness := max(r.arrivalTime-slot.GetEndTime(), 0)
	return &txn.Error{
		Code: txn.CodeTooStale, Staleness: staleness,
		Message: fmt.Sprintf("the state of the region is %v old, and does not meet the bounds of the snapshot", staleness.Round(time.Millisecond)),
	}
}

// findPositionRefusal returns an error if result, of a logged read, lacks the minimum position of its snapshot.
func findPositionRefusal(plan *txn.Plan, result *txn.Result) *txn.Error {
	if plan.Snapshot == nil || result.Position.Compare(plan.Snapshot.MinPosition) >= 0 {
		return nil
	}
	// The node that gave the position may have a clock that leads this one, so a retry passes it.
	if time.Duration(plan.Snapshot.MinPosition.GetSlot()-result.Position.GetSlot())*txn.SlotWidth <= 2*protocol.MaxClockLead {
		return errPositionAhead
	}
	return &txn.Error{
		Code:    txn.CodeTooStale,
		Message: fmt.Sprintf("min_position %v is above the position %v of a strict read; it may be that of another cluster", plan.Snapshot.MinPosition, result.Position),
	}
}
