package execution

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/catchup"
	"github.com/forestamp/forestamp/internal/state"
)

// If deferred tasks exceed the backlog even without their steps, the idle ones are unloaded: one stub
// task replaces many of a slot. It keeps their positions in the queues and their reports, so it blocks,
// pulls and is listed as they were. Their programs and the states of their keys stay only in the store.
// stub_loads.go creates the tasks again as soon as one of them can advance.

const (
	// The memory of a stub with its slot, of each of its attempts, links and reports without their data,
	// and of a queue that it heads. TestStubsFitTheirChargedMemory compares them with the heap.
	stubMemoryBytes        = 832
	stubAttemptMemoryBytes = 176
	stubLinkMemoryBytes    = 72
	stubReportMemoryBytes  = 32
	queueMemoryBytes       = 128
	// A stub accepts no further task once its tasks, with their steps, have maxStubLoadBytes.
	maxStubLoadBytes = 1 << 20
	unloadInterval   = 100 * time.Millisecond
)

// stubs is the Executor's state for that.
type stubs struct {
	timer protocol.Timer
	// Every stub is in a slot in (loadedThrough, lastSlot]. lastSlot is the highest that has had one.
	loadedThrough, lastSlot state.Slot
	// changed holds the stubs whose attempts may be able to advance, and supplied those that have entries.
	changed   handleHeap
	supplied  []*task
	isLoading bool
}

// stub is the part of a task that stands for unloaded ones. That task is the element of slotState.tasks for
// each of them, and owns their links. It is in stageReported if any of them is.
type stub struct {
	attempts []stubAttempt   // By ascending index.
	entries  catchup.Entries // A peer's record of the slot, if isSupplied.
	// isChanged and isSupplied mark the elements of stubs.changed and stubs.supplied.
	isChanged, isSupplied bool
}

// stubAttempt is what remains of an unloaded task.
type stubAttempt struct {
	links         []queueLink
	reports       []wire.GroupReport // Of the other participants, without Data while missing.
	index         int32
	resultRegions uint8
	stage         stage
}

// findMissingReport returns nil unless the attempt lacks the report of group.
func (a *stubAttempt) findMissingReport(group int) *wire.GroupReport {
	for i := range a.reports {
		if report := &a.reports[i]; report.Group == group && report.Data == nil {
			return report
		}
	}
	return nil
}

// getAttemptRef returns the attempt that has the position of link. The Ref of a stub is only that of its first attempt.
func (link *queueLink) getAttemptRef() wire.Ref {
	t := link.task
	for i := 0; t.stub != nil && i < len(t.stub.attempts); i++ {
		a := &t.stub.attempts[i]
		for index := range a.links {
			if &a.links[index] == link {
				return wire.Ref{Slot: t.Slot, ID: t.slot.ids[a.index]}
			}
		}
	}
	return t.Ref
}

// isIdle reports whether t waits only for a queue or a report, and no list of the executor needs it.
func (t *task) isIdle() bool {
	if len(t.body) == 0 || t.effects != nil || t.isExcluded || t.isReady || t.isLarge || t.loadCount > 0 {
		return false
	}
	return t.isBlocked() || t.stage == stageReported && t.missingCount > 0
}

// needsUnloading reports whether eviction has freed too little.
func (e *Executor) needsUnloading() bool {
	return e.accounts.deferredSize > e.accounts.getMaxBacklogSize() && len(e.deferred.getRange(e.eviction.through, e.delivered)) == 0
}

// unloadIdleTasks leaves no idle task behind an unloaded one, whose memory its handles would retain.
func (e *Executor) unloadIdleTasks() {
	var idle []*task
	for _, s := range e.deferred.getRange(e.getPreloadedSlot(), e.writer.applied) {
		for t := range s.listUnresolvedTasks() {
			if t.isIdle() {
				idle = append(idle, t)
			}
		}
		e.unloadTasks(idle)
		idle = idle[:0]
	}
	// The invalid handles and unused elements of these buffers still point into the memory of the tasks.
	e.sharing.advanceShareWindow()
	e.sharing.candidates.deleteInvalidHandles()
	e.sharing.shared, e.sharing.candidates, e.sharing.blockers = slices.Clone(e.sharing.shared), slices.Clone(e.sharing.candidates), nil
	e.ready = slices.Clone(e.ready)
	e.phases.releaseScratch()
}

