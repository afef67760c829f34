package ordering

import (
	"slices"
	"sort"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
)

// body is a batch that a replica holds.
type body struct {
	batch  *wire.Batch
	logged bool
}

// bodySet holds the batches of one slot. An empty set marks a slot for which a
// peer has listed a batch.
type bodySet struct {
	slot   state.Slot
	ids    []wire.AttemptID // Ascending.
	bodies []body           // Parallel to ids.
	size   int

	missing      []wire.AttemptID // Needed for a vote or a delivery; ascending.
	requestedAt  time.Duration
	requestCount int
}

func (s *bodySet) findBody(id wire.AttemptID) *body {
	if index, found := slices.BinarySearch(s.ids, id); found {
		return &s.bodies[index]
	}
	return nil
}

// bodyStore holds the batches of recent and future slots.
type bodyStore struct {
	sets []*bodySet // Ascending by slot.
	// incomplete lists the sets that may have missing batches.
	incomplete []*bodySet
	// heldSize is the size of the sets above consumed, the slot that execution has queued.
	heldSize int
	consumed state.Slot
}

func (b *bodyStore) findIndexAfter(slot state.Slot) int {
	return sort.Search(len(b.sets), func(i int) bool { return b.sets[i].slot > slot })
}

// getRange returns the sets of the slots in (after, through].
func (b *bodyStore) getRange(after, through state.Slot) []*bodySet {
	return b.sets[b.findIndexAfter(after):b.findIndexAfter(max(after, through))]
}

func (b *bodyStore) findSet(slot state.Slot) *bodySet {
	if sets := b.getRange(max(slot, 1)-1, slot); len(sets) > 0 {
		return sets[0]
	}
	return nil
}

func (b *bodyStore) findBatch(ref wire.Ref) *wire.Batch {
	if set := b.findSet(ref.Slot); set != nil {
		if body := set.findBody(ref.ID); body != nil {
			return body.batch
		}
	}
	return nil
}

func (b *bodyStore) getOrCreateSet(slot state.Slot) *bodySet {
	index := b.findIndexAfter(slot - 1)
	if index == len(b.sets) || b.sets[index].slot != slot {
		set := &bodySet{slot: slot}
		if index > 0 { // Neighboring slots hold similar numbers of batches.
			capacity := min(len(b.sets[index-1].ids), 1024)
			set.ids, set.bodies = make([]wire.AttemptID, 0, capacity), make([]body, 0, capacity)
		}
		b.sets = slices.Insert(b.sets, index, set)
	}
	return b.sets[index]
}

// addBatch stores a batch and reports whether it is new.
func (b *bodyStore) addBatch(set *bodySet, batch *wire.Batch, logged bool) bool {
	index, found := slices.BinarySearch(set.ids, batch.ID)
	if found {
		return false
	}
	set.ids, set.bodies = slices.Insert(set.ids, index, batch.ID), slices.Insert(set.bodies, index, body{batch, logged})
	if set.slot > b.consumed {
		set.size += batch.GetMemorySize()
		b.heldSize += batch.GetMemorySize()
	}
	if index, found := slices.BinarySearch(set.missing, batch.ID); found {
		set.missing = slices.Delete(set.missing, index, index+1)
	}
	return true
}

// requireBatches reports whether the slot's batches ids are all held, and marks the
// others as missing.
func (b *bodyStore) requireBatches(slot state.Slot, ids []wire.AttemptID) bool {
	if len(ids) == 0 {
		return true
	}
	set := b.getOrCreateSet(slot)
	if slices.Equal(set.ids, ids) {
		return true
	}
	missing := subtractIDs(ids, set.ids)
	if len(missing) > 0 && !slices.Contains(b.incomplete, set) {
		b.incomplete = append(b.incomplete, set)
	}
	set.missing = mergeIDs(set.missing, missing)
	return len(missing) == 0
}

// markConsumed accounts for execution having queued the slots up to through.
func (b *bodyStore) markConsumed(through state.Slot) {
	for _, set := range b.getRange(b.consumed, through) {
		b.heldSize -= set.size
	}
	b.consumed = max(b.consumed, through)
}

// discardSlots drops the delivered slots up to through.
func (b *bodyStore) discardSlots(through state.Slot) {
	index := b.findIndexAfter(through)
	clear(b.sets[:index])
	b.sets = b.sets[index:]
}

// subtractIDs returns, in new memory, the elements of the sorted set a that the
// sorted set b lacks.
func subtractIDs(a, b []wire.AttemptID) (difference []wire.AttemptID) {
	for _, id := range a {
		for len(b) > 0 && b[0] < id {
			b = b[1:]
		}
		if len(b) == 0 || b[0] != id {
			difference = append(difference, id)
		}
	}
	return difference
}

// evictSlotsAfter drops the sets above slot, which must be at least consumed.
func (b *bodyStore) evictSlotsAfter(slot state.Slot) {
	index := b.findIndexAfter(slot)
	for _, set := range b.sets[index:] {
		b.heldSize -= set.size
	}
	b.sets = slices.Delete(b.sets, index, len(b.sets))
}
