package storage

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/space"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
)

func waitForRowBytesBelow(t *testing.T, store *Store, maxBytes int) {
	t.Helper()
	require.Eventually(t, func() bool { return store.engine.Load().rows.GetTotalBytes() < int64(maxBytes) }, time.Minute, time.Millisecond)
}

func TestRowsThatCrossNoPageBoundaryAreCollected(t *testing.T) {
	const liveBytes = 2 << 20
	for _, rowBytes := range []int{rows.PayloadBytes / 18, rows.PayloadBytes / 3, rows.PayloadBytes} {
		t.Run(fmt.Sprint(rowBytes), func(t *testing.T) {
			t.Parallel()
			options, random := newCollectingOptions(vfs.NewMem()), storagetest.NewRandom(1)
			options.FlushInterval = time.Millisecond
			store, keyCount := openTestStorage(t, options).Store, liveBytes/rowBytes
			waitForFilters(t, store)
			writeRows := func(rowCount int, version uint64) {
				const headerBytes, versionBytes = 3, 1
				batch := &state.WriteBatch{}
				for _, index := range random.Perm(keyCount)[:rowCount] {
					entry := state.Entry{Key: getQueueKey(index), Version: version}
					if version > 0 {
						entry.Value = storagetest.GenerateBytes(random, rowBytes-headerBytes-versionBytes-len(entry.Key))
					}
					batch.Entries = append(batch.Entries, entry)
				}
				applyBatch(t, store, batch)
				require.NoError(t, store.Flush())
			}
			writeRows(keyCount, 1)
			for range 8 {
				writeRows(keyCount/2, 1)
			}
			waitForRowBytesBelow(t, store, liveBytes*3/2)
			writeRows(keyCount, 0)
			waitForRowBytesBelow(t, store, liveBytes/2)
		})
	}
}

func TestSmallStoreKeepsLittleGarbage(t *testing.T) {
	t.Parallel()
	options := newTestOptions(vfs.NewMem())
	options.FlushInterval = time.Millisecond
	store := openTestStorage(t, options).Store
	for range 30 {
		overwriteRows(t, store, storagetest.NewRandom(1).Perm(1000))
	}
	waitForRowBytesBelow(t, store, 16<<20)
}

func TestCopiesOfRowsAreNoLargerThanTheOriginals(t *testing.T) {
	t.Parallel()
	storage, random := openTestStorage(t, newTestOptions(vfs.NewMem())), storagetest.NewRandom(1)
	// Two flushes write the compressible and the incompressible rows, which alternate in key order.
	for parity, value := range [][]byte{bytes.Repeat([]byte("text"), 1000), storagetest.GenerateBytes(random, 300)} {
		batch := &state.WriteBatch{AppliedSlot: state.Slot(parity + 1)}
		for index := range 200 {
			batch.Entries = append(batch.Entries, state.Entry{Key: getQueueKey(2*index + parity), Value: value, Version: 1})
		}
		applyBatch(t, storage.Store, batch)
		require.NoError(t, storage.Store.Flush())
	}
	maxBytes := storage.GetMetrics().RowBytes
	rebuilt := openTestStorage(t, newTestOptions(vfs.NewMem()))
	installSnapshot(t, storage.Store, rebuilt.Store)
	require.LessOrEqual(t, rebuilt.GetMetrics().RowBytes, maxBytes)
	reportProgress(t, rebuilt.Store, storage.Store, true) // The snapshot pins the files until then.
	collectAllFiles(t, storage.Store)
	require.Positive(t, storage.GetMetrics().CollectedBytes)
	require.LessOrEqual(t, storage.GetMetrics().CollectedBytes, maxBytes)
}

func TestDiskThatIsLowOnSpaceHasRoomToCopyItsLargestRowFile(t *testing.T) {
	for totalBytes := int64(1 << 30); totalBytes <= 64<<40; totalBytes *= 2 {
		space := space.Sample{TotalBytes: totalBytes}
		space.AvailableBytes = space.GetLowSpaceBytes() * 3 / 4 // Writes in flight and deletions have taken the rest.
		fileBytes := new(Options).getRowOptions(space).GetMaxFileBytes(totalBytes - space.AvailableBytes)
		for _, rowBytes := range []int64{32, 4000} {
			victim := &rows.Usage{TotalBytes: fileBytes, GarbageBytes: fileBytes / 20, Tally: rows.Tally{RowCount: fileBytes / rowBytes, RowBytes: fileBytes}}
			c := &collection{victims: []*rows.Usage{victim}}
			assert.Positive(t, c.limitVictims(space), "disk of %d GiB, rows of %d bytes", totalBytes>>30, rowBytes)
		}
	}
}

