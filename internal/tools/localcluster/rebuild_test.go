package localcluster_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

// The replica that resumes finds the decided slots in its sockets, but nobody has the reports for them.
// The copy takes about 18 s, in which execution must not overtake it.
func TestPausedReplicaInstallsASlowSnapshot(t *testing.T) {
	if testing.Short() {
		t.Skip("copies 70 MiB at the lowest rate")
	}
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 2, Configure: func(file *config.Cluster) {
		file.RecordRetentionSeconds, file.SnapshotRateMiB = 10, 1
	}})
	writer, layout := cluster.ConnectClient(0), cluster.GetConfig().GetLayout()
	newBatch := func(batch, valueBytes int) *client.Txn {
		transaction := client.NewTxn()
		for index := range 16 {
			transaction.Put(fmt.Sprint("item/", batch, "/", index), generateValue(valueBytes))
		}
		return transaction
	}
	commitOnce := func() {
		_, err := writer.Commit(cluster.NewTimeoutContext(), newBatch(-1, 10))
		require.NoError(t, err)
	}
	for batch := range 70 {
		cluster.RequireCommit(writer, newBatch(batch, 64<<10))
	}
	paused, crashed := layout.GetNode(2, 0), layout.GetNode(2, 1)
	require.NoError(t, cluster.GetNode(paused).Pause())
	require.NoError(t, cluster.GetNode(crashed).Crash())
	pauseSeconds := float64(getClusterStatus(cluster).Members[0].Status.ClusterTimeNs) / 1e9
	for index := range 2 * layout.GroupCount {
		cluster.WaitUntil("the deletion of records", func() bool {
			commitOnce()
			return cluster.GetMetric(layout.GetNode(index%2, index/2), "forestamp_records_start_timestamp_seconds") > pauseSeconds
		})
	}
	require.NoError(t, cluster.GetNode(paused).Resume())
	require.NoError(t, cluster.GetNode(crashed).Restart())
	cluster.WaitUntil("the end of a transfer", func() bool {
		commitOnce()
		return strings.Contains(cluster.ReadLog(paused), "snapshot transfer finished")
	})
	require.NotContains(t, cluster.ReadLog(paused), `"installed":false`)
	cluster.RequireReady()
	require.NoError(t, cluster.CompareChecksums(cluster.NewTimeoutContext()))
}
