package outagetest

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/testkit/faulttest"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/faultfs"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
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

// startWithLargeStores returns a group whose stores take over half of their disks.
func startWithLargeStores(t *testing.T, changes ...func(*config.Cluster)) *faulttest.TradeLoad {
	load := faulttest.StartLoad(t, localcluster.Options{RegionCount: 3, GroupCount: 1, DiskMiB: smallDiskMiB, Configure: func(file *config.Cluster) {
		file.RecordRetentionSeconds, file.RecordRetentionMiB, file.SnapshotRateMiB = 10, 1, 3
		for _, change := range changes {
			change(file)
		}
	}})
	for index := range itemCount {
		require.NotNil(t, load.RetryUnrecorded(0, client.NewTxn().Put(fmt.Sprint("item/", index), generateItem(index))))
	}
	load.WaitUntil("the flush of the items", func() bool {
		return load.GetMetric(outdatedNode, `forestamp_disk_usage_bytes{kind="state"}`) >= itemCount<<20
	})
	return load
}

// restartBesideFiller starts outdatedNode after another program has taken fillerMiB of its disk, or all free space if that is less.
// The space is measured because the filler bypasses the emulated limit. A snapshot then lacks about 10 MiB.
func restartBesideFiller(load *faulttest.TradeLoad) {
	const fillerMiB = 28
	directory := load.GetNode(outdatedNode).GetDataDirectory()
	disk, err := faultfs.NewLimited(vfs.Default, directory, smallDiskMiB<<20)
	require.NoError(load.T, err)
	usage, err := disk.GetDiskUsage(directory)
	require.NoError(load.T, err)
	fillerBytes := min(int(usage.AvailBytes), fillerMiB<<20)
	require.NoError(load.T, os.WriteFile(filepath.Join(directory, "filler"), make([]byte, fillerBytes), 0o600))
	load.ApplyToNodes((*localcluster.Node).Restart, outdatedNode)
}

func deleteItems(t *testing.T, load *faulttest.TradeLoad, count int) {
	deletion := client.NewTxn()
	for index := range count {
		deletion.Delete(fmt.Sprint("item/", index))
	}
	require.NotNil(t, load.RetryUnrecorded(0, deletion))
}

// startWithOutdatedReplica is startWithLargeStores, but outdatedNode is down and needs a snapshot.
func startWithOutdatedReplica(t *testing.T) *faulttest.TradeLoad {
	load := startWithLargeStores(t)
	stopUntilOutdated(load, (*localcluster.Node).Crash)
	return load
}

func stopUntilOutdated(load *faulttest.TradeLoad, stop func(*localcluster.Node) error) {
	load.ApplyToNodes(stop, outdatedNode)
	crashSeconds := float64(time.Now().Unix() + 1)
	for peer := range outdatedNode {
		load.WaitUntil("the deletion of records", func() bool { return load.GetMetric(peer, "forestamp_records_start_timestamp_seconds") > crashSeconds })
	}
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
	restartBesideFiller(load)
	problem := regexp.MustCompile(`node r2n0 is rebuilding( and disk-full)?: it needs \d+ MiB more disk space for a snapshot of 5\d MiB`)
	load.WaitUntil("the report of the missing space", func() bool {
		output, _ := exec.CommandContext(load.NewTimeoutContext(), localclustertest.BuildBinary(t), "status", "--endpoint", load.GetEndpoints(2)[0]).CombinedOutput()
		return problem.Match(output)
	})
	require.NotContains(t, load.ReadLog(outdatedNode), discardMessage)
	load.WaitForTrades(0, 1)

	deleteItems(t, load, itemCount/2)
	load.CheckInvariants()
}

func TestRunningReplicaWithoutAFreeBlockResumesAfterKeysAreDeleted(t *testing.T) {
	load := startWithLargeStores(t)
	fillSeconds := float64(time.Now().Unix() + 5)
	for peer := range outdatedNode {
		load.WaitUntil("the deletion of records", func() bool {
			require.NoError(t, load.GetNode(outdatedNode).FillDisk()) // The other program also takes the space that the node frees.
			return load.GetMetric(peer, "forestamp_records_start_timestamp_seconds") > fillSeconds
		})
	}
	deleteItems(t, load, itemCount*3/4)
	load.WaitUntil("the installation of a snapshot", func() bool { return load.GetMetric(outdatedNode, "forestamp_installed_snapshots_total") > 0 })
	require.Contains(t, load.ReadLog(outdatedNode), discardMessage)
	load.CheckInvariants()
}

func TestReplicaThatWaitsForTheSpaceForASnapshotErasesDeletedValues(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for much of the minimum erasure bound")
	}
	t.Parallel()
	t.Run("after an outage", func(t *testing.T) {
		checkErasureWithoutSpace(t, func(load *faulttest.TradeLoad) {
			stopUntilOutdated(load, (*localcluster.Node).Stop)
			restartBesideFiller(load)
		})
	})
	t.Run("with a blocked store", func(t *testing.T) {
		checkErasureWithoutSpace(t, func(load *faulttest.TradeLoad) {
			// The node frees its log and records, and could erase the value with that space. A fill after the deletion of the store would take the space for the snapshot.
			load.WaitUntil("the deletion of the store", func() bool {
				time.Sleep(100 * time.Millisecond)
				if strings.Contains(load.ReadLog(outdatedNode), discardMessage) {
					return true
				}
				require.NoError(t, load.GetNode(outdatedNode).FillDisk())
				return false
			})
		})
	})
}

// checkFilesContain reports whether a file below directory whose path ends with suffix holds either half of the 64 bytes of secret.
func checkFilesContain(directory, suffix string, secret []byte) (isFound bool) {
	// The server deletes files during the walk, so errors are ignored.
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		if strings.HasSuffix(path, suffix) && !strings.Contains(filepath.Base(path), "filler") {
			data, _ := os.ReadFile(path)
			isFound = isFound || bytes.Contains(data, secret[:32]) || bytes.Contains(data, secret[32:])
		}
		return nil
	})
	return isFound
}

// checkErasureWithoutSpace requires that outdatedNode erases a value although takeSpace leaves it no room for a snapshot.
func checkErasureWithoutSpace(t *testing.T, takeSpace func(*faulttest.TradeLoad)) {
	load := startWithLargeStores(t, func(file *config.Cluster) { file.RequestWindowSeconds, file.ErasureBoundSeconds = 30, 120 })
	directory, secret := load.GetNode(outdatedNode).GetDataDirectory(), generateItem(itemCount)[:64]
	require.NotNil(t, load.RetryUnrecorded(2, client.NewTxn().Put("secret", secret)))
	require.NotNil(t, load.RetryUnrecorded(2, client.NewTxn().Delete("secret")))
	// The two other replicas suffice for a commit, so the node may sync its copy later.
	load.WaitUntil("the write of the value", func() bool { return checkFilesContain(directory, "", secret) })
	takeSpace(load)
	for _, suffix := range []string{".rec", ".log", ""} {
		load.WaitUntil("the erasure of the files *"+suffix, func() bool { return !checkFilesContain(directory, suffix, secret) })
	}
	require.Contains(t, load.ReadLog(outdatedNode), "it cannot erase deleted values")
	require.Zero(t, load.GetMetric(outdatedNode, "forestamp_installed_snapshots_total"))

	deleteItems(t, load, itemCount/2)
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
