package storage

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/storage/frame"
	"github.com/forestamp/forestamp/internal/server/storage/records"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
)

const testRecordDirectory = "/data/store/records"

// applyRecord applies and flushes one record, after elapsed cluster time.
func applyRecord(t testing.TB, store *Store, elapsed time.Duration, data []byte) *state.WriteBatch {
	slot := store.GetAppliedSlot() + state.Slot(elapsed/state.SlotWidth)
	batch := &state.WriteBatch{AppliedSlot: slot, RecordsNeededAfter: slot - 1, Records: []state.SlotRecord{{Slot: slot, Data: data}}}
	applyBatch(t, store, batch)
	require.NoError(t, store.Flush())
	return batch
}

// An hour at 15,000 trades/s is 24 GB. The test divides that, and a disk of 1 TB, by 1,000.
func TestDefaultRetentionIsAShareOfTheDisk(t *testing.T) {
	const diskBytes, bytesPerHour = 1e9, 24e6
	fileSystem := vfs.NewMem()
	fileSystem.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: diskBytes, AvailBytes: diskBytes / 2})
	options := newTestOptions(fileSystem)
	options.FlushInterval = time.Millisecond
	storage, data := openTestStorage(t, options), storagetest.GenerateBytes(storagetest.NewRandom(1), bytesPerHour/10)
	for range 60 {
		applyRecord(t, storage.Store, time.Hour/10, data)
	}
	metrics := storage.GetMetrics()
	require.LessOrEqual(t, metrics.RecordBytes, int64(diskBytes/10))
	require.Greater(t, records.GetSlotAge(metrics.CompactedSlot, storage.Store.GetAppliedSlot()), 3*time.Hour)
}

func TestRecordsAreDeletedByAge(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	options.FlushInterval = time.Millisecond
	storage, expected := openTestStorage(t, options), newModel()
	for range 60 {
		expected.applyBatch(applyRecord(t, storage.Store, time.Hour, []byte("record")))
	}
	read := state.RecordRead{After: storage.GetMetrics().CompactedSlot, Through: storage.Store.GetAppliedSlot(), MaxBytes: math.MaxInt}
	require.False(t, expected.requireRecords(t, storage.Store, read))
	age := records.GetSlotAge(read.After, read.Through)
	require.GreaterOrEqual(t, age, DefaultRecordAge)
	require.LessOrEqual(t, age, DefaultRecordAge*5/4)
}

func TestNearlyFullDiskOverridesPinsButNotNeededRecords(t *testing.T) {
	fileSystem := vfs.NewMem()
	options := newTestOptions(fileSystem)
	options.RecordBytes = 1
	store, data := openTestStorage(t, options).Store, storagetest.GenerateBytes(storagetest.NewRandom(1), records.BlockBytes)
	store.engine.Load().leases.PinRecords(0, 0)
	fileSystem.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1e9, AvailBytes: 5e7})
	for range 3 {
		applyRecord(t, store, time.Second, data)
	}
	require.False(t, isCompacted(t, store, 0))
	fileSystem.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1e9, AvailBytes: 1e7})
	batch := applyRecord(t, store, time.Second, data)
	require.True(t, isCompacted(t, store, 0))
	require.False(t, isCompacted(t, store, batch.RecordsNeededAfter))
}

// writeRecordFiles returns a closed store with fileCount record files, all of them needed.
func writeRecordFiles(t *testing.T, fileCount int) (Options, *model) {
	options, random, expected := newTestOptions(vfs.NewMem()), storagetest.NewRandom(1), newModel()
	options.RecordBytes = 1
	storage := openTestStorage(t, options)
	for index := range state.Slot(fileCount) {
		batch := &state.WriteBatch{AppliedSlot: 10*index + 9, Records: []state.SlotRecord{
			{Slot: 10*index + 3, Data: []byte("first")}, {Slot: 10*index + 5, Data: storagetest.GenerateBytes(random, records.BlockBytes)}}}
		applyBatch(t, storage.Store, batch)
		expected.applyBatch(batch)
	}
	require.NoError(t, storage.Close())
	require.Len(t, storagetest.ListPaths(t, options.FS, testRecordDirectory, ".rec"), fileCount)
	return options, expected
}

func TestMetadataDoesNotGrowWithRecordFiles(t *testing.T) {
	options, expected := writeRecordFiles(t, 500)
	store := openTestStorage(t, options).Store
	expected.requireEqual(t, store)
	require.Len(t, store.engine.Load().durable.RecordExtents, 1)
}

func TestGapInNeededRecordsIsAnError(t *testing.T) {
	for _, index := range []int{0, 2} {
		options, _ := writeRecordFiles(t, 4)
		for _, suffix := range []string{".rec", ".idx"} {
			require.NoError(t, options.FS.Remove(storagetest.ListPaths(t, options.FS, testRecordDirectory, suffix)[index]))
		}
		_, err := Open(testDirectory, options)
		require.ErrorContains(t, err, fmt.Sprintf("to %d are missing", 10*index+5))
	}
}

