package execution

import (
	"fmt"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/catchup"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// A replica that is behind takes the effects of attempts from a peer's records. They pass
// through the queues like any task, so they stay in order with attempts that are deferred,
// but they need no report and no evaluation, and a read only for divergence.Detector.NeedsPriorStates.

// stallTimeout is how long execution may stand still before it takes a peer's records.
const stallTimeout = 600 * time.Millisecond

// Each peer reads all reports of a probed slot, so the size of one of them paces the probes.
const (
	probeBytesPerSecond = 1 << 20
	maxProbeInterval    = 2 * time.Second
)

func (e *Executor) pollFetcher() {
	switch e.fetcher.Poll(e.getPosition); {
	case len(e.deferred.slots) == 0:
	case e.context.Now < e.nextProbeAt:
		e.context.WakeAt(e.nextProbeAt)
	default:
		e.fetcher.ProbeDeferredSlots(e.findProbedSlot)
	}
}

// RequireSnapshot must precede the first input. The Executor then never reads or writes its store.
func (e *Executor) RequireSnapshot() { e.fetcher.RequireSnapshot() }

func (e *Executor) getPosition() catchup.Position {
	position := catchup.Position{Progress: e.GetProgress().Progress, Executed: e.executed, IsReading: e.isLoadingLocalReads()}
	if !e.isServingLargeReads() {
		position.IsStalled = e.context.Now-e.executedAt >= stallTimeout
		if len(e.deferred.slots) > 0 && (!e.fetcher.HasRecords() || !e.accounts.hasCapacity()) {
			position.Deferred = e.deferred.slots[0].slot
		} else if len(e.deferred.slots) == 0 && position.IsStalled && e.executed < e.fetcher.GetRecordedSlot() { // The source had it deferred.
			position.Deferred = e.executed + 1
		}
	}
	return position
}

// findProbedSlot returns the first deferred slot in (after, through] in which an attempt is at the
// head of its queues, or 0.
func (e *Executor) findProbedSlot(after, through state.Slot) state.Slot {
	if e.isLoadingLocalReads() {
		return 0
	}
	for _, s := range e.deferred.getRange(after, through) {
		for t := range s.listUnresolvedTasks() {
			if t.stage == stageReported {
				e.nextProbeAt = e.context.Now + min(time.Duration(len(t.getAnswer().report))*time.Second/probeBytesPerSecond, maxProbeInterval)
				return s.slot
			}
		}
	}
	return 0
}

func (e *Executor) handleRecords(from topology.NodeID, message *wire.Records) {
	c := e.context
	if c.Layout.GetGroup(from) != c.Group {
		return
	}
	e.skipEarlierFormats(message.Records)
	if s := e.deferred.findSlot(message.Through); s != nil && message.After+1 == message.Through && message.AfterID == 0 && !message.Compacted {
		e.supplySlot(s, e.decodeRecords(message.Records))
	}
	e.fetcher.HandleRecords(from, message)
}

// decodeRecords parses a peer's records of one slot. The frame's decoder has refused those of a later format, and
// checksums protect them on disk and in transit, so only a defect can make one malformed.
func (e *Executor) decodeRecords(records []state.SlotRecord) catchup.Entries {
	entries, err := catchup.DecodeRecords(records, e.context.Layout, e.context.Group)
	if err != nil {
		panic(fmt.Sprintf("a peer's %v", err))
	}
	return entries
}

// queueRecordEntries adds the tasks of entries to s.
func (e *Executor) queueRecordEntries(s *slotState, entries []wire.RecordEntry) {
	e.prepareSlot(s, len(entries))
	needsPriorStates := e.detector.NeedsPriorStates(s.slot)
	for i := range entries {
		if t := s.createTask(entries[i].ID); len(entries[i].Program) > 0 {
			e.setProgram(t, entries[i].Program)
		} else {
			e.accounts.addBacklog(t, e.phases.getSerialPart().builder.setEffects(t, &entries[i], needsPriorStates && hasPriorHash(&entries[i])))
		}
	}
	tasks := s.tasks[len(s.tasks)-len(entries):]
	e.queueTasks(tasks)
	for i, t := range tasks {
		e.supplyTask(t, &entries[i])
	}
}

// supplyTask gives an unresolved task what a peer knows of its attempt.
func (e *Executor) supplyTask(t *task, entry *wire.RecordEntry) {
	if !t.program.ReadOnly {
		t.version = uint64(t.Slot)<<wire.VersionIndexBits | uint64(entry.VersionIndex)
	}
	if len(entry.Program) == 0 {
		if t.effects == nil {
			e.accounts.addBacklog(t, getEffectBytes(entry))
		}
		t.effects = entry
	}
	for _, report := range entry.Reports {
		if report.Group == e.context.Group {
			t.getAnswer().report = report.Data
		} else {
			e.addReport(t, report.Group, report.Data)
		}
	}
	e.decideTask(t, true)
}

// supplySlot completes the tasks of s from the slot's entries. A task without an entry was
// excluded, or is a read that the peer has resolved.
func (e *Executor) supplySlot(s *slotState, entries catchup.Entries) {
	for t := range s.listUnresolvedTasks() {
		e.supplyEntry(t, entries)
	}
}

// supplyEntry completes t from the entries of its slot.
func (e *Executor) supplyEntry(t *task, entries catchup.Entries) {
	switch entry := entries.FindEntry(t.ID); {
	case t.stub != nil:
		e.supplyStub(t, entries)
	case t.effects != nil || t.isExcluded && !t.isUndecided: // A closed gate excludes an attempt before its decision.
	case entry != nil:
		e.supplyTask(t, entry)
	case t.isUndecided || t.program.ReadOnly:
		// No other region sends the result of a large read, so its coordinator needs another attempt.
		if (t.isWaiting || t.isLarge) && e.context.Layout.GetRegion(t.ID.GetCoordinator()) == e.context.Region {
			e.outbox.sendResult(&wire.Result{Ref: t.Ref, Verdict: txn.VerdictExcluded}, false)
		}
		e.decideTask(t, false)
	default:
		panic(fmt.Sprintf("replicas diverge: a peer's record lacks the write %v", t.Ref))
	}
}

// applyEffects resolves a granted task that is excluded or whose effects were supplied.
func (e *Executor) applyEffects(t *task) {
	if t.isExcluded {
		e.context.Counters[protocol.AttemptsExcluded]++
		return
	}
	e.context.Counters[protocol.AttemptsFromEffects]++
	writes, needsPriorStates := t.effects.Writes, e.detector.NeedsPriorStates(t.Slot)
	for i := range t.keys {
		switch key := &t.keys[i]; {
		case t.storesResult && i == len(t.keys)-1:
			if stored := t.effects.StoredResult; len(stored) > 0 {
				key.writeState(txn.KeyState{Value: stored, Version: 1})
			}
		case len(writes) > 0 && writes[0].Key == key.key && writes[0].Space == key.space:
			if prior := key.getCurrent(); needsPriorStates && prior.loaded {
				e.detector.CheckPriorState(t.Slot, writes[0].PriorHash, prior.KeyState, prior.omittedBytes == 0)
			}
			key.writeState(txn.KeyState{Value: writes[0].Value, Version: t.effects.GetWriteVersion(t.Slot, &writes[0])})
			writes = writes[1:]
		}
	}
	if len(writes) > 0 {
		e.addSuppliedDeletions(t, writes)
	}
	// The other groups of this region may be waiting for the report too.
	report := t.getAnswer().report
	if e.accounts.addAnswerSize(t, len(report)); report != nil && t.stage == stageQueued && e.context.View.Stage == wire.Active {
		e.outbox.broadcastReport(t.Ref, &t.program, report)
	}
}

// supplyQueuedSlots processes the records of slots that are queued already. That frees
// memory, so it waits only for the store.
func (e *Executor) supplyQueuedSlots() {
	for e.fetcher.HasRecordsThrough(e.delivered) && e.mayTakeRecords() {
		e.takeRecords(e.delivered)
	}
}

// takeRecords completes or queues the slots through the next one that has a record, but none above
// limit. It returns the number of entries.
func (e *Executor) takeRecords(limit state.Slot) int {
	after, slot, records := e.fetcher.TakeRecords(limit)
	if after > e.delivered {
		panic(fmt.Sprintf("records begin after slot %d, but only slot %d is delivered", after, e.delivered))
	}
	entries := e.decodeRecords(records)
	for _, list := range [...]*slotList{&e.deferred, &e.slots} {
		for _, s := range list.getRange(after, min(slot, e.delivered)) {
			if s.slot == slot {
				e.supplySlot(s, entries)
			} else {
				e.supplySlot(s, nil)
			}
		}
	}
	if slot > e.delivered {
		if len(entries) > 0 {
			e.queueRecordEntries(e.slots.getOrCreate(slot), entries)
		}
		e.advanceDelivered(slot)
	}
	return len(entries)
}
