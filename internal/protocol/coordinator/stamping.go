package coordinator

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/arena"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// stampLead is how long before the last moment for a slot the coordinator stamps it,
	// which allows for a step that is slightly late.
	stampLead = 1200 * time.Microsecond
	// absenceDelay keeps the end of a pause from counting as an absence.
	absenceDelay = 250 * time.Millisecond
	// maxBatchBytes is the size at which a batch accepts no further attempt.
	maxBatchBytes = 128 << 10
	// A larger batch than maxSharedBatchBytes has one attempt, so that no small call waits for the transfer of a large one.
	maxSharedBatchBytes = protocol.LargeBatchBytes * 7 / 8
	// A call whose programs total protocol.LargeBatchBytes is stamped again as a bulk call once its attempts
	// total minBulkRestampBytes. Its margin is their transfer time at restampBytesPerSecond, and doubles.
	minBulkRestampBytes   = 512 << 10
	restampBytesPerSecond = 32 << 20
)

// batch is the attempts that were stamped together.
type batch struct {
	wire.Ref
	calls     []*call // By index; nil once the call has ended or the attempt is excluded.
	openCount int
	placement *topology.Placement // That of its slot, or nil.

	stampedAt, headroom time.Duration
	// pollAt is the earliest deadline of a call, or time to pull results.
	pollAt, pullAt time.Duration
	notices        []groupNotices
	resultRegions  uint8
	isPulled       bool
	dueAt          time.Duration
}

func (a attempt) removeCall() {
	a.batch.calls[a.index] = nil
	a.batch.openCount--
}

// stamper holds the calls that wait for the next stamping period.
type stamper struct {
	nextID wire.AttemptID
	// fresh holds the calls without an attempt, and repeated those that need another.
	fresh, repeated []*call
	queuedAt        time.Duration // Of the first element of fresh.

	// lateness is by how much a recent batch missed its slot, as of latenessAt.
	lateness, latenessAt time.Duration
	// allPresentAt is the last adjustment of the windows at which every node was healthy or slow.
	allPresentAt time.Duration

	shares  []share // By group; scratch.
	program []byte  // Scratch.
	memory  arena.Arena[byte]
	calls   arena.Arena[*call]
}

// share is one group's part of the batch that is being built.
type share struct {
	data  []byte
	count int
}

func (c *Coordinator) enqueueCall(pending *call) {
	s := &c.stamper
	if pending.sentBytes >= protocol.LargeBatchBytes && pending.attemptCount*pending.sentBytes >= minBulkRestampBytes { // Its transfer may be why it was late.
		pending.isBulk = true
	}
	switch {
	case pending.queued:
	case pending.awaitsCopy:
		c.awaitCopy(pending)
	case pending.isBulk:
		c.enqueueBulkCall(pending)
	case pending.attemptCount > 0:
		s.repeated = append(s.repeated, pending)
	default:
		if len(s.fresh) == 0 {
			s.queuedAt = c.context.Now
		}
		s.fresh = append(s.fresh, pending)
	}
	pending.queued = true
}

// GetHeadroom returns the least distance of a new stamp from cluster time. Replicas wait
// for no coordinator, so one that has recently been late pays with a margin of its own.
// A starved node will be late again, and a batch that is late at some replicas only delays every attempt
// behind it by a round trip. While a node is absent, one late replica has that effect, so all coordinators add a margin.
func (c *Coordinator) GetHeadroom() time.Duration {
	view := c.context.View
	if view.IsStarved {
		return view.Headroom + view.MaxMargin*3/2
	}
	if c.isNodeAbsent() {
		return view.Headroom + max(c.getLateness(), view.MaxMargin/2)
	}
	return view.Headroom + c.getLateness()
}

// getRestampHeadroom returns the headroom of a repeated attempt that needs margin. While a node is absent, the attempt
// waits for the farthest vote, and the sum of margin and those of GetHeadroom would take it beyond the contract.
func (c *Coordinator) getRestampHeadroom(margin time.Duration) time.Duration {
	if c.isNodeAbsent() {
		return max(c.GetHeadroom(), c.context.View.Headroom+margin)
	}
	return c.GetHeadroom() + margin
}

