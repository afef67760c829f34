package records

import (
	"bytes"
	"math"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/frame"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
)

// openRecords opens a store whose files end at budgetBytes/16.
func openRecords(t *testing.T, fileSystem vfs.FS, budgetBytes int64, stored *schema.Metadata) *Store {
	store, err := Open(disk.New(fileSystem, nil), "/records", Options{BudgetBytes: budgetBytes, MaxAge: time.Hour, GetTime: time.Now}, stored)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func TestMaxBytesBoundsTheDecodedSizeOfARecordRead(t *testing.T) {
	const recordCount, recordBytes = 2000, BlockBytes / 4
	var written []state.SlotRecord
	for index := range recordCount {
		written = append(written, state.SlotRecord{Slot: state.Slot(index + 1), Data: bytes.Repeat([]byte{byte(index)}, recordBytes)})
	}
	store := openRecords(t, vfs.NewMem(), 0, &schema.Metadata{})
	require.NoError(t, store.AppendRecords(written))
	for _, maxBytes := range []int{1, BlockBytes, 1 << 20} {
		for after := range state.Slot(5) { // Each offset within a block.
			decoded, err := store.readSpan(after, recordCount, maxBytes)
			require.NoError(t, err)
			require.NotEmpty(t, decoded)
			require.Less(t, len(decoded)*recordBytes, maxBytes+2*BlockBytes, "decoded bytes for maxBytes %d after slot %d", maxBytes, after)
		}
	}
}

func TestMemoryDoesNotGrowWithRecordFiles(t *testing.T) {
	const fileCount = 500
	fileSystem, random, stored := vfs.NewMem(), storagetest.NewRandom(1), &schema.Metadata{AppliedSlot: fileCount}
	store := openRecords(t, fileSystem, 1, &schema.Metadata{})
	for index := range state.Slot(fileCount) {
		require.NoError(t, store.AppendRecords([]state.SlotRecord{{Slot: index + 1, Data: storagetest.GenerateBytes(random, BlockBytes)}}))
	}
	require.NoError(t, store.SyncRecords(store.SealRecords(stored)))
	store = openRecords(t, fileSystem, 1, stored)
	read := state.RecordRead{Through: fileCount, MaxBytes: math.MaxInt}
	require.NoError(t, store.ReadRecords(&read))
	require.Len(t, read.Records, fileCount)
	require.Len(t, store.segments, fileCount)
	indexCount := 0
	for _, segment := range store.segments {
		indexCount += min(len(segment.blocks), 1)
	}
	require.Equal(t, maxCachedIndexCount, indexCount)
}

func TestLargeRecordIsCopiedOnlyIntoItsFrame(t *testing.T) {
	const byteCount = 8 << 20
	for _, data := range [][]byte{storagetest.GenerateBytes(storagetest.NewRandom(1), byteCount), bytes.Repeat([]byte{1}, byteCount)} {
		records := []state.SlotRecord{{Slot: 1, Data: make([]byte, 1000)}, {Slot: 2, Data: data}, {Slot: 3, Data: []byte{1}}}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		encoded, recordCount := new(Store).appendFrame(nil, records)
		runtime.ReadMemStats(&after)
		require.Less(t, int(after.TotalAlloc-before.TotalAlloc), byteCount*3/2)

		const lastSlotBytes = 8
		decoded, err := s2.Decode(nil, encoded[frame.HeaderBytes+lastSlotBytes:])
		require.NoError(t, err)
		require.Equal(t, 2, recordCount)
		require.True(t, bytes.Equal(AppendSlotRecord(AppendSlotRecord(nil, records[0]), records[1]), decoded))
	}
}

func FuzzDecodeRecordBlock(f *testing.F) {
	f.Add([]byte("\x01\x02ab\x03\x00"))
	f.Add([]byte("\x01\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"))
	f.Fuzz(func(t *testing.T, plain []byte) {
		records, err := appendDecodedBlock(nil, frame.Encode(frame.AppendCompressed(make([]byte, 8), plain)), 0)
		if err != nil {
			require.ErrorIs(t, err, errRecordBlock)
		}
		for _, record := range records {
			require.Contains(t, string(plain), string(record.Data))
		}
	})
}
