package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/cache"
	"github.com/forestamp/forestamp/internal/server/storage/offheap"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/state"
)

func TestFlippedBitOfTheWriteBufferIsFatalAndReachesNoFile(t *testing.T) {
	const key = "{alice}/balance"
	for name, useRow := range map[string]func(*testing.T, *Store) error{
		"point read": func(t *testing.T, store *Store) error {
			require.False(t, store.ReadCached(&state.ReadBatch{Entries: []state.Entry{{Key: key}}}))
			return store.Read(&state.ReadBatch{Entries: []state.Entry{{Key: key}}})
		},
		"scan": func(_ *testing.T, store *Store) error {
			return store.Read(&state.ReadBatch{Ranges: []state.RangeRead{{Prefix: "{alice}", MaxRows: 1, MaxBytes: 100}}})
		},
		"flush": func(_ *testing.T, store *Store) error { return store.Flush() },
	} {
		t.Run(name, func(t *testing.T) {
			options := newTestOptions(vfs.NewMem())
			storage := openTestStorage(t, options)
			waitForFilters(t, storage.Store)
			writeBalance(t, storage.Store, key, "50")
			// A value of this size is not in the row cache.
			applyBatch(t, storage.Store, &state.WriteBatch{AppliedSlot: 2, Entries: []state.Entry{{Key: key, Value: make([]byte, 200<<10), Version: 2}}})
			memory := storage.Store.engine.Load().memory
			chains, sealedEnds := memory.AcquireChains(schema.GetPartitionHash(state.DataSpace, key))
			unflushed, _ := cache.CollectRows(chains, sealedEnds, schema.DataKeys.Start, schema.DataKeys.End)
			unflushed[0].GetDatabaseValue()[1] ^= 8
			memory.ReleaseChains(chains)

			require.ErrorIs(t, useRow(t, storage.Store), offheap.ErrCorruption)
			require.ErrorIs(t, storage.Close(), offheap.ErrCorruption)
			require.Equal(t, state.Slot(1), storage.Store.GetDurableSlot())
		})
	}
}
