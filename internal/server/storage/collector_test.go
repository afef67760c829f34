package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/faultfs"
	"github.com/forestamp/forestamp/internal/txn"
)

const testRowDirectory = "/data/store/rows"

// newCollectingOptions selects row files of 16 KiB, of which few may be open.
func newCollectingOptions(fileSystem vfs.FS) Options {
	options := newTestOptions(fileSystem)
	options.minGarbageBytes, options.OpenTableCount = 512<<10, MinOpenTableCount
	return options
}

// clearMemory flushes, and makes the following reads of all existing keys go to the files.
func clearMemory(t *testing.T, store *Store) {
	require.NoError(t, store.Flush())
	store.engine.Load().memory.EvictRows()
}

// collectAllFiles copies every flushed row.
func collectAllFiles(t *testing.T, store *Store) {
	e := store.engine.Load()
	_, err := e.finishRowFiles()
	assert.NoError(t, err)
	var victims []*rows.File
	for _, usage := range e.rows.ListUsage() {
		victims = append(victims, usage.File)
	}
	_, err = e.collectGarbage(t.Context(), victims)
	assert.NoError(t, err)
}

// With 25 ignored bits the keys have only 30 fingerprints.
func TestCollectingStoreMatchesModel(t *testing.T) {
	for seed, test := range []struct{ maxValueBytes, ignoredBitCount int }{{20, 25}, {300, 22}, {300, 0}, {12_000, 21}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			random, expected, options := storagetest.NewRandom(uint64(seed)), newModel(), newCollectingOptions(vfs.NewMem())
			options.FlushInterval, options.ignoredFingerprintBitCount = time.Millisecond, test.ignoredBitCount
			storage := openTestStorage(t, options)
			var view *View
			var viewRows []txn.Row
			for index := 1; index <= 150; index++ {
				batch := generateBatch(random, index, test.maxValueBytes)
				if batch.Records = nil; index%3 == 0 && batch.Entries[0].Space == state.DataSpace && batch.Entries[0].Version != 0 {
					batch.Entries[0].Value = bytes.Repeat(batch.Entries[0].Value, 20)
				}
				applyBatch(t, storage.Store, batch)
				expected.applyBatch(batch)
				clearMemory(t, storage.Store)
				switch random.IntN(12) {
				case 0, 1, 2:
					collectAllFiles(t, storage.Store)
				case 3, 4, 5:
					storage.Store.engine.Load().index.StaleCount.Add(1 << 30) // A refresh is due.
					_, err := storage.Store.engine.Load().collectGarbage(t.Context(), nil)
					require.NoError(t, err)
				case 6:
					if view != nil {
						require.Equal(t, viewRows, readViewRows(t, view))
						view.Close()
						require.NoError(t, storage.Close())
						storage = openTestStorage(t, options)
					}
					view, viewRows = cutStore(t, storage.Store), expected.getSortedRows()
				}
				read := state.ReadBatch{Ranges: getAccountRanges()[index%accountCount:][:1]}
				read.Ranges[0].MaxRows, read.Ranges[0].MaxBytes = 1+random.IntN(30), 1+random.IntN(20*test.maxValueBytes)
				expectedRange := expected.readRange(read.Ranges[0])
				for range 200 {
					read.Entries = append(read.Entries, state.Entry{Key: generateKey(random)})
				}
				require.NoError(t, storage.Store.Read(&read))
				require.Equal(t, expectedRange, read.Ranges[0])
				for _, entry := range read.Entries {
					require.Equal(t, state.Entry{Key: entry.Key, Value: expected.rows[entry.Key].Value, Version: expected.rows[entry.Key].Version}, entry)
				}
			}
			expected.requireEqual(t, storage.Store)
		})
	}
}

