package storage

import (
	"io/fs"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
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
