package evaluator

import (
	"cmp"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
)

const (
	// A slot is remembered until the region has executed it, but for at most waitingRetention after its
	// last use. While no replica shares tasks, one that nothing waits for lasts only for idleRetention.
	idleRetention      = 250 * time.Millisecond
	waitingRetention   = 4 * time.Second
	obsoleteSlotMargin = state.Slot(40 * time.Millisecond / state.SlotWidth)
	// fullHold is how long wire.Reports.IsFull stays set after an awaited slot was forgotten for lack of memory.
	fullHold = time.Second
	// The slots that await reuse take at most the evaluator's share divided by freeShareDivisor. One whose arrays were mostly spare is not reused.
	freeShareDivisor = 8
	slotCacheLength  = 2048
)

func compareSlot(s *slot, number state.Slot) int { return cmp.Compare(s.number, number) }

// findSlot returns the slot with number, or nil.
func (v *Evaluator) findSlot(number state.Slot) *slot {
	cached := &v.slotCache[number%slotCacheLength]
	if *cached == nil || (*cached).number != number {
		index, found := slices.BinarySearchFunc(v.slots, number, compareSlot)
		if !found {
			return nil
		}
		*cached = v.slots[index]
	}
	return *cached
}

// useSlot returns the slot with number, which it creates if necessary, and restarts its retention.
func (v *Evaluator) useSlot(number state.Slot) *slot {
	s := v.findSlot(number)
	if s == nil {
		s = v.createSlot(number)
	}
	s.usedAt = v.context.Now
	return s
}

func (v *Evaluator) createSlot(number state.Slot) (s *slot) {
	const similarSlotDistance = 4 // Nearer slots are still filling.
	index, _ := slices.BinarySearchFunc(v.slots, number, compareSlot)
	switch {
	case v.freeSlots.GetLength() > 0:
		s = v.freeSlots.Get()
		v.freeBytes -= s.getCapacityBytes()
	case index >= similarSlotDistance:
		s = newSlot(v.slots[index-similarSlotDistance])
	default:
		s = newSlot(&slot{})
	}
	s.number, v.slots = number, slices.Insert(v.slots, index, s)
	return s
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

func (v *Evaluator) getShareBytes() int { return v.context.GetQueueBytes(protocol.EvaluatorShare) }

// isOverLimit reports whether the size is so far above the share that tasks are dropped. One input can release a chain
// whose effects have any size.
func (v *Evaluator) isOverLimit() bool { return v.size > v.getShareBytes()*3/2 }

// discardSlots forgets the slots that are obsolete or unused. While the memory is full, it also forgets
// those that are executed or for which nothing waits, oldest first, and then the newest, on which the others do not depend. No task may be ready.
func (v *Evaluator) discardSlots() {
	isFull := func() bool { return v.size > v.getShareBytes() }
	if len(v.slots) == 0 || !v.discardTimer.Fire(v.context, idleRetention/8) && !isFull() {
		return
	}
	// A replica of another region may still name a slightly older attempt as a predecessor.
	executed := v.getObsoleteSlot()
	obsolete := max(executed, obsoleteSlotMargin) - obsoleteSlotMargin
	for index := 0; index < len(v.slots); {
		s := v.slots[index]
		age := v.context.Now - s.usedAt
		isKept := s.number > obsolete && age < waitingRetention
		if isFull() { // The tasks of a lost chain still wait in executed slots, and would displace those that replace them.
			isKept = isKept && s.number > executed && s.isAwaited()
		} else {
			isKept = isKept && (obsolete != 0 || age < idleRetention || s.isAwaited())
		}
		if isKept {
			index++
		} else {
			v.releaseSlot(index)
		}
	}
	for len(v.slots) > 0 && isFull() {
		v.releaseSlot(len(v.slots) - 1)
		v.fullUntil = v.context.Now + fullHold
	}
	if len(v.slots) == 0 { // The last batch would keep its messages alive.
		v.input = input{}
	}
}

// dropTask abandons t, a waiting task of s. Unless its part has another task, no later task of its chain can be derived.
func (v *Evaluator) dropTask(s *slot, t *task) {
	t.stage = stageDropped
	if p := s.findPart(s.findAttempt(t.id), t.group); &s.tasks[p.task] == t {
		v.recordLostSlot(int(t.group), s.number)
	}
}

// recordLostSlot makes the next message to group name slot, in which it has lost a task.
func (v *Evaluator) recordLostSlot(group int, slot state.Slot) {
	v.lostSlots[group] = min(cmp.Or(v.lostSlots[group], slot), slot)
}

// releaseSlot forgets element index of slots, and drops the tasks that wait for it.
func (v *Evaluator) releaseSlot(index int) {
	s := v.slots[index]
	dropTask := func(waiting *slot, task int32) {
		if t := &waiting.tasks[task]; t.stage == stageWaiting && waiting.predecessors[t.predecessorStart].Slot == s.number {
			v.dropTask(waiting, t)
		}
	}
	for i := 0; s.waiterCount > 0; i++ {
		v.removeWaiters(s, &s.attempts[i], dropTask)
	}
	for i := range s.tasks {
		if t := &s.tasks[i]; t.stage == stageWaiting && s.number > v.executed[t.group].slot {
			v.dropTask(s, t)
		}
	}
	v.slots, v.slotCache[s.number%slotCacheLength], v.size = slices.Delete(v.slots, index, index+1), nil, v.size-s.size
	if capacityBytes := s.getCapacityBytes(); capacityBytes <= 2*s.size && v.freeBytes+capacityBytes <= v.getShareBytes()/freeShareDivisor {
		s.resetContents()
		v.freeSlots.Put(s)
		v.freeBytes += capacityBytes
	}
}