func TestReadsAndWritesRaceWithCollections(t *testing.T) {
	t.Parallel()
	const keyCount, batchCount = 300, 200
	options := newCollectingOptions(vfs.NewMem())
	options.FlushInterval, options.ignoredFingerprintBitCount = time.Millisecond, 20
	store := openTestStorage(t, options).Store
	var versions [keyCount]atomic.Uint64
	var workers sync.WaitGroup
	workers.Go(func() {
		for store.GetAppliedSlot() < batchCount && !t.Failed() {
			store.engine.Load().index.StaleCount.Add(1 << 30) // A refresh is due.
			collectAllFiles(t, store)
		}
	})
	workers.Go(func() {
		for index := 1; store.GetAppliedSlot() < batchCount && !t.Failed(); index = index%(keyCount-1) + 1 {
			minimums := [2]uint64{versions[index-1].Load(), versions[index].Load()}
			read := state.ReadBatch{
				Entries: []state.Entry{{Key: getQueueKey(index - 1)}},
				Ranges:  []state.RangeRead{{Prefix: getQueueKey(index), MaxRows: 1, MaxBytes: 1}},
			}
			assert.NoError(t, store.Read(&read))
			assert.GreaterOrEqual(t, read.Entries[0].Version, minimums[0])
			assert.GreaterOrEqual(t, append(read.Ranges[0].Rows, txn.Row{})[0].Version, minimums[1])
		}
	})
	random := storagetest.NewRandom(1)
	for slot := uint64(1); slot <= batchCount; slot++ {
		batch, indexes := &state.WriteBatch{AppliedSlot: state.Slot(slot)}, random.Perm(keyCount)[:20]
		for _, index := range indexes {
			batch.Entries = append(batch.Entries, state.Entry{Key: getQueueKey(index), Value: storagetest.GenerateBytes(random, 700), Version: slot})
		}
		applyBatch(t, store, batch)
		for _, index := range indexes {
			versions[index].Store(slot)
		}
		clearMemory(t, store)
	}
	workers.Wait()
}

func TestRelocationYieldsToALaterFlush(t *testing.T) {
	store := openTestStorage(t, newTestOptions(vfs.NewMem())).Store
	waitForFilters(t, store)
	writeQueue(t, store, 0, 3, 1)
	require.NoError(t, store.Flush())
	e := store.engine.Load()
	iterator, err := e.database.NewIter(&pebble.IterOptions{LowerBound: schema.DataKeys.Start})
	require.NoError(t, err)
	for key, stored := range rows.GetIteratorRows(iterator) {
		e.relocator.batches[0].addRow(key, stored)
	}
	require.NoError(t, iterator.Close())
	_, err = e.relocator.copyRows(&e.relocator.batches[0])
	require.NoError(t, err)
	writeQueue(t, store, 0, 1, 0)
	writeQueue(t, store, 1, 2, 2)
	clearMemory(t, store)
	require.NoError(t, e.commitRelocations())
	read := state.ReadBatch{Entries: []state.Entry{{Key: getQueueKey(0)}, {Key: getQueueKey(1)}, {Key: getQueueKey(2)}}}
	require.NoError(t, store.Read(&read))
	require.Equal(t, []uint64{0, 2, 1}, []uint64{read.Entries[0].Version, read.Entries[1].Version, read.Entries[2].Version})
}

// overwriteRows writes and flushes values of 1,000 bytes for the queue's keys at indexes.
func overwriteRows(t *testing.T, store *Store, indexes []int) {
	batch, random := &state.WriteBatch{}, storagetest.NewRandom(1)
	for _, index := range indexes {
		batch.Entries = append(batch.Entries, state.Entry{Key: getQueueKey(index), Value: storagetest.GenerateBytes(random, 1000), Version: 1})
	}
	applyBatch(t, store, batch)
	require.NoError(t, store.Flush())
}

func TestCollectorBoundsGarbageAndAViewPinsOnlyItsFiles(t *testing.T) {
	t.Parallel()
	const keyCount, liveBytes = 2000, 2000 * 1000
	options, random := newCollectingOptions(vfs.NewMem()), storagetest.NewRandom(1)
	options.FlushInterval = time.Millisecond
	store := openTestStorage(t, options).Store
	e := store.engine.Load()
	e.collectionMutex.Lock() // The view would also pin the copies of a collection that is running at the cut.
	overwriteRows(t, store, random.Perm(keyCount))
	view := cutStore(t, store)
	e.collectionMutex.Unlock()
	expected := readViewRows(t, view)
	for range 40 {
		overwriteRows(t, store, random.Perm(keyCount)[:keyCount/10])
	}
	require.Eventually(t, func() bool { return getDirectoryBytes(options.FS, testRowDirectory) < 2.7*liveBytes }, time.Minute, time.Millisecond)
	require.Equal(t, expected, readViewRows(t, view))
	view.Close()
	require.Eventually(t, func() bool { return getDirectoryBytes(options.FS, testRowDirectory) < 1.5*liveBytes }, time.Minute, time.Millisecond)
}

