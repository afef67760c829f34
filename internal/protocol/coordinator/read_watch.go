package coordinator

import (
	"cmp"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
)

// The check of an optimistic read ends after about a round trip, and an attempt that started then would end after more than two. So the
// choice of the log is made in the first half: the local replicas report the writes that arrive, and one that may have missed those
// because of a stall counts as a conflict. These rules only select the log earlier. None lets a read be answered.

// echoTimeout exceeds the pacing of two frames within a region.
const echoTimeout = 25 * time.Millisecond

// readWatch is what the coordinator knows of the writes that could fail the check of a read.
type readWatch struct {
	// conflictSlot is 0, or the lowest slot for which one has arrived.
	conflictSlot, expectedBound state.Slot
	// At echoAt, the replicas should have received those up to the bound.
	echoAt time.Duration
}

// handleConflict follows the arrival of a write for slot, which is 0 if the replica has not named one.
func (c *Coordinator) handleConflict(r *localRead, slot state.Slot) {
	if r.phase == phaseFirst {
		r.watch.expectedBound = c.estimateBound()
	}
	if r.watch.conflictSlot = min(cmp.Or(r.watch.conflictSlot, slot), slot); slot <= r.watch.expectedBound {
		c.logRead(r)
	}
}

// estimateBound returns a slot that a bound which is requested now rarely exceeds.
func (c *Coordinator) estimateBound() state.Slot {
	return state.GetEndedSlot(c.context.ClusterTime + c.context.View.EstimateBoundDelay())
}

// startWatch follows the request of the bounds of r, and may log it.
func (c *Coordinator) startWatch(r *localRead) {
	context := c.context
	r.watch.expectedBound, r.watch.echoAt = c.estimateBound(), context.Now
	if len(context.View.NearestRegions) > 0 { // The usual bound is the vote of that region.
		r.watch.echoAt += context.View.RoundTrips[context.View.NearestRegions[0]] / 2
	}
	for participant := range r.parts {
		r.parts[participant].hedgeAt = protocol.Never
	}
	if r.watch.conflictSlot != 0 {
		c.handleConflict(r, r.watch.conflictSlot)
	}
}

// pollWatch asks the local replica of a participant for an echo once that is due, and reports whether the echo is overdue.
// The replica has sent the conflicts that it knows before the echo.
func (c *Coordinator) pollWatch(r *localRead, participant int) (isOverdue bool) {
	context, part, group := c.context, &r.parts[participant], r.call.plan.Groups[participant]
	limit := &c.localReads.limits[group]
	if context.Now < r.watch.echoAt || limit.echoedTime >= r.watch.echoAt {
		return false
	}
	if limit.echoRequestedAt < r.watch.echoAt {
		limit.echoRequestedAt = context.Now
		context.Send(context.GetLocalReplica(group), protocol.RoutePaced, &wire.ReadRequests{SentAt: context.Now})
	}
	part.hedgeAt = min(part.hedgeAt, context.Now+echoTimeout)
	return context.Now >= part.hedgeAt
}
