package storage

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/lsm"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
)

// useDatabase opens the Pebble database of a closed store, and flushes it after operation.
func useDatabase(t *testing.T, fileSystem vfs.FS, operation func(*pebble.DB)) {
	disk := disk.New(fileSystem, newTestOptions(nil).Logger)
	require.NoError(t, disk.CreateDirectory("/data/store/state"))
	database, err := pebble.Open("/data/store/state", lsm.NewOptions(disk, newMemoryBudget(MinMemoryBytes).blockCacheBytes))
	require.NoError(t, err)
	operation(database)
	require.NoError(t, errors.Join(database.Flush(), database.Close()))
}

// writeLegacyStore writes a store of format 1 with rowCount rows and results.
func writeLegacyStore(t *testing.T, fileSystem vfs.FS, rowCount, valueBytes int) *model {
	random, batch := storagetest.NewRandom(1), &state.WriteBatch{AppliedSlot: 5}
	for index := range rowCount {
		batch.Entries = append(batch.Entries,
			state.Entry{Key: fmt.Sprintf("account/with/long/prefix/{%d}/%d", index%accountCount, index), Value: storagetest.GenerateBytes(random, valueBytes), Version: 3},
			state.Entry{Space: state.ResultSpace, Key: getResultKey(index, 1), Value: storagetest.GenerateBytes(random, 10), Version: 4})
	}
	useDatabase(t, fileSystem, func(database *pebble.DB) {
		writes := database.NewBatch()
		require.NoError(t, writes.Set(schema.MetadataKey, []byte(`{"version":1,"applied_slot":5}`), nil))
		for _, entry := range batch.Entries {
			key := append([]byte{schema.LegacyDataPrefix + byte(entry.Space)}, entry.Key...)
			require.NoError(t, writes.Set(key, schema.AppendValue(nil, entry.Version, entry.Value), nil))
		}
		require.NoError(t, writes.Commit(pebble.NoSync))
	})
	return newModel(batch)
}

// The store holds more than one flush, so that crashes fall between the migration's steps.
func TestMigrationSurvivesCrashAtEveryWrite(t *testing.T) {
	t.Parallel()
	recorder := storagetest.NewCrashRecorder()
	recorder.SetEnabled(false)
	expected := writeLegacyStore(t, recorder, 40, 3000)
	recorder.SetEnabled(true)
	options := newTestOptions(recorder)
	options.migrationStepBytes = 30_000
	storage := openTestStorage(t, options)
	recorder.SetEnabled(false) // The conversion that follows has its own test.
	require.Greater(t, storage.Store.engine.Load().database.Metrics().Ingest.Count, uint64(4))
	expected.requireEqual(t, storage.Store)
	imageCount := checkImages(t, recorder, func(recovered *Storage, _ int64) {
		expected.requireEqual(t, recovered.Store)
		hasLegacyEntries, err := lsm.CheckKeysExist(recovered.Store.engine.Load().database.DB, []byte{schema.LegacyDataPrefix}, []byte{schema.LegacyResultPrefix + 1})
		require.NoError(t, err)
		require.False(t, hasLegacyEntries)
	})
	require.Greater(t, imageCount, 100)
}

// A release of format 1 refuses any other version in the metadata.
func TestOpenWritesFormatVersion(t *testing.T) {
	for _, isLegacy := range []bool{false, true} {
		options := newTestOptions(vfs.NewMem())
		if isLegacy {
			writeLegacyStore(t, options.FS, 1, 1)
		}
		require.NoError(t, openTestStorage(t, options).Close())
		useDatabase(t, options.FS, func(database *pebble.DB) {
			stored, err := schema.ReadMetadata(database)
			require.NoError(t, err)
			require.Equal(t, 5, stored.Version)
			stored.Version = wire.MaxVersion + 1
			value, err := json.Marshal(stored)
			require.NoError(t, errors.Join(err, database.Set(schema.MetadataKey, value, pebble.NoSync)))
		})
		_, err := Open(testDirectory, options)
		require.ErrorContains(t, err, fmt.Sprintf("format version is %d, expected 1 to %d", wire.MaxVersion+1, wire.MaxVersion))
	}
}

