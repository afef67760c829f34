package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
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
	// failedGroups lists the blocked groups whose frontier has not advanced for View.GetBlockedLag.
	// The other blocked groups only have a backlog.
	failedGroups    []int
	hasBlockedGroup bool
	overdueBytes    []int // By group.
}

func (o *outageState) hasGroupFailed(group int) bool { return slices.Contains(o.failedGroups, group) }

// frontierSample is the frontier of a group, and the time at which it was first observed.
type frontierSample struct {
	slot       state.Slot
	observedAt time.Duration
}

// updateOutage runs once per adjustInterval.
func (c *Coordinator) updateOutage() {
	a, o, context := &c.admission, &c.admission.outage, c.context
	*o = outageState{}
	for group, status := range context.View.ListActiveGroups() {
		if a.frontiers[group].slot != status.Frontier {
			a.frontiers[group] = frontierSample{status.Frontier, context.Now}
		}
		// A group that works off a backlog, or that is slow, frees the memory of its calls. Its window limits those.
		_, isSlow := context.View.FindSlowGroup(group)
		isAdvancing := isSlow || context.Now-a.frontiers[group].observedAt < maxDecisionLag-adjustInterval
		if context.IsGroupBlocked(group) || !isAdvancing && context.ClusterTime-status.Frontier.GetEndTime() > context.View.GetDecisionDelay()+maxDecisionLag {
			o.stalledGroups = append(o.stalledGroups, group)
		}
		if !c.isGroupDown(group) {
			continue
		}
		if o.hasBlockedGroup = true; context.Now-a.frontiers[group].observedAt > context.View.GetBlockedLag() {
			o.failedGroups = append(o.failedGroups, group)
		}
	}
	if o.stalledGroups == nil {
		return
	}
	o.overdueBytes = make([]int, context.Layout.GroupCount)
	overdueAge := context.View.Headroom + context.View.GetMaxRoundTrip()
	for pending := range c.listCallsInFlight() {
		if c.isCallBlocked(pending, context.IsGroupBlocked) { // It would hold up the reads of healthy groups.
			a.releaseReads(pending)
		}
		// By this age each group that has the attempt lists its partitions. The others hold no memory for it.
		age := context.Now - pending.admittedAt
		isListedOrLost := age > 2*context.View.GetBlockedLag() && slices.ContainsFunc(pending.plan.Groups, o.hasGroupFailed)
		switch {
		case pending.cost == 0 || age < overdueAge:
		// No further request can queue behind it. Its share of the windows would refuse unrelated ones until its timeout.
		case a.hasBlocked && c.hasBlockedPartition(&pending.plan), isListedOrLost:
			a.visitWindows(&pending.plan, func(w *window, _ bool) { w.inFlight -= pending.cost })
			pending.cost = 0
		default:
			for _, group := range pending.plan.Groups {
				o.overdueBytes[group] += attemptMemoryBytes + keyMemoryBytes*len(pending.plan.Keys) + pending.plan.Size
			}
		}
	}
}

// isGroupDown reports whether group is blocked, and not only slow.
func (c *Coordinator) isGroupDown(group int) bool {
	_, isSlow := c.context.View.FindSlowGroup(group)
	return !isSlow && c.context.IsGroupBlocked(group)
}

func (c *Coordinator) hasGroupDown() bool {
	for group := range c.context.Layout.ListActiveGroups() {
		if c.isGroupDown(group) {
			return true
		}
	}
	return false
}

// isGroupTooLate reports whether group is down, or so slow that pending would time out with an unknown outcome.
func (c *Coordinator) isGroupTooLate(group int, pending *call) bool {
	context := c.context
	decisionLag, isSlow := context.View.FindSlowGroup(group)
	lag := context.ClusterTime - context.View.Groups[group].Frontier.GetEndTime()
	if lag > context.View.GetDecisionDelay()+maxDecisionLag { // Otherwise decisionLag is that of a stall that has ended.
		lag = max(lag, decisionLag)
	}
	if lag <= context.View.GetBlockedLag() {
		return false
	}
	return !isSlow || context.Now+context.View.Headroom+lag+c.tuning.QueueAllowance > pending.deadline
}

// isCallBlocked reports whether pending waits in a blocked partition, or for a group that isGroupBlocked selects.
func (c *Coordinator) isCallBlocked(pending *call, isGroupBlocked func(group int) bool) bool {
	return slices.ContainsFunc(pending.plan.Groups, isGroupBlocked) || c.admission.hasBlocked && c.hasBlockedPartition(&pending.plan)
}

// failBlockedCalls ends blocked calls before their timeouts, so that the driver can use byteCount bytes of their
// memory for others. It takes the largest, so that most calls can still get their results. A call in a backlog
// that advances is not ended: it will get its result, and a retry would lengthen that backlog.
func (c *Coordinator) failBlockedCalls(byteCount int) {
	const minFreedBytes = 512 << 10 // A small call that waits has many behind it.
	o := &c.admission.outage
	if o.failedGroups == nil {
		return
	}
	blocked := slices.DeleteFunc(slices.Collect(c.listCallsInFlight()), func(pending *call) bool { return !c.isCallBlocked(pending, o.hasGroupFailed) })
	slices.SortStableFunc(blocked, func(a, b *call) int { return cmp.Compare(b.plan.Size, a.plan.Size) })
	for byteCount = max(byteCount, minFreedBytes); byteCount > 0 && len(blocked) > 0; blocked = blocked[1:] {
		byteCount -= attemptMemoryBytes + blocked[0].plan.Size
		c.failCall(blocked[0], "the call waits for an unavailable replica group, and other calls need its memory")
	}
}

// needsUnknownList reports whether plan may have a blocked partition that is not listed yet, and another that it would then block.
func (c *Coordinator) needsUnknownList(plan *txn.Plan) bool {
	isUnknown := func(group int) bool { return c.admission.congestion[group] == protocol.UnknownCongestion }
	if !slices.ContainsFunc(plan.Groups, isUnknown) || !c.hasGroupDown() {
		return false
	}
	uses := slices.Concat(plan.Keys, plan.Scans)
	return slices.ContainsFunc(uses, func(use txn.KeyUse) bool { return use.Partition != uses[0].Partition })
}

// exceedsOutageBudget reports whether plan must be refused. A request for a stalled group is sure to
// wait, so it gets a smaller budget, which leaves the rest to those that probably will not.
func (c *Coordinator) exceedsOutageBudget(plan *txn.Plan) bool {
	o := &c.admission.outage
	if o.stalledGroups == nil {
		return false
	}
	budget := c.context.GetQueueBytes(protocol.BacklogShare)
	if slices.ContainsFunc(plan.Groups, func(group int) bool { return slices.Contains(o.stalledGroups, group) }) {
		budget /= 4
	}
	return slices.ContainsFunc(plan.Groups, func(group int) bool { return o.overdueBytes[group] > budget/c.getShareCount(group) })
}
