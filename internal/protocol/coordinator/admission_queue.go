package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/txn"
)

// The backlog of a stall fills a window as an overload does, but it drains. So a call waits at a full
// window, for half of its timeout or Tuning.MaxAdmissionWait, and only while it can still finish. A long
// wait that expires shows an overload. The window then refuses its queue, and further calls at once, so
// that the calls that it admits have not waited.

const (
	// minOverloadWait is the least expired wait that shows an overload. A shorter one shows only a short timeout.
	minOverloadWait = 400 * time.Millisecond
	// overloadHold is how long a window stays overloaded after it was last full. Clients avoid a busy node for some 100 ms at a time.
	overloadHold = time.Second
	// Calls that cost more than maxSmallCallCost may use only half of the queues' memory.
	maxSmallCallCost = 4
)

// admissionQueue holds the calls that wait at one window, by ascending waitUntil.
type admissionQueue struct {
	calls           []*call
	cost            int // Of calls.
	overloadedUntil time.Duration
	isListed        bool // In waitingCalls.windows.
}

// waitingCalls describes the queues of all windows.
type waitingCalls struct {
	windows     []*window // Those with a waiting call.
	count, cost int
}

// admitCall admits, queues or refuses a new call.
func (c *Coordinator) admitCall(pending *call, isHedge bool) {
	kind, now := admissionNew, c.context.Now
	if isHedge {
		kind = admissionHedge
	}
	full, err := c.findRefusal(pending, kind)
	pending.waitUntil = now + min((pending.deadline-now)/2, c.tuning.MaxAdmissionWait)
	if full == nil || isHedge || pending.isBulk || !c.queueCall(pending, full) {
		c.completeAdmission(pending, err)
		return
	}
	c.context.Counters[protocol.CallsQueued]++
	// A client takes a call without an acknowledgement for a pause of this node, and would hedge all its calls.
	dueIn := pending.waitUntil - now + c.context.View.Headroom + c.context.View.GetDecisionDelay()
	c.answers.Stamps = append(c.answers.Stamps, txn.Stamp{Token: pending.token, ResultDueIn: dueIn})
}

// queueCall reports whether pending waits at full.
func (c *Coordinator) queueCall(pending *call, full *window) bool {
	waiting, queue, now := &c.admission.waiting, &full.queue, c.context.Now
	if !c.mayWait(pending, full) {
		if now < queue.overloadedUntil || now-pending.submittedAt >= minOverloadWait && !c.hasTimeToWait(pending) {
			queue.overloadedUntil = now + overloadHold
		}
		return false
	}
	maxBytes := c.context.GetQueueBytes(protocol.BacklogShare)
	if pending.cost > maxSmallCallCost {
		maxBytes /= 2
	}
	if (waiting.cost+pending.cost)*costUnitBytes > maxBytes {
		return false
	}
	if !queue.isListed {
		waiting.windows, queue.isListed = append(waiting.windows, full), true
	}
	index, _ := slices.BinarySearchFunc(queue.calls, pending.waitUntil+1, func(other *call, at time.Duration) int { return cmp.Compare(other.waitUntil, at) })
	queue.calls, queue.cost = slices.Insert(queue.calls, index, pending), queue.cost+pending.cost
	waiting.count, waiting.cost = waiting.count+1, waiting.cost+pending.cost
	c.context.WakeAt(min(pending.waitUntil, c.admission.adjustedAt+adjustInterval))
	return true
}

// mayWait reports whether pending has time to wait at full, and needs no overloaded window.
func (c *Coordinator) mayWait(pending *call, full *window) bool {
	isOverloaded := c.context.Now < full.queue.overloadedUntil
	c.admission.visitWindows(&pending.plan, func(w *window, _ bool) { isOverloaded = isOverloaded || c.context.Now < w.queue.overloadedUntil })
	return !isOverloaded && c.hasTimeToWait(pending)
}

// hasTimeToWait reports whether pending has not reached waitUntil, and can finish.
func (c *Coordinator) hasTimeToWait(pending *call) bool {
	return c.context.Now < pending.waitUntil && c.canFinish(pending)
}

// canFinish reports whether pending, if admitted now, is predicted to get its result before its deadline.
// A call that times out costs as much as one with a result, and leaves its client without an outcome.
// The delay of a group or partition is the age of its oldest backlog, which has drained while pending waited, so the two do not add up.
func (c *Coordinator) canFinish(pending *call) bool {
	var delay time.Duration
	for _, group := range pending.plan.Groups {
		delay = max(delay, c.getGroupDelay(group))
	}
	c.admission.visitWindows(&pending.plan, func(w *window, _ bool) { delay = max(delay, w.previousDelay) })
	return max(c.context.Now, pending.submittedAt+delay)+c.getUsualLatency()+c.tuning.QueueAllowance <= pending.deadline
}

// admitWaitingCalls serves every queue. A call that moves to another may add that to the list.
func (c *Coordinator) admitWaitingCalls() {
	waiting := &c.admission.waiting
	for index := 0; index < len(waiting.windows); index++ {
		c.serveQueue(waiting.windows[index])
	}
	waiting.windows = slices.DeleteFunc(waiting.windows, func(w *window) bool {
		w.queue.isListed = len(w.queue.calls) > 0
		return !w.queue.isListed
	})
}

// serveQueue removes the calls for which w has room, and those that may wait no longer.
func (c *Coordinator) serveQueue(w *window) {
	waiting, queue, now := &c.admission.waiting, &w.queue, c.context.Now
	for len(queue.calls) > 0 {
		pending := queue.calls[0]
		full, err := c.findRefusal(pending, admissionWaiting)
		mayWait := c.mayWait(pending, w)
		if !c.canStamp() {
			full, err = nil, errDisconnected
		} else if (w.inFlight >= w.limit || !mayWait) && (err == nil || full != nil) {
			full, err, w.hasRefused = w, w.refusal, true
		}
		if full == w && mayWait {
			c.context.WakeAt(min(pending.waitUntil, c.admission.adjustedAt+adjustInterval))
			return
		}
		queue.calls[0], queue.calls, queue.cost = nil, queue.calls[1:], queue.cost-pending.cost
		waiting.count, waiting.cost = waiting.count-1, waiting.cost-pending.cost
		if pending.admittedAt = now; full == nil || !c.queueCall(pending, full) {
			c.completeAdmission(pending, err)
		}
	}
}

// completeAdmission refuses pending with err, or admits it if err is nil.
func (c *Coordinator) completeAdmission(pending *call, err *txn.Error) {
	if c.recordAdmission(pending, err); err != nil {
		c.answers.Replies = append(c.answers.Replies, txn.Reply{Token: pending.token, Err: err})
		c.releaseCall(pending)
		return
	}
	c.context.Counters[protocol.CallsAdmitted]++
	c.callCount++
	if c.enqueueCall(pending); pending.hedge {
		c.addHedge(pending)
	}
}
