package execution

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/txn"
)

// Read allowances bound what the attempts in flight read, but not a backlog of attempts whose calls
// have ended, as after a restart. The store may therefore omit a value from an entry's first
// load, and a task gets its large values and builds its report only while there is memory
// for them and the connections have room for its messages. journal/memory.md has the figures.

const (
	// largeReadBytes is the size of the values from which a task is always throttled, and
	// minThrottledBytes that below which it never is.
	largeReadBytes    = 64 << 10
	minThrottledBytes = 1 << 10
	// These bound throttle.unsentLimit. Twice the maximum fits the transport's queue; the second half
	// is for the answers to pulls.
	minUnsentBytes, maxUnsentBytes = 1 << 20, 6 << 20
	// sendPollInterval is the period at which the driver reports a send backlog that is too long.
	sendPollInterval = time.Millisecond
)

// throttle holds the large tasks.
type throttle struct {
	context *protocol.Context

	// waiting holds the granted tasks that have not started, and started those that have. Both are
	// ascending, and include tasks that have since advanced.
	waiting, started []taskHandle
	// size is the part of memoryAccounts.backlogSize that belongs to the started tasks.
	size int
	// The bytes for other nodes that started tasks are reading, that this step has emitted, and
	// that the driver has queued.
	readingBytes, emittedBytes int
	queuedBytes                protocol.SendBacklog
	// No large task starts while unsentLimit bytes are on their way to this region.
	unsentLimit int
}

func newThrottle(context *protocol.Context) throttle {
	return throttle{context: context, unsentLimit: min(max(context.GetQueueBytes(protocol.LargeReadShare)/3, minUnsentBytes), maxUnsentBytes)}
}

// throttleState is a task's part of the throttle.
type throttleState struct {
	omittedBytes int   // Of the values that it needs.
	readBytes    int32 // What it may read once it is large.
	neededBytes  int32 // What it would read, if that exceeds its allowance.
	// isWaiting is set while it is in throttle.waiting, and isReading from then until its report.
	isWaiting, isReading, isLarge bool
}

// getReservedSize allows, until the report is built, for the values and for their copies in the
// report and the result.
func (s *throttleState) getReservedSize() int { return 3 * int(s.readBytes) }

func (th *throttle) getUnsentBytes(region int) int { return th.emittedBytes + th.queuedBytes[region] }

// maySendAnswer reports whether a report or result of size bytes may be sent to region, and counts it.
// The requester of one that may not asks again.
func (th *throttle) maySendAnswer(region, size int) bool {
	if size >= largeReadBytes && th.getUnsentBytes(region) >= 2*th.unsentLimit {
		return false
	}
	th.emittedBytes += size
	return true
}

// reportReads is what the report of a task reads.
type reportReads struct {
	byteCount, omittedBytes int // Of its keys' values, and of those among them that are only in the store.
	hasScans                bool
}

// measureReads returns what the report of a granted task reads. It also sets t.omittedBytes and t.neededBytes.
func (t *task) measureReads(context *protocol.Context) reportReads {
	if t.omitsValues || context.IsExpired(&t.program, t.Slot) { // The report holds no values.
		return reportReads{}
	}
	isDuplicate := t.storesResult && t.keys[len(t.keys)-1].getCurrent().Version != 0
	if t.program.IsRefused() && !isDuplicate {
		return reportReads{}
	}
	if isDuplicate { // It reads only the stored result.
		for i := range t.keys {
			t.keys[i].needsValue = i == len(t.keys)-1
		}
	}
	readBytes, omittedBytes, repeatedBytes := 0, 0, 0
	for i := range t.keys {
		if key := &t.keys[i]; key.needsValue {
			current := key.getCurrent()
			size := len(current.Value) + int(current.omittedBytes)
			readBytes, repeatedBytes = readBytes+size, repeatedBytes+size*int(key.repeatCount)
			omittedBytes += int(current.omittedBytes)
		}
	}
	if t.omittedBytes = omittedBytes; readBytes > txn.MaxReadBytes { // The report holds no values.
		readBytes, omittedBytes, repeatedBytes = 0, 0, 0
	}
	switch neededBytes := txn.AddRepeatedBytes(readBytes, repeatedBytes); {
	case !t.program.ExceedsAllowance(neededBytes):
	case t.program.SumsReads() && !isDuplicate: // The report is a measurement.
		readBytes, omittedBytes = 0, 0
	default:
		t.neededBytes = int32(neededBytes)
		return reportReads{}
	}
	return reportReads{readBytes, omittedBytes, len(t.program.Scans) > 0 && !isDuplicate}
}

