package execution

import (
	"github.com/forestamp/forestamp/internal/protocol"
)

// The backlog and the throttle bound the inputs of tasks, but a result can be a thousand times larger than those.
// So while resolved tasks fill the memory, no such result is computed, and none is taken from a peer's records.
//
// That cannot deadlock, because the memory of a resolved task is freed without any further evaluation. The store's
// write frees it if its slot is executed. Otherwise an older slot is stalled, and findDeferrableSlot defers that
// under the same condition.

// isOutputFull reports whether the tasks exceed their shares, and the store's writes can free a part of that.
func (e *Executor) isOutputFull() bool {
	return e.backlogSize > e.getTaskShareBytes() && e.resolvedSize > e.getMaxResolvedSize()
}

func (e *Executor) getTaskShareBytes() int {
	return e.context.GetQueueBytes(protocol.BacklogShare + protocol.LargeReadShare)
}

// mayTakeRecords is false only until the store completes its requests, so records can always resolve a stalled slot.
func (e *Executor) mayTakeRecords() bool {
	return len(e.eviction.stubs.supplied) == 0 && (!e.isOutputFull() || !e.writer.isFreeingMemory())
}

// mayComputeLargeResult lets the oldest slot exceed the limit if no write is pending. The resolved tasks
// wait for that slot, and deferring it would take minDeferredStall.
func (e *Executor) mayComputeLargeResult(t *task) bool {
	return !e.isOutputFull() || t.Slot <= e.executed+1 && !e.writer.isFreeingMemory() && e.resolvedSize <= e.getTaskShareBytes()*3/2
}

// prepareResult reports whether t, which has its reports and steps, may be evaluated. Otherwise it becomes
// ready again later. A task whose result is no larger than its inputs never waits.
func (e *Executor) prepareResult(t *task) bool {
	if t.program.Participant != 0 || t.omitsValues || e.mayComputeLargeResult(t) {
		return true
	}
	states, inputBytes := e.listKeyStates(t), t.size
	for i := range states {
		inputBytes += len(states[i].Value)
	}
	if !e.evaluation.ExceedsOutputBytes(&t.program, t.reports, states, inputBytes) {
		return true
	}
	e.largeResultTasks.pushHandle(t.getHandle())
	return false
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
