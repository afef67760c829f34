package localcluster_test

import (
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/emulation"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// runStatus returns the output of `forestamp status` against node 0.
func runStatus(cluster *localclustertest.Cluster, expectsSuccess bool, arguments ...string) string {
	cluster.T.Helper()
	output, err := runCommand(cluster, 0, append([]string{"status"}, arguments...)...)
	require.Equal(cluster.T, expectsSuccess, err == nil, output)
	return output
}

func requireStatus(cluster *localclustertest.Cluster, expectsSuccess bool, expectedPattern string, arguments ...string) {
	cluster.T.Helper()
	require.Regexp(cluster.T, expectedPattern, runStatus(cluster, expectsSuccess, arguments...))
}

// waitForStatusOutput is requireStatus for output that a brief stall of a node can change. Every run must have the expected exit status.
func waitForStatusOutput(cluster *localclustertest.Cluster, expectsSuccess bool, expectedPattern string, arguments ...string) {
	cluster.T.Helper()
	cluster.WaitUntil("a status that matches "+expectedPattern, func() bool {
		return regexp.MustCompile(expectedPattern).MatchString(runStatus(cluster, expectsSuccess, arguments...))
	})
}

func TestStatusGatesARollingRestartAndARegionsMaintenance(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 2})
	load := startLoad(cluster, 128)
	for id, node := range cluster.GetNodes() {
		require.NoError(t, node.Stop())
		require.NoError(t, node.Restart())
		requireStatus(cluster, true, node.GetName()+` +r\d +\d +(healthy|slow)`, "--group", strconv.Itoa(id/3), "--allow-slow", "--wait=2m")
	}
	load.finishLoad()
	load.requireNoErrors()

	require.NoError(t, cluster.GetNode(5).Stop())
	for _, selection := range []string{"--group=0", "--node=r1n1", "--region=r0,r1"} {
		waitForStatusOutput(cluster, true, "one more failure would stop group 1", selection, "--allow-slow", "--wait=2m")
	}
	for _, selection := range []string{"--group=1", "--node=r2n1", "--region=r2"} {
		requireStatus(cluster, false, "Problem: node r2n1 is unreachable", selection, "--wait=1s")
	}
	requireStatus(cluster, false, `no node "r3n0"`, "--node=r3n0", "--wait=1h")

	require.NoError(t, cluster.GetNode(2).Stop())
	require.NoError(t, cluster.GetNode(2).Restart())
	require.NoError(t, cluster.GetNode(5).Restart())
	requireStatus(cluster, true, `r2n0 +r2 +0 +(healthy|slow).*\nr2n1 +r2 +1 +(healthy|slow)`, "--region=r2", "--allow-slow", "--wait=2m")
}

// The cluster is idle, so no peer waits for the node.
func TestStatusNamesANodeThatStaysSlow(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 1})
	_, err := cluster.GetNode(1).SetThrottle(localcluster.Throttle{Run: 20 * time.Millisecond, Stop: 80 * time.Millisecond})
	require.NoError(t, err)
	waitForProblem(cluster, `^node r1n0 is slow: its process could not run for \d\d% of the last 10 s`)
	waitForStatusOutput(cluster, false, `r1n0 +r1 +0 +slow`)
	requireStatus(cluster, true, "Note: node r1n0 is slow", "--allow-slow", "--wait=2m")
	require.Equal(t, 1.0, cluster.GetMetric(1, "forestamp_slow"))

	_, err = cluster.GetNode(1).SetThrottle(localcluster.Throttle{})
	require.NoError(t, err)
	requireStatus(cluster, true, `r1n0 +r1 +0 +healthy`, "--node=r1n0", "--wait=2m")
}

func TestStatusNamesTheNodesWhoseConfigurationDiffers(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 1})
	file, node := *cluster.GetConfig(), cluster.GetNode(2)
	restartWithFile := func() {
		require.NoError(t, file.Save(cluster.GetClusterFile()))
		require.NoError(t, node.Stop())
		require.NoError(t, node.Restart())
		cluster.RequireReady()
	}
	file.Nodes = slices.Clone(file.Nodes)
	file.Nodes[2].ClientAddress = strings.Replace(file.Nodes[2].ClientAddress, "127.0.0.1", "localhost", 1)
	restartWithFile()
	requireStatus(cluster, false, "Problem: node r0n0 has outdated addresses.*\nProblem: node r1n0 has outdated addresses", "--allow-slow", "--wait=2s")

	require.NoError(t, node.Stop())
	require.NoError(t, cluster.ChangeAddresses(2)) // This one reloads the other nodes.
	cluster.WaitUntil("the reloads", func() bool {
		return strings.Contains(cluster.ReadLog(0), "cluster file reloaded") && strings.Contains(cluster.ReadLog(1), "cluster file reloaded")
	})
	file = *cluster.GetConfig()
	file.SnapshotRateMiB = 7
	restartWithFile()
	const difference = "snapshot_rate_mib_per_s is 7 on r2n0; 64 on r0n0, r1n0"
	requireStatus(cluster, true, "Settings: .*snapshot_rate_mib_per_s=64(?s:.*)Note: "+difference, "--allow-slow", "--wait=2m")
	requireStatus(cluster, false, "Problem: "+difference, "--require-uniform")
	const digest = "forestamp_configuration_digest"
	require.Equal(t, cluster.GetMetric(0, digest), cluster.GetMetric(1, digest))
	require.NotEqual(t, cluster.GetMetric(0, digest), cluster.GetMetric(2, digest))
}

