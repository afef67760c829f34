package importer

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/forestamp/forestamp/internal/server/storage"
)

const temporaryCheckpointName = "checkpoint"

func getTemporaryPrefix(clusterID string) string { return "forestamp-import-" + clusterID + "-" }

// AcquireCheckpoint is OpenCheckpoint for an import, whose batches must not apply out of order. It locks the file
// until release is called, and keeps a temporary copy, which with path "" is the only file. No import resumes
// from the copy, but it remains until an import of this user and cluster has revoked its PendingRequests.
// A named checkpoint needs no writable TMPDIR: log receives a warning at the first failure of its copy.
func AcquireCheckpoint(path, clusterID string, log io.Writer) (c *Checkpoint, release func(), err error) {
	c, unlock := &Checkpoint{Version: checkpointVersion, ClusterID: clusterID}, func() {}
	if path != "" {
		if c, unlock, err = lockCheckpoint(path, clusterID); err != nil {
			return nil, nil, err
		}
	}
	c.isImport = true
	var warning sync.Once
	c.reportCopyError = func(err error) {
		warning.Do(func() {
			_, _ = fmt.Fprintf(log, "Warning: cannot copy the checkpoint to TMPDIR: %v. If this import is interrupted, resume it before you import another file with the same keys.\n", err)
		})
	}
	temporaryPath, releaseTemporary, err := c.createTemporaryCheckpoint()
	switch {
	case err != nil && path == "":
		return nil, nil, fmt.Errorf("create a temporary checkpoint (--checkpoint chooses another path): %w", err)
	case err != nil:
		c.reportCopyError(err)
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
