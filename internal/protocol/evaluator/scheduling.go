package evaluator

import (
	"cmp"
	"slices"

	"github.com/forestamp/forestamp/internal/arena"
)

// maxStepTaskCount bounds the tasks that one step runs, so that the first reports leave while a long backlog drains.
const maxStepTaskCount = 512

// scheduleTask makes element index of s.tasks ready.
func (v *Evaluator) scheduleTask(s *slot, index int32) {
	if len(s.ready) == 0 {
		position, _ := slices.BinarySearchFunc(v.readySlots, s, func(a, b *slot) int { return cmp.Compare(b.number, a.number) })
		v.readySlots = slices.Insert(v.readySlots, position, s)
	}
	s.ready = append(s.ready, index)
}

type readyTask struct {
	slot  *slot
	index int32
}

// runTasks runs ready tasks, oldest slot first, and reports whether none remains.
func (v *Evaluator) runTasks() bool {
	var buffer [batchLength]readyTask
	for runCount := 0; runCount < maxStepTaskCount && len(v.readySlots) > 0; {
		batch := buffer[:0]
		for len(batch) < batchLength && len(v.readySlots) > 0 {
			batch = append(batch, v.takeReadyTask())
		}
		v.prefetchTasks(batch)
		for _, r := range batch {
			v.runTask(r.slot, r.index)
		}
		runCount += len(batch)
	}
	v.decodedTask = nil
	return len(v.readySlots) == 0
}

func (v *Evaluator) takeReadyTask() readyTask {
	last := len(v.readySlots) - 1
	s := v.readySlots[last]
	index := s.ready[s.readyStart]
	if s.readyStart++; s.readyStart == len(s.ready) {
		s.ready, s.readyStart = s.ready[:0], 0
		v.readySlots[last], v.readySlots = nil, v.readySlots[:last]
	}
	return readyTask{s, index}
}

// addWaiter makes element index of waiting.tasks wait for a, which is an attempt of s.
func (v *Evaluator) addWaiter(s *slot, a *attempt, waiting *slot, index int32) {
	w := arena.AppendZero(&s.waiters)
	w.slot, w.task, w.next, a.firstWaiter = waiting.number, index, a.firstWaiter, int32(len(s.waiters)-1)
	s.waiterCount++
	v.addSize(s, waiterBytes)
}

// removeWaiters calls visit for each task that waits for a, which is an attempt of s.
func (v *Evaluator) removeWaiters(s *slot, a *attempt, visit func(waiting *slot, index int32)) {
	for a.firstWaiter != 0 {
		w := &s.waiters[a.firstWaiter]
		a.firstWaiter, s.waiterCount = w.next, s.waiterCount-1
		if waiting := v.findSlot(w.slot); waiting != nil && int(w.task) < len(waiting.tasks) {
			visit(waiting, w.task)
		}
	}
}
