package server

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
)

// copyTracker determines when comparisons have verified what the store has copied from peers.
type copyTracker struct {
	mutex sync.Mutex // Also orders the changes of the copied slots in the scrubFile.
	// The last slots are of this process. Those of an earlier one precede all agreedSlots.
	lastCopiedSlot, lastDerivedSlot state.Slot
	firstUnconfirmedSlot            state.Slot // Of the last batch.
	// agreedSlots holds, by shard, the first slot of the last comparison in which all replicas agreed on all its spans.
	agreedSlots []state.Slot
	// All replicas have agreed on the spans of a shard before next, in rounds from shardStartSlot on.
	next           storage.SpanStart
	shardStartSlot state.Slot
	writes         writeTracker
	// The group's replicas were equal throughout equalSlots. otherEqualSlots holds the same for each other group.
	equalSlots      slotRange
	otherEqualSlots []slotRange
	// hasUnwrittenSlots is set if recordCopiedSlots has changed the scrubFile since the last writeCopiedSlots.
	hasUnwrittenSlots atomic.Bool
}

// addRound records the verdict of a round at slot. bounds are as for addAgreedSpans.
func (t *copyTracker) addRound(file *scrubFile, slot state.Slot, bounds []storage.SpanStart, hasEqualRecords bool) {
	if len(bounds) > 1 {
		t.addAgreedSpans(slot, bounds)
		t.writes.finishRound(slot, hasEqualRecords)
		t.extendEqualSlots(slot, file.FirstSlot)
	}
}

// addAgreedSpans records that all replicas agreed at slot on the spans between the consecutive bounds.
func (t *copyTracker) addAgreedSpans(slot state.Slot, bounds []storage.SpanStart) {
	for index, start := range bounds[:len(bounds)-1] {
		if len(start.Key) == 0 {
			t.shardStartSlot = slot
		} else if !start.Equal(t.next) {
			continue
		}
		if t.next = bounds[index+1]; len(t.next.Key) == 0 {
			t.agreedSlots[start.Shard] = t.shardStartSlot
		}
	}
}

// getFirstCopiedSlot returns file.FirstCopiedSlot without the slots that are verified.
func (t *copyTracker) getFirstCopiedSlot(file *scrubFile) state.Slot {
	if len(t.otherEqualSlots) > 0 && !t.wereAllGroupsEqual(file.FirstSlot) { // An error can return in any later slot.
		return t.skipVerifiedSlots(file, file.FirstCopiedSlot, admin.NoCopiedSlot)
	}
	return t.skipVerifiedSlots(file, file.FirstCopiedSlot, t.lastCopiedSlot)
}

// skipVerifiedSlots returns the first of the slots from first through last that is not verified, or admin.NoCopiedSlot.
func (t *copyTracker) skipVerifiedSlots(file *scrubFile, first, last state.Slot) state.Slot {
	switch agreedSlot := slices.Min(t.agreedSlots); {
	case file.FirstSlot == 0 || agreedSlot < file.FirstSlot:
		return first
	case agreedSlot >= max(last, t.writes.equalAfter):
		return admin.NoCopiedSlot
	default:
		return max(first, agreedSlot+1)
	}
}

// getSlotOrMax converts a slot of which 0 means none.
func getSlotOrMax(slot state.Slot) state.Slot { return cmp.Or(slot, admin.NoCopiedSlot) }

// getFirstDependentSlot returns this store's admin.Evidence.FirstCopiedSlot.
func (s *Server) getFirstDependentSlot() state.Slot {
	file := s.scrub.file.Load()
	if s.layout.GroupCount == 1 {
		return file.FirstCopiedSlot
	}
	return min(file.FirstCopiedSlot, getSlotOrMax(file.FirstUnconfirmedSlot), getSlotOrMax(file.FirstDerivedSlot), file.CheckedSlot+1)
}

// recordCopiedSlots must precede the application of batch.
func (s *Server) recordCopiedSlots(batch *state.WriteBatch) {
	tracker := &s.scrub.copies
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.writes.addBatch(batch)
	if tracker.firstUnconfirmedSlot = batch.FirstUnconfirmedSlot; batch.FirstCopiedSlot != 0 {
		tracker.lastCopiedSlot = max(batch.AppliedSlot, batch.FirstCopiedSlot)
	}
	copiedSlot, unconfirmedSlot := getSlotOrMax(batch.FirstCopiedSlot), getSlotOrMax(batch.FirstUnconfirmedSlot)
	if file := s.scrub.file.Load(); copiedSlot >= file.FirstCopiedSlot && unconfirmedSlot >= getSlotOrMax(file.FirstUnconfirmedSlot) {
		return
	}
	s.changeScrubFile(func(file *scrubFile) {
		file.FirstCopiedSlot = min(file.FirstCopiedSlot, copiedSlot)
		file.FirstUnconfirmedSlot = min(getSlotOrMax(file.FirstUnconfirmedSlot), unconfirmedSlot)
	})
	tracker.hasUnwrittenSlots.Store(true)
}

// writeCopiedSlots precedes each flush of the store, so that no copied slot is durable before the scrub file states it.
func (s *Server) writeCopiedSlots() error {
	if !s.scrub.copies.hasUnwrittenSlots.Swap(false) {
		return nil
	}
	return s.writeScrubFile()
}

// verifyCopiedSlots follows a round in which all replicas agreed at slot on the spans between bounds.
func (s *Server) verifyCopiedSlots(slot state.Slot, bounds []storage.SpanStart, hasEqualRecords bool) error {
	tracker, isChanged := &s.scrub.copies, false
	tracker.mutex.Lock()
	tracker.addRound(s.scrub.file.Load(), slot, bounds, hasEqualRecords)
	s.changeScrubFile(func(file *scrubFile) {
		firstCopiedSlot := tracker.getFirstCopiedSlot(file)
		file.FirstCopiedSlot, isChanged = firstCopiedSlot, firstCopiedSlot != file.FirstCopiedSlot
		file.FirstDerivedSlot = tracker.skipVerifiedSlots(file, getSlotOrMax(file.FirstDerivedSlot), tracker.lastDerivedSlot)
		file.CheckedSlot = max(file.CheckedSlot, slices.Min(tracker.agreedSlots))
		if isChanged {
			file.VerifiedAtSlot = s.storage.Store.GetAppliedSlot()
		}
	})
	if tracker.mutex.Unlock(); !isChanged && s.layout.GroupCount == 1 { // CheckedSlot changes in every round.
		return nil
	}
	return s.writeScrubFile()
}
