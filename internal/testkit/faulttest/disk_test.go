package faulttest

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
)

func limitRecordRetention(file *config.Cluster) { file.RecordRetentionMiB = 1 }

func TestFullDisksAcknowledgeNothingAndServiceResumes(t *testing.T) {
	load := StartLoad(t, localcluster.Options{RegionCount: 3, GroupCount: 1})
	load.SetDiskFull(true, 2)
	load.WaitForTrades(0, 1)
	require.Contains(t, load.ReadLog(2), "no space left on device")

	load.SetDiskFull(true, 1)
	load.RequireNoCommit(0, 1, 2)
	load.SetDiskFull(true, 0)
	load.RequireNoCommit(0, 1, 2)

	// The majority that resumes includes the replica that is furthest behind.
	load.SetDiskFull(false, 1, 2)
	load.WaitForTrades(1, 2)
	load.SetDiskFull(false, 0)
	load.CheckInvariants()
}

func TestPowerLossWithFullDisksLosesNoCommit(t *testing.T) {
	load := StartLoad(t, localcluster.Options{RegionCount: 3, GroupCount: 1})
	load.SetDiskFull(true, 0, 1, 2)
	load.ApplyToNodes((*localcluster.Node).Crash, 0, 1, 2)
	load.ApplyToNodes((*localcluster.Node).Restart, 0, 1, 2)
	load.RequireNoAnswer(0)
	load.SetDiskFull(false, 0, 1, 2)
	load.CheckInvariants()
}

func TestFailedFsyncStopsNodeAndPeersRebuildIt(t *testing.T) {
	load := StartLoad(t, localcluster.Options{RegionCount: 3, GroupCount: 1})
	node := load.GetNode(0)
	log, err := node.ExpectExit(localclustertest.WaitTimeout, func() error { return node.SetSyncFailing(true) })
	require.NoError(t, err)
	require.Regexp(t, "sync .*input/output error", log)
	load.WaitForTrades(1, 2)
	require.NoError(t, node.SetSyncFailing(false))
	load.rebuildNode(0)
	load.CheckInvariants()
}

// rebuildNode starts a node of a group of three with an empty disk, and shows
// that it then forms a majority with one of its peers.
func (l *TradeLoad) rebuildNode(node topology.NodeID) {
	l.ApplyToNodes((*localcluster.Node).Destroy, node)
	l.ApplyToNodes((*localcluster.Node).Restart, node)
	l.RequireReady()
	l.ApplyToNodes((*localcluster.Node).Crash, (node+1)%3)
	l.WaitForTrades(int(node))
	l.ApplyToNodes((*localcluster.Node).Restart, (node+1)%3)
}

func TestCorruptFileStopsNodeAndPeersRebuildIt(t *testing.T) {
	for name, pattern := range map[string]string{"log": "log/*", "state": "store*/state/*.sst"} {
		t.Run(name, func(t *testing.T) {
			load := StartLoad(t, localcluster.Options{RegionCount: 3, GroupCount: 1})
			node := load.GetNode(2)
			require.NoError(t, node.Stop())
			paths, err := filepath.Glob(filepath.Join(node.GetDataDirectory(), pattern))
			require.NoError(t, err)
			require.NotEmpty(t, paths)
			for _, path := range paths {
				content, err := os.ReadFile(path)
				require.NoError(t, err)
				// Damage before the last record cannot be mistaken for a torn write.
				for offset := 40; offset < len(content)-100 && offset < 100_000; offset += 499 {
					content[offset] ^= 1
				}
				require.NoError(t, os.WriteFile(path, content, 0o600))
			}
			server := exec.CommandContext(load.NewTimeoutContext(), localclustertest.BuildBinary(t),
				"server", "--config", load.GetClusterFile(), "--node", node.GetName(), "--data-dir", node.GetDataDirectory())
			output, _ := server.CombinedOutput()
			require.Equal(t, 1, server.ProcessState.ExitCode(), "%s", output)
			require.Regexp(t, regexp.QuoteMeta(node.GetDataDirectory())+`\S+ is corrupt`, string(output))
			load.WaitForTrades(0, 1)
			load.rebuildNode(2)
			load.CheckInvariants()
		})
	}
}

