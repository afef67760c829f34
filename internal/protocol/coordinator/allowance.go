package coordinator

import (
	"math"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/txn"
)

// The size of a request does not bound what it reads, and so neither its reports, its effects nor its
// result. The read allowances of the attempts do. The calls in flight share a fixed amount, and one
// that needs more than its share waits until it can reserve that in the window of large responses.

const (
	// minReadAllowance is the share of a call however many are in flight.
	minReadAllowance = 16 << 10
	// Beyond maxWaitingCallCount, a call that needs a reservation is refused.
	maxWaitingCallCount     = 1024
	reservationPollInterval = 20 * time.Millisecond
)

// reservationQueue holds the calls that wait for a reservation, oldest first. They have no attempt
// that can take effect, and no share of any window.
type reservationQueue struct {
	calls []*call
	// The calls are examined periodically, and as soon as the reservations fall below reservedCost.
	pollTimer    protocol.Timer
	reservedCost int
}

// getSharedReadBytes returns the bytes that the calls in flight to one group share. It also bounds
// the sum of the reservations.
func getSharedReadBytes(context *protocol.Context) int {
	return getCoordinatorShare(context, context.GetQueueBytes(protocol.BacklogShare))
}

// getReadAllowance returns the allowance of an attempt that is stamped with stampedCount-1 others.
// Those get a quarter of the shared bytes, because a replica holds a slot in memory as a whole.
func (c *Coordinator) getReadAllowance(pending *call, stampedCount int) int {
	inFlightCost := 1
	for _, group := range pending.plan.Groups {
		inFlightCost = max(inFlightCost, c.admission.groups[group].inFlight)
	}
	sharedBytes := getSharedReadBytes(c.context)
	share := max(min(sharedBytes*pending.cost/inFlightCost, sharedBytes/4/stampedCount), getCost(&pending.plan)*costUnitBytes, minReadAllowance)
	// The factor allows for values that have grown since their size was measured.
	return min(max(share, 2*pending.responseCost*costUnitBytes), txn.MaxReadBytes)
}

// awaitReservation takes a call whose attempts are all excluded out of the windows, until it can
// reserve its neededBytes.
func (c *Coordinator) awaitReservation(pending *call) {
	queue := &c.admission.reservations
	if len(queue.calls) >= maxWaitingCallCount {
		c.recordAdmission(pending, errResponsesOverloaded)
		c.finishCall(pending, txn.Reply{Err: errResponsesOverloaded})
		return
	}
	c.admission.removeCall(pending, false)
	pending.cost, pending.responseCost, pending.queued = 0, 0, true
	queue.calls, queue.reservedCost = append(queue.calls, pending), math.MaxInt
}

// grantReservations admits the waiting calls again while the window has room.
func (c *Coordinator) grantReservations() {
	queue, w, now := &c.admission.reservations, &c.admission.responses, c.context.Now
	if len(queue.calls) == 0 {
		return
	}
	if queue.pollTimer.Fire(c.context, reservationPollInterval) || w.inFlight < min(w.limit, queue.reservedCost) {
		queue.calls = slices.DeleteFunc(queue.calls, func(pending *call) bool {
			return (w.inFlight < w.limit || now >= pending.deadline) && c.readmitCall(pending)
		})
	}
	queue.reservedCost = w.inFlight
}

// readmitCall reports whether pending leaves the queue. Until its deadline it outlasts an overload,
// which its own burst may have caused, but not an outage.
func (c *Coordinator) readmitCall(pending *call) bool {
	if pending.done { // A copy of its result has arrived.
		c.releaseCall(pending)
		return true
	}
	err := errResponsesOverloaded
	if c.context.Now < pending.deadline {
		if err = c.findRefusal(pending, false); err != nil && (err.Code == txn.CodeOverloaded || err == errPartitionBlocked && c.admission.outage.stalledGroups == nil) {
			return false
		}
	}
	if pending.queued = false; err != nil {
		c.recordAdmission(pending, err)
		c.finishCall(pending, txn.Reply{Err: err})
		return true
	}
	if pending.responseCost, pending.admittedAt = 1+pending.neededBytes/costUnitBytes, c.context.Now; !pending.isBulk {
		pending.cost = getCost(&pending.plan)
	}
	c.recordAdmission(pending, nil)
	c.enqueueCall(pending)
	return true
}
