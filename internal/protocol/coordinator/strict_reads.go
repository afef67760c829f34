package coordinator

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/ordering"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// A write takes effect at the first instant at which all its reports exist. A read is strictly serializable if some instant
// of its call follows every write that it sees, and precedes every write that it misses.
//
// No write above the bound of its group, which a majority of the replicas gives, had taken effect when the bound was requested.
// The writes of one partition take effect in order, so a read of one partition needs only a report at or above the bound.
//
// Those of two partitions need not. A read of several therefore gets its reports first, then its bounds, and
// then checks that the reports still hold there. If one does not, the read goes into the log, where later writes wait for it.
// TestExhaustiveStrictReads explores these rules; journal/reads-without-the-log.md has the counterexamples to simpler ones.
//
// The bounds say nothing of other groups. A write is acknowledged after the end of its slot, so the read also waits for the slot
// that had ended at its arrival. With correct clocks, its position then follows every write that was acknowledged before it.

const (
	// maxUnloggedReadBytes is the read allowance. A larger read needs a reservation, which only the log has.
	maxUnloggedReadBytes = 256 << 10
	// A bound request serves all reads since the last, at most one per getBoundInterval. An unanswered one is followed by another.
	minBoundInterval, boundRepeatInterval = 4 * time.Millisecond, 50 * time.Millisecond
	maxBoundRequestCount                  = 256
)

type strictReads struct {
	groups  map[int]*groupBounds
	waiting []*groupBounds // Those with a read.
}

// groupBounds holds the bound requests to one group. The bound of a request also serves the reads of all earlier ones.
type groupBounds struct {
	group int
	// reads is ascending by requestIndex. requests holds those from firstIndex on.
	reads       []boundedRead
	requests    []boundRequest
	firstIndex  uint64
	requestedAt time.Duration
	isListed    bool // In strictReads.waiting.
}

type boundedRead struct {
	read         *localRead
	id           uint64 // Of read, while this element is valid.
	participant  int
	requestIndex uint64
}

// boundRequest holds its answers by region.
type boundRequest [topology.MaxRegionCount]*wire.ReadBound

// getBatchingInterval returns the period of a busy coordinator's messages for strict reads. A message costs more than a read
// in it, and the mean wait is 2% of a round trip.
func (c *Coordinator) getBatchingInterval() time.Duration {
	const maxInterval = 8 * time.Millisecond
	return min(c.context.View.GetMaxRoundTrip()/25, maxInterval)
}

func (c *Coordinator) getBoundInterval() time.Duration {
	return max(c.getBatchingInterval(), minBoundInterval)
}

// mayReadWithoutLog reports whether a strict read is likely to succeed as a local one. The slot of a local read may precede its
// call, so a condition on time needs the log. So does a read of system rows, whose slot must follow all decided ones.
// The original of a hedge that accepts a copy is in the log already.
func (c *Coordinator) mayReadWithoutLog(pending *call) bool {
	plan := &pending.plan
	return !c.tuning.LogsStrictReads && !pending.hedge && pending.responseCost*costUnitBytes < maxUnloggedReadBytes && !plan.TestsCommitTime() &&
		!slices.ContainsFunc(plan.Keys, func(use txn.KeyUse) bool { return topology.IsSystemKey(use.Key) })
}

func hasSeveralPartitions(plan *txn.Plan) bool {
	uses := plan.Keys
	if len(uses) == 0 {
		uses = plan.Scans
	}
	isOther := func(use txn.KeyUse) bool { return use.Partition != uses[0].Partition }
	return slices.ContainsFunc(plan.Keys, isOther) || slices.ContainsFunc(plan.Scans, isOther)
}

