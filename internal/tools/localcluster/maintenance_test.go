package localcluster_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
)

func generateValue(byteCount int) []byte {
	value := make([]byte, byteCount)
	_, _ = rand.Read(value)
	return value
}

func putValue(cluster *localclustertest.Cluster, writer *client.Client, key string, value []byte) (version uint64) {
	cluster.T.Helper()
	return cluster.RequireCommit(writer, client.NewTxn().Put(key, value)).Versions[0].After
}

func waitForProblem(cluster *localclustertest.Cluster, pattern string) {
	cluster.T.Helper()
	cluster.WaitUntil("the problem "+pattern, func() bool {
		return slices.ContainsFunc(getClusterStatus(cluster).Problems, regexp.MustCompile(pattern).MatchString)
	})
}

// The load writes several times the record budget during the copy, in which the receiver and a source crash.
func TestRebuildCopiesOneSnapshotFromSeveralPeers(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 5, GroupCount: 1, Configure: func(file *config.Cluster) {
		file.RecordRetentionMiB, file.SnapshotRateMiB = 1, 1
	}})
	writer, target, source := cluster.ConnectClient(0), cluster.GetNode(4), cluster.GetNode(3)
	for batch := range 48 {
		transaction := client.NewTxn()
		for index := range 16 {
			transaction.Put(fmt.Sprint("item/", batch, "/", index), generateValue(64<<10))
		}
		cluster.RequireCommit(writer, transaction)
	}
	load := startLoad(cluster, 1<<10)
	for peer := range topology.NodeID(4) {
		cluster.WaitUntil("the deletion of records", func() bool { return cluster.GetMetric(peer, "forestamp_records_start_timestamp_seconds") > 0 })
	}
	require.NoError(t, target.Destroy())
	require.NoError(t, target.Restart())
	waitForProblem(cluster, `^node r4n0 is rebuilding: copied [1-9]\d?% of a snapshot of \d+ MiB, about \w+ left$`)
	for _, node := range []*localcluster.Node{target, source} {
		require.NoError(t, node.Crash())
		require.NoError(t, node.Restart())
	}
	cluster.RequireReady()
	require.Equal(t, 1.0, cluster.GetMetric(4, "forestamp_installed_snapshots_total"))
	sourceCount := 0
	for peer := range topology.NodeID(4) {
		snapshotCount := strings.Count(cluster.ReadLog(peer), `"msg":"serving snapshot","node":"`+cluster.GetNode(peer).GetName()+`","peer_id":4`)
		require.LessOrEqual(t, snapshotCount, 1, "the copy was resumed")
		sourceCount += snapshotCount
	}
	require.Greater(t, sourceCount, 1)
	load.finishLoad()
}

func findFilesWithValue(cluster *localclustertest.Cluster, value []byte) (paths []string) {
	for _, node := range cluster.GetNodes() {
		// The server deletes files during the walk, so errors are ignored.
		_ = filepath.WalkDir(node.GetDataDirectory(), func(path string, _ fs.DirEntry, _ error) error {
			if data, _ := os.ReadFile(path); bytes.Contains(data, value[8:40]) {
				paths = append(paths, path)
			}
			return nil
		})
	}
	return paths
}

// The deleted value also reaches another group, in a report and in the stored result of a write that reads it.
func TestIdleClusterErasesDeletedAndOverwrittenValues(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for much of the minimum erasure bound")
	}
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 2, Configure: func(file *config.Cluster) {
		file.RequestWindowSeconds, file.ErasureBoundSeconds = 5, 120
	}})
	c, deleted, overwritten, live := cluster.ConnectClient(0), generateValue(100), generateValue(100_000), generateValue(100)
	waitForFiles := func(value []byte, suffix string, expected bool) {
		cluster.WaitUntil(fmt.Sprintf("the presence of a value in a file *%s to be %v", suffix, expected), func() bool {
			return expected == slices.ContainsFunc(findFilesWithValue(cluster, value), func(path string) bool { return strings.HasSuffix(path, suffix) })
		})
	}
	cluster.RequireCommit(c, client.NewTxn().Put("deleted", deleted).Put("overwritten", overwritten).Put("live", live))
	for index := range 8 {
		cluster.RequireCommit(c, client.NewTxn().Put(fmt.Sprint("other/", index), nil).Get("deleted"))
	}
	for _, suffix := range []string{".log", ".rec", ".sst"} {
		waitForFiles(deleted, suffix, true)
	}
	cluster.RequireCommit(c, client.NewTxn().Delete("deleted").Put("overwritten", []byte("new")))
	waitForFiles(deleted, ".rec", false)
	waitForFiles(deleted, "", false)
	waitForFiles(overwritten, "", false)
	require.Empty(t, findFilesWithValue(cluster, deleted))
	waitForFiles(live, "", true)
	require.Equal(t, live, cluster.RequireCommit(c, client.NewTxn().Get("live")).Operations[0].Value)
}

