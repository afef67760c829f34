package outagetest

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/testkit/faulttest"
	"github.com/forestamp/forestamp/internal/testkit/localcluster"
	"github.com/forestamp/forestamp/internal/testkit/localcluster/localclustertest"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	itemCount      = 54 // Of 1 MiB each, on disks of smallDiskMiB.
	outdatedNode   = topology.NodeID(2)
	discardMessage = "deleting the outdated store"
)

func generateItem(index int) []byte {
	value := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(value)
	return value
}

// startWithOutdatedReplica returns a group whose stores take over half of their disks, and in
// which outdatedNode is down and needs a snapshot.
func startWithOutdatedReplica(t *testing.T) *faulttest.TradeLoad {
	load := faulttest.StartLoad(t, localcluster.Options{RegionCount: 3, GroupCount: 1, DiskMiB: smallDiskMiB, Configure: func(file *config.Cluster) {
		file.RecordRetentionSeconds, file.RecordRetentionMiB, file.SnapshotRateMiB = 10, 1, 3
	}})
	for index := range itemCount {
		require.NotNil(t, load.RetryUnrecorded(0, client.NewTxn().Put(fmt.Sprint("item/", index), generateItem(index))))
	}
	load.WaitUntil("the flush of the items", func() bool {
		return load.GetMetric(outdatedNode, `forestamp_disk_usage_bytes{kind="state"}`) >= itemCount<<20
	})
	load.ApplyToNodes((*localcluster.Node).Crash, outdatedNode)
	crashSeconds := float64(time.Now().Unix() + 1)
	for peer := range outdatedNode {
		load.WaitUntil("the deletion of records", func() bool { return load.GetMetric(peer, "forestamp_records_start_timestamp_seconds") > crashSeconds })
	}
	return load
}

func TestSnapshotReplacesAStoreOfOverHalfTheDiskThroughAPowerLoss(t *testing.T) {
	load := startWithOutdatedReplica(t)
	load.ApplyToNodes((*localcluster.Node).Restart, outdatedNode)
	load.WaitUntil("a copy without the store", func() bool {
		_, log, _ := strings.Cut(load.ReadLog(outdatedNode), discardMessage)
		return strings.Contains(log, "requesting snapshot")
	})
	load.WaitForTrades(0, 1)
	load.ApplyToNodes((*localcluster.Node).Crash, 0, 1, 2)
	load.ApplyToNodes((*localcluster.Node).Restart, 0, 1, 2)
	load.CheckInvariants()
	require.Positive(t, load.GetMetric(outdatedNode, "forestamp_installed_snapshots_total"))
	for index := range itemCount {
		result := load.RetryUnrecorded(2, client.NewTxn().Get(fmt.Sprint("item/", index)))
		require.NotNil(t, result)
		require.Equal(t, generateItem(index), result.Operations[0].Value)
	}
}

func TestReplicaReportsASnapshotThatDoesNotFitUntilKeysAreDeleted(t *testing.T) {
	load := startWithOutdatedReplica(t)
	require.NoError(t, os.WriteFile(filepath.Join(load.GetNode(outdatedNode).GetDataDirectory(), "filler"), make([]byte, 28<<20), 0o600))
	load.ApplyToNodes((*localcluster.Node).Restart, outdatedNode)
	problem := regexp.MustCompile(`node r2n0 is rebuilding( and disk-full)?: it needs \d+ MiB more disk space for a snapshot of 5\d MiB`)
	load.WaitUntil("the report of the missing space", func() bool {
		output, _ := exec.CommandContext(load.NewTimeoutContext(), localclustertest.BuildBinary(t), "status", "--endpoint", load.GetEndpoints(2)[0]).CombinedOutput()
		return problem.Match(output)
	})
	require.NotContains(t, load.ReadLog(outdatedNode), discardMessage)
	load.WaitForTrades(0, 1)

	deletion := client.NewTxn()
	for index := range itemCount / 2 {
		deletion.Delete(fmt.Sprint("item/", index))
	}
	require.NotNil(t, load.RetryUnrecorded(0, deletion))
	load.CheckInvariants()
}

// Its peers have space, so no write is refused. It cannot apply the deletions before the items that precede them.
func TestReplicaThatHasFilledItsDiskRecoversOnceKeysAreDeleted(t *testing.T) {
	load := faulttest.StartLoad(t, localcluster.Options{RegionCount: 3, GroupCount: 1, DiskMiB: smallDiskMiB})
	load.ApplyToNodes((*localcluster.Node).Crash, outdatedNode)
	require.NoError(t, os.WriteFile(filepath.Join(load.GetNode(outdatedNode).GetDataDirectory(), "filler"), make([]byte, 48<<20), 0o600))
	load.ApplyToNodes((*localcluster.Node).Restart, outdatedNode)
	load.RequireReady()
	deletion := client.NewTxn()
	for index := range itemCount {
		require.NotNil(t, load.RetryUnrecorded(0, client.NewTxn().Put(fmt.Sprint("item/", index), generateItem(index))))
		deletion.Delete(fmt.Sprint("item/", index))
	}
	load.WaitUntil("a full disk", func() bool { return load.GetMetric(outdatedNode, "forestamp_disk_available_bytes") < 1<<20 })
	require.Never(t, func() bool { return strings.Contains(load.ReadLog(outdatedNode), discardMessage) }, 15*time.Second, time.Second)

	require.NotNil(t, load.RetryUnrecorded(0, deletion))
	load.CheckInvariants()
	require.Contains(t, load.ReadLog(outdatedNode), discardMessage)
}
