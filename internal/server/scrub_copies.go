package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
)

// copyRecordTimeout bounds how long a write of the store waits for the scrub file. A full
// disk flushes no write either, and needs the store's batches in order to delete records.
const copyRecordTimeout = 2 * time.Second

// copyTracker determines when comparisons have verified what the store has copied from peers.
type copyTracker struct {
	mutex          sync.Mutex // Also orders the changes of scrubFile.FirstCopiedSlot.
	lastCopiedSlot state.Slot // Of this process. Those of an earlier one precede all agreedSlots.
	// agreedSlots holds, by shard, the first slot of the last comparison in which all replicas agreed on all its spans.
	agreedSlots []state.Slot
	// All replicas have agreed on the spans of a shard before next, in rounds from shardStartSlot on.
	next           storage.SpanStart
	shardStartSlot state.Slot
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
	switch agreedSlot := slices.Min(t.agreedSlots); {
	case file.FirstSlot == 0 || agreedSlot < file.FirstSlot:
		return file.FirstCopiedSlot
	case agreedSlot >= t.lastCopiedSlot:
		return admin.NoCopiedSlot
	default:
		return max(file.FirstCopiedSlot, agreedSlot+1)
	}
}

// recordCopiedSlots must precede the application of a batch that holds effects from a peer's records.
func (s *Server) recordCopiedSlots(batch *state.WriteBatch) {
	tracker := &s.scrub.copies
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if tracker.lastCopiedSlot = batch.AppliedSlot; batch.FirstCopiedSlot >= s.scrub.file.Load().FirstCopiedSlot {
		return
	}
	s.changeScrubFile(func(file *scrubFile) { file.FirstCopiedSlot = batch.FirstCopiedSlot })
	ctx, cancel := context.WithTimeout(context.Background(), copyRecordTimeout)
	s.background.Go(func() {
		defer cancel()
		_ = s.writeScrubFile() // An error stops the server.
	})
	<-ctx.Done()
}

// verifyCopiedSlots follows a round in which all replicas agreed at slot on the spans between bounds.
func (s *Server) verifyCopiedSlots(slot state.Slot, bounds []storage.SpanStart) error {
	tracker, isChanged := &s.scrub.copies, false
	tracker.mutex.Lock()
	tracker.addAgreedSpans(slot, bounds)
	s.changeScrubFile(func(file *scrubFile) {
		firstCopiedSlot := tracker.getFirstCopiedSlot(file)
		file.FirstCopiedSlot, isChanged = firstCopiedSlot, firstCopiedSlot != file.FirstCopiedSlot
	})
	if tracker.mutex.Unlock(); !isChanged {
		return nil
	}
	return s.writeScrubFile()
}
