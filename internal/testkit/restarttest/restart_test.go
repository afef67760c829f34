// Package restarttest checks `drain`, its lease, /restartz and `init --if-needed` on real processes.
package restarttest

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
)

const exitRefused = 3

type testCluster struct{ *localclustertest.Cluster }

func startCluster(t *testing.T, options localcluster.Options) testCluster {
	options.OmitsHostSyncs = true
	return testCluster{localclustertest.StartParallel(t, options)}
}

// runCommand returns the output and the exit code of a command that uses the endpoints of region.
func (c testCluster) runCommand(region int, arguments ...string) (string, int) {
	command := exec.CommandContext(c.T.Context(), localclustertest.BuildBinary(c.T), append(arguments, "--endpoint", strings.Join(c.GetEndpoints(region), ","))...)
	output, _ := command.CombinedOutput() // The exit code is -1 if it did not start.
	return string(output), command.ProcessState.ExitCode()
}

func (c testCluster) requireOutput(expectedCode int, expectedPattern string, arguments ...string) {
	c.T.Helper()
	output, code := c.runCommand(0, arguments...)
	require.Regexp(c.T, expectedPattern, output)
	require.Equal(c.T, expectedCode, code, output)
}

// waitForRefusal requires that `drain` is refused each time, until it gives the expected reason. A stall of the host briefly causes others.
func (c testCluster) waitForRefusal(expectedReason string, arguments ...string) {
	c.T.Helper()
	c.WaitUntil("the refusal "+expectedReason, func() bool {
		output, code := c.runCommand(0, append([]string{"drain"}, arguments...)...)
		require.Equal(c.T, exitRefused, code, output)
		return strings.Contains(output, expectedReason)
	})
}

func (c testCluster) waitForProbe(id topology.NodeID, expectedCode int, expectedText string) {
	c.WaitUntil("/restartz says "+expectedText, func() bool {
		code, body := c.GetPage(id, nil, "/restartz")
		return code == expectedCode && strings.Contains(body, expectedText)
	})
}

func TestConcurrentRegionalRolloutsFailNoCall(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{RegionCount: 5, GroupCount: 2})
	load := cluster.NewLoad()
	for region, committer := range load.Clients {
		load.StartWorker(region, func() bool {
			transfer := client.NewTxn().Add(fmt.Sprint("from", rand.N(20)), -1).Add(fmt.Sprint("to", rand.N(20)), 1)
			_, err := load.RecordCall(transfer, func() (*client.Result, error) { return committer.Commit(t.Context(), transfer) })
			return assert.NoError(t, err)
		})
	}
	load.WaitForSuccesses(10)
	var stoppedCounts [2]atomic.Int32
	var rollouts sync.WaitGroup
	for region := range 5 {
		rollouts.Go(func() {
			for group := range stoppedCounts { // All begin with the same group, and wait for nothing but `drain`.
				node := cluster.GetNode(cluster.GetLayout().GetNode(region, group))
				if output, code := cluster.runCommand(region, "drain", node.GetName(), "--wait=2m"); !assert.Zero(t, code, output) {
					return
				}
				assert.EqualValues(t, 1, stoppedCounts[group].Add(1), "stopped replicas of group %d", group)
				assert.NoError(t, node.Stop())
				stoppedCounts[group].Add(-1)
				assert.NoError(t, node.Restart())
			}
		})
	}
	rollouts.Wait()
	cluster.RequireReady()
	load.WaitForSuccesses(10)
	load.StopWorkers()
	load.CheckHistory()
}

func TestLeaseLastsUntilTheNodeIsHealthyAgain(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{RegionCount: 3, GroupCount: 2})
	for id := range topology.NodeID(cluster.GetLayout().NodeCount()) {
		cluster.waitForProbe(id, http.StatusOK, "ok")
	}
	cluster.requireOutput(0, "r1n0 is drained, and holds the restart lease", "drain", "r1n0", "--wait=1m")
	cluster.waitForRefusal("r1n0 holds the restart lease of group 0", "r2n0")
	cluster.waitForRefusal("r1n0 holds the restart lease of region r1", "r1n1", "--wait=1s")
	cluster.waitForStatus("Restart lease of group 0: held by r1n0", func() {})
	cluster.requireOutput(1, "r1n0 is draining", "status")
	cluster.requireOutput(1, `no node with name "r9n0"`, "drain", "r9n0", "--wait=1h")
	cluster.waitForProbe(0, http.StatusServiceUnavailable, "r1n0 of group 0 is draining")
	cluster.waitForProbe(3, http.StatusOK, "ok")
	cluster.requireOutput(0, "r1n0 admits requests", "drain", "r1n0", "--cancel")

	// A node that is down takes the lease too, and its state outlasts the expiry.
	require.NoError(t, cluster.GetNode(2).Crash())
	cluster.waitForRefusal("r2n0 of group 0 is unreachable", "r1n0")
	cluster.requireOutput(0, "r2n0 is unreachable, and holds", "drain", "r2n0", "--lease=1s", "--wait=1m")
	cluster.waitForRefusal("not safe: node r2n0 of group 0 is unreachable", "r1n0", "--wait=2s")
	cluster.requireOutput(0, "r2n0 is unreachable, and holds", "drain", "r2n0", "--lease=1h", "--wait=1m")

	require.NoError(t, cluster.GetNode(1).Crash())
	cluster.waitForRefusal("group 0, which stores the restart leases, is unavailable", "r0n1")
	cluster.requireOutput(0, "r0n1 is drained", "drain", "r0n1", "--force")
	require.NoError(t, cluster.GetNode(1).Restart())
	require.NoError(t, cluster.GetNode(2).Restart())
	cluster.waitForProbe(0, http.StatusOK, "ok")
	cluster.requireOutput(0, "r1n0 is drained", "drain", "r1n0", "--wait=1m")
}

