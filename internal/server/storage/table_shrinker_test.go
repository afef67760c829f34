package storage

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/space"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/faultfs"
)

func getTableBytes(store *Store) int64 {
	return store.engine.Load().database.Metrics().Total().TablesSize
}

// writeInlineTables writes a store of format 2 whose bottom level has tableCount tables of 1 MB.
func writeInlineTables(t *testing.T, fileSystem vfs.FS, tableCount int) *model {
	expected := writeInlineStore(t, vfs.NewMem(), 500*tableCount)
	writeInlineStore(t, fileSystem, 0)
	useDatabase(t, fileSystem, func(database *pebble.DB) {
		for rows := range slices.Chunk(expected.getSortedRows(), 500) {
			for _, row := range rows {
				require.NoError(t, database.Set(schema.KeyCodec{ShardCount: 4000}.AppendKey(nil, state.DataSpace, row.Key), schema.AppendValue(nil, row.Version, row.Value), pebble.NoSync))
			}
			require.NoError(t, database.Compact(t.Context(), schema.DataKeys.Start, schema.DataKeys.End, false))
		}
	})
	return expected
}

// The disk lacks room for the conversion, and for a compaction of the tables below one flush. As in a minority, no write is refused.
func TestOverwritesOfInlineValuesDoNotFillTheDisk(t *testing.T) {
	t.Parallel()
	base := vfs.NewMem()
	expected := writeInlineTables(t, base, 24)
	disk, err := faultfs.NewLimited(base, testDirectory, 36<<20)
	require.NoError(t, err)
	storage := openTestStorage(t, newCollectingOptions(unlockedFS{disk}))
	defer time.AfterFunc(2*time.Minute, storage.CancelSpaceWaits).Stop()
	rows, random := expected.getSortedRows(), storagetest.NewRandom(2)
	for indexes := range slices.Chunk(random.Perm(len(rows)), 500) {
		batch := &state.WriteBatch{AppliedSlot: 6}
		for _, index := range indexes {
			batch.Entries = append(batch.Entries, state.Entry{Key: rows[index].Key, Value: storagetest.GenerateBytes(random, 2000), Version: 4})
		}
		applyBatch(t, storage.Store, batch)
		expected.applyBatch(batch)
		require.NoError(t, storage.Store.Flush())
		require.NoError(t, storage.checkSpace())
	}
	require.NoError(t, storage.Close())
	expected.requireEqual(t, openTestStorage(t, newCollectingOptions(disk)).Store)
}

// openShrinkableStorage returns a store that cannot convert its inline values, a view of it, and the model of both.
func openShrinkableStorage(t *testing.T, fileSystem *adjustableSpaceFS) (*Storage, *View, *model) {
	fileSystem.availableBytes.Store(60 << 20)
	expected := writeInlineStore(t, fileSystem, 40)
	storage := openTestStorage(t, newCollectingOptions(fileSystem))
	waitForFilters(t, storage.Store)
	view := cutStore(t, storage.Store)
	require.NoError(t, view.WaitForFlush(t.Context()))
	return storage, view, expected
}

// deleteRows deletes and flushes every period-th row.
func deleteRows(t *testing.T, store *Store, expected *model, period int) {
	batch := &state.WriteBatch{AppliedSlot: store.GetAppliedSlot() + 1}
	for rows := range slices.Chunk(expected.getSortedRows(), period) {
		batch.Entries = append(batch.Entries, state.Entry{Key: rows[0].Key})
	}
	applyBatch(t, store, batch)
	expected.applyBatch(batch)
	require.NoError(t, store.Flush())
}

