package execution

import (
	"fmt"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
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
	isFull := e.accounts.isFull() && (e.accounts.resolvedSize > e.accounts.getMaxResolvedSize() || e.context.HasBlockedGroup()) && !e.writer.isFreeingMemory()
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

// deferUnresolvedTasks moves the unresolved tasks out of s, which is being collected. Only the resolved ones remain in
// s.tasks, in any position.
func (e *Executor) deferUnresolvedTasks(s *slotState) {
	for t := range s.listUnresolvedTasks() {
		e.deferTask(t)
	}
	s.tasks, s.unresolvedCount = slices.DeleteFunc(s.tasks, func(t *task) bool { return t.stage != stageResolved }), 0
}

func (e *Executor) deferTask(t *task) {
	e.context.Counters[protocol.AttemptsDeferred]++
	s := e.deferred.getOrCreate(t.Slot)
	e.writer.next.hasUnlistedMemory = true
	s.deliveredAt, s.trace, s.readStartedAt = t.slot.deliveredAt, t.slot.trace, t.slot.readStartedAt
	s.addTask(t, *t.getAnswer())
	if e.accounts.markDeferred(t); t.isExcluded {
		return
	}
	entry := t.effects
	if entry == nil {
		t.assignVersion()
		entry = &wire.RecordEntry{ID: t.ID, VersionIndex: t.getVersionIndex(), Program: t.body}
		// Reports from a record of format 1 may exist nowhere else.
		for participant, report := range t.reports {
			if report != nil && participant != t.program.Participant && len(report) < largeReadBytes && !t.isOneWaySource() {
				entry.Reports = append(entry.Reports, wire.GroupReport{Group: int(t.program.Groups[participant]), Data: report})
			}
		}
	}
	e.storeDeferred(t.Ref, entry, state.DeferredPending)
}

// storeDeferred sets an entry of state.DeferredSpace in the next batch; version 0 deletes it.
func (e *Executor) storeDeferred(ref wire.Ref, entry *wire.RecordEntry, version uint64) {
	next, stored := e.writer.getNextWrite(), state.Entry{Space: state.DeferredSpace, Key: wire.NewDeferredKey(ref), Version: version}
	if version != 0 {
		stored.Value = wire.EncodeRecord(e.context.View.GetActiveVersion(), *entry)
	}
	size := len(stored.Value)
	next.size, e.accounts.backlogSize, e.accounts.resolvedSize = next.size+size, e.accounts.backlogSize+size, e.accounts.resolvedSize+size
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
		e.accounts.deferredSize -= t.size
	}
	if t.program.ReadOnly || t.isExcluded {
		e.storeDeferred(t.Ref, nil, 0)
	} else {
		effects, sums := e.phases.getSerialPart().recorder.digestEffects(t)
		e.detector.AddSums(t.Slot, sums)
		e.storeDeferred(t.Ref, effects, state.DeferredResolved)
	}
	// While its slot is retained, pulls are answered from there.
	if original, index := e.slots.findAttempt(t.Ref); original != nil {
		known := t.getAnswer()
		size := len(known.report) + len(known.result)
		original.answers[index], original.answerSize, e.accounts.answerSize = *known, original.answerSize+size, e.accounts.answerSize+size
	}
	s := t.slot
	if s.tasks[t.index], s.answers[t.index] = nil, (answer{}); s.unresolvedCount == 0 {
		index := e.deferred.findIndexAfter(s.slot) - 1
		e.deferred.removeSlots(index, index+1)
	}
	e.writer.next.hasUnlistedMemory = true
	e.writer.next.loadedBytes += int(t.loadedBytes)
	e.writer.collectTask(t)
}

// restoreDeferred queues the pending attempts of the store. Those beyond the backlog are unloaded
// slot by slot, before they load any key.
func (e *Executor) restoreDeferred(pending []state.Entry) error {
	const usualUnloadedBytes = 512
	var excess []*task
	var program txn.Program
	for index, record := range wire.ListDeferredRecords(pending) {
		entries, err := wire.DecodeRecord(nil, record.Data, e.context.Layout, e.context.Group)
		if err != nil || len(entries) != 1 {
			return fmt.Errorf("an attempt of slot %d has %d entries: %w", record.Slot, len(entries), err)
		}
		if len(entries[0].Program) > 0 && program.Decode(entries[0].Program) == nil && program.GetNeededGroupCount() > e.context.Layout.GroupCount {
			return &UnknownGroupError{program.GetNeededGroupCount(),
				fmt.Sprintf("an attempt of slot %d has the groups %v, but this node knows only %d", record.Slot, program.Groups, e.context.Layout.GroupCount)}
		}
		if len(excess) > 0 && excess[0].Slot != record.Slot {
			e.unloadTasks(excess)
			excess = excess[:0]
		}
		s := e.deferred.getOrCreate(record.Slot)
		s.deliveredAt = e.context.Now
		if e.accounts.deferredSize+(len(pending)-index)*usualUnloadedBytes > e.accounts.getMaxBacklogSize() && len(entries[0].Program) > 0 {
			excess = append(excess, e.queueWithoutKeys(s, &entries[0]))
		} else {
			e.queueRecordEntries(s, entries)
		}
		t := s.tasks[len(s.tasks)-1]
		t.evictedBytes = pending[index].OmittedBytes
		e.accounts.markDeferred(t)
	}
	e.unloadTasks(excess)
	return nil
}

// queueWithoutKeys adds a task for entry to s and to its queues. It must be unloaded before the next step.
func (e *Executor) queueWithoutKeys(s *slotState, entry *wire.RecordEntry) *task {
	e.prepareSlot(s, 1)
	t := s.createTask(entry.ID)
	e.setProgram(t, entry.Program)
	for i := range t.keys {
		t.keys[i].load = loadNone
	}
	for i := range t.links {
		e.overlay.getLane(t.links[i].hash).joinPartition(&t.links[i])
	}
	return t
}
