package outagetest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/testkit/faulttest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	sourceNode, absentNode = topology.NodeID(0), topology.NodeID(1)
	recordLogDiskMiB       = 128
)

// startCopyInBareMajority returns a group with storedMiB of items, whose absentNode is down. Its outdatedNode, after stop,
// logs records beside a snapshot copy that is stalled until SetDiskStalled(false).
func startCopyInBareMajority(t *testing.T, storedMiB int, stop func(*localcluster.Node) error) *faulttest.TradeLoad {
	load := faulttest.StartLoad(t, localcluster.Options{RegionCount: 3, GroupCount: 1, DiskMiB: recordLogDiskMiB, Configure: func(file *config.Cluster) {
		file.RecordRetentionSeconds, file.RecordRetentionMiB = 10, 1
	}})
	for index := range storedMiB {
		require.NotNil(t, load.RetryUnrecorded(0, client.NewTxn().Put(fmt.Sprint("item/", index), generateItem(index))))
	}
	stopUntilOutdated(load, stop)
	require.NoError(t, load.GetNode(outdatedNode).StallSubdirectory(disk.IncomingDirectoryName))
	load.ApplyToNodes((*localcluster.Node).Restart, outdatedNode)
	load.WaitUntil("the start of the copy", func() bool { return strings.Contains(load.ReadLog(sourceNode), "serving snapshot") })
	// It votes only once it is needed, and only if it has heard both peers before, which no metric shows.
	load.WaitUntil("the votes of the copying replica", func() bool {
		load.ApplyToNodes((*localcluster.Node).Resume, absentNode)
		load.WaitForTrades(0, 1)
		load.ApplyToNodes((*localcluster.Node).Pause, absentNode)
		for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			if load.GetMetric(outdatedNode, "forestamp_voting") > 0 {
				return true
			}
		}
		return false
	})
	load.ApplyToNodes((*localcluster.Node).Crash, absentNode)
	load.WaitUntil("logged records", func() bool { return getLoggedChunkCount(load) > 0 })
	return load
}

func getLoggedChunkCount(load *faulttest.TradeLoad) float64 {
	return load.GetMetric(outdatedNode, `forestamp_protocol_events_total{event="record_chunks_logged"}`)
}

// growLogUntilRefusal overwrites one item until the group refuses that for lack of space.
func growLogUntilRefusal(load *faulttest.TradeLoad) {
	index := 0
	load.WaitUntil("a refusal for lack of space", func() bool {
		index++
		_, err := load.CommitUnrecorded(0, client.NewTxn().Put("item/0", generateItem(index)[:300<<10]))
		return err != nil && strings.Contains(err.Error(), "nearly full")
	})
}

func TestCommitsDuringASnapshotSurviveInTheVoteLog(t *testing.T) {
	load := startCopyInBareMajority(t, 0, (*localcluster.Node).Crash)
	for range 3 {
		chunkCount := getLoggedChunkCount(load)
		load.WaitForTrades(0)
		load.WaitUntil("further logged records", func() bool { return getLoggedChunkCount(load) > chunkCount })
	}
	require.Zero(t, load.GetMetric(outdatedNode, "forestamp_installed_snapshots_total"))
	load.ApplyToNodes((*localcluster.Node).Destroy, sourceNode)
	load.ApplyToNodes((*localcluster.Node).Crash, outdatedNode)
	require.NoError(t, load.GetNode(outdatedNode).SetDiskStalled(false))
	load.ApplyToNodes((*localcluster.Node).Restart, sourceNode, absentNode, outdatedNode)
	load.ApplyToNodes((*localcluster.Node).Attest, sourceNode)
	load.CheckInvariants()
}

func TestVoteLogLeavesTheSpaceThatTheSnapshotNeeds(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for the retention of records, and then fills half a disk")
	}
	load := startCopyInBareMajority(t, 8, (*localcluster.Node).Destroy)
	growLogUntilRefusal(load)
	require.NoError(t, load.GetNode(outdatedNode).SetDiskStalled(false))
	load.WaitUntil("the installation", func() bool { return load.GetMetric(outdatedNode, "forestamp_installed_snapshots_total") > 0 })
	load.WaitForTrades(0, 2)
	load.ApplyToNodes((*localcluster.Node).Restart, absentNode)
	load.CheckInvariants()
}