// prepareReport reports whether a task that is granted its queues has all that its report
// needs. Otherwise the task becomes ready again later.
func (e *Executor) prepareReport(t *task) bool {
	switch reads := t.measureReads(e.context); {
	case reads.hasScans && !e.advanceScans(t, reads.byteCount):
	case reads.byteCount >= minThrottledBytes && !t.isLarge && (t.isWaiting || reads.byteCount >= e.accounts.getThrottledBytes()):
		e.throttle.throttleTask(t, reads.byteCount)
	case reads.omittedBytes > 0:
		e.loadOmittedValues(t)
	default:
		return true
	}
	return false
}

// getThrottledBytes returns the size of the values from which a task is throttled. Thousands of
// smaller reads can be granted at once, so it falls if they fill the memory or the connections.
func (m *memoryAccounts) getThrottledBytes() int {
	if m.getSmallBacklogSize() > m.getMaxBacklogSize()*9/8 || m.throttle.getUnsentBytes(m.context.Region) >= 2*m.throttle.unsentLimit {
		return minThrottledBytes
	}
	return largeReadBytes
}

func insertHandle(handles []taskHandle, t *task) []taskHandle {
	index, _ := slices.BinarySearchFunc(handles, t.Ref, func(h taskHandle, ref wire.Ref) int { return h.ref.Compare(ref) })
	return slices.Insert(handles, index, t.getHandle())
}

// skipAdvanced returns handles without the prefix of those that have reached limit.
func skipAdvanced(handles []taskHandle, limit stage) []taskHandle {
	for len(handles) > 0 && !handles[0].isBefore(limit) {
		handles[0], handles = taskHandle{}, handles[1:]
	}
	return handles
}

// throttleTask makes t wait until it may read up to readBytes.
func (th *throttle) throttleTask(t *task, readBytes int) {
	if !t.isWaiting {
		t.isWaiting, t.readBytes, th.waiting = true, int32(min(readBytes, txn.MaxReadBytes)), insertHandle(th.waiting, t)
	}
}

// isThrottleFull reports whether a large task waits for memory. Large tasks have a share of
// their own, so that they do not keep the slots of other partitions from being queued.
func (th *throttle) isThrottleFull() bool {
	return len(th.waiting) > 0 && th.size >= th.context.GetQueueBytes(protocol.LargeReadShare)
}

// startLargeTask schedules the oldest waiting task if it may start, and reports whether it did.
//
// The oldest large task of the cluster must run in all its groups, or they would deadlock. So it
// may exceed the limit if no older one runs here and little memory is about to be written and
// freed. The unsent bytes cannot deadlock, because they wait for no other task.
func (e *Executor) startLargeTask() bool {
	th := &e.throttle
	th.waiting, th.started = skipAdvanced(th.waiting, stageReported), skipAdvanced(th.started, stageResolved)
	if len(th.waiting) == 0 {
		return false
	}
	index := 0
	if e.throttle.isThrottleFull() && (e.accounts.resolvedSize > e.accounts.getMaxResolvedSize() || len(th.started) > 0 && th.started[0].ref.Compare(th.waiting[0].ref) < 0) {
		if index = e.findUnblockedLargeTask(); index < 0 {
			return false
		}
	}
	if th.readingBytes+th.getUnsentBytes(e.context.Region) >= th.unsentLimit {
		e.context.WakeAt(e.context.Now + sendPollInterval)
		return false
	}
	t := th.waiting[index].task
	copy(th.waiting[1:], th.waiting[:index])
	th.waiting[0], th.waiting, th.started = taskHandle{}, th.waiting[1:], insertHandle(th.started, t)
	t.isWaiting, t.isReading, t.isLarge = false, true, true
	if t.isDeferred {
		e.accounts.deferredSize -= t.size
	}
	th.size, th.readingBytes = th.size+t.size, th.readingBytes+int(t.readBytes)
	e.accounts.addBacklog(t, t.getReservedSize())
	if e.expeditePulls(t.slot); t.program.ReadOnly {
		t.slot.readStartedAt = e.context.Now
	}
	e.scheduleTask(t)
	return true
}