func TestWrongShardCountChangesNothing(t *testing.T) {
	options, refusal := newTestOptions(vfs.NewMem()), errors.New("wrong shard count")
	expected := writeLegacyStore(t, options.FS, 20, 10)
	require.NoError(t, disk.New(options.FS, options.Logger).WriteFrameFile("/data/IDENTITY", []byte("cluster")))
	wrongOptions := options
	wrongOptions.ShardCount, wrongOptions.BeforeMigration = 7, func([]byte) error { return refusal }
	_, err := Open(testDirectory, wrongOptions)
	require.ErrorIs(t, err, refusal)
	require.NoError(t, openTestStorage(t, options).Close())
	_, err = Open(testDirectory, wrongOptions)
	require.ErrorContains(t, err, "the store has shard count 4000, but the configured shard count is 7")
	expected.requireEqual(t, openTestStorage(t, options).Store)
}

// measuredFS reports a disk of capacityBytes, and records the peak size of the files below testDirectory.
type measuredFS struct {
	vfs.FS
	capacityBytes uint64

	mutex     sync.Mutex
	peakBytes uint64
}

// getDirectoryBytes omits the scratch directory, whose files are links to tables by the time they are removed.
func getDirectoryBytes(fileSystem vfs.FS, directory string) (totalBytes uint64) {
	names, _ := fileSystem.List(directory) // Files come and go during the search.
	for _, name := range names {
		if info, err := fileSystem.Stat(fileSystem.PathJoin(directory, name)); err == nil && !info.IsDir() {
			totalBytes += uint64(info.Size())
		} else if err == nil && name != disk.ScratchDirectoryName {
			totalBytes += getDirectoryBytes(fileSystem, fileSystem.PathJoin(directory, name))
		}
	}
	return totalBytes
}

func (f *measuredFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usedBytes := min(getDirectoryBytes(f.FS, "/data/store"), f.capacityBytes)
	return vfs.DiskUsage{TotalBytes: f.capacityBytes, UsedBytes: usedBytes, AvailBytes: f.capacityBytes - usedBytes}, nil
}

func (f *measuredFS) updatePeak() uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.peakBytes = max(f.peakBytes, getDirectoryBytes(f.FS, "/data/store"))
	return f.peakBytes
}

func (f *measuredFS) Remove(path string) error {
	f.updatePeak()
	return f.FS.Remove(path)
}

func TestMigrationFitsTheDiskOrChangesNothing(t *testing.T) {
	t.Parallel()
	fileSystem, refusalCount := &measuredFS{FS: vfs.NewMem()}, 0
	expected, options := writeLegacyStore(t, fileSystem.FS, 200, 60_000), newTestOptions(fileSystem)
	var log strings.Builder
	options.Logger = slog.New(slog.NewTextHandler(&log, nil))
	storeBytes := getDirectoryBytes(fileSystem, "/data/store")
	fileSystem.capacityBytes = storeBytes * 4 / 3
	storage, err := Open(testDirectory, options)
	for ; err != nil; storage, err = Open(testDirectory, options) {
		require.ErrorContains(t, err, "the store is unchanged")
		useDatabase(t, fileSystem.FS, func(database *pebble.DB) {
			stored, err := schema.ReadMetadata(database)
			require.NoError(t, err)
			require.Equal(t, 1, stored.Version)
		})
		fileSystem.capacityBytes, refusalCount = fileSystem.capacityBytes+storeBytes/10, refusalCount+1
	}
	expected.requireEqual(t, storage.Store)
	require.NoError(t, storage.Close())
	require.Positive(t, refusalCount)
	require.LessOrEqual(t, fileSystem.updatePeak(), fileSystem.capacityBytes)
	require.Contains(t, log.String(), "remaining_mib=11")
}
