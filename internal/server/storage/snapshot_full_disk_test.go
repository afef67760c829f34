package storage

import (
	"bytes"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/space"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/faultfs"
)

// manifestFillingFS fills the disk before the write of a snapshot's manifest that takes remainingCount to 0.
type manifestFillingFS struct {
	*faultfs.Limited
	remainingCount atomic.Int32
}

func (f *manifestFillingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.Limited.Create(path, category)
	if err == nil && f.PathBase(path) == disk.ManifestFileName+disk.TemporarySuffix && f.remainingCount.Add(-1) == 0 {
		err = f.FillDisk(testDirectory)
	}
	return file, err
}

func TestStoreWithoutAFreeBlockReportsTheMissingSpaceAndIsThenDiscarded(t *testing.T) {
	source := openTestStorage(t, newTestOptions(vfs.NewMem())).Store
	batch := newRowBatch(100, 2)
	applyBatch(t, source, batch)
	target, fileSystem := openOutdatedStorage(t)
	var log bytes.Buffer
	target.Store.options.Logger = slog.New(slog.NewTextHandler(&log, nil))
	require.NoError(t, fileSystem.FillDisk(testDirectory))
	for range 2 {
		_, err := receiveSnapshot(t, target.Store, &testSource{store: source})
		require.ErrorIs(t, err, ErrInsufficientSpace)
		require.Greater(t, target.Store.GetSnapshotProgress().MissingBytes, int64(2<<20))
	}
	require.NotContains(t, log.String(), "no peer serves")

	target.Store.SetRedundantSlot(outdatedSlot)
	_, err := receiveSnapshot(t, target.Store, &testSource{store: source})
	require.ErrorIs(t, err, ErrDiscardRequired)
	require.NoError(t, target.Store.DiscardStore(outdatedSlot))
	installSnapshot(t, source, target.Store)
	newModel(batch).requireEqual(t, target.Store)
}

func TestCanceledWriteOfTheManifestRequiresADiscard(t *testing.T) {
	for name, writeCount := range map[string]int32{"before the copy": 1, "after the copy": 2} {
		t.Run(name, func(t *testing.T) {
			source := openTestStorage(t, newTestOptions(vfs.NewMem())).Store
			batch := newRowBatch(100, 2)
			applyBatch(t, source, batch)
			limited, err := faultfs.NewLimited(vfs.NewMem(), testDirectory, 32<<20)
			require.NoError(t, err)
			disk := &manifestFillingFS{Limited: limited}
			disk.remainingCount.Store(writeCount)
			target := openTestStorage(t, newTestOptions(disk))
			defer time.AfterFunc(2*time.Minute, target.CancelSpaceWaits).Stop()
			applyBatch(t, target.Store, newRowBatch(outdatedSlot, 14))
			require.NoError(t, target.Store.Flush())
			target.Store.SetRedundantSlot(outdatedSlot)

			_, err = receiveSnapshot(t, target.Store, &testSource{store: source})
			require.ErrorIs(t, err, ErrDiscardRequired)
			require.Zero(t, disk.remainingCount.Load(), "the copy ended before the write of the manifest")
			require.NoError(t, target.Store.DiscardStore(outdatedSlot))
			installSnapshot(t, source, target.Store)
			newModel(batch).requireEqual(t, target.Store)
		})
	}
}

// Only a later discard removes the copy and truncates the vote log, and it cannot begin during ReceiveSnapshot.
func TestCopyToADiscardedStoreStopsWaitingForSpaceWhenErasureIsDue(t *testing.T) {
	source := openTestStorage(t, newTestOptions(vfs.NewMem())).Store
	applyBatch(t, source, newRowBatch(100, 2))
	limited, err := faultfs.NewLimited(vfs.NewMem(), testDirectory, 32<<20)
	require.NoError(t, err)
	fileSystem := &manifestFillingFS{Limited: limited}
	fileSystem.remainingCount.Store(2)
	target := openTestStorage(t, newTestOptions(fileSystem))
	defer time.AfterFunc(time.Minute, target.CancelSpaceWaits).Stop()
	require.NoError(t, target.Store.DiscardStore(outdatedSlot))
	target.Store.SetRedundantSlot(state.GetEndedSlot(DefaultErasureBound / 12))

	_, err = receiveSnapshot(t, target.Store, &testSource{store: source})
	require.ErrorIs(t, err, ErrInsufficientSpace)
	require.NoError(t, target.Store.DiscardStore(target.Store.GetErasureDiscardSlot()))
	require.NoError(t, target.Store.RemoveOvertakenSnapshot())
	require.Empty(t, storagetest.ListPaths(t, fileSystem, testDirectory, disk.IncomingDirectoryName))
}

func TestDurableFlushReservesNoSpace(t *testing.T) {
	var store *Store
	var isReserving atomic.Bool
	options := newTestOptions(vfs.NewMem())
	options.OnDurable = func(state.Slot) { isReserving.Store(store.disk.MeasureSpace(testDirectory).IsReserving(space.Flush)) }
	store = openTestStorage(t, options).Store
	applyBatch(t, store, newRowBatch(1, 1))
	require.NoError(t, store.Flush())
	require.False(t, isReserving.Load(), "the space of the flushed rows counts twice")
}
