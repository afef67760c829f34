package evaluator

import (
	"math/bits"
	"time"
	"unsafe"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// slot holds all that the evaluator knows of one slot, in arrays that only grow until the slot is forgotten at once.
// Their elements refer to each other by index, and to another slot only by its number. Element 0 of reports, tasks and waiters is unused,
// so the index 0 means none.
type slot struct {
	number state.Slot
	usedAt time.Duration
	size   int // In bytes, with the data that its elements refer to.

	// attempts is a hash table with linear probing. Its length is a power of two, and at most half is in use.
	attempts     []attempt
	attemptCount int
	extraParts   map[partKey]*part
	reports      []txn.Report
	tasks        []task
	keys         []txn.KeyState
	predecessors []predecessor
	waiters      []waiter
	waiterCount  int // Of those that are not woken yet.

	ready      []int32 // Indexes of tasks. The first readyStart have run.
	readyStart int
	// The tasks before firstUnresolved wait for nothing.
	firstUnresolved int
}

// attempt is an element of a slot's hash table, and fills one cache line. A pointer into it is valid until the next getOrCreatePart.
type attempt struct {
	id          wire.AttemptID
	firstWaiter int32
	// participantCount is 0 until a task of the attempt is derived.
	reportCount, participantCount uint16
	parts                         [4]part // Any others are in slot.extraParts.
}

func (a *attempt) isUsed() bool { return a.parts[0].isUsed }

func (a *attempt) hasAllReports() bool {
	return a.participantCount > 0 && a.reportCount >= a.participantCount
}

// part is one group's part in an attempt.
type part struct {
	report int32
	// task is the one that is derived, or else the latest.
	task              int32
	group             uint16
	isUsed, isDerived bool
}

type partKey struct {
	id    wire.AttemptID
	group uint16
}

// waiter names a task that waits for an attempt. The task's slot may have been forgotten since, or even been created again,
// so it may name another task. Running that is harmless.
type waiter struct {
	slot       state.Slot
	task, next int32
}

// The memory of the elements, with the spare capacity of their arrays.
const (
	attemptBytes     = 4 * int(unsafe.Sizeof(attempt{}))
	extraPartBytes   = 64
	reportBytes      = 2 * int(unsafe.Sizeof(txn.Report{}))
	taskBytes        = 2 * int(unsafe.Sizeof(task{}))
	keyBytes         = 2 * int(unsafe.Sizeof(txn.KeyState{}))
	predecessorBytes = 2 * int(unsafe.Sizeof(predecessor{}))
	waiterBytes      = 2 * int(unsafe.Sizeof(waiter{}))
	minTableLength   = 8
)

// newSlot returns an empty slot with room for the contents of similar, which may be empty.
func newSlot(similar *slot) *slot {
	return &slot{
		attempts: make([]attempt, max(1<<bits.Len(uint(2*similar.attemptCount)), minTableLength)),
		reports:  make([]txn.Report, 1, 1+len(similar.reports)*5/4), tasks: make([]task, 1, 1+len(similar.tasks)*5/4), waiters: make([]waiter, 1, 1+len(similar.waiters)*5/4),
		keys: make([]txn.KeyState, 0, len(similar.keys)*5/4), predecessors: make([]predecessor, 0, len(similar.predecessors)*5/4),
	}
}

// getCapacityBytes returns the memory of the slot's arrays.
func (s *slot) getCapacityBytes() int {
	return int(unsafe.Sizeof(*s)) + len(s.attempts)*attemptBytes/4 +
		(cap(s.reports)*reportBytes+cap(s.tasks)*taskBytes+cap(s.keys)*keyBytes+cap(s.predecessors)*predecessorBytes+cap(s.waiters)*waiterBytes)/2
}

// resetContents empties the slot and keeps its arrays.
func (s *slot) resetContents() {
	clear(s.attempts)
	clear(s.reports)
	clear(s.tasks)
	clear(s.keys)
	*s = slot{attempts: s.attempts, reports: s.reports[:1], tasks: s.tasks[:1], keys: s.keys[:0], predecessors: s.predecessors[:0], waiters: s.waiters[:1], ready: s.ready[:0]}
}

// getHomeIndex returns the index of attempts at which the search for id begins.
func (s *slot) getHomeIndex(id wire.AttemptID) int {
	index, _ := bits.Mul64(uint64(id^id>>wire.SequenceBits)*0x9e3779b97f4a7c15, uint64(len(s.attempts)))
	return int(index)
}

// findAttempt returns the attempt with id, or else the unused element that it would take.
func (s *slot) findAttempt(id wire.AttemptID) *attempt {
	for index := s.getHomeIndex(id); ; index = (index + 1) & (len(s.attempts) - 1) {
		if a := &s.attempts[index]; a.id == id || !a.isUsed() {
			return a
		}
	}
}

// getOrCreatePart returns the attempt with id, and the part of group in it.
func (v *Evaluator) getOrCreatePart(s *slot, id wire.AttemptID, group uint16) (*attempt, *part) {
	a := s.findAttempt(id)
	if !a.isUsed() {
		if s.attemptCount++; 2*s.attemptCount > len(s.attempts) {
			s.growTable()
			a = s.findAttempt(id)
		}
		a.id = id
		v.addSize(s, attemptBytes)
	}
	p := s.findPart(a, group)
	if p == nil {
		if p = new(part); s.extraParts == nil {
			s.extraParts = map[partKey]*part{}
		}
		s.extraParts[partKey{id, group}] = p
		v.addSize(s, extraPartBytes)
	}
	p.group, p.isUsed = group, true
	return a, p
}

func (s *slot) growTable() {
	previous := s.attempts
	s.attempts = make([]attempt, 2*len(previous))
	for i := range previous {
		if previous[i].isUsed() {
			*s.findAttempt(previous[i].id) = previous[i]
		}
	}
}

// findPart returns the part of group in a, or else an unused element of a.parts, or nil.
func (s *slot) findPart(a *attempt, group uint16) *part {
	for i := range a.parts {
		if p := &a.parts[i]; p.group == group || !p.isUsed {
			return p
		}
	}
	return s.extraParts[partKey{a.id, group}]
}

func (v *Evaluator) addSize(s *slot, size int) {
	s.size += size
	v.size += size
}

// isAwaited reports whether a task waits for the slot, or one of its own tasks for a predecessor or a report.
func (s *slot) isAwaited() bool {
	for s.firstUnresolved = max(s.firstUnresolved, 1); s.waiterCount == 0 && s.firstUnresolved < len(s.tasks); s.firstUnresolved++ {
		if t := &s.tasks[s.firstUnresolved]; t.stage == stageWaiting || t.stage == stageDerived && !t.isExcluded && !s.findAttempt(t.id).hasAllReports() {
			return true
		}
	}
	return s.waiterCount > 0
}
