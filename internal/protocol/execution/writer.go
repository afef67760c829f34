package execution

import (
	"fmt"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/arena"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// An idle store only advances its applied slot, every idleWriteInterval.
	idleWriteInterval = time.Second
	// maxBatchSize ends a batch early, by the measure of Executor.backlogSize.
	maxBatchSize = 16 << 20
	// The buffers of a batch are kept for a later one up to maxReusedBatchSize, or a third of the backlog's share.
	// Those of a backlog must fit, or growing them again would slow the replica when it can least afford that.
	maxReusedBatchSize = 12 << 20
	entryMemoryBytes   = 80
)

// writer collects executed slots into batches for the store. Tasks resolve out of slot
// order, so a batch takes each task's own writes and not the overlay's current values.
type writer struct {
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
	entry       wire.RecordEntry     // Scratch.
}

// isFreeingMemory reports whether a write is pending. A next batch without tasks frees no memory, and may wait
// for idleWriteInterval.
func (w *writer) isFreeingMemory() bool {
	return w.outstanding != nil || w.next != nil && w.next.size > 0
}

// writeMark is the progress that a batch makes.
type writeMark struct{ applied, resolved state.Slot }

// pendingWrite is a WriteBatch with its tasks, which keep its keys in the overlay.
type pendingWrite struct {
	batch    state.WriteBatch
	resolved state.Slot
	tasks    []*task
	// memory is used only by those tasks. hasUnlistedMemory is set if some are in other memory.
	memory            []*taskMemory
	hasUnlistedMemory bool
	// Its tasks' shares of Executor.backlogSize, throttle.size and eviction.loadedBytes.
	size, largeSize, loadedBytes int
	// recordData holds the data of batch.Records, each of which begins at its element of recordStarts.
	recordData   []byte
	recordStarts []int
	// deferredIndexes locates the elements of batch.Entries in state.DeferredSpace.
	deferredIndexes map[wire.Ref]int
}

// requestCut makes a later batch end exactly at slot, unless slot has passed.
func (e *Executor) requestCut(slot state.Slot) {
	answer := protocol.CutAnswer{Slot: slot}
	if slot <= e.writer.collected {
		answer.Err = fmt.Errorf("execution has already passed slot %d; retry", slot)
	} else if index, found := slices.BinarySearch(e.writer.cuts, slot); !found {
		e.writer.cuts = slices.Insert(e.writer.cuts, index, slot)
	}
	e.context.Post(protocol.RoleDriver, answer)
}

// setDurableSlot reports that the store would recover to at least slot. Of several batches
// that end at that slot, only the first is known to be durable.
func (e *Executor) setDurableSlot(slot state.Slot) {
	w := &e.writer
	w.synced = max(w.synced, slot)
	for len(w.unsynced) > 0 && w.unsynced[0].applied <= w.synced {
		w.durable, w.unsynced = w.unsynced[0].resolved, w.unsynced[1:]
	}
}

