package execution

import (
	"fmt"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
)

// An attempt can stay unresolved for as long as another group is down. It must not hold back
// the applied slot, or the resolved attempts behind it would fill the memory and the vote log.
// So its slot is applied without it: the attempt is deferred, which stores it in
// state.DeferredSpace while its task keeps its position in the queues. When it resolves, its
// writes join the next batch, and its effects replace it in that space. A restart queues the
// pending attempts before any other.

// minDeferredStall is how long the oldest unresolved slot, deferred or not, must have stood
// still before any is deferred.
const minDeferredStall = 400 * time.Millisecond

// getMaxResolvedSize is the memory of resolved tasks from which a full backlog defers the rest.
func (e *Executor) getMaxResolvedSize() int { return e.getMaxBacklogSize() / 4 }

// isFull reports whether a slot, a large task or a large result may be waiting for memory.
func (e *Executor) isFull() bool { return !e.hasCapacity() || e.isThrottleFull() || e.isOutputFull() }

// findDeferrableSlot returns the highest slot that should be applied, resolved or not.
func (e *Executor) findDeferrableSlot() (through state.Slot) {
	if e.executed == e.delivered {
		return 0
	}
	// A backlog that advances needs backpressure. Deferring it would multiply its cost.
	if stalledAt := e.oldestSince + min(minDeferredStall, e.tuning.DeferDelay); e.context.Now < stalledAt {
		e.context.WakeAt(stalledAt)
		return 0
	}
	// In an outage the reserve beside the deferred tasks fills, and never holds that many resolved ones.
	isFull := e.isFull() && (e.resolvedSize > e.getMaxResolvedSize() || e.context.HasBlockedGroup()) && !e.writer.isFreeingMemory()
	for _, s := range e.slots.getRange(e.executed, e.delivered) {
		if s.undecidedCount > 0 || s.unresolvedCount > 0 && !isFull && e.context.Now-s.deliveredAt < e.tuning.DeferDelay {
			return s.slot - 1
		}
	}
	return e.delivered
}

// getResolvedSlot returns the highest slot up to applied below which no attempt is deferred.
func (e *Executor) getResolvedSlot(applied state.Slot) state.Slot {
	if len(e.deferred.slots) > 0 {
		return min(applied, e.deferred.slots[0].slot-1)
	}
	return applied
}

// deferTask moves an unresolved task out of its slot, which is being collected.
func (e *Executor) deferTask(t *task) {
	e.context.Counters[protocol.AttemptsDeferred]++
	s := e.deferred.getOrCreate(t.Slot)
	e.writer.next.hasUnlistedMemory = true
	s.deliveredAt, s.trace, s.readStartedAt = t.slot.deliveredAt, t.slot.trace, t.slot.readStartedAt
	s.addTask(t, *t.getAnswer())
	if e.markDeferred(t); t.isExcluded {
		return
	}
	entry := t.effects
	if entry == nil {
		e.assignVersion(t)
		entry = &wire.RecordEntry{ID: t.ID, VersionIndex: t.getVersionIndex(), Program: t.body}
		// Reports from a record of format 1 may exist nowhere else.
		for participant, report := range t.reports {
			if report != nil && participant != t.program.Participant && len(report) < largeReadBytes {
				entry.Reports = append(entry.Reports, wire.GroupReport{Group: int(t.program.Groups[participant]), Data: report})
			}
		}
	}
	e.storeDeferred(t.Ref, entry, state.DeferredPending)
}

func (e *Executor) markDeferred(t *task) {
	if t.isDeferred = true; !t.isLarge {
		e.deferredSize += t.size
	}
}

// storeDeferred sets an entry of state.DeferredSpace in the next batch; version 0 deletes it.
func (e *Executor) storeDeferred(ref wire.Ref, entry *wire.RecordEntry, version uint64) {
	next, stored := e.getNextWrite(), state.Entry{Space: state.DeferredSpace, Key: wire.NewDeferredKey(ref), Version: version}
	if version != 0 {
		stored.Value = wire.AppendRecordEntry(append(make([]byte, 0, 1+entry.GetMaxBytes()), wire.FormatVersion), entry)
	}
	size := len(stored.Value)
	next.size, e.backlogSize, e.resolvedSize = next.size+size, e.backlogSize+size, e.resolvedSize+size
	if index, found := next.deferredIndexes[ref]; found {
		next.batch.Entries[index] = stored
		return
	}
	if next.deferredIndexes == nil {
		next.deferredIndexes = map[wire.Ref]int{}
	}
	next.deferredIndexes[ref], next.batch.Entries = len(next.batch.Entries), append(next.batch.Entries, stored)
}

// collectDeferred adds a deferred task that has resolved to the next batch.
func (e *Executor) collectDeferred(t *task) {
	if !t.isLarge {
		e.deferredSize -= t.size
	}
	if t.program.ReadOnly || t.isExcluded {
		e.storeDeferred(t.Ref, nil, 0)
	} else {
		e.storeDeferred(t.Ref, e.describeEffects(t), state.DeferredResolved)
	}
	// While its slot is retained, pulls are answered from there.
	if original, index := e.slots.findAttempt(t.Ref); original != nil {
		known := t.getAnswer()
		size := len(known.report) + len(known.result)
		original.answers[index], original.answerSize, e.answerSize = *known, original.answerSize+size, e.answerSize+size
	}
	s := t.slot
	if s.tasks[t.index], s.answers[t.index] = nil, (answer{}); s.unresolvedCount == 0 {
		index := e.deferred.findIndexAfter(s.slot) - 1
		e.deferred.slots, e.deferred.lastHit = slices.Delete(e.deferred.slots, index, index+1), nil
	}
	e.writer.next.hasUnlistedMemory = true
	e.writer.next.loadedBytes += int(t.loadedBytes)
	e.collectTask(t)
}

// restoreDeferred queues the pending attempts of the store. Those beyond the backlog are unloaded
// slot by slot, before they load any key.
func (e *Executor) restoreDeferred(pending []state.Entry) error {
	const usualUnloadedBytes = 512
	var excess []*task
	for index, record := range wire.ListDeferredRecords(pending) {
		entries, err := wire.DecodeRecord(nil, record.Data, e.context.Layout, e.context.Group)
		if err != nil || len(entries) != 1 {
			return fmt.Errorf("an attempt of slot %d has %d entries: %w", record.Slot, len(entries), err)
		}
		if len(excess) > 0 && excess[0].Slot != record.Slot {
			e.unloadTasks(excess)
			excess = excess[:0]
		}
		s := e.deferred.getOrCreate(record.Slot)
		s.deliveredAt = e.context.Now
		if e.deferredSize+(len(pending)-index)*usualUnloadedBytes > e.getMaxBacklogSize() && len(entries[0].Program) > 0 {
			excess = append(excess, e.queueWithoutKeys(s, &entries[0]))
		} else {
			e.queueRecordEntries(s, entries)
		}
		t := s.tasks[len(s.tasks)-1]
		t.evictedBytes = pending[index].OmittedBytes
		e.markDeferred(t)
	}
	e.unloadTasks(excess)
	return nil
}

// queueWithoutKeys adds a task for entry to s and to its queues. It must be unloaded before the next step.
func (e *Executor) queueWithoutKeys(s *slotState, entry *wire.RecordEntry) *task {
	e.prepareSlot(s, 1)
	t := e.addTask(s, entry.ID)
	e.setProgram(t, entry.Program)
	for i := range t.links {
		e.overlay.joinPartition(&t.links[i])
	}
	return t
}
