package importer

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/storage"
)

const temporaryCheckpointName = "checkpoint"

func getTemporaryPrefix(clusterID string) string { return "forestamp-import-" + clusterID + "-" }

// AcquireCheckpoint is OpenCheckpoint for an import, whose batches must not apply out of order. It locks the file
// until release is called. With path "" the file is temporary: no import resumes from it, but the next one
// of this user and cluster takes over its PendingRequests.
func AcquireCheckpoint(path, clusterID string) (c *Checkpoint, release func(), err error) {
	isTemporary := path == ""
	if isTemporary {
		directory, err := os.MkdirTemp("", getTemporaryPrefix(clusterID))
		if err != nil {
			return nil, nil, fmt.Errorf("create a temporary checkpoint (--checkpoint chooses another path): %w", err)
		}
		path = filepath.Join(directory, temporaryCheckpointName)
	}
	c, unlock, err := lockCheckpoint(path, clusterID)
	if err != nil {
		return nil, nil, err
	}
	release = func() {
		if isTemporary && len(c.PendingRequests) == 0 {
			_ = os.RemoveAll(filepath.Dir(path)) // A later import deletes what remains.
		}
		unlock()
	}
	if err := c.adoptAbandonedRequests(); err != nil {
		release()
		return nil, nil, err
	}
	return c, release, nil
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

// adoptAbandonedRequests moves the PendingRequests of all temporary checkpoints whose import has ended to c.
func (c *Checkpoint) adoptAbandonedRequests() error {
	entries, _ := os.ReadDir(os.TempDir()) // No import has written to a directory that is absent.
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), getTemporaryPrefix(c.ClusterID)) {
			continue
		}
		if info, err := entry.Info(); err == nil && info.IsDir() && int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid() {
			if err := c.adoptRequests(filepath.Join(os.TempDir(), entry.Name())); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *Checkpoint) adoptRequests(directory string) error {
	path := filepath.Join(directory, temporaryCheckpointName)
	if _, err := os.Stat(path); err != nil { // Its import has sent nothing, and may be about to take the lock.
		return nil
	}
	abandoned, unlock, err := lockCheckpoint(path, c.ClusterID)
	if err != nil { // Its import is running.
		return nil
	}
	defer unlock()
	if err := c.saveUpdate(func() {
		if c.PendingRequests == nil {
			c.PendingRequests = map[client.RequestID][]byte{}
		}
		maps.Copy(c.PendingRequests, abandoned.PendingRequests)
	}); err != nil {
		return err
	}
	_ = os.RemoveAll(directory) // Another import may create a lock file there meanwhile.
	return nil
}
