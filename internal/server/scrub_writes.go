package server

import (
	"github.com/cespare/xxhash/v2"

	"github.com/forestamp/forestamp/internal/state"
)

// A pass compares its shards at different slots, so a wrong value can evade it by moving to a shard that it has
// left. The replicas therefore also compare the records of the slots between the rounds, which hold every write.

// recordChecksum is a sum of the hashes of slot records, with a slot that bounds those.
type recordChecksum struct {
	Slot state.Slot `json:"slot"`
	Sum  uint64     `json:"sum"`
}

// writeTracker determines since when all replicas have made the same writes.
type writeTracker struct {
	sum uint64 // Of the records that this process has applied.
	// cut holds sum at the end of requestedSlot, and base that at the last round in which spans agreed.
	requestedSlot state.Slot
	cut, base     recordChecksum
	// The records of all replicas were equal from equalAfter through base.Slot.
	equalAfter state.Slot
}

func (w *writeTracker) addBatch(batch *state.WriteBatch) {
	for _, record := range batch.Records {
		w.sum += xxhash.Sum64(record.Data)
	}
	for i := range batch.Entries { // The record of a slot omits its deferred attempts.
		if entry := &batch.Entries[i]; entry.Space == state.DeferredSpace && entry.Version == state.DeferredResolved {
			w.sum += xxhash.Sum64(entry.Value)
		}
	}
	if batch.Cut && batch.AppliedSlot == w.requestedSlot {
		w.cut = recordChecksum{batch.AppliedSlot, w.sum}
	}
}

// getChecksum returns base.Slot with the sum of the later records through slot, or the zero value if that is unknown.
func (w *writeTracker) getChecksum(slot state.Slot) recordChecksum {
	if w.cut.Slot != slot || w.base.Slot == 0 {
		return recordChecksum{}
	}
	return recordChecksum{w.base.Slot, w.cut.Sum - w.base.Sum}
}

// finishRound follows a round at slot in which spans agreed. isEqual is scrubVerdict.HasEqualRecords.
func (w *writeTracker) finishRound(slot state.Slot, isEqual bool) {
	if !isEqual {
		w.equalAfter = max(w.equalAfter, slot)
	}
	if w.cut.Slot == slot {
		w.base = w.cut
	}
}

// hasEqualRecords reports whether all replicas have applied the same records since one earlier round.
func (r scrubRound) hasEqualRecords() bool {
	for _, answer := range r.answers {
		if answer.Records.Slot == 0 || answer.Records != r.answers[0].Records {
			return false
		}
	}
	return true
}

// requestRecordChecksum must precede the cut at slot. The result may be called after that cut.
func (t *copyTracker) requestRecordChecksum(slot state.Slot) (getChecksum func() recordChecksum) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.writes.requestedSlot = slot
	return func() recordChecksum {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		return t.writes.getChecksum(slot)
	}
}
