package storage

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"
)

// A copy is received into the incoming directory. Renaming that to the
// installing directory commits it: from then on every start discards the old store.
const (
	incomingDirectoryName   = "incoming"
	installingDirectoryName = "installing"
	manifestFileName        = "SNAPSHOT"
)

func (s *Store) getIncomingPath(elements ...string) string {
	return s.disk.PathJoin(append([]string{s.directory, incomingDirectoryName}, elements...)...)
}

func (s *Store) readIncomingManifest() (manifest snapshotManifest, err error) {
	body, err := s.disk.readFrameFile(s.getIncomingPath(manifestFileName))
	if err == nil {
		err = json.Unmarshal(body, &manifest)
	}
	return manifest, err
}

func (s *Store) writeIncomingManifest(manifest snapshotManifest) error {
	return s.disk.replaceFile(s.getIncomingPath(manifestFileName), func(writer io.Writer) error { return writeMessage(writer, manifest) })
}

func (s *Store) isIncomingComplete() bool {
	manifest, err := s.readIncomingManifest()
	return err == nil && manifest.Complete
}

func (s *Store) startTransfer(manifest snapshotManifest, hasDirectory bool) {
	transfer := &snapshotTransfer{manifest: manifest, startedAt: time.Now(), hasDirectory: hasDirectory}
	transfer.progressAt.Store(&transfer.startedAt)
	s.transfer.Store(transfer)
}

// recoverIncoming prepares to resume the copy of an earlier process, or removes it if that is impossible.
func (s *Store) recoverIncoming() error {
	if manifest, err := s.readIncomingManifest(); err == nil && manifest.validateRanges() == nil && manifest.AppliedSlot > s.GetAppliedSlot() {
		s.startTransfer(manifest, true)
		return nil
	}
	return s.removeIncoming()
}

// RemoveOvertakenSnapshot removes an incomplete copy if the store has since caught up without it.
func (s *Store) RemoveOvertakenSnapshot() error {
	if !s.receiveMutex.TryLock() {
		return nil
	}
	defer s.receiveMutex.Unlock()
	if transfer := s.transfer.Load(); transfer == nil || transfer.manifest.AppliedSlot > s.GetDurableSlot() {
		return nil
	}
	return s.disk.recordFailure(s.removeIncoming())
}

// removeIncoming removes the manifest first, and is durable, so a manifest never outlives or precedes its files.
func (s *Store) removeIncoming() error {
	s.transfer.Store(nil)
	if exists, err := s.disk.checkExists(s.getIncomingPath()); !exists {
		return err
	}
	if err := s.disk.RemoveAll(s.getIncomingPath(manifestFileName)); err != nil {
		return err
	}
	if err := s.disk.syncDirectory(s.getIncomingPath()); err != nil {
		return err
	}
	if err := s.disk.RemoveAll(s.getIncomingPath()); err != nil {
		return err
	}
	return s.disk.syncDirectory(s.directory)
}

// createIncoming writes nothing for a copy that does not fit, because on a full disk that write would wait.
func (s *Store) createIncoming(transfer *snapshotTransfer) error {
	if transfer.hasDirectory {
		return nil
	}
	err := s.checkSnapshotSpace(transfer, false)
	if err == nil {
		err = s.disk.createDirectory(s.getIncomingPath())
	}
	if err == nil {
		err = s.writeIncomingManifest(transfer.manifest)
	}
	transfer.hasDirectory = err == nil
	return err
}

// InstallSnapshot atomically replaces the store with the received copy if that is ahead, also in its
// resolved slot, and reports whether it was. Either way the applied slot is durable afterwards. No Apply may be outstanding.
func (s *Store) InstallSnapshot() (bool, error) {
	s.receiveMutex.Lock()
	defer s.receiveMutex.Unlock()
	if err := s.Flush(); err != nil {
		return false, err
	}
	transfer := s.transfer.Load()
	if transfer == nil { // RemoveOvertakenSnapshot has run.
		return false, nil
	}
	if transfer.manifest.AppliedSlot <= s.GetAppliedSlot() {
		return false, s.removeIncoming()
	}
	if !s.isIncomingComplete() {
		return false, errors.New("the received snapshot is incomplete")
	}
	isBehind, err := s.checkIncomingResolvedLess(transfer)
	if err != nil {
		return false, s.disk.recordFailure(err)
	}
	if isBehind {
		return false, s.removeIncoming()
	}
	if err := s.disk.runUntilFailed(s.replaceEngine); err != nil {
		return false, s.disk.recordFailure(fmt.Errorf("install snapshot of slot %d: %w", transfer.manifest.AppliedSlot, err))
	}
	return true, nil
}

// checkIncomingResolvedLess reports whether the copy has a pending attempt at or below the resolved slot of
// the store. The replica may have announced that slot as durable, which lets other groups delete their reports.
func (s *Store) checkIncomingResolvedLess(transfer *snapshotTransfer) (bool, error) {
	pending, err := s.ReadPendingAttempts()
	if err != nil {
		return false, err
	}
	resolvedSlot := s.GetAppliedSlot()
	if len(pending) > 0 {
		resolvedSlot = getDeferredSlot(pending[0].Key) - 1
	}
	staged, err := s.openStagedStore(transfer)
	if err != nil {
		return false, err
	}
	hasPending, err := checkPendingAttemptExists(staged.database, resolvedSlot)
	return hasPending, errors.Join(err, staged.database.Close())
}

func (s *Store) replaceEngine() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closed {
		return errClosed
	}
	if err := s.closeEngine(); err != nil {
		return err
	}
	// A start would take an unmarked copy that an earlier release has received for the store of another data directory.
	if err := s.inventory.createStoreMarker(incomingDirectoryName); err != nil {
		return err
	}
	// A process that exited during the transfer may have left the manifest's rename unsynced.
	if err := s.disk.syncDirectory(s.getIncomingPath()); err != nil {
		return err
	}
	s.transfer.Store(nil)
	if err := s.disk.Rename(s.getIncomingPath(), s.disk.PathJoin(s.directory, installingDirectoryName)); err != nil {
		return err
	}
	return s.openEngine()
}

// findStoreName returns the name of the subdirectory whose contents are the store after finishInstallation.
func findStoreName(disk *guardedFS, directory string) (string, error) {
	if isInstalling, err := disk.checkExists(disk.PathJoin(directory, installingDirectoryName)); !isInstalling {
		return storeDirectoryName, err
	}
	return installingDirectoryName, nil
}

// finishInstallation makes a committed copy the store. It is idempotent.
func (s *Store) finishInstallation() error {
	if err := s.disk.syncDirectory(s.directory); err != nil {
		return err
	}
	installing, store := s.disk.PathJoin(s.directory, installingDirectoryName), s.disk.PathJoin(s.directory, storeDirectoryName)
	if exists, err := s.disk.checkExists(installing); !exists {
		return err
	}
	if err := s.disk.RemoveAll(store); err != nil {
		return err
	}
	return s.disk.renameDurably(installing, store)
}
