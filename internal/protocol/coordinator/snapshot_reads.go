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
	errNoLocalReplica = newRefusal(txn.CodeUnavailable, "no replica in the node's region serves a shard of the read, which is local_only", unavailableRetryAfter)
	errPositionAhead  = newRefusal(txn.CodeUnavailable, "the node's cluster time has not reached min_position yet", unavailableRetryAfter)
)

// startSnapshotRead asks each local replica for its latest state.
func (c *Coordinator) startSnapshotRead(r *localRead) {
	context, plan := c.context, &r.call.plan
	r.phase, r.minSlot, r.waitUntil = phaseSnapshot, max(state.Slot(plan.Snapshot.MinPosition.GetSlot()), 1), context.Now+maxSnapshotWait
	if plan.Snapshot.MaxStaleness > 0 {
		r.minSlot = max(r.minSlot, state.GetEndedSlot(r.arrivalTime-plan.Snapshot.MaxStaleness+state.SlotWidth-1))
	}
	slotWait := min(max(r.minSlot.GetEndTime()+context.View.GetDecisionDelay()-context.ClusterTime, 0), maxSnapshotWait)
	c.acknowledgeRead(r, slotWait+snapshotDueIn)
	for participant, group := range plan.Groups {
		c.requestPart(r, participant, context.GetLocalReplica(group), r.minSlot)
	}
}

// repeatSnapshotParts follows reports without a slot in common. A replica that has yet to deliver the requested slot reads
// exactly there, so each round aims further ahead.
func (c *Coordinator) repeatSnapshotParts(r *localRead, first, last state.Slot) {
	const maxLeadShift = 5
	if c.context.Now >= r.waitUntil {
		c.abandonSnapshot(r, last)
		return
	}
	target := first
	for i := 0; r.roundCount > 0 && i < len(r.parts); i++ {
		target = max(target, r.parts[i].last+1<<min(r.roundCount, maxLeadShift))
	}
	r.roundCount++
	for participant, group := range r.call.plan.Groups {
		if r.parts[participant].last < target {
			c.requestPart(r, participant, c.context.GetLocalReplica(group), target)
		}
	}
}

func (c *Coordinator) pollSnapshotRead(r *localRead) {
	for i := range r.parts {
		if part := &r.parts[i]; part.isRequested && (c.context.View.Health[part.replica] >= wire.Inactive || c.context.Now >= r.waitUntil+replicaQueueTimeout) {
			c.abandonSnapshot(r, 0)
			return
		}
	}
}

// abandonSnapshot makes r a strict read, unless it is LocalOnly. The region could have read at slot, unless that is 0.
func (c *Coordinator) abandonSnapshot(r *localRead, slot state.Slot) {
	snapshot := r.call.plan.Snapshot
	switch refusal := c.findStampRefusal(); {
	case !snapshot.LocalOnly && refusal != nil:
		c.refuseLocalRead(r, refusal)
	case !snapshot.LocalOnly:
		clear(r.parts)
		c.assignReadID(r)
		c.startStrictRead(r)
	case slot == 0:
		c.refuseLocalRead(r, errNoLocalReplica)
	default:
		c.finishLocalRead(r, txn.Reply{Err: newTooStaleError(max(r.arrivalTime-slot.GetEndTime(), 0))})
	}
}

func newTooStaleError(staleness time.Duration) *txn.Error {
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
