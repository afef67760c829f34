package execution

import (
	"slices"
	"sort"
	"time"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/wire"
)

// slotState holds the tasks of one slot.
type slotState struct {
	slot  state.Slot
	ids   []wire.AttemptID // Ascending.
	tasks []*task          // Parallel to ids.
	// size estimates the memory that counts against Executor.heldSize before
	// delivery and against Executor.backlogSize after it.
	size int

	unresolvedCount int
	missingCount    int  // Reports of other groups.
	fromRecord      bool // Other nodes have long had its reports and results.
	fastPath        bool
	deliveredAt     time.Duration
	voteWait        time.Duration

	nextPullAt time.Duration
	pulls      []groupPull
}

// groupPull is the time of the last pull from one group.
type groupPull struct {
	group    int
	pulledAt time.Duration
}

func (s *slotState) findTask(id wire.AttemptID) *task {
	if index, found := slices.BinarySearch(s.ids, id); found {
		return s.tasks[index]
	}
	return nil
}

func (s *slotState) getOrCreateTask(id wire.AttemptID) *task {
	index, found := slices.BinarySearch(s.ids, id)
	if !found {
		s.ids, s.tasks = slices.Insert(s.ids, index, id), slices.Insert(s.tasks, index, &task{Ref: wire.Ref{Slot: s.slot, ID: id}, slot: s})
	}
	return s.tasks[index]
}

// slotList holds the slots that have tasks, in ascending order.
type slotList struct {
	slots   []*slotState
	lastHit *slotState // Consecutive messages usually name the same slot.
}

func (l *slotList) findIndexAfter(slot state.Slot) int {
	return sort.Search(len(l.slots), func(i int) bool { return l.slots[i].slot > slot })
}

// getRange returns the slots in (after, through].
func (l *slotList) getRange(after, through state.Slot) []*slotState {
	return l.slots[l.findIndexAfter(after):l.findIndexAfter(max(after, through))]
}

func (l *slotList) find(slot state.Slot) *slotState {
	if l.lastHit == nil || l.lastHit.slot != slot {
		index := l.findIndexAfter(slot) - 1
		if index < 0 || l.slots[index].slot != slot {
			return nil
		}
		l.lastHit = l.slots[index]
	}
	return l.lastHit
}

func (l *slotList) findTask(ref wire.Ref) *task {
	if s := l.find(ref.Slot); s != nil {
		return s.findTask(ref.ID)
	}
	return nil
}

func (l *slotList) getOrCreate(slot state.Slot) *slotState {
	s := l.find(slot)
	if s == nil {
		s = &slotState{slot: slot}
		index := l.findIndexAfter(slot)
		if index > 0 { // Neighboring slots hold similar numbers of attempts.
			capacity := min(len(l.slots[index-1].ids), 1024)
			s.ids, s.tasks = make([]wire.AttemptID, 0, capacity), make([]*task, 0, capacity)
		}
		l.slots = slices.Insert(l.slots, index, s)
	}
	return s
}

// discard drops the slots up to through.
func (l *slotList) discard(through state.Slot) {
	index := l.findIndexAfter(through)
	clear(l.slots[:index])
	l.slots, l.lastHit = l.slots[index:], nil
}
