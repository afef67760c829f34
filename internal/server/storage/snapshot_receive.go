package storage

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/forestamp/forestamp/internal/state"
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

// ReceiveSnapshot copies a peer's store beside this one and returns the copy's applied slot.
// After an error, a call with a stream to the same peer resumes the transfer.
func (s *Store) ReceiveSnapshot(ctx context.Context, stream io.ReadWriter) (state.Slot, error) {
	s.receiveMutex.Lock()
	defer s.receiveMutex.Unlock()
	// Without a readable manifest the ID is 0, and the transfer starts over.
	staged, _ := s.readIncomingManifest()
	if err := writeMessage(stream, snapshotRequest{ID: staged.ID}); err != nil {
		return 0, fmt.Errorf("send snapshot request: %w", err)
	}
	var manifest snapshotManifest
	if err := readMessage(stream, &manifest); err != nil {
		return 0, fmt.Errorf("read snapshot manifest: %w", err)
	}
	if err := manifest.validateFiles(); err != nil {
		return 0, err
	}
	if manifest.ID != staged.ID {
		if err := s.resetIncoming(&manifest); err != nil {
			return 0, err
		}
	}
	fileIndex, err := s.countReceivedFiles(&manifest)
	if err != nil {
		return 0, err
	}
	if err := writeMessage(stream, snapshotRequest{manifest.ID, fileIndex}); err != nil {
		return 0, fmt.Errorf("send snapshot request: %w", err)
	}
	for _, file := range manifest.Files[fileIndex:] {
		err := s.disk.replaceFile(s.getIncomingPath(file.Directory, file.Name), func(writer io.Writer) error {
			return copyChunks(ctx, writer, stream, file.Bytes)
		})
		if err != nil {
			return 0, fmt.Errorf("receive snapshot file %s: %w", file.Name, err)
		}
	}
	return manifest.AppliedSlot, nil
}

func copyChunks(ctx context.Context, writer io.Writer, stream io.Reader, byteCount int64) error {
	for byteCount > 0 {
		if err := ctx.Err(); err != nil {
			return err
		}
		chunk, err := readFrame(stream, int(min(byteCount, snapshotChunkBytes)))
		if err != nil {
			return err
		}
		if _, err := writer.Write(chunk); err != nil {
			return err
		}
		byteCount -= int64(len(chunk))
	}
	return nil
}

func (s *Store) readIncomingManifest() (manifest snapshotManifest, err error) {
	body, err := s.disk.readFrameFile(s.getIncomingPath(manifestFileName))
	if err == nil {
		err = json.Unmarshal(body, &manifest)
	}
	return manifest, err
}

// removeIncoming is durable, so files of an old copy never reappear under a new manifest.
func (s *Store) removeIncoming() error {
	if err := s.disk.RemoveAll(s.getIncomingPath()); err != nil {
		return err
	}
	return s.disk.syncDirectory(s.directory)
}

func (s *Store) resetIncoming(manifest *snapshotManifest) error {
	if err := s.removeIncoming(); err != nil {
		return err
	}
	for _, name := range []string{databaseDirectoryName, recordDirectoryName} {
		if err := s.disk.createDirectory(s.getIncomingPath(name)); err != nil {
			return err
		}
	}
	return s.disk.replaceFile(s.getIncomingPath(manifestFileName), func(writer io.Writer) error {
		return writeMessage(writer, manifest)
	})
}

func (s *Store) countReceivedFiles(manifest *snapshotManifest) (int, error) {
	for index, file := range manifest.Files {
		if exists, err := s.disk.checkExists(s.getIncomingPath(file.Directory, file.Name)); !exists {
			return index, err
		}
	}
	return len(manifest.Files), nil
}

// InstallSnapshot atomically replaces the store with the received copy if that is ahead, and reports
// whether it was. Either way the applied slot is durable afterwards. No Apply may be outstanding.
func (s *Store) InstallSnapshot() (bool, error) {
	s.receiveMutex.Lock()
	defer s.receiveMutex.Unlock()
	if err := s.Flush(); err != nil {
		return false, err
	}
	manifest, err := s.readIncomingManifest()
	if err != nil {
		return false, fmt.Errorf("read the received snapshot: %w", err)
	}
	if count, err := s.countReceivedFiles(&manifest); count < len(manifest.Files) {
		return false, errors.Join(fmt.Errorf("snapshot is incomplete: received %d of %d files", count, len(manifest.Files)), err)
	}
	if manifest.AppliedSlot <= s.GetAppliedSlot() {
		return false, s.removeIncoming()
	}
	if err := s.disk.runUntilFailed(s.replaceEngine); err != nil {
		return false, s.disk.recordFailure(fmt.Errorf("install snapshot of slot %d: %w", manifest.AppliedSlot, err))
	}
	return true, nil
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
	// A process that exited during the transfer may have left its last rename unsynced.
	for _, name := range []string{databaseDirectoryName, recordDirectoryName} {
		if err := s.disk.syncDirectory(s.getIncomingPath(name)); err != nil {
			return err
		}
	}
	if err := s.disk.Rename(s.getIncomingPath(), s.disk.PathJoin(s.directory, installingDirectoryName)); err != nil {
		return err
	}
	return s.openEngine()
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
