package statetest

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/emulation"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

// A coordinator that is cut off from the other regions holds a call throughout a restore, and then stamps it again.
func TestCallFromBeforeARestoreHasNoEffectAfterIt(t *testing.T) {
	target := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 1, OmitsHostSyncs: true})
	source := &localclustertest.Cluster{Cluster: localclustertest.Start(t, localcluster.Options{RegionCount: 1, GroupCount: 1, OmitsHostSyncs: true}), T: t}
	source.RequireCommit(source.ConnectClient(0), newIncrement())
	directory := filepath.Join(t.TempDir(), "backup")
	runCommand(source, "backup", directory)

	caller, err := client.New(client.Options{Endpoints: target.GetEndpoints(2), AttemptTimeout: time.Minute, MaxAttempts: 1})
	require.NoError(t, err)
	defer caller.Close()
	updatePartition := func(update func(network *emulation.Network, sources, destinations []int, oneWay bool)) {
		require.NoError(t, target.UpdateEmulation(func(settings *emulation.Settings) { update(&settings.Network, []int{2}, []int{0, 1}, false) }))
	}
	outcome := make(chan error, 1)
	target.WaitUntil("the coordinator to admit a call before it notices the partition", func() bool {
		target.RequireReady()
		target.RequireCommit(caller, client.NewTxn().Get("key"))
		updatePartition((*emulation.Network).AddPartition)
		go func() {
			_, err := caller.Commit(t.Context(), newIncrement())
			outcome <- err
		}()
		select {
		case err := <-outcome:
			t.Log(err)
			updatePartition((*emulation.Network).RemovePartition)
			return false
		case <-time.After(3 * time.Second):
			return true
		}
	})

	runCommand(target, "restore", directory)
	updatePartition((*emulation.Network).RemovePartition)
	require.ErrorContains(t, <-outcome, "not committed: a restore from a backup has advanced")
	target.RequireReady()
	require.EqualValues(t, 1, readCounter(target))
}
