package storage

import (
	"math"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
)

// The records of 15,000 trades/s, at 450 incompressible bytes each.
const (
	recordTradesPerSlot = 30
	recordSlotBytes     = recordTradesPerSlot * 450
	recordSlotsPerBatch = 8
)

func appendBenchmarkRecords(b *testing.B, store *Store, slotCount int) {
	random := storagetest.NewRandom(1)
	noise, batch := storagetest.GenerateBytes(random, 16<<20), &state.WriteBatch{}
	for slot, last := store.GetAppliedSlot()+1, store.GetAppliedSlot()+state.Slot(slotCount); slot <= last; slot++ {
		batch.Records = append(batch.Records, state.SlotRecord{Slot: slot, Data: noise[random.IntN(len(noise)-recordSlotBytes):][:recordSlotBytes]})
		if slot%recordSlotsPerBatch == 0 {
			batch.AppliedSlot, batch.RecordsNeededAfter = slot, store.GetDurableSlot()
			applyBatch(b, store, batch)
			batch.Records = batch.Records[:0]
		}
		if int(slot)%slotsPerFlush == 0 {
			require.NoError(b, store.Flush())
		}
	}
}

// BenchmarkRecordAppend writes 2 minutes of records, to new files and to reused ones. Run it with -benchtime 1x.
func BenchmarkRecordAppend(b *testing.B) {
	const slotCount = int(2 * time.Minute / state.SlotWidth)
	for name, budgetBytes := range map[string]int64{"new": 1 << 40, "reused": 256 << 20} {
		b.Run(name, func(b *testing.B) {
			storage, err := Open(b.TempDir(), Options{RecordBytes: budgetBytes, FlushInterval: time.Hour})
			require.NoError(b, err)
			defer func() { require.NoError(b, storage.Close()) }()
			appendBenchmarkRecords(b, storage.Store, slotCount/2)
			start := getCPUTime(b, unix.CLOCK_PROCESS_CPUTIME_ID)
			appendBenchmarkRecords(b, storage.Store, slotCount)
			b.ReportMetric((getCPUTime(b, unix.CLOCK_PROCESS_CPUTIME_ID)-start).Seconds()*1e6/float64(slotCount*recordTradesPerSlot), "cpu-µs/trade")
		})
	}
}

// BenchmarkRecordRead reads 2 minutes of records after a restart, with an empty page cache. Run it with -benchtime 1x.
func BenchmarkRecordRead(b *testing.B) {
	const slotCount, pointReadCount = state.Slot(2 * time.Minute / state.SlotWidth), 2000
	directory, options := b.TempDir(), Options{RecordBytes: 1 << 40, FlushInterval: time.Hour}
	storage, err := Open(directory, options)
	require.NoError(b, err)
	appendBenchmarkRecords(b, storage.Store, int(slotCount))
	restartStorage := func() {
		require.NoError(b, storage.Close())
		for _, path := range storagetest.ListPaths(b, vfs.Default, directory+"/store/records", "") {
			file, err := os.Open(path)
			require.NoError(b, err)
			require.NoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
			require.NoError(b, file.Close())
		}
		storage, err = Open(directory, options)
		require.NoError(b, err)
	}
	readRecords := func(after, through state.Slot, maxBytes int) state.Slot {
		read := state.RecordRead{After: after, Through: through, MaxBytes: maxBytes}
		require.NoError(b, storage.Store.ReadRecords(&read))
		require.Equal(b, int(read.Through-after), len(read.Records))
		return read.Through
	}

	restartStorage()
	start, startCPU := time.Now(), getCPUTime(b, unix.CLOCK_PROCESS_CPUTIME_ID)
	for after := state.Slot(0); after < slotCount; {
		after = readRecords(after, slotCount, 4<<20)
	}
	b.ReportMetric(float64(slotCount*recordSlotBytes)/1e6/time.Since(start).Seconds(), "catch-up-MB/s")
	b.ReportMetric((getCPUTime(b, unix.CLOCK_PROCESS_CPUTIME_ID)-startCPU).Seconds()*1e6/float64(slotCount*recordTradesPerSlot), "catch-up-cpu-µs/trade")

	restartStorage()
	for _, unit := range []string{"cold-point-µs", "cached-point-µs"} {
		random, start := storagetest.NewRandom(1), time.Now()
		for range pointReadCount {
			after := state.Slot(random.IntN(int(slotCount)))
			readRecords(after, after+1, math.MaxInt)
		}
		b.ReportMetric(time.Since(start).Seconds()*1e6/pointReadCount, unit)
	}
	require.NoError(b, storage.Close())
}
