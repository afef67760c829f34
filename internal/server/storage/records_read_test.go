package storage

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/records"
	"github.com/forestamp/forestamp/internal/state"
)

func TestRecordReadEndsAtMaxBytesWithinABlock(t *testing.T) {
	const recordCount, recordBytes = 2000, records.BlockBytes / 4
	store, batch := openTestStorage(t, newTestOptions(vfs.NewMem())).Store, &state.WriteBatch{AppliedSlot: recordCount}
	for index := range recordCount {
		batch.Records = append(batch.Records, state.SlotRecord{Slot: state.Slot(index + 1), Data: bytes.Repeat([]byte{byte(index)}, recordBytes)})
	}
	applyBatch(t, store, batch)
	expected := newModel(batch)
	for _, maxBytes := range []int{1, records.BlockBytes, 1 << 20} {
		for after := range state.Slot(5) { // Each offset within a block.
			require.False(t, expected.requireRecords(t, store, state.RecordRead{After: after, Through: recordCount, MaxBytes: maxBytes}))
		}
	}
}
