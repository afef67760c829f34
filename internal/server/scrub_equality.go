package server

import (
	"slices"

	"github.com/forestamp/forestamp/internal/state"
)

// Transactions can carry a copied error to any group and back, so the agreement of one group verifies only the rows
// that it has compared. A copy can affect no later write once, at one slot after it, the replicas of every group were equal.

// slotRange includes both bounds. The zero value precedes every comparison, and so intersects with none.
type slotRange struct {
	First state.Slot `json:"first"`
	Last  state.Slot `json:"last"`
}

// extendEqualSlots follows a round at slot in which spans agreed. firstSlot is that of the scrubFile.
func (t *copyTracker) extendEqualSlots(slot, firstSlot state.Slot) {
	passStartSlot := max(firstSlot, t.lastCopiedSlot, t.writes.equalAfter)
	if firstSlot == 0 || slices.Min(t.agreedSlots) < passStartSlot {
		return
	}
	if t.equalSlots.Last = slot; t.equalSlots.First < passStartSlot {
		t.equalSlots.First = slot
	}
}

// wereAllGroupsEqual reports whether the replicas of every group were equal at one slot since this store's last copy.
func (t *copyTracker) wereAllGroupsEqual(firstSlot state.Slot) bool {
	first, last := max(firstSlot, t.lastCopiedSlot, t.equalSlots.First), t.equalSlots.Last
	for _, other := range t.otherEqualSlots {
		first, last = max(first, other.First), min(last, other.Last)
	}
	return first <= last
}