func TestLeaseOfAnInterruptedCommandStays(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{RegionCount: 3, GroupCount: 1})
	cluster.waitForProbe(0, http.StatusOK, "ok")
	coordinator, err := admin.DialCluster("", admin.ListMembers(cluster.GetConfig())[:1], nil)
	require.NoError(t, err)
	defer coordinator.Close()
	cluster.WaitUntil("the lease of r1n0", func() bool { // A link can count as broken for a moment on a busy host.
		return coordinator.AcquireRestartLease(t.Context(), "r1n0", time.Hour) == nil
	})
	cluster.waitForRefusal("not safe: node r1n0 holds the restart lease", "r2n0", "--wait=2s")
	cluster.waitForProbe(2, http.StatusServiceUnavailable, "r1n0 holds the restart lease")
	cluster.requireOutput(0, "r1n0 admits requests", "drain", "r1n0", "--cancel")
	cluster.waitForProbe(2, http.StatusOK, "ok")
}

func TestOnlyTheReplicaThatCopiesASnapshotMayRestart(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{RegionCount: 3, GroupCount: 1, Configure: func(file *config.Cluster) { file.RecordRetentionMiB, file.SnapshotRateMiB = 1, 1 }})
	writer, random := cluster.ConnectClient(0), rand.NewChaCha8([32]byte{})
	for batchIndex := range 60 {
		batch := client.NewTxn()
		for index := range 12 {
			value := make([]byte, 60<<10)
			_, _ = random.Read(value) // It never fails.
			batch.Put(fmt.Sprint(batchIndex, "/", index), value)
		}
		cluster.RequireCommit(writer, batch)
	}
	cluster.WaitUntil("the deletion of the first records", func() bool {
		const series = `forestamp_disk_usage_bytes{kind="records"}`
		return max(cluster.GetMetric(0, series), cluster.GetMetric(1, series)) < 20<<20
	})
	require.NoError(t, cluster.GetNode(2).Destroy())
	require.NoError(t, cluster.GetNode(2).Restart())
	cluster.waitForProbe(0, http.StatusServiceUnavailable, "r2n0 of group 0 is rebuilding: copied")
	cluster.waitForProbe(2, http.StatusServiceUnavailable, "r2n0 of group 0 is rebuilding")
	cluster.waitForRefusal("r2n0 of group 0 is rebuilding", "r1n0")
	cluster.requireOutput(0, "r2n0 is drained", "drain", "r2n0", "--wait=1m")
}

func TestOneRegionRestartsOneNodeAtATime(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{RegionCount: 1, GroupCount: 2})
	cluster.requireOutput(0, "only replica, so group 0 commits nothing while it is stopped", "drain", "r0n0")
	cluster.waitForRefusal("r0n0 holds the restart lease of region r0", "r0n1")
	require.NoError(t, cluster.GetNode(0).Stop())
	require.NoError(t, cluster.GetNode(0).Restart())
	cluster.requireOutput(0, "r0n1 is drained", "drain", "r0n1", "--wait=1m")
}

func TestInitIfNeededMakesOneCluster(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{RegionCount: 3, GroupCount: 1, SkipInit: true})
	arguments := []string{"init", "--if-needed", "--config", cluster.GetClusterFile()}
	outputs := make([]string, 5)
	var commands sync.WaitGroup
	for index := range outputs {
		commands.Go(func() {
			var code int
			outputs[index], code = cluster.runCommand(0, arguments...)
			assert.Zero(t, code, outputs[index])
		})
	}
	commands.Wait()
	clusterName := regexp.MustCompile(`Cluster \S+`).FindString(outputs[0])
	require.Equal(t, len(outputs), strings.Count(strings.Join(outputs, ""), clusterName+" is "), outputs)
	cluster.RequireReady()
	cluster.requireOutput(0, clusterName+" is already initialized", arguments...)

	// The only node that knows the cluster is down.
	require.NoError(t, cluster.GetNode(2).Stop())
	for _, node := range cluster.GetNodes()[:2] {
		require.NoError(t, node.Destroy())
	}
	for _, node := range cluster.GetNodes()[:2] {
		require.NoError(t, node.Restart())
	}
	cluster.requireOutput(1, "init changed nothing(?s:.*)node r2n0", append(arguments, "--timeout=2s")...)
	require.NoError(t, cluster.GetNode(2).Restart())
	cluster.requireOutput(0, clusterName+" is already initialized", arguments...)
}
