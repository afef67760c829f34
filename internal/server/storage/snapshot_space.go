package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/snapshot"
	"github.com/forestamp/forestamp/internal/server/storage/space"
	"github.com/forestamp/forestamp/internal/state"
)

var (
	// ErrDiscardRequired is the error of ReceiveSnapshot if the copy fits only after DiscardStore.
	ErrDiscardRequired = snapshot.ErrDiscardRequired

	errStoreDiscarded = errors.New("the store is discarded until a snapshot replaces it")
)

// SetRedundantSlot permits DiscardStore up to the applied slot given. It never blocks.
func (s *Store) SetRedundantSlot(slot state.Slot) { s.redundantSlot.Store(uint64(slot)) }

// IsDiscarded reports whether nothing of the store is valid but its applied slot. It then has no
// records and no pending attempts, and refuses reads, batches and snapshot requests.
func (s *Store) IsDiscarded() bool { return s.discardedSlot.Load() != 0 }

// IsRedundant reports whether DiscardStore would free space, and is permitted once the store has applied appliedSlot.
func (s *Store) IsRedundant(appliedSlot state.Slot) bool {
	if s.IsDiscarded() {
		return s.engine.Load().appliedSlot.Load() > 0 // SkipSlots keeps the rows.
	}
	return appliedSlot > 0 && uint64(appliedSlot) <= s.redundantSlot.Load()
}

// checkSnapshotSpace returns nil if remainingBytes of a snapshot fit, if necessary by deleting slot records, and otherwise
// ErrDiscardRequired or ErrInsufficientSpace. isExhausted states that they do not, whatever the sources have estimated.
func (s *Store) checkSnapshotSpace(remainingBytes int64, isExhausted bool) (missingBytes int64, _ error) {
	records := s.engine.Load().records
	sample, recordBytes := records.MeasureDeletable()
	missingBytes = remainingBytes - sample.GetSnapshotRoom(s.GetSnapshotProgress().TotalBytes)
	if !isExhausted && missingBytes <= recordBytes {
		s.disk.Space.Reserve(space.Snapshot, remainingBytes)
		return 0, s.disk.RecordFailure(records.MakeRoom(remainingBytes))
	}
	if s.IsRedundant(s.GetAppliedSlot()) {
		missingBytes = max(missingBytes, 1) - s.measureStore()
	} else {
		missingBytes = max(missingBytes-recordBytes, 1)
	}
	if missingBytes <= 0 {
		return 0, ErrDiscardRequired
	}
	return missingBytes, fmt.Errorf("%w: the remaining %d MiB of the snapshot need %d MiB more in %s", disk.ErrInsufficientSpace, remainingBytes>>20, missingBytes>>20+1, s.directory)
}

func (s *Store) measureStore() int64 {
	return s.disk.MeasureTree(s.disk.PathJoin(s.directory, disk.StoreDirectoryName))
}

// IsOutOfSpace reports whether a write waits for space, and too little is left for the store to free any.
func (s *Store) IsOutOfSpace() bool {
	return s.disk.IsWriteBlocked() && s.disk.MeasureSpace(s.directory).GetRoom(space.Shrinker) < 0
}

// CheckSnapshotFitsWithoutStore reports whether the peer that runs ServeSnapshot on the other end of stream is ahead of slot,
// and DiscardStore would make room for its snapshot.
func (s *Store) CheckSnapshotFitsWithoutStore(stream io.ReadWriter, slot state.Slot) (bool, error) {
	peerSlot, snapshotBytes, err := snapshot.RequestSize(stream)
	return err == nil && peerSlot > slot && snapshotBytes <= s.disk.MeasureSpace(s.directory).GetSnapshotRoom(snapshotBytes)+s.measureStore(), err
}

// delaysDiscard reports whether a write to path, by waiting for space, keeps DiscardStore from freeing some.
func (s *Store) delaysDiscard(path string) bool {
	isBelow := func(name string) bool { return strings.HasPrefix(path, s.disk.PathJoin(s.directory, name)) }
	return isBelow(disk.StoreDirectoryName) && s.isDiscarding.Load() ||
		isBelow(disk.IncomingDirectoryName) && (s.IsRedundant(s.GetAppliedSlot()) || s.GetErasureDiscardSlot() != 0)
}

// DiscardStore atomically and durably deletes the store, and keeps the part of a snapshot that is
// copied. It needs no free space. appliedSlot is that of the last batch passed to Apply, and
// IsRedundant must have accepted it. The calls that are running may fail.
func (s *Store) DiscardStore(appliedSlot state.Slot) error {
	s.receiveMutex.Lock()
	defer s.receiveMutex.Unlock()
	err := s.disk.RunUntilFailed(func() error {
		placeholder := s.disk.PathJoin(s.directory, disk.PlaceholderDirectoryName)
		if err := s.disk.CreateDirectory(placeholder); err != nil {
			return err
		}
		if err := s.disk.WriteFrameFile(s.disk.PathJoin(placeholder, disk.DiscardedFileName), binary.LittleEndian.AppendUint64(nil, uint64(appliedSlot))); err != nil {
			return err
		}
		if err := s.disk.RenameDurably(placeholder, s.disk.PathJoin(s.directory, disk.InstallingDirectoryName)); err != nil {
			return err
		}
		s.discardedSlot.Store(uint64(appliedSlot))
		s.isDiscarding.Store(true)
		s.engine.Load().stopWorkers()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.closed {
			return disk.ErrClosed
		}
		_ = s.closeEngine() // Its last flush is canceled.
		s.isDiscarding.Store(false)
		return s.openEngine()
	})
	if err != nil {
		return s.disk.RecordFailure(fmt.Errorf("discard the store at slot %d: %w", appliedSlot, err))
	}
	return nil
}
