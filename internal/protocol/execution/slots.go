package execution

import (
	"iter"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// answerRetention keeps the answers of applied slots for pulls, which otherwise read the disk.
	answerRetention = state.Slot(500 * time.Millisecond / state.SlotWidth)
	// The memory of an answer or an early message, without its data.
	answerMemoryBytes = 80
	maxFreeSlots      = 64
)

// answer is what a pull for one attempt needs, after its task is released.
type answer struct {
	report txn.Report
	// The result is known in the home group only.
	result      []byte
	neededBytes int // As in wire.Result.
	verdict     txn.Verdict
	hasResult   bool
	// Both are for getReportFor.
	isRead    bool
	homeGroup uint16
}

// slotState holds the attempts of a delivered slot, or the messages that wait for its delivery.
type slotState struct {
	slot      state.Slot
	ids       []wire.AttemptID // Ascending.
	lastIndex int              // See findIndex.
	// stages is parallel to ids. It spares a search of the slot the cache miss on each task that has advanced. A deferred task
	// may have another stage, unless either is stageResolved.
	stages                          []stage
	tasks                           []*task // Parallel to ids; an element is nil once it is collected.
	unresolvedCount, undecidedCount int
	// The fields above are all that a lookup needs.

	answers []answer    // Parallel to ids.
	memory  *taskMemory // Of tasks, until they are collected.

	earlyReports []earlyReports
	earlyEvents  []any // For handleBatchEvent.
	// The slot's shares of memoryAccounts.earlySize and memoryAccounts.answerSize, and until it is collected of memoryAccounts.resolvedSize.
	earlySize, answerSize, resolvedSize int

	deliveredAt time.Duration
	postedAt    time.Duration // Of its Delivery, if it had one.
	trace       txn.Trace
	pulls       []groupPull // As of nextScanAt.
	// readStartedAt is when a large read last started, which a peer may have skipped.
	readStartedAt time.Duration
	nextScanAt    time.Duration
}

func (s *slotState) addTask(t *task, known answer) {
	t.slot, t.index = s, int32(len(s.ids))
	s.ids, s.answers, s.tasks = append(s.ids, t.ID), append(s.answers, known), append(s.tasks, t)
	s.stages, s.unresolvedCount = append(s.stages, stageQueued), s.unresolvedCount+1
}

// findIndex searches from the last result first, because the entries of a message are mostly ascending and close.
func (s *slotState) findIndex(id wire.AttemptID) (index int, found bool) {
	const maxDistance = 16
	for index = s.lastIndex; index < min(s.lastIndex+maxDistance, len(s.ids)) && s.ids[index] < id; index++ {
	}
	if found = index < len(s.ids) && s.ids[index] == id; !found {
		index, found = slices.BinarySearch(s.ids, id)
	}
	s.lastIndex = index
	return index, found
}

// discardTasks removes the tasks of an undelivered slot.
func (s *slotState) discardTasks(freeMemory *taskMemoryPool) {
	freeMemory.putMemory(s.memory)
	clear(s.tasks)
	s.ids, s.stages, s.answers, s.tasks = s.ids[:0], s.stages[:0], s.answers[:0], s.tasks[:0]
	s.memory, s.unresolvedCount, s.undecidedCount = nil, 0, 0
}

// listUnresolvedTasks yields the slot's unresolved tasks in order, and each stub once.
func (s *slotState) listUnresolvedTasks() iter.Seq[*task] { return s.listTasksBefore(stageResolved) }

// listTasksBefore is listUnresolvedTasks for those whose element of stages is below limit.
func (s *slotState) listTasksBefore(limit stage) iter.Seq[*task] {
	return func(yield func(*task) bool) {
		for index, t := range s.tasks {
			if s.prefetchTasksBefore(limit, index); t != nil && s.stages[index] < limit && int(t.index) == index && !yield(t) {
				return
			}
		}
	}
}

// slotList holds the slots that have attempts or early messages, in ascending order.
type slotList struct {
	slots   []*slotState
	numbers []state.Slot // Parallel to slots. A search would otherwise miss the cache at each step.
	// Consecutive messages usually name the same slot.
	lastHit    *slotState
	lastNumber state.Slot
	free       []*slotState
}

func (l *slotList) findIndexAfter(slot state.Slot) int {
	index, found := slices.BinarySearch(l.numbers, slot)
	if found {
		index++
	}
	return index
}

