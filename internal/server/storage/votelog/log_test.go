package votelog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/frame"
	"github.com/forestamp/forestamp/internal/server/storage/inventory"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/space"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
)

const testDirectory = "/data"

// startLog opens the log of a data directory as a storage does. The end of the test closes it.
func startLog(t *testing.T, base vfs.FS, directory string, maxSegmentAge time.Duration) (*Log, error) {
	fileSystem := disk.New(base, slog.New(slog.DiscardHandler))
	require.NoError(t, fileSystem.CreateDirectory(directory))
	fileSystem.CreateReserve(directory)
	required, err := inventory.Read(fileSystem, directory)
	require.NoError(t, err)
	log, err := Open(fileSystem, required, maxSegmentAge)
	if err != nil {
		return nil, err
	}
	t.Cleanup(func() {
		if fileSystem.CancelSpaceWaits(); !log.closed {
			_ = log.Close()
		}
	})
	return log, errors.Join(log.StartWorkers(), required.RecordDurableState(0, schema.FormatVersion))
}

func openTestLog(t *testing.T, fileSystem vfs.FS) *Log {
	t.Helper()
	log, err := startLog(t, fileSystem, testDirectory, time.Hour)
	require.NoError(t, err)
	return log
}

// checkLogImages opens and checks the images that recorder has taken so far, and returns their count.
func checkLogImages(t *testing.T, recorder *storagetest.CrashRecorder, check func(recovered *Log, confirmed int64)) int {
	return recorder.VisitImages(func(fileSystem vfs.FS, confirmed int64) {
		t.Run("", func(t *testing.T) { check(openTestLog(t, fileSystem), confirmed) })
	})
}

// writeTestLog writes chunks across several segments and closes the log.
func writeTestLog(t *testing.T, fileSystem vfs.FS) ([][]byte, []chunkLocation) {
	log, random := openTestLog(t, fileSystem), storagetest.NewRandom(1)
	var written [][]byte
	for slot := range 8 {
		require.NoError(t, log.pool.adjustFreeSegments())
		written = append(written, storagetest.GenerateBytes(random, 80_000))
		require.NoError(t, log.Append(&state.LogWrite{Data: written[slot], MaxSlot: state.Slot(slot)}))
	}
	require.NoError(t, log.Close())
	return written, log.chunks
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
	storagetest.FlipBit(t, fileSystem, locations[7].segment.path, locations[7].getEnd()-1)

	log := openTestLog(t, fileSystem)
	requireChunks(t, log, written[:7])
	written[7] = storagetest.GenerateBytes(storagetest.NewRandom(2), 2*frame.MaxRetainedBufferBytes)
	require.NoError(t, log.Append(&state.LogWrite{Data: written[7]}))
	require.NoError(t, log.Close())
	requireChunks(t, openTestLog(t, fileSystem), written)
}

func TestLogCorruptionNamesFileAndOffset(t *testing.T) {
	fileSystem := vfs.NewMem()
	_, locations := writeTestLog(t, fileSystem)
	for _, chunk := range locations[:7] {
		for _, distance := range []int64{0, 3, 4, 9, frame.HeaderBytes, chunk.size - 1} {
			storagetest.FlipBit(t, fileSystem, chunk.segment.path, chunk.offset+distance)
			_, err := startLog(t, fileSystem, testDirectory, time.Hour)
			require.ErrorContains(t, err, fmt.Sprintf("file %s is corrupt at offset %d:", chunk.segment.path, chunk.offset))
			storagetest.FlipBit(t, fileSystem, chunk.segment.path, chunk.offset+distance)
		}
	}
	require.NoError(t, fileSystem.Remove(locations[0].segment.path))
	_, err := startLog(t, fileSystem, testDirectory, time.Hour)
	require.ErrorContains(t, err, "damaged or missing")
}

