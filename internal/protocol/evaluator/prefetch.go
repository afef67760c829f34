package evaluator

import (
	"github.com/forestamp/forestamp/internal/cpucache"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
)

func (v *Evaluator) prefetchSlot(number state.Slot) {
	if s := v.slotCache[number%slotCacheLength]; s != nil {
		cpucache.PrefetchObject(s)
	}
}

func (s *slot) prefetchAttempt(id wire.AttemptID) {
	cpucache.PrefetchObject(&s.attempts[s.getHomeIndex(id)])
}

// prefetchEnd prefetches the memory of the next append to elements.
func prefetchEnd[T any](elements []T) {
	cpucache.PrefetchSlice(elements[len(elements):min(len(elements)+2, cap(elements))])
}

// prefetchData prefetches the program and the keys of t.
func (s *slot) prefetchData(t *task) {
	cpucache.PrefetchBytes(t.program)
	cpucache.PrefetchSlice(s.getKeys(t))
}

func (s *slot) prefetchValues(t *task) {
	for i := t.keyStart; i < t.keyEnd; i++ {
		cpucache.PrefetchBytes(s.keys[i].Value)
	}
}

// prefetchTasks prefetches what the ready tasks of batch read, and their next predecessors if those can finish.
func (v *Evaluator) prefetchTasks(batch []readyTask) {
	type awaitedTask struct {
		slot    *slot
		attempt *attempt
		task    *task
	}
	var buffer [batchLength]awaitedTask
	for _, r := range batch {
		cpucache.PrefetchObject(&r.slot.tasks[r.index])
	}
	for _, r := range batch {
		t := &r.slot.tasks[r.index]
		r.slot.prefetchData(t)
		r.slot.prefetchAttempt(t.id)
		cpucache.PrefetchSlice(r.slot.predecessors[t.predecessorStart:t.predecessorEnd])
	}
	for i, r := range batch {
		t := &r.slot.tasks[r.index]
		if r.slot.prefetchValues(t); t.predecessorStart < t.predecessorEnd {
			p := &r.slot.predecessors[t.predecessorStart]
			if buffer[i].slot = v.findSlot(p.Slot); buffer[i].slot != nil {
				buffer[i].slot.prefetchAttempt(p.ID)
			}
		}
	}
	awaited := buffer[:0]
	for i, r := range batch {
		s, t := buffer[i].slot, &r.slot.tasks[r.index]
		if s == nil {
			continue
		}
		a := s.findAttempt(r.slot.predecessors[t.predecessorStart].ID)
		if p := s.findPart(a, t.group); p == nil || !p.isDerived || !a.hasAllReports() {
			prefetchEnd(s.waiters)
		} else {
			awaited = append(awaited, awaitedTask{s, a, &s.tasks[p.task]})
			cpucache.PrefetchObject(&s.tasks[p.task])
			for j := range a.parts {
				cpucache.PrefetchObject(&s.reports[a.parts[j].report])
			}
		}
	}
	for _, w := range awaited {
		w.slot.prefetchData(w.task)
		for j := range w.attempt.parts {
			cpucache.PrefetchBytes(w.slot.reports[w.attempt.parts[j].report])
		}
	}
	for _, w := range awaited {
		w.slot.prefetchValues(w.task)
	}
}
