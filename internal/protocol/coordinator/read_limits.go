package coordinator

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// Reads use the capacity that writes leave. Their requests pass through the same queues as the reports and results of attempts,
// those of both nodes' roles and of their connection, and a replica echoes the time of each message at once. A queue that does not
// empty for a whole interval thus limits the rate of a group's reads, long before the group counts as congested.

const (
	// maxEchoDelay is the least delay of an interval from which the rate falls.
	maxEchoDelay      = 20 * time.Millisecond
	minReadsPerSecond = 100
	// readBurstTime is how much of its rate a group may use at once.
	readBurstTime = 50 * time.Millisecond
	// A stall makes a group congested for half a second. While it refuses no call, its reads get this share of the rate at which its
	// attempts end. A few reads that waited would only add the same load later.
	congestedReadShare, congestedBurstTime = 0.125, 300 * time.Millisecond
)

// readLimit is the rate of the reads of one group.
type readLimit struct {
	perSecond               float64 // 0 without a limit.
	bucket, congestedBucket protocol.TokenBucket
	probe                   readProbe
	// The last request for an echo of the local replica, and the last time that it has echoed.
	echoRequestedAt, echoedTime time.Duration
	// The rest is of the interval since startedAt.
	startedAt  time.Duration
	endedCount int
	minDelay   time.Duration
	echoCount  int
	hasRefused bool
}

// recordEcho follows the answer of replica to a message that was sent at sentAt. Other regions count only while they take the
// reads of the local replica. Their answers to comparisons would hide its queue.
func (c *Coordinator) recordEcho(replica topology.NodeID, sentAt time.Duration) {
	context := c.context
	group, region := context.Layout.GetGroup(replica), context.Layout.GetRegion(replica)
	if region != context.Region && context.HasHealthyReplica(group, 1<<context.Region) {
		return
	}
	limit, delay := &c.localReads.limits[group], context.Now-sentAt-context.View.RoundTrips[region]
	if region == context.Region && sentAt <= context.Now { // It may answer an earlier process.
		limit.echoedTime = max(limit.echoedTime, sentAt)
	}
	if limit.echoCount++; limit.echoCount == 1 || delay < limit.minDelay {
		limit.minDelay = delay
	}
}

// adjustRate ends an interval that has lasted long enough. While there is a queue, reads end at the rate that the replica can
// serve. A single echo may be that of a pause. A limit that delays no read would only deny the detours around a stalled replica.
func (l *readLimit) adjustRate(now time.Duration) {
	elapsed := now - l.startedAt
	if elapsed < adjustInterval {
		return
	}
	switch rate := float64(l.endedCount) / elapsed.Seconds(); {
	case l.echoCount > 1 && l.minDelay > maxEchoDelay && (rate > minReadsPerSecond || l.hasRefused):
		l.perSecond = max(rate*0.8, minReadsPerSecond)
	case rate < l.perSecond/2 && !l.hasRefused:
		l.perSecond = 0
	case l.echoCount > 0 && l.hasRefused:
		l.perSecond *= 1.1
	}
	l.startedAt, l.endedCount, l.echoCount, l.hasRefused = now, 0, 0, false
}

// takeReadCapacity reports whether a read of plan may start now.
func (c *Coordinator) takeReadCapacity(plan *txn.Plan) bool {
	now, limits := c.context.Now, c.localReads.limits
	for _, group := range plan.Groups {
		limits[group].adjustRate(now)
	}
	takeToken := func(limit *readLimit, count int) bool {
		hasToken := limit.perSecond == 0 || limit.bucket.Take(now, count, limit.perSecond, limit.perSecond*readBurstTime.Seconds())
		limit.hasRefused = limit.hasRefused || !hasToken
		return hasToken
	}
	takeCongestedToken := func(group, count int) bool {
		w := c.admission.groups[group]
		rate := congestedReadShare * w.meanRate
		return now >= w.queue.overloadedUntil && (now >= w.congestedUntil || limits[group].congestedBucket.Take(now, count, rate, rate*congestedBurstTime.Seconds()))
	}
	if slices.ContainsFunc(plan.Groups, func(group int) bool {
		// A group that decides nothing lags without any load, and can still serve snapshots.
		isExempt := plan.Snapshot != nil && now-c.admission.frontiers[group].observedAt > maxDecisionLag
		return !takeCongestedToken(group, 0) && !isExempt || !takeToken(&limits[group], 0)
	}) {
		return false
	}
	for _, group := range plan.Groups {
		takeToken(&limits[group], 1)
		takeCongestedToken(group, 1)
	}
	return true
}

// countEndedRead follows a result of r, or its entry into the log.
func (l *localReads) countEndedRead(r *localRead) {
	for _, group := range r.call.plan.Groups {
		l.limits[group].endedCount++
	}
}

func (l *localReads) isLimited(r *localRead) bool {
	return slices.ContainsFunc(r.call.plan.Groups, func(group int) bool { return l.limits[group].perSecond > 0 })
}

// takeDetourBudget reports whether r may enter the log only to be faster. That costs
// several times as much as its own region's answer, so it would deepen an overload.
func (c *Coordinator) takeDetourBudget(r *localRead) bool {
	return c.takeReadBudget(&c.localReads.detourBudget, r)
}

// takeHedgeBudget reports whether r may ask a further replica only to be faster. A detour saves more time, and so has its own budget.
func (c *Coordinator) takeHedgeBudget(r *localRead) bool {
	return c.takeReadBudget(&c.localReads.hedgeBudget, r)
}

func (c *Coordinator) takeReadBudget(budget *protocol.TokenBucket, r *localRead) bool {
	const costPerSecond, burstCost = 250, 500
	return !c.localReads.isLimited(r) && budget.Take(c.context.Now, r.call.cost+r.call.responseCost, costPerSecond, burstCost)
}