func TestTruncateDeletesOnlyAPrefix(t *testing.T) {
	log := openTestLog(t, vfs.NewMem())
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
	log := openTestLog(t, vfs.NewMem())
	data := storagetest.GenerateBytes(storagetest.NewRandom(1), 1000)
	for slot := state.Slot(100); slot < 20_000; slot++ {
		log.Truncate(slot - 100)
		require.NoError(t, log.pool.adjustFreeSegments())
		require.NoError(t, log.Append(&state.LogWrite{Data: data, MaxSlot: slot}))
	}
	require.Less(t, log.GetTotalBytes(), int64(4<<20))
}

// FuzzScanSegment overwrites part of a segment with arbitrary bytes. Recovery
// must fail or return a prefix of the chunks, and must lose no chunk that
// precedes an intact one.
func FuzzScanSegment(f *testing.F) {
	const salt, chunkCount = 0x1234567, 5
	original := frame.Encode(binary.LittleEndian.AppendUint32(nil, salt))
	var lastOffset int
	for sequence := uint64(1); sequence <= chunkCount; sequence++ {
		lastOffset = len(original)
		encoded := frame.AppendCompressed(chunkHeader{sequence, 1, 7}.appendTo(frame.Start(nil)), []byte(frame.Magic))
		original = append(original, frame.Finish(encoded, salt)...)
	}
	f.Add(uint8(0), []byte{})
	f.Add(uint8(60), []byte(frame.Magic+"\x01\x00\x00\x00\x00\xff\xff\xff\xff"))
	f.Add(uint8(lastOffset), frame.Encode(chunkHeader{9, 9, 0}.appendTo(nil)))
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

func TestLogSurvivesCrashAtEveryWrite(t *testing.T) {
	t.Parallel()
	const retainedCount = 4
	recorder, random := storagetest.NewCrashRecorder(), storagetest.NewRandom(2)
	log := openTestLog(t, recorder)
	var written [][]byte
	imageCount, segments := 0, map[*logSegment]int{}
	for count := 1; count <= 70; count++ {
		log.Truncate(state.Slot(max(count-1-retainedCount, 0)))
		written = append(written, storagetest.GenerateBytes(random, 8+random.IntN(80_000)))
		require.NoError(t, log.Append(&state.LogWrite{Data: written[count-1], MaxSlot: state.Slot(count)}))
		recorder.Confirmed.Store(int64(count))
		if last := log.chunks[len(log.chunks)-1]; last.offset == segmentHeaderBytes {
			segments[last.segment]++
		}
		imageCount += checkLogImages(t, recorder, func(recovered *Log, confirmed int64) {
			chunks, err := recovered.ReadChunks()
			require.NoError(t, err)
			end := int(recovered.nextSequence - 1)
			require.Contains(t, []int{int(confirmed), int(confirmed) + 1}, end)
			require.Equal(t, written[max(end-1-retainedCount, 0):end], chunks)
		})
	}
	require.Greater(t, imageCount, 200)
	reuseCount := 0
	for _, useCount := range segments {
		reuseCount += useCount - 1
	}
	require.Positive(t, reuseCount)
}

func TestAppendFailsIfTheNextStartWouldNotFindIt(t *testing.T) {
	for name, change := range map[string]func(path string) error{
		"removed":   os.Remove,
		"renamed":   func(path string) error { return os.Rename(path, path+".1") },
		"truncated": func(path string) error { return os.Truncate(path, 0) },
		"replaced": func(path string) error {
			data, err := os.ReadFile(path)
			return errors.Join(err, os.Remove(path), os.WriteFile(path, data, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			log, err := startLog(t, disk.SystemFS, t.TempDir(), time.Hour)
			require.NoError(t, err)
			write := &state.LogWrite{Data: []byte("vote")}
			require.NoError(t, log.Append(write))
			path := log.chunks[0].segment.path
			require.NoError(t, change(path))
			require.ErrorContains(t, log.Append(write), path)
			require.ErrorContains(t, log.disk.GetFailure(), path)
		})
	}
}

func TestRemovalOfLogSegmentsSurvivesCrashAtEveryWrite(t *testing.T) {
	t.Parallel()
	recorder := storagetest.NewCrashRecorder()
	recorder.SetEnabled(false)
	log := openTestLog(t, recorder)
	require.NoError(t, log.Append(&state.LogWrite{Data: []byte("vote"), MaxSlot: 100}))
	require.NoError(t, log.pool.adjustFreeSegments()) // Otherwise the number of surplus segments depends on the worker.
	for range spareSegmentCount + 1 {
		segment, err := log.pool.createSegment()
		require.NoError(t, err)
		log.pool.releaseSegment(segment)
	}
	recorder.SetEnabled(true)
	require.NoError(t, log.pool.removeSurplus(0))
	require.NotEmpty(t, storagetest.ListPaths(t, recorder, "/data/log", "marker"))
	require.NoError(t, log.pool.inventory.RecordDurableState(10, schema.FormatVersion))
	require.Empty(t, storagetest.ListPaths(t, recorder, "/data/log", "marker"))
	require.NoError(t, log.Close())
	imageCount := checkLogImages(t, recorder, func(recovered *Log, _ int64) { requireChunks(t, recovered, [][]byte{[]byte("vote")}) })
	require.Greater(t, imageCount, 20)
}

func TestLogIsReadInPartsAndDeletedUpToARedundantSlot(t *testing.T) {
	log := openTestLog(t, vfs.NewMem())
	findChunk := func(minByte byte) []byte {
		chunk, err := log.FindChunk(func(chunk []byte) (bool, error) { return chunk[0] >= minByte, nil })
		require.NoError(t, err)
		return chunk
	}
	require.Nil(t, findChunk(0))
	for slot := range byte(9) {
		require.NoError(t, log.Append(&state.LogWrite{Data: []byte{slot}, MaxSlot: state.Slot(slot)}))
	}
	log.SetMajorityDurableSlot(3)
	require.NoError(t, log.Append(&state.LogWrite{Data: []byte{9}, Floor: 5}))
	requireChunks(t, log, [][]byte{{4}, {5}, {6}, {7}, {8}, {9}})
	for minByte := range byte(10) {
		require.Equal(t, []byte{max(minByte, 4)}, findChunk(minByte))
	}
	require.Nil(t, findChunk(10))
	chunks, err := log.ReadChunksFrom(7)
	require.NoError(t, err)
	require.Equal(t, [][]byte{{7}, {8}, {9}}, chunks)

	log.SetMajorityDurableSlot(8)
	require.NoError(t, log.Append(&state.LogWrite{Data: []byte{10}, Floor: 5}))
	requireChunks(t, log, [][]byte{{6}, {7}, {8}, {9}, {10}})
}

// fullFS reports a disk with less free space than a flush needs.
type fullFS struct{ vfs.FS }

func (fullFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 10 << 20, AvailBytes: 512 << 10}, nil
}

func TestAppendThatWaitsForSpaceEndsOnceAMajorityHoldsTheLoggedSlots(t *testing.T) {
	log := openTestLog(t, fullFS{vfs.NewMem()})
	require.NoError(t, log.Append(&state.LogWrite{Data: storagetest.GenerateBytes(storagetest.NewRandom(1), 1<<20), MaxSlot: 5, Floor: 5}))
	log.disk.Space.UpdateState(space.Sample{TotalBytes: 1 << 30}, 0)
	result := make(chan error, 1)
	go func() { result <- log.Append(&state.LogWrite{Data: []byte{6}, MaxSlot: 6, Floor: 5}) }()
	require.Eventually(t, log.disk.IsWriteBlocked, time.Minute, time.Millisecond)
	log.SetMajorityDurableSlot(5)
	require.Eventually(t, func() bool { return len(result) > 0 }, time.Minute, time.Millisecond)
	require.NoError(t, <-result)
	requireChunks(t, log, [][]byte{{6}})
}
