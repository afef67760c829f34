package coordinator

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// adjustInterval is the period of the windows' feedback.
	adjustInterval = 100 * time.Millisecond
	// A window of a group, or of a partition, never falls below this cost.
	minGroupWindow     = 32
	minPartitionWindow = 4
	// The windows of a group total minTotalWindow, up to twice minGroupWindow each. So few calls are no backlog, and a slow disk delays fewer just as long.
	minTotalWindow = 640
	// rateMemory spans several latencies. Waiting calls fill a window at once, so their results come in bursts, whose rate is not sustainable.
	rateMemory = 700 * time.Millisecond
	noLimit    = 1 << 29
	// congestionHold is how long a resource counts as congested after its last excess delay.
	congestionHold = 300 * time.Millisecond
	// maxDecisionLag is how late a group may decide, for lack of a fast quorum or in a stall, without counting as
	// congested. No smaller window would shorten those. Beyond it, the vote log or the links are the limit.
	maxDecisionLag = 400 * time.Millisecond
	// maxHedgeLag exceeds the delay that a decision without a fast quorum adds.
	maxHedgeLag = 200 * time.Millisecond
	// maxOrderingLag is how much of the latency of slow votes a congested window covers. It bounds the queue of a saturated vote log.
	maxOrderingLag = 600 * time.Millisecond

	overloadRetryAfter    = 50 * time.Millisecond
	unavailableRetryAfter = 200 * time.Millisecond
)

// The refusals are shared, because an overloaded node makes many.
var (
	errGroupOverloaded     = newRefusal(txn.CodeOverloaded, "a replica group of the request is overloaded", overloadRetryAfter)
	errPartitionOverloaded = newRefusal(txn.CodeOverloaded, "a partition of the request is overloaded", overloadRetryAfter)
	errResponsesOverloaded = newRefusal(txn.CodeOverloaded, "the node awaits too many large responses", overloadRetryAfter)
	errPartitionBlocked    = newRefusal(txn.CodeUnavailable, "a partition of the request waits for a transaction whose other group is unavailable", unavailableRetryAfter)
	errListUnknown         = newRefusal(txn.CodeUnavailable, "the node does not yet know which partitions wait for an unavailable group", unavailableRetryAfter)
	errDraining            = newRefusal(txn.CodeUnavailable, "the node is draining", 0)
	errStarting            = newRefusal(txn.CodeUnavailable, "the node has not synchronized its clock", 0)
	errInactive            = newRefusal(txn.CodeUnavailable, "the node is joining its group or catching up", 0)
	errDisconnected        = newRefusal(txn.CodeUnavailable, "the node cannot reach a majority of the regions", 0)
)

func newRefusal(code txn.ErrorCode, cause string, retryAfter time.Duration) *txn.Error {
	return &txn.Error{Code: code, Message: cause + "; the call had no effect", RetryAfter: retryAfter}
}

// admission limits the cost of the calls in flight for each group, and for each partition
// that its group reports as overdue, so that a refusal hits only requests for the resource
// that is the limit.
type admission struct {
	groups     []*window
	partitions map[uint64]*window
	// decisionLag is how much later than without faults the slowest group has recently decided.
	decisionLag time.Duration
	// orderingLag is the part of decisionLag that votes have taken, if that exceeds maxDecisionLag. A backlog of execution does not lengthen it.
	orderingLag time.Duration
	// congestion is the View.Congestion from which partitions was made. hasBlocked is set if it has a
	// blocked partition; those are too many for windows.
	congestion []*wire.Congestion
	hasBlocked bool
	outage     outageState
	frontiers  []frontierSample // By group.
	// outageWindow has no limit. It queues the calls that exceed the budget of an outage.
	outageWindow window
	deletions    []*deletionBudget // By group.
	waiting      waitingCalls
	// responses limits the calls with large responses, which thus cause no refusal of others.
	responses       window
	reservations    reservationQueue
	responseSizes   responseSizes
	responseLatency time.Duration // The recent maximum among those calls.
	adjustedAt      time.Duration
	burstView       *protocol.View // That of the last limitBursts.
	overloadedUntil time.Duration  // The end of congestionHold after the last refusal for an overload.
}