func TestFilesThatALongViewPinsAreNotCopied(t *testing.T) {
	store, random := openTestStorage(t, newCollectingOptions(vfs.NewMem())).Store, storagetest.NewRandom(1)
	e := store.engine.Load()
	e.collectionMutex.Lock()
	defer e.collectionMutex.Unlock()
	overwriteRows(t, store, random.Perm(2000))
	view := cutStore(t, store)
	overwriteRows(t, store, random.Perm(2000)[:1000])
	e.viewMutex.Lock()
	view.pinnedAt = view.pinnedAt.Add(-longViewAge)
	e.viewMutex.Unlock()
	require.Empty(t, e.chooseVictims())
	view.Close()
	require.NotEmpty(t, e.chooseVictims())
}

func TestFilesWithoutLiveRowsAreDeletedOnAFullDisk(t *testing.T) {
	fileSystem := faultfs.New(vfs.NewMem())
	store := openTestStorage(t, newCollectingOptions(fileSystem)).Store
	waitForFilters(t, store)
	e := store.engine.Load()
	e.collectionMutex.Lock()
	overwriteRows(t, store, storagetest.NewRandom(1).Perm(1000))
	writeQueue(t, store, 0, 1000, 0)
	require.NoError(t, store.Flush())
	fileSystem.SetFull(true)
	defer fileSystem.SetFull(false)
	e.collectionMutex.Unlock()
	require.Eventually(t, func() bool { return len(storagetest.ListPaths(t, fileSystem, testRowDirectory, rows.FileSuffix)) == 1 }, time.Minute, time.Millisecond)
}

func TestCollectionCopiesNoMoreThanFits(t *testing.T) {
	fileSystem := &measuredFS{FS: vfs.NewMem()}
	storage := openTestStorage(t, newCollectingOptions(fileSystem.FS))
	overwriteRows(t, storage.Store, storagetest.NewRandom(1).Perm(2000))
	require.NoError(t, storage.Close())
	fileSystem.capacityBytes = getDirectoryBytes(fileSystem, "/data/store") * 5 / 4
	storage = openTestStorage(t, newCollectingOptions(fileSystem))
	collectAllFiles(t, storage.Store)
	require.Positive(t, storage.GetMetrics().CollectedBytes)
	require.Less(t, fileSystem.updatePeak(), fileSystem.capacityBytes)
	require.Len(t, readQueueKeys(t, storage.Store, 3000), 2000)
}

func TestCollectionSurvivesCrashAtEveryWrite(t *testing.T) {
	t.Parallel()
	recorder, random := storagetest.NewCrashRecorder(), storagetest.NewRandom(3)
	options := newCollectingOptions(recorder)
	options.OnDurable = func(slot state.Slot) { recorder.Confirmed.Store(int64(slot)) }
	store := openTestStorage(t, options).Store
	var batches []*state.WriteBatch
	for index := 1; index <= 3; index++ {
		batches = append(batches, generateBatch(random, index, 3000))
		batches[index-1].Records = nil
		applyBatch(t, store, batches[index-1])
		require.NoError(t, store.Flush())
		collectAllFiles(t, store)
		require.Eventually(t, func() bool { return !store.engine.Load().rows.HasRetiredFileBelow(1000) }, time.Minute, time.Millisecond)
	}
	imageCount := checkImages(t, recorder, func(recovered *Storage, confirmed int64) {
		slot := recovered.Store.GetAppliedSlot()
		require.GreaterOrEqual(t, int64(slot), confirmed)
		expected := newModel(batches[:slot/10]...)
		expected.requireEqual(t, recovered.Store)
		collectAllFiles(t, recovered.Store)
		clearMemory(t, recovered.Store)
		expected.requireEqual(t, recovered.Store)
	})
	require.Greater(t, imageCount, 200)
}

