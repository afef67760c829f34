package execution

import (
	"fmt"
	"slices"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/catchup"
	"github.com/forestamp/forestamp/internal/state"
)

// markStubChanged follows a grant or a report for the stub t.
func (e *Executor) markStubChanged(t *task) {
	if !t.stub.isChanged {
		t.stub.isChanged = true
		e.eviction.stubs.changed.pushHandle(t.getHandle())
		e.context.WakeAt(e.context.Now)
	}
}

func (a stubAttempt) canAdvance() bool {
	return !slices.ContainsFunc(a.links, func(link queueLink) bool { return !link.granted }) &&
		(a.stage == stageQueued || !slices.ContainsFunc(a.reports, func(report wire.GroupReport) bool { return report.Data == nil }))
}

// supplyStub keeps a peer's entries for the tasks of the stub t, if those resolve one or hold a missing report.
func (e *Executor) supplyStub(t *task, entries catchup.Entries) {
	isUseful := slices.ContainsFunc(t.stub.attempts, func(a stubAttempt) bool {
		entry := entries.FindEntry(t.slot.ids[a.index])
		return entry == nil || len(entry.Program) == 0 ||
			slices.ContainsFunc(entry.Reports, func(report wire.GroupReport) bool { return a.findMissingReport(report.Group) != nil })
	})
	if !isUseful {
		return
	}
	if t.stub.entries = entries; !t.stub.isSupplied {
		t.stub.isSupplied, e.eviction.stubs.supplied = true, append(e.eviction.stubs.supplied, t)
	}
}

// pollStubs unloads tasks, or starts to load those of one stub.
func (e *Executor) pollStubs() {
	t := e.takeLoadableStub(e.advanceLoadedSlot())
	if e.needsUnloading() && (e.eviction.stubs.timer.Fire(e.context, unloadInterval) || t != nil && !e.accounts.hasCapacity()) {
		e.unloadIdleTasks()
	}
	if t == nil {
		return
	}
	read := newPendingRead()
	for _, a := range t.stub.attempts {
		read.batch.Entries = append(read.batch.Entries, state.Entry{Space: state.DeferredSpace, Key: wire.NewDeferredKey(wire.Ref{Slot: t.Slot, ID: t.slot.ids[a.index]})})
	}
	read.stub, e.eviction.stubs.isLoading = t, true
	e.loader.postRead(read)
}

// takeLoadableStub returns a stub that is supplied, or else the oldest that can advance, or else
// oldestStub if it may be preloaded, or nil.
//
// The tasks that fill the backlog may wait for a stub, so one may exceed it. That needs an idle store: the
// tasks of the previous stub are then idle or applied, unless they wait for memory as those of this one would.
func (e *Executor) takeLoadableStub(oldestStub *task) *task {
	s, hasCapacity := &e.eviction.stubs, e.accounts.hasCapacity()
	if s.isLoading || !hasCapacity && (len(e.loader.outstanding) > 0 || e.writer.isFreeingMemory()) {
		return nil
	}
	if len(s.supplied) > 0 {
		return s.supplied[0]
	}
	for waiting := e.throttle.waiting; len(s.changed) > 0; s.changed.popHandle() {
		switch h := s.changed[0]; {
		case !h.isBefore(stageResolved):
		case !slices.ContainsFunc(h.task.stub.attempts, stubAttempt.canAdvance):
			h.task.stub.isChanged = false
		case !hasCapacity && (e.accounts.isOutputFull() || len(waiting) > 0 && waiting[0].ref.Compare(h.ref) < 0):
			return nil
		default:
			return s.changed.popHandle().task
		}
	}
	if oldestStub != nil && e.mayPreload() {
		return oldestStub
	}
	return nil
}

// replaceStub creates the tasks of a stub from their entries in state.DeferredSpace. As after
// a restart, they load their keys and build their reports again.
func (e *Executor) replaceStub(replaced *task, stored []state.Entry) {
	s := replaced.slot
	s.memory = &taskMemory{taskCount: len(stored)}
	for index, a := range replaced.stub.attempts {
		t := s.allocateTask(s.ids[a.index])
		entries, err := wire.DecodeRecord(nil, stored[index].Value, e.context.Layout, e.context.Group)
		if err != nil || len(entries) != 1 || len(entries[0].Program) == 0 {
			panic(fmt.Sprintf("the stored entry of unloaded attempt %v, of %d bytes, lacks its program: %v", t.Ref, len(stored[index].Value), err))
		}
		t.slot, t.index, t.resultRegions, t.isDeferred, s.tasks[a.index] = s, a.index, a.resultRegions, true, t
		t.hasReaders = len(e.localReads.captures[t.Ref]) > 0
		e.setProgram(t, entries[0].Program)
		for i := range t.links {
			if e.overlay.moveLink(&a.links[i], &t.links[i], t); !t.links[i].granted {
				t.waitCount++
			}
		}
		for i := range t.keys {
			key := &t.keys[i]
			if e.overlay.getLane(t.links[key.link].hash).shareKey(t.links[key.link].partition, t, i); key.entry != nil { // The last user may be behind t.
				key.entry.lastUser, key.previousUser = key.previousUser, keyUser{}
			}
			e.loadKey(t, key)
		}
		for _, report := range a.reports {
			if report.Data != nil {
				e.addReport(t, report.Group, report.Data)
			}
		}
		e.supplyTask(t, &entries[0])
	}
	if replaced.stub.isSupplied {
		e.eviction.stubs.supplied = slices.DeleteFunc(e.eviction.stubs.supplied, func(t *task) bool { return t == replaced })
		for _, a := range replaced.stub.attempts {
			e.supplyEntry(s.tasks[a.index], replaced.stub.entries)
		}
	}
	e.accounts.addBacklog(replaced, -replaced.size)
	replaced.clearTask()
	s.memory, e.eviction.stubs.isLoading = nil, false
}
