package backup_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/tools/backup"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// createDividedBackup copies each of groups with a command of its own, through an endpoint that has missed missedCount changes.
func createDividedBackup(t *testing.T, source *modelCluster, missedCount int, groups ...int) string {
	slot, err := source.getCluster(0).PrepareCut(t.Context(), backup.DefaultLease)
	require.NoError(t, err)
	directory := t.TempDir()
	for _, group := range groups {
		_, err := source.getCluster(missedCount).Create(t.Context(), directory, backup.Options{Slot: slot, Groups: []int{group}})
		require.NoError(t, err)
	}
	return directory
}

// restoreGroups runs the phases of a restore, and loads no row.
func restoreGroups(t *testing.T, target backup.Cluster, directory string, groups ...int) (remainingGroups []uint32, _ error) {
	manifest, err := backup.ReadManifest(t.Context(), directory, groups...)
	require.NoError(t, err)
	restore, err := target.BeginRestore(t.Context(), manifest)
	if err != nil {
		return nil, err
	}
	defer restore.Close()
	return restore.Finish(t.Context())
}

func TestHostsCopyTheShardsThatTheirEndpointHasNotSeenMove(t *testing.T) {
	source := startModelCluster(t, 2)
	source.runLocked(func() { source.removeGroup(1) })
	manifest, err := backup.ReadManifest(t.Context(), createDividedBackup(t, source, 1, 0), 0)
	require.NoError(t, err)
	require.Len(t, manifest.Groups[0].Shards, modelShardCount)
}

func TestGroupIsEmptyOnlyIfItIsStillJoiningAfterTheCut(t *testing.T) {
	source := startModelCluster(t, 1)
	source.runLocked(func() {
		source.addGroup()
		source.activateGroup(1, 3, 4, 5)
	})
	slot, err := source.getCluster(0).PrepareCut(t.Context(), backup.DefaultLease)
	require.NoError(t, err)
	directory, options := t.TempDir(), backup.Options{Slot: slot, Groups: []int{1}}
	source.runLocked(func() { source.isGroupZeroDown = true })
	_, err = source.getCluster(1).Create(t.Context(), directory, options)
	require.ErrorContains(t, err, "group 1 may have joined before the cut")

	source.runLocked(func() { source.isGroupZeroDown = false })
	manifest, err := source.getCluster(1).Create(t.Context(), directory, options)
	require.NoError(t, err)
	require.Len(t, manifest.Groups[0].Shards, 3)
}

func TestBackupResumesAfterAGroupHasJoined(t *testing.T) {
	source, directory := startModelCluster(t, 1), t.TempDir()
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	source.runLocked(func() {
		source.addGroup()
		source.onCall = interrupt
	})
	_, err := source.getCluster(0).Create(ctx, directory, backup.Options{})
	require.ErrorIs(t, err, context.Canceled)
	source.runLocked(func() { source.activateGroup(1, 3, 4, 5) })
	requireCorrectBackup(t, source.getCluster(0), directory)
}

func TestPreparedBackupNeedsAGroupWithoutTheCutOnlyIfThatHadShards(t *testing.T) {
	for _, hasLostCut := range []bool{false, true} {
		source, directory := startModelCluster(t, 2), t.TempDir()
		slot, err := source.getCluster(0).PrepareCut(t.Context(), backup.DefaultLease)
		require.NoError(t, err)
		source.runLocked(func() {
			source.addGroup()
			source.activateGroup(2, 3, 4, 5)
			for _, node := range source.nodes {
				if hasLostCut && node.group == 1 {
					clear(node.cuts)
				}
			}
		})
		_, err = source.getCluster(0).Create(t.Context(), directory, backup.Options{Slot: slot})
		if hasLostCut {
			require.ErrorIs(t, err, backup.ErrCutLost)
			require.NoFileExists(t, filepath.Join(directory, "manifest.json"))
		} else {
			require.NoError(t, err)
			require.Len(t, readBackup(t, directory), mockKeyCount)
		}
	}
}

