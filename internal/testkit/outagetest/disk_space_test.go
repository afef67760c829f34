package outagetest

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/testkit/faulttest"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/backup"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
)

const smallDiskMiB = 96

// putUntil puts incompressible values of valueBytes to the keys of getKey until isFinished
// accepts the error of a put, and returns the number of keys that it used.
func putUntil(l *faulttest.TradeLoad, valueBytes int, getKey func(index int) string, isFinished func(error) bool) (putCount int) {
	l.T.Helper()
	source := rand.NewChaCha8([32]byte{})
	l.WaitUntil("full disks", func() bool {
		for range 16 {
			value := make([]byte, valueBytes)
			_, _ = source.Read(value)
			if _, err := l.CommitUnrecorded(0, client.NewTxn().Put(getKey(putCount), value)); err != nil {
				return isFinished(err)
			}
			putCount++
		}
		return false
	})
	return putCount + 1
}

func countFullDisks(l *faulttest.TradeLoad, nodes []topology.NodeID) (fullCount int) {
	for _, node := range nodes {
		fullCount += int(l.GetMetric(node, "forestamp_disk_full"))
	}
	return fullCount
}

// While a group is down, the others keep all records. The unresolved transfers also keep
// their own durable slots from passing those records.
func TestDisksFilledDuringGroupOutageAreFreed(t *testing.T) {
	for name, hasNoFreeBlock := range map[string]bool{"writes refused": false, "no free block": true} {
		t.Run(name, func(t *testing.T) {
			load := faulttest.StartLoad(t, localcluster.Options{RegionCount: 3, GroupCount: 2, DiskMiB: smallDiskMiB,
				Configure: func(cluster *config.Cluster) { cluster.RequestWindowSeconds = 3600 }})
			transfers, replicas := interruptTransfers(load, 0, 1), load.ListReplicas(0, 3)
			getKey := func(index int) string { return load.FindKey(fmt.Sprint("bulk", index%4), 0) }
			putUntil(load, 256<<10, getKey, func(error) bool { return countFullDisks(load, replicas) >= 2 })
			for restartCount := 0; hasNoFreeBlock && restartCount < 2; restartCount++ {
				for _, node := range replicas {
					require.NoError(t, load.GetNode(node).FillDisk())
				}
				for _, node := range replicas {
					load.WaitUntil("a blocked write", func() bool {
						// The node may have freed some space since.
						time.Sleep(time.Second)
						require.NoError(t, load.GetNode(node).FillDisk())
						log := load.ReadLog(node)
						return strings.LastIndex(log, "writes are blocked") > strings.LastIndex(log, "server stopped")
					})
				}
				load.ApplyToNodes((*localcluster.Node).Stop, replicas...)
				load.ApplyToNodes((*localcluster.Node).Restart, replicas...)
				for _, node := range replicas {
					waitForHTTPListener(load, node)
					statusCode, _ := load.GetPage(node, nil, "/healthz")
					require.Equal(t, http.StatusOK, statusCode)
					load.WaitUntil("state disk-full", func() bool {
						_, state := load.GetPage(node, nil, "/readyz")
						return strings.Contains(state, "disk-full")
					})
				}
			}

			load.ApplyToNodes((*localcluster.Node).Restart, load.ListReplicas(1, 2)...)
			load.WaitUntil("free space on all disks", func() bool { return countFullDisks(load, replicas) == 0 })
			for _, transfer := range transfers {
				require.NotNil(t, load.RetryUnrecorded(1, transfer))
				result := load.RetryUnrecorded(2, client.NewTxn().Get(transfer.Operations[0].Key).Get(transfer.Operations[1].Key))
				require.NotNil(t, result)
				require.Equal(t, []string{"1", "1"}, []string{string(result.Operations[0].Value), string(result.Operations[1].Value)})
			}
			load.CheckInvariants()
		})
	}
}

func waitForHTTPListener(l *faulttest.TradeLoad, node topology.NodeID) {
	l.T.Helper()
	l.WaitUntil("the HTTP listener", func() bool {
		connection, err := new(net.Dialer).DialContext(l.T.Context(), "tcp", l.GetConfig().Nodes[node].HTTPAddress)
		return err == nil && connection.Close() == nil
	})
}

func TestDisksFilledWithLiveDataAcceptReadsAndDeletions(t *testing.T) {
	const valueBytes = 256 << 10
	load := faulttest.StartLoad(t, localcluster.Options{RegionCount: 3, GroupCount: 1, DiskMiB: smallDiskMiB})
	getKey := func(index int) string { return fmt.Sprint("bulk/", index) }
	// The first refusals end when the nodes have flushed and have deleted their records.
	lastIndex, lastCommitAt := 0, time.Now()
	putCount := putUntil(load, valueBytes, func(index int) string {
		if index != lastIndex {
			lastIndex, lastCommitAt = index, time.Now()
		}
		return getKey(index)
	}, func(err error) bool {
		return strings.Contains(err.Error(), "nearly full") && time.Since(lastCommitAt) > 6*time.Second &&
			load.GetMetric(0, "forestamp_disk_available_bytes") < load.GetMetric(0, "forestamp_disk_size_bytes")/3
	})
	result := load.RetryUnrecorded(1, client.NewTxn().Get(getKey(0)))
	require.NotNil(t, result)
	require.Len(t, result.Operations[0].Value, valueBytes)
	requireSlowBackup(load, putCount-1)

	deletion := client.NewTxn()
	for index := range putCount {
		deletion.Delete(getKey(index))
	}
	require.NotNil(t, load.RetryUnrecorded(2, deletion))
	for node := range topology.NodeID(3) {
		load.WaitUntil("the release of disk space", func() bool { return load.GetMetric(node, "forestamp_disk_available_bytes") > smallDiskMiB<<20/2 })
	}
	load.CheckInvariants()
}

// requireSlowBackup limits the rate, so that the backup lasts for several of the replicas' lease checks.
func requireSlowBackup(l *faulttest.TradeLoad, minRowCount int) {
	l.T.Helper()
	binary, directory := localclustertest.BuildBinary(l.T), l.T.TempDir()
	output, err := exec.CommandContext(l.NewTimeoutContext(), binary,
		"backup", directory, "--rate-mib-per-s", "12", "--endpoint", l.GetEndpoints(0)[0]).CombinedOutput()
	require.NoError(l.T, err, string(output))
	manifest, err := backup.ReadManifest(l.T.Context(), directory)
	require.NoError(l.T, err)
	rowCount, _ := manifest.GetTotals()
	require.GreaterOrEqual(l.T, rowCount, int64(minRowCount))
}