func TestShrinkerWaitsForViewsAndSurvivesCrashAtEveryWrite(t *testing.T) {
	t.Parallel()
	recorder := storagetest.NewCrashRecorder()
	recorder.SetEnabled(false)
	storage, view, expected := openShrinkableStorage(t, &adjustableSpaceFS{FS: recorder})
	store, viewRows, tableBytes := storage.Store, expected.getSortedRows(), getTableBytes(storage.Store)
	deleteRows(t, store, expected, 2)
	waitUntilShrinkerWaits(t, store.engine.Load())
	require.Never(t, func() bool { return getTableBytes(store) < tableBytes }, 4*minFlushGap, time.Millisecond)
	require.Equal(t, viewRows, readViewRows(t, view))

	recorder.SetEnabled(true)
	view.Close()
	require.Eventually(t, func() bool {
		return getTableBytes(store) < tableBytes*2/3 && !store.engine.Load().database.IsShrinking()
	}, time.Minute, time.Millisecond)
	recorder.SetEnabled(false)
	require.Greater(t, checkImages(t, recorder, func(recovered *Storage, _ int64) { expected.requireEqual(t, recovered.Store) }), 5)

	deleteRows(t, store, expected, 1)
	require.Eventually(t, func() bool { return getTableBytes(store) < tableBytes/8 }, time.Minute, time.Millisecond)
	expected.requireEqual(t, store)
}

func TestReadsAndTheReplacementOfARangeExcludeEachOther(t *testing.T) {
	t.Parallel()
	fileSystem, signals := newPausingFS(vfs.NewMem(), "IngestAndExcise")
	store := openTestStorage(t, newTestOptions(fileSystem)).Store
	writeQueue(t, store, 0, 2, 1)
	clearMemory(t, store)
	e := store.engine.Load()
	var workers sync.WaitGroup
	defer workers.Wait()
	defer close(signals)

	var isPinReleased, hasRead atomic.Bool
	pin := e.rows.PinFiles()
	time.AfterFunc(4*minFlushGap, func() {
		isPinReleased.Store(true)
		e.rows.ReleasePin(pin)
	})
	workers.Go(func() {
		for ; !hasRead.Load(); time.Sleep(time.Millisecond) {
			if err := e.replaceRange(t.Context(), schema.DataKeys); !errors.Is(err, errRangeInUse) && !assert.NoError(t, err) {
				return
			}
		}
	})
	<-signals
	assert.True(t, isPinReleased.Load())
	workers.Go(func() {
		defer hasRead.Store(true)
		assert.Len(t, readQueueKeys(t, store, 3), 2)
	})
	workers.Go(func() {
		defer hasRead.Store(true)
		if iterator, err := e.newDataIterator(schema.DataKeys); assert.NoError(t, err) {
			assert.True(t, iterator.First())
			assert.NoError(t, iterator.Close())
		}
	})
	require.Never(t, hasRead.Load, 4*minFlushGap, time.Millisecond)
}

// The write of the manifest finds no space, as on a file system without a reserve.
func TestReplacementThatWaitsForSpaceBlocksNoDeletion(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	storage := openTestStorage(t, newTestOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "MANIFEST-") {
			return syscall.ENOSPC
		}
		return nil
	}))))
	writeQueue(t, storage.Store, 0, 2, 1)
	clearMemory(t, storage.Store)
	e := storage.Store.engine.Load()
	var workers sync.WaitGroup
	defer workers.Wait()
	isFull.Store(true)
	defer isFull.Store(false)
	workers.Go(func() { assert.NoError(t, e.replaceRange(t.Context(), schema.DataKeys)) })
	require.Eventually(t, func() bool { return e.disk.IsWriteBlocked() }, time.Minute, time.Millisecond)

	var hasReturned atomic.Bool
	workers.Go(func() {
		defer hasReturned.Store(true)
		assert.NoError(t, storage.checkSpace())
		assert.NoError(t, e.rows.DeleteRetiredFiles())
	})
	require.Eventually(t, hasReturned.Load, 10*time.Second, time.Millisecond)
}

// compactionCountingFS counts the open outputs of compactions, and reports a full disk after a write to one.
type compactionCountingFS struct {
	*adjustableSpaceFS
	openCount atomic.Int64
}

type countedFile struct {
	vfs.File
	fileSystem *compactionCountingFS
}

