package storage

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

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
	options, random := newTestOptions(vfs.NewMem()), newRandom(1)
	storage, batch := openTestStorage(t, options), &state.WriteBatch{AppliedSlot: 1}
	for index := range uint64(100) {
		batch.Entries = append(batch.Entries, state.Entry{Space: state.ResultSpace, Key: getResultKey(1, index), Value: generateBytes(random, 4000), Version: 1})
	}
	applyBatch(t, storage.Store, batch)
	require.NoError(t, storage.Close())
	files := readTree(t, options.FS, testDirectory)
	path := slices.MaxFunc(listPaths(t, options.FS, "/data/store/state", ".sst"), func(a, b string) int { return len(files[a]) - len(files[b]) })
	table, err := newGuardedFS(options.FS, nil).Open(path)
	require.NoError(t, err)
	device, err := options.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	for offset := pageBytes; offset < len(files[path]); offset += pageBytes {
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
	require.Len(t, listPaths(t, fileSystem, "/data/store/state", ".crc"), len(listPaths(t, fileSystem, "/data/store/state", ".sst")))
}
