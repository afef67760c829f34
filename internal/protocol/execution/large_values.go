package execution

import "github.com/forestamp/forestamp/internal/txn"

// A request of a few bytes can read megabytes, so the size of its attempt does
// not bound the memory of its execution. The store may therefore omit a value
// from an entry's first load, and a task gets its large values and builds its
// report only while the backlog has room, or once its slot is the oldest.

// largeReadBytes is the size of the values from which a task can be throttled.
const largeReadBytes = 64 << 10

// prepareReport reports whether a task that is granted its queues has all that its
// report needs. Otherwise the task becomes ready again later.
func (e *Executor) prepareReport(t *task) bool {
	readBytes := 0
	t.omittedBytes = 0
	for i := range t.keys {
		if key := &t.keys[i]; key.needsValue {
			readBytes += len(key.entry.Value) + key.entry.omittedBytes
			t.omittedBytes += key.entry.omittedBytes
		}
	}
	// The oldest unresolved slot never waits, for the reason given at HasCapacity.
	if (readBytes >= largeReadBytes || len(t.plan.Scans) > 0) && !e.HasCapacity() && t.Slot > e.executed+1 {
		e.throttled = append(e.throttled, t)
		return false
	}
	if t.omittedBytes > 0 && readBytes <= txn.MaxReadBytes {
		e.loadOmittedValues(t)
		return false
	}
	return !e.startNextScans(t)
}

// loadOmittedValues reads values again. The store is still current for them,
// because a write replaces an omitted value and t is granted their partitions.
func (e *Executor) loadOmittedValues(t *task) {
	e.addBacklog(t.slot, t.omittedBytes)
	for i := range t.keys {
		if used := t.keys[i].entry; t.keys[i].needsValue && used.omittedBytes > 0 {
			if t.waitCount++; !used.loaded { // Another read is loading it.
				used.waiters = append(used.waiters, t)
				continue
			}
			used.loaded, used.firstWaiter = false, t
			read := e.overlay.getNextRead()
			read.entries = append(read.entries, used)
		}
	}
}

// addAnswerSize charges a report or result, which outlives its task.
func (e *Executor) addAnswerSize(s *slotState, size int) {
	e.addBacklog(s, size)
	s.answerSize += size
	e.answerSize += size
}

// discardAnswers drops the answers of applied slots after taskRetention, or
// sooner while they exceed their share of memory.
func (e *Executor) discardAnswers() {
	applied := e.writer.applied
	retained := max(e.retained, max(applied, taskRetention)-taskRetention)
	for _, s := range e.slots.getRange(e.retained, applied) {
		if s.slot > retained && e.answerSize <= e.context.QueueBytes/8 {
			break
		}
		retained = max(retained, s.slot)
		e.answerSize -= s.answerSize
	}
	e.retained = retained
	e.slots.discardSlots(retained)
}