func (f *compactionCountingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	if err != nil || category != disk.CompactionWriteCategory {
		return file, err
	}
	f.openCount.Add(1)
	return countedFile{file, f}, nil
}

func (f countedFile) Write(data []byte) (int, error) {
	f.fileSystem.availableBytes.Store(1 << 20)
	return f.File.Write(data)
}

func (f countedFile) Close() error {
	f.fileSystem.openCount.Add(-1)
	return f.File.Close()
}

func TestCompactionWithoutSpaceEndsAndClosesItsOutput(t *testing.T) {
	t.Parallel()
	fileSystem := &compactionCountingFS{adjustableSpaceFS: &adjustableSpaceFS{FS: vfs.NewMem()}}
	fileSystem.availableBytes.Store(60 << 20) // Below the threshold of Converter.MayConvert.
	expected := writeInlineStore(t, fileSystem.FS, 1000)
	storage := openTestStorage(t, newTestOptions(fileSystem))
	result := make(chan error, 1)
	go func() { result <- storage.Store.engine.Load().rewriteTables(t.Context(), schema.DataKeys, time.Now()) }()
	require.Eventually(t, func() bool { return len(result) > 0 }, 30*time.Second, time.Millisecond)
	require.ErrorIs(t, <-result, disk.ErrNoCompactionSpace)
	expected.requireEqual(t, storage.Store)
	require.NoError(t, storage.Close())
	require.Zero(t, fileSystem.openCount.Load())
}

func TestFlushLeavesTheLastSpaceToACollection(t *testing.T) {
	t.Parallel()
	fileSystem := &adjustableSpaceFS{}
	fileSystem.availableBytes.Store(1 << 30)
	var signals chan struct{}
	fileSystem.FS, signals = newPausingFS(vfs.NewMem(), "copyRows")
	store := openTestStorage(t, newCollectingOptions(fileSystem)).Store
	resumeCollection := sync.OnceFunc(func() { close(signals) })
	defer resumeCollection()
	overwriteRows(t, store, storagetest.NewRandom(1).Perm(2000))
	overwriteRows(t, store, storagetest.NewRandom(2).Perm(2000)[:1000])
	<-signals
	fileSystem.availableBytes.Store(20 << 20)
	require.Eventually(t, store.disk.IsLowOnSpace, time.Minute, time.Millisecond)
	writeQueue(t, store, 0, 1, 2)
	result := make(chan error, 1)
	go func() { result <- store.Flush() }()
	require.Never(t, func() bool { return len(result) > 0 }, 10*minFlushGap, time.Millisecond)
	resumeCollection()
	require.Eventually(t, func() bool { return len(result) > 0 }, 30*time.Second, time.Millisecond, "later collections keep the flush waiting")
	require.NoError(t, <-result)
}

func TestConversionResumesWhenSpaceIsFreed(t *testing.T) {
	t.Parallel()
	const rowCount = 40
	fileSystem := &adjustableSpaceFS{FS: vfs.NewMem()}
	fileSystem.availableBytes.Store(60 << 20) // Below the threshold of Converter.MayConvert.
	expected := writeInlineStore(t, fileSystem, rowCount)
	store := openTestStorage(t, newCollectingOptions(fileSystem)).Store
	waitForFilters(t, store)
	require.Greater(t, getTableBytes(store), int64(rowCount*200))
	fileSystem.availableBytes.Store(200 << 20)
	require.Eventually(t, func() bool { return getTableBytes(store) < rowCount*200 }, 30*time.Second, time.Millisecond)
	expected.requireEqual(t, store)
}

// shrinkOnlyFS aborts each compaction, so that only the shrinker frees the space of tables.
type shrinkOnlyFS struct{ vfs.FS }

func (f shrinkOnlyFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == disk.CompactionWriteCategory && f.PathBase(path) != disk.ShrunkTableName {
		time.Sleep(minFlushGap) // Pebble retries at once.
		return nil, disk.ErrNoCompactionSpace
	}
	return f.FS.Create(path, category)
}

