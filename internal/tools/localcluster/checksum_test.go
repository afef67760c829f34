package localcluster_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
)

func TestChecksumOutlastsARestartResumesFromItsCheckpointAndNamesTheShard(t *testing.T) {
	const shardCount = 4
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 1, Configure: func(file *config.Cluster) {
		file.ShardCount, file.ScrubRateMiB = shardCount, 0
	}})
	// The pacing of a shard's 4 MiB outlasts a step, so each step covers one shard.
	writer, layout := cluster.ConnectClient(0), topology.Layout{ShardCount: shardCount}
	var corrupt state.Entry
	for index, rowCounts := 0, [shardCount]int{}; rowCounts != [shardCount]int{8, 8, 8, 8}; index++ {
		if key := fmt.Sprint("item/", index); rowCounts[layout.GetShard(key)] < 8 {
			rowCounts[layout.GetShard(key)]++
			version := putValue(cluster, writer, key, generateValue(512<<10))
			if layout.GetShard(key) == 1 {
				corrupt = state.Entry{Key: key, Value: []byte("altered"), Version: version}
			}
		}
	}
	waitForIndependentRows(cluster, corrupt.Version)
	alterEntry(cluster, cluster.GetNode(1), corrupt)
	cluster.RequireReady()

	status := getClusterStatus(cluster)
	nodes, err := admin.DialCluster(status.ClusterId, status.Members, nil)
	require.NoError(t, err)
	defer nodes.Close()
	report, errInterrupted := new(admin.ChecksumReport), errors.New("interrupted")
	err = nodes.ContinueChecksums(cluster.NewTimeoutContext(), report, admin.ChecksumOptions{StepDuration: time.Millisecond, FinishStep: func() error {
		if report.StepCount == 2 {
			return errInterrupted
		}
		return errors.Join(cluster.GetNode(2).Stop(), cluster.GetNode(2).Restart())
	}})
	require.ErrorIs(t, err, errInterrupted)
	require.Equal(t, []admin.GroupChecksum{{NextShard: 2, DifferingShards: []int{1}}}, report.Groups)

	path := filepath.Join(t.TempDir(), "checkpoint")
	runChecksum := func(checkpoint map[string]any) string {
		data, err := json.Marshal(checkpoint)
		require.NoError(t, errors.Join(err, os.WriteFile(path, data, 0o600)))
		output, err := runCommand(cluster, 0, "checksum", "--json", "--checkpoint", path)
		require.Error(t, err)
		return output
	}
	require.Contains(t, runChecksum(map[string]any{"cluster_id": status.ClusterId}), "is not a checkpoint of this command")
	require.Contains(t, runChecksum(map[string]any{"cluster_id": "other", "checksum_report": report}), `is of cluster "other"`)
	output := runChecksum(map[string]any{"cluster_id": status.ClusterId, "checksum_report": report})
	require.Contains(t, output, `"step_count":3`)
	require.Contains(t, output, "group 0 differs in shards 1\n")
	require.Regexp(t, `node r1n0: \w{16} \(a majority contradicts it`, output)
	require.NoFileExists(t, path)
}

// The background pass needs over 10 minutes to reach the shard.
func TestReplicaThatChecksumContradictsIsQuarantined(t *testing.T) {
	layout := topology.Layout{ShardCount: 12_000}
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 1, Configure: func(file *config.Cluster) {
		file.ShardCount = layout.ShardCount
	}})
	corrupt := state.Entry{Key: "balance", Value: []byte("900")}
	for index := 0; layout.GetShard(corrupt.Key) < 11_000; index++ {
		corrupt.Key = fmt.Sprint("balance/", index)
	}
	corrupt.Version = putValue(cluster, cluster.ConnectClient(0), corrupt.Key, []byte("100"))
	waitForIndependentRows(cluster, corrupt.Version)
	alterEntry(cluster, cluster.GetNode(1), corrupt)
	cluster.RequireReady()

	output, err := runCommand(cluster, 0, "checksum")
	require.Error(t, err)
	require.Regexp(t, `node r1n0: \w{16} \(a majority contradicts it`, output)
	waitForState(cluster, 1, admin.StateQuarantined)
}