func TestSummaryAgreesWithCommits(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 1, DiskFaults: true})
	writer := cluster.ConnectClient(1)
	waitForSummary := func(prefix string) {
		t.Helper()
		cluster.WaitUntil("the summary "+prefix, func() bool { return strings.HasPrefix(getClusterStatus(cluster).Summary, prefix) })
	}
	requireNoCommit := func() {
		t.Helper()
		output, err := runCommand(cluster, 1, "put", "key", "value", "--timeout=1s")
		require.Error(t, err, output)
	}

	require.NoError(t, cluster.GetNode(2).SetDiskStalled(true))
	waitForProblem(cluster, "^node r2n0 is .*disk-stalled")
	waitForSummary("Commits continue, but one more failure would stop group 0")
	cluster.RequireCommit(writer, client.NewTxn().Put("key", nil))
	requireStatus(cluster, false, "Problem: node r2n0", "--group=0", "--allow-slow")
	statusCode, _ := cluster.GetPage(2, nil, "/readyz")
	require.Equal(t, http.StatusServiceUnavailable, statusCode)
	require.Zero(t, cluster.GetMetric(2, "forestamp_voting"))
	require.NoError(t, cluster.GetNode(0).SetDiskStalled(true))
	waitForSummary("Commits have stopped")
	requireNoCommit()
	require.NoError(t, cluster.GetNode(0).SetDiskStalled(false))
	require.NoError(t, cluster.GetNode(2).SetDiskStalled(false))
	waitForSummary("Commits continue in every group")

	require.NoError(t, cluster.UpdateEmulation(func(settings *emulation.Settings) { settings.Network.AddPartition([]int{0}, []int{1, 2}, false) }))
	waitForSummary("Nothing commits in group 0 through r0n0. Unknown whether commits continue in group 0")
	cluster.RequireCommit(writer, client.NewTxn().Put("key", nil))
	require.NoError(t, cluster.UpdateEmulation(func(settings *emulation.Settings) { settings.Network.RemovePartition([]int{0}, []int{1, 2}, false) }))
	waitForSummary("Commits continue in every group")

	for _, node := range cluster.GetNodes() {
		output, err := runCommand(cluster, 0, "drain", node.GetName(), "--force")
		require.NoError(t, err, output)
	}
	waitForSummary("Nothing commits")
	requireNoCommit()
	response, err := http.Post("http://"+cluster.GetConfig().Nodes[2].HTTPAddress+"/v1/commit", "application/json",
		strings.NewReader(`{"operations": [{"put": {"key": "key", "value": "value"}}]}`))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	require.Greater(t, cluster.GetMetric(2, "forestamp_client_latency_seconds_sum"), time.Hour.Seconds(), "the refused write counts as infinitely late")
}

// The paused peer keeps the query open until the reporter is paused too.
func TestPauseOfTheReporterMakesNoPeerUnreachable(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 1})
	reporter, peer := cluster.GetNode(0), cluster.GetNode(1)
	adminClient := dialNode(cluster, 0)
	// On a starved host the peer may also be late by itself.
	cluster.WaitUntil("a status with the peer across a pause", func() bool {
		statuses := make(chan *adminv1.ClusterStatus, 1)
		require.NoError(t, peer.Pause())
		go func() {
			status, _ := adminClient.GetClusterStatus(t.Context(), &adminv1.GetClusterStatusRequest{})
			statuses <- status
		}()
		time.Sleep(500 * time.Millisecond)
		require.NoError(t, reporter.Pause())
		require.NoError(t, peer.Resume())
		time.Sleep(2500 * time.Millisecond)
		require.NoError(t, reporter.Resume())
		status := <-statuses
		return status != nil && status.Members[1].Status != nil
	})
}
