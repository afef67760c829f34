package storetest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

// stopAsEarlierRelease stops all nodes, and removes what releases before store format 4 did not write.
func stopAsEarlierRelease(t *testing.T, cluster *localcluster.Cluster) {
	for _, node := range cluster.GetNodes() {
		require.NoError(t, node.Stop())
		for _, pattern := range []string{"INVENTORY", "store/0-directory-*", "store/*/0-directory-*"} {
			paths, err := filepath.Glob(filepath.Join(node.GetDataDirectory(), pattern))
			require.NoError(t, err)
			require.NotEmpty(t, paths)
			for _, path := range paths {
				require.NoError(t, os.Remove(path))
			}
		}
	}
}

func writeBalance(cluster *localclustertest.Cluster, value string) {
	cluster.RequireReady()
	cluster.RequireCommit(cluster.ConnectClient(0), client.NewTxn().Put("balance", []byte(value)))
	require.NoError(cluster.T, cluster.CompareChecksums(cluster.NewTimeoutContext())) // Every replica has then flushed it.
}

func TestUnmarkedStoreOfAnotherClusterIsNeverServed(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 5, GroupCount: 1})
	writeBalance(cluster, "100")
	stopAsEarlierRelease(t, cluster.Cluster)
	other := &localclustertest.Cluster{Cluster: localclustertest.Start(t, localcluster.Options{RegionCount: 1, GroupCount: 1}), T: t}
	writeBalance(other, "900")
	stopAsEarlierRelease(t, other.Cluster)
	node := cluster.GetNode(1)
	store := filepath.Join(node.GetDataDirectory(), "store")
	require.NoError(t, os.RemoveAll(store))
	require.NoError(t, os.CopyFS(store, os.DirFS(filepath.Join(other.GetNode(0).GetDataDirectory(), "store"))))

	requireBalance := func(region int) {
		require.Equal(t, "100", string(cluster.RequireCommit(cluster.ConnectClient(region), client.NewTxn().Get("balance")).Operations[0].Value))
	}
	for _, node := range cluster.GetNodes() {
		require.NoError(t, node.Restart())
	}
	for range 2 { // The markers that the first start writes confirm nothing.
		requireBalance(0)
		waitForProblem(cluster, "node r1n0 is rebuilding: its store has nothing in common with that of r0n0, r2n0, r3n0, r4n0")
		require.Zero(t, cluster.GetMetric(1, "forestamp_voting"))
		require.NoError(t, node.Crash())
		require.NoError(t, node.Restart())
	}
	replaceNode(cluster, 1)
	cluster.RequireReady()
	requireBalance(1)
	require.NoError(t, cluster.CompareChecksums(cluster.NewTimeoutContext()))
}

// The nodes stop at different slots, and none can advance before all three vote.
func TestUnmarkedEmptyStoresConfirmEachOther(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 1})
	require.NoError(t, cluster.CompareChecksums(cluster.NewTimeoutContext()))
	stopAsEarlierRelease(t, cluster.Cluster)
	for _, node := range cluster.GetNodes() {
		require.NoError(t, node.Restart())
	}
	writeBalance(cluster, "100")
	require.Contains(t, cluster.ReadLog(0), "the store of an earlier release is accepted")
}
