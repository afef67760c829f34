package backup_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/tools/backup"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

func createFirstPart(t *testing.T, cluster backup.Cluster) backup.Part {
	manifest, err := cluster.Create(t.Context(), t.TempDir(), backup.Options{})
	require.NoError(t, err)
	return manifest.Groups[0].Parts[0]
}

func TestBackupRefusesRowsOfAnotherGroup(t *testing.T) {
	cluster, replicas := startMockCluster(t, 2)
	replicas[0].exportedGroup.Store(1)
	require.Equal(t, "node1", createFirstPart(t, cluster).Node)
}

func TestBackupDiscardsPartsOfAStoppedSourceThatItsPeersContradict(t *testing.T) {
	cluster, replicas := startMockCluster(t, 1)
	replicas[0].afterRows.Store(new(func() {
		replicas[0].status.Store(nil)
		replicas[2].updateStatus(&adminv1.NodeStatus{ShardMismatches: []*adminv1.ShardMismatch{{Replicas: []string{"node0"}, HasMajority: true}}})
	}))
	require.Equal(t, "node1", createFirstPart(t, cluster).Node)
}

func TestBackupDiscardsPartsOfAReplacedStore(t *testing.T) {
	cluster, replicas := startMockCluster(t, 1)
	replicas[0].afterRows.Store(new(func() { replicas[0].updateStatus(&adminv1.NodeStatus{StoreFirstSlot: 9}) }))
	require.EqualValues(t, 9, createFirstPart(t, cluster).StoreFirstSlot)
}

func TestBackupDiscardsPartsOfASourceThatCannotConfirmItsStore(t *testing.T) {
	t.Parallel()
	cluster, replicas := startMockCluster(t, 1)
	replicas[2].exportedValue.Store(new("node1")) // The two correct replicas are a majority.
	replicas[0].afterRows.Store(new(func() { replicas[0].status.Store(nil) }))
	require.Equal(t, "node1", createFirstPart(t, cluster).Node)
}

func TestBackupDiscardsAFinishedGroupOfAStoppedSourceOnlyIfThatStoreWasContradicted(t *testing.T) {
	for contradictedSlot, isDiscarded := range map[uint64]bool{4: false, 5: true} {
		cluster, replicas := startMockCluster(t, 1)
		replicas[0].updateStatus(&adminv1.NodeStatus{StoreFirstSlot: 5})
		replicas[0].onRelease.Store(new(func() {
			replicas[0].status.Store(nil)
			replicas[2].updateStatus(&adminv1.NodeStatus{LastContradictedSlots: map[string]uint64{"node0": contradictedSlot}})
		}))
		if _, err := cluster.Create(t.Context(), t.TempDir(), backup.Options{}); isDiscarded {
			require.ErrorContains(t, err, "its copy is discarded")
		} else {
			require.NoError(t, err)
		}
	}
}

func TestBackupDiscardsAFinishedGroupWhoseSourceIsRebuiltAndStopped(t *testing.T) {
	cluster, replicas := startMockCluster(t, 1)
	replicas[0].onRelease.Store(new(func() {
		replicas[0].updateStatus(&adminv1.NodeStatus{StoreFirstSlot: 9})
		replicas[0].status.Store(nil)
	}))
	var violation error
	if _, err := cluster.Create(t.Context(), t.TempDir(), backup.Options{}); err == nil {
		violation = errors.New("the backup succeeds with the parts of a replaced store")
	}
	knownbug.ExpectFailure(t, "backup_finished_source_rebuilt", violation)
}

// In a rolling restart, the source returns with the same store, and no replica holds the cut any longer.
func TestBackupKeepsItsCopyIfTheSourceReturnsBeforeAnotherIsMade(t *testing.T) {
	t.Parallel()
	cluster, replicas := startMockCluster(t, 1)
	sourceStatus := replicas[0].status.Load()
	replicas[0].afterRows.Store(new(func() {
		replicas[0].status.Store(nil)
		for _, replica := range replicas {
			replica.beforeExport.Store(new(func() error {
				replicas[0].status.Store(sourceStatus)
				return errors.New("the cut is not held")
			}))
		}
	}))
	require.Equal(t, "node0", createFirstPart(t, cluster).Node)
}

func TestBackupChoosesItsSlotWithoutAnUnresponsiveReplica(t *testing.T) {
	t.Parallel()
	cluster, replicas := startMockCluster(t, 2)
	replicas[0].blocksReads.Store(true)
	require.Positive(t, createFirstPart(t, cluster).RowCount)
}

func TestNewBackupRefusesTheDirectoryOfADividedOne(t *testing.T) {
	cluster, _ := startMockCluster(t, 2)
	directory := t.TempDir()
	for group := range 2 {
		_, err := cluster.Create(t.Context(), directory, backup.Options{Slot: 2, Groups: []int{group}})
		require.NoError(t, err)
		_, err = cluster.Create(t.Context(), directory, backup.Options{})
		require.ErrorContains(t, err, "only a command with --slot 2 continues")
		_, err = cluster.Create(t.Context(), directory, backup.Options{Groups: []int{group}})
		require.ErrorContains(t, err, "--groups needs the --slot")
	}
}

func TestBackupResumesAfterACrashBeforeTheManifestIsRenamed(t *testing.T) {
	cluster, _ := startMockCluster(t, 1)
	directory := t.TempDir()
	path := filepath.Join(directory, "manifest.json")
	_, err := cluster.Create(t.Context(), directory, backup.Options{})
	require.NoError(t, err)
	require.NoError(t, os.Rename(path, path+".tmp"))
	_, err = cluster.Create(t.Context(), directory, backup.Options{})
	require.NoError(t, err)
	require.FileExists(t, path)
}

func TestBackupAvoidsASourceThatHasNotFinishedRebuilding(t *testing.T) {
	cluster, replicas := startMockCluster(t, 2)
	replicas[0].status.Store(&adminv1.NodeStatus{Name: "node0", ClusterId: "cluster", Ready: true, Rebuilding: true})
	// The rebuild ends after the copy of group 0 and before the end of the backup.
	replicas[0].onRelease.Store(new(func() { replicas[0].updateStatus(&adminv1.NodeStatus{StoreFirstSlot: 9}) }))
	require.Equal(t, "node1", createFirstPart(t, cluster).Node)
}