// window limits one resource. By Little's law, the limit of a congested one is its
// completion rate times the latency that the contract allows. Its queue thus stays long
// enough to keep it busy, and a call that is admitted is predicted to finish in time.
type window struct {
	limit, inFlight int
	// measuredLimit is the part of limit that the completion rate justifies without a base window.
	measuredLimit int
	// completed holds the cost answered in the current and in the previous interval.
	completed [2]int
	// meanRate is the cost answered per second, over the last meanAge, which is at most rateMemory.
	meanRate       float64
	meanAge        time.Duration
	previousDelay  time.Duration // Of a partition.
	congestedUntil time.Duration
	hasRefused     bool // Or queued a call, in the current interval.
	refusal        *txn.Error
	queue          admissionQueue
	demand         demand // Of a group.
}

// shrinkLimit lowers the limit of a congested resource towards target. The completion rate is a poor
// measure just after a stall, so it does that gradually.
func (w *window) shrinkLimit(target int) { w.limit = max(target, min(w.limit, w.inFlight)*3/4) }

func newAdmission(context *protocol.Context) admission {
	return admission{
		outageWindow: window{limit: noLimit, refusal: errGroupOverloaded},
		responses:    window{limit: baseResponseWindow}, adjustedAt: context.Now,
	}
}

// getCoordinatorShare returns one of shareCount parts of an amount that suits one coordinator per region. Congestion
// shows only after a round trip, so the coordinators that are in use divide what a group can queue meanwhile.
func getCoordinatorShare(amount, shareCount int) int {
	return amount * topology.MaxRegionCount / max(shareCount, topology.MaxRegionCount)
}

// getCost returns 1 for a small request.
func getCost(plan *txn.Plan) int {
	return 1 + (plan.Size+plan.EchoedBytes)/costUnitBytes + len(plan.Keys)/8
}

// visitWindows calls visit with each window that limits plan; twice with that of a
// partition that has two of its keys.
func (a *admission) visitWindows(plan *txn.Plan, visit func(w *window, isGroup bool)) {
	for _, group := range plan.Groups {
		visit(a.groups[group], true)
	}
	if len(a.partitions) == 0 {
		return
	}
	for _, uses := range [...][]txn.KeyUse{plan.Keys, plan.Scans} {
		for i := range uses {
			if w := a.partitions[wire.GetListedHash(uses[i].Partition)]; w != nil {
				visit(w, false)
			}
		}
	}
}

func (a *admission) addCall(pending *call) {
	a.visitWindows(&pending.plan, func(w *window, _ bool) { w.inFlight += pending.cost })
}

func (a *admission) removeCall(pending *call, isAnswered bool) {
	settleResult(pending, pending.responseCost*costUnitBytes) // Without a result, the call may still have stored one.
	a.releaseReads(pending)
	a.visitWindows(&pending.plan, func(w *window, _ bool) {
		if w.inFlight -= pending.cost; isAnswered {
			w.completed[0] += pending.cost
		}
	})
}

// recordResponse follows the result of pending, which has size bytes.
func (a *admission) recordResponse(pending *call, size int) {
	settleResult(pending, size)
	a.responses.completed[0] += size / costUnitBytes
	a.responseSizes.recordResponse(pending.shape, size)
}

// admissionKind selects the part of a window that a call may use.
type admissionKind int

const (
	admissionNew     admissionKind = iota
	admissionHedge                 // It replaces a call in another node's window.
	admissionWaiting               // It has passed the queue of one window. Two busy ones seldom have room at the same moment.
)

// hasRoom reports whether w admits pending. An overloaded window keeps its last quarter for writes.
func (w *window) hasRoom(pending *call, kind admissionKind, now time.Duration) bool {
	switch {
	case kind == admissionHedge: // In a burst all nodes acknowledge late, and the hedges would double the backlog.
		cost := w.inFlight + w.queue.cost
		return now >= w.queue.overloadedUntil && (cost < w.limit || cost < 2*w.limit && !w.demand.hasBurst)
	case kind == admissionWaiting:
		return w.inFlight <= w.limit+w.limit/8
	case pending.plan.ReadOnly && now < w.queue.overloadedUntil:
		return w.inFlight < w.limit*3/4
	}
	return w.inFlight < w.limit && len(w.queue.calls) == 0
}