// writeInlineStore writes a store of format 2.
func writeInlineStore(t *testing.T, fileSystem vfs.FS, rowCount int) *model {
	random, batch := storagetest.NewRandom(1), &state.WriteBatch{AppliedSlot: 5}
	useDatabase(t, fileSystem, func(database *pebble.DB) {
		writes := database.NewBatch()
		require.NoError(t, writes.Set(schema.MetadataKey, []byte(`{"version":2,"shard_count":4000,"applied_slot":5}`), nil))
		for index := range rowCount {
			entry := state.Entry{Key: fmt.Sprintf("account/with/long/prefix/{%d}/%d", index%accountCount, index), Value: storagetest.GenerateBytes(random, 2000), Version: 3}
			batch.Entries = append(batch.Entries, entry)
			require.NoError(t, writes.Set(schema.KeyCodec{ShardCount: 4000}.AppendKey(nil, state.DataSpace, entry.Key), schema.AppendValue(nil, entry.Version, entry.Value), nil))
		}
		require.NoError(t, writes.Commit(pebble.NoSync))
	})
	return newModel(batch)
}

func TestConversionOfFormat2SurvivesCrashAtEveryWrite(t *testing.T) {
	t.Parallel()
	const rowCount = 40
	recorder := storagetest.NewCrashRecorder()
	recorder.SetEnabled(false)
	expected := writeInlineStore(t, recorder, rowCount)
	recorder.SetEnabled(true)
	storage := openTestStorage(t, newCollectingOptions(recorder))
	expected.requireEqual(t, storage.Store)
	waitForFilters(t, storage.Store)
	require.Less(t, storage.Store.engine.Load().database.Metrics().Total().TablesSize, int64(rowCount*200))
	require.NoError(t, storage.Close())
	for _, image := range recorder.Images {
		useDatabase(t, image.FileSystem, func(database *pebble.DB) {
			stored, err := schema.ReadMetadata(database)
			require.NoError(t, err)
			iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: schema.DataKeys.Start})
			require.NoError(t, err)
			for _, value := range rows.GetIteratorRows(iterator) {
				require.False(t, stored.Version == 2 && rows.IsAddress(value), "an earlier release would open the store and misread it")
			}
			require.NoError(t, iterator.Close())
		})
	}
	imageCount := checkImages(t, recorder, func(recovered *Storage, _ int64) {
		expected.requireEqual(t, recovered.Store)
		waitForFilters(t, recovered.Store)
		clearMemory(t, recovered.Store)
		before := recovered.GetMetrics().OrderedReadCount
		expected.requireEqual(t, recovered.Store)
		require.LessOrEqual(t, recovered.GetMetrics().OrderedReadCount, before+2)
	})
	require.Greater(t, imageCount, 100)
}

func TestLostRowFileIsFatal(t *testing.T) {
	for _, isTruncated := range []bool{false, true} {
		options := newTestOptions(vfs.NewMem())
		storage, _ := openLoadedStorage(t, options, 3, 100)
		require.NoError(t, storage.Close())
		path := slices.Max(storagetest.ListPaths(t, options.FS, testRowDirectory, rows.FileSuffix))
		require.NoError(t, options.FS.Remove(path))
		if isTruncated {
			require.NoError(t, disk.New(options.FS, options.Logger).WriteFrameFile(path, nil))
		}
		storage, err := Open(testDirectory, options)
		if err == nil {
			<-storage.Failed()
			err = storage.Err()
			_ = storage.Close()
		}
		if require.ErrorContains(t, err, path); !isTruncated {
			require.ErrorIs(t, err, fs.ErrNotExist)
		}
	}
}

// The point index rounds the five pages of the row up to six.
func TestUnsyncedPagesAfterTheLastRowAreIgnoredAndErased(t *testing.T) {
	test, random := newErasureTest(t), storagetest.NewRandom(1)
	entry, unsynced := state.Entry{Key: "key", Value: storagetest.GenerateBytes(random, 4*rows.PageBytes), Version: 1}, storagetest.GenerateBytes(random, rows.PageBytes)
	test.applyAfter(time.Second, state.WriteBatch{Entries: []state.Entry{entry}})
	require.NoError(t, test.storage.Close())
	file, err := test.options.FS.OpenReadWrite(storagetest.ListPaths(t, test.options.FS, testRowDirectory, rows.FileSuffix)[0], vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(bytes.Clone(unsynced), 5*rows.PageBytes)
	require.NoError(t, errors.Join(err, file.Close()))
	test.storage = openTestStorage(t, test.options)
	waitForFilters(t, test.storage.Store)
	read := state.ReadBatch{Entries: []state.Entry{{Key: entry.Key}}}
	require.NoError(t, test.storage.Store.Read(&read))
	require.Equal(t, entry, read.Entries[0])
	test.stayIdle()
	require.Empty(t, storagetest.FindFiles(test.options.FS, testDirectory, unsynced))
}

// newPausingFS pauses the first read of a file whose stack matches pattern. It signals on the channel, and then waits for a signal.
func newPausingFS(base vfs.FS, pattern string) (vfs.FS, chan struct{}) {
	var hasPaused atomic.Bool
	signals, expression := make(chan struct{}), regexp.MustCompile("(?s)"+pattern)
	return errorfs.Wrap(base, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && expression.Match(debug.Stack()) && !hasPaused.Swap(true) {
			signals <- struct{}{}
			<-signals
		}
		return nil
	})), signals
}

