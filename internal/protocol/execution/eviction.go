package execution

import (
	"bytes"
	"fmt"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
)

// The store has the program of each deferred task, and only the evaluation needs its steps, which
// hold the values of its puts and conditions. So once deferred tasks exceed the backlog, their
// steps are evicted, and are loaded again when all reports have arrived. A task keeps its keys and
// its position in the queues, and reports, pulls and accepts a peer's effects as before.

// eviction is the Executor's state for that.
type eviction struct {
	through state.Slot // The deferred slots up to it have been examined.
	// waiting holds the tasks that lack only their steps. loadedBytes is the size of the steps
	// that are being loaded, or whose tasks are not applied yet.
	waiting     []*task
	loadedBytes int

	stubs stubs
}

// evictionState is a task's part of eviction.
type evictionState struct {
	evictedBytes int32 // Missing at the end of its body.
	loadedBytes  int32 // Its share of eviction.loadedBytes.
}

// evictDeferredTasks evicts from the oldest applied slots until the deferred tasks fit the backlog.
// It must precede queueSlots, so that stubs get free memory before new slots do.
func (e *Executor) evictDeferredTasks() {
	for _, s := range e.deferred.getRange(e.eviction.through, e.writer.applied) {
		if e.accounts.deferredSize <= e.accounts.getMaxBacklogSize() {
			break
		}
		for t := range s.listUnresolvedTasks() {
			if len(t.body) > 0 && t.loadedBytes == 0 { // A second load would wait for the loadedBytes of the first.
				e.evictTask(t)
			}
		}
		e.eviction.through = s.slot
	}
	e.pollStubs()
}

// evictTask copies what t keeps even if its steps are short, because any slice of a batch or a record retains all of it.
func (e *Executor) evictTask(t *task) {
	if size := t.program.GetOmittableBytes(); size > 0 && size >= e.tuning.MinEvictedBytes {
		e.context.Counters[protocol.AttemptsEvicted]++
		t.body, t.evictedBytes = t.body[:len(t.body)-size], int32(size)
		e.accounts.addBacklog(t, -size)
	}
	t.body = bytes.Clone(t.body)
	decodeProgram(&t.program, t.body, t.Ref)
	for i, keys := 0, t.getDataKeys(); len(keys) > 0; i++ {
		if !t.program.IsLocal(i) {
			continue
		}
		if keys[0].replaceString(t.program.Keys[i].Key); !keys[0].needsValue {
			e.accounts.addBacklog(t, -keys[0].omitOwnValue())
		}
		keys = keys[1:]
	}
	for participant, report := range t.reports {
		if participant != t.program.Participant {
			t.reports[participant] = bytes.Clone(report)
		}
	}
}

// prepareEvaluation reports whether t, which has all its reports, also has its steps. Otherwise it
// becomes ready again later. It cannot resolve meanwhile, so its entry in the store stays pending.
func (e *Executor) prepareEvaluation(t *task) bool {
	if t.evictedBytes > 0 {
		t.waitCount, e.eviction.waiting = t.waitCount+1, append(e.eviction.waiting, t)
	}
	return t.evictedBytes == 0
}

// loadEvictedSteps starts as many loads as fit. A task that has its steps waits for nothing but the
// store's write, so the bound cannot deadlock.
func (e *Executor) loadEvictedSteps() {
	v := &e.eviction
	var read *pendingRead
	for ; len(v.waiting) > 0 && v.loadedBytes <= e.accounts.getMaxResolvedSize()/2; v.waiting[0], v.waiting = nil, v.waiting[1:] {
		if read == nil {
			read = newPendingRead()
		}
		t := v.waiting[0]
		t.loadedBytes, v.loadedBytes = t.evictedBytes, v.loadedBytes+int(t.evictedBytes)
		read.targets = append(read.targets, loadTarget{task: t})
		read.batch.Entries = append(read.batch.Entries, state.Entry{Space: state.DeferredSpace, Key: wire.NewDeferredKey(t.Ref)})
	}
	if read != nil {
		e.loader.postRead(read)
	}
}

// restoreSteps completes the program of t from its entry in state.DeferredSpace.
func (e *Executor) restoreSteps(t *task, stored *state.Entry) {
	entries, err := wire.DecodeRecord(nil, stored.Value, e.context.Layout, e.context.Group)
	if err != nil || len(entries) != 1 || len(entries[0].Program) != len(t.body)+int(t.evictedBytes) || !bytes.HasPrefix(entries[0].Program, t.body) {
		panic(fmt.Sprintf("the stored entry of deferred attempt %v, of %d bytes, lacks its program: %v", t.Ref, len(stored.Value), err))
	}
	e.accounts.addBacklog(t, int(t.evictedBytes))
	t.body, t.evictedBytes = entries[0].Program, 0
	decodeProgram(&t.program, t.body, t.Ref)
	e.decrementWaitCount(t)
}
