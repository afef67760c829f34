package backup_test

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/tools/backup"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

func TestLateWriteOfProgressLeavesAGroupFinished(t *testing.T) {
	cluster, replicas := startMockCluster(t, 2)
	directory, earlier := t.TempDir(), make(chan []byte, 1)
	path := filepath.Join(directory, "group-0000.json")
	replicas[0].beforeExport.Store(new(func() error {
		data, err := os.ReadFile(path)
		earlier <- data
		return err
	}))
	for group := range 2 {
		_, err := cluster.Create(t.Context(), directory, backup.Options{Slot: 2, Groups: []int{group}})
		require.NoError(t, err)
	}
	require.NoError(t, os.WriteFile(path, <-earlier, 0o600))
	require.Len(t, readBackup(t, directory), mockKeyCount)
}

// In object storage, two commands can both find the location empty. Here the files of the first are deleted to that end.
func TestSlowerOfTwoBackupsToOneLocationFails(t *testing.T) {
	for name, groups := range map[string][]int{"all groups": nil, "one group": {0}} {
		t.Run(name, func(t *testing.T) {
			slowCluster, slowReplicas := startMockCluster(t, 2)
			fastCluster, _ := startMockCluster(t, 2)
			directory := filepath.Join(t.TempDir(), "backup")
			runFastBackup := sync.OnceFunc(func() {
				assert.NoError(t, os.RemoveAll(directory))
				_, err := fastCluster.Create(t.Context(), directory, backup.Options{Slot: 4, Groups: groups})
				assert.NoError(t, err)
			})
			slowReplicas[0].beforeHoldCut.Store(new(func(request *adminv1.HoldCutRequest) error {
				if request.ListsShards { // The slow command has written its first manifest, and no part.
					runFastBackup()
				}
				return nil
			}))
			_, err := slowCluster.Create(t.Context(), directory, backup.Options{Slot: 2, Groups: []int{0}})
			require.ErrorContains(t, err, "it holds another backup, of cluster cluster at slot 4")
			manifest, err := backup.ReadManifest(t.Context(), directory, groups...)
			require.NoError(t, err)
			require.EqualValues(t, 4, manifest.Slot)
		})
	}
}

func TestBackupIsNotPublishedWhileAnotherHasClaimedItsLocation(t *testing.T) {
	cluster, _ := startMockCluster(t, 1)
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "group-0000.cluster-12.claim"), nil, 0o600))
	_, err := cluster.Create(t.Context(), directory, backup.Options{Slot: 2})
	require.ErrorContains(t, err, "another backup is being written there")
	require.NoFileExists(t, filepath.Join(directory, "manifest.json"))
}

func TestBackupIsNotPublishedIfAPartHasBeenDeleted(t *testing.T) {
	for name, groups := range map[string][]int{"all groups": nil, "one group": {0}} {
		t.Run(name, func(t *testing.T) {
			cluster, replicas := startMockCluster(t, 2)
			directory := t.TempDir()
			replicas[0].beforeHoldCut.Store(new(func(request *adminv1.HoldCutRequest) error {
				if request.LeaseS == 0 { // Group 0 is copied.
					assert.NoError(t, os.RemoveAll(filepath.Join(directory, "group-0000-000000.rows")))
				}
				return nil
			}))
			for range 2 {
				_, err := cluster.Create(t.Context(), directory, backup.Options{Slot: 2, Groups: groups})
				require.ErrorContains(t, err, "group-0000-000000.rows was deleted")
				require.ErrorIs(t, err, backup.ErrCutLost)
			}
			require.NoFileExists(t, filepath.Join(directory, "manifest.json"))
			require.NoFileExists(t, filepath.Join(directory, "group-0000.final.json"))
		})
	}
}
