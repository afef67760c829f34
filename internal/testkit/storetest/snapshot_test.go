package storetest

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const balanceCount = 64

func getBalanceKey(account int) string { return fmt.Sprintf("{%d}/balance", account) }

// startWithWrongBalances starts one group without background comparisons, whose balances are 100. On node 1 the first wrongCount
// are 900, with valid checksums as after a fault in memory. The group has deleted records, so a rebuild copies a snapshot.
func startWithWrongBalances(t *testing.T, regionCount, wrongCount int) *localclustertest.Cluster {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: regionCount, GroupCount: 1, Configure: func(file *config.Cluster) {
		file.ShardCount, file.RecordRetentionMiB, file.ScrubRateMiB = 64, 1, 0
	}})
	writer, wrong := cluster.ConnectClient(0), &state.WriteBatch{}
	for account := range balanceCount {
		item := make([]byte, 128<<10)
		_, _ = rand.Read(item) // It never fails.
		result := cluster.RequireCommit(writer, client.NewTxn().Put(getBalanceKey(account), []byte("100")).Put(fmt.Sprintf("{%d}/item", account), item))
		if account < wrongCount {
			wrong.Entries = append(wrong.Entries, state.Entry{Key: getBalanceKey(account), Value: []byte("900"), Version: result.Versions[0].After})
		}
	}
	for id := range topology.NodeID(regionCount) {
		cluster.WaitUntil("the deletion of records", func() bool { return cluster.GetMetric(id, "forestamp_records_start_timestamp_seconds") > 0 })
	}
	require.NoError(t, cluster.CompareChecksums(cluster.NewTimeoutContext())) // Every replica has then flushed all writes.
	node := cluster.GetNode(1)
	require.NoError(t, node.Stop())
	opened, err := storage.Open(node.GetDataDirectory(), storage.Options{ShardCount: cluster.GetConfig().ShardCount})
	require.NoError(t, err)
	wrong.AppliedSlot = opened.Store.GetAppliedSlot()
	_, err = opened.Store.Apply(wrong)
	require.NoError(t, err)
	require.NoError(t, opened.Close())
	require.NoError(t, node.Restart())
	cluster.RequireReady()
	return cluster
}

// requireStoredBalances stops node, and reads its files.
func requireStoredBalances(cluster *localclustertest.Cluster, node *localcluster.Node) {
	require.NoError(cluster.T, node.Stop())
	opened, err := storage.Open(node.GetDataDirectory(), storage.Options{ShardCount: cluster.GetConfig().ShardCount})
	require.NoError(cluster.T, err)
	defer func() { require.NoError(cluster.T, opened.Close()) }()
	for account := range balanceCount {
		read := state.ReadBatch{Entries: []state.Entry{{Key: getBalanceKey(account)}}}
		require.NoError(cluster.T, opened.Store.Read(&read))
		require.Equal(cluster.T, "100", string(read.Entries[0].Value), "account %d", account)
	}
}

func replaceNode(cluster *localclustertest.Cluster, id topology.NodeID) *localcluster.Node {
	node := cluster.GetNode(id)
	require.NoError(cluster.T, node.Destroy())
	require.NoError(cluster.T, node.Restart())
	return node
}

func waitForLog(cluster *localclustertest.Cluster, id topology.NodeID, text string) {
	cluster.T.Helper()
	cluster.WaitUntil("the log record "+text, func() bool { return strings.Contains(cluster.ReadLog(id), text) })
}

func waitForProblem(cluster *localclustertest.Cluster, text string) {
	cluster.T.Helper()
	adminClient, err := admin.Dial(cluster.GetEndpoints(0)[0], cluster.GetClientTLSConfig())
	require.NoError(cluster.T, err)
	defer adminClient.Close()
	cluster.WaitUntil("the problem "+text, func() bool {
		status, _ := adminClient.GetClusterStatus(cluster.NewTimeoutContext(), &adminv1.GetClusterStatusRequest{})
		return slices.ContainsFunc(status.GetProblems(), func(problem string) bool { return strings.Contains(problem, text) })
	})
}

func TestRebuildCopiesNoRowThatOtherPeersContradict(t *testing.T) {
	cluster := startWithWrongBalances(t, 5, balanceCount)
	// If the wrong peer cuts late, the others complete the copy without it.
	for rebuildCount, mismatchCount := 0, 0.0; mismatchCount == 0; rebuildCount++ {
		require.Less(t, rebuildCount, 8, "no rebuild has found a mismatch")
		node := replaceNode(cluster, 4)
		cluster.RequireReady()
		require.Equal(t, 1.0, cluster.GetMetric(4, "forestamp_installed_snapshots_total"))
		require.Zero(t, cluster.GetMetric(4, "forestamp_unverified_snapshots_total"))
		mismatchCount = cluster.GetMetric(4, "forestamp_snapshot_mismatches_total")
		requireStoredBalances(cluster, node)
	}
}

func TestRebuildFromTwoPeersThatDifferEndsOnceTheKeyIsRewritten(t *testing.T) {
	cluster := startWithWrongBalances(t, 3, 1)
	node := replaceNode(cluster, 2)
	waitForProblem(cluster, `node r2n0 is rebuilding: it refuses a snapshot, because key "{0}/balance" differs among r0n0, r1n0`)
	require.Zero(t, cluster.GetMetric(2, "forestamp_installed_snapshots_total"))

	cluster.RequireCommit(cluster.ConnectClient(0), client.NewTxn().Put(getBalanceKey(0), []byte("100")))
	cluster.RequireReady()
	require.Equal(t, 1.0, cluster.GetMetric(2, "forestamp_installed_snapshots_total"))
	require.Zero(t, cluster.GetMetric(2, "forestamp_unverified_snapshots_total"))
	requireStoredBalances(cluster, node)
}

// The earlier contradiction delays the copy until the operator has chosen that peer.
func TestRebuildFromTheOnlyPeerEndsAndIsReportedAsUnverified(t *testing.T) {
	cluster := startWithWrongBalances(t, 3, 1)
	node := replaceNode(cluster, 2)
	waitForLog(cluster, 2, "differs among r0n0, r1n0")
	require.NoError(t, cluster.GetNode(1).Pause())
	waitForLog(cluster, 2, `"peers":["r0n0"]`)
	cluster.WaitUntil("a refusal of the remaining peer", func() bool {
		return strings.Count(cluster.ReadLog(2), "the snapshot is refused") > 1
	})
	require.Zero(t, cluster.GetMetric(2, "forestamp_installed_snapshots_total"))

	require.NoError(t, os.Remove(filepath.Join(node.GetDataDirectory(), "DISPUTE")))
	waitForLog(cluster, 2, "the installed snapshot is unverified")
	require.Equal(t, 1.0, cluster.GetMetric(2, "forestamp_unverified_snapshots_total"))
	require.NoError(t, cluster.GetNode(1).Resume())
	cluster.RequireReady()
	requireStoredBalances(cluster, node)
}