// findUnblockedLargeTask returns the index of a waiting task that may pass those for a blocked group,
// or -1. Those keep their memory until the group returns, so the rule for the oldest task applies
// without them. The read allowances that were in flight when the group failed bound that memory.
func (e *Executor) findUnblockedLargeTask() int {
	th := &e.throttle
	if len(e.deferred.slots) == 0 || e.accounts.resolvedSize > e.accounts.getMaxResolvedSize() || !e.context.HasBlockedGroup() {
		return -1
	}
	index := slices.IndexFunc(th.waiting, func(h taskHandle) bool {
		return h.isBefore(stageReported) && !slices.ContainsFunc(h.task.program.Groups, func(group uint16) bool { return e.context.IsGroupBlocked(int(group)) })
	})
	if index < 0 || slices.ContainsFunc(th.started, func(h taskHandle) bool {
		return h.isBefore(stageResolved) && !h.task.isDeferred && h.ref.Compare(th.waiting[index].ref) < 0
	}) {
		return -1
	}
	return index
}

// isServingLargeReads reports whether the oldest unresolved slot advances through its large reads.
// A peer's records would only discard those, so it is no reason to catch up.
func (e *Executor) isServingLargeReads() bool {
	for s := range e.listUnresolvedSlots() {
		return s.readStartedAt > 0 && e.context.Now-s.readStartedAt < 2*stallTimeout
	}
	return false
}

// mayHoldLargeReport reports whether t should keep another group's large report. Otherwise it is
// pulled again later. A replica that is ahead must not fill the backlog for later tasks.
func (e *Executor) mayHoldLargeReport(t *task) bool {
	if t.stage != stageQueued && !t.isLarge { // The oldest slot may exceed the limit, as in startLargeTask.
		return e.accounts.hasCapacity() || t.Slot <= e.executed+1 && e.accounts.resolvedSize <= e.accounts.getMaxResolvedSize()
	}
	const nextTaskCount = 8
	waiting := e.throttle.waiting
	isNext := t.isWaiting && (len(waiting) <= nextTaskCount || t.Compare(waiting[nextTaskCount].ref) < 0)
	return t.isLarge || isNext && e.accounts.hasCapacity() || e.accounts.getSmallBacklogSize() < e.accounts.getMaxBacklogSize()/2
}

// finishReading follows the report of a large task, or its resolution without one. From then on the
// task is charged what it holds; a write also keeps a third of its reservation for its record.
func (m *memoryAccounts) finishReading(t *task) {
	if !t.isReading {
		return
	}
	t.isReading, m.throttle.readingBytes = false, m.throttle.readingBytes-int(t.readBytes)
	if m.addBacklog(t, -t.getReservedSize()); !t.program.ReadOnly {
		m.addBacklog(t, int(t.readBytes))
	}
}

// omitOwnValue drops the value of an unwritten key, unless it is short or shared, and returns the freed size.
func (k *localKey) omitOwnValue() int {
	size := len(k.own.Value)
	if k.entry != nil || size < minThrottledBytes {
		return 0
	}
	k.own.Value, k.own.omittedBytes = nil, int32(size)
	return size
}

// releaseReadData frees what a resolved read no longer needs, so that the next ones wait neither for
// the rest of its slot nor for the store's writes. Other groups may still pull its report.
func (m *memoryAccounts) releaseReadData(t *task) {
	size := 0
	for i := range t.keys {
		size += t.keys[i].omitOwnValue()
	}
	for participant, report := range t.reports {
		if participant != t.program.Participant || len(t.reports) == 1 {
			size, t.reports[participant] = size+len(report), nil
		}
	}
	if known := t.getAnswer(); t.isLarge && len(m.throttle.waiting) > 0 && len(known.result) > 0 { // A coordinator that lacks it stamps a new attempt.
		m.addAnswerSize(t, -len(known.result))
		known.result, known.hasResult = nil, false
	}
	m.addBacklog(t, -size)
}

// expeditePulls ends the backoff of the pulls for a slot in which a large task has started.
func (e *Executor) expeditePulls(s *slotState) {
	pullAt := e.context.Now + e.tuning.PullDelay
	s.nextScanAt = min(s.nextScanAt, pullAt)
	for i := range s.pulls {
		s.pulls[i].repeatAt = min(s.pulls[i].repeatAt, pullAt)
	}
}

// loadOmittedValues reads values again. The store is still current for them, because a
// write replaces an omitted value and t is granted their partitions.
func (e *Executor) loadOmittedValues(t *task) {
	for i := range t.keys {
		if key := &t.keys[i]; key.needsValue && key.getCurrent().omittedBytes > 0 {
			key.getCurrent().loaded = false
			e.loadKey(t, key)
		}
	}
	if t.omittedBytes >= largeReadBytes { // Such reads run in parallel.
		e.emitRead()
	}
}