func (c *Coordinator) isNodeAbsent() bool {
	return c.admission.adjustedAt-c.stamper.allPresentAt > absenceDelay
}

func (c *Coordinator) getLateness() time.Duration {
	s := &c.stamper
	return protocol.DecayDuration(s.lateness, c.context.Now-s.latenessAt, c.tuning.LatenessHalfLife)
}

// recordLateness raises the margin to one with which b would have been on time. No margin
// helps against a long pause.
func (c *Coordinator) recordLateness(b *batch, lateness time.Duration) {
	view := c.context.View
	if needed := b.headroom - view.Headroom + lateness; lateness <= view.MaxMargin && needed > c.getLateness() {
		c.stamper.lateness, c.stamper.latenessAt = min(needed, view.MaxMargin), c.context.Now
	}
}

// getStampSlot returns the first multiple of the period that ends at least headroom from now.
func (c *Coordinator) getStampSlot(headroom time.Duration) state.Slot {
	period := c.tuning.StampPeriod
	return (state.GetEndedSlot(c.context.ClusterTime+headroom)/period + 1) * period
}

// stampCalls stamps the fresh calls at the last moment for their slot, so that it takes as
// many as possible, and the repeated ones at once.
func (c *Coordinator) stampCalls() {
	s, context := &c.stamper, c.context
	if len(s.fresh) > 0 {
		headroom := c.GetHeadroom()
		slot := c.getStampSlot(headroom)
		if slack := slot.GetEndTime() - context.ClusterTime - headroom; slack > stampLead && context.Now-s.queuedAt < c.tuning.StampPeriod.GetEndTime() {
			context.WakeAt(context.Now + slack - stampLead)
		} else {
			s.fresh = c.sendBatches(s.fresh, slot)
		}
	}
	if len(s.repeated) > 0 {
		var margin time.Duration
		for _, pending := range s.repeated {
			margin = max(margin, c.tuning.RestampMargin<<pending.getBackoffExponent()+pending.lead)
		}
		s.repeated = c.sendBatches(s.repeated, c.getStampSlot(c.getRestampHeadroom(margin)))
	}
}

// sendBatches stamps the calls of queue that have not ended, and returns the empty queue.
func (c *Coordinator) sendBatches(queue []*call, slot state.Slot) []*call {
	queue = slices.DeleteFunc(queue, func(pending *call) bool {
		isDone := pending.done
		if pending.queued = false; isDone {
			c.releaseCall(pending)
		}
		return isDone
	})
	if c.admission.responses.inFlight > 0 { // Large reads get batches of their own.
		slices.SortStableFunc(queue, func(a, b *call) int { return cmp.Compare(a.getBatchClass(), b.getBatchClass()) })
	}
	for remaining := queue; len(remaining) > 0; {
		count, class := 0, remaining[0].getBatchClass()
		for size := 0; count < min(len(remaining), wire.MaxBatchLength) && size < maxBatchBytes && remaining[count].getBatchClass() == class; count++ {
			if size += remaining[count].plan.Size; count > 0 && size > maxSharedBatchBytes {
				break
			}
		}
		c.sendBatch(c.stamper.calls.Clone(remaining[:count]), slot, len(queue))
		remaining = remaining[count:]
	}
	clear(queue)
	return queue[:0]
}

// batchClass separates the calls that need different result regions.
type batchClass int

const (
	classOrdinary batchClass = iota
	classLargeRead
)

func (pending *call) getBatchClass() batchClass {
	if pending.hasLargeResponse && pending.plan.ReadOnly && pending.attemptCount == 0 {
		return classLargeRead
	}
	return classOrdinary
}