func TestSnapshotThatBarelyFitsLeavesRoomToCopyItsLargestRowFile(t *testing.T) {
	for snapshotBytes := int64(1 << 30); snapshotBytes <= 64<<40; snapshotBytes *= 2 {
		sample := space.Sample{TotalBytes: snapshotBytes + snapshotBytes/16, AvailableBytes: snapshotBytes + snapshotBytes/16}
		sample.AvailableBytes -= sample.GetSnapshotRoom(snapshotBytes)
		fileBytes := new(Options).getRowOptions(sample).GetMaxFileBytes(snapshotBytes)
		victim := &rows.Usage{TotalBytes: fileBytes, GarbageBytes: fileBytes / 20, Tally: rows.Tally{RowCount: fileBytes / 32, RowBytes: fileBytes}}
		assert.Positive(t, (&collection{victims: []*rows.Usage{victim}}).limitVictims(sample), "snapshot of %d GiB", snapshotBytes>>30)
	}
}

func TestFullDiskCollectsNoFileForItsUnusedEnd(t *testing.T) {
	t.Parallel()
	fileSystem := vfs.NewMem()
	store, batch := openTestStorage(t, newCollectingOptions(fileSystem)).Store, &state.WriteBatch{AppliedSlot: 1}
	for index := range 40_000 {
		batch.Entries = append(batch.Entries, state.Entry{Key: getQueueKey(index), Value: make([]byte, 30), Version: 1})
	}
	applyBatch(t, store, batch)
	require.NoError(t, store.Flush())
	e := store.engine.Load()
	e.collectionMutex.Lock()
	defer e.collectionMutex.Unlock()
	fileSystem.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 64 << 20, AvailBytes: 10 << 20})
	maxGarbageBytes, _ := e.getGarbageLimits(e.rows.GetTotals().LiveBytes, e.disk.MeasureSpace(e.directory))
	require.Greater(t, e.rows.GetTotals().GarbageBytes, maxGarbageBytes)
	require.Empty(t, e.chooseVictims())
	require.False(t, e.isRecountDue())
}

// Each collection leaves a small file of the rows that are never replaced.
func TestSmallFilesOfCollectionsAreMerged(t *testing.T) {
	t.Parallel()
	options, random := newTestOptions(vfs.NewMem()), storagetest.NewRandom(1)
	options.minGarbageBytes = 2 << 20
	store := openTestStorage(t, options).Store
	e := store.engine.Load()
	for round := range 4 * maxSmallFileCount {
		for _, version := range []uint64{1, 0} {
			batch := &state.WriteBatch{AppliedSlot: store.GetAppliedSlot() + 1}
			for index := range 6 {
				batch.Entries = append(batch.Entries, state.Entry{Key: fmt.Sprint("{a}temporary/", index), Value: storagetest.GenerateBytes(random, 500_000*int(version)), Version: version})
			}
			if version == 1 {
				batch.Entries = append(batch.Entries, state.Entry{Key: fmt.Sprint("{a}permanent/", round), Value: storagetest.GenerateBytes(random, 300), Version: 1})
			}
			applyBatch(t, store, batch)
			require.NoError(t, store.Flush())
		}
		_, err := e.collectGarbage(t.Context(), e.chooseVictims())
		require.NoError(t, err)
	}
	require.Less(t, e.rows.GetTotals().FileCount, int64(2*maxSmallFileCount))
}

func TestCollectionTakesAllFilesOfReplacedBalancesAndCopiesNoReceipt(t *testing.T) {
	const accountCount, receiptCount = 400, 100
	store, random := openTestStorage(t, newCollectingOptions(vfs.NewMem())).Store, storagetest.NewRandom(1)
	e := store.engine.Load()
	e.collectionMutex.Lock()
	defer e.collectionMutex.Unlock()
	for round := range 24 {
		batch := &state.WriteBatch{}
		for index := range accountCount + receiptCount {
			key := fmt.Sprintf("{account%d}/balance", index)
			if index >= accountCount {
				key = fmt.Sprintf("{receipt%d.%d}", round, index)
			}
			batch.Entries = append(batch.Entries, state.Entry{Key: key, Value: storagetest.GenerateBytes(random, 100), Version: 1})
		}
		applyBatch(t, store, batch)
		require.NoError(t, store.Flush())
	}
	var victimBytes, copiedBytes int64
	victims := e.chooseVictims()
	for _, usage := range e.rows.ListUsage() {
		if slices.Contains(victims, usage.File) {
			victimBytes, copiedBytes = victimBytes+usage.TotalBytes, copiedBytes+usage.TotalBytes-usage.GarbageBytes
		}
	}
	require.Greater(t, victimBytes, e.rows.GetTotals().GarbageBytes*2/3)
	require.Less(t, copiedBytes, victimBytes/10)
}

