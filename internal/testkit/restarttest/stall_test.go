package restarttest

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

func (c testCluster) waitForStatus(expectedText string, prepare func()) (output string) {
	c.WaitUntil("a status with "+expectedText, func() bool {
		prepare()
		output, _ = c.runCommand(0, "status")
		return strings.Contains(output, expectedText)
	})
	return output
}

func TestStallOfOnlyTheStoreIsAProblemAndHoldsBackRestarts(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{RegionCount: 3, GroupCount: 1, DiskFaults: true})
	require.NoError(t, cluster.GetNode(2).StallSubdirectory(disk.StoreDirectoryName))
	output := cluster.waitForStatus("Problem: node r2n0 is store-stalled", func() {})
	require.NotRegexp(t, "r[01]n0 is store-stalled", output, "an idle store advances")
	require.EqualValues(t, 1, cluster.GetMetric(2, "forestamp_store_stalled"))
	cluster.waitForRefusal("r2n0 of group 0 is store-stalled", "r1n0")
	require.NoError(t, cluster.GetNode(2).SetDiskStalled(false))
	cluster.requireOutput(0, "is drained", "drain", "r1n0", "--wait=1m")
}

func TestSummaryNamesAGroupThatVotesButDoesNotExecute(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{RegionCount: 3, GroupCount: 2, DiskFaults: true})
	writer, keyCount := cluster.ConnectClient(0), 0
	for _, node := range cluster.GetNodes()[3:] {
		require.NoError(t, node.StallSubdirectory(disk.StoreDirectoryName))
	}
	cluster.waitForStatus("Commits are delayed or have stopped for the keys of group 1:", func() {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for ctx.Err() == nil {
			if keyCount++; cluster.GetLayout().GetKeyGroup(fmt.Sprint(keyCount)) == 1 {
				_, _ = writer.Commit(ctx, client.NewTxn().Put(fmt.Sprint(keyCount), make([]byte, 900<<10))) // These fill the store's buffers, and then fail.
			}
		}
	})
	for _, node := range cluster.GetNodes()[3:] {
		require.NoError(t, node.SetDiskStalled(false))
	}
	cluster.waitForStatus("Commits continue in every group", func() {})
}
