package execution

import (
	"slices"
	"sort"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// answer is what a pull for one attempt needs, after its task is released.
type answer struct {
	report txn.Report
	result *wire.Result // In the home group only.
}

// earlyPull is a pull for a slot that is not delivered.
type earlyPull struct {
	from topology.NodeID
	pull *wire.Pull
}

// slotState holds the attempts of a delivered slot, or the messages that wait
// for its delivery.
type slotState struct {
	slot    state.Slot
	ids     []wire.AttemptID // Ascending.
	answers []answer         // Parallel to ids.
	tasks   []*task          // Parallel to ids; nil once the slot is collected.

	earlyReports []*wire.Report
	earlyPulls   []earlyPull

	// size estimates the memory that counts against Executor.heldSize before
	// delivery and against Executor.backlogSize after it.
	size int
	// answerSize is the size of the data in answers.
	answerSize int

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

// slotList holds the slots that have attempts or early messages, in ascending order.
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

func (l *slotList) findSlot(slot state.Slot) *slotState {
	if l.lastHit == nil || l.lastHit.slot != slot {
		index := l.findIndexAfter(slot) - 1
		if index < 0 || l.slots[index].slot != slot {
			return nil
		}
		l.lastHit = l.slots[index]
	}
	return l.lastHit
}

// findAttempt returns the slot and the index of a delivered attempt, or nil.
func (l *slotList) findAttempt(ref wire.Ref) (*slotState, int) {
	if s := l.findSlot(ref.Slot); s != nil {
		if index, found := slices.BinarySearch(s.ids, ref.ID); found {
			return s, index
		}
	}
	return nil, 0
}

func (l *slotList) getOrCreate(slot state.Slot) *slotState {
	s := l.findSlot(slot)
	if s == nil {
		s = &slotState{slot: slot}
		l.slots = slices.Insert(l.slots, l.findIndexAfter(slot), s)
	}
	return s
}

// discardSlots drops the slots up to through.
func (l *slotList) discardSlots(through state.Slot) {
	index := l.findIndexAfter(through)
	clear(l.slots[:index])
	l.slots, l.lastHit = l.slots[index:], nil
}