// sendBatch stamps calls, which are among stampedCount that get slot now.
func (c *Coordinator) sendBatch(calls []*call, slot state.Slot, stampedCount int) {
	s, context, class := &c.stamper, c.context, calls[0].getBatchClass()
	b := &batch{
		Ref: wire.Ref{Slot: slot, ID: s.nextID}, calls: calls, openCount: len(calls),
		stampedAt: context.Now, headroom: slot.GetEndTime() - context.ClusterTime, placement: c.getPlacement(slot),
	}
	dueIn := b.headroom + context.View.GetDecisionDelay()
	b.pullAt = context.Now + dueIn + c.getPullDelay()
	b.pollAt, c.batches, s.nextID = b.pullAt, append(c.batches, b), s.nextID+wire.MaxBatchLength
	for index, pending := range calls {
		if pending.placement != b.placement {
			c.placeCall(pending, b.placement)
		}
		pending.plan.ReadAllowance, pending.sentBytes = c.getReadAllowance(pending, stampedCount), 0
		for participant, group := range pending.plan.Groups {
			s.program = pending.plan.AppendProgram(s.program[:0], participant)
			pending.sentBytes += len(s.program)
			s.shares[group] = share{wire.AppendAttempt(s.shares[group].data, index, s.program), s.shares[group].count + 1}
		}
		if pending.attemptCount++; pending.attemptCount > 1 {
			context.Counters[protocol.AttemptsRestamped]++
		}
		c.answers.Stamps = append(c.answers.Stamps, txn.Stamp{Token: pending.token, ResultDueIn: dueIn, IsResultCopied: pending.plan.Digest != txn.Digest{}})
		pending.attempts, b.pollAt = append(pending.attempts, attempt{b, index}), min(b.pollAt, pending.deadline)
	}
	context.WakeAt(b.pollAt)
	context.Counters[protocol.AttemptsStamped] += uint64(len(calls))
	b.dueAt, b.resultRegions = context.Now+dueIn, c.chooseResultRegions(class)
	for group := range s.shares {
		if built := &s.shares[group]; built.count > 0 {
			message := &wire.Batch{Ref: b.Ref, ResultRegions: b.resultRegions, IsRetry: calls[0].countRegularAttempts() > 1, Count: built.count, Data: s.memory.Take(&built.data)}
			if message.IsBulk = calls[0].isBulk; message.IsBulk {
				c.sendBulkBatch(group, message)
			} else {
				context.Broadcast(group, message)
			}
			built.count = 0
		}
	}
}

// chooseResultRegions returns this region and the nearest others, until there are two in which every
// node is healthy, or at least three in which every group has two healthy replicas. A pause then costs no
// detection, because a copy is on its way. No copy of a large result would be sent, so another region would only load its disk.
// While View.IsContended, three regions are the most.
func (c *Coordinator) chooseResultRegions(class batchClass) uint8 {
	context := c.context
	regions := uint8(1) << context.Region
	if class == classLargeRead && c.isRegionHealthy(context.Region) {
		return regions
	}
	hasHealthyRegion := c.isRegionHealthy(context.Region)
	for _, region := range context.View.NearestRegions {
		isHealthy := c.isRegionHealthy(region)
		regions |= 1 << region
		if hasThree := bits.OnesCount8(regions) > 2; isHealthy && hasHealthyRegion || hasThree && context.View.IsContended || hasThree && c.hasTwoHealthyReplicas(regions) {
			break
		}
		hasHealthyRegion = hasHealthyRegion || isHealthy
	}
	return regions
}

func (c *Coordinator) isRegionHealthy(region int) bool {
	for group := range c.context.Layout.ListActiveGroups() {
		if c.context.View.Health[c.context.Layout.GetNode(region, group)] != wire.Healthy {
			return false
		}
	}
	return true
}

// hasTwoHealthyReplicas reports whether every group has two healthy replicas in regions, which is a bit set.
func (c *Coordinator) hasTwoHealthyReplicas(regions uint8) bool {
	for group := range c.context.Layout.ListActiveGroups() {
		for region := range c.context.Layout.RegionCount {
			if !c.context.HasHealthyReplica(group, regions&^(1<<region)) {
				return false
			}
		}
	}
	return true
}
