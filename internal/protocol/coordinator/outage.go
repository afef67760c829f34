package coordinator

import (
	"slices"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/txn"
)

// An attempt that waits for a failed group stays in the memory of its other groups for the whole outage,
// and so does every attempt that queues behind it. Such requests are refused once the group, or their
// partition, is known to be blocked, but a busy cluster admits more than fits before that. So from the
// moment that a group stalls, the overdue calls of each group have a budget of memory.

// The memory of an attempt and of each of its keys in a replica, beside the request.
const (
	attemptMemoryBytes = 2 << 10
	keyMemoryBytes     = 512
)

// outageState is empty unless a group is stalled.
type outageState struct {
	stalledGroups []int
	overdueBytes  []int // By group.
}

// updateOutage runs once per adjustInterval.
func (c *Coordinator) updateOutage() {
	a, o, context := &c.admission, &c.admission.outage, c.context
	*o = outageState{}
	for group, status := range context.View.Groups {
		if context.ClusterTime-status.Frontier.GetEndTime() > context.View.GetDecisionDelay()+maxDecisionLag {
			o.stalledGroups = append(o.stalledGroups, group)
		}
	}
	if o.stalledGroups == nil {
		return
	}
	o.overdueBytes = make([]int, context.Layout.GroupCount)
	overdueAge := context.View.Headroom + context.View.GetMaxRoundTrip()
	for pending := range c.listCallsInFlight() {
		hasBlockedPartition := a.hasBlocked && c.hasBlockedPartition(&pending.plan)
		if hasBlockedPartition || slices.ContainsFunc(pending.plan.Groups, context.IsGroupBlocked) { // It would hold up the reads of healthy groups.
			a.releaseReads(pending)
		}
		switch {
		case pending.cost == 0 || context.Now-pending.admittedAt < overdueAge:
		// No further request can queue behind it. Its share of the windows would refuse unrelated ones until its timeout.
		case hasBlockedPartition:
			a.visitWindows(&pending.plan, func(w *window, _ bool) { w.inFlight -= pending.cost })
			pending.cost = 0
		default:
			for _, group := range pending.plan.Groups {
				o.overdueBytes[group] += attemptMemoryBytes + keyMemoryBytes*len(pending.plan.Keys) + pending.plan.Size
			}
		}
	}
}

// exceedsOutageBudget reports whether plan must be refused. A request for a stalled group is sure to
// wait, so it gets a smaller budget, which leaves the rest to those that probably will not.
func (c *Coordinator) exceedsOutageBudget(plan *txn.Plan) bool {
	o := &c.admission.outage
	if o.stalledGroups == nil {
		return false
	}
	budget := c.context.GetQueueBytes(protocol.BacklogShare) / max(c.context.View.CoordinatorCount, 1)
	if slices.ContainsFunc(plan.Groups, func(group int) bool { return slices.Contains(o.stalledGroups, group) }) {
		budget /= 4
	}
	return slices.ContainsFunc(plan.Groups, func(group int) bool { return o.overdueBytes[group] > budget })
}