// An archiver must take a new base instead of resuming that one.
func TestUnverifiedBackupOfARemovedGroupIsLost(t *testing.T) {
	source, directory := startModelCluster(t, 2), t.TempDir()
	for _, node := range source.nodes[modelRegionCount+1:] {
		node.failExports(errCutNotHeld)
	}
	_, err := source.getCluster(0).Create(t.Context(), directory, backup.Options{})
	require.ErrorContains(t, err, "no second replica has verified them")
	source.runLocked(func() { source.removeGroup(1) })
	_, err = source.getCluster(0).Create(t.Context(), directory, backup.Options{})
	require.ErrorIs(t, err, backup.ErrCutLost)
	require.NoFileExists(t, filepath.Join(directory, "manifest.json"))
}

func TestRestoreNeedsNoGroupThatWasRemoved(t *testing.T) {
	source, target := startModelCluster(t, 3), startModelCluster(t, 1)
	source.runLocked(func() { source.removeGroup(1) })
	directory := createDividedBackup(t, source, 0, 0, 2)
	require.Len(t, readBackup(t, directory), mockKeyCount)
	for _, group := range []int{0, 2} {
		remainingGroups, err := restoreGroups(t, target.getCluster(0), directory, group)
		require.NoError(t, err)
		require.Equal(t, group == 2, len(remainingGroups) == 0)
		require.Equal(t, group == 2, target.countNodes(isNodeClosed) == 0)
	}
	_, err := restoreGroups(t, target.getCluster(0), directory, 1)
	require.ErrorIs(t, err, backup.ErrAlreadyRestored)
	require.Zero(t, target.countNodes(isNodeClosed))
}

// The previous release could write such a backup. Each host sees only its own part.
func TestRestoreDoesNotOpenAClusterUnlessItHasEachShardOnce(t *testing.T) {
	for name, shards := range map[string]map[uint32]backup.Shard{"absent": nil, "one absent and one twice": {0: {}, 3: {}}} {
		t.Run(name, func(t *testing.T) {
			target := startModelCluster(t, 1)
			for index, group := range []backup.Group{{Shards: map[uint32]backup.Shard{0: {}, 2: {}}}, {Index: 1, Shards: shards}} {
				restore, err := target.getCluster(0).BeginRestore(t.Context(), &backup.Manifest{GroupCount: 2, ShardCount: 4, Groups: []backup.Group{group}})
				require.NoError(t, err)
				_, err = restore.Finish(t.Context())
				if restore.Close(); index == 0 {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, "do not hold each of its 4 shards once")
				}
			}
			require.Zero(t, target.countNodes(isNodeOpen))
		})
	}
}

// The previous release could store a group as empty, and a second copy at the same slot has the same backup ID.
func TestGroupIsLoadedOnlyIfTheClusterHasTheShardsOfThatCopy(t *testing.T) {
	target := startModelCluster(t, 1)
	emptyCopy, fullCopy := backup.Group{Index: 1}, backup.Group{Index: 1, Shards: map[uint32]backup.Shard{1: {}}}
	for index, group := range []backup.Group{emptyCopy, fullCopy, fullCopy} {
		restore, err := target.getCluster(0).BeginRestore(t.Context(), &backup.Manifest{GroupCount: 2, ShardCount: 2, Groups: []backup.Group{group}})
		require.NoError(t, err)
		t.Cleanup(restore.Close)
		require.Equal(t, index == 2, restore.IsLoaded(), "command %d", index)
		_, err = restore.Finish(t.Context())
		require.NoError(t, err)
	}
}

func TestClusterOfVersion5IsLoadedOnlyOnceItsRestoreIsFinishing(t *testing.T) {
	manifest := &backup.Manifest{ClusterID: "source", GroupCount: 1, ShardCount: 1, Groups: []backup.Group{{Shards: map[uint32]backup.Shard{0: {}}}}}
	for _, phase := range []adminv1.Restore_Phase{adminv1.Restore_LOADING, adminv1.Restore_FINISHING} {
		target := startModelCluster(t, 1)
		target.runLocked(func() {
			target.activeVersion = 5
			target.nodes[0].restore = &adminv1.Restore{Sequence: 1, Phase: phase, BackupId: "source@0", GroupCount: 1, LoadedGroups: []uint32{0}}
		})
		restore, err := target.getCluster(0).BeginRestore(t.Context(), manifest)
		require.NoError(t, err)
		t.Cleanup(restore.Close)
		require.Equal(t, phase == adminv1.Restore_FINISHING, restore.IsLoaded())
	}
}

