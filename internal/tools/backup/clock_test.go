package backup_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/backup"
	"github.com/forestamp/forestamp/internal/tools/emulation"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

// Region 0 receives every frame 1.5 s late, so it is ready but has not seen the step when the backup starts.
func TestBackupThroughARegionThatMissedAStepOfClusterTimeIsComplete(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 1})
	c, source := cluster.ConnectClient(1), getBackupCluster(cluster)
	require.NoError(t, cluster.UpdateEmulation(func(settings *emulation.Settings) { settings.Network.ForwardDelayFraction = new(0.0) }))
	// The delay grows in small steps, because a gap between frames would make the region silent.
	for delay := 100 * time.Millisecond; delay <= 1500*time.Millisecond; delay += 100 * time.Millisecond {
		require.NoError(t, cluster.UpdateEmulation(func(settings *emulation.Settings) {
			settings.Network.SetRTT(0, 1, delay)
			settings.Network.SetRTT(0, 2, delay)
		}))
		time.Sleep(400 * time.Millisecond)
	}
	require.NoError(t, cluster.UpdateEmulation(func(settings *emulation.Settings) {
		settings.Clocks[1].MonotonicOffset, settings.Clocks[2].MonotonicOffset = 20*time.Second, 20*time.Second
	}))
	cluster.RequireCommit(c, client.NewTxn().Put("key", []byte("acknowledged")))
	directory := filepath.Join(t.TempDir(), "backup")
	_, err := source.Create(t.Context(), directory, backup.Options{})
	require.NoError(t, err)
	require.Equal(t, map[string]string{"key": "acknowledged"}, readBackup(t, directory))
}

// Unlike the test above, this one does not depend on when a region learns of the step.
func TestCutFollowsTheLatestReadSlotOfAnyGroup(t *testing.T) {
	cluster, replicas := startMockCluster(t, 2)
	readSlot := state.GetEndedSlot(time.Hour) // Every replica reports a cluster time of 0.
	replicas[3].readSlot.Store(uint64(readSlot))
	slot, err := cluster.PrepareCut(t.Context(), time.Minute)
	require.NoError(t, err)
	require.Greater(t, slot, readSlot)
}