func (c *Coordinator) startStrictRead(r *localRead) {
	context, plan := c.context, &r.call.plan
	if err := c.findUnavailability(r.call); err != nil {
		c.refuseLocalRead(r, err)
		return
	}
	if !c.mayReadWithoutLog(r.call) {
		c.logRead(r)
		return
	}
	plan.ReadAllowance = maxUnloggedReadBytes
	for participant := range plan.Groups {
		c.probeLocalReplica(plan, participant)
	}
	// The log is faster than the replicas of other regions.
	if slices.ContainsFunc(plan.Groups, func(group int) bool { return !c.isReplicaPrompt(context.GetLocalReplica(group)) }) && c.takeDetourBudget(r) {
		c.logRead(r)
		return
	}
	r.minSlot = max(r.minSlot, state.GetEndedSlot(r.arrivalTime))
	r.waitUntil = context.Now + 2*context.View.GetMaxRoundTrip() + replicaQueueTimeout
	c.acknowledgeRead(r, context.View.Headroom+context.View.GetDecisionDelay())
	if r.isOptimistic = hasSeveralPartitions(plan); !r.isOptimistic {
		c.awaitBounds(r)
		return
	}
	r.phase = phaseFirst
	for participant, group := range plan.Groups {
		c.requestPart(r, participant, c.chooseReadReplica(group, 0), 1)
	}
}

// awaitBounds makes each part of r wait for a bound that is requested from now on.
func (c *Coordinator) awaitBounds(r *localRead) {
	s := &c.localReads.strict
	r.minSlot, _ = r.findCommonSlots()
	r.phase = phaseBounded
	for participant, group := range r.call.plan.Groups {
		bounds := s.groups[group]
		if bounds == nil {
			bounds = &groupBounds{group: group, firstIndex: c.localReads.nextID, requestedAt: c.context.Now - boundRepeatInterval}
			s.groups[group] = bounds
		}
		if !bounds.isListed {
			s.waiting, bounds.isListed = append(s.waiting, bounds), true
		}
		r.parts[participant].needsBound, bounds.reads = true, append(bounds.reads, boundedRead{r, r.id, participant, bounds.getNextIndex()})
	}
	if r.isOptimistic {
		c.startWatch(r)
	}
}

func (b *groupBounds) getNextIndex() uint64 { return b.firstIndex + uint64(len(b.requests)) }

func (c *Coordinator) requestBounds() {
	s, context := &c.localReads.strict, c.context
	s.waiting = slices.DeleteFunc(s.waiting, func(b *groupBounds) bool {
		for len(b.reads) > 0 && b.reads[0].read.id != b.reads[0].id {
			b.reads[0], b.reads = boundedRead{}, b.reads[1:]
		}
		if b.isListed = len(b.reads) > 0; !b.isListed {
			return true
		}
		interval := boundRepeatInterval
		if b.reads[len(b.reads)-1].requestIndex == b.getNextIndex() {
			interval = c.getBoundInterval()
		}
		if context.Now < b.requestedAt+interval {
			context.WakeAt(b.requestedAt + interval)
			return false
		}
		request := &wire.BoundRequest{Number: b.getNextIndex()}
		for region := range context.Layout.RegionCount {
			context.Send(context.Layout.GetNode(region, b.group), protocol.RoutePaced, request)
		}
		if b.requests, b.requestedAt = append(b.requests, boundRequest{}), context.Now; len(b.requests) > maxBoundRequestCount {
			b.requests, b.firstIndex = b.requests[1:], b.firstIndex+1
		}
		context.WakeAt(context.Now + boundRepeatInterval)
		return false
	})
}

func (c *Coordinator) handleReadBound(from topology.NodeID, answer *wire.ReadBound) {
	layout := c.context.Layout
	b := c.localReads.strict.groups[layout.GetGroup(from)]
	if b == nil || answer.Number-b.firstIndex >= uint64(len(b.requests)) {
		return
	}
	request := &b.requests[answer.Number-b.firstIndex]
	request[layout.GetRegion(from)] = answer
	bound, ok := request.findBound(answer.Membership, layout.RegionCount)
	if !ok {
		return
	}
	b.requests, b.firstIndex = b.requests[answer.Number+1-b.firstIndex:], answer.Number+1
	for len(b.reads) > 0 && b.reads[0].requestIndex <= answer.Number {
		waiter := b.reads[0]
		b.reads[0], b.reads = boundedRead{}, b.reads[1:]
		if r := waiter.read; r.id == waiter.id {
			part, minSlot := &r.parts[waiter.participant], max(bound, r.minSlot, 1)
			if part.needsBound, part.askedRegions = false, 0; part.last >= minSlot {
				c.advanceLocalRead(r)
			} else {
				c.requestBoundedPart(r, waiter.participant, minSlot)
			}
		}
	}
}

