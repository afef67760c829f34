package storage

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/frame"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
)

// A device that drops some writes of a new table can leave the blocks of a deleted one before its footer.
func TestTableWithTheBlocksOfAnEarlierOneIsReported(t *testing.T) {
	for _, isCompacted := range []bool{false, true} {
		files, path, earlier := writeSuccessiveTables(t, isCompacted)
		copy(files[path], earlier[:len(earlier)-sstable.TableFormatPebblev4.FooterSize()])
		requireCorruptTable(t, files, path)
	}
}

// The page cache hides a lost or misdirected write until long after the table was opened.
func TestPageThatChangesInAnOpenTableIsReported(t *testing.T) {
	options, random := newTestOptions(vfs.NewMem()), storagetest.NewRandom(1)
	storage, batch := openTestStorage(t, options), &state.WriteBatch{AppliedSlot: 1}
	for index := range uint64(100) {
		batch.Entries = append(batch.Entries, state.Entry{Space: state.ResultSpace, Key: getResultKey(1, index), Value: storagetest.GenerateBytes(random, 4000), Version: 1})
	}
	applyBatch(t, storage.Store, batch)
	require.NoError(t, storage.Close())
	files := readTree(t, options.FS, testDirectory)
	path := slices.MaxFunc(storagetest.ListPaths(t, options.FS, "/data/store/state", ".sst"), func(a, b string) int { return len(files[a]) - len(files[b]) })
	table, err := disk.New(options.FS, nil).Open(path)
	require.NoError(t, err)
	device, err := options.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	for offset := frame.PageBytes; offset < len(files[path]); offset += frame.PageBytes {
		expected := files[path][offset-10 : min(offset+10, len(files[path]))]
		actual := make([]byte, len(expected))
		for _, stored := range [][]byte{files[path][:len(expected)-10], expected[10:]} {
			_, err = device.WriteAt(bytes.Clone(stored), int64(offset))
			require.NoError(t, err)
			if _, err = table.ReadAt(actual, int64(offset-10)); bytes.Equal(stored, expected[10:]) {
				require.NoError(t, err)
				require.Equal(t, expected, actual)
			} else {
				require.ErrorContains(t, err, path)
			}
		}
	}
	require.NoError(t, errors.Join(table.Close(), device.Close()))
}

func TestPageChecksumsAreDeletedWithTheirTable(t *testing.T) {
	files, _, _ := writeSuccessiveTables(t, true)
	fileSystem := createTree(t, files)
	require.Len(t, storagetest.ListPaths(t, fileSystem, "/data/store/state", ".crc"), len(storagetest.ListPaths(t, fileSystem, "/data/store/state", ".sst")))
}

func listTablePaths(t *testing.T, store *Store) (paths []string) {
	levels, err := store.engine.Load().database.SSTables()
	require.NoError(t, err)
	for _, table := range slices.Concat(levels...) {
		paths = append(paths, "/data/store/state/"+table.BackingSSTNum.String()+disk.TableSuffix)
	}
	return paths
}

// listUnverifiedPaths returns the tables whose reads no checksum file covers.
func listUnverifiedPaths(t *testing.T, fileSystem vfs.FS, tablePaths []string) (paths []string) {
	for _, path := range tablePaths {
		hasChecksums, err := disk.New(fileSystem, nil).CheckHasChecksums(path)
		if require.NoError(t, err); !hasChecksums {
			paths = append(paths, path)
		}
	}
	return paths
}

func TestPageChecksumsSurviveAPowerLoss(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	storage, _ := openLoadedStorage(t, newTestOptions(fileSystem), 8, 100)
	listUnverifiedAfterCrash := func() []string {
		for { // A background compaction may change the tables meanwhile.
			paths := listTablePaths(t, storage.Store)
			if image := fileSystem.CrashClone(vfs.CrashCloneCfg{}); slices.Equal(paths, listTablePaths(t, storage.Store)) {
				return listUnverifiedPaths(t, image, paths)
			}
		}
	}
	require.Empty(t, listUnverifiedAfterCrash(), "after flushes")
	require.NoError(t, storage.Store.engine.Load().database.Compact(t.Context(), nil, []byte{0xff}, false))
	require.Empty(t, listUnverifiedAfterCrash(), "after a compaction")
}

// Nothing else rewrites a table of the bottom level that holds no garbage.
func TestTablesWithoutPageChecksumsAreRewritten(t *testing.T) {
	for _, isCompacted := range []bool{false, true} {
		options := newTestOptions(vfs.NewMem())
		storage, batches := openLoadedStorage(t, options, 8, 100)
		if e := storage.Store.engine.Load(); isCompacted {
			require.NoError(t, e.rewriteTables(t.Context(), schema.KeyRange{Start: schema.MetadataKey, End: schema.ReplicatedKeys.End}, time.Now()))
		}
		require.NoError(t, storage.Close())
		for _, path := range storagetest.ListPaths(t, options.FS, "/data/store/state", ".crc") {
			require.NoError(t, options.FS.Remove(path))
		}
		store := openTestStorage(t, options).Store
		require.Eventually(t, func() bool { return len(listUnverifiedPaths(t, options.FS, listTablePaths(t, store))) == 0 }, 30*time.Second, 10*time.Millisecond)
		newModel(batches...).requireEqual(t, store)
	}
}