func TestRangeReadKeepsTheFilesThatItHasYetToRead(t *testing.T) {
	fileSystem, signals := newPausingFS(vfs.NewMem(), "readPayload.*readRange")
	store := openTestStorage(t, newCollectingOptions(fileSystem)).Store
	overwriteRows(t, store, storagetest.NewRandom(1).Perm(100))
	clearMemory(t, store)
	var reader sync.WaitGroup
	defer reader.Wait()
	defer close(signals)
	reader.Go(func() { assert.Len(t, readQueueKeys(t, store, 1000), 100) })
	<-signals
	collectAllFiles(t, store)
	files := store.engine.Load().rows
	require.Never(t, func() bool { return files.GetTotalBytes() < 2*100*1000 }, 100*time.Millisecond, time.Millisecond)
}

func TestBuildOfThePointIndexUndoesNoDeletion(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	storage := openTestStorage(t, options)
	const lastIndex = 3000
	writeQueue(t, storage.Store, 0, lastIndex+1, 1)
	require.NoError(t, storage.Close())
	var signals chan struct{}
	options.FS, signals = newPausingFS(options.FS, "readDataBlock.*indexFirstKeys")
	store := openTestStorage(t, options).Store
	<-signals
	// The flush waits for the paused step, which has not seen the deletion.
	time.AfterFunc(200*time.Millisecond, func() { close(signals) })
	writeQueue(t, store, lastIndex, lastIndex+1, 0)
	clearMemory(t, store)
	waitForFilters(t, store)
	read := state.ReadBatch{Entries: []state.Entry{{Key: getQueueKey(lastIndex)}}}
	require.NoError(t, store.Read(&read))
	require.Zero(t, read.Entries[0].Version)
}

// adjustableSpaceFS reports availableBytes of a disk of 1 GiB.
type adjustableSpaceFS struct {
	vfs.FS
	availableBytes atomic.Uint64
}

func (f *adjustableSpaceFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: f.availableBytes.Load()}, nil
}

func TestLongViewPausesConversionButNotCollection(t *testing.T) {
	const rowCount = 40
	fileSystem := &adjustableSpaceFS{FS: vfs.NewMem()}
	fileSystem.availableBytes.Store(60 << 20) // Below the threshold of Converter.MayConvert.
	expected := writeInlineStore(t, fileSystem, rowCount)
	store := openTestStorage(t, newCollectingOptions(fileSystem)).Store
	waitForFilters(t, store)
	e, view := store.engine.Load(), cutStore(t, store)
	defer view.Close()
	require.NoError(t, view.WaitForFlush(t.Context()))
	e.viewMutex.Lock()
	view.pinnedAt = view.pinnedAt.Add(-longViewAge)
	e.viewMutex.Unlock()

	fileSystem.availableBytes.Store(1 << 30)
	result := make(chan error, 1)
	for range 2 {
		go func() {
			_, err := e.collectGarbage(t.Context(), nil)
			result <- err
		}()
		require.Eventually(t, func() bool { return len(result) > 0 }, 30*time.Second, time.Millisecond)
		require.NoError(t, <-result)
	}
	require.Equal(t, expected.getSortedRows(), readViewRows(t, view))
	require.Greater(t, e.database.Metrics().Total().TablesSize, int64(rowCount*200))

	view.Close()
	require.Eventually(t, func() bool { return e.database.Metrics().Total().TablesSize < rowCount*200 }, time.Minute, time.Millisecond)
	expected.requireEqual(t, store)
}
