package replica

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/server/host/hosttest"
	"github.com/forestamp/forestamp/internal/server/storage"
)

func TestCachedStateIsAdoptedUnlessItIsForeignOrCorrupt(t *testing.T) {
	first := hosttest.NewHost(t.TempDir(), hosttest.NewCluster(), 0)
	hosttest.OpenStorage(t, first, storage.Options{})
	startDriver := func(clusterID string) *cluster.Store {
		h := hosttest.NewHost(first.DataDirectory, hosttest.NewCluster(), 0)
		h.Storage = first.Storage
		t.Cleanup(func() {
			h.Fail(nil)
			h.Background.Wait()
		})
		d := NewDriver(h)
		d.StartClusterStateCache(clusterID, d.Layout)
		return d.GetClusterStore()
	}
	later, path := cluster.NewFirstState(first.Layout), filepath.Join(first.DataDirectory, "CLUSTER_STATE")
	later.Epoch = 7
	startDriver("own").AdoptState(later)
	require.Eventually(t, func() bool {
		_, err := os.Stat(path)
		return err == nil
	}, time.Minute, host.PollInterval/4)

	require.EqualValues(t, 7, startDriver("own").GetCachedState().Epoch)
	require.EqualValues(t, cluster.FirstEpoch, startDriver("other").GetCachedState().Epoch)
	require.NoError(t, os.WriteFile(path, []byte("corrupt"), 0o600))
	require.EqualValues(t, cluster.FirstEpoch, startDriver("own").GetCachedState().Epoch)
	require.NoError(t, first.Storage.Err())
}
