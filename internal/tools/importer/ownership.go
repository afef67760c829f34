package importer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/forestamp/forestamp/internal/server/storage"
)

const temporaryCheckpointName = "checkpoint"

func getTemporaryPrefix(clusterID string) string { return "forestamp-import-" + clusterID + "-" }

// AcquireCheckpoint is OpenCheckpoint for an import, whose batches must not apply out of order. It locks the file
// until release is called, and keeps a temporary copy, which with path "" is the only file. No import resumes
// from the copy, but it remains until an import of this user and cluster has revoked its PendingRequests.
func AcquireCheckpoint(path, clusterID string) (c *Checkpoint, release func(), err error) {
	c, unlock := &Checkpoint{Version: checkpointVersion, ClusterID: clusterID}, func() {}
	if path != "" {
		if c, unlock, err = lockCheckpoint(path, clusterID); err != nil {
			return nil, nil, err
		}
	}
	c.isImport = true
	temporaryPath, releaseTemporary, err := c.createTemporaryCheckpoint()
	switch {
	case err != nil && path == "":
		return nil, nil, fmt.Errorf("create a temporary checkpoint (--checkpoint chooses another path): %w", err)
	case err != nil: // A named checkpoint needs no writable TMPDIR.
		return c, unlock, nil
	case path == "":
		c.path = temporaryPath
	default:
		c.copyPath = temporaryPath
	}
	return c, func() {
		releaseTemporary()
		unlock()
	}, nil
}

func lockCheckpoint(path, clusterID string) (c *Checkpoint, unlock func(), err error) {
	if unlock, err = storage.LockFile(path + ".lock"); err != nil {
		return nil, nil, fmt.Errorf("lock checkpoint %s, which another import may hold (--checkpoint chooses another path): %w", path, err)
	}
	if c, err = OpenCheckpoint(path, clusterID, ""); err != nil {
		unlock()
		return nil, nil, err
	}
	return c, unlock, nil
}

func (c *Checkpoint) createTemporaryCheckpoint() (path string, release func(), err error) {
	directory, err := os.MkdirTemp("", getTemporaryPrefix(c.ClusterID))
	if err != nil {
		return "", nil, err
	}
	if c.unlockTemporary, err = lockDirectory(directory, syscall.LOCK_EX); err != nil {
		return "", nil, err
	}
	return filepath.Join(directory, temporaryCheckpointName), func() {
		if len(c.PendingRequests) == 0 || c.savedUpdateCount == 0 {
			_ = os.RemoveAll(directory) // A later import deletes what remains.
		}
		c.unlockTemporary()
	}, nil
}

// lockDirectory takes a flock with mode LOCK_EX or LOCK_SH. It fails with EWOULDBLOCK if another one conflicts.
func lockDirectory(directory string, mode int) (unlock func(), err error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	unlock = func() { _ = file.Close() } // Nothing was written.
	if err := syscall.Flock(int(file.Fd()), mode|syscall.LOCK_NB); err != nil {
		unlock()
		return nil, fmt.Errorf("lock %s: %w", directory, err)
	}
	return unlock, nil
}

// revokeAbandonedRequests revokes the PendingRequests of all temporary checkpoints whose import sends no more batches.
func revokeAbandonedRequests(ctx context.Context, committer Committer, clusterID string) error {
	entries, _ := os.ReadDir(os.TempDir()) // No import has written to a directory that is absent.
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), getTemporaryPrefix(clusterID)) {
			continue
		}
		if info, err := entry.Info(); err == nil && info.IsDir() && int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid() {
			directory := filepath.Join(os.TempDir(), entry.Name())
			if err := revokeTemporaryCheckpoint(ctx, committer, directory, clusterID); err != nil {
				return fmt.Errorf("temporary checkpoint %s of an earlier import: %w", directory, err)
			}
		}
	}
	return nil
}

// revokeTemporaryCheckpoint deletes directory only after the revocation. Its lock is shared, so that a concurrent
// import does not mistake it for the owner's, and also revokes the requests before it writes.
func revokeTemporaryCheckpoint(ctx context.Context, committer Committer, directory, clusterID string) error {
	path := filepath.Join(directory, temporaryCheckpointName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) { // Its import has sent nothing, and may be about to take the lock.
		return nil
	}
	unlock, err := lockDirectory(directory, syscall.LOCK_SH)
	if errors.Is(err, syscall.EWOULDBLOCK) || errors.Is(err, fs.ErrNotExist) { // Its import is running, or no request is pending.
		return nil
	} else if err != nil {
		return err
	}
	defer unlock()
	abandoned, err := OpenCheckpoint(path, clusterID, "")
	if err != nil {
		return err
	}
	if err := abandoned.revokePendingRequests(ctx, committer); err != nil {
		return err
	}
	_ = os.RemoveAll(directory) // A repeated revocation is harmless.
	return nil
}
