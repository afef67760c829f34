package execution

import (
	"math"
	"slices"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

func (e *Executor) addDelivery(delivery *protocol.Delivery) {
	// A later delivery implies an empty one, which bounds the queue of a replica that is stuck.
	if last := len(e.deliveries) - 1; last > 0 && len(e.deliveries[last].Batches) == 0 {
		e.deliveries = e.deliveries[:last]
	}
	e.deliveries = append(e.deliveries, delivery)
}

// withdrawDeliveries accepts a protocol.LogFloor.
func (e *Executor) withdrawDeliveries(floor state.Slot) {
	e.deliveries = slices.DeleteFunc(e.deliveries, func(delivery *protocol.Delivery) bool { return delivery.Slot <= floor })
	start, end := e.slots.findIndexAfter(e.delivered), e.slots.findIndexAfter(max(e.delivered, floor))
	for _, s := range e.slots.slots[start:end] { // These hold only early messages, which the records make needless.
		e.accounts.earlySize -= s.earlySize
	}
	e.slots.removeSlots(start, end)
	e.logFloor = floor
}

func (e *Executor) canQueueSlot() bool {
	if e.fetcher.HasRecords() && !e.mayTakeRecords() {
		return false
	}
	hasSlot := e.fetcher.HasRecords() || len(e.deliveries) > 0 && (e.deliveries[0].Slot <= e.delivered || e.mayExecute(e.deliveries[0]))
	return hasSlot && e.accounts.hasCapacity() && e.mayLoad() && !e.fetcher.IsWaitingForSnapshot() && e.isGateKnown()
}

// mayExecute holds a delivery that follows withdrawn ones or names an unknown group, and with it all later ones.
func (e *Executor) mayExecute(delivery *protocol.Delivery) bool {
	return e.delivered >= e.logFloor && e.fetcher.MayExecute(delivery.Slot) &&
		!slices.ContainsFunc(delivery.Batches, func(c protocol.Candidate) bool { return c.Batch.NeededGroupCount > e.context.Layout.GroupCount })
}

// queueSlots creates the tasks of the next slots, from a peer's records if it has any.
func (e *Executor) queueSlots() {
	e.supplyQueuedSlots()
	stepAttempts := e.phases.limitStep(e.tuning.StepAttempts)
	for attemptCount := 0; attemptCount < stepAttempts && e.canQueueSlot(); {
		// A delivery that records have passed goes first, which frees its batches.
		if e.fetcher.HasRecords() && (len(e.deliveries) == 0 || e.deliveries[0].Slot > e.delivered) {
			attemptCount += 1 + e.takeRecords(math.MaxUint64)
			continue
		}
		if e.deliveries[0].Slot <= e.delivered {
			e.deliveries[0], e.deliveries = nil, e.deliveries[1:]
		} else {
			attemptCount += e.queueDeliveries(stepAttempts - attemptCount)
		}
	}
}

// prepareDeliveries returns the next delivery, and as many further ones as will probably fit, with their slots.
func (e *Executor) prepareDeliveries(maxAttemptCount int) (slots []builtSlot, attemptCount int) {
	// The tasks of trades take about 12 times the size of their batches, and have a key for every 48 bytes or more.
	const sizePerBatchByte, batchBytesPerKey = 16, 44
	slots, batchBytes := e.builtSlots[:0], 0
	for index, delivery := range e.deliveries {
		if index > 0 && (attemptCount >= maxAttemptCount || delivery.Slot <= e.deliveries[index-1].Slot || !e.mayExecute(delivery) ||
			sizePerBatchByte*batchBytes >= e.accounts.getFreeBacklogSize() || !e.mayLoadAfter(batchBytes/batchBytesPerKey)) {
			break
		}
		built, taskCount := builtSlot{delivery: delivery}, 0
		for _, candidate := range delivery.Batches {
			taskCount, batchBytes = taskCount+candidate.Batch.Count, batchBytes+len(candidate.Batch.Data)
		}
		if len(delivery.Batches) > 0 {
			built.slot = e.slots.getOrCreate(delivery.Slot)
			e.prepareSlot(built.slot, taskCount)
		}
		slots, attemptCount = append(slots, built), attemptCount+taskCount
	}
	return slots, attemptCount
}

// queueDeliveries queues the next delivery and some further ones, and returns the number of their attempts. Their tasks
// are built together. Those of a slot that then turns out not to fit, or to follow an attempt on the gate, are discarded.
func (e *Executor) queueDeliveries(maxAttemptCount int) int {
	slots, attemptCount := e.prepareDeliveries(maxAttemptCount)
	hasSubscribers := len(e.substitution.subscribers) > 0
	e.phases.runRanges(min(e.phases.countParts(attemptCount), len(slots)), len(slots), func(partIndex, start, end int) {
		for index := start; index < end; index++ {
			e.phases.parts[partIndex].builder.buildSlot(&slots[index], &e.systemRows, hasSubscribers)
		}
	})
	tasks, slotCount := e.newTasks[:0], 0
	for keyCount := 0; slotCount < len(slots) && (slotCount == 0 || !slots[slotCount-1].usesGate && e.accounts.hasCapacity() && e.mayLoadAfter(keyCount)); slotCount++ {
		if built := &slots[slotCount]; built.slot != nil {
			s, delivery := built.slot, built.delivery
			s.postedAt = delivery.PostedAt
			s.trace = txn.Trace{FastPath: delivery.FastPath, Fsync: delivery.SyncDuration, VoteWait: e.context.ClusterTime - (e.context.Now - s.postedAt) - s.slot.GetEndTime()}
			tasks, keyCount, e.accounts.backlogSize = append(tasks, s.tasks...), keyCount+built.keyCount, e.accounts.backlogSize+built.size
		}
	}
	for _, built := range slots[slotCount:] {
		if built.slot != nil {
			built.slot.discardTasks(e.freeMemory)
		}
	}
	e.applyClosedGate(tasks)
	e.queueTasks(tasks)
	last := slots[slotCount-1].delivery
	clear(e.deliveries[:slotCount])
	clear(slots)
	clear(tasks)
	e.deliveries, e.nextSlot, e.builtSlots, e.newTasks = e.deliveries[slotCount:], last.Next, slots, tasks
	e.advanceDelivered(last.Slot)
	return len(tasks)
}

// advanceDelivered handles the messages that have waited for the slots up to slot.
func (e *Executor) advanceDelivered(slot state.Slot) {
	slots := e.slots.getRange(e.delivered, slot)
	e.delivered = slot
	for _, s := range slots {
		e.accounts.earlySize -= s.earlySize
		s.earlySize, s.deliveredAt = 0, e.context.Now
		for _, event := range s.earlyEvents {
			e.handleBatchEvent(event)
		}
		s.earlyEvents = nil
		e.handleEarlyReports(s)
	}
}

// handleBatchEvent accepts a protocol.Decision or a protocol.UnlistedBatch.
func (e *Executor) handleBatchEvent(event any) {
	decision, isDecision := event.(protocol.Decision)
	batch := decision.Batch
	if !isDecision {
		batch = event.(protocol.UnlistedBatch).Batch
	}
	if batch.Slot > e.delivered {
		if isDecision || e.accounts.hasEarlyRoom() {
			s := e.holdSlot(batch.Slot, batch.GetMemorySize())
			s.earlyEvents = append(s.earlyEvents, event)
		}
		return
	}
	var program txn.Program
	for id, body := range batch.ListAttempts() {
		ref := wire.Ref{Slot: batch.Slot, ID: id}
		switch s, index := e.slots.findAttempt(ref); {
		case s == nil && !isDecision && e.isRetained(ref.Slot):
			decodeProgram(&program, body, ref)
			e.outbox.announceExclusion(ref, &program, batch.ResultRegions)
		case s != nil && isDecision && s.undecidedCount > 0 && s.tasks[index].isUndecided:
			t := s.tasks[index]
			if e.decideTask(t, decision.Included); !decision.Included {
				t.getAnswer().verdict, t.getAnswer().hasResult = txn.VerdictExcluded, true
				e.outbox.announceExclusion(ref, &t.program, batch.ResultRegions)
			}
		}
	}
}

// decideTask records whether t takes effect.
func (e *Executor) decideTask(t *task, isIncluded bool) {
	if !isIncluded {
		if t.isExcluded = true; t.stage == stageQueued && !t.hasReportedEarly {
			t.getAnswer().report = txn.ExcludedReport
		}
	}
	if t.isUndecided {
		t.isUndecided = false
		t.slot.undecidedCount--
		t.waitCount--
		e.sharing.retrySharing(t)
	}
	e.scheduleTask(t)
}

// announceExclusion tells the other participants and the coordinator that this group's
// slot lacks an attempt.
func (o *outbox) announceExclusion(ref wire.Ref, program *txn.Program, resultRegions uint8) {
	o.broadcastReport(ref, program, txn.ExcludedReport)
	if resultRegions>>o.context.Region&1 != 0 {
		o.sendResult(&wire.Result{Ref: ref, Verdict: txn.VerdictExcluded}, program.HasRequestID())
	}
}