// The overwritten values are in the last tables, so the shrinker first passes ranges that it leaves unchanged.
func TestFlushThatDoesNotFitWaitsForTheShrinker(t *testing.T) {
	t.Parallel()
	base := vfs.NewMem()
	expected := writeInlineTables(t, base, 24)
	disk, err := faultfs.NewLimited(base, testDirectory, 36<<20)
	require.NoError(t, err)
	options := newCollectingOptions(shrinkOnlyFS{unlockedFS{disk}})
	options.MemoryBytes = 256 << 20
	storage := openTestStorage(t, options)
	defer time.AfterFunc(time.Minute, storage.CancelSpaceWaits).Stop()
	e := storage.Store.engine.Load()
	e.shrinkMutex.Lock()
	resumeShrinker := sync.OnceFunc(e.shrinkMutex.Unlock)
	defer resumeShrinker()
	deletions, rows := &state.WriteBatch{AppliedSlot: 6}, expected.getSortedRows()
	for index, row := range rows[len(rows)/4:] {
		if index%4 > 0 {
			deletions.Entries = append(deletions.Entries, state.Entry{Key: row.Key})
		}
	}
	applyBatch(t, storage.Store, deletions)
	expected.applyBatch(deletions)
	require.NoError(t, storage.Store.Flush())

	batch := newRowBatch(7, 13)
	applyBatch(t, storage.Store, batch)
	expected.applyBatch(batch)
	result := make(chan error, 1)
	go func() { result <- storage.Store.Flush() }()
	require.Never(t, func() bool { return e.disk.IsWriteBlocked() || len(result) > 0 }, 10*minFlushGap, time.Millisecond)
	resumeShrinker()
	require.NoError(t, <-result)
	expected.requireEqual(t, storage.Store)
}

// An entry of the ordered index is as large as its row, and the point index has no slot for most of the keys.
// Most of a row is its key, so the ordered index takes half of the disk, and each tombstone or copy adds to it.
func TestDeletingSmallKeysEndsLowSpace(t *testing.T) {
	t.Parallel()
	disk, err := faultfs.NewLimited(vfs.NewMem(), testDirectory, 64<<20)
	require.NoError(t, err)
	storage := openTestStorage(t, newTestOptions(disk))
	defer time.AfterFunc(2*time.Minute, storage.CancelSpaceWaits).Stop()
	writeKeys := func(batchIndex int, version uint64) {
		batch, random := &state.WriteBatch{AppliedSlot: storage.Store.GetAppliedSlot() + 1}, storagetest.NewRandom(uint64(batchIndex))
		for range 4000 {
			batch.Entries = append(batch.Entries, state.Entry{Key: fmt.Sprintf("%x", storagetest.GenerateBytes(random, 100)), Value: make([]byte, 8*version), Version: version})
		}
		applyBatch(t, storage.Store, batch)
		require.NoError(t, storage.Store.Flush())
	}
	batchCount := 0
	for ; storage.disk.MeasureSpace(testDirectory).GetBytesAboveFloor(space.Snapshot) > 0; batchCount++ {
		writeKeys(batchCount, 1)
	}
	for index := range batchCount * 3 / 5 {
		writeKeys(index, 0)
	}
	require.Eventually(t, func() bool {
		return storage.disk.MeasureSpace(testDirectory).GetBytesAboveFloor(space.Snapshot) > 1<<20
	}, 2*time.Minute, 10*time.Millisecond)
}

