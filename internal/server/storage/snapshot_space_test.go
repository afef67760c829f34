package storage

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/snapshot"
	"github.com/forestamp/forestamp/internal/server/storage/space"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/faultfs"
)

const outdatedSlot = 10

func newRowBatch(slot state.Slot, mebibyteCount int) *state.WriteBatch {
	batch, random := &state.WriteBatch{AppliedSlot: slot}, storagetest.NewRandom(uint64(slot))
	for index := range 16 * mebibyteCount {
		batch.Entries = append(batch.Entries, state.Entry{Key: fmt.Sprint("outdated/", slot, "/", index), Value: storagetest.GenerateBytes(random, 64<<10), Version: 1})
	}
	return batch
}

// openOutdatedStorage returns a store of 14 MiB on a disk of 24 MiB. The snapshot of openReplicas has about 12 MiB.
func openOutdatedStorage(t *testing.T) (*Storage, *faultfs.Limited) {
	disk, err := faultfs.NewLimited(vfs.NewMem(), testDirectory, 24<<20)
	require.NoError(t, err)
	options := newTestOptions(disk)
	options.SnapshotBytesPerSecond = snapshot.StreamBytesPerSecond
	storage := openTestStorage(t, options)
	timeout := time.AfterFunc(2*time.Minute, storage.CancelSpaceWaits)
	t.Cleanup(func() { timeout.Stop() })
	require.NoError(t, storage.Log.Append(&state.LogWrite{Data: []byte("vote"), MaxSlot: 100}))
	applyBatch(t, storage.Store, newRowBatch(outdatedSlot, 14))
	require.NoError(t, storage.Store.Flush())
	return storage, disk
}

func removeFillers(t *testing.T, disk vfs.FS) {
	for _, path := range storagetest.ListPaths(t, disk, testDirectory, "") {
		if strings.Contains(path, "filler") {
			require.NoError(t, disk.Remove(path))
		}
	}
}

func requireDiscarded(t *testing.T, storage *Storage, appliedSlot state.Slot) {
	t.Helper()
	store := storage.Store
	require.True(t, store.IsDiscarded())
	require.Equal(t, appliedSlot, store.GetAppliedSlot())
	require.True(t, isCompacted(t, store, appliedSlot-1))
	read := state.ReadBatch{Entries: []state.Entry{{Key: "key"}}}
	require.False(t, store.ReadCached(&read))
	require.ErrorIs(t, store.Read(&read), errStoreDiscarded)
	_, err := store.Apply(&state.WriteBatch{AppliedSlot: appliedSlot + 1})
	require.ErrorIs(t, err, errStoreDiscarded)
	_, err = SnapshotSource{UseStream: (&testSource{store: store}).useStream}.RequestManifest(t.Context(), 0)
	require.ErrorContains(t, err, errStoreDiscarded.Error())
	chunks, err := storage.Log.ReadChunks()
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("vote")}, chunks)
}

func TestSnapshotTakesTheSpaceOfTheStoreOnlyIfThatIsRedundant(t *testing.T) {
	sources, expected := openReplicas(t, 2)
	target, _ := openOutdatedStorage(t)
	target.Store.SetRedundantSlot(outdatedSlot - 1)
	_, err := receiveSnapshot(t, target.Store, sources...)
	require.ErrorIs(t, err, ErrInsufficientSpace)
	require.Zero(t, target.Store.GetSnapshotProgress().CopiedBytes)
	require.Greater(t, target.Store.GetSnapshotProgress().MissingBytes, int64(4<<20))

	target.Store.SetRedundantSlot(outdatedSlot)
	_, err = receiveSnapshot(t, target.Store, sources...)
	require.ErrorIs(t, err, ErrDiscardRequired)
	require.NoError(t, target.Store.DiscardStore(outdatedSlot))
	requireDiscarded(t, target, outdatedSlot)
	_, err = receiveSnapshot(t, target.Store, sources...)
	require.NoError(t, err)
	requireInstallation(t, target.Store, expected)
}

// Another program fills the disk during the copy.
func TestSnapshotStopsWithoutSpaceAndResumesWithIt(t *testing.T) {
	sources, expected := openReplicas(t, 1)
	target, fileSystem := openOutdatedStorage(t)
	require.NoError(t, target.Store.DiscardStore(outdatedSlot))
	takeSpace := sync.OnceFunc(func() {
		filler, _ := fileSystem.Create(fileSystem.PathJoin(testDirectory, "filler"), vfs.WriteCategoryUnspecified)
		_ = filler.Preallocate(0, target.disk.MeasureSpace(testDirectory).GetBytesAboveFloor(space.Snapshot))
	})
	sources[0].beforeRead = func(readBytes int64) {
		if readBytes > 6<<20 {
			takeSpace()
		}
	}
	_, err := receiveSnapshot(t, target.Store, sources...)
	require.ErrorIs(t, err, ErrInsufficientSpace)
	require.NoError(t, target.Log.Append(&state.LogWrite{Data: storagetest.GenerateBytes(storagetest.NewRandom(1), 1<<20), MaxSlot: 100}))

	removeFillers(t, fileSystem)
	source := &testSource{store: sources[0].store}
	_, err = receiveSnapshot(t, target.Store, source)
	require.NoError(t, err)
	require.Less(t, source.readBytes.Load(), target.Store.GetSnapshotProgress().TotalBytes*3/4)
	require.Zero(t, target.Store.GetSnapshotProgress().MissingBytes)
	requireInstallation(t, target.Store, expected)
}