// findRefusal returns the reason to refuse a call, or nil, and the window at which the call may wait instead, or nil.
func (c *Coordinator) findRefusal(pending *call, kind admissionKind) (full *window, err *txn.Error) {
	now := c.context.Now
	c.admission.visitWindows(&pending.plan, func(w *window, isGroup bool) {
		switch {
		case !w.hasRoom(pending, kind, now):
			w.hasRefused, full = true, w
		case now >= w.congestedUntil:
		case kind == admissionHedge && isGroup: // It would join its original in the same backlog.
			full = w
		case (!isGroup || w.inFlight >= minGroupWindow) && !c.canFinish(pending): // A group's lag may be that of replicas that no call needs.
			full = w
		}
	})
	if kind == admissionHedge && full == nil {
		full = c.findLateWindow(&pending.plan)
	}
	if c.exceedsOutageBudget(&pending.plan) {
		full = &c.admission.outageWindow
	}
	full = cmp.Or(c.findFullDeletionBudget(pending, kind), full)
	if err := c.findUnavailability(pending); err != nil {
		return nil, err
	}
	if full != nil {
		return full, full.refusal
	}
	if w := &c.admission.responses; pending.responseCost > 0 && w.inFlight >= w.limit {
		return nil, errResponsesOverloaded
	}
	return nil, nil
}

// findLateWindow returns the window of a busy group of plan that is late, as after a stall of all nodes, or nil. Every node then
// answers late, so a hedge shows no pause, and would only add to the backlog.
func (c *Coordinator) findLateWindow(plan *txn.Plan) *window {
	view := c.context.View
	for _, group := range plan.Groups {
		lag := c.context.ClusterTime - view.Groups[group].Frontier.GetEndTime() - view.GetDecisionDelay()
		if w := c.admission.groups[group]; w.inFlight >= minGroupWindow/2 && lag > maxHedgeLag {
			return w
		}
	}
	return nil
}

// findUnavailability returns the reason why a group cannot execute a call, or nil. The
// request would hold partitions in the other groups meanwhile.
func (c *Coordinator) findUnavailability(pending *call) (err *txn.Error) {
	if c.needsUnknownList(&pending.plan) {
		err = errListUnknown
	}
	if c.admission.hasBlocked && c.hasBlockedPartition(&pending.plan) {
		if err = errPartitionOverloaded; c.admission.outage.hasBlockedGroup {
			err = errPartitionBlocked
		}
	}
	err = cmp.Or(c.findSpaceRefusal(&pending.plan), err)
	if index := slices.IndexFunc(pending.plan.Groups, func(group int) bool { return c.isGroupTooLate(group, pending) }); index >= 0 {
		err = newRefusal(txn.CodeUnavailable, fmt.Sprintf("replica group %d has no reachable quorum or is backlogged", pending.plan.Groups[index]), unavailableRetryAfter)
	}
	for _, group := range c.context.View.UnreachableGroups {
		if slices.Contains(pending.plan.Groups, group) {
			err = newRefusal(txn.CodeUnavailable, fmt.Sprintf("the node cannot reach replica group %d", group), 0)
		}
	}
	return err
}

// findSpaceRefusal returns the reason why the disks have no room for plan, or nil.
func (c *Coordinator) findSpaceRefusal(plan *txn.Plan) *txn.Error {
	if index := slices.IndexFunc(plan.Groups, c.context.View.IsLowOnSpace); index >= 0 && plan.AddsData() {
		return newRefusal(txn.CodeUnavailable, fmt.Sprintf("the disks of replica group %d are nearly full, so it accepts only reads and deletions", plan.Groups[index]), unavailableRetryAfter)
	}
	if c.isDeletionTooLarge(plan) {
		return errDeletionTooLarge
	}
	return nil
}

