package backup_test

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/backup"
	"github.com/forestamp/forestamp/internal/topology"
)

func createFirstPart(t *testing.T, cluster backup.Cluster) backup.Part {
	manifest, err := cluster.Create(t.Context(), t.TempDir(), backup.Options{})
	require.NoError(t, err)
	return manifest.Groups[0].Parts[0]
}

func TestBackupRefusesRowsOfAnotherGroup(t *testing.T) {
	cluster, replicas := startMockCluster(t, 2)
	replicas[0].shardOffset.Store(1)
	require.Equal(t, "node1", createFirstPart(t, cluster).Node)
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

func TestBackupAcceptsTheRootOfAnEmptyVolume(t *testing.T) {
	cluster, _ := startMockCluster(t, 1)
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "lost+found"), 0o700))
	_, err := cluster.Create(t.Context(), directory, backup.Options{})
	require.NoError(t, err)
	_, err = cluster.Create(t.Context(), directory, backup.Options{})
	require.ErrorContains(t, err, `is not empty: it holds "manifest.json"`)
}

func TestBackupCopiesMoreShardsThanOneRequestCanList(t *testing.T) {
	t.Parallel()
	const shardCount, requestShardCount = 40_000, 16 << 10
	cluster, replicas := startMockLayout(t, topology.Layout{RegionCount: 3, GroupCount: 1, ShardCount: shardCount})
	directory := t.TempDir()
	// With 2^20 shards, a rewrite of the manifest for each request would amount to gigabytes.
	replicas[0].beforeExport.Store(new(func() error {
		data, _ := os.ReadFile(filepath.Join(directory, "group-0000.json")) // It may be absent at first.
		count := bytes.Count(data, []byte(`"digest"`))
		assert.True(t, count <= requestShardCount || count == shardCount, "the manifest was rewritten with %d shards", count)
		return nil
	}))
	requireCorrectBackup(t, cluster, directory)
	require.LessOrEqual(t, replicas[0].rowExportCount.Load(), int64(shardCount/requestShardCount+1))
}

func TestAnotherReplicaSendsTheAppliedRequestsOfASourceThatFailsAfterItsRows(t *testing.T) {
	cluster, replicas := startMockCluster(t, 1)
	replicas[0].omitsAppliedRequests.Store(true)
	manifest, err := cluster.Create(t.Context(), t.TempDir(), backup.Options{})
	require.NoError(t, err)
	require.EqualValues(t, 1, manifest.AppliedRequests.GetBeforeMs())
	require.Len(t, manifest.Groups[0].Parts, 1)
}

func TestResumedBackupOfVeryManyShardsKeepsFormat3(t *testing.T) {
	t.Parallel()
	const shardCount = 70_000
	cluster, _ := startMockLayout(t, topology.Layout{RegionCount: 1, GroupCount: 2, ShardCount: shardCount})
	directory := t.TempDir()
	data, err := json.Marshal(backup.Manifest{
		Version: 3, ClusterID: "cluster", Slot: 2, ClusterTime: time.Unix(0, int64(state.Slot(2).GetEndTime())).UTC(),
		GroupCount: 2, ShardCount: shardCount, ReplicaCount: 1, Groups: []backup.Group{{}}, IsUndivided: true,
	})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "group-0000.json"), data, 0o600))
	manifest, err := cluster.Create(t.Context(), directory, backup.Options{})
	require.NoError(t, err)
	require.Equal(t, 3, manifest.Version)
	data, err = os.ReadFile(filepath.Join(directory, "group-0001.json"))
	require.NoError(t, err)
	require.False(t, bytes.Contains(data, []byte("empty_shards")))
}
