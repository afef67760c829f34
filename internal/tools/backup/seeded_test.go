package backup_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/backup"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

var seedCount = flag.Int("backup.seeds", 40, "number of seeds of TestSuccessfulCommandsRestoreEveryKey")

// hostPlan is the share of one host in a backup and its restore.
type hostPlan struct {
	directory string
	groups    []int // Empty for all.
}

// seededRun is a backup and its restore. The seed fixes the steps, but not the order of the calls within a command.
type seededRun struct {
	*testing.T
	random *rand.Rand
	source *modelCluster
	slot   state.Slot // 0 for an undivided backup.
	hosts  []hostPlan
	// mayFail is set after a change or a fault that a backup need not survive.
	mayFail bool
	// lateWrites holds earlier contents of the groups' manifests, by path.
	lateWrites map[string][]byte
}

// Groups are added, filled and removed before and during both commands, on one host or several, whose endpoints
// have missed any number of changes. Commands are interrupted, group 0 is down, and the storage applies old writes late.
func TestSuccessfulCommandsRestoreEveryKey(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := &seededRun{T: t, random: rand.New(rand.NewPCG(uint64(seed), 0)), lateWrites: map[string][]byte{}}
			r.source = r.startChangedCluster()
			r.planHosts()
			for _, host := range r.hosts {
				if err := r.runBackup(host); err != nil {
					require.True(t, r.mayFail, "the backup failed without a cause: %v", err)
					t.Log("the backup failed:", err)
					return
				}
			}
			for path, data := range r.lateWrites {
				require.NoError(t, os.WriteFile(path, data, 0o600))
			}
			r.requireRestore()
		})
	}
}

func (r *seededRun) startChangedCluster() *modelCluster {
	m := startModelCluster(r.T, 1+r.random.IntN(3))
	for range r.random.IntN(8) {
		m.runLocked(func() { m.changeRandomly(r.random) })
	}
	return m
}

// planHosts gives each active group to a host, and some of the others.
func (r *seededRun) planHosts() {
	directory := r.TempDir()
	if r.random.IntN(3) == 0 {
		r.hosts = []hostPlan{{directory: directory}}
		return
	}
	var err error
	r.slot, err = r.source.getCluster(r.random.IntN(8)).PrepareCut(r.Context(), backup.DefaultLease)
	require.NoError(r, err)
	isShared := r.random.IntN(2) == 0
	r.hosts = make([]hostPlan, 3)
	for id, group := range r.source.getCluster(0).Status.Groups {
		if host := &r.hosts[r.random.IntN(len(r.hosts))]; group.Phase == clusterv1.Group_ACTIVE || r.random.IntN(2) == 0 {
			if host.groups, host.directory = append(host.groups, id), directory; !isShared {
				host.directory = r.TempDir()
			}
		}
	}
	r.hosts = slices.DeleteFunc(r.hosts, func(host hostPlan) bool { return len(host.groups) == 0 })
	// A host without an active group fails once the others have released the cut.
	r.mayFail = slices.ContainsFunc(r.hosts[1:], func(host hostPlan) bool {
		return !slices.ContainsFunc(host.groups, func(id int) bool { return r.source.getCluster(0).Status.Groups[id].Phase == clusterv1.Group_ACTIVE })
	})
}

// runBackup repeats the command of host until it succeeds. The last attempt has no fault but an outdated endpoint.
func (r *seededRun) runBackup(host hostPlan) (err error) {
	const attemptCount = 3
	for attempt := range attemptCount {
		ctx, interrupt := context.WithCancel(r.Context())
		hasFaults, remainingCallCount := attempt < attemptCount-1, r.random.IntN(6)
		r.source.runLocked(func() {
			if (r.slot != 0 || attempt > 0) && r.random.IntN(4) == 0 {
				r.changeAfterCut()
			}
			r.source.isGroupZeroDown = hasFaults && (r.slot != 0 || attempt > 0) && r.random.IntN(3) == 0
			r.source.onCall = func() {
				r.recordProgress(host.directory)
				if remainingCallCount--; hasFaults && remainingCallCount < 0 {
					interrupt()
				}
			}
		})
		endpoint := r.source.getCluster(r.random.IntN(8))
		r.source.runLocked(func() { // The host then cannot learn the number of groups, and its manifests have too few.
			r.mayFail = r.mayFail || r.slot != 0 && r.source.isGroupZeroDown && int(endpoint.Status.GroupCount) < len(r.source.groups)
		})
		_, err = endpoint.Create(ctx, host.directory, backup.Options{Slot: r.slot, Groups: host.groups, StallTimeout: stallTimeout})
		r.source.runLocked(func() { r.source.onCall = nil })
		if interrupt(); err == nil {
			break
		}
	}
	return err
}