func TestCollectionCountsNoRowOfARunningFlushAsGarbage(t *testing.T) {
	var collect atomic.Pointer[func()]
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpLink { // An ingestion links its tables after the rows are written.
			if run := collect.Swap(nil); run != nil {
				(*run)()
			}
		}
		return nil
	}))
	store := openTestStorage(t, newTestOptions(fileSystem)).Store
	e := store.engine.Load()
	collect.Store(new(func() {
		_, err := e.collectGarbage(t.Context(), nil)
		assert.NoError(t, err)
	}))
	overwriteRows(t, store, storagetest.NewRandom(1).Perm(1000))
	require.Nil(t, collect.Load())
	require.Greater(t, e.rows.GetTotals().LiveBytes, int64(1000*1000))
}

// chooseVictimsOfALateCollection returns the files of a store whose garbage is half of its 4 MB of rows, divided by chooseVictims.
func chooseVictimsOfALateCollection(t *testing.T, diskUsage vfs.DiskUsage) (victims, others []*rows.Usage) {
	const rowCount = 4000
	fileSystem, random := vfs.NewMem(), storagetest.NewRandom(1)
	store := openTestStorage(t, newCollectingOptions(fileSystem)).Store
	e := store.engine.Load()
	waitUntil(e.hasCountedGarbage.Load)
	e.collectionMutex.Lock()
	defer e.collectionMutex.Unlock()
	overwriteRows(t, store, random.Perm(rowCount))
	overwriteRows(t, store, random.Perm(rowCount)[:rowCount/2])
	fileSystem.TestingSetDiskUsage(diskUsage)
	files := e.chooseVictims()
	for _, usage := range e.rows.ListUsage() {
		if slices.Contains(files, usage.File) {
			victims = append(victims, usage)
		} else {
			others = append(others, usage)
		}
	}
	return victims, others
}

func TestLateCollectionFreesAllGarbageAboveTheLimit(t *testing.T) {
	victims, others := chooseVictimsOfALateCollection(t, vfs.DiskUsage{TotalBytes: 512 << 20, AvailBytes: 256 << 20})
	liveBytes, _ := rows.SumUsage(append(victims, others...))
	require.LessOrEqual(t, rows.SumReclaimableBytes(others), liveBytes*(maxGarbagePercent+5)/100) // The parts of pages add up in small files.
}

func TestLateCollectionLeavesSpaceForTheWritesDuringIt(t *testing.T) {
	const spareBytes = 384 << 10
	shortageBytes := space.Sample{TotalBytes: 512 << 20}.GetShortage()
	victims, _ := chooseVictimsOfALateCollection(t, vfs.DiskUsage{TotalBytes: 512 << 20, AvailBytes: uint64(shortageBytes + spareBytes)})
	copiedBytes, freedBytes := rows.SumUsage(victims)
	require.Positive(t, freedBytes)
	require.Less(t, copiedBytes, int64(spareBytes/2))
}

func TestCollectionNearAShortageWaitsForTheDeletionOfTheLastVictims(t *testing.T) {
	const rowCount = 4000
	fileSystem, random := vfs.NewMem(), storagetest.NewRandom(1)
	store := openTestStorage(t, newCollectingOptions(fileSystem)).Store
	e := store.engine.Load()
	waitUntil(e.hasCountedGarbage.Load)
	overwriteRows(t, store, random.Perm(rowCount))
	view := cutStore(t, store)
	defer view.Close()
	require.NoError(t, store.Flush())
	collectAllFiles(t, store)
	e.collectionMutex.Lock()
	defer e.collectionMutex.Unlock()
	overwriteRows(t, store, random.Perm(rowCount)[:rowCount/2])
	fileSystem.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 512 << 20, AvailBytes: uint64(space.Sample{TotalBytes: 512 << 20}.GetShortage() + 1<<20)})
	require.Empty(t, e.chooseVictims())
	view.Close()
	require.NoError(t, e.rows.DeleteRetiredFiles())
	require.NotEmpty(t, e.chooseVictims())
}
