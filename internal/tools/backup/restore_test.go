package backup_test

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/backup"
	"github.com/forestamp/forestamp/internal/tools/importer"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// interruptRestore makes a restore of a cluster that serves clients fail, and another after the rows are written.
func interruptRestore(target *localclustertest.Cluster, directory string) {
	editManifest(target.T, directory, func(m *backup.Manifest) { m.Groups[0].Parts[0].RowCount++ })
	output, err := runCommand(target.T, target.Cluster, "restore", directory)
	require.Error(target.T, err, output)
	require.Contains(target.T, output, "differs from the manifest's")
	editManifest(target.T, directory, func(m *backup.Manifest) { m.Groups[0].Parts[0].RowCount-- })
	failRestore(target, directory)
	requireRefusals(target)
	manifest, err := backup.ReadManifest(target.T.Context(), directory)
	require.NoError(target.T, err)
	counterGroup := slices.IndexFunc(manifest.Groups, func(group backup.Group) bool {
		return slices.ContainsFunc(group.Parts, func(part backup.Part) bool { return part.RowCount > 0 })
	})
	requireSuccess(target.T, target.Cluster, "restore", directory, "--groups", strconv.Itoa(counterGroup))
	failRestore(target, directory)
}

func failRestore(target *localclustertest.Cluster, directory string) {
	output, err := runCommand(target.T, target.Cluster, "restore", directory, "--checkpoint", filepath.Join(directory, "absent", "checkpoint"))
	require.Error(target.T, err, output)
	require.Contains(target.T, output, "save the checkpoint")
	require.Contains(target.T, output, "the cluster refuses clients until the restore is complete")
}

func requireRefusals(c *localclustertest.Cluster) {
	for region := range c.GetLayout().RegionCount {
		c.WaitUntil("state restoring", func() bool {
			output, _ := runCommand(c.T, c.Cluster, "status")
			return countRestoringNodes(output) == c.GetLayout().NodeCount()
		})
		for _, transaction := range []*client.Txn{client.NewTxn().Put(counterKey, []byte("100")), client.NewTxn().Get(counterKey)} {
			var failure *client.Error
			_, err := c.ConnectClient(region).Commit(c.NewTimeoutContext(), transaction)
			require.ErrorAs(c.T, err, &failure)
			require.Equal(c.T, client.CodeUnavailable, failure.Code)
			require.Contains(c.T, failure.Message, "restore")
		}
		statusCode, _ := c.GetPage(topology.NodeID(region), nil, "/readyz")
		require.Equal(c.T, http.StatusServiceUnavailable, statusCode)
	}
	requireFailure(c.T, "clients are refused until the restore of backup", c.Cluster, "status")
}

func TestPartlyRestoredClusterRefusesClients(t *testing.T) {
	t.Parallel()
	directory, _ := createCounterBackup(t)
	target := startCluster(t, 3, 1)
	oldDisk, oldNode := t.TempDir(), target.GetNode(1)
	require.NoError(t, oldNode.Stop())
	require.NoError(t, os.CopyFS(oldDisk, os.DirFS(oldNode.GetDataDirectory())))
	require.NoError(t, oldNode.Restart())
	target.RequireReady()

	interruptRestore(target, directory)
	_, err := target.ConnectClient(0).Commit(target.NewTimeoutContext(), client.NewTxn().Add(counterKey, 1))
	require.Error(t, err)
	requireRefusals(target)
	requireFailure(t, "until the restore of backup", target.Cluster, "backup", filepath.Join(t.TempDir(), "partial"))
	editManifest(t, directory, func(m *backup.Manifest) { m.Slot++ })
	requireFailure(t, "the cluster holds a part of backup", target.Cluster, "restore", directory, "--checkpoint", directory+".other")
	editManifest(t, directory, func(m *backup.Manifest) { m.Slot-- })

	require.NoError(t, oldNode.Destroy())
	require.NoError(t, os.CopyFS(oldNode.GetDataDirectory(), os.DirFS(oldDisk)))
	require.NoError(t, oldNode.Restart())
	_, err = target.ConnectClient(1).Commit(target.NewTimeoutContext(), client.NewTxn().Add(counterKey, 1))
	require.Error(t, err, "a write through a node with a disk from before the restore")
	requireRefusals(target)

	for node := range topology.NodeID(3) {
		require.NoError(t, target.GetNode(node).Crash())
	}
	for node := range topology.NodeID(3) {
		require.NoError(t, target.GetNode(node).Restart())
	}
	requireRefusals(target)

	requireSuccess(t, target.Cluster, "restore", directory)
	target.RequireReady()
	require.NoError(t, incrementCounter(target, client.RequestID{}))
	requireCounter(target, "4")
}

