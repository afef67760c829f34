package localcluster_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

func TestFiveRegionsCommitTransfersAcrossGroups(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 5, GroupCount: 2})
	load := startLoad(cluster, 128)
	load.finishLoad()
	load.requireNoErrors()
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 2, TLS: true})
	load := startLoad(cluster, 128)
	for _, node := range cluster.GetNodes() {
		require.NoError(t, node.Stop())
		load.waitForProgress()
		require.NoError(t, node.Restart())
		cluster.RequireReady()
	}
	load.finishLoad()
	load.requireNoErrors()
}

// The replacement has an empty disk and new addresses, and its peers have
// deleted their oldest slot records, so it needs a snapshot.
func TestReplacementMachineRebuildsFromSnapshot(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{
		RegionCount: 3, GroupCount: 2, Configure: func(file *config.Cluster) { file.RecordRetentionMiB = 1 },
	})
	load := startLoad(cluster, 16<<10)
	cluster.WaitUntil("records over the budget", func() bool {
		return cluster.GetMetric(0, `forestamp_disk_usage_bytes{kind="records"}`) > 2<<20
	})
	// The first flush tells every node that the records are not needed; the second deletes them.
	for range 2 {
		slot := getClusterStatus(cluster).Members[0].Status.GetDecidedSlot()
		cluster.WaitUntil("a flush on every node", func() bool {
			return !slices.ContainsFunc(getClusterStatus(cluster).Members, func(member *adminv1.Member) bool {
				return member.Status.GetDurableSlot() <= slot
			})
		})
	}
	require.NoError(t, cluster.GetNode(2).Destroy())
	load.waitForProgress()
	require.NoError(t, cluster.ChangeAddresses(2))
	require.NoError(t, cluster.GetNode(2).Restart())
	cluster.RequireReady()
	require.Positive(t, cluster.GetMetric(2, "forestamp_installed_snapshots_total"))

	// Group 0 now has a majority only with the replacement.
	require.NoError(t, cluster.GetNode(0).Stop())
	load.waitForProgress()
	require.NoError(t, cluster.GetNode(0).Restart())
	load.finishLoad()
	load.requireNoErrors()
}

func TestNodeKeepsItsDataAtNewAddresses(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 2})
	load := startLoad(cluster, 128)
	require.NoError(t, cluster.GetNode(4).Stop())
	require.NoError(t, cluster.ChangeAddresses(4))
	require.NoError(t, cluster.GetNode(4).Restart())
	cluster.RequireReady()
	cluster.WaitUntil("links to the new address", func() bool { return len(getClusterStatus(cluster).Problems) == 0 })
	load.finishLoad()
	load.requireNoErrors()
	require.Contains(t, cluster.ReadLog(0), `"peer_address":"`+cluster.GetConfig().Nodes[4].PeerAddress)
}