// changeAfterCut permits a failure after a removal, and in a divided backup after a group has become active.
func (r *seededRun) changeAfterCut() {
	previous := r.source.listGroups(clusterv1.Group_ACTIVE)
	r.source.changeRandomly(r.random)
	current := r.source.listGroups(clusterv1.Group_ACTIVE)
	r.mayFail = r.mayFail || len(current) < len(previous) || r.slot != 0 && len(current) > len(previous)
}

func (r *seededRun) recordProgress(directory string) {
	for group := range modelMaxGroupCount {
		path := filepath.Join(directory, fmt.Sprintf("group-%04d.json", group))
		if data, err := os.ReadFile(path); err == nil && r.lateWrites[path] == nil {
			r.lateWrites[path] = data
		}
	}
}

func (r *seededRun) requireRestore() {
	target, keyCounts := r.startChangedCluster(), map[string]int{}
	isOccupied, callsUntilAddition := r.random.IntN(5) == 0, r.random.IntN(150)
	target.runLocked(func() {
		if isOccupied {
			target.occupiedShard = r.random.IntN(modelShardCount)
		}
		target.onCall = func() {
			if callsUntilAddition--; callsUntilAddition == 0 && len(target.groups) < modelMaxGroupCount {
				target.addGroup()
			}
		}
	})
	r.random.Shuffle(len(r.hosts), func(i, j int) { r.hosts[i], r.hosts[j] = r.hosts[j], r.hosts[i] })
	for _, host := range r.hosts {
		manifest, err := backup.ReadManifest(r.Context(), host.directory, host.groups...)
		require.NoError(r, err)
		require.NoError(r, errors.Join(manifest.CheckShards(), manifest.ListFiles(host.directory, 0).Verify(r.Context(), io.Discard)))
		if r.random.IntN(3) == 0 && !isOccupied { // A run is interrupted before it loads a row.
			if restore, err := target.getCluster(r.random.IntN(8)).BeginRestore(r.Context(), manifest); err == nil {
				restore.Close()
			}
		}
		restore, err := target.getCluster(r.random.IntN(8)).BeginRestore(r.Context(), manifest)
		if isOccupied {
			require.ErrorContains(r, err, "the cluster is not empty")
			require.Zero(r, target.countNodes(isNodeClosed))
			return
		} else if errors.Is(err, backup.ErrAlreadyRestored) {
			continue
		}
		require.NoError(r, err)
		r.loadGroups(target, restore, manifest.ListFiles(host.directory, 0), keyCounts)
	}
	require.Zero(r, target.countNodes(isNodeClosed), "nodes that refuse clients after all commands have succeeded")
	for index := range mockKeyCount {
		require.Equal(r, 1, keyCounts[fmt.Sprint("key", index)], "loads of key%d", index)
	}
}

func (r *seededRun) loadGroups(target *modelCluster, restore *backup.Restore, files backup.Files, keyCounts map[string]int) {
	defer restore.Close()
	_, err := restore.ExpireOldRequests(r.Context(), new(time.Duration))
	require.NoError(r, err)
	require.Zero(r, target.countNodes(func(node *modelNode) bool { return isNodeOpen(node) || !node.hasExpired }), "nodes that admit calls during the load")
	reader := files.NewReader(r.Context(), io.Discard)
	defer reader.Close()
	for row, err := reader.ReadRow(); err != io.EOF; row, err = reader.ReadRow() {
		require.NoError(r, err)
		keyCounts[row.Key]++
	}
	_, err = restore.Finish(r.Context())
	require.NoError(r, err)
	if target.countNodes(isNodeOpen) > 0 {
		require.Len(r, keyCounts, mockKeyCount, "keys in the open cluster")
	}
}