// TestRestoreKeepsWritesInFlight sends writes from just before the cluster closes, so the
// first check for keys misses them, and some are in flight when it does.
func TestRestoreKeepsWritesInFlight(t *testing.T) {
	t.Parallel()
	directory, _ := createCounterBackup(t)
	options := localcluster.Options{RegionCount: 3, GroupCount: 1}
	for _, pair := range [][2]int{{0, 1}, {0, 2}, {1, 2}} {
		options.Emulation.Network.SetRTT(pair[0], pair[1], 300*time.Millisecond)
	}
	target := &localclustertest.Cluster{Cluster: localclustertest.Start(t, options), T: t}
	manifest, err := backup.ReadManifest(t.Context(), directory)
	require.NoError(t, err)
	writer, cluster := target.ConnectClient(1), getBackupCluster(target)

	var writes sync.WaitGroup
	var hasBegun atomic.Bool
	var commitCount atomic.Int64
	writes.Go(func() {
		for time.Sleep(1950 * time.Millisecond); !hasBegun.Load(); time.Sleep(10 * time.Millisecond) { // The first cut is 2 s ahead.
			writes.Go(func() {
				if _, err := writer.Commit(t.Context(), client.NewTxn().Add(counterKey, 1)); err == nil {
					commitCount.Add(1)
				}
			})
		}
	})
	restore, err := cluster.BeginRestore(target.NewTimeoutContext(), manifest)
	hasBegun.Store(true)
	if writes.Wait(); err == nil {
		restore.Close()
		require.Zero(t, commitCount.Load(), "writes that the restore would overwrite")
		return
	}
	require.ErrorContains(t, err, "the cluster is not empty")
	target.RequireReady()
	target.RequireCommit(writer, client.NewTxn().IfAtLeast(counterKey, max(commitCount.Load(), 1)))
}

func TestBatchOfFinishedRestoreIsRefused(t *testing.T) {
	t.Parallel()
	directory, _ := createCounterBackup(t)
	target := startCluster(t, 1, 1)
	manifest, err := backup.ReadManifest(t.Context(), directory)
	require.NoError(t, err)
	suspended, err := getBackupCluster(target).BeginRestore(target.NewTimeoutContext(), manifest)
	require.NoError(t, err)
	defer suspended.Close()
	loader, err := client.New(client.Options{Endpoints: target.GetEndpoints(0), Metadata: suspended.GetMetadata()})
	require.NoError(t, err)
	defer loader.Close()
	batch := client.NewTxn().Put(counterKey, []byte("3"))
	_, err = loader.Commit(target.NewTimeoutContext(), batch)
	require.NoError(t, err)

	requireSuccess(t, target.Cluster, "restore", directory)
	require.NoError(t, incrementCounter(target, client.RequestID{}))
	_, err = loader.Commit(target.NewTimeoutContext(), batch)
	require.ErrorContains(t, err, "a restore that is not loading")
	requireCounter(target, "4")
}

func countRestoringNodes(statusOutput string) int {
	return len(regexp.MustCompile(`\d +restoring `).FindAllString(statusOutput, -1))
}

func getBackupCluster(c *localclustertest.Cluster) backup.Cluster {
	adminClient, err := admin.Dial(c.GetEndpoints(0)[0], nil)
	require.NoError(c.T, err)
	defer adminClient.Close()
	status, err := adminClient.GetClusterStatus(c.NewTimeoutContext(), &adminv1.GetClusterStatusRequest{})
	require.NoError(c.T, err)
	return backup.Cluster{Status: status}
}