// recordAdmission counts a call as in flight, or as refused with err.
func (c *Coordinator) recordAdmission(pending *call, err *txn.Error) {
	switch {
	case err == nil:
		c.admission.addCall(pending)
		c.reserveResult(pending)
		for _, group := range pending.plan.Groups {
			c.admission.groups[group].demand.load++
		}
		c.admission.responses.inFlight += pending.responseCost
		// In an overload, a second region's copy of a read would displace that region's own reads.
		pending.hasLargeResponse = pending.responseCost >= protocol.LargeResultBytes/costUnitBytes || pending.responseCost > 0 && c.context.Now < c.admission.overloadedUntil
	case err.Code == txn.CodeOverloaded:
		c.admission.overloadedUntil = c.context.Now + congestionHold
		c.context.Counters[protocol.CallsRefusedOverloaded]++
	default:
		c.context.Counters[protocol.CallsRefusedUnavailable]++
	}
}

func (c *Coordinator) hasBlockedPartition(plan *txn.Plan) bool {
	isBlocked := func(use txn.KeyUse) bool {
		return c.admission.congestion[plan.Groups[use.Participant]].FindDelay(wire.GetListedHash(use.Partition)) > c.context.View.GetBlockedLag()
	}
	return slices.ContainsFunc(plan.Keys, isBlocked) || slices.ContainsFunc(plan.Scans, isBlocked)
}

// getGroupDelay returns how long a delivered slot waits at most replicas of group until it is queued, or
// until it is resolved if their backlog is not confined to hot partitions.
func (c *Coordinator) getGroupDelay(group int) time.Duration {
	view := c.context.View
	status := &view.Groups[group]
	if status.Lag > c.context.ClusterTime/2 { // Before a new group's first slot, Lag counts from the epoch, but nothing waits.
		return 0
	}
	return max(status.QueueDelay, status.Lag-maxDecisionLag, c.getPartitionDelay(view.Congestion[group].FindDelay(wire.WholeGroup)))
}

// getPartitionDelay converts the age of a partition's oldest attempt to the time since the slowest group decided it.
func (c *Coordinator) getPartitionDelay(age time.Duration) time.Duration {
	return age - c.context.View.GetDecisionDelay() - c.admission.decisionLag
}

// updateDecisionLag runs once per adjustInterval. The queues that waited for a late decision outlast it, so the
// value decays. A blocked group admits no call, and would hide the other groups' queues for its whole outage.
func (c *Coordinator) updateDecisionLag() {
	a := &c.admission
	a.decisionLag, a.orderingLag = a.decisionLag-a.decisionLag/4, a.orderingLag-a.orderingLag/4
	for group, status := range c.context.View.ListActiveGroups() {
		undecidedLag := c.context.ClusterTime - status.Undecided.GetEndTime() - c.context.View.GetDecisionDelay()
		if !c.context.IsGroupBlocked(group) {
			a.decisionLag = max(a.decisionLag, min(max(status.Lag-status.QueueDelay, undecidedLag), maxDecisionLag))
		}
		if !c.isGroupDown(group) && undecidedLag > maxDecisionLag {
			a.orderingLag = max(a.orderingLag, min(undecidedLag, maxOrderingLag))
		}
	}
	a.decisionLag = max(a.decisionLag, a.orderingLag)
}

// getUsualLatency returns the latency of a call without queueing.
func (c *Coordinator) getUsualLatency() time.Duration {
	return c.context.View.Headroom + c.context.View.GetDecisionDelay() + c.admission.decisionLag
}

// getCongestedDelay returns the delay from which a group or partition counts as congested.
func (c *Coordinator) getCongestedDelay() time.Duration {
	return c.tuning.QueueAllowance * 3 / 4
}

// isBacklogged reports whether a participant of the call is known to be behind.
func (c *Coordinator) isBacklogged(pending *call) (isBacklogged bool) {
	c.admission.visitWindows(&pending.plan, func(w *window, isGroup bool) { isBacklogged = isBacklogged || !isGroup })
	return isBacklogged || c.admission.hasBlocked && c.hasBlockedPartition(&pending.plan) || slices.ContainsFunc(pending.plan.Groups, func(group int) bool {
		return c.getGroupDelay(group) > c.getCongestedDelay() || c.context.IsGroupBlocked(group)
	})
}

