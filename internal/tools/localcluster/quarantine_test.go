package localcluster_test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// alterEntry restarts node with entry in its store, with valid block checksums as after a fault in memory.
func alterEntry(cluster *localclustertest.Cluster, node *localcluster.Node, entry state.Entry) {
	t := cluster.T
	require.NoError(t, node.Stop())
	disk, err := storage.Open(node.GetDataDirectory(), storage.Options{ShardCount: cluster.GetConfig().ShardCount})
	require.NoError(t, err)
	_, err = disk.Store.Apply(&state.WriteBatch{AppliedSlot: disk.Store.GetAppliedSlot(), Entries: []state.Entry{entry}})
	require.NoError(t, err)
	require.NoError(t, disk.Close())
	require.NoError(t, node.Restart())
}

func dialNode(cluster *localclustertest.Cluster, id topology.NodeID) *admin.Client {
	adminClient, err := admin.Dial(cluster.GetConfig().Nodes[id].ClientAddress, cluster.GetClientTLSConfig())
	require.NoError(cluster.T, err)
	cluster.T.Cleanup(adminClient.Close)
	return adminClient
}

func waitForState(cluster *localclustertest.Cluster, id topology.NodeID, expected string) {
	cluster.T.Helper()
	adminClient, ctx := dialNode(cluster, id), cluster.NewTimeoutContext()
	cluster.WaitUntil("the state "+expected, func() bool {
		status, _ := adminClient.GetNodeStatus(ctx, &adminv1.GetNodeStatusRequest{})
		return admin.GetState(status) == expected
	})
}

// waitForIndependentRows waits until every replica has flushed all writes so far, and counts toward a majority for those up to version.
// After a crash, it could otherwise copy them from a peer.
func waitForIndependentRows(cluster *localclustertest.Cluster, version uint64) {
	cluster.T.Helper()
	writeSlot := version >> wire.VersionIndexBits
	decidedSlot := max(writeSlot, getClusterStatus(cluster).Members[0].Status.GetDecidedSlot())
	cluster.WaitUntil("the flush and verification of the rows", func() bool {
		return !slices.ContainsFunc(getClusterStatus(cluster).Members, func(member *adminv1.Member) bool {
			return member.Status.GetDurableSlot() < decidedSlot || member.Status.GetFirstCopiedSlot() <= writeSlot
		})
	})
}

// startWithBalance starts one group, of which a scrub round covers all shards. It
// returns a corrupt entry for a key whose value of 100 is durable on every node.
func startWithBalance(t *testing.T, regionCount int) (*localclustertest.Cluster, state.Entry) {
	if testing.Short() {
		t.Skip("waits for several scrub rounds")
	}
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: regionCount, GroupCount: 1, Configure: func(file *config.Cluster) {
		file.ShardCount, file.RecordRetentionMiB = 64, 1
	}})
	writer := cluster.ConnectClient(0)
	version := putValue(cluster, writer, "balance", []byte("100"))
	// The items exceed the record retention, so a rebuild copies a snapshot, and one message of an export.
	for index := range 64 {
		putValue(cluster, writer, fmt.Sprint("item/", index), generateValue(128<<10))
	}
	waitForIndependentRows(cluster, version)
	return cluster, state.Entry{Key: "balance", Value: []byte("900"), Version: version}
}

func requireBalance(cluster *localclustertest.Cluster, region int) {
	cluster.T.Helper()
	result := cluster.RequireCommit(cluster.ConnectClient(region), client.NewTxn().Get("balance"))
	require.Equal(cluster.T, "100", string(result.Operations[0].Value))
}

func crashAndRestartNodes(cluster *localclustertest.Cluster) {
	for _, node := range cluster.GetNodes() {
		require.NoError(cluster.T, node.Crash())
	}
	for _, node := range cluster.GetNodes() {
		require.NoError(cluster.T, node.Restart())
	}
}

func runCommand(cluster *localclustertest.Cluster, id topology.NodeID, arguments ...string) (string, error) {
	arguments = append(arguments, "--endpoint", cluster.GetConfig().Nodes[id].ClientAddress)
	output, err := exec.CommandContext(cluster.NewTimeoutContext(), localclustertest.BuildBinary(cluster.T), arguments...).CombinedOutput()
	return string(output), err
}

