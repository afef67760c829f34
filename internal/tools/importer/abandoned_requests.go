package importer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/topology"
)

// abandonedRequests holds the PendingRequests of the temporary checkpoints whose imports send no more batches.
// A batch touches one group, so a load revokes only those of the groups that it writes. The zero value holds none.
type abandonedRequests struct {
	revocations       map[int]*groupRevocation
	groupsByDirectory map[string][]int
}

type groupRevocation struct {
	once       sync.Once
	checkpoint Checkpoint // It has no file.
	err        error
}

func readAbandonedRequests(clusterID string, layout topology.Layout) (abandonedRequests, error) {
	a := abandonedRequests{map[int]*groupRevocation{}, map[string][]int{}}
	entries, _ := os.ReadDir(os.TempDir()) // No import has written to a directory that is absent.
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), getTemporaryPrefix(clusterID)) {
			continue
		}
		if info, err := entry.Info(); err == nil && info.IsDir() && int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid() {
			directory := filepath.Join(os.TempDir(), entry.Name())
			if err := a.addDirectory(directory, clusterID, layout); err != nil {
				return a, fmt.Errorf("temporary checkpoint %s of an earlier import: %w", directory, err)
			}
		}
	}
	return a, nil
}

// addDirectory takes a shared lock, which a concurrent import does not mistake for the owner's.
func (a abandonedRequests) addDirectory(directory, clusterID string, layout topology.Layout) error {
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
	var groups []int
	for id, firstKey := range abandoned.PendingRequests {
		group := layout.GetKeyGroup(string(firstKey))
		if a.revocations[group] == nil {
			a.revocations[group] = &groupRevocation{checkpoint: Checkpoint{PendingRequests: map[client.RequestID][]byte{}}}
		}
		a.revocations[group].checkpoint.PendingRequests[id] = firstKey
		groups = append(groups, group)
	}
	a.groupsByDirectory[directory] = groups
	return nil
}

// revokeGroup returns once no request of group can still apply. All calls for a group share one revocation.
func (a abandonedRequests) revokeGroup(ctx context.Context, committer Committer, group int) error {
	r := a.revocations[group]
	if r == nil {
		return nil
	}
	r.once.Do(func() { r.err = r.checkpoint.revokePendingRequests(ctx, committer) })
	return r.err
}

// removeRevokedDirectories deletes the checkpoints whose requests are all revoked. No revokeGroup may be running.
func (a abandonedRequests) removeRevokedDirectories() {
	for directory, groups := range a.groupsByDirectory {
		if !slices.ContainsFunc(groups, func(group int) bool { return len(a.revocations[group].checkpoint.PendingRequests) > 0 }) {
			_ = os.RemoveAll(directory) // A repeated revocation is harmless.
		}
	}
}
