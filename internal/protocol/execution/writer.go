package execution

import (
	"fmt"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/arena"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/divergence"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// An idle store only advances its applied slot, every idleWriteInterval.
	idleWriteInterval = time.Second
	// maxBatchSize ends a batch early, by the measure of memoryAccounts.backlogSize.
	maxBatchSize = 16 << 20
	// The buffers of a batch are kept for a later one up to maxReusedBatchSize, or a third of the backlog's share.
	// Those of a backlog must fit, or growing them again would slow the replica when it can least afford that.
	maxReusedBatchSize = 16 << 20
)

// writer collects executed slots into batches for the store. Tasks resolve out of slot
// order, so a batch takes each task's own writes and not the overlay's current values.
type writer struct {
	context  *protocol.Context
	phases   *phaseRunner
	detector *divergence.Detector

	collected, applied state.Slot
	// resolved and durable are as in wire.Progress. synced is the last protocol.DurableSlot.
	resolved, durable, synced state.Slot
	unsynced                  []writeMark // Oldest first.

	next, outstanding *pendingWrite
	batchNumber       uint64 // Of next.
	emittedAt         time.Duration
	freeWrites        arena.Pool[pendingWrite]

	cuts        []state.Slot         // Ascending, above collected.
	syncRequest protocol.SyncRequest // If not zero, the first batch that satisfies it is synced.

	isProgressRequested bool // Since the last batch.
}

// isFreeingMemory reports whether a write is pending. A next batch without tasks frees no memory, and may wait
// for idleWriteInterval.
func (w *writer) isFreeingMemory() bool {
	return w.outstanding != nil || w.next != nil && w.next.size > 0
}

// writeMark is the progress that a batch makes.
type writeMark struct{ applied, resolved state.Slot }

// requestCut makes a later batch end exactly at slot, unless slot has passed.
func (w *writer) requestCut(slot state.Slot) {
	answer := protocol.CutAnswer{Slot: slot}
	if slot <= w.collected {
		answer.Err = fmt.Errorf("execution has already passed slot %d; retry", slot)
	} else if index, found := slices.BinarySearch(w.cuts, slot); !found {
		w.cuts = slices.Insert(w.cuts, index, slot)
	}
	w.context.Post(protocol.RoleDriver, answer)
}

// setDurableSlot reports that the store would recover to at least slot. Of several batches
// that end at that slot, only the first is known to be durable.
func (w *writer) setDurableSlot(slot state.Slot) {
	w.synced = max(w.synced, slot)
	for len(w.unsynced) > 0 && w.unsynced[0].applied <= w.synced {
		w.durable, w.unsynced = w.unsynced[0].resolved, w.unsynced[1:]
	}
}

func (w *writer) getNextWrite() *pendingWrite {
	if w.next == nil {
		w.next = w.freeWrites.Get()
		w.next.batch.AppliedSlot, w.next.number = w.collected, w.batchNumber
	}
	return w.next
}

// collectSlots moves executed slots into the next batch, up to a cut.
func (e *Executor) collectSlots() {
	w := &e.writer
	if w.next != nil && (w.next.batch.Cut || w.next.size >= maxBatchSize) {
		return
	}
	through := max(e.executed, e.findDeferrableSlot())
	if len(w.cuts) > 0 {
		through = min(through, w.cuts[0])
	}
	if through <= w.collected {
		return
	}
	next, slots := e.writer.getNextWrite(), e.slots.getRange(w.collected, through)
	// The outputs of a step wait for its end, so the slots that a stalled chain has held back take several steps.
	// Each takes at least a fixed share, which bounds the number of steps without any output.
	const maxRemainderRatio = 8
	remainingCount := e.phases.limitStep(e.tuning.StepAttempts)
	for index, s := range slots {
		if remainingCount <= 0 && index > len(slots)/maxRemainderRatio {
			through, slots = slots[index-1].slot, slots[:index]
			e.context.WakeAt(e.context.Now)
			break
		}
		if remainingCount -= len(s.ids); s.unresolvedCount > 0 {
			e.deferUnresolvedTasks(s)
		} else if s.memory != nil {
			next.memory = append(next.memory, s.memory)
		}
		if next.size += s.resolvedSize; next.size >= maxBatchSize {
			through, slots = s.slot, slots[:index+1]
			break
		}
	}
	e.writer.collectTasks(slots)
	w.collected, next.batch.AppliedSlot = through, through
	if e.advanceExecuted(); len(w.cuts) == 0 || w.cuts[0] != through {
		return
	}
	if w.cuts, next.batch.Cut = w.cuts[1:], len(e.deferred.slots) == 0; !next.batch.Cut {
		err := fmt.Errorf("slot %d has an attempt that waits for another replica group; retry", e.deferred.slots[0].slot)
		e.context.Post(protocol.RoleDriver, protocol.CutAnswer{Slot: through, Err: err})
	}
}

