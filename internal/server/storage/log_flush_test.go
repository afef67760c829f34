package storage

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/state"
)

// Overwrites of one compressible value fill neither the write buffer nor the record files.
func TestDecodedSizeOfTheLogIsBounded(t *testing.T) {
	const chunkBytes = 256 << 10
	storage, data := openTestStorage(t, newTestOptions(vfs.NewMem())), make([]byte, chunkBytes)
	for slot := state.Slot(1); slot <= 2*MinMemoryBytes/chunkBytes; slot++ {
		storage.Log.Truncate(storage.Store.GetDurableSlot())
		require.NoError(t, storage.Log.Append(&state.LogWrite{Data: data, MaxSlot: slot}))
		applyBatch(t, storage.Store, &state.WriteBatch{
			AppliedSlot: slot, Entries: []state.Entry{{Key: "key", Value: data, Version: uint64(slot)}}, Records: []state.SlotRecord{{Slot: slot, Data: data}},
		})
		chunks, err := storage.Log.ReadChunks()
		require.NoError(t, err)
		require.LessOrEqual(t, len(chunks)*chunkBytes, MinMemoryBytes/2+2*chunkBytes, "decoded bytes of the log at slot %d", slot)
	}
}

func TestLoggedBytesStartAFlushBeforeApplyWaits(t *testing.T) {
	storage := openTestStorage(t, newTestOptions(vfs.NewMem()))
	require.NoError(t, storage.Log.Append(&state.LogWrite{Data: make([]byte, MinMemoryBytes/8), MaxSlot: 1}))
	applyBatch(t, storage.Store, &state.WriteBatch{AppliedSlot: 1})
	require.Eventually(t, func() bool { return storage.Store.GetDurableSlot() == 1 }, 20*time.Second, time.Millisecond)
}
