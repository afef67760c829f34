package coordinator

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/txn"
)

// The size of a request does not bound what it reads, and so neither its reports, its effects nor its
// result. The read allowances of the attempts do. The calls in flight share a fixed amount, and one
// that needs more than its share waits until it can reserve that.

const (
	// minReadAllowance is the share of a call however many are in flight.
	minReadAllowance = 16 << 10
	// Beyond maxWaitingCallCount, a call that needs a reservation is refused.
	maxWaitingCallCount     = 1024
	reservationPollInterval = 20 * time.Millisecond
	// resultShortageHold spans the time from one fetch of a dropped result to the next.
	resultShortageHold = 500 * time.Millisecond
)

// reservationQueue holds the calls that wait for a reservation, oldest first, after those whose callers
// hold memory for the result. They have no share of any window. One with an attempt that lacks its verdict
// may have had its effect, so it is never refused; pollBatch ends it at its deadline.
type reservationQueue struct {
	calls         []*call
	reservedBytes []int // Of the calls in flight, by group.
	// The calls are examined periodically, and after a call has arrived or a reservation has ended.
	pollTimer  protocol.Timer
	hasChanged bool
	// Until resultShortageUntil the driver is taken to drop large results, so the calls that would add to them wait.
	resultShortageUntil time.Duration
}

// getReadAllowance returns the allowance of an attempt that is stamped with stampedCount-1 others.
// Those get a quarter of the shared bytes, because a replica holds a slot in memory as a whole.
func (c *Coordinator) getReadAllowance(pending *call, stampedCount int) int {
	if pending.plan.Transfer != nil { // The mover bounds what its transfers read.
		return 0
	}
	inFlightCost, shareCount := 1, 1
	for _, group := range pending.plan.Groups {
		inFlightCost, shareCount = max(inFlightCost, c.admission.groups[group].inFlight), max(shareCount, c.getShareCount(group))
	}
	sharedBytes := getCoordinatorShare(c.context.GetQueueBytes(protocol.BacklogShare), shareCount)
	share := max(min(sharedBytes*pending.cost/inFlightCost, sharedBytes/4/stampedCount), getCost(&pending.plan)*costUnitBytes, minReadAllowance)
	expectedBytes := pending.reservedBytes
	if pending.plan.ReadOnly { // It stores nothing, so the window of responses suffices.
		expectedBytes = max(expectedBytes, pending.responseCost*costUnitBytes)
	}
	maxBytes := txn.MaxReadBytes
	if pending.plan.SumsReads() && pending.overAllowanceCount == 0 {
		maxBytes = divideReadLimit(len(pending.plan.Groups))
	}
	// The factor allows for values that have grown since their size was measured.
	return min(max(share, 2*expectedBytes), maxBytes)
}

// divideReadLimit returns the allowance with which groupCount groups together report no more than a request may read.
func divideReadLimit(groupCount int) int { return max(txn.MaxReadBytes/groupCount, minReadAllowance) }

// raiseSnapshotAllowance reports whether it has asked again for the parts of a snapshot read that are measurements. It does
// not if their sum already fails the read. A replica ends its scans at the allowance, so that rises in steps.
func (c *Coordinator) raiseSnapshotAllowance(r *localRead) bool {
	readBytes, measurementCount := 0, 0
	for i := range r.parts {
		if readBytes += r.parts[i].report.GetReadBytes(); r.parts[i].report.IsMeasurement() {
			measurementCount++
		}
	}
	if measurementCount == 0 || readBytes > txn.MaxReadBytes {
		return false
	}
	plan := &r.call.plan
	plan.ReadAllowance, r.waitUntil = min(max(2*plan.ReadAllowance, divideReadLimit(measurementCount)), txn.MaxReadBytes), c.context.Now+maxSnapshotWait
	for participant := range r.parts {
		if part := &r.parts[participant]; part.report.IsMeasurement() {
			*part = readPart{isExact: part.isExact, minSlot: part.minSlot}
			c.requestPart(r, participant, c.context.GetLocalReplica(plan.Groups[participant]), part.minSlot)
		}
	}
	return true
}

// awaitReservation takes a call whose latest attempt is excluded out of the windows, until it can
// reserve its neededBytes.
func (c *Coordinator) awaitReservation(pending *call) {
	queue := &c.admission.reservations
	if len(queue.calls) >= maxWaitingCallCount && !pending.hasResultMemory { // That memory bounds the number of those.
		if len(pending.attempts) == 0 {
			c.recordAdmission(pending, errResponsesOverloaded)
			c.finishCall(pending, txn.Reply{Err: errResponsesOverloaded})
		}
		return
	}
	c.admission.removeCall(pending, false)
	pending.cost, pending.queued = 0, true
	index := len(queue.calls)
	if pending.hasResultMemory { // The results of the calls ahead of it would find no memory, and be dropped too.
		index = 0
		for index < len(queue.calls) && queue.calls[index].hasResultMemory {
			index++
		}
	}
	queue.calls, queue.hasChanged = slices.Insert(queue.calls, index, pending), true
}

func (q *reservationQueue) setReservation(pending *call, byteCount int) {
	for _, group := range pending.plan.Groups {
		q.reservedBytes[group] += byteCount - pending.reservedBytes
	}
	pending.reservedBytes, q.hasChanged = byteCount, true
}

// releaseReads returns the call's reservation and its share of the window of responses.
func (a *admission) releaseReads(pending *call) {
	if pending.reservedBytes > 0 {
		a.reservations.setReservation(pending, 0)
	}
	a.responses.inFlight, pending.responseCost = a.responses.inFlight-pending.responseCost, 0
}

// grantReservations admits the waiting calls again while their groups have room.
func (c *Coordinator) grantReservations() {
	if queue := &c.admission.reservations; len(queue.calls) > 0 && (queue.pollTimer.Fire(c.context, reservationPollInterval) || queue.hasChanged) {
		queue.calls, queue.hasChanged = slices.DeleteFunc(queue.calls, c.readmitCall), false
	}
}

// isFullyReserved reports whether this node has used its part of the bytes that group can hold.
func (c *Coordinator) isFullyReserved(group int) bool {
	return c.admission.reservations.reservedBytes[group] >= c.context.GetQueueBytes(protocol.LargeReadShare)/c.getShareCount(group)
}

// readmitCall reports whether pending leaves the queue. Until its deadline it outlasts an overload,
// which its own burst may have caused, but not an outage.
func (c *Coordinator) readmitCall(pending *call) bool {
	if pending.done { // A result has arrived, or an open attempt has timed out.
		c.releaseCall(pending)
		return true
	}
	err := errResponsesOverloaded
	if c.context.Now < pending.deadline {
		wouldBeDropped := c.context.Now < c.admission.reservations.resultShortageUntil && pending.shape.count > 0 && !pending.hasResultMemory
		if wouldBeDropped || slices.ContainsFunc(pending.plan.Groups, c.isFullyReserved) {
			return false
		}
		if _, err = c.findRefusal(pending, admissionNew); err != nil && err.Code == txn.CodeOverloaded {
			return false
		}
	}
	if err != nil && len(pending.attempts) > 0 {
		return false
	}
	if pending.queued = false; err != nil {
		c.recordAdmission(pending, err)
		c.finishCall(pending, txn.Reply{Err: err})
		return true
	}
	c.admission.reservations.setReservation(pending, pending.neededBytes)
	if pending.admittedAt = c.context.Now; !pending.isBulk {
		pending.cost = getCost(&pending.plan)
	}
	c.recordAdmission(pending, nil)
	c.enqueueCall(pending)
	return true
}
