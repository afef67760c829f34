package storage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/state"
)

// writeTestLog writes chunks across several segments and closes the storage.
func writeTestLog(t *testing.T, fileSystem vfs.FS) ([][]byte, []chunkLocation) {
	storage, random := openTestStorage(t, newTestOptions(fileSystem)), newRandom(1)
	var written [][]byte
	for slot := range 8 {
		require.NoError(t, storage.Log.pool.adjustFreeSegments())
		written = append(written, generateBytes(random, 80_000))
		require.NoError(t, storage.Log.Append(&state.LogWrite{Data: written[slot], MaxSlot: state.Slot(slot)}))
	}
	require.NoError(t, storage.Close())
	return written, storage.Log.chunks
}

func requireChunks(t *testing.T, log *Log, expected [][]byte) {
	t.Helper()
	chunks, err := log.ReadChunks()
	require.NoError(t, err)
	require.Equal(t, expected, chunks)
}

func TestTornLogTailIsDropped(t *testing.T) {
	fileSystem := vfs.NewMem()
	written, locations := writeTestLog(t, fileSystem)
	flipBit(t, fileSystem, locations[7].segment.path, locations[7].getEnd()-1)

	storage := openTestStorage(t, newTestOptions(fileSystem))
	requireChunks(t, storage.Log, written[:7])
	written[7] = generateBytes(newRandom(2), 2*maxRetainedBufferBytes)
	require.NoError(t, storage.Log.Append(&state.LogWrite{Data: written[7]}))
	require.NoError(t, storage.Close())
	requireChunks(t, openTestStorage(t, newTestOptions(fileSystem)).Log, written)
}

func TestLogCorruptionNamesFileAndOffset(t *testing.T) {
	fileSystem := vfs.NewMem()
	_, locations := writeTestLog(t, fileSystem)
	for _, chunk := range locations[:7] {
		for _, distance := range []int64{0, 3, 4, 9, frameHeaderBytes, chunk.size - 1} {
			flipBit(t, fileSystem, chunk.segment.path, chunk.offset+distance)
			_, err := Open(testDirectory, newTestOptions(fileSystem))
			require.ErrorContains(t, err, fmt.Sprintf("file %s is corrupt at offset %d:", chunk.segment.path, chunk.offset))
			flipBit(t, fileSystem, chunk.segment.path, chunk.offset+distance)
		}
	}
	require.NoError(t, fileSystem.Remove(locations[0].segment.path))
	_, err := Open(testDirectory, newTestOptions(fileSystem))
	require.ErrorContains(t, err, "damaged or missing")
}

func TestTruncateDeletesOnlyAPrefix(t *testing.T) {
	log := openTestStorage(t, newTestOptions(vfs.NewMem())).Log
	appendChunk := func(slot state.Slot) {
		require.NoError(t, log.Append(&state.LogWrite{Data: []byte{byte(slot)}, MaxSlot: slot}))
	}
	for _, slot := range []state.Slot{1, 9, 2} {
		appendChunk(slot)
	}
	log.Truncate(5)
	appendChunk(3)
	requireChunks(t, log, [][]byte{{9}, {2}, {3}})
	log.Truncate(9)
	appendChunk(4)
	requireChunks(t, log, [][]byte{{4}})
}

func TestLogSizeFollowsRetainedChunks(t *testing.T) {
	storage := openTestStorage(t, newTestOptions(vfs.NewMem()))
	data := generateBytes(newRandom(1), 1000)
	for slot := state.Slot(100); slot < 20_000; slot++ {
		storage.Log.Truncate(slot - 100)
		require.NoError(t, storage.Log.pool.adjustFreeSegments())
		require.NoError(t, storage.Log.Append(&state.LogWrite{Data: data, MaxSlot: slot}))
	}
	require.Less(t, storage.GetMetrics().LogBytes, int64(4<<20))
}

// FuzzScanSegment overwrites part of a segment with arbitrary bytes. Recovery
// must fail or return a prefix of the chunks, and must lose no chunk that
// precedes an intact one.
func FuzzScanSegment(f *testing.F) {
	const salt, chunkCount = 0x1234567, 5
	original := encodeFrame(byteOrder.AppendUint32(nil, salt))
	var lastOffset int
	for sequence := uint64(1); sequence <= chunkCount; sequence++ {
		lastOffset = len(original)
		frame := appendCompressed(chunkHeader{sequence, 1, 7}.appendTo(startFrame(nil)), []byte(frameMagic))
		original = append(original, finishFrame(frame, salt)...)
	}
	f.Add(uint8(0), []byte{})
	f.Add(uint8(60), []byte(frameMagic+"\x01\x00\x00\x00\x00\xff\xff\xff\xff"))
	f.Add(uint8(lastOffset), encodeFrame(chunkHeader{9, 9, 0}.appendTo(nil)))
	f.Fuzz(func(t *testing.T, offset uint8, damage []byte) {
		data := append(slices.Clone(original), make([]byte, 256)...)
		copy(data[offset:], damage)
		chunks, err := scanSegment(&logSegment{}, data)
		if err == nil {
			chunks, err = selectRetainedChunks(chunks)
		}
		if err != nil {
			require.ErrorContains(t, err, "is corrupt at offset")
			return
		}
		for i, chunk := range chunks {
			require.Equal(t, chunkHeader{uint64(i + 1), 1, 7}, chunk.chunkHeader)
		}
		if string(data[lastOffset:len(original)]) == string(original[lastOffset:]) {
			require.Len(t, chunks, chunkCount)
		}
	})
}

func FuzzDecodeRecordBlock(f *testing.F) {
	f.Add([]byte("\x01\x02ab\x03\x00"))
	f.Add([]byte("\x01\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"))
	f.Fuzz(func(t *testing.T, plain []byte) {
		records, err := appendDecodedBlock(nil, encodeFrame(appendCompressed(make([]byte, 8), plain)), 0)
		if err != nil {
			require.ErrorIs(t, err, errRecordBlock)
		}
		for _, record := range records {
			require.Contains(t, string(plain), string(record.Data))
		}
	})
}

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
		require.LessOrEqual(t, len(storage.Log.chunks)*chunkBytes, MinMemoryBytes/2+2*chunkBytes, "decoded bytes of the log at slot %d", slot)
	}
}

func TestLoggedBytesStartAFlushBeforeApplyWaits(t *testing.T) {
	storage := openTestStorage(t, newTestOptions(vfs.NewMem()))
	require.NoError(t, storage.Log.Append(&state.LogWrite{Data: make([]byte, MinMemoryBytes/8), MaxSlot: 1}))
	applyBatch(t, storage.Store, &state.WriteBatch{AppliedSlot: 1})
	require.Eventually(t, func() bool { return storage.Store.GetDurableSlot() == 1 }, 20*time.Second, time.Millisecond)
}
