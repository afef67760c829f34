package localcluster_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/emulation"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

func TestMajorityCommitsThroughEachFaultOfOneNode(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 1, DiskFaults: true})
	load, node := startLoad(cluster, 128), cluster.GetNode(2)
	oldData, err := node.CopyData()
	require.NoError(t, err)
	updateNetwork := func(update func(*emulation.Network, []int, []int, bool)) error {
		return cluster.UpdateEmulation(func(settings *emulation.Settings) { update(&settings.Network, []int{2}, []int{0, 1}, false) })
	}
	for _, fault := range []struct {
		name           string
		inject, revert func() error
	}{
		{"pause", node.Pause, node.Resume},
		{"throttle", func() error {
			_, err := node.SetThrottle(localcluster.Throttle{Run: time.Millisecond, Stop: 7 * time.Millisecond})
			return err
		}, func() error {
			_, err := node.SetThrottle(localcluster.Throttle{})
			return err
		}},
		{"disk stall", func() error { return node.SetDiskStalled(true) }, func() error { return node.SetDiskStalled(false) }},
		{"disk full", func() error {
			err := node.SetDiskFull(true)
			cluster.WaitUntil("state disk-full", func() bool { return getClusterStatus(cluster).Members[2].State == admin.StateDiskFull })
			return err
		}, func() error { return node.SetDiskFull(false) }},
		{"partition",
			func() error { return updateNetwork((*emulation.Network).AddPartition) },
			func() error { return updateNetwork((*emulation.Network).RemovePartition) }},
		{"failed fsync", func() error {
			log, err := node.ExpectExit(localclustertest.WaitTimeout, func() error { return node.SetSyncFailing(true) })
			require.Regexp(t, "input/output error.*Correct the cause and restart", log)
			return errors.Join(err, node.SetSyncFailing(false))
		}, node.Restart},
		{"crash", node.Crash, node.Restart},
		{"old disk", func() error { return node.Rollback(oldData) }, node.Restart},
		{"empty disk", node.Destroy, node.Restart},
	} {
		t.Log(fault.name)
		require.NoError(t, fault.inject())
		load.waitForProgress(0, 1)
		require.NoError(t, fault.revert())
		cluster.RequireReady()
		load.waitForProgress()
	}
	load.finishLoad()
}

func TestClusterRecoversFromPowerLossOfAllNodes(t *testing.T) {
	for _, regionCount := range []int{1, 3, 5} {
		t.Run(strconv.Itoa(regionCount), func(t *testing.T) {
			cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: regionCount, GroupCount: 2, DiskFaults: true})
			load := startLoad(cluster, 128)
			for _, step := range []func(*localcluster.Node) error{(*localcluster.Node).Pause, (*localcluster.Node).Crash, (*localcluster.Node).Restart} {
				for _, node := range cluster.GetNodes() {
					require.NoError(t, step(node))
				}
			}
			load.waitForProgress()
			load.finishLoad()
		})
	}
}

func TestClockErrorAndUsageSurviveRestart(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 1})
	load, node := startLoad(cluster, 128), cluster.GetNode(1)
	require.NoError(t, node.Pause())
	require.NoError(t, cluster.UpdateEmulation(func(settings *emulation.Settings) { settings.Clocks[1].Step(time.Hour) }))
	before := node.GetUsage()
	require.NoError(t, node.Crash())
	require.NoError(t, node.Restart())
	require.Positive(t, before.PeakRSSBytes)
	require.GreaterOrEqual(t, node.GetUsage().PeakRSSBytes, before.PeakRSSBytes)
	require.Positive(t, before.CPUTime)
	require.GreaterOrEqual(t, node.GetUsage().CPUTime, before.CPUTime)
	load.waitForProgress()
	require.InDelta(t, -time.Hour.Seconds(), cluster.GetMetric(1, "forestamp_clock_offset_seconds"), 10)
	load.finishLoad()
}

func TestUnexpectedExitIsReportedWithItsLog(t *testing.T) {
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{RegionCount: 1, GroupCount: 1, Binary: localclustertest.BuildBinary(t)})
	require.NoError(t, err)
	node := cluster.GetNode(0)
	require.NoError(t, node.Stop())
	require.NoError(t, cluster.Err())
	require.NoError(t, os.WriteFile(filepath.Join(node.GetDataDirectory(), "IDENTITY"), []byte("a damaged identity file"), 0o600))
	_ = node.Restart() // The process may exit before or after it confirms the start.
	ctx, cancel := context.WithTimeout(t.Context(), localclustertest.WaitTimeout)
	defer cancel()
	require.ErrorContains(t, cluster.WaitUntilReady(ctx), "node r0n0 exited (exit status 1)")
	require.ErrorContains(t, cluster.Err(), "IDENTITY")
	require.NoError(t, cluster.Close())
	require.NoDirExists(t, cluster.GetDirectory())
}
