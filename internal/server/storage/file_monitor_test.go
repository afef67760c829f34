package storage

import (
	"errors"
	"path/filepath"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
)

func TestDeletionOfAFileOfAnOpenStorageIsFatal(t *testing.T) {
	for _, prefix := range []string{"IDENTITY", "log/", "store/rows/", "store/records/", "store/state/0", "store/state/MANIFEST", "store/state/marker.manifest"} {
		t.Run(prefix, func(t *testing.T) {
			t.Parallel()
			fileSystem := vfs.NewMem()
			storage, _ := openLoadedStorage(t, newTestOptions(fileSystem), 2, 100)
			require.NoError(t, errors.Join(storage.WriteIdentity([]byte("cluster")), storage.Store.Flush()))
			waitForFilters(t, storage.Store)
			for _, path := range storagetest.ListPaths(t, fileSystem, filepath.Dir("/data/"+prefix), "") {
				if strings.HasPrefix(path, "/data/"+prefix) {
					require.NoError(t, fileSystem.RemoveAll(path))
				}
			}
			require.Eventually(t, func() bool { return storage.Err() != nil }, time.Minute, time.Millisecond)
			require.ErrorContains(t, storage.Err(), "data/"+prefix)
		})
	}
}

func TestFileMonitorOutlastsOnlyAShortageOfResources(t *testing.T) {
	for injected, isFatal := range map[syscall.Errno]bool{syscall.EMFILE: false, syscall.ENFILE: false, syscall.ENOMEM: false, syscall.EIO: true} {
		t.Run(injected.Error(), func(t *testing.T) {
			t.Parallel()
			var failureCount atomic.Int64
			storage := openTestStorage(t, newTestOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
				if !strings.Contains(string(debug.Stack()), "runFileMonitor") {
					return nil
				}
				failureCount.Add(1)
				return injected
			}))))
			require.Eventually(t, func() bool { return failureCount.Load() > 2 || storage.Err() != nil }, time.Minute, time.Millisecond)
			require.Equal(t, isFatal, storage.Err() != nil, "the storage has the error %v", storage.Err())
		})
	}
}
