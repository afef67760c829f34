package storage

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
)

// writeSuccessiveTables returns a closed directory, the path of its table with the key "balance", and the previous such table, of equal size.
func writeSuccessiveTables(t *testing.T, isCompacted bool) (map[string][]byte, string, []byte) {
	options := newTestOptions(vfs.NewMem())
	var contents []byte
	var path string
	var tables [][]byte
	for _, value := range []string{"100", "200", "300"} {
		storage := openTestStorage(t, options)
		waitForFilters(t, storage.Store)
		entries := []state.Entry{{Key: "balance", Value: []byte(value), Version: 1}}
		applyBatch(t, storage.Store, &state.WriteBatch{AppliedSlot: 1, Entries: entries})
		require.NoError(t, storage.Store.Flush())
		if isCompacted {
			require.NoError(t, storage.Store.engine.Load().database.Compact(t.Context(), schema.DataKeys.Start, schema.DataKeys.End, false))
		}
		require.NoError(t, storage.Close())
		files := readTree(t, options.FS, testDirectory)
		for _, tablePath := range storagetest.ListPaths(t, options.FS, "/data/store/state", ".sst") {
			if bytes.Contains(files[tablePath], []byte("balance")) {
				path, contents = tablePath, files[tablePath]
			}
		}
		tables = append(tables, contents)
	}
	require.Len(t, tables[1], len(tables[2]))
	return readTree(t, options.FS, testDirectory), path, tables[1]
}

func requireCorruptTable(t *testing.T, files map[string][]byte, path string) {
	storage, err := Open(testDirectory, newTestOptions(createTree(t, files)))
	read := state.ReadBatch{Entries: []state.Entry{{Key: "balance"}}}
	if err == nil {
		err = storage.Store.Read(&read)
		_ = storage.Close()
	}
	require.ErrorContains(t, err, path, "the read returned %q", read.Entries[0].Value)
}

// A device that drops the write of a new table can leave it with the blocks of a deleted one.
func TestTableWithTheContentsOfAnEarlierOneIsReported(t *testing.T) {
	for _, isCompacted := range []bool{false, true} {
		t.Run(fmt.Sprint(isCompacted), func(t *testing.T) {
			files, path, earlier := writeSuccessiveTables(t, isCompacted)
			files[path] = earlier
			requireCorruptTable(t, files, path)
		})
	}
}

func TestDamagedFooterOfATableIsReportedOrHarmless(t *testing.T) {
	t.Parallel()
	directory := closedDirectory{}.addBatches(t, 1)
	path := slices.Max(storagetest.ListPaths(t, createTree(t, directory.files), "/data/store/state", ".sst"))
	for distance := 1; distance <= 53; distance++ {
		_ = directory.openChanged(t, func(files map[string][]byte) { // It verifies every result unless there is an error.
			files[path] = slices.Clone(files[path])
			files[path][len(files[path])-distance] ^= 1
		})
	}
}