// requestBoundedPart asks the nearest prompt replica. A local one that is only slow may still answer first.
func (c *Coordinator) requestBoundedPart(r *localRead, participant int, minSlot state.Slot) {
	group := r.call.plan.Groups[participant]
	replica, local := c.chooseReadReplica(group, 0), c.context.GetLocalReplica(group)
	if replica != local && c.context.View.Health[local] == wire.Slow && c.takeHedgeBudget(r) {
		c.requestPart(r, participant, local, minSlot)
	}
	c.requestPart(r, participant, replica, minSlot)
}

// findBound returns the bound from the answers with membership, if those are a majority.
func (r *boundRequest) findBound(membership uint64, regionCount int) (bound state.Slot, ok bool) {
	answers := *r
	equal := slices.DeleteFunc(answers[:], func(answer *wire.ReadBound) bool { return answer == nil || answer.Membership != membership })
	if len(equal) <= regionCount/2 {
		return 0, false
	}
	return ordering.FindReadBound(equal, regionCount), true
}

// chooseReadReplica returns the nearest prompt replica of group outside the bit set askedRegions, or else the local one.
func (c *Coordinator) chooseReadReplica(group int, askedRegions uint8) topology.NodeID {
	context := c.context
	isUsable := func(region int) bool {
		return askedRegions>>region&1 == 0 && c.isReplicaPrompt(context.Layout.GetNode(region, group))
	}
	if index := slices.IndexFunc(context.View.NearestRegions, isUsable); index >= 0 && !isUsable(context.Region) {
		return context.Layout.GetNode(context.View.NearestRegions[index], group)
	}
	return context.GetLocalReplica(group)
}

// pollStrictRead asks another replica for each part that is overdue. Before its bounds, the log is faster.
func (c *Coordinator) pollStrictRead(r *localRead) {
	context := c.context
	if context.Now >= r.waitUntil {
		c.abandonStrictRead(r)
		return
	}
	for participant := range r.parts {
		part := &r.parts[participant]
		if r.isOptimistic && part.needsBound && c.pollWatch(r, participant) && c.takeDetourBudget(r) {
			c.logRead(r)
			return
		}
		isHealthy := c.isReplicaPrompt(part.replica)
		if !part.isRequested || isHealthy && context.Now < part.hedgeAt {
			continue
		}
		replica := c.chooseReadReplica(r.call.plan.Groups[participant], part.askedRegions)
		if part.askedRegions>>context.Layout.GetRegion(replica)&1 != 0 {
			continue
		}
		switch {
		case r.phase == phaseFirst && c.takeDetourBudget(r):
			c.logRead(r)
			return
		case r.phase != phaseFirst && isHealthy && c.takeHedgeBudget(r) || context.View.Health[part.replica] > wire.Slow || !isHealthy && !c.localReads.isLimited(r):
			context.Counters[protocol.ReadsHedged]++
			c.requestPart(r, participant, replica, part.minSlot)
		}
	}
}

// abandonStrictRead follows a timeout of r.
func (c *Coordinator) abandonStrictRead(r *localRead) {
	if c.takeDetourBudget(r) {
		c.logRead(r)
	} else {
		c.refuseLocalRead(r, errReplicaOverloaded)
	}
}

// logRead continues r as an attempt.
func (c *Coordinator) logRead(r *localRead) {
	c.localReads.countEndedRead(r)
	pending := c.removeLocalRead(r)
	pending.responseCost, pending.admittedAt = max(pending.responseCost, pending.neededBytes/costUnitBytes), c.context.Now
	c.context.Counters[protocol.ReadsLogged]++
	c.identifyRead(pending)
	c.placeNewCall(pending)
	c.admitCall(pending, false)
}