// readInventorySlot returns the durable slot of the store, which the status of a quarantined node omits.
func readInventorySlot(t *testing.T, node *localcluster.Node) (slot uint64) {
	data, err := os.ReadFile(filepath.Join(node.GetDataDirectory(), "INVENTORY"))
	require.NoError(t, err)
	_, field, _ := strings.Cut(string(data), `"durable_slot":`)
	_, err = fmt.Sscanf(field, "%d", &slot)
	require.NoError(t, err)
	return slot
}

func TestQuarantinedNodeErasesDeletedValuesAndKeepsItsRows(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for much of the minimum erasure bound")
	}
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 1, Configure: func(file *config.Cluster) {
		file.ShardCount, file.RequestWindowSeconds, file.ErasureBoundSeconds = 16, 30, 120
	}})
	c, node, deleted, altered := cluster.ConnectClient(0), cluster.GetNode(1), generateValue(100), generateValue(100)
	version := putValue(cluster, c, "balance", []byte("100"))
	hasValue := func(value []byte, suffix string) bool {
		return slices.ContainsFunc(findFilesWithValue(cluster, value), func(path string) bool {
			return strings.HasPrefix(path, node.GetDataDirectory()) && strings.HasSuffix(path, suffix)
		})
	}
	// The stored result repeats the value until after the quarantine.
	cluster.RequireCommit(c, client.NewTxn().Put("deleted", deleted).Get("deleted"))
	cluster.RequireCommit(c, client.NewTxn().Delete("deleted"))
	waitForIndependentRows(cluster, version)
	require.True(t, hasValue(deleted, ""))

	alterEntry(cluster, node, state.Entry{Key: "balance", Value: altered, Version: version})
	waitForState(cluster, 1, admin.StateQuarantined)
	// If the quarantine began late, the value may be erased before the store has skipped any slot.
	unappliedSlot := getClusterStatus(cluster).Members[0].Status.GetDecidedSlot() + uint64(5*time.Second/state.SlotWidth)
	cluster.WaitUntil("the skipping of slots", func() bool { return readInventorySlot(t, node) > unappliedSlot })
	for _, suffix := range []string{".log", ".rec", ""} {
		cluster.WaitUntil("the erasure of the files *"+suffix, func() bool { return !hasValue(deleted, suffix) })
	}
	require.True(t, hasValue(altered, ".rows"))

	require.NoError(t, node.Stop())
	require.NoError(t, os.Remove(filepath.Join(node.GetDataDirectory(), "SCRUB")))
	require.NoError(t, node.Restart())
	cluster.RequireReady()
	require.Positive(t, cluster.GetMetric(1, "forestamp_installed_snapshots_total"))
	requireBalance(cluster, 1)
}

func TestScrubberNamesTheShardAndReplicaOfAnAlteredValue(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for several scrub rounds")
	}
	const key, shardCount = "item", 64
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 1, Configure: func(file *config.Cluster) {
		file.ShardCount = shardCount
	}})
	c, node, shard := cluster.ConnectClient(0), cluster.GetNode(1), topology.Layout{ShardCount: shardCount}.GetShard(key)
	version := putValue(cluster, c, key, []byte("sword"))
	load := startLoad(cluster, 128)
	waitForIndependentRows(cluster, version)

	alterEntry(cluster, node, state.Entry{Key: key, Value: []byte("sworn"), Version: version})

	waitForProblem(cluster, fmt.Sprintf("^shard %d of group 0 is corrupt: the checksum on r1n0 is not", shard))
	for id := range topology.NodeID(3) {
		cluster.WaitUntil("the log record", func() bool {
			return strings.Contains(cluster.ReadLog(id), fmt.Sprintf(`"shard":%d,"differing_replicas":["r1n0"]`, shard))
		})
		// The log record precedes the change of the metric.
		cluster.WaitUntil("one mismatched shard", func() bool { return cluster.GetMetric(id, "forestamp_mismatched_shards") == 1 })
	}

	require.NoError(t, node.Destroy())
	require.NoError(t, node.Restart())
	cluster.WaitUntil("the end of the problem", func() bool { return len(getClusterStatus(cluster).Problems) == 0 })
	require.Equal(t, 1.0, cluster.GetMetric(0, "forestamp_scrub_mismatches_total"), "the load causes no mismatch")
	load.finishLoad()
}