func TestNearlyFullDiskCollectsDeletedRowsOutsideThePointIndex(t *testing.T) {
	t.Parallel()
	disk := &adjustableSpaceFS{FS: vfs.NewMem()}
	disk.availableBytes.Store(1 << 30)
	options := newTestOptions(disk)
	options.minGarbageBytes = 16 << 20
	storage := openTestStorage(t, options)
	e := storage.Store.engine.Load()
	writeKeys := func(prefix string, keyCount, valueBytes int, version uint64) {
		batch, random := &state.WriteBatch{AppliedSlot: 1}, storagetest.NewRandom(1)
		for index := range keyCount {
			batch.Entries = append(batch.Entries, state.Entry{Key: fmt.Sprint(prefix, index), Value: storagetest.GenerateBytes(random, valueBytes), Version: version})
		}
		applyBatch(t, storage.Store, batch)
		require.NoError(t, storage.Store.Flush())
	}
	for index := range 12 { // The point index then admits no further small row.
		writeKeys(fmt.Sprint(index, "/"), int(e.index.GetSlotCount())/3/10, 1, 1)
	}
	writeKeys("receipt/", 20_000, 180, 1)
	_, err := e.collectGarbage(t.Context(), nil)
	require.NoError(t, err)
	rowBytes := storage.GetMetrics().RowBytes
	writeKeys("receipt/", 20_000, 0, 0)
	disk.availableBytes.Store(uint64(e.disk.MeasureSpace(testDirectory).GetLowSpaceBytes() - 1))
	require.Eventually(t, func() bool { return storage.GetMetrics().RowBytes < rowBytes-2<<20 }, time.Minute, 10*time.Millisecond)
}

// The deletions can free about 2.3 MiB each in the row files and in the ordered index, and the disk needs both.
func TestDeletingTheNewestKeysEndsLowSpace(t *testing.T) {
	t.Parallel()
	t.Run("row files of 16 KiB", func(t *testing.T) { checkDeletionOfTheNewestKeys(t, 512<<10, 2<<20) })
	t.Run("row files of 160 KiB", func(t *testing.T) { checkDeletionOfTheNewestKeys(t, 5<<20, 3584<<10) })
}

func checkDeletionOfTheNewestKeys(t *testing.T, minGarbageBytes, missingBytes int64) {
	t.Parallel()
	disk, err := faultfs.NewLimited(vfs.NewMem(), testDirectory, 64<<20)
	require.NoError(t, err)
	options := newCollectingOptions(disk)
	options.minGarbageBytes = minGarbageBytes
	storage := openTestStorage(t, options)
	defer time.AfterFunc(4*time.Minute, storage.CancelSpaceWaits).Stop()
	const batchKeyCount = 4000
	writeKeys := func(batchIndex int, version uint64) {
		batch, random := &state.WriteBatch{AppliedSlot: storage.Store.GetAppliedSlot() + 1}, storagetest.NewRandom(uint64(batchIndex))
		for range batchKeyCount {
			key := fmt.Sprintf("%016x%016x%016x", random.Uint64(), random.Uint64(), random.Uint64())
			batch.Entries = append(batch.Entries, state.Entry{Key: key, Value: make([]byte, 8*version), Version: version})
		}
		applyBatch(t, storage.Store, batch)
		require.NoError(t, storage.Store.Flush())
	}
	const batchCount = 60
	for index := range batchCount {
		writeKeys(index, 1)
	}
	e := storage.Store.engine.Load()
	_, err = e.collectGarbage(t.Context(), nil) // With the keys counted, the deletions are too few for a refresh.
	require.NoError(t, err)
	require.NoError(t, e.database.Compact(t.Context(), nil, []byte{0xff}, false)) // No compaction then changes the free space.
	e.database.TestOnlyWaitForCleaning()
	filler, err := disk.Create(disk.PathJoin(testDirectory, "filler"), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, filler.Preallocate(0, storage.disk.MeasureSpace(testDirectory).GetBytesAboveFloor(space.Snapshot)+missingBytes))
	rowBytes := storage.GetMetrics().RowBytes
	for index := batchCount * 5 / 6; index < batchCount; index++ {
		writeKeys(index, 0)
	}
	require.Eventually(t, func() bool {
		return storage.GetMetrics().RowBytes < rowBytes*9/10 && storage.disk.MeasureSpace(testDirectory).GetBytesAboveFloor(space.Snapshot) > 0
	}, 2*time.Minute, 10*time.Millisecond)
}