// unloadTasks replaces tasks, which are in order, of one slot, and pending in the store.
func (e *Executor) unloadTasks(tasks []*task) {
	for len(tasks) > 0 {
		count := 0
		for size := 0; count < len(tasks) && size < maxStubLoadBytes; count++ {
			size += tasks[count].size + int(tasks[count].evictedBytes)
		}
		e.createStub(tasks[:count])
		tasks = tasks[count:]
	}
}

func (e *Executor) createStub(tasks []*task) {
	first, s, linkCount := tasks[0], tasks[0].slot, 0
	for _, t := range tasks {
		linkCount += len(t.links)
	}
	created := &task{Ref: first.Ref, slot: s, index: first.index, isDeferred: true, links: make([]queueLink, linkCount), stub: &stub{attempts: make([]stubAttempt, len(tasks))}}
	links, size := created.links, stubMemoryBytes+stubAttemptMemoryBytes*len(tasks)+stubLinkMemoryBytes*linkCount
	for index, t := range tasks {
		a := stubAttempt{links[:len(t.links)], make([]wire.GroupReport, 0, len(t.reports)-1), t.index, t.resultRegions, t.stage}
		for participant, report := range t.reports {
			if participant != t.program.Participant {
				a.reports, size = append(a.reports, wire.GroupReport{Group: int(t.program.Groups[participant]), Data: bytes.Clone(report)}), size+stubReportMemoryBytes+len(report)
			}
		}
		known := t.getAnswer()
		known.report, size = bytes.Clone(known.report), size+len(known.report)
		e.overlay.detachTask(t)
		for i := range t.links {
			if e.overlay.moveLink(&t.links[i], &a.links[i], created); a.links[i].previous == nil {
				size += queueMemoryBytes
			}
		}
		created.stub.attempts[index], created.stage, s.tasks[t.index], links = a, max(created.stage, t.stage), created, links[len(t.links):]
		e.accounts.addBacklog(t, -t.size)
		t.clearTask()
	}
	e.context.Counters[protocol.AttemptsUnloaded] += uint64(len(tasks))
	s.memory, e.eviction.stubs.lastSlot = nil, max(e.eviction.stubs.lastSlot, s.slot)
	e.eviction.stubs.loadedThrough = min(e.eviction.stubs.loadedThrough, s.slot-1)
	e.accounts.addBacklog(created, size)
	e.markStubChanged(created)
}

// detachTask unpins the keys of an unresolved task, and drops the references between it and other
// tasks that only sharing uses.
func (o *overlay) detachTask(t *task) {
	for i := range t.keys {
		if key := &t.keys[i]; key.entry != nil {
			if key.entry.lastUser.task == t {
				key.entry.lastUser = keyUser{}
			}
			o.getLane(t.links[key.link].hash).unpinEntry(t.links[key.link].partition, key)
		}
	}
	for i := range t.links {
		link := &t.links[i]
		if p := link.partition; p != nil && p.lastWrite.task == t {
			p.lastWrite = taskHandle{}
		}
		link.lastWrite, link.readOnly = taskHandle{}, t.program.ReadOnly
	}
}

// mayFollowStub reports whether a queue of t may hold a task that is or was unloaded. The handles of t do not
// name such a predecessor, so they must be restored before t is described to an evaluator.
func (e *Executor) mayFollowStub(t *task) bool {
	for i := 0; i < len(t.links) && len(e.deferred.slots) > 0; i++ {
		if p := t.links[i].partition; p != nil && p.head.task.Slot <= e.eviction.stubs.lastSlot {
			return true
		}
	}
	return false
}

// addStubReport is addReport for the attempt of the stub t that has index in its slot.
func (e *Executor) addStubReport(t *task, index int, report *wire.Report) bool {
	position, _ := slices.BinarySearchFunc(t.stub.attempts, index, func(a stubAttempt, index int) int { return cmp.Compare(int(a.index), index) })
	missing := t.stub.attempts[position].findMissingReport(report.Group)
	if missing == nil {
		return false
	}
	missing.Data = bytes.Clone(report.Data)
	e.accounts.addBacklog(t, len(report.Data))
	e.markStubChanged(t)
	return true
}
