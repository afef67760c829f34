package storage

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/forestamp/forestamp/internal/server/storage/background"
	"github.com/forestamp/forestamp/internal/server/storage/space"
	"github.com/forestamp/forestamp/internal/state"
)

const spaceCheckInterval = 100 * time.Millisecond

// IsLowOnSpace reports whether the disk is full or nearly so, or the vote log nears the space that a snapshot needs. It never blocks.
func (s *Storage) IsLowOnSpace() bool { return s.disk.IsLowOnSpace() }

// GetDeletionRate is that of space.Sample, for results that expire after requestWindow. It never blocks.
func (s *Storage) GetDeletionRate(requestWindow time.Duration) int64 {
	sample := s.lastSample.Load()
	if sample == nil {
		return 0
	}
	return sample.GetDeletionRate(requestWindow + s.Store.options.getResultRemovalDelay())
}

// SetPulledRecordsBound states that no other group needs the records up to slot. Unlike
// WriteBatch.RecordsNeededAfter, this reaches a store whose writes wait for space. It never blocks.
func (s *Storage) SetPulledRecordsBound(slot state.Slot) { s.pulledRecordsBound.Store(uint64(slot)) }

// runSpaceMonitor calls checkSpace until Close. It depends on no flush and takes no lock of a writer.
func (s *Storage) runSpaceMonitor() {
	for background.WaitUnlessStopping(spaceCheckInterval, s.disk.Closing()) {
		if s.disk.RecordFailure(s.checkSpace()) != nil {
			return
		}
	}
}

// checkSpace deletes records and free log segments if space is short, and then updates the result of IsLowOnSpace.
func (s *Storage) checkSpace() error {
	e := s.Store.engine.Load()
	sample, unneededSlot := s.disk.MeasureSpace(s.directory), state.Slot(0)
	sample.AvailableBytes = max(sample.AvailableBytes-e.memory.GetUnflushedBytes(), 0)
	if s.disk.IsWriteBlocked() { // The sample may count space that the write cannot use.
		sample.AvailableBytes, unneededSlot = 0, state.Slot(s.pulledRecordsBound.Load())
	}
	if e.indexLog.ReleaseSpace(sample) { // That may have freed enough.
		return s.checkSpace()
	}
	if sample.GetShortage() > 0 {
		if err := errors.Join(s.Log.RemoveFreeSegments(), e.records.ReclaimSpace(sample, unneededSlot)); err != nil {
			return err
		}
	}
	s.disk.RefillReserve()
	sample = s.disk.MeasureSpace(s.directory)
	if snapshotBytes := s.measureSnapshotDemand(sample); s.disk.Space.UpdateState(sample, max(e.memory.GetUnflushedBytes(), snapshotBytes)) {
		s.disk.Logger.Warn("the disk is nearly full", "available_bytes", sample.AvailableBytes, "total_bytes", sample.TotalBytes,
			"log_bytes", s.Log.GetTotalBytes(), "snapshot_bytes", snapshotBytes)
	}
	sample.AvailableBytes = max(sample.AvailableBytes-e.memory.GetUnflushedBytes(), 0)
	s.lastSample.Store(&sample)
	return nil
}

// measureSnapshotDemand returns the space that new data must leave so that a snapshot can complete. In a bare majority
// only its installation truncates the vote log, and the copy waits for space once less than its floor would remain.
func (s *Storage) measureSnapshotDemand(sample space.Sample) int64 {
	progress := s.Store.GetSnapshotProgress()
	if progress.TotalBytes == 0 || s.Log.GetTotalBytes() < sample.GetHeadroomBytes() {
		return 0
	}
	byteCount := progress.TotalBytes - progress.CopiedBytes + sample.GetSnapshotFloorBytes(progress.TotalBytes)
	if byteCount > sample.GetBytesAboveFloor(space.NewData) && s.Store.IsRedundant(s.Store.GetAppliedSlot()) {
		byteCount -= s.Store.measureStore()
	}
	return byteCount
}

// reserveSpace precedes a flush or a relocation of byteCount bytes, and the caller releases writer afterwards. Writes are not
// refused while a majority of the group has space, so nothing else keeps them from the space with which the store frees more.
// They take that only when neither a collection nor the shrinker can free any: once blocked, they would keep flushMutex from both.
func (e *engine) reserveSpace(writer space.Writer, byteCount int64) (err error) {
	measureSpace := func() space.Sample { return e.disk.MeasureSpace(e.directory) }
	tryReserve := func() bool { return e.isStopping() || e.disk.Space.TryReserve(measureSpace(), writer, byteCount) }
	checkViews := func() error { // A long view stops the shrinker.
		if byteCount > 0 && e.getLongPinLimit() > 0 && measureSpace().GetBytesAboveFloor(space.Compaction) < byteCount && !e.isStopping() {
			return syscall.ENOSPC
		}
		return nil
	}
	for isShrunk := false; err == nil && !tryReserve(); {
		switch {
		case checkViews() != nil: // The wait makes the disk Exhausted, which revokes the views.
			isShrunk, err = false, e.disk.RetryWhileFull(e.directory, false, checkViews)
		case writer == space.Flush && measureSpace().IsReserving(space.Collection):
			time.Sleep(minFlushGap) // isShrunk stays set, because collections may follow each other without end.
		case e.database.Metrics().Table.ZombieCount > 0: // A compaction keeps replaced tables until it ends.
			time.Sleep(minFlushGap)
		case isShrunk:
			e.disk.Space.Reserve(writer, byteCount)
			return nil
		default:
			var pass shrinkPass
			pass, err = e.shrinkChangedTables(context.Background(), &e.urgentlyShrunkCount, true, func(int64) bool { return tryReserve() })
			if isShrunk = !pass.hasReplaced; isShrunk && !tryReserve() {
				background.WaitUnlessStopping(collectionCheckInterval, e.stopping) // A collection that is due starts meanwhile.
			}
		}
	}
	return err
}

func (e *engine) isStopping() bool {
	select {
	case <-e.stopping:
	case <-e.disk.Closing():
	default:
		return false
	}
	return true
}