func (c *Coordinator) adjustWindows() {
	a, context := &c.admission, c.context
	elapsed := context.Now - a.adjustedAt
	if c.limitBursts(); elapsed < adjustInterval {
		return
	}
	a.adjustedAt = context.Now
	if c.isEveryNodePresent() {
		c.stamper.allPresentAt = context.Now
	}
	c.updateDecisionLag()
	usualLatency := c.getUsualLatency()
	takeSustainable := func(w *window, latency time.Duration) int {
		completed := w.completed[0] + w.completed[1]
		w.completed = [2]int{0, w.completed[0]}
		return int(float64(completed) * float64(latency) / float64(elapsed+adjustInterval))
	}
	adjust := func(w *window, delay, usualLatency time.Duration, minLimit, baseWindow int) {
		if delay > c.getCongestedDelay() {
			w.congestedUntil = context.Now + congestionHold
		}
		w.meanAge = min(w.meanAge+elapsed, max(rateMemory, elapsed))
		w.meanRate += (float64(w.completed[0]) - w.meanRate*elapsed.Seconds()) / w.meanAge.Seconds()
		latency := usualLatency + c.tuning.QueueAllowance
		sustainable := max(takeSustainable(w, latency), int(w.meanRate*latency.Seconds()))
		switch {
		case context.Now < w.congestedUntil: // An overload also delays decisions, which must not widen its window. Slow votes must.
			w.shrinkLimit(minLimit + int(w.meanRate*(latency-a.decisionLag+a.orderingLag).Seconds()))
		case context.Now < w.queue.overloadedUntil, w.hasRefused && (context.Now < a.overloadedUntil || delay > c.getCongestedDelay()/4):
			// The resource is busy, and any increase is filled at once. The rate of one burst of results would triple the backlog.
			w.limit = max(min(baseWindow, (w.limit+w.limit/8+1)*int(elapsed/adjustInterval)), min(w.limit, sustainable*3/2), minLimit+int(w.meanRate*latency.Seconds()))
		case w.hasRefused: // An overload may have begun, and would fill the whole base window at once.
			w.limit = max(min(baseWindow, 4*w.limit*int(elapsed/adjustInterval)), sustainable*3/2)
		default:
			w.limit = max(baseWindow, sustainable*3/2)
		}
		if w.measuredLimit = max(sustainable*3/2, minLimit+int(w.meanRate*latency.Seconds())); context.Now < w.congestedUntil {
			w.measuredLimit = w.limit
		}
		if w.hasRefused = false; context.Now < w.queue.overloadedUntil {
			w.queue.overloadedUntil = max(w.queue.overloadedUntil, w.congestedUntil)
		}
	}
	minLimit := min(max(minTotalWindow/max(context.View.CoordinatorCount, 1), minGroupWindow), 2*minGroupWindow)
	// The backlog of a stall delays every partition, and their windows cannot shorten it. In an overload they must, or a chain would outlast it.
	var queueDelay time.Duration
	for group := range a.groups {
		c.updateDemand(group, elapsed)
		if context.Now >= a.groups[group].queue.overloadedUntil {
			queueDelay = max(queueDelay, context.View.Groups[group].QueueDelay)
		}
		adjust(a.groups[group], c.getGroupDelay(group), usualLatency, minLimit, c.updateBaseWindow(group))
	}
	// A read loads only some regions, so its group's delay may not show it. Its latency does. It gets
	// twice the allowance, because the transfers take time of their own.
	allowedLatency := usualLatency + 2*c.tuning.QueueAllowance
	if w, sustainable := &a.responses, takeSustainable(&a.responses, allowedLatency); a.responseLatency > allowedLatency {
		w.shrinkLimit(minResponseWindow + sustainable)
	} else {
		w.limit = min(baseResponseWindow+sustainable, w.limit+w.limit/4)
	}
	a.responseLatency /= 2
	partitions, hasNewWindow := map[uint64]*window(nil), false
	a.congestion, a.hasBlocked = context.View.Congestion, false
	for group, congestion := range a.congestion {
		baseWindow := c.updateBaseWindow(group)
		for i := 0; congestion != nil && i < len(congestion.Partitions); i++ {
			entry := congestion.Partitions[i]
			if entry.Partition == wire.WholeGroup {
				continue
			}
			if entry.Delay > context.View.GetBlockedLag() {
				a.hasBlocked = true
				continue
			}
			w, delay := a.partitions[entry.Partition], c.getPartitionDelay(entry.Delay)
			if w == nil {
				w, hasNewWindow = &window{limit: baseWindow, refusal: errPartitionOverloaded}, true
			} else { // One late report delays a whole queue, but only for a moment.
				adjust(w, min(delay, w.previousDelay)-queueDelay, usualLatency+queueDelay, minPartitionWindow, baseWindow)
			}
			if w.previousDelay = delay; partitions == nil {
				partitions = map[uint64]*window{}
			}
			partitions[entry.Partition] = w
		}
	}
	for partition, w := range a.partitions {
		if partitions[partition] == nil { // Its waiting calls are admitted.
			w.limit = noLimit
		}
	}
	if a.partitions = partitions; hasNewWindow {
		c.countCallsInFlight()
	}
	c.updateOutage()
}

