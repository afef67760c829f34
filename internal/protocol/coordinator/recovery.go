package coordinator

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	pollInterval = 5 * time.Millisecond
	// pullMargin is added to the time by which a result would have come from another region.
	pullMargin = 40 * time.Millisecond
	// lostAttemptTimeout, which doubles, is how long after the first pull a call is stamped again.
	lostAttemptTimeout = 500 * time.Millisecond
	// maxLead keeps a stamp within the distance at which replicas accept it.
	maxLead = 8 * time.Second

	// Pulls and attempts beside one that may still succeed add to an overload, so each has
	// a budget, in the cost of calls.
	duplicateCostPerSecond = 1000
	duplicateBurstCost     = 2048
)

// recovery holds the state for attempts that are late or overdue.
type recovery struct {
	pollTimer               protocol.Timer
	retryBudget, pullBudget protocol.TokenBucket
	responseBudget          protocol.TokenBucket // For both, if the response is large.
}

// takeBudget reports whether the work for pending may be duplicated.
func (c *Coordinator) takeBudget(budget *protocol.TokenBucket, pending *call) bool {
	cost := c.admission.responseSizes.estimateCost(pending.shape)
	return (cost == 0 || c.recovery.responseBudget.Take(c.context.Now, cost, 2*baseResponseWindow, baseResponseWindow)) &&
		budget.Take(c.context.Now, pending.cost, duplicateCostPerSecond, duplicateBurstCost)
}

// groupNotices records which replicas of a group found a batch late.
type groupNotices struct {
	group   int
	regions uint8
	lead    time.Duration // The least of the replicas'.
}

// handleLateNotice stamps the calls of a batch again as soon as a group may exclude it.
// Waiting for the verdict would cost another round trip; if the batch is included after
// all, the stored results make the new attempts harmless.
func (c *Coordinator) handleLateNotice(from topology.NodeID, notice *wire.LateNotice) {
	context, b := c.context, c.findBatch(notice.Ref)
	if context.Counters[protocol.LateNotices]++; b == nil {
		return
	}
	c.recordLateness(b, notice.Lateness)
	if notice.IsDropped {
		for _, pending := range b.calls {
			if pending == nil {
				continue
			}
			// After a repeated drop, the lateness that no stall explains is missing from the headroom. A relay drops only
			// its own route, so the next attempt may be a duplicate. Only the first needs no budget, which the backlog of a stall would exceed.
			if pending.countRegularAttempts() > 1 {
				pending.lead = min(max(pending.lead, b.headroom-context.View.Headroom+notice.Lateness-(context.Now-b.stampedAt)), maxLead)
				c.restampCall(pending, b)
			} else if pending.mayFollow(b) {
				c.enqueueCall(pending)
			}
		}
		return
	}
	group, region := context.Layout.GetGroup(from), context.Layout.GetRegion(from)
	index := slices.IndexFunc(b.notices, func(n groupNotices) bool { return n.group == group })
	if index < 0 {
		index, b.notices = len(b.notices), append(b.notices, groupNotices{group: group, lead: maxLead})
	}
	notices := &b.notices[index]
	if notices.regions>>region&1 != 0 {
		return
	}
	notices.regions |= 1 << region
	notices.lead = min(notices.lead, max(notice.Closed.GetEndTime()+context.View.RoundTrips[region]/2-context.ClusterTime, 0))
	// Fewer NO votes than these leave a fast quorum, or with three regions a majority.
	if bits.OnesCount8(notices.regions) != min(2, context.Layout.RegionCount) && !notice.IsDecisive {
		return
	}
	for _, pending := range b.calls {
		if pending != nil && slices.Contains(pending.plan.Groups, group) {
			pending.lead = notices.lead
			c.restampCall(pending, b)
		}
	}
}

// mayFollow reports whether the attempt in b is the latest of pending, which may have another.
func (pending *call) mayFollow(b *batch) bool {
	return !pending.queued && pending.attempts[len(pending.attempts)-1].batch == b && pending.countRegularAttempts() < maxAttemptCount
}

