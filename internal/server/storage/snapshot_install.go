package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/snapshot"
	"github.com/forestamp/forestamp/internal/server/storage/space"
	"github.com/forestamp/forestamp/internal/state"
)

// SnapshotSource is a peer of the same group, whose streams lead to its ServeSnapshot.
type SnapshotSource = snapshot.Source

// ErrSnapshotDisputed is the error of ReceiveSnapshot if the peers' rows differ, and no majority shows which are correct.
var ErrSnapshotDisputed = snapshot.ErrDisputed

// SnapshotProgress describes a transfer.
type SnapshotProgress = snapshot.Progress

// getMaxStreamCount bounds the streams per source by the limit on open files.
func getMaxStreamCount(openTableCount int) int { return max(openTableCount/MinOpenTableCount, 1) }

// GetSnapshotFileCount returns the number of descriptors that receiving a snapshot needs beyond those of the store.
func GetSnapshotFileCount(openTableCount, sourceCount int) int {
	return snapshot.GetFileCount(getMaxStreamCount(openTableCount), sourceCount)
}

func (s *Store) createReceiver() *snapshot.Receiver {
	o := &s.options
	return snapshot.NewReceiver(s.disk, s.directory, snapshot.Options{
		BytesPerSecond: o.SnapshotBytesPerSecond, MemoryBytes: o.MemoryBytes, MaxStreamCount: getMaxStreamCount(o.OpenTableCount),
		BlockCacheBytes: newMemoryBudget(MinMemoryBytes).blockCacheBytes, Rows: o.getRowOptions(s.disk.MeasureSpace(s.directory)),
		Records: o.getRecordOptions(), Sizes: o.snapshotSizes, CheckSpace: s.checkSnapshotSpace, GetTime: o.clock.Now, CreateRowMark: o.createRowMark,
	})
}

// createRowMark returns the mark for all files of a new store, or none while an earlier release may have to read them.
func (o *Options) createRowMark() schema.RowMark {
	if o.GetActiveVersion == nil || o.GetActiveVersion() < wire.Version6 {
		return schema.RowMark{}
	}
	return schema.NewRowMark(0)
}

// ReceiveSnapshot copies the state of a group beside this store, at the result of chooseCutSlot if the sources can
// cut there, and returns the copy's applied slot. After an error or a restart, another call resumes the copy.
// A copy that does not fit ends with ErrDiscardRequired or ErrInsufficientSpace, and one of peers that differ with ErrSnapshotDisputed.
func (s *Store) ReceiveSnapshot(ctx context.Context, sources []SnapshotSource, chooseCutSlot func() state.Slot) (state.Slot, error) {
	s.receiveMutex.Lock()
	defer s.receiveMutex.Unlock()
	defer s.disk.Space.Release(space.Snapshot)
	return s.receiver.ReceiveCopy(ctx, sources, chooseCutSlot)
}

// GetSnapshotProgress returns zeros unless a snapshot is being received or awaits installation.
func (s *Store) GetSnapshotProgress() SnapshotProgress { return s.receiver.GetProgress() }

// ReportProgress asks the peer that runs ServeSnapshot on the other end of stream to keep the
// records that this store lacks, and its snapshot. The peer does so while the reports show progress.
func (s *Store) ReportProgress(stream io.ReadWriter, isCaughtUp bool) error {
	return s.receiver.ReportProgress(stream, s.GetDurableSlot(), isCaughtUp)
}

// RemoveOvertakenSnapshot removes an incomplete copy if the store has since caught up without it.
func (s *Store) RemoveOvertakenSnapshot() error {
	if !s.receiveMutex.TryLock() {
		return nil
	}
	defer s.receiveMutex.Unlock()
	if slot, exists := s.receiver.GetSlot(); !exists || slot > s.GetDurableSlot() {
		return nil
	}
	return s.disk.RecordFailure(s.removeOvertakenCopy())
}

func (s *Store) removeOvertakenCopy() error {
	return cmp.Or(s.receiver.RemoveIncoming(), s.receiver.ForgetDispute())
}

// InstallSnapshot atomically replaces the store with the received copy if that is ahead, also in its
// resolved slot, and reports whether it was. Either way the applied slot is durable afterwards. No Apply may be outstanding.
func (s *Store) InstallSnapshot() (bool, error) {
	s.receiveMutex.Lock()
	defer s.receiveMutex.Unlock()
	if err := s.Flush(); err != nil {
		return false, err
	}
	slot, exists := s.receiver.GetSlot()
	if !exists { // RemoveOvertakenSnapshot has run.
		return false, nil
	}
	if slot <= s.GetAppliedSlot() {
		return false, s.removeOvertakenCopy()
	}
	if !s.receiver.IsIncomingComplete() {
		return false, errors.New("the received snapshot is incomplete")
	}
	isBehind, err := s.checkIncomingResolvedLess()
	if err != nil {
		return false, s.disk.RecordFailure(err)
	}
	if isBehind {
		return false, s.receiver.RemoveIncoming()
	}
	if err := s.disk.RunUntilFailed(s.replaceEngine); err != nil {
		return false, s.disk.RecordFailure(fmt.Errorf("install snapshot of slot %d: %w", slot, err))
	}
	return true, s.disk.RecordFailure(s.receiver.ForgetDispute())
}

// checkIncomingResolvedLess reports whether the copy has a pending attempt at or below the resolved slot of
// the store. The replica may have announced that slot as durable, which lets other groups delete their reports.
func (s *Store) checkIncomingResolvedLess() (bool, error) {
	pending, err := s.ReadPendingAttempts()
	if err != nil {
		return false, err
	}
	resolvedSlot := s.GetAppliedSlot()
	if len(pending) > 0 {
		resolvedSlot = schema.GetDeferredSlot(pending[0].Key) - 1
	}
	return s.receiver.CheckHasPendingAttempt(resolvedSlot)
}

func (s *Store) replaceEngine() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closed {
		return disk.ErrClosed
	}
	if err := s.closeEngine(); err != nil {
		return err
	}
	// A start would take an unmarked copy that an earlier release has received for the store of another data directory.
	if err := s.inventory.CreateStoreMarker(disk.IncomingDirectoryName); err != nil {
		return err
	}
	if err := s.receiver.CommitIncoming(); err != nil {
		return err
	}
	return s.openEngine()
}

// finishInstallation makes a committed copy the store. It is idempotent.
func (s *Store) finishInstallation() error {
	if err := s.disk.SyncDirectory(s.directory); err != nil {
		return err
	}
	installing, store := s.disk.PathJoin(s.directory, disk.InstallingDirectoryName), s.disk.PathJoin(s.directory, disk.StoreDirectoryName)
	if exists, err := s.disk.CheckExists(installing); !exists {
		return err
	}
	if err := s.disk.RemoveAll(store); err != nil {
		return err
	}
	return s.disk.RenameDurably(installing, store)
}