func (c *Coordinator) countCallsInFlight() {
	a := &c.admission
	for group := range a.groups {
		a.groups[group].inFlight = 0
	}
	for _, w := range a.partitions {
		w.inFlight = 0
	}
	for pending := range c.listCallsInFlight() {
		a.addCall(pending)
	}
}

func (c *Coordinator) listCallsInFlight() iter.Seq[*call] {
	return func(yield func(*call) bool) {
		queued := slices.Concat(c.stamper.fresh, c.stamper.repeated, c.standby.waiting)
		for _, flow := range c.bulkFlows {
			queued = append(queued, flow.queue...)
		}
		for _, pending := range queued {
			if !pending.done && len(pending.attempts) == 0 && !yield(pending) {
				return
			}
		}
		for _, b := range c.batches {
			for _, pending := range b.calls {
				if pending != nil && pending.attempts[0].batch == b && !yield(pending) {
					return
				}
			}
		}
	}
}

// findStampRefusal returns the reason why canStamp is false, or nil.
func (c *Coordinator) findStampRefusal() *txn.Error {
	switch {
	case c.canStamp():
		return nil
	case !c.context.View.Synchronized:
		return errStarting
	case c.context.View.Connected:
		return errInactive
	}
	return errDisconnected
}

// checkRequest returns the reason to refuse a call that needs no plan.
func (c *Coordinator) checkRequest(request *txn.Request) *txn.Error {
	refusal := c.findStampRefusal()
	if request.Snapshot != nil && c.context.View.Synchronized { // It needs no other region.
		refusal = nil
	}
	if c.draining && (refusal != nil || !request.IsSystemOnly()) { // A draining node still changes its lease.
		refusal = errDraining
	}
	if refusal != nil {
		c.context.Counters[protocol.CallsRefusedUnavailable]++
		return refusal
	}
	if err := request.ValidateGroups(c.context.Layout); err != nil {
		return err
	}
	// An expiry is final, so this node's clock alone must not cause it. Execution checks again.
	age := min(c.context.ClusterTime, c.context.View.ConfirmedTime) - request.ID.GetCreationTime()
	if age > c.context.RequestWindow && !request.IsReadOnly() {
		err := c.newExpiredError(request.ID)
		err.IsNotAttempted = true
		return err
	}
	return nil
}

func (c *Coordinator) newExpiredError(id txn.RequestID) *txn.Error {
	return &txn.Error{
		Code:    txn.CodeExpired,
		Message: fmt.Sprintf("request ID %v is older than the request window of %v; whether an earlier call with it committed is unknown", id, c.context.RequestWindow),
	}
}
