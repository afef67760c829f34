package ordering

import (
	"slices"
	"sort"
	"time"

	"github.com/forestamp/forestamp/internal/state"
)

// timeline is a gapless sequence of instances for the slots above floor. Its
// size follows the number of distinct ballots, not of slots, so an outage or a
// clock step of any length costs one instance.
type timeline struct {
	floor     state.Slot
	instances []*instance
}

func (t *timeline) getEnd() state.Slot {
	if len(t.instances) == 0 {
		return t.floor
	}
	return t.instances[len(t.instances)-1].last
}

// findIndexAfter returns the index of the first instance with a slot above slot.
func (t *timeline) findIndexAfter(slot state.Slot) int {
	return sort.Search(len(t.instances), func(i int) bool { return t.instances[i].last > slot })
}

// getAfter returns the instances that have a slot above slot.
func (t *timeline) getAfter(slot state.Slot) []*instance { return t.instances[t.findIndexAfter(slot):] }

// coverSlots returns instances for exactly the slots first to last, creating and
// splitting as needed. first must be above floor. The slice is valid until the
// next change of the timeline.
func (t *timeline) coverSlots(first, last state.Slot, now time.Duration) []*instance {
	if first > last {
		return nil
	}
	if end := t.getEnd(); last > end {
		t.instances = append(t.instances, &instance{first: end + 1, last: last, createdAt: now})
	}
	start := t.splitAfter(first - 1)
	end := t.splitAfter(last)
	return t.instances[start:end]
}

// splitAfter makes slot the last of an instance, and returns the next index.
func (t *timeline) splitAfter(slot state.Slot) int {
	index := t.findIndexAfter(slot)
	if index == len(t.instances) || t.instances[index].first > slot {
		return index
	}
	lower := t.instances[index]
	upper := *lower
	upper.phases = slices.Clone(lower.phases)
	lower.last, upper.first = slot, slot+1
	t.instances = slices.Insert(t.instances, index+1, &upper)
	return index + 1
}

// raiseFloor discards the slots up to floor.
func (t *timeline) raiseFloor(floor state.Slot) {
	if floor <= t.floor {
		return
	}
	index := t.findIndexAfter(floor)
	clear(t.instances[:index])
	t.instances, t.floor = t.instances[index:], floor
	if len(t.instances) > 0 {
		t.instances[0].first = floor + 1
	}
}
