package storage

import (
	"cmp"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/forestamp/forestamp/internal/state"
)

const (
	// A disk is low on space below lowSpacePercent of its size, within these bounds and at most a fifth.
	// The rest is for the writes in flight, for deletions, and for the compactions that follow them.
	lowSpacePercent                    = 4
	minLowSpaceBytes, maxLowSpaceBytes = 32 << 20, 1 << 30
	// A large disk is low on space below lowSpaceRowFileCount of the largest row files that it can have. A collection uses
	// half of the free space, and a copy of small rows takes twice their size, so this is twice what one file needs.
	lowSpaceRowFileCount = 8

	spaceCheckInterval      = 100 * time.Millisecond
	compactionRetryInterval = time.Second
)

// diskSpace is a sample of the data directory's file system. It is zero if that reports no size.
type diskSpace struct{ totalBytes, availableBytes int64 }

func (g *guardedFS) measureSpace(path string) diskSpace {
	usage, _ := g.GetDiskUsage(path)
	if g.quotaWaiterCount.Load() > 0 { // statfs does not show the quota of a user or group.
		usage.AvailBytes = 0
	}
	return diskSpace{int64(usage.TotalBytes), int64(usage.AvailBytes)}
}

// getHeadroomBytes returns the free space that writes in flight, deletions and compactions need.
func (s diskSpace) getHeadroomBytes() int64 {
	return min(max(s.totalBytes/100*lowSpacePercent, minLowSpaceBytes), maxLowSpaceBytes, s.totalBytes/5)
}

// getLowSpaceBytes returns getHeadroomBytes, or the space for a collection of the largest row file if that is more.
func (s diskSpace) getLowSpaceBytes() int64 {
	collectionBytes := lowSpaceRowFileCount * min(s.totalBytes/targetRowFileCount, rowPageBytes<<slotPageBits)
	return max(s.getHeadroomBytes(), collectionBytes)
}

// getFlushBytes returns the size of the records at which a flush is due. Only a flush
// frees them and their part of the vote log, so they must never fill the disk.
func (s diskSpace) getFlushBytes() int64 { return cmp.Or(s.getHeadroomBytes(), maxLowSpaceBytes) / 8 }

// isLowOnSpace reports whether a write waits for space, or the last sample was below getLowSpaceBytes.
func (g *guardedFS) isLowOnSpace() bool {
	return g.wasLowOnSpace.Load() || g.blockedWriterCount.Load() > 0
}

// IsLowOnSpace reports whether the disk is full or nearly so. It never blocks.
func (s *Storage) IsLowOnSpace() bool { return s.disk.isLowOnSpace() }

// SetPulledRecordsBound states that no other group needs the records up to slot. Unlike
// WriteBatch.RecordsNeededAfter, this reaches a store whose writes wait for space. It never blocks.
func (s *Storage) SetPulledRecordsBound(slot state.Slot) { s.pulledRecordsBound.Store(uint64(slot)) }

// reportBlockedOpen implements Options.OnOpenBlocked.
func (g *guardedFS) reportBlockedOpen(onBlocked func(), opened <-chan struct{}) {
	for waitUnlessStopping(time.Second, opened) {
		if g.blockedWriterCount.Load() > 0 {
			onBlocked()
			return
		}
	}
}

// runSpaceMonitor calls checkSpace until Close. It depends on no flush and takes no lock of a writer.
func (s *Storage) runSpaceMonitor() {
	for waitUnlessStopping(spaceCheckInterval, s.disk.closing) {
		if s.disk.recordFailure(s.checkSpace()) != nil {
			return
		}
	}
}

// checkSpace deletes records and free log segments if space is short, and then updates the result of isLowOnSpace.
func (s *Storage) checkSpace() error {
	e := s.Store.engine.Load()
	measureSpace := func() diskSpace {
		space := s.disk.measureSpace(s.directory)
		space.availableBytes = max(space.availableBytes-e.memory.buffer.unflushedBytes.Load(), 0)
		return space
	}
	space, unneededSlot := measureSpace(), state.Slot(0)
	if s.disk.blockedWriterCount.Load() > 0 { // The sample may count space that the write cannot use.
		space.availableBytes, unneededSlot = 0, state.Slot(s.pulledRecordsBound.Load())
	}
	if space.getShortage() > 0 {
		if err := errors.Join(s.Log.pool.removeSurplus(0), e.records.reclaimSpace(space, unneededSlot)); err != nil {
			return err
		}
		space = measureSpace()
	}
	s.disk.refillReserve()
	if isLow := space.availableBytes < space.getLowSpaceBytes(); !s.disk.wasLowOnSpace.Swap(isLow) && isLow {
		s.disk.logger.Warn("the disk is nearly full", "available_bytes", space.availableBytes, "total_bytes", space.totalBytes)
	}
	return nil
}

// getCompactionFloorBytes returns the free space that compactions leave to the shrinker.
func (s diskSpace) getCompactionFloorBytes() int64 { return s.getHeadroomBytes() / 4 }

// hasRoomForCompaction reports whether a compaction may write byteCount more bytes.
func (s diskSpace) hasRoomForCompaction(byteCount int64) bool {
	return s.totalBytes == 0 || s.availableBytes-byteCount >= s.getCompactionFloorBytes()
}

// hasRoomForShrinking is hasRoomForCompaction for the shrinker, which must still work once compactions have failed.
func (s diskSpace) hasRoomForShrinking(byteCount int64) bool {
	return s.totalBytes == 0 || s.availableBytes-byteCount >= s.getHeadroomBytes()/16
}

// compactionFile cancels its compaction, which deletes all its output, before that takes the last
// space. A compaction that waited instead would keep the deletions from being written that make it fit.
type compactionFile struct {
	vfs.File
	disk      *guardedFS
	directory string
	hasRoom   func(diskSpace, int64) bool
}

// errNoCompactionSpace is not pebble.ErrCancelledCompaction, after which DB.Compact would retry for ever.
var errNoCompactionSpace = errors.New("too little free space for a compaction")

func (g *guardedFS) checkCompactionSpace(directory string) error {
	if !g.measureSpace(directory).hasRoomForCompaction(0) {
		return errNoCompactionSpace
	}
	return nil
}

// waitForCompactionRetry precedes the output of a compaction. One that waited before its failure would keep its space meanwhile.
func (g *guardedFS) waitForCompactionRetry() {
	if abortedAt := g.compactionAbortedAt.Load(); abortedAt != nil {
		waitUnlessStopping(compactionRetryInterval-time.Since(*abortedAt), g.closing)
	}
}

func (f *compactionFile) Write(data []byte) (int, error) {
	if !f.hasRoom(f.disk.measureSpace(f.directory), int64(len(data))) {
		// vfs.NewSyncingFile does not close a file after a failed sync, and a deleted file keeps its blocks while it is open.
		err := f.Close()
		if f.File = (abortedFile{f.File}); err != nil {
			return 0, err
		}
		f.disk.compactionAbortedAt.Store(new(time.Now()))
	}
	return f.File.Write(data)
}

// abortedFile is the closed output of a compaction that lacked space.
type abortedFile struct{ vfs.File }

func (abortedFile) Write([]byte) (int, error)  { return 0, errNoCompactionSpace }
func (abortedFile) Sync() error                { return errNoCompactionSpace }
func (abortedFile) SyncData() error            { return errNoCompactionSpace }
func (abortedFile) SyncTo(int64) (bool, error) { return false, errNoCompactionSpace }
func (abortedFile) Close() error               { return nil }
