package execution

import (
	"math"
)

// The backlog and the throttle bound the inputs of tasks, but a result can be a thousand times larger than those.
// So while resolved tasks fill the memory, no such result is computed, and none is taken from a peer's records.
//
// That cannot deadlock, because the memory of a resolved task is freed without any further evaluation. The store's
// write frees it if its slot is executed. Otherwise an older slot is stalled, and findDeferrableSlot defers that
// under the same condition.

// mayTakeRecords is false only until the store completes its requests, so records can always resolve a stalled slot.
func (e *Executor) mayTakeRecords() bool {
	return len(e.eviction.stubs.supplied) == 0 && (!e.accounts.isOutputFull() || !e.writer.isFreeingMemory())
}

// mayComputeLargeResult lets the oldest slot exceed the limit if no write is pending. The resolved tasks
// wait for that slot, and deferring it would take minDeferredStall.
func (e *Executor) mayComputeLargeResult(t *task) bool {
	return !e.accounts.isOutputFull() || t.Slot <= e.executed+1 && !e.writer.isFreeingMemory() && e.accounts.resolvedSize <= e.accounts.getTaskShareBytes()*3/2
}

// getMaxOutputBytes returns the size of the result with which t, which has its reports and steps, may be evaluated now.
// A task whose result is no larger than its inputs never waits.
func (e *Executor) getMaxOutputBytes(t *task) int {
	if t.program.Participant != 0 || t.omitsValues || e.mayComputeLargeResult(t) {
		return math.MaxInt
	}
	inputBytes := t.size
	for i := range t.getDataKeys() {
		inputBytes += len(t.keys[i].getCurrent().Value)
	}
	return inputBytes
}

// resumeLargeResultTask schedules the oldest of largeResultTasks if it may be evaluated, and reports whether it did.
func (e *Executor) resumeLargeResultTask() bool {
	for len(e.largeResultTasks) > 0 {
		h := e.largeResultTasks[0]
		isUnresolved := h.isBefore(stageResolved)
		if isUnresolved && !e.mayComputeLargeResult(h.task) {
			return false
		}
		// A peer's record may have resolved the task, or rescheduled it so that it now loads its evicted steps.
		if e.largeResultTasks.popHandle(); isUnresolved && h.task.waitCount == 0 {
			e.scheduleTask(h.task)
			return true
		}
	}
	return false
}
