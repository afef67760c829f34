package evaluator

import (
	"cmp"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/arena"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// A slot is remembered until the region has executed it, but for at most waitingRetention after its
	// last use. While no replica shares tasks, one that nothing waits for lasts only for idleRetention.
	idleRetention      = 250 * time.Millisecond
	waitingRetention   = 4 * time.Second
	obsoleteSlotMargin = state.Slot(40 * time.Millisecond / state.SlotWidth)
	partMemoryBytes    = 192
	// chunkLength is the least number of parts or key states that a slot allocates at once.
	chunkLength  = 32
	maxFreeSlots = 16
)

// part is what the evaluator knows of one group's part in an attempt.
type part struct {
	slot   *slotParts
	group  int
	next   *part // In the ring of its attempt.
	report txn.Report
	// isFinished is set once the attempt has all its reports. after then holds the state of the
	// group's keys.
	isFinished bool
	after      []txn.KeyState
	// reportWaiters and finishWaiters are lists of tasks, linked through task.next.
	reportWaiters, finishWaiters *task
}

// slotParts holds the parts of one slot. Nearly all accesses are to the latest few slots, which
// thus stay in the processor's cache, and a slot is forgotten at once.
type slotParts struct {
	slot        state.Slot
	parts       map[wire.AttemptID]*part // The first of each attempt.
	partCount   int
	usedAt      time.Duration
	size        int
	waiterCount int
	taskCount   int

	memory    arena.Region[part]
	keyStates arena.Region[txn.KeyState]
}

func (v *Evaluator) getOrCreatePart(ref wire.Ref, group int) *part {
	s := v.lastSlot
	if s == nil || s.slot != ref.Slot {
		index, found := slices.BinarySearchFunc(v.slots, ref.Slot, func(s *slotParts, slot state.Slot) int { return cmp.Compare(s.slot, slot) })
		if !found {
			v.slots = slices.Insert(v.slots, index, v.freeSlots.Get())
		}
		if s, v.lastSlot = v.slots[index], v.slots[index]; s.parts == nil {
			s.parts = map[wire.AttemptID]*part{}
		}
	}
	s.slot, s.usedAt = ref.Slot, v.context.Now
	first := s.parts[ref.ID]
	if first == nil {
		first = v.createPart(s, group)
		s.parts[ref.ID] = first
	}
	return v.getOrCreateSibling(first, group)
}

// getOrCreateSibling returns the part of group in the attempt of p.
func (v *Evaluator) getOrCreateSibling(p *part, group int) *part {
	for candidate := p; ; candidate = candidate.next {
		if candidate.group == group {
			return candidate
		}
		if candidate.next == p {
			candidate.next = v.createPart(p.slot, group)
			candidate.next.next = p
		}
	}
}

func (v *Evaluator) createPart(s *slotParts, group int) *part {
	p := &s.memory.Allocate(1, chunkLength+2*s.partCount)[0]
	p.slot, p.group, p.next = s, group, p
	s.partCount++
	v.addSize(p, partMemoryBytes)
	return p
}

func (v *Evaluator) addSize(p *part, size int) {
	p.slot.size += size
	v.size += size
}

// addWaiter puts t in one of the lists of p.
func (p *part) addWaiter(list **task, t *task) {
	t.next, *list = *list, t
	p.slot.waiterCount++
}

// wakeWaiters makes the tasks in one of the lists of p ready.
func (v *Evaluator) wakeWaiters(p *part, list **task) {
	for t := *list; t != nil; t = t.next {
		v.ready = append(v.ready, t)
		p.slot.waiterCount--
	}
	*list = nil
}

// executedSlot is the Executed of a replica's last wire.Dependencies.
type executedSlot struct {
	slot       state.Slot
	receivedAt time.Duration
}

// getObsoleteSlot returns a slot up to which no healthy replica that shares tasks needs anything.
func (v *Evaluator) getObsoleteSlot() (obsolete state.Slot) {
	c := v.context
	for group, executed := range v.executed {
		if c.Now-executed.receivedAt < idleRetention && c.View.Health[c.GetLocalReplica(group)] == wire.Healthy && executed.slot != 0 {
			obsolete = min(cmp.Or(obsolete, executed.slot), executed.slot)
		}
	}
	return obsolete
}

// discardSlots forgets the slots that are obsolete or unused. While the memory is full, it also forgets
// those for which nothing waits, oldest first, and then the newest, on which the others do not depend.
func (v *Evaluator) discardSlots() {
	isFull := func() bool { return v.size > v.context.GetQueueBytes(protocol.EvaluatorShare) }
	if len(v.slots) == 0 || !v.discardTimer.Fire(v.context, idleRetention/8) && !isFull() {
		return
	}
	v.lastSlot = nil
	// A replica of another region may still name a slightly older attempt as a predecessor.
	obsolete := max(v.getObsoleteSlot(), obsoleteSlotMargin) - obsoleteSlotMargin
	v.slots = slices.DeleteFunc(v.slots, func(s *slotParts) bool {
		age, isAwaited := v.context.Now-s.usedAt, s.waiterCount > 0 || s.taskCount > 0
		if s.slot > obsolete && age < waitingRetention && (isAwaited || (obsolete != 0 || age < idleRetention) && !isFull()) {
			return false
		}
		v.releaseSlot(s)
		return true
	})
	for last := len(v.slots) - 1; last >= 0 && isFull(); last-- {
		v.releaseSlot(v.slots[last])
		v.slots = slices.Delete(v.slots, last, last+1)
	}
}

func (v *Evaluator) releaseSlot(s *slotParts) {
	const maxReusedPartCount = 4096
	if s.waiterCount > 0 {
		for _, first := range s.parts {
			for p, isDone := first, false; !isDone; p, isDone = p.next, p.next == first {
				v.wakeWaiters(p, &p.reportWaiters)
				v.wakeWaiters(p, &p.finishWaiters)
			}
		}
		for _, t := range v.ready {
			v.releaseTask(t)
		}
		v.ready = v.ready[:0]
	}
	if v.size, s.slot = v.size-s.size, 0; v.freeSlots.GetLength() < maxFreeSlots && s.partCount <= maxReusedPartCount {
		clear(s.parts)
		s.memory.Reset()
		s.keyStates.Reset()
		s.size, s.taskCount, s.partCount = 0, 0, 0
		v.freeSlots.Put(s)
	}
}