func TestMissingRecordFileThatNoGroupNeedsPreventsTheStart(t *testing.T) {
	for _, version := range []int{wire.Version6 - 1, wire.Version6} {
		for index := range 4 {
			for _, suffixes := range [][]string{{".rec"}, {".rec", ".idx"}} {
				options, expected := writeRecordFiles(t, 4)
				options.RecordBytes, options.GetActiveVersion = 0, func() int { return version }
				storage, batch := openTestStorage(t, options), &state.WriteBatch{AppliedSlot: 100, RecordsNeededAfter: 100}
				applyBatch(t, storage.Store, batch)
				expected.applyBatch(batch)
				require.NoError(t, storage.Close())
				files := readTree(t, options.FS, testDirectory)
				for _, suffix := range suffixes {
					require.NoError(t, options.FS.Remove(storagetest.ListPaths(t, options.FS, testRecordDirectory, suffix)[index]))
				}
				remaining := readTree(t, options.FS, testRecordDirectory)
				if version < wire.Version6 && index == 0 && len(suffixes) == 2 { // An earlier release deletes the oldest file without a marker.
					expected.requireEqual(t, openTestStorage(t, options).Store)
					continue
				}
				_, err := Open(testDirectory, options)
				require.ErrorContains(t, err, fmt.Sprintf("to %d are missing", 10*index+5))
				require.Equal(t, remaining, readTree(t, options.FS, testRecordDirectory))

				options.FS = createTree(t, files)
				require.False(t, isCompacted(t, openTestStorage(t, options).Store, 0))
			}
		}
	}
}

func TestRecordsThatTheLastFlushDeletedPermitTheStart(t *testing.T) {
	options, expected := writeRecordFiles(t, 4)
	options.GetActiveVersion = func() int { return wire.Version6 }
	storage, batch := openTestStorage(t, options), &state.WriteBatch{AppliedSlot: 100, RecordsNeededAfter: 30}
	applyBatch(t, storage.Store, batch)
	expected.applyBatch(batch)
	require.NoError(t, storage.Close())
	require.Len(t, storagetest.ListPaths(t, options.FS, testRecordDirectory, ".rec"), 1)
	expected.requireEqual(t, openTestStorage(t, options).Store)
}

func TestDamagedIndexIsRecomputed(t *testing.T) {
	options, expected := writeRecordFiles(t, 3)
	storagetest.FlipBit(t, options.FS.(*vfs.MemFS), storagetest.ListPaths(t, options.FS, testRecordDirectory, ".idx")[1], frame.HeaderBytes)
	expected.requireEqual(t, openTestStorage(t, options).Store)
}

// Format 1 has no index files, and lists every extent in the metadata.
func TestRecordsOfFormat1AreKept(t *testing.T) {
	options, expected := writeRecordFiles(t, 4)
	var extents []schema.RecordExtent
	for _, path := range storagetest.ListPaths(t, options.FS, testRecordDirectory, ".idx") {
		var extent schema.RecordExtent
		_, err := fmt.Sscanf(options.FS.PathBase(path), "%d-%d-%d-%d.idx", &extent.FirstSlot, &extent.LastSlot, new(state.Slot), &extent.Bytes)
		require.NoError(t, err)
		extents = append(extents, extent)
		require.NoError(t, options.FS.Remove(path))
	}
	useDatabase(t, options.FS, func(database *pebble.DB) {
		value, err := json.Marshal(schema.Metadata{Version: 1, AppliedSlot: expected.last.AppliedSlot, RecordExtents: extents})
		require.NoError(t, errors.Join(err, database.Set(schema.MetadataKey, value, pebble.NoSync)))
	})
	for range 2 {
		storage := openTestStorage(t, options)
		require.False(t, expected.requireRecords(t, storage.Store, state.RecordRead{Through: expected.last.AppliedSlot, MaxBytes: math.MaxInt}))
		require.NoError(t, storage.Close())
	}
}

// A lost or misdirected write can leave a valid block of other slots, as from an earlier use of the file.
func TestMisplacedRecordBlockIsReported(t *testing.T) {
	const blockCount = 4
	options := newTestOptions(vfs.NewMem())
	storage := openTestStorage(t, options)
	applyRecord(t, storage.Store, time.Second, []byte("record")) // Only the first block is compressed.
	start := int(storage.GetMetrics().RecordBytes)
	for range blockCount {
		applyRecord(t, storage.Store, time.Second, []byte("record"))
	}
	require.NoError(t, storage.Close())
	path := storagetest.ListPaths(t, options.FS, testRecordDirectory, ".rec")[0]
	for index := range blockCount * blockCount {
		files, target, source := readTree(t, options.FS, testDirectory), index/blockCount, index%blockCount
		blocks := slices.Collect(slices.Chunk(files[path][start:], (len(files[path])-start)/blockCount))
		copy(blocks[target], blocks[source])
		damaged, err := Open(testDirectory, newTestOptions(createTree(t, files)))
		require.NoError(t, err)
		read := state.RecordRead{Through: damaged.Store.GetAppliedSlot(), MaxBytes: math.MaxInt}
		err = damaged.Store.ReadRecords(&read)
		if _ = damaged.Close(); source == target {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, path, "block %d replaced block %d, and the read returned %v", source, target, read.Records)
		}
	}
}