func TestReplicaCatchesUpFromSnapshotAfterRecordsAreDeleted(t *testing.T) {
	load := StartLoad(t, localcluster.Options{RegionCount: 3, GroupCount: 1, Configure: limitRecordRetention})
	load.ApplyToNodes((*localcluster.Node).Crash, 2)
	const writtenBytes = 24 << 20
	load.OverwriteValues(writtenBytes)
	for peer := range topology.NodeID(2) {
		// Disk metrics are sampled periodically, and a sample from before the writes
		// is small too. The second new one is taken a whole period after them.
		for range 2 {
			previous := load.GetMetric(peer, "forestamp_disk_written_bytes_total")
			load.WaitUntil("a new sample", func() bool { return load.GetMetric(peer, "forestamp_disk_written_bytes_total") > previous })
		}
		load.WaitUntil("the deletion of records", func() bool {
			return load.GetMetric(peer, `forestamp_disk_usage_bytes{kind="records"}`) < writtenBytes/2
		})
	}
	load.ApplyToNodes((*localcluster.Node).Restart, 2)
	load.RequireReady()
	require.Positive(t, load.GetMetric(2, "forestamp_installed_snapshots_total"))

	// The installed snapshot is durable.
	load.ApplyToNodes((*localcluster.Node).Crash, 2)
	load.ApplyToNodes((*localcluster.Node).Restart, 2)
	load.CheckInvariants()
}

// The peers commit more than the memory budget while the disk is blocked, so a
// node that queued all of it would exceed the budget.
func TestBlockedFsyncKeepsMemoryWithinBudget(t *testing.T) {
	if testing.Short() {
		t.Skip("writes more than the memory budget")
	}
	load := StartIntensiveLoad(t, localcluster.Options{RegionCount: 3, GroupCount: 1, Configure: limitRecordRetention})
	node, budgetBytes := load.GetNode(2), load.GetConfig().MemoryBudgetMiB<<20
	require.NoError(t, node.SetDiskStalled(true))
	for range 20 {
		load.OverwriteValues(budgetBytes / 16)
		load.WaitForTrades(0, 1)
	}
	t.Logf("peak resident memory: %d MiB", node.GetUsage().PeakRSSBytes>>20)
	require.Less(t, node.GetUsage().PeakRSSBytes, int64(budgetBytes))
	require.NoError(t, node.SetDiskStalled(false))
	load.CheckInvariants()
}

// measureDirectorySize omits the space reserve, whose size depends only on that of the disk.
func measureDirectorySize(directory string) (byteCount int64) {
	// The server deletes files during the walk, so errors are ignored.
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && entry.Name() != "RESERVE" {
			if info, err := entry.Info(); err == nil {
				byteCount += info.Size()
			}
		}
		return nil
	})
	return byteCount
}

// Every written byte passes through the vote log and the slot records, while
// the live data stays at 2 MiB.
func TestDiskUseFollowsLiveData(t *testing.T) {
	load := StartLoad(t, localcluster.Options{RegionCount: 1, GroupCount: 1, Configure: limitRecordRetention})
	const writtenBytes = 256 << 20
	load.OverwriteValues(writtenBytes)
	load.WaitUntil("the release of disk space", func() bool { return measureDirectorySize(load.GetNode(0).GetDataDirectory()) < writtenBytes/4 })
	reserve, err := os.Stat(filepath.Join(load.GetNode(0).GetDataDirectory(), "RESERVE"))
	require.NoError(t, err)
	require.LessOrEqual(t, max(reserve.Size(), 512*reserve.Sys().(*syscall.Stat_t).Blocks), int64(33<<20), "the reserve exceeds its 32 MiB and their metadata")
	load.ApplyToNodes((*localcluster.Node).Crash, 0)
	load.ApplyToNodes((*localcluster.Node).Restart, 0)
	load.CheckInvariants()
}
