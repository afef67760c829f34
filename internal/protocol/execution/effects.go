package execution

import (
	"fmt"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// A replica that is behind takes the effects of attempts from a peer's records. They pass
// through the queues like any task, so they stay in order with attempts that are deferred,
// but they need no read, no report and no evaluation.

// queueRecordEntries adds the tasks of entries to s.
func (e *Executor) queueRecordEntries(s *slotState, entries []wire.RecordEntry) {
	e.prepareSlot(s, len(entries))
	for i := range entries {
		if t := e.addTask(s, entries[i].ID); len(entries[i].Program) > 0 {
			e.setProgram(t, entries[i].Program)
		} else {
			e.setEffects(t, &entries[i])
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
func (e *Executor) supplySlot(s *slotState, entries []wire.RecordEntry) {
	for t := range s.listUnresolvedTasks() {
		switch entry := findRecordEntry(entries, t.ID); {
		case t.effects != nil || t.isExcluded:
		case entry != nil:
			e.supplyTask(t, entry)
		case t.isUndecided || t.program.ReadOnly:
			// No other region sends the result of a large read, so its coordinator needs another attempt.
			if (t.isWaiting || t.isLarge) && e.context.Layout.GetRegion(t.ID.GetCoordinator()) == e.context.Region {
				e.sendResult(&wire.Result{Ref: t.Ref, Verdict: txn.VerdictExcluded}, false)
			}
			e.decideTask(t, false)
		default:
			panic(fmt.Sprintf("replicas diverge: a peer's record lacks the write %v", t.Ref))
		}
	}
}

// applyEffects resolves a granted task that is excluded or whose effects were supplied.
func (e *Executor) applyEffects(t *task) {
	if t.isExcluded {
		e.context.Counters[protocol.AttemptsExcluded]++
		return
	}
	e.context.Counters[protocol.AttemptsFromEffects]++
	writes := t.effects.Writes
	for i := range t.keys {
		switch key := &t.keys[i]; {
		case key.space == state.ResultSpace:
			if stored := t.effects.StoredResult; len(stored) > 0 {
				key.writeState(txn.KeyState{Value: stored, Version: 1})
			}
		case len(writes) == 0 || writes[0].Key != key.key:
		case writes[0].Deleted:
			key.writeState(txn.KeyState{})
			writes = writes[1:]
		default:
			key.writeState(txn.KeyState{Value: writes[0].Value, Version: t.version})
			writes = writes[1:]
		}
	}
	if len(writes) > 0 {
		panic(fmt.Sprintf("replicas diverge: a peer's record of attempt %v writes the key %q, which it does not use", t.Ref, writes[0].Key))
	}
	// The other groups of this region may be waiting for the report too.
	report := t.getAnswer().report
	if e.addAnswerSize(t, len(report)); report != nil && t.stage == stageQueued {
		e.broadcastReport(t.Ref, &t.program, report)
	}
}

// supplyQueuedSlots processes the records of slots that are queued already. That frees
// memory, so it must not wait for any.
func (e *Executor) supplyQueuedSlots() {
	for c := &e.catchUp; c.hasRecords() && c.answers[0].After < e.delivered; {
		answer := &c.answers[0]
		if len(answer.Records) > 0 && answer.Records[0].Slot > e.delivered {
			e.supplySlots(e.delivered, nil)
		} else {
			e.takeRecord()
		}
	}
}

// takeRecord processes the first answer through its next slot, and returns the number of entries.
func (e *Executor) takeRecord() int {
	c := &e.catchUp
	answer := &c.answers[0]
	slot, count := answer.Through, 0
	if len(answer.Records) > 0 {
		slot = answer.Records[0].Slot
	}
	for count < len(answer.Records) && answer.Records[count].Slot == slot {
		count++
	}
	entries := e.decodeRecords(answer.Records[:count])
	c.answerSize -= getRecordsSize(answer.Records[:count])
	answer.Records = answer.Records[count:]
	e.supplySlots(slot, entries)
	return len(entries)
}

// supplySlots completes or queues the first answer's slots through slot, of which only the
// last has attempts on record: those in entries.
func (e *Executor) supplySlots(slot state.Slot, entries []wire.RecordEntry) {
	c := &e.catchUp
	answer := &c.answers[0]
	for _, list := range [...]*slotList{&e.deferred, &e.slots} {
		for _, s := range list.getRange(answer.After, min(slot, e.delivered)) {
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
	if answer.After, c.recorded = slot, max(c.recorded, slot); slot >= answer.Through {
		c.answers[0], c.answers = wire.Records{}, c.answers[1:]
	}
}