// restampCall adds an attempt beside that in b, unless there is a later one.
func (c *Coordinator) restampCall(pending *call, b *batch) {
	if pending.mayFollow(b) && c.takeBudget(&c.recovery.retryBudget, pending) {
		c.enqueueCall(pending)
	}
}

func (c *Coordinator) getPullDelay() time.Duration {
	return c.context.View.GetMaxRoundTrip()/2 + pullMargin
}

// pollBatches pulls overdue results, stamps lost attempts again and ends calls at their
// deadlines.
func (c *Coordinator) pollBatches() {
	if len(c.batches) == 0 || !c.recovery.pollTimer.Fire(c.context, pollInterval) {
		return
	}
	for _, b := range c.batches {
		if b.openCount > 0 && !b.isPulled && c.context.Now >= b.dueAt && c.lacksResultSource(b) {
			b.pollAt, b.pullAt = c.context.Now, c.context.Now
		}
		if b.openCount > 0 && c.context.Now >= b.pollAt {
			c.pollBatch(b)
		}
	}
	c.batches = slices.DeleteFunc(c.batches, func(b *batch) bool { return b.openCount == 0 })
}

// lacksResultSource reports whether every replica that was asked for the result of some call of b has
// since become slow.
func (c *Coordinator) lacksResultSource(b *batch) bool {
	return slices.ContainsFunc(b.calls, func(pending *call) bool {
		return pending != nil && !c.context.HasHealthyReplica(pending.plan.Groups[0], b.resultRegions)
	})
}

func (c *Coordinator) pollBatch(b *batch) {
	context, now := c.context, c.context.Now
	roundTrip := context.View.GetMaxRoundTrip()
	overdue := now - b.stampedAt - b.headroom - roundTrip
	isPullDue := now >= b.pullAt
	if isPullDue {
		b.pullAt, b.isPulled = now+max(c.getPullDelay(), overdue/2), true
	}
	b.pollAt = b.pullAt
	var pulls map[int]*wire.Pull
	for index, pending := range b.calls {
		if pending == nil {
			continue
		}
		if now >= pending.deadline {
			context.Counters[protocol.CallsTimedOut]++
			c.failCall(pending, fmt.Sprintf("no result after %v", now-pending.submittedAt))
			continue
		}
		// In a group that is behind, another attempt would only lengthen the same queues.
		if b.pollAt = min(b.pollAt, pending.deadline); !isPullDue || c.isBacklogged(pending) {
			continue
		}
		if overdue >= (lostAttemptTimeout+roundTrip)<<pending.getBackoffExponent() && !c.isDecisionOverdue(pending, b) {
			c.restampCall(pending, b)
		}
		// Every region would answer, and a replica keeps a large result only briefly.
		if c.admission.responseSizes.estimateCost(pending.shape) > 0 && overdue >= lostAttemptTimeout+roundTrip {
			b.pullAt = min(b.pullAt, now+lostAttemptTimeout)
			b.pollAt = min(b.pollAt, b.pullAt)
		} else if c.takeBudget(&c.recovery.pullBudget, pending) {
			context.Counters[protocol.ResultPulls]++
			if pulls == nil {
				pulls = map[int]*wire.Pull{}
			}
			home := pending.getHomeGroup(b)
			if pulls[home] == nil {
				pulls[home] = &wire.Pull{Slot: b.Slot, Results: true}
			}
			pulls[home].IDs = append(pulls[home].IDs, b.ID+wire.AttemptID(index))
		}
	}
	for group := 0; len(pulls) > 0 && group < context.Layout.GroupCount; group++ {
		for region := 0; pulls[group] != nil && region < context.Layout.RegionCount; region++ {
			context.Send(context.Layout.GetNode(region, group), protocol.RoutePaced, pulls[group])
		}
	}
}

// isDecisionOverdue reports whether a group of the call is late with the decision of a slot up to that of b.
// The attempt is then not known to be lost, and another would only queue behind it.
func (c *Coordinator) isDecisionOverdue(pending *call, b *batch) bool {
	return slices.ContainsFunc(pending.plan.Groups, func(group int) bool {
		undecided := c.context.View.Groups[group].Undecided
		return undecided <= b.Slot && c.context.ClusterTime-undecided.GetEndTime() > lostAttemptTimeout
	})
}
