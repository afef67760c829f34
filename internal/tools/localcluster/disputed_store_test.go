package localcluster_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
)

func TestSnapshotReplacesADisputedStoreOnlyAfterItsScrubFileIsDeleted(t *testing.T) {
	cluster, corrupt := startWithBalance(t, 3)
	alterEntry(cluster, cluster.GetNode(1), corrupt)
	crashAndRestartNodes(cluster)
	cluster.RequireReady()
	require.NoError(t, cluster.GetNode(2).Destroy())
	waitForProblem(cluster, "differs among r0n0, r1n0, and no majority")
	rebuildWithoutNode0(cluster)

	correct, writer, writeCount := cluster.GetNode(0), cluster.ConnectClient(1), 0
	require.NoError(t, correct.Stop())
	stopSeconds := float64(time.Now().Unix() + 1)
	cluster.WaitUntil("the deletion of records", func() bool {
		const metric = "forestamp_records_start_timestamp_seconds"
		writeCount++
		cluster.RequireCommit(writer, client.NewTxn().Put(fmt.Sprint("item/", writeCount%64), generateValue(128<<10)))
		return min(cluster.GetMetric(1, metric), cluster.GetMetric(2, metric)) > stopSeconds
	})
	require.NoError(t, correct.Restart())
	cluster.WaitUntil("the refusal of the snapshot", func() bool {
		require.NotContains(t, cluster.ReadLog(0), "requesting snapshot")
		return strings.Contains(cluster.ReadLog(0), "may hold the only correct copy")
	})
	waitForProblem(cluster, "^node r0n0 is .*: it needs a snapshot, which may delete the only correct copy")
	waitForProblem(cluster, "differs among r0n0, r1n0, and no majority")
	cluster.RequireCommit(writer, client.NewTxn().Put("balance", []byte("100")))

	require.NoError(t, correct.Stop())
	require.NoError(t, os.Remove(filepath.Join(correct.GetDataDirectory(), "SCRUB")))
	require.NoError(t, correct.Restart())
	cluster.RequireReady()
	require.Positive(t, cluster.GetMetric(0, "forestamp_installed_snapshots_total"))
	requireBalance(cluster, 0)
}
