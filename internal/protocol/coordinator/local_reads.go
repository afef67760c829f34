package coordinator

import (
	"fmt"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// A local read is in no log. One replica of each participant reports its keys, with the slots for which that report holds, and
// the coordinator evaluates the read at a slot that all of them include. snapshot_reads.go and strict_reads.go choose that slot.

const (
	// The memory of a local read without its request and reports.
	localReadMemoryBytes = 1024
	minLocalReadBytes    = 1 << 20
	// readPollInterval is the period at which the timeouts of local reads are examined.
	readPollInterval = 10 * time.Millisecond
	// replicaQueueTimeout exceeds the time for which a replica queues a read before it refuses that.
	replicaQueueTimeout = 600 * time.Millisecond
	maxReadRequestBytes = 128 << 10
)

var (
	errReadsOverloaded   = newRefusal(txn.CodeOverloaded, "the node has no capacity for more reads", overloadRetryAfter)
	errReplicaOverloaded = newRefusal(txn.CodeOverloaded, "a replica has no capacity for more reads", overloadRetryAfter)
)

type localReads struct {
	byID   map[uint64]*localRead
	polled []*localRead // By age, including some that are finished.
	// nextID starts at random, as do the numbers of bound requests, so that no answer to an earlier process counts.
	nextID    uint64
	size      int
	pollTimer protocol.Timer
	// requests leave at requestsDueAt, or else one batching interval after requestsSentAt.
	requests                      []requestBuffer
	requestsDueAt, requestsSentAt time.Duration
	strict                        strictReads

	limits                    []readLimit // By group.
	detourBudget, hedgeBudget protocol.TokenBucket
	// Once a read has waited for capacity in vain, the next are refused at once until overloadedUntil.
	overloadedUntil time.Duration

	evaluator txn.LocalReadEvaluator
	reports   []txn.Report // Scratch.
}

type readPhase uint8

const (
	phaseHeld     readPhase = iota // It waits for capacity.
	phaseSnapshot                  // Its parts are read until they have a slot in common.
	phaseFirst                     // A strict read of several partitions, before its bounds.
	phaseBounded                   // Each part waits for the bound of its group, and then for a report there.
)

type localRead struct {
	call  *call // Nil once it is finished.
	id    uint64
	phase readPhase
	parts []readPart // Parallel to the plan's Groups.
	// minSlot is the least slot of its position. arrivalTime is in cluster time.
	minSlot     state.Slot
	arrivalTime time.Duration
	// waitUntil ends phaseHeld, or the waits of the replicas for slots and writes.
	waitUntil  time.Duration
	size       int
	roundCount int
	watch      readWatch
	// isOptimistic marks a strict read of several partitions.
	isOptimistic, isRemote bool
	partMemory             [2]readPart
}

// readPart is what a read knows of one group.
type readPart struct {
	// report holds at the end of every slot from first to last.
	report      txn.Report
	first, last state.Slot
	// While isRequested, it needs a report with last at minSlot or above.
	minSlot                 state.Slot
	needsBound, isRequested bool
	isExact                 bool // See wire.ReadRequest.
	askedRegions            uint8
	replica                 topology.NodeID // The last that was asked.
	// hedgeAt is the timeout of its request, or while it needs a bound, that of its echo.
	hedgeAt time.Duration
}

type requestBuffer struct {
	replica topology.NodeID
	data    []byte
}

// admitLocalRead reports whether it has taken over pending, which has no attempt yet.
func (c *Coordinator) admitLocalRead(pending *call) bool {
	l, plan := &c.localReads, &pending.plan
	if !plan.ReadOnly {
		return false
	}
	if err := c.findTimeRefusal(plan); err != nil {
		c.completeAdmission(pending, err)
		return true
	}
	if c.placeLocalRead(plan); plan.Snapshot == nil && !c.mayReadWithoutLog(pending) {
		return false
	}
	hasCapacity := l.size < c.getMaxLocalReadSize() && c.takeReadCapacity(plan)
	if !hasCapacity && plan.Snapshot == nil { // A group that decides nothing lags, and so also counts as congested.
		if err := c.findUnavailability(pending); err != nil {
			c.completeAdmission(pending, err)
			return true
		}
	}
	if l.size >= c.getMaxLocalReadSize() || !hasCapacity && c.context.Now < l.overloadedUntil {
		l.overloadedUntil = c.context.Now + overloadHold
		c.completeAdmission(pending, errReadsOverloaded)
		return true
	}
	r := &localRead{call: pending, arrivalTime: c.context.ClusterTime, size: localReadMemoryBytes + 2*plan.Size}
	r.parts = slices.Grow(r.partMemory[:0], len(plan.Groups))[:len(plan.Groups)]
	l.size, l.polled = l.size+r.size, append(l.polled, r)
	c.assignReadID(r)
	if !hasCapacity {
		r.waitUntil = c.context.Now + min((pending.deadline-c.context.Now)/2, c.tuning.MaxAdmissionWait)
		c.context.Counters[protocol.CallsQueued]++
		c.acknowledgeRead(r, r.waitUntil-c.context.Now+c.context.View.GetMaxRoundTrip())
	} else {
		c.startLocalRead(r)
	}
	return true
}

func (c *Coordinator) getMaxLocalReadSize() int {
	return max(c.context.GetQueueBytes(protocol.LocalReadShare), minLocalReadBytes)
}

// assignReadID makes r ignore the answers to its earlier requests.
func (c *Coordinator) assignReadID(r *localRead) {
	l := &c.localReads
	delete(l.byID, r.id)
	r.id, l.byID[l.nextID] = l.nextID, r
	l.nextID++
}

func (c *Coordinator) startLocalRead(r *localRead) {
	if r.call.plan.Snapshot != nil {
		c.startSnapshotRead(r)
	} else {
		c.startStrictRead(r)
	}
}

func (c *Coordinator) acknowledgeRead(r *localRead, dueIn time.Duration) {
	c.answers.Stamps = append(c.answers.Stamps, txn.Stamp{Token: r.call.token, ResultDueIn: dueIn})
}

// requestPart asks replica for a report of one participant at minSlot or later.
func (c *Coordinator) requestPart(r *localRead, participant int, replica topology.NodeID, minSlot state.Slot) {
	context, part := c.context, &r.parts[participant]
	region := context.Layout.GetRegion(replica)
	slotWait := max(minSlot.GetEndTime()+context.View.GetDecisionDelay()-context.ClusterTime, 0)
	part.minSlot, part.isRequested, part.replica, part.askedRegions = minSlot, true, replica, part.askedRegions|1<<region
	l, dueAt := &c.localReads, context.Now
	switch r.phase {
	case phaseFirst:
		dueAt += c.getBatchingInterval()
	case phaseBounded: // It would wait for its slot anyway.
		dueAt += min(slotWait/2, c.getBatchingInterval())
	}
	l.requestsDueAt = min(l.requestsDueAt, dueAt)
	part.hedgeAt = dueAt + min(slotWait, context.View.GetMaxRoundTrip()) + context.View.RoundTrips[region] + pullMargin
	if remoteRegions := part.askedRegions &^ (1 << context.Region); remoteRegions == 1<<region { // A timeout there would cost a third round trip.
		part.hedgeAt = dueAt
	}
	c.sendReadRequest(replica, &r.call.plan, participant, wire.ReadRequest{
		ID: r.id, MinSlot: minSlot, KnownSlot: part.last, MaxWait: max(r.waitUntil-context.Now, 0), IsOptimistic: r.isOptimistic, IsExact: part.isExact,
	})
}

func (c *Coordinator) sendReadRequest(replica topology.NodeID, plan *txn.Plan, participant int, request wire.ReadRequest) {
	l := &c.localReads
	index := slices.IndexFunc(l.requests, func(buffer requestBuffer) bool { return buffer.replica == replica })
	if index < 0 {
		index, l.requests = len(l.requests), slices.Grow(l.requests, 1)[:len(l.requests)+1]
		l.requests[index].replica = replica
	}
	buffer := &l.requests[index]
	c.stamper.program = plan.AppendProgram(c.stamper.program[:0], participant)
	request.Program = c.stamper.program
	if buffer.data = wire.AppendReadRequest(buffer.data, &request); len(buffer.data) >= maxReadRequestBytes {
		c.flushReadRequests(buffer)
	}
}

func (c *Coordinator) flushReadRequests(buffer *requestBuffer) {
	if len(buffer.data) > 0 {
		c.context.Send(buffer.replica, protocol.RoutePaced, &wire.ReadRequests{SentAt: c.context.Now, Data: c.stamper.memory.Take(&buffer.data)})
	}
}

func (c *Coordinator) handleReadAnswers(from topology.NodeID, answers *wire.ReadAnswers) {
	group := c.context.Layout.GetGroup(from)
	if answers.HasEcho && group < len(c.localReads.limits) { // It may answer an earlier process, which knew more groups.
		c.recordEcho(from, answers.EchoedTime)
	}
	var answer wire.ReadAnswer
	for reader := wire.NewReader(answers.Data); reader.ReadReadAnswer(&answer); {
		c.localReads.handleProbeAnswer(group, &answer)
		r := c.localReads.byID[answer.ID]
		if answer.Status == wire.ReadDiffers {
			c.recheckLocalRead(&answer)
		} else if r == nil {
			continue
		} else if participant := slices.Index(r.call.plan.Groups, group); participant >= 0 && (r.parts[participant].isRequested || answer.Status == wire.ReadConflict) {
			c.handleReadAnswer(r, participant, from, &answer)
		}
	}
}

func (c *Coordinator) handleReadAnswer(r *localRead, participant int, from topology.NodeID, answer *wire.ReadAnswer) {
	part, local := &r.parts[participant], c.context.GetLocalReplica(r.call.plan.Groups[participant])
	isUnchanged := part.report != nil && answer.First <= part.last && part.first <= answer.Last
	switch {
	case answer.Status != wire.ReadServed && answer.Status != wire.ReadConflict && from != local && c.context.View.Health[local] == wire.Healthy:
		return
	case answer.Status == wire.ReadOverloaded:
		c.reads.limitedUntil = c.context.Now + comparisonLimitHold
		c.refuseLocalRead(r, errReplicaOverloaded)
		return
	case answer.Status == wire.ReadLate && r.phase == phaseSnapshot:
		c.abandonSnapshot(r, r.newTooStaleError(answer.Last))
		return
	case answer.Status == wire.ReadLate:
		c.abandonStrictRead(r)
		return
	case answer.Status == wire.ReadConflict:
		c.handleConflict(r, answer.Last)
		return
	case answer.Last < part.minSlot:
		return
	case len(answer.Report) > 0 && answer.Report.GetVerdict() != txn.VerdictEvaluated && (r.phase != phaseSnapshot || !answer.Report.IsMeasurement()):
		c.handleRefusedReport(r, answer.Report)
		return
	case isUnchanged:
		part.last = max(part.last, answer.Last)
	case r.isOptimistic && part.report != nil:
		c.logRead(r)
		return
	case len(answer.Report) == 0:
		return
	default:
		c.localReads.size, r.size = c.localReads.size+len(answer.Report)-len(part.report), r.size+len(answer.Report)-len(part.report)
		part.report, part.first, part.last, r.isRemote = answer.Report, answer.First, answer.Last, r.isRemote || from != local
	}
	part.isRequested = false
	c.advanceLocalRead(r)
}

// handleRefusedReport follows a report without values. The log has the rules for those.
func (c *Coordinator) handleRefusedReport(r *localRead, report txn.Report) {
	if err := gateErrors[report.GetVerdict()]; err != nil {
		c.finishLocalRead(r, txn.Reply{Err: err})
		return
	}
	if r.phase == phaseSnapshot { // Its shard is moving.
		c.abandonSnapshot(r, errNoLocalReplica)
		return
	}
	r.call.neededBytes = txn.GetNeededAllowance([]txn.Report{report})
	c.logRead(r)
}

// advanceLocalRead follows the completion of a part.
func (c *Coordinator) advanceLocalRead(r *localRead) {
	switch first, last := r.findCommonSlots(); {
	case slices.ContainsFunc(r.parts, func(part readPart) bool { return part.isRequested || part.needsBound }):
	case r.phase == phaseSnapshot && c.raiseSnapshotAllowance(r):
	case r.phase != phaseFirst && first <= last:
		c.answerLocalRead(r, last)
		return
	case r.phase == phaseFirst:
		c.awaitBounds(r)
	default:
		c.repeatSnapshotParts(r, first, last)
	}
	// The size of its reports was unknown at its admission. One read may exceed the limit.
	if l := &c.localReads; r.call != nil && l.size-r.size > 2*c.getMaxLocalReadSize() {
		c.refuseLocalRead(r, errReadsOverloaded)
	}
}

// findCommonSlots returns the slots for which all reports hold. There are none if first exceeds last.
func (r *localRead) findCommonSlots() (first, last state.Slot) {
	first, last = r.minSlot, r.parts[0].last
	for i := range r.parts {
		first, last = max(first, r.parts[i].first), min(last, r.parts[i].last)
	}
	return first, last
}

func (c *Coordinator) answerLocalRead(r *localRead, slot state.Slot) {
	l, pending := &c.localReads, r.call
	for i := range r.parts {
		l.reports = append(l.reports, r.parts[i].report)
	}
	ref := wire.Ref{Slot: slot, ID: wire.NewReadID(c.context.Self, r.id)}
	if snapshot := pending.plan.Snapshot; snapshot != nil && ref.GetPosition().Compare(snapshot.MinPosition) <= 0 { // Another read of the slot gave that.
		ref.ID = wire.NewReadIDAbove(wire.AttemptID(snapshot.MinPosition.GetAttemptID()), c.context.Self, r.id)
	}
	result, size := l.evaluator.EvaluateRead(&pending.plan, l.reports, ref.GetPosition())
	l.reports = slices.Delete(l.reports, 0, len(l.reports))
	if r.phase == phaseSnapshot {
		result.Staleness = max(r.arrivalTime-slot.GetEndTime(), 0)
		c.context.Counters[protocol.SnapshotReads]++
	} else {
		c.context.Counters[protocol.StrictReadsUnlogged]++
	}
	c.context.Counters[protocol.CallsAdmitted]++
	c.context.Counters[protocol.CallsAnswered]++
	c.admission.responseSizes.recordResponse(pending.shape, size)
	l.countEndedRead(r)
	c.requestComparison(r, size)
	c.finishLocalRead(r, txn.Reply{Result: result, Trace: txn.Trace{Remote: r.isRemote, SlotEndTime: slot.GetEndTime()}})
}

// removeLocalRead returns the call of r, which is then finished.
func (c *Coordinator) removeLocalRead(r *localRead) *call {
	l, pending := &c.localReads, r.call
	delete(l.byID, r.id)
	l.size -= r.size
	*r = localRead{}
	return pending
}

func (c *Coordinator) finishLocalRead(r *localRead, reply txn.Reply) {
	reply.Token = r.call.token
	c.answers.Replies = append(c.answers.Replies, reply)
	c.releaseCall(c.removeLocalRead(r))
}

func (c *Coordinator) refuseLocalRead(r *localRead, err *txn.Error) {
	c.completeAdmission(c.removeLocalRead(r), err)
}

// flushLocalReads must precede the stamping of calls, to which it may add.
func (c *Coordinator) flushLocalReads() {
	l := &c.localReads
	if len(l.polled) > 0 && l.pollTimer.Fire(c.context, readPollInterval) {
		l.polled = slices.DeleteFunc(l.polled, func(r *localRead) bool {
			if r.call != nil {
				c.pollLocalRead(r)
			}
			return r.call == nil
		})
	}
	c.requestBounds()
	if len(l.requests) == 0 {
		return
	}
	now := c.context.Now
	if dueAt := min(l.requestsDueAt, l.requestsSentAt+c.getBatchingInterval()); now < dueAt {
		c.context.WakeAt(dueAt)
		return
	}
	for i := range l.requests {
		c.flushReadRequests(&l.requests[i])
	}
	l.requests, l.requestsDueAt, l.requestsSentAt = l.requests[:0], protocol.Never, now
}

func (c *Coordinator) pollLocalRead(r *localRead) {
	switch now := c.context.Now; {
	case now >= r.call.deadline:
		c.context.Counters[protocol.CallsTimedOut]++
		c.finishLocalRead(r, txn.Reply{Err: newRefusal(txn.CodeUnavailable, fmt.Sprintf("no result after %v", now-r.call.submittedAt), 0)})
	case r.phase == phaseSnapshot:
		c.pollSnapshotRead(r)
	case r.phase != phaseHeld:
		c.pollStrictRead(r)
	case c.takeReadCapacity(&r.call.plan):
		c.startLocalRead(r)
	case now >= r.waitUntil || now < c.localReads.overloadedUntil:
		c.localReads.overloadedUntil = now + overloadHold
		c.refuseLocalRead(r, errReadsOverloaded)
	}
}