func TestStoreIsKeptIfTheSnapshotWouldNotFitWithoutIt(t *testing.T) {
	source := openTestStorage(t, newTestOptions(vfs.NewMem())).Store
	applyBatch(t, source, newRowBatch(100, 24))
	target, _ := openOutdatedStorage(t)
	target.Store.SetRedundantSlot(100)
	_, err := receiveSnapshot(t, target.Store, &testSource{store: source})
	require.ErrorIs(t, err, ErrInsufficientSpace)
	require.InDelta(t, 7<<20, target.Store.GetSnapshotProgress().MissingBytes, 2<<20, "the space of the store counts as free")
}

func TestStoreIsDiscardedWhileItsWritesWaitForSpace(t *testing.T) {
	for name, batch := range map[string]*state.WriteBatch{"record": newRecordBatch(outdatedSlot + 1), "flush": newRowBatch(outdatedSlot+1, 4)} {
		t.Run(name, func(t *testing.T) {
			target, fileSystem := openOutdatedStorage(t)
			require.NoError(t, fileSystem.FillDisk(testDirectory))
			result := make(chan error, 1)
			go func() {
				_, err := target.Store.Apply(batch)
				if err == nil {
					err = target.Store.useEngine((*engine).flushBatches)
				}
				result <- err
			}()
			require.Eventually(t, func() bool { return target.disk.IsWriteBlocked() }, time.Minute, time.Millisecond)
			require.NoError(t, target.Store.DiscardStore(batch.AppliedSlot))
			err := <-result // If another writer was blocked first, the call may have followed DiscardStore.
			require.True(t, errors.Is(err, disk.ErrWriteCanceled) || errors.Is(err, errStoreDiscarded), "the write ended with %v", err)
			require.NoError(t, target.Err())
			requireDiscarded(t, target, batch.AppliedSlot)
			require.Greater(t, target.GetMetrics().AvailableBytes, int64(13<<20))
		})
	}
}

func TestDiscardAndSnapshotSurviveCrashAtEveryWrite(t *testing.T) {
	t.Parallel()
	source, batches := openLoadedStorage(t, newTestOptions(vfs.NewMem()), 6, 100)
	recorder := storagetest.NewCrashRecorder()
	recorder.SetEnabled(false)
	target := openTestStorage(t, newTestOptions(recorder))
	require.NoError(t, target.Log.Append(&state.LogWrite{Data: []byte("vote"), MaxSlot: 100}))
	applyBatch(t, target.Store, batches[0])
	require.NoError(t, target.Store.Flush())
	applyBatch(t, target.Store, batches[1])
	recorder.SetEnabled(true)

	require.NoError(t, target.Store.DiscardStore(20))
	recorder.Confirmed.Store(20)
	installSnapshot(t, source.Store, target.Store)
	recorder.Confirmed.Store(60)
	require.NoError(t, target.WriteIdentity(nil))
	var slots []state.Slot
	checkImages(t, recorder, func(recovered *Storage, confirmed int64) {
		slot := recovered.Store.GetAppliedSlot()
		slots = append(slots, slot)
		require.GreaterOrEqual(t, int64(slot), confirmed)
		if slot == 10 {
			newModel(batches[0]).requireEqual(t, recovered.Store)
			require.NoError(t, recovered.Store.DiscardStore(slot))
		}
		if slot < 60 {
			requireDiscarded(t, recovered, slot)
			installSnapshot(t, source.Store, recovered.Store)
		}
		newModel(batches...).requireEqual(t, recovered.Store)
	})
	slices.Sort(slots)
	require.Equal(t, []state.Slot{10, 20, 60}, slices.Compact(slots))
}

func TestSnapshotTakesTheSpaceOfRecordsOnlyIfItThenFits(t *testing.T) {
	fileSystem, err := faultfs.NewLimited(vfs.NewMem(), testDirectory, 32<<20)
	require.NoError(t, err)
	options := newTestOptions(fileSystem)
	options.RecordBytes = 32 << 20
	target := openTestStorage(t, options).Store
	for slot := range state.Slot(outdatedSlot) {
		batch := newRecordBatch(slot + 1)
		batch.RecordsNeededAfter, batch.Records[0].Data = slot, storagetest.GenerateBytes(storagetest.NewRandom(uint64(slot)), 3<<19)
		applyBatch(t, target, batch)
		require.NoError(t, target.Flush())
	}
	largeSource := openTestStorage(t, newTestOptions(vfs.NewMem())).Store
	applyBatch(t, largeSource, newRowBatch(100, 28))
	_, err = receiveSnapshot(t, target, &testSource{store: largeSource})
	require.ErrorIs(t, err, ErrInsufficientSpace)
	require.False(t, isCompacted(t, target, 0))
	require.Less(t, target.GetSnapshotProgress().MissingBytes, int64(10<<20))

	sources, expected := openReplicas(t, 1)
	_, err = receiveSnapshot(t, target, sources...)
	require.NoError(t, err)
	require.False(t, isCompacted(t, target, outdatedSlot-1))
	requireInstallation(t, target, expected)
}

func TestSnapshotMayUseAllButOneGiBOfALargeDisk(t *testing.T) {
	for totalBytes := int64(32 << 30); totalBytes <= 64<<40; totalBytes *= 2 {
		sample := space.Sample{TotalBytes: totalBytes, AvailableBytes: 5 << 30}
		require.EqualValues(t, 4<<30, sample.GetRoom(space.Snapshot), "disk of %d GiB", totalBytes>>30)
		require.EqualValues(t, 256<<20, sample.GetFloorBytes(space.Compaction), "disk of %d GiB", totalBytes>>30)
	}
}
