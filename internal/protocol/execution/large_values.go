package execution

import (
	"slices"

	"github.com/forestamp/forestamp/internal/txn"
)

// A request of a few bytes can read megabytes, so the size of its attempt does not bound
// the memory of its execution. The store may therefore omit a value from an entry's first
// load, and a task gets its large values and builds its report only while the backlog has
// room.

// largeReadBytes is the size of the values from which a task can be throttled.
const largeReadBytes = 64 << 10

// throttle holds the large tasks.
type throttle struct {
	waiting []taskHandle // Granted, but for the size of the backlog.
	started []taskHandle // Including some that are resolved.
}

// prepareReport reports whether a task that is granted its queues has all that its report
// needs. Otherwise the task becomes ready again later.
func (e *Executor) prepareReport(t *task) bool {
	if t.omitsValues {
		return true
	}
	readBytes := 0
	t.omittedBytes = 0
	for i := range t.keys {
		if key := &t.keys[i]; key.needsValue {
			current := key.getCurrent()
			readBytes += len(current.Value) + int(current.omittedBytes)
			t.omittedBytes += int(current.omittedBytes)
		}
	}
	hasScans := len(t.program.Scans) > 0
	if (readBytes >= largeReadBytes || hasScans) && !t.isLarge {
		if !e.mayStartLargeTask(t) {
			e.throttle.waiting = append(e.throttle.waiting, t.getHandle())
			return false
		}
		t.isLarge, e.throttle.started = true, append(e.throttle.started, t.getHandle())
		// The report, the frames that carry it and the result are copies. The first page of a
		// scan stands for the rest.
		if e.addBacklog(t, 2*min(readBytes, txn.MaxReadBytes)); hasScans {
			e.addBacklog(t, largeReadBytes)
		}
	}
	if t.omittedBytes > 0 && readBytes <= txn.MaxReadBytes {
		e.loadOmittedValues(t)
		return false
	}
	return !hasScans || !e.startNextScans(t)
}

// mayStartLargeTask reports whether there is memory for t. The oldest large task of the
// cluster must run in all its groups, or they would deadlock. So t may also exceed the
// limit if no older one runs here and little memory is about to be written and freed.
func (e *Executor) mayStartLargeTask(t *task) bool {
	started := &e.throttle.started
	for len(*started) > 0 && !(*started)[0].isBefore(stageResolved) {
		*started = (*started)[1:]
	}
	return e.hasCapacity() || e.resolvedSize <= e.getMaxResolvedSize() &&
		!slices.ContainsFunc(*started, func(h taskHandle) bool { return h.isBefore(stageResolved) && h.ref.Compare(t.Ref) < 0 })
}

// wakeThrottled lets the waiting tasks try again, oldest first.
func (e *Executor) wakeThrottled() {
	waiting := e.throttle.waiting
	slices.SortFunc(waiting, func(a, b taskHandle) int { return a.ref.Compare(b.ref) })
	for _, h := range waiting {
		if h.isBefore(stageReported) {
			e.scheduleTask(h.task)
		}
	}
	e.throttle.waiting = waiting[:0]
}

// loadOmittedValues reads values again. The store is still current for them, because a
// write replaces an omitted value and t is granted their partitions.
func (e *Executor) loadOmittedValues(t *task) {
	e.addBacklog(t, t.omittedBytes)
	for i := range t.keys {
		if key := &t.keys[i]; key.needsValue && key.getCurrent().omittedBytes > 0 {
			key.getCurrent().loaded = false
			e.loadKey(t, key)
		}
	}
}
