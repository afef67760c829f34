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
