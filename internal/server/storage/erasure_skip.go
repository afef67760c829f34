package storage

import (
	"cmp"
	"io"
	"time"

	"github.com/forestamp/forestamp/internal/server/storage/records"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/snapshot"
	"github.com/forestamp/forestamp/internal/state"
)

// Erasure and retention measure time in applied slots, so a store without batches erases nothing. That
// of a quarantined replica therefore skips the slots that the cluster has resolved without it. Its stored
// results, records and garbage then expire as on an idle node. Its rows stay until IsRowErasureDue, but are
// older than its applied slot, so it counts as discarded.

// getMinSkippedAge returns how far a store must trail before it first skips slots. Until then it can
// still catch up from records. The delay fits the twelfth of the bound that erasure leaves unused.
func (o *Options) getMinSkippedAge() time.Duration { return o.ErasureBound / 16 }

// GetErasureDiscardSlot is for a replica whose snapshot or flush does not fit, and which so may have no space to rewrite a file.
// It returns the redundant slot once erasure requires DiscardStore at that slot, and otherwise 0.
func (s *Store) GetErasureDiscardSlot() state.Slot {
	stored, redundant := cmp.Or(s.GetDurableSlot(), s.GetAppliedSlot()), state.Slot(s.redundantSlot.Load())
	if stored == 0 || records.GetSlotAge(stored, redundant) < s.options.getMinSkippedAge() {
		return 0
	}
	return redundant
}

func (s *Store) getAppliedMetadata() (applied schema.Metadata, err error) {
	err = s.useEngine(func(e *engine) error {
		e.applyMutex.Lock()
		defer e.applyMutex.Unlock()
		applied = e.applied
		return nil
	})
	return applied, err
}

// DiscardSkippedStore replaces SkipSlots once the rows must be erased too, because no deletion reaches them.
// It discards the store whenever that trails the slot of SkipSlots by getMinSkippedAge.
func (s *Store) DiscardSkippedStore(stream io.ReadWriter) error {
	bounds, err := snapshot.RequestBounds(stream)
	if err != nil {
		return err
	}
	s.SetRedundantSlot(max(bounds.RecordsNeededAfter, 1) - 1)
	if slot := s.GetErasureDiscardSlot(); slot != 0 {
		return s.DiscardStore(slot)
	}
	return nil
}

// IsRowErasureDue reports whether DiscardSkippedStore must take over in a store that was quarantined at slot.
// The rows are evidence, so they stay for seven eighths of the bound.
func (s *Store) IsRowErasureDue(slot state.Slot) bool {
	return s.IsDiscarded() && records.GetSlotAge(slot, s.GetAppliedSlot()) >= s.options.ErasureBound/8*7-s.options.getMinSkippedAge()
}

// SkipSlots durably advances the store, without changing a row, to a slot that a majority of every group has
// durably resolved. It learns that from the peer that runs ServeSnapshot on the other end of stream. No Apply may follow.
func (s *Store) SkipSlots(stream io.ReadWriter) error {
	bounds, err := snapshot.RequestBounds(stream)
	if err != nil {
		return err
	}
	// The majority stays strictly ahead, so that none of its replicas counts on this one when it discards its store.
	slot := max(bounds.RecordsNeededAfter, 1) - 1
	if applied := s.GetAppliedSlot(); slot <= applied || !s.IsDiscarded() && records.GetSlotAge(applied, slot) < s.options.getMinSkippedAge() {
		return nil
	}
	return s.useOpenEngine(func(e *engine) error {
		e.leases.ReleaseLeases()
		e.applyMutex.Lock()
		e.applied.HasSkippedSlots = true
		e.applyMutex.Unlock()
		batch := &state.WriteBatch{AppliedSlot: slot, RecordsNeededAfter: slot, ResultsExpireBefore: string(bounds.ResultsExpireBefore)}
		err := e.applyBatch(batch, nil)
		if err == nil {
			err = e.flushBatches()
		}
		if err == nil {
			s.discardedSlot.Store(uint64(slot))
		}
		return s.disk.RecordFailure(err)
	})
}