// A replica accepts 16 pending cuts, each for another slot.
func TestManyHostsBeginOneRestoreTogether(t *testing.T) {
	t.Parallel()
	target := startCluster(t, 1, 1)
	cluster, ctx := getBackupCluster(target), target.NewTimeoutContext()
	var hosts errgroup.Group
	for range 24 {
		hosts.Go(func() error {
			restore, err := cluster.BeginRestore(ctx, &backup.Manifest{ClusterID: "source", GroupCount: 24})
			if err == nil {
				restore.Close()
			}
			return err
		})
	}
	require.NoError(t, hosts.Wait())
	requireRefusals(target)
}

func TestFailedBeginningSaysWhetherTheClusterMayRefuseClients(t *testing.T) {
	const notice = "the cluster may refuse clients"
	cluster, replicas := startMockCluster(t, 1)
	manifest := &backup.Manifest{ClusterID: "source", GroupCount: 1}
	_, err := cluster.BeginRestore(t.Context(), manifest)
	require.ErrorContains(t, err, "the cluster is not empty")
	require.NotContains(t, err.Error(), notice)

	replicas[0].shardOffset.Store(cluster.Status.ShardCount) // The first check finds no key, and the mock fails AdvanceRestore.
	_, err = cluster.BeginRestore(t.Context(), manifest)
	require.ErrorContains(t, err, notice)
}

// A command that is interrupted just after it has opened the last node leaves its checkpoint.
func TestResumedRestoreSucceedsIfTheClusterIsAlreadyOpen(t *testing.T) {
	t.Parallel()
	directory, _ := createCounterBackup(t)
	target := startCluster(t, 1, 1)
	requireSuccess(t, target.Cluster, "restore", directory)
	require.NoError(t, incrementCounter(target, client.RequestID{}))
	writeCheckpoint(target, directory, "")

	requireSuccess(t, target.Cluster, "restore", directory)
	require.NoFileExists(t, directory+".checkpoint")
	requireFailure(t, "already complete", target.Cluster, "restore", directory)
	requireCounter(target, "4")
}

// writeCheckpoint stores that all rows of the backup in directory are loaded by the restore with restoreID.
func writeCheckpoint(target *localclustertest.Cluster, directory, restoreID string) {
	manifest, err := backup.ReadManifest(target.T.Context(), directory)
	require.NoError(target.T, err)
	checkpoint, err := importer.OpenCheckpoint("", getBackupCluster(target).Status.ClusterId, manifest.GetSourceID())
	require.NoError(target.T, err)
	checkpoint.RecordCount, _ = manifest.GetTotals()
	checkpoint.RestoreID = restoreID
	contents, err := json.Marshal(checkpoint)
	require.NoError(target.T, err)
	require.NoError(target.T, os.WriteFile(directory+".checkpoint", contents, 0o600))
}

func TestHostThatJoinsARestoreIgnoresTheCheckpointOfAnEarlierOne(t *testing.T) {
	t.Parallel()
	directory, _ := createCounterBackup(t)
	target := startCluster(t, 1, 1)
	manifest, err := backup.ReadManifest(t.Context(), directory)
	require.NoError(t, err)
	beginRestore := func() *backup.Restore {
		restore, err := getBackupCluster(target).BeginRestore(target.NewTimeoutContext(), manifest)
		require.NoError(t, err)
		t.Cleanup(restore.Close)
		return restore
	}
	earlier := beginRestore()
	writeCheckpoint(target, directory, earlier.GetID())
	_, err = earlier.Finish(target.NewTimeoutContext())
	require.NoError(t, err)

	beginRestore()
	requireSuccess(t, target.Cluster, "restore", directory)
	requireCounter(target, "3")
}

func TestRestoreLoadsDisputedShardsOnlyOnRequest(t *testing.T) {
	t.Parallel()
	directory, _ := createCounterBackup(t)
	editManifest(t, directory, func(m *backup.Manifest) { m.Groups[0].DisputedShards = []uint32{0} })
	target := startCluster(t, 1, 1)
	requireFailure(t, "may hold wrong values in shards [0]", target.Cluster, "restore", directory)
	requireSuccess(t, target.Cluster, "restore", directory, "--allow-unverified")
	requireCounter(target, "3")
}