func (e *Executor) getNextWrite() *pendingWrite {
	w := &e.writer
	if w.next == nil {
		w.next = w.freeWrites.Get()
		w.next.batch.AppliedSlot = w.collected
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
	next := e.getNextWrite()
	for _, s := range e.slots.getRange(w.collected, through) {
		if e.collectSlot(s); next.size >= maxBatchSize {
			through = s.slot
			break
		}
	}
	w.collected, next.batch.AppliedSlot = through, through
	if e.advanceExecuted(); len(w.cuts) == 0 || w.cuts[0] != through {
		return
	}
	if w.cuts, next.batch.Cut = w.cuts[1:], len(e.deferred.slots) == 0; !next.batch.Cut {
		err := fmt.Errorf("slot %d has an attempt that waits for another replica group; retry", e.deferred.slots[0].slot)
		e.context.Post(protocol.RoleDriver, protocol.CutAnswer{Slot: through, Err: err})
	}
}

// collectSlot adds the writes and the record of s to the next batch. The record omits reads:
// a group that pulls one later gets "excluded", which has the same effect on its state, and
// by then every group has emitted its real report.
func (e *Executor) collectSlot(s *slotState) {
	next := e.writer.next
	start := len(next.recordData)
	next.recordData = append(next.recordData, wire.FormatVersion)
	if s.memory != nil && s.unresolvedCount == 0 {
		next.memory = append(next.memory, s.memory)
	}
	for index, t := range s.tasks {
		if prefetchTasks(s.tasks, index); t.stage != stageResolved {
			e.deferTask(t)
			continue
		}
		if !t.program.ReadOnly && !t.isExcluded {
			next.recordData = wire.AppendRecordEntry(next.recordData, e.describeEffects(t))
		}
		e.collectTask(t)
	}
	clear(s.tasks)
	if s.memory, s.unresolvedCount = nil, 0; len(next.recordData) == start+1 {
		next.recordData = next.recordData[:start]
		return
	}
	next.batch.Records, next.recordStarts = append(next.batch.Records, state.SlotRecord{Slot: s.slot}), append(next.recordStarts, start)
}

// describeEffects returns the record entry of a resolved write, in scratch memory.
func (e *Executor) describeEffects(t *task) *wire.RecordEntry {
	if t.effects != nil {
		return t.effects
	}
	entry := &e.writer.entry
	*entry = wire.RecordEntry{ID: t.ID, VersionIndex: t.getVersionIndex(), RequestID: t.program.ID, Reports: entry.Reports[:0], Writes: entry.Writes[:0]}
	if len(t.reports) > 1 {
		entry.Reports = append(entry.Reports, wire.GroupReport{Group: e.context.Group, Data: t.reports[t.program.Participant]})
	}
	for i := range t.keys {
		switch key := &t.keys[i]; {
		case !key.written:
		case key.space == state.ResultSpace:
			entry.StoredResult, entry.HomePartition = key.own.Value, t.links[key.link].hash
		default:
			entry.Writes = append(entry.Writes, wire.Write{Key: key.key, Value: key.own.Value, Deleted: key.own.Version == 0})
		}
	}
	return entry
}

func (t *task) getVersionIndex() int { return int(t.version & (1<<wire.VersionIndexBits - 1)) }

// collectTask adds the writes of a resolved task to the next batch.
func (e *Executor) collectTask(t *task) {
	w, next := &e.writer, e.writer.next
	for i := range t.keys {
		key := &t.keys[i]
		if !key.written {
			continue
		}
		stored, shared := state.Entry{Space: key.space, Key: key.key, Value: key.own.Value, Version: key.own.Version}, key.entry
		if shared != nil && shared.batchNumber == w.batchNumber {
			next.batch.Entries[shared.batchIndex] = stored
			continue
		}
		key.batchIndex, next.batch.Entries = int32(len(next.batch.Entries)), append(next.batch.Entries, stored)
		if shared != nil {
			shared.batchNumber, shared.batchIndex = w.batchNumber, key.batchIndex
		}
	}
	if t.effects != nil {
		next.batch.FirstCopiedSlot = getLowerSlot(next.batch.FirstCopiedSlot, t.Slot)
	}
	t.batchNumber, next.tasks, next.size = w.batchNumber, append(next.tasks, t), next.size+t.size
	if t.isLarge {
		next.largeSize += t.size
		e.releaseScratch()
	}
}

func (e *Executor) emitWrite() {
	w := &e.writer
	if e.collectSlots(); w.next == nil || w.outstanding != nil {
		return
	}
	next, batch := w.next, &w.next.batch
	next.resolved = e.getResolvedSlot(batch.AppliedSlot)
	// protocol.DurableSlot identifies only a batch that advances the applied slot.
	batch.Sync = w.syncRequest != protocol.SyncRequest{} && batch.AppliedSlot >= max(w.syncRequest.Applied, w.applied+1) && next.resolved >= w.syncRequest.Resolved
	deadline := w.emittedAt + e.tuning.WriteInterval
	if next.size == 0 && len(batch.Entries) == 0 {
		deadline = w.emittedAt + idleWriteInterval
	}
	if e.context.Now < deadline && !batch.Cut && !batch.Sync && next.size < maxBatchSize && (!e.isFull() || next.size == 0) {
		e.context.WakeAt(deadline)
		return
	}
	if batch.Sync {
		w.syncRequest = protocol.SyncRequest{}
	}
	for i, end := len(batch.Records)-1, len(next.recordData); i >= 0; i-- {
		batch.Records[i].Data, end = next.recordData[next.recordStarts[i]:end:end], next.recordStarts[i]
	}
	// After a restart, a deferred attempt looks up the stored result of its request again.
	const timestampBytes = 6
	oldest := txn.NewRequestID(time.Unix(0, int64(max(0, next.resolved.GetEndTime()-e.context.RequestWindow))), 0, 0)
	batch.ResultsExpireBefore = string(oldest[:timestampBytes])
	batch.RecordsNeededAfter = next.resolved
	for _, group := range e.context.View.Groups {
		batch.RecordsNeededAfter = min(batch.RecordsNeededAfter, group.MajorityDurable)
	}
	e.remoteReports.markBatch(batch, e.context.Now)
	w.outstanding, w.next, w.emittedAt = next, nil, e.context.Now
	w.batchNumber++
	e.context.Post(protocol.RoleDriver, batch)
}

// completeWrite reports that the last batch is visible to reads, and reuses it.
func (e *Executor) completeWrite() {
	w, write := &e.writer, e.writer.outstanding
	e.overlay.releaseTasks(write.tasks)
	e.releaseMemory(write)
	if write.batch.AppliedSlot > w.applied {
		w.unsynced = append(w.unsynced, writeMark{write.batch.AppliedSlot, write.resolved})
	}
	w.outstanding, w.applied, w.resolved = nil, write.batch.AppliedSlot, write.resolved
	e.backlogSize -= write.size
	e.resolvedSize -= write.size
	e.throttle.size -= write.largeSize
	e.eviction.loadedBytes -= write.loadedBytes
	e.setDurableSlot(w.synced)
	e.discardAnswers()
	if cap(write.recordData)+entryMemoryBytes*cap(write.batch.Entries) <= min(maxReusedBatchSize, e.context.GetQueueBytes(protocol.BacklogShare)/3) {
		clear(write.batch.Entries)
		clear(write.batch.Records)
		clear(write.tasks)
		clear(write.memory)
		*write = pendingWrite{
			batch: state.WriteBatch{Entries: write.batch.Entries[:0], Records: write.batch.Records[:0]},
			tasks: write.tasks[:0], memory: write.memory[:0], recordData: write.recordData[:0], recordStarts: write.recordStarts[:0],
		}
		w.freeWrites.Put(write)
	}
}

// releaseMemory zeroes the tasks of an applied batch, and reuses their memory unless it also
// holds a deferred task.
func (e *Executor) releaseMemory(write *pendingWrite) {
	for i := 0; write.hasUnlistedMemory && i < len(write.tasks); i++ {
		write.tasks[i].clearTask()
	}
	for _, memory := range write.memory {
		e.freeMemory.putMemory(memory)
	}
}