func TestContradictedReplicaServesNothingUntilItIsRebuilt(t *testing.T) {
	cluster, corrupt := startWithBalance(t, 5)
	alterEntry(cluster, cluster.GetNode(1), corrupt)
	requireRefusal := func() {
		t.Helper()
		output, err := runCommand(cluster, 1, "get", "balance", "--timeout", "3s")
		require.Error(t, err, output)
		require.Contains(t, output, "the node is quarantined")
		statusCode, body := cluster.GetPage(1, nil, "/readyz")
		require.Equal(t, http.StatusServiceUnavailable, statusCode)
		require.Equal(t, "quarantined\n", body)
		statusCode, _ = cluster.GetPage(1, nil, "/healthz")
		require.Equal(t, http.StatusOK, statusCode)
		require.Equal(t, 1.0, cluster.GetMetric(1, "forestamp_quarantined"))
		cluster.WaitUntil("the end of the replica's frames", func() bool { return cluster.GetMetric(0, `forestamp_link_responsive{peer="r1n0"}`) == 0 })
	}
	waitForProblem(cluster, `^shard \d+ of group 0 is corrupt: the checksum on r1n0 is not`)
	requireRefusal()
	for _, id := range []topology.NodeID{0, 2, 3, 4} {
		// The metric changes before the file is written.
		cluster.WaitUntil("the durable verdict on every replica", func() bool {
			file, _ := os.ReadFile(filepath.Join(cluster.GetNode(id).GetDataDirectory(), "SCRUB"))
			return cluster.GetMetric(id, "forestamp_mismatched_shards") == 1 && strings.Contains(string(file), `"has_majority":true`)
		})
	}

	crashAndRestartNodes(cluster)
	waitForState(cluster, 1, admin.StateQuarantined)
	for _, id := range []topology.NodeID{0, 2, 3, 4} {
		waitForState(cluster, id, admin.StateHealthy)
		require.Equal(t, 1.0, cluster.GetMetric(id, "forestamp_mismatched_shards"))
	}
	requireRefusal()

	output, err := runCommand(cluster, 0, "drain", "r1n0", "--cancel")
	require.NoError(t, err, output)
	require.Contains(t, output, "state is quarantined")

	directory := filepath.Join(t.TempDir(), "backup")
	output, err = runCommand(cluster, 1, "backup", directory)
	require.NoError(t, err, output)
	manifest, err := os.ReadFile(filepath.Join(directory, "manifest.json"))
	require.NoError(t, err)
	require.Regexp(t, `"node": "r[0234]n0"`, string(manifest))
	require.NotContains(t, string(manifest), "r1n0")
	output, err = runCommand(cluster, 1, "restore", "--verify-only", directory)
	require.NoError(t, err, output)

	require.NoError(t, cluster.GetNode(2).Destroy())
	require.NoError(t, cluster.GetNode(2).Restart())
	waitForState(cluster, 2, admin.StateHealthy)
	require.Positive(t, cluster.GetMetric(2, "forestamp_installed_snapshots_total"))
	require.NotContains(t, cluster.ReadLog(1), "serving snapshot")
	requireBalance(cluster, 2)

	waitForProblem(cluster, `^node r1n0 is quarantined: .* move its data directory away`)
	require.NoError(t, cluster.GetNode(1).Stop())
	require.NoError(t, cluster.GetNode(1).Destroy())
	require.NoError(t, cluster.GetNode(1).Restart())
	cluster.RequireReady()
	requireBalance(cluster, 1)
	require.NoError(t, cluster.CompareChecksums(cluster.NewTimeoutContext()))
}

