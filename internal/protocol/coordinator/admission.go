package coordinator

import (
	"fmt"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/txn"
)

// The window is in units of getCost, 1 for a small request.
const (
	minWindow  = 256
	baseWindow = 2048
	maxWindow  = 65536

	// congestionMargin is added to the latency at which a call counts as slow.
	congestionMargin = 40 * time.Millisecond
	// That latency is unsaturatedFactor times higher unless a group was short of
	// CPU within saturationMemory.
	unsaturatedFactor = 2
	saturationMemory  = 2 * time.Second
	// minSampleCount is the number of answers needed to declare congestion.
	minSampleCount = 32

	retryCostPerSecond = 500
	retryBurstCost     = 2048

	// maxRequestLead bounds how long a stored result can outlast the request window.
	// It is generous because an ID made while cluster time was wrongly ahead must
	// still be retryable once that is corrected.
	maxRequestLead = 24 * time.Hour

	overloadRetryAfter    = 50 * time.Millisecond
	unavailableRetryAfter = 200 * time.Millisecond
)

// The refusals are shared, because an overloaded node makes many.
var (
	errOverloaded = &txn.Error{Code: txn.CodeOverloaded, Message: "the cluster is overloaded; the call had no effect", RetryAfter: overloadRetryAfter}
	errDraining   = &txn.Error{Code: txn.CodeUnavailable, Message: "the node is draining; the call had no effect"}
	errStarting   = &txn.Error{Code: txn.CodeUnavailable, Message: "the node has not synchronized its clock; the call had no effect", RetryAfter: unavailableRetryAfter}
)

// admission limits the cost of the calls in flight. A fixed window is
// self-clocking: beyond capacity, a call is admitted only when another ends. The
// window shrinks while nearly all answers are slow, which no single paused or
// failed node causes, and otherwise grows to twice its use.
type admission struct {
	window, inFlight, peakInFlight int

	slowLatency            time.Duration
	sampleCount, slowCount int
	finishedCost           int
	saturatedUntil         time.Duration
	adjustedAt             time.Duration

	retryBudget, pullBudget protocol.TokenBucket
}

func getCost(plan *txn.Plan) int { return 1 + len(plan.Body)/4096 + len(plan.Keys)/16 }

func (a *admission) addCost(cost int) {
	a.inFlight += cost
	a.peakInFlight = max(a.peakInFlight, a.inFlight)
}

func (a *admission) observeLatency(latency time.Duration, cost int) {
	a.finishedCost += cost
	if a.sampleCount++; latency > a.slowLatency {
		a.slowCount++
	}
}

// allowRetry budgets new attempts for calls that may only be slow.
func (a *admission) allowRetry(now time.Duration, cost int) bool {
	return a.retryBudget.Take(now, cost, retryCostPerSecond, retryBurstCost)
}

// allowPull budgets pulls of results, each of which makes five replicas answer.
func (a *admission) allowPull(now time.Duration, cost int) bool {
	return a.pullBudget.Take(now, cost, retryCostPerSecond, retryBurstCost)
}

// adjustWindow updates the window about twice per commit latency.
func (a *admission) adjustWindow(context *protocol.Context) {
	peers := &context.Peers
	if context.Now-a.adjustedAt < peers.Headroom+congestionMargin {
		return
	}
	switch {
	case a.sampleCount >= minSampleCount && a.slowCount*4 > a.sampleCount*3:
		// By Little's law, this window makes calls fast at the observed rate.
		sustainable := int(float64(a.finishedCost) * float64(a.slowLatency) / float64(context.Now-a.adjustedAt))
		used := min(a.window, a.peakInFlight)
		a.window = max(minWindow, used/2, min(sustainable, used)*7/8)
	case a.sampleCount >= minSampleCount || a.inFlight < a.window || a.sampleCount > a.slowCount:
		a.window = min(maxWindow, a.window+a.window/8, max(baseWindow, 2*a.peakInFlight))
	}
	// Faults also slow calls down, but a smaller window would not speed them up.
	a.slowLatency = peers.Headroom + peers.GetMaxRoundTrip() + congestionMargin
	if context.Saturated || slices.ContainsFunc(peers.Groups, func(group wire.GroupStatus) bool { return group.Saturated }) {
		a.saturatedUntil = context.Now + saturationMemory
	} else if context.Now >= a.saturatedUntil {
		a.slowLatency *= unsaturatedFactor
	}
	a.adjustedAt, a.peakInFlight, a.sampleCount, a.slowCount, a.finishedCost = context.Now, a.inFlight, 0, 0, 0
}

// checkRequest returns the reason to refuse a call that needs no plan.
func (c *Coordinator) checkRequest(submitted *txn.Call) *txn.Error {
	window := c.admission.window
	if submitted.Hedge { // It replaces a call in a paused node's window.
		window *= 2
	}
	switch {
	case c.draining:
		c.context.Counters[protocol.CallsRefusedUnavailable]++
		return errDraining
	case !c.context.Synchronized:
		c.context.Counters[protocol.CallsRefusedUnavailable]++
		return errStarting
	case c.admission.inFlight >= window:
		c.context.Counters[protocol.CallsRefusedOverloaded]++
		return errOverloaded
	case submitted.Request.IsReadOnly():
		return nil
	}
	id := submitted.Request.ID
	if age := c.context.ClusterTime - id.GetCreationTime(); age > c.context.RequestWindow {
		return c.newExpiredError(id)
	} else if -age > maxRequestLead {
		return &txn.Error{Code: txn.CodeInvalid, Message: fmt.Sprintf("request ID %v has a time %v ahead of the cluster's, the limit is %v", id, -age, maxRequestLead)}
	}
	return nil
}

// checkGroups refuses a request for a group that cannot execute it, because it
// would hold partitions in the other groups meanwhile.
func (c *Coordinator) checkGroups(plan *txn.Plan) *txn.Error {
	group := c.findBlockedGroup(plan)
	if group < 0 {
		return nil
	}
	c.context.Counters[protocol.CallsRefusedUnavailable]++
	return &txn.Error{
		Code: txn.CodeUnavailable, RetryAfter: unavailableRetryAfter,
		Message: fmt.Sprintf("replica group %d has no reachable quorum or is backlogged; the call had no effect", group),
	}
}

// findBlockedGroup returns a participant group of plan that is blocked, or -1.
func (c *Coordinator) findBlockedGroup(plan *txn.Plan) int {
	for _, group := range plan.Groups {
		if c.context.Peers.Groups[group].Blocked {
			return group
		}
	}
	return -1
}

func (c *Coordinator) newExpiredError(id txn.RequestID) *txn.Error {
	return &txn.Error{
		Code:    txn.CodeExpired,
		Message: fmt.Sprintf("request ID %v is older than the request window of %v; whether an earlier call with it committed is unknown", id, c.context.RequestWindow),
	}
}
