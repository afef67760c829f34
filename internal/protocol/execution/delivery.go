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

func (e *Executor) canQueueSlot() bool {
	if e.fetcher.HasRecords() && !e.mayTakeRecords() {
		return false
	}
	hasSlot := e.fetcher.HasRecords() || len(e.deliveries) > 0 && (e.deliveries[0].Slot <= e.delivered || e.fetcher.MayExecute(e.deliveries[0].Slot))
	return hasSlot && e.hasCapacity() && e.mayLoad() && !e.fetcher.IsWaitingForSnapshot()
}

// queueSlots creates the tasks of the next slots, from a peer's records if it has any.
func (e *Executor) queueSlots() {
	e.supplyQueuedSlots()
	for attemptCount := 0; attemptCount < e.tuning.StepAttempts && e.canQueueSlot(); {
		// A delivery that records have passed goes first, which frees its batches.
		if e.fetcher.HasRecords() && (len(e.deliveries) == 0 || e.deliveries[0].Slot > e.delivered) {
			attemptCount += 1 + e.takeRecords(math.MaxUint64)
			continue
		}
		delivery := e.deliveries[0]
		if e.deliveries[0], e.deliveries = nil, e.deliveries[1:]; delivery.Slot > e.delivered {
			attemptCount += e.queueDelivery(delivery)
		}
	}
}

func (e *Executor) queueDelivery(delivery *protocol.Delivery) (attemptCount int) {
	if len(delivery.Batches) > 0 {
		s := e.slots.getOrCreate(delivery.Slot)
		s.postedAt = delivery.PostedAt
		s.trace = txn.Trace{FastPath: delivery.FastPath, Fsync: delivery.SyncDuration, VoteWait: e.context.ClusterTime - (e.context.Now - s.postedAt) - s.slot.GetEndTime()}
		for _, candidate := range delivery.Batches {
			attemptCount += candidate.Batch.Count
		}
		e.prepareSlot(s, attemptCount)
		// Format 1 numbered all writes of a slot in order.
		isLegacy, legacyVersion := slices.ContainsFunc(delivery.Batches, func(c protocol.Candidate) bool { return c.Batch.Legacy }), uint64(s.slot)<<wire.VersionIndexBits
		for _, candidate := range delivery.Batches {
			for id, body := range candidate.Batch.ListAttempts() {
				t := e.addTask(s, id)
				if t.resultRegions, t.isUndecided = candidate.Batch.ResultRegions, candidate.Undecided; t.isUndecided {
					t.waitCount++
					s.undecidedCount++
				}
				if e.setProgram(t, body); isLegacy && !t.program.ReadOnly {
					t.version = legacyVersion
					legacyVersion++
				}
			}
		}
		e.queueTasks(s.tasks)
	}
	e.nextSlot = delivery.Next
	e.advanceDelivered(delivery.Slot)
	return attemptCount
}

// advanceDelivered handles the messages that have waited for the slots up to slot.
func (e *Executor) advanceDelivered(slot state.Slot) {
	slots := e.slots.getRange(e.delivered, slot)
	e.delivered = slot
	for _, s := range slots {
		e.earlySize -= s.earlySize
		s.earlySize, s.deliveredAt = 0, e.context.Now
		for _, event := range s.earlyEvents {
			e.handleBatchEvent(event)
		}
		for i := range s.earlyReports {
			e.handleReport(&s.earlyReports[i].Report, s.earlyReports[i].source)
		}
		clear(s.earlyReports)
		s.earlyEvents, s.earlyReports = nil, s.earlyReports[:0]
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
		if isDecision || e.hasEarlyRoom() {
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
			e.decodeProgram(&program, body, ref)
			e.announceExclusion(ref, &program, batch.ResultRegions)
		case s != nil && isDecision && s.undecidedCount > 0 && s.tasks[index].isUndecided:
			t := s.tasks[index]
			if e.decideTask(t, decision.Included); !decision.Included {
				t.getAnswer().verdict, t.getAnswer().hasResult = txn.VerdictExcluded, true
				e.announceExclusion(ref, &t.program, batch.ResultRegions)
			}
		}
	}
}

// decideTask records whether t takes effect.
func (e *Executor) decideTask(t *task, isIncluded bool) {
	if !isIncluded {
		if t.isExcluded = true; t.stage == stageQueued {
			t.getAnswer().report = txn.ExcludedReport
		}
	}
	if t.isUndecided {
		t.isUndecided = false
		t.slot.undecidedCount--
		t.waitCount--
		e.retrySharing(t)
	}
	e.scheduleTask(t)
}

// announceExclusion tells the other participants and the coordinator that this group's
// slot lacks an attempt.
func (e *Executor) announceExclusion(ref wire.Ref, program *txn.Program, resultRegions uint8) {
	e.broadcastReport(ref, program, txn.ExcludedReport)
	if resultRegions>>e.context.Region&1 != 0 {
		e.sendResult(&wire.Result{Ref: ref, Verdict: txn.VerdictExcluded}, false)
	}
}