func TestClusterOfVersion5TakesOnlyAWholeBackup(t *testing.T) {
	directory, target := createDividedBackup(t, startModelCluster(t, 2), 0, 0, 1), startModelCluster(t, 1)
	target.runLocked(func() { target.activeVersion = 5 })
	_, err := restoreGroups(t, target.getCluster(0), directory, 0)
	require.ErrorContains(t, err, "upgrade finalize")
	_, err = restoreGroups(t, target.getCluster(0), directory)
	require.NoError(t, err)
	require.Equal(t, modelRegionCount, target.countNodes(func(node *modelNode) bool {
		return node.restore.Phase == adminv1.Restore_COMPLETE && len(node.restore.ShardSums) == 0
	}))
}

func TestRestoreFindsAKeyInAGroupThatItsStatusLacks(t *testing.T) {
	directory, target := createDividedBackup(t, startModelCluster(t, 1), 0, 0), startModelCluster(t, 1)
	target.runLocked(func() {
		target.addGroup()
		target.activateGroup(1, 7)
		target.occupiedShard = 7
	})
	_, err := restoreGroups(t, target.getCluster(2), directory)
	require.ErrorContains(t, err, "the cluster is not empty")
}

func TestRestoreEndsAtASlotThatFollowsItsWritesInEveryGroup(t *testing.T) {
	directory, target := createDividedBackup(t, startModelCluster(t, 1), 0, 0), startModelCluster(t, 2)
	const lastWriteSlot = 5000 // The model's cluster time is 0.
	target.runLocked(func() { target.slot = lastWriteSlot })
	_, err := restoreGroups(t, target.getCluster(0), directory)
	require.NoError(t, err)
	require.Zero(t, target.countNodes(func(node *modelNode) bool { return node.restore.EndSlot < lastWriteSlot }))
}

func TestCutIsRefusedIfARestoreHasBegunSinceTheStatus(t *testing.T) {
	for expected, restore := range map[string]*adminv1.Restore{
		"until the restore of backup": {Sequence: 1, Phase: adminv1.Restore_LOADING},
		"after the cut at slot":       {Sequence: 1, Phase: adminv1.Restore_COMPLETE, EndSlot: 1 << 40},
	} {
		source := startModelCluster(t, 1)
		source.runLocked(func() { source.nodes[2].restore = restore })
		_, err := source.getCluster(0).PrepareCut(t.Context(), backup.DefaultLease)
		require.ErrorContains(t, err, expected)
		require.Zero(t, source.countNodes(func(node *modelNode) bool { return len(node.cuts) > 0 }))
	}
}

func TestBackupReleasesACutThatNoManifestNames(t *testing.T) {
	source, directory := startModelCluster(t, 1), t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "group-0000.json.tmp", "obstacle"), 0o700))
	_, err := source.getCluster(0).Create(t.Context(), directory, backup.Options{})
	require.ErrorContains(t, err, "group-0000.json.tmp")
	require.Zero(t, source.countNodes(func(node *modelNode) bool { return len(node.cuts) > 0 }))
}

func TestBackupDoesNotResumeWithFewerGroupsThanItHas(t *testing.T) {
	source, directory := startModelCluster(t, 1), t.TempDir()
	source.runLocked(func() {
		source.addGroup()
		source.activateGroup(1, 3, 4, 5)
	})
	_, err := source.getCluster(0).Create(t.Context(), directory, backup.Options{})
	require.NoError(t, err)
	require.NoError(t, os.Remove(filepath.Join(directory, "manifest.json")))
	source.runLocked(func() { source.isGroupZeroDown = true })
	_, err = source.getCluster(2).Create(t.Context(), directory, backup.Options{})
	require.ErrorContains(t, err, "group 1, which the endpoint does not know")
}
