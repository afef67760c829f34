package storage

import (
	"io/fs"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
)

// The first collection finds a missing file only if no flush has created another with its number.
func TestNumberOfAMissingRowFileIsNotReused(t *testing.T) {
	source := openTestStorage(t, newTestOptions(vfs.NewMem())).Store
	applyBatch(t, source, newRowBatch(1, 1))
	for name, writeRows := range map[string]func(*Store){
		"flush":    func(store *Store) { applyBatch(t, store, newRowBatch(1, 1)) },
		"snapshot": func(store *Store) { installSnapshot(t, source, store) },
	} {
		t.Run(name, func(t *testing.T) {
			options := newTestOptions(vfs.NewMem())
			storage := openTestStorage(t, options)
			writeRows(storage.Store)
			require.NoError(t, storage.Store.Flush())
			rows := storage.Store.engine.Load().rows
			lastNumber := rows.GetNextNumber() - 1
			require.NoError(t, storage.Close())
			require.NoError(t, options.FS.Remove(rows.GetPath(lastNumber)))

			storage, err := Open(testDirectory, options)
			if err != nil { // The first collection has already run.
				require.ErrorIs(t, err, fs.ErrNotExist)
				return
			}
			defer func() { _ = storage.Close() }()
			require.Greater(t, storage.Store.engine.Load().rows.GetNextNumber(), lastNumber)
		})
	}
}

func newVersionedOptions(version int) Options {
	options := newTestOptions(vfs.NewMem())
	options.GetActiveVersion = func() int { return version }
	return options
}

func writeBalance(t *testing.T, store *Store, key, balance string) {
	applyBatch(t, store, &state.WriteBatch{AppliedSlot: store.GetAppliedSlot() + 1, Entries: []state.Entry{{Key: key, Value: []byte(balance), Version: 1}}})
	require.NoError(t, store.Flush())
}

// readBalance opens a copy of files, and returns the error of the start or of the read.
func readBalance(t *testing.T, files map[string][]byte, key string) (string, error) {
	storage, err := Open(testDirectory, newTestOptions(createTree(t, files)))
	if err != nil {
		return "", err
	}
	defer func() { _ = storage.Close() }()
	read := state.ReadBatch{Entries: []state.Entry{{Key: key}}}
	err = storage.Store.Read(&read)
	return string(read.Entries[0].Value), err
}

// requireRefusalOfForeignRowFile replaces the last row file of one closed store, which has a balance of 900, by that of another.
func requireRefusalOfForeignRowFile(t *testing.T, createStore func(balance string) vfs.FS) {
	own, other := createStore("900"), createStore("100")
	files, paths := readTree(t, own, testDirectory), storagetest.ListPaths(t, own, "/data/store/rows", rows.FileSuffix)
	balance, err := readBalance(t, files, "balance")
	require.NoError(t, err)
	require.Equal(t, "900", balance)

	path := paths[len(paths)-1]
	foreign := readTree(t, other, testDirectory)[path]
	require.Len(t, foreign, len(files[path]))
	files[path] = foreign
	balance, err = readBalance(t, files, "balance")
	require.ErrorContains(t, err, path, "the read returned %q", balance)
}

func TestRowFileOfAnotherStoreIsReported(t *testing.T) {
	for name, writeRow := range map[string]func(t *testing.T, store *Store, balance string){
		"flush": func(t *testing.T, store *Store, balance string) { writeBalance(t, store, "balance", balance) },
		"snapshot": func(t *testing.T, store *Store, balance string) {
			source := openTestStorage(t, newVersionedOptions(wire.Version6)).Store
			writeBalance(t, source, "balance", balance)
			installSnapshot(t, source, store)
		},
	} {
		t.Run(name, func(t *testing.T) {
			requireRefusalOfForeignRowFile(t, func(balance string) vfs.FS {
				options := newVersionedOptions(wire.Version6)
				storage := openTestStorage(t, options)
				writeRow(t, storage.Store, balance)
				require.NoError(t, storage.Close())
				return options.FS
			})
		})
	}
}

func TestRowFileOfAStoreOfAnotherVersionIsReported(t *testing.T) {
	for _, versions := range []map[string]int{{"900": wire.Version6, "100": wire.Version6 - 1}, {"900": wire.Version6 - 1, "100": wire.Version6}} {
		requireRefusalOfForeignRowFile(t, func(balance string) vfs.FS {
			options := newVersionedOptions(versions[balance])
			storage := openTestStorage(t, options)
			writeBalance(t, storage.Store, "balance", balance)
			require.NoError(t, storage.Close())
			options.GetActiveVersion = func() int { return wire.Version6 }
			storage = openTestStorage(t, options)
			applyBatch(t, storage.Store, &state.WriteBatch{AppliedSlot: 2})
			require.NoError(t, storage.Close())
			return options.FS
		})
	}
}

func TestRowFilesGetTheirMarkOnlyOnceVersion6IsActive(t *testing.T) {
	var unmarked [][]byte
	requireRefusalOfForeignRowFile(t, func(balance string) vfs.FS {
		options := newVersionedOptions(wire.Version6 - 1)
		storage := openTestStorage(t, options)
		writeBalance(t, storage.Store, "earlier", "1")
		require.NoError(t, storage.Close())
		unmarked = append(unmarked, readTree(t, options.FS, testDirectory)[storage.Store.engine.Load().rows.GetPath(1)])

		options.GetActiveVersion = func() int { return wire.Version6 }
		storage = openTestStorage(t, options)
		writeBalance(t, storage.Store, "balance", balance)
		require.NoError(t, storage.Close())
		earlier, err := readBalance(t, readTree(t, options.FS, testDirectory), "earlier")
		require.NoError(t, err)
		require.Equal(t, "1", earlier)
		return options.FS
	})
	require.NotEmpty(t, unmarked[0])
	require.Equal(t, unmarked[0], unmarked[1])
}
