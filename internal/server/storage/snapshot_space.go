package storage

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/forestamp/forestamp/internal/state"
)

// A snapshot that does not fit beside the store takes the space of the store, which is then
// discarded: an empty one replaces it, with a file that names its last slot. The replica thus
// still knows that the slots up to that one are decided, and its log holds all its later ballots.
// So it has lost no write that consensus relies on; it only executes and serves nothing.
//
// A store is discarded only while it is redundant: a majority of the group has durably resolved its
// last slot. This replica is not in that majority, so the data survives the loss of any minority.

const (
	discardedFileName        = "DISCARDED"
	placeholderDirectoryName = "placeholder"
)

var (
	// ErrDiscardRequired is the error of ReceiveSnapshot if the copy fits only after DiscardStore.
	ErrDiscardRequired = errors.New("the snapshot needs the disk space of the outdated store")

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

// getSpareBytes returns how much may be written before only getHeadroomBytes are free. It is 0 if the size is unknown.
func (s diskSpace) getSpareBytes() int64 { return s.availableBytes - s.getHeadroomBytes() }

// checkSnapshotSpace returns nil if the rest of transfer fits, if necessary by deleting slot records, and otherwise
// ErrDiscardRequired or ErrInsufficientSpace. isExhausted states that it does not, whatever the sources have estimated.
func (s *Store) checkSnapshotSpace(transfer *snapshotTransfer, isExhausted bool) error {
	space, remainingBytes := s.disk.measureSpace(s.directory), max(transfer.manifest.getTotalBytes()-transfer.copiedBytes.Load(), 0)
	missingBytes := remainingBytes - space.getSpareBytes()
	records := s.engine.Load().records
	recordBytes := records.measureFiles()
	if !isExhausted && (missingBytes <= recordBytes || space.totalBytes == 0) {
		transfer.missingBytes.Store(0)
		return s.disk.recordFailure(records.makeRoom(remainingBytes))
	}
	if s.IsRedundant(s.GetAppliedSlot()) {
		missingBytes = max(missingBytes, 1) - s.disk.measureTree(s.disk.PathJoin(s.directory, storeDirectoryName))
	} else {
		missingBytes = max(missingBytes-recordBytes, 1)
	}
	if transfer.missingBytes.Store(max(missingBytes, 0)); missingBytes <= 0 {
		return ErrDiscardRequired
	}
	return fmt.Errorf("%w: the remaining %d MiB of the snapshot need %d MiB more in %s", ErrInsufficientSpace, remainingBytes>>20, missingBytes>>20+1, s.directory)
}

// IsOutOfSpace reports whether a write waits for space, and too little is left for the store to free any.
func (s *Store) IsOutOfSpace() bool {
	return s.disk.blockedWriterCount.Load() > 0 && !s.disk.measureSpace(s.directory).hasRoomForShrinking(0)
}

// CheckSnapshotFitsWithoutStore reports whether the peer that runs ServeSnapshot on the other end of stream is ahead of slot,
// and DiscardStore would make room for its snapshot.
func (s *Store) CheckSnapshotFitsWithoutStore(stream io.ReadWriter, slot state.Slot) (bool, error) {
	response, err := exchangeMessages(stream, snapshotRequest{Kind: sizeRequest})
	storeBytes := s.disk.measureTree(s.disk.PathJoin(s.directory, storeDirectoryName))
	return err == nil && response.Metadata.AppliedSlot > slot &&
		response.SnapshotBytes <= s.disk.measureSpace(s.directory).getSpareBytes()+storeBytes, err
}

// measureTree returns the size of the files at and below path. It skips those that are deleted meanwhile.
func (g *guardedFS) measureTree(path string) (byteCount int64) {
	info, err := g.Stat(path)
	if err != nil {
		return 0
	}
	if !info.IsDir() {
		return info.Size()
	}
	names, _ := g.List(path)
	for _, name := range names {
		byteCount += g.measureTree(g.PathJoin(path, name))
	}
	return byteCount
}

// delaysDiscard reports whether a write to path, by waiting for space, keeps DiscardStore from freeing some.
func (s *Store) delaysDiscard(path string) bool {
	isBelow := func(name string) bool { return strings.HasPrefix(path, s.disk.PathJoin(s.directory, name)) }
	return isBelow(storeDirectoryName) && s.isDiscarding.Load() ||
		isBelow(incomingDirectoryName) && (s.IsRedundant(s.GetAppliedSlot()) || s.GetErasureDiscardSlot() != 0)
}

// DiscardStore atomically and durably deletes the store, and keeps the part of a snapshot that is
// copied. It needs no free space. appliedSlot is that of the last batch passed to Apply, and
// IsRedundant must have accepted it. The calls that are running may fail.
func (s *Store) DiscardStore(appliedSlot state.Slot) error {
	s.receiveMutex.Lock()
	defer s.receiveMutex.Unlock()
	err := s.disk.runUntilFailed(func() error {
		placeholder := s.disk.PathJoin(s.directory, placeholderDirectoryName)
		if err := s.disk.createDirectory(placeholder); err != nil {
			return err
		}
		if err := s.disk.writeFrameFile(s.disk.PathJoin(placeholder, discardedFileName), byteOrder.AppendUint64(nil, uint64(appliedSlot))); err != nil {
			return err
		}
		if err := s.disk.renameDurably(placeholder, s.disk.PathJoin(s.directory, installingDirectoryName)); err != nil {
			return err
		}
		s.discardedSlot.Store(uint64(appliedSlot))
		s.isDiscarding.Store(true)
		s.engine.Load().stopWorkers()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.closed {
			return errClosed
		}
		_ = s.closeEngine() // Its last flush is canceled.
		s.isDiscarding.Store(false)
		return s.openEngine()
	})
	if err != nil {
		return s.disk.recordFailure(fmt.Errorf("discard the store at slot %d: %w", appliedSlot, err))
	}
	return nil
}

// readDiscardedSlot returns the applied slot of a discarded store, or 0.
func (g *guardedFS) readDiscardedSlot(storeDirectory string) (uint64, error) {
	path := g.PathJoin(storeDirectory, discardedFileName)
	body, err := g.readOptionalFrameFile(path)
	if body == nil || err != nil {
		return 0, err
	}
	if len(body) != 8 {
		return 0, newCorruptionError(path, 0, fmt.Errorf("the slot has %d bytes, expected 8", len(body)))
	}
	return byteOrder.Uint64(body), nil
}