// collectTasks adds the writes and the records of slots, whose tasks are all resolved, to the next batch.
func (w *writer) collectTasks(slots []*slotState) {
	next, phases, earlierCount := w.next, w.phases, len(w.next.tasks)
	for _, s := range slots {
		next.tasks = append(next.tasks, s.tasks...)
	}
	var largeSizes [maxPartCount]int
	partCount := max(min(phases.countParts(len(next.tasks)-earlierCount), len(slots)), 1)
	phases.runRanges(partCount, len(slots), func(index, start, end int) {
		p := &phases.parts[index]
		next.recordData[index] = p.recorder.reserveRecords(next.recordData[index], slots[start:end])
		for _, s := range slots[start:end] {
			next.recordData[index] = p.recorder.appendRecord(next.recordData[index], s, func(t *task) {
				if t.batchNumber = next.number; t.isLarge {
					largeSizes[index] += t.size
				}
				p.addLinks(t, partCount)
			})
			clear(s.tasks)
			s.tasks, s.memory = s.tasks[:len(s.ids)], nil
		}
	})
	phases.runLanes(partCount, next.addLinks)
	for index := range partCount {
		recorder := &phases.parts[index].recorder
		for _, record := range recorder.records {
			next.batch.Records = append(next.batch.Records, state.SlotRecord{Slot: record.slot})
			next.recordRanges = append(next.recordRanges, recordRange{index, record.start, record.end})
			w.detector.AddSums(record.slot, record.sums)
		}
		recorder.records = recorder.records[:0]
		w.addLargeSize(largeSizes[index])
	}
}

// collectTask adds the writes of one resolved task to the next batch.
func (w *writer) collectTask(t *task) {
	next := w.next
	for i := range t.links {
		link := newLaneLink(t, &t.links[i])
		next.addLink(&link)
	}
	if t.batchNumber, next.tasks, next.size = next.number, append(next.tasks, t), next.size+t.size; t.isLarge {
		w.addLargeSize(t.size)
	}
}

// addLargeSize follows the collection of large tasks with size bytes.
func (w *writer) addLargeSize(size int) {
	if size > 0 {
		w.next.largeSize += size
		w.phases.releaseScratch()
	}
}

func (e *Executor) emitWrite() {
	w := &e.writer
	if e.collectSlots(); w.next == nil || w.outstanding != nil || e.isWriteHeld() {
		return
	}
	next, batch := w.next, &w.next.batch
	next.resolved = e.getResolvedSlot(batch.AppliedSlot)
	// protocol.DurableSlot identifies only a batch that advances the applied slot.
	batch.Sync = w.syncRequest != protocol.SyncRequest{} && batch.AppliedSlot >= max(w.syncRequest.Applied, w.applied+1) && next.resolved >= w.syncRequest.Resolved
	deadline := w.emittedAt + e.tuning.WriteInterval
	if next.size == 0 && len(batch.Entries) == 0 && len(next.tasks) == 0 && !w.isProgressRequested {
		deadline = w.emittedAt + idleWriteInterval
	}
	if e.context.Now < deadline && !batch.Cut && !batch.Sync && next.size < maxBatchSize && (!e.accounts.isFull() || next.size == 0) {
		e.context.WakeAt(deadline)
		return
	}
	if batch.Sync {
		w.syncRequest = protocol.SyncRequest{}
	}
	next.finishBatch(e.phases)
	batch.EffectSum = w.detector.GetEffectSum(batch.AppliedSlot)
	// After a restart, a deferred attempt looks up the stored result of its request again.
	const timestampBytes = 6
	oldest := txn.NewRequestID(time.Unix(0, int64(max(0, next.resolved.GetEndTime()-e.context.RequestWindow))), 0, 0)
	batch.ResultsExpireBefore = string(oldest[:timestampBytes])
	view, group := e.context.View, e.context.Group
	batch.RecordsNeededAfter = min(next.resolved, view.Groups[group].MajorityDurable, view.GetPulledRecordsBound(group))
	w.outstanding, w.next, w.emittedAt = next, nil, e.context.Now
	w.batchNumber++
	w.isProgressRequested = false
	e.context.Post(protocol.RoleDriver, batch)
}

// completeWrite reports that the last batch is visible to reads, and reuses it.
func (e *Executor) completeWrite() {
	w, write := &e.writer, e.writer.outstanding
	write.releaseTasks(e.phases, &e.overlay, e.freeMemory)
	if write.batch.AppliedSlot > w.applied {
		w.unsynced = append(w.unsynced, writeMark{write.batch.AppliedSlot, write.resolved})
	}
	w.outstanding, w.applied, w.resolved = nil, write.batch.AppliedSlot, write.resolved
	e.accounts.backlogSize -= write.size
	e.accounts.resolvedSize -= write.size
	e.throttle.size -= write.largeSize
	e.eviction.loadedBytes -= write.loadedBytes
	e.writer.setDurableSlot(w.synced)
	e.discardAnswers()
	if write.getBufferBytes() <= min(maxReusedBatchSize, e.context.GetQueueBytes(protocol.BacklogShare)/3) {
		write.resetBuffers()
		w.freeWrites.Put(write)
	}
}