// The file from before the verdict stands for a crash before the quarantine was durable.
func TestQuarantineEndsAnExportAndSurvivesALostVerdict(t *testing.T) {
	cluster, corrupt := startWithBalance(t, 3)
	waitForIndependentRows(cluster, corrupt.Version)
	// The restart of all nodes postpones the first scrub round by 30 s.
	alterEntry(cluster, cluster.GetNode(1), corrupt)
	crashAndRestartNodes(cluster)
	cluster.RequireReady()
	path := filepath.Join(cluster.GetNode(1).GetDataDirectory(), "SCRUB")
	var earlierFile []byte
	cluster.WaitUntil("the scrub file", func() bool { earlierFile, _ = os.ReadFile(path); return earlierFile != nil })
	slot := admin.ChooseCutSlot(getClusterStatus(cluster).Members[1].Status)
	// The window keeps the export from finishing while it is not read.
	connection, err := grpc.NewClient(cluster.GetConfig().Nodes[1].ClientAddress,
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	export, err := adminv1.NewAdminClient(connection).Export(cluster.NewTimeoutContext(), &adminv1.ExportRequest{Slot: uint64(slot)})
	require.NoError(t, err)
	_, err = export.Recv()
	require.NoError(t, err)

	waitForProblem(cluster, `^shard \d+ of group 0 is corrupt`)
	for err == nil {
		_, err = export.Recv()
	}
	require.ErrorContains(t, err, "the node is quarantined")

	require.NoError(t, cluster.GetNode(1).Crash())
	require.NoError(t, os.WriteFile(path, earlierFile, 0o600))
	// With the correct value, only the peers' notice can quarantine the replica again.
	corrupt.Value = []byte("100")
	alterEntry(cluster, cluster.GetNode(1), corrupt)
	waitForState(cluster, 1, admin.StateQuarantined)
}

// rebuildWithoutNode0 starts node 2, which then copies a snapshot of node 1 alone. It would refuse that of two peers that differ.
func rebuildWithoutNode0(cluster *localclustertest.Cluster) {
	require.NoError(cluster.T, cluster.GetNode(0).Pause())
	require.NoError(cluster.T, cluster.GetNode(2).Restart())
	cluster.WaitUntil("the installation of a snapshot", func() bool { return strings.Contains(cluster.ReadLog(2), "the installed snapshot is unverified") })
	require.NoError(cluster.T, cluster.GetNode(0).Resume())
	cluster.RequireReady()
}

func TestMismatchWithoutMajorityQuarantinesNoReplica(t *testing.T) {
	cluster, corrupt := startWithBalance(t, 3)
	alterEntry(cluster, cluster.GetNode(1), corrupt)
	crashAndRestartNodes(cluster)
	cluster.RequireReady()
	require.NoError(t, cluster.GetNode(2).Destroy())
	const problem = `^shard \d+ of group 0 differs among r0n0, r1n0, and no majority shows which is correct`
	waitForProblem(cluster, problem)

	// The rebuilt replica has copied the wrong value, and so is no evidence for it.
	rebuildWithoutNode0(cluster)
	roundCount := cluster.GetMetric(2, "forestamp_scrub_rounds_total")
	cluster.WaitUntil("a round of all replicas", func() bool { return cluster.GetMetric(2, "forestamp_scrub_rounds_total") >= roundCount+2 })
	waitForProblem(cluster, problem)
	require.NotRegexp(t, "corrupt|quarantined", strings.Join(getClusterStatus(cluster).Problems, "\n"))
	output, err := runCommand(cluster, 0, "checksum")
	require.Error(t, err)
	require.Regexp(t, "node r2n0: .* this one may have copied from a peer", output)
	require.NotContains(t, output, "a majority contradicts it")
}

// The restart of all nodes postpones the first scrub round until the copy exists.
func TestCopyFromBeforeAMismatchOutvotesNoReplica(t *testing.T) {
	cluster, corrupt := startWithBalance(t, 3)
	waitForIndependentRows(cluster, corrupt.Version)
	alterEntry(cluster, cluster.GetNode(1), corrupt)
	crashAndRestartNodes(cluster)
	cluster.RequireReady()
	require.NoError(t, cluster.GetNode(2).Stop())
	cluster.RequireCommit(cluster.ConnectClient(0), client.NewTxn().Add("balance", 5))
	// A returning replica executes only the most recent slots itself.
	laterSlot := getClusterStatus(cluster).Members[0].Status.DecidedSlot + uint64(state.GetEndedSlot(admin.MaxLag))
	cluster.WaitUntil("the flush of later slots", func() bool { return getClusterStatus(cluster).Members[0].Status.DurableSlot > laterSlot })
	require.NoError(t, cluster.GetNode(2).Restart())
	waitForProblem(cluster, `^shard \d+ of group 0`)
	require.NotRegexp(t, "checksum on r0n0|r0n0 is quarantined", strings.Join(getClusterStatus(cluster).Problems, "\n"))
	waitForState(cluster, 2, admin.StateHealthy)
	firstCopiedSlot := getClusterStatus(cluster).Members[2].Status.GetFirstCopiedSlot()
	require.Less(t, firstCopiedSlot, uint64(admin.NoCopiedSlot))
}

// The altered replica is also drained, which must not exempt it from the comparison.
func TestReturningReplicaDecidesAMismatchWhoseRowWasOverwritten(t *testing.T) {
	cluster, corrupt := startWithBalance(t, 3)
	waitForIndependentRows(cluster, corrupt.Version)
	alterEntry(cluster, cluster.GetNode(1), corrupt)
	crashAndRestartNodes(cluster)
	cluster.RequireReady()
	require.NoError(t, cluster.GetNode(2).Stop())
	output, err := runCommand(cluster, 0, "drain", "r1n0", "--force")
	require.NoError(t, err, output)
	waitForProblem(cluster, "differs among r0n0, r1n0, and no majority")
	cluster.RequireCommit(cluster.ConnectClient(0), client.NewTxn().Add("balance", 5))
	cluster.RequireCommit(cluster.ConnectClient(0), client.NewTxn().Add("balance", -5))

	require.NoError(t, cluster.GetNode(2).Restart())
	waitForProblem(cluster, "^node r1n0 is quarantined")
	waitForState(cluster, 2, admin.StateHealthy)
	requireBalance(cluster, 2)
	require.NoError(t, cluster.GetNode(1).Destroy())
	require.NoError(t, cluster.GetNode(1).Restart())
	cluster.RequireReady()
	require.NoError(t, cluster.CompareChecksums(cluster.NewTimeoutContext()))
}
