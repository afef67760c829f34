package emulated

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/bench"
	"github.com/forestamp/forestamp/internal/tools/bench/audit"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/tools/history"
)

// everyEvent leaves a majority of each group running, and at most one replica with lost writes.
const everyEvent = `
[[event]]
kind = "pause"
at_s = 0.2
period_s = 0.1
duration_ms = 300
targets = ["r0n0", "r0n0", "r1n1"]

[[event]]
kind = "throttle"
at_s = 0.1
duration_ms = 3200
run_ms = 4
stop_ms = 2
targets = ["r0n0", "r2n0"]

[[event]]
kind = "disk_stall"
at_s = 0.8
duration_ms = 200
targets = ["r2"]

[[event]]
kind = "clock_step"
at_s = 1
step_ms = -80
duration_ms = 500
targets = ["r1n0"]

[[event]]
kind = "set_drift"
at_s = 1
drift_ppm = 500
targets = ["r0"]

[[event]]
kind = "set_rtt"
at_s = 1
duration_ms = 500
link = [0, 1]
rtt_ms = 40

[[event]]
kind = "set_loss"
at_s = 1
duration_ms = 500
link = [1, 2]
loss_rate = 0.01

[[event]]
kind = "partition"
at_s = 1.6
duration_ms = 300
sources = [0]
destinations = [2]
one_way = true

[[event]]
kind = "crash"
at_s = 2.2
duration_ms = 200
targets = ["r2n0"]

[[event]]
kind = "rollback"
at_s = 3
age_s = 1
targets = ["r2n0"]

[[event]]
kind = "destroy"
at_s = 3
targets = ["r1n1"]
`

// restartObserver reads the peer restarts that r0n0, which never restarts, has seen before the load and after it.
type restartObserver struct {
	*cluster
	t                        *testing.T
	initialCount, finalCount uint64
}

func (o *restartObserver) readRestartCount(ctx context.Context) uint64 {
	c, err := admin.DialCluster("", admin.ListMembers(o.processes.GetConfig())[:1], nil)
	require.NoError(o.t, err)
	defer c.Close()
	statuses, err := c.GetStatuses(ctx)
	require.NoError(o.t, err)
	return statuses[0].Counters["peer_restarts"]
}

func (o *restartObserver) PrepareLoad(ctx context.Context) error {
	o.initialCount = o.readRestartCount(ctx)
	return o.cluster.PrepareLoad(ctx)
}

func (o *restartObserver) CompareReplicas(ctx context.Context, findings *audit.Findings) {
	o.cluster.CompareReplicas(ctx, findings)
	o.finalCount = o.readRestartCount(ctx)
}

// createMemoryDirectory returns a directory on tmpfs, where the servers' syncs cannot all stall together as on the
// host's disk. Without 1 GiB of space there it returns "", which selects that disk.
func createMemoryDirectory(t *testing.T) string {
	const parent = "/dev/shm"
	if usage, err := vfs.Default.GetDiskUsage(parent); err != nil || usage.AvailBytes < 1<<30 {
		return ""
	}
	directory, err := os.MkdirTemp(parent, "forestamp-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return directory
}

func TestInvariantsHoldThroughEveryEventKind(t *testing.T) {
	text, err := os.ReadFile("../testdata/small.toml")
	require.NoError(t, err)
	description, err := scenario.Parse(append(text, everyEvent...))
	require.NoError(t, err)
	progress, historyPath := bench.NewProgress(t.Output()), filepath.Join(t.TempDir(), "history")
	launcher := &Launcher{Scenario: description, Binary: localclustertest.BuildBinary(t), Progress: progress, DataDirectory: createMemoryDirectory(t)}
	launcher.Profile = bench.ProfileOptions{Directory: t.TempDir(), Servers: []string{"r0n1"}}
	observer := &restartObserver{t: t}
	startCluster := func(ctx context.Context, seed uint64, reportExit func(error)) (bench.Cluster, error) {
		started, err := launcher.StartCluster(ctx, seed, reportExit)
		observer.cluster, _ = started.(*cluster)
		return observer, err
	}
	result, err := bench.RunLocal(t.Context(), description, bench.LocalOptions{StartCluster: startCluster, HistoryPath: historyPath, Progress: progress})
	require.NoError(t, err)
	require.NoError(t, result.WriteText(t.Output()))
	require.True(t, result.InvariantsOK)
	require.Greater(t, result.Trades.CommittedCount, int64(100))
	// The report's counters end with the measurement, which a restart on a slow disk may outlast.
	require.Greater(t, observer.finalCount, observer.initialCount, "the events restarted a process")
	require.Positive(t, result.ServerCounters["attempts_stamped"])
	require.Positive(t, *result.ServerCPUPerTrade)
	require.Len(t, result.Servers, 6)
	coordinatedShare := 0.0
	for _, server := range result.Servers {
		coordinatedShare += server.CoordinatedShare
	}
	require.InDelta(t, 1, coordinatedShare, 0.05)
	// These fail if a server's metric is renamed.
	costs := result.PerTrade
	require.Positive(t, min(costs.FrameCount, costs.PeerBytes, costs.AllocationCount, costs.AllocatedBytes, costs.DiskBytes, result.Servers[1].MeanLogSync))
	require.Positive(t, costs.CrossRegionBytes)
	for _, name := range []string{"r0n1.cpu", "r0n1.allocs", "r0n1.heap", "generator.cpu"} {
		require.FileExists(t, filepath.Join(launcher.Profile.Directory, name+".pprof"))
	}

	saved, err := history.CheckFiles([]history.Input{{Path: historyPath}}, history.Options{})
	require.NoError(t, err)
	require.Equal(t, result.CheckedCallCount, saved.CallCount)
}

func TestFallbackServesARegionWhoseServersAreStopped(t *testing.T) {
	text, err := os.ReadFile("../testdata/small.toml")
	require.NoError(t, err)
	text = bytes.Replace(text, []byte("[client]\n"), []byte("[client]\nfallback = true\n"), 1)
	description, err := scenario.Parse(append(text, "\n[[event]]\nkind = \"stop\"\nat_s = 0\ntargets = [\"r0\"]\n"...))
	require.NoError(t, err)
	progress := bench.NewProgress(t.Output())
	launcher := &Launcher{Scenario: description, Binary: localclustertest.BuildBinary(t), Progress: progress, DataDirectory: createMemoryDirectory(t)}
	result, err := bench.RunLocal(t.Context(), description, bench.LocalOptions{StartCluster: launcher.StartCluster, Progress: progress})
	require.NoError(t, err)
	require.NoError(t, result.WriteText(t.Output()))
	require.True(t, result.InvariantsOK)
	require.Greater(t, result.Regions[0].CommittedCount, result.Regions[1].CommittedCount/2)
}