// removeSlots removes the elements [start, end).
func (l *slotList) removeSlots(start, end int) {
	l.slots, l.numbers, l.lastHit = slices.Delete(l.slots, start, end), slices.Delete(l.numbers, start, end), nil
}

// getRange returns the slots in (after, through].
func (l *slotList) getRange(after, through state.Slot) []*slotState {
	return l.slots[l.findIndexAfter(after):l.findIndexAfter(max(after, through))]
}

func (l *slotList) findSlot(slot state.Slot) *slotState {
	if l.lastHit == nil || l.lastNumber != slot {
		index, found := slices.BinarySearch(l.numbers, slot)
		if !found {
			return nil
		}
		l.lastHit, l.lastNumber = l.slots[index], slot
	}
	return l.lastHit
}

// findAttempt returns the slot and the index of a delivered attempt, or nil.
func (l *slotList) findAttempt(ref wire.Ref) (*slotState, int) {
	if s := l.findSlot(ref.Slot); s != nil {
		if index, found := s.findIndex(ref.ID); found {
			return s, index
		}
	}
	return nil, 0
}

func (l *slotList) getOrCreate(slot state.Slot) *slotState {
	s := l.findSlot(slot)
	if s != nil {
		return s
	}
	if last := len(l.free) - 1; last >= 0 {
		s, l.free = l.free[last], l.free[:last]
	} else {
		s = new(slotState)
	}
	index := l.findIndexAfter(slot)
	s.slot, l.slots, l.numbers = slot, slices.Insert(l.slots, index, s), slices.Insert(l.numbers, index, slot)
	return s
}

// discardSlots drops the slots up to through, which have no tasks.
func (l *slotList) discardSlots(through state.Slot) {
	const maxReusedLength = 2048
	index := l.findIndexAfter(through)
	for _, s := range l.slots[:index] {
		if len(l.free) < maxFreeSlots && max(cap(s.ids), cap(s.earlyReports)) <= maxReusedLength {
			clear(s.answers)
			*s = slotState{ids: s.ids[:0], stages: s.stages[:0], answers: s.answers[:0], tasks: s.tasks[:0], earlyReports: s.earlyReports}
			l.free = append(l.free, s)
		}
	}
	clear(l.slots[:index])
	l.slots, l.numbers, l.lastHit = l.slots[index:], l.numbers[index:], nil
}

// findAttempt returns the slot and the index of a delivered or deferred attempt, or nil.
func (e *Executor) findAttempt(ref wire.Ref) (*slotState, int) {
	if len(e.deferred.slots) > 0 {
		if s, index := e.deferred.findAttempt(ref); s != nil && s.tasks[index] != nil {
			return s, index
		}
	}
	return e.slots.findAttempt(ref)
}

// listUnresolvedSlots yields the slots that have an unresolved task, in order.
func (e *Executor) listUnresolvedSlots() iter.Seq[*slotState] {
	return func(yield func(*slotState) bool) {
		for _, slots := range [...][]*slotState{e.deferred.slots, e.slots.getRange(e.executed, e.delivered)} {
			for _, s := range slots {
				if s.unresolvedCount > 0 && !yield(s) {
					return
				}
			}
		}
	}
}

// isRetained reports whether slot is delivered and its attempts are listed in memory, so
// that any other is excluded.
func (e *Executor) isRetained(slot state.Slot) bool { return slot > e.retained && slot <= e.delivered }

// holdSlot returns an undelivered slot, and charges a message of size bytes to it.
func (e *Executor) holdSlot(slot state.Slot, size int) *slotState {
	s := e.slots.getOrCreate(slot)
	s.earlySize += answerMemoryBytes + size
	e.accounts.earlySize += answerMemoryBytes + size
	return s
}

// discardAnswers drops the answers of applied slots after answerRetention, or sooner while
// they exceed their half of the share of memory; the other half is for substitution.
func (e *Executor) discardAnswers() {
	applied := e.writer.applied
	retained := max(e.retained, max(applied, answerRetention)-answerRetention)
	for _, s := range e.slots.getRange(e.retained, applied) {
		if s.slot > retained && e.accounts.answerSize <= e.context.GetQueueBytes(protocol.AnswerShare)/2 {
			break
		}
		retained = max(retained, s.slot)
		e.accounts.answerSize -= s.answerSize
	}
	e.retained = retained
	e.slots.discardSlots(retained)
}
