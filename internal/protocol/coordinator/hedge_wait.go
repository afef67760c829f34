package coordinator

import (
	"slices"
	"sort"
	"time"

	"github.com/forestamp/forestamp/internal/txn"
)

// A result is usually late because its decision or its execution is, and a second attempt would only queue behind
// the first. A hedge whose original is stamped therefore waits for the copy of that attempt's result, and costs the
// replicas nothing. It gets an attempt only if the original may have been excluded, or if no copy has come in time.

// getCopyTimeout exceeds the delay that a decision by three replicas adds to a result.
func (c *Coordinator) getCopyTimeout() time.Duration {
	return c.context.View.GetMaxRoundTrip()*3/2 + pullMargin
}

// awaitCopy queues pending, an admitted hedge without an attempt. It has no cost in the windows until it needs one.
func (c *Coordinator) awaitCopy(pending *call) {
	timeout := min(c.getCopyTimeout(), (pending.deadline-c.context.Now)/2)
	pending.awaitsCopy, pending.waitUntil = false, c.context.Now+timeout
	index := sort.Search(len(c.standby.waiting), func(i int) bool { return c.standby.waiting[i].waitUntil > pending.waitUntil })
	c.standby.waiting = slices.Insert(c.standby.waiting, index, pending)
	// A client takes a call without an acknowledgement for a pause of this node.
	c.answers.Stamps = append(c.answers.Stamps, txn.Stamp{Token: pending.token, ResultDueIn: timeout})
}

// pollWaitingHedges removes the hedges that have their copy, and stamps or refuses those that will get none.
func (c *Coordinator) pollWaitingHedges() {
	s := &c.standby
	for ; len(s.waiting) > 0; s.waiting[0], s.waiting = nil, s.waiting[1:] {
		pending := s.waiting[0]
		if !pending.done && c.context.Now < pending.waitUntil && !s.current.hasExclusion && !s.previous.hasExclusion {
			c.context.WakeAt(pending.waitUntil)
			return
		}
		if pending.queued = false; pending.done {
			c.releaseCall(pending)
		} else if _, err := c.findRefusal(pending, admissionHedge); err != nil {
			c.finishCall(pending, txn.Reply{Err: err})
		} else {
			pending.cost = getCost(&pending.plan)
			c.admission.addCall(pending)
			c.enqueueCall(pending)
		}
	}
}
