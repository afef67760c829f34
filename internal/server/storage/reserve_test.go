package storage

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/tools/faultfs"
)

// competingFS emulates a program that takes all free space before each creation of a file, unless the reserve is released.
type competingFS struct {
	*faultfs.Limited
	filler    vfs.File
	isRunning atomic.Bool
}

func (f *competingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if _, err := f.Stat(f.PathJoin(testDirectory, disk.ReserveFileName)); err == nil && f.isRunning.Load() {
		_ = f.filler.Preallocate(0, 1<<30)
	}
	return f.Limited.Create(path, category)
}

// Each discard takes several blocks of the reserve, which has 256, and frees as many.
func TestStoreIsDiscardedRepeatedlyAndOpensWhileAnotherProgramFillsTheDisk(t *testing.T) {
	t.Parallel()
	limited, err := faultfs.NewLimited(vfs.NewMem(), testDirectory, 32<<20)
	require.NoError(t, err)
	disk := &competingFS{Limited: limited}
	disk.filler, err = limited.Create("/filler", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	storage := openTestStorage(t, newTestOptions(unlockedFS{disk}))
	defer time.AfterFunc(time.Minute, storage.CancelSpaceWaits).Stop()
	require.NoError(t, storage.Log.Append(&state.LogWrite{Data: []byte("vote"), MaxSlot: 1000}))
	disk.isRunning.Store(true)
	for slot := state.Slot(1); slot <= 100; slot++ {
		require.NoError(t, storage.Store.DiscardStore(slot))
	}
	_ = storage.Close() // A spare log segment may be waiting for space.
	requireDiscarded(t, openTestStorage(t, newTestOptions(unlockedFS{limited})), 100)
}

// A program that writes in the moment in which the reserve is released takes its blocks.
func TestStorageOpensOnAFullDiskAfterTheLossOfItsReserve(t *testing.T) {
	t.Parallel()
	fileSystem, err := faultfs.NewLimited(vfs.NewMem(), testDirectory, 8<<20)
	require.NoError(t, err)
	options := newTestOptions(fileSystem)
	require.NoError(t, openTestStorage(t, options).Close())
	require.NoError(t, fileSystem.Remove(fileSystem.PathJoin(testDirectory, disk.ReserveFileName)))
	require.NoError(t, fileSystem.FillDisk(testDirectory))
	violations := make(chan error, 2)
	options.OnOpenBlocked = func() {
		violations <- errors.New("the start waited for free space")
		removeFillers(t, fileSystem)
	}
	openTestStorage(t, options)
	violations <- nil
	knownbug.ExpectFailure(t, "full_disk_start_hang", <-violations)
}
