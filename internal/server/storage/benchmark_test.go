package storage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
)

const slotsPerFlush = int(DefaultFlushInterval / state.SlotWidth)

func BenchmarkLogAppend(b *testing.B) {
	for _, chunkBytes := range []int{100, 30_000} {
		b.Run(fmt.Sprint(chunkBytes), func(b *testing.B) {
			storage, err := Open(b.TempDir(), Options{})
			require.NoError(b, err)
			defer func() { require.NoError(b, storage.Close()) }()
			write := state.LogWrite{Data: storagetest.GenerateBytes(storagetest.NewRandom(1), chunkBytes), MaxSlot: state.Slot(slotsPerFlush)}
			var durations []time.Duration
			for b.Loop() {
				write.MaxSlot++
				storage.Log.Truncate(write.MaxSlot - state.Slot(slotsPerFlush))
				start := time.Now()
				require.NoError(b, storage.Log.Append(&write))
				durations = append(durations, time.Since(start))
			}
			slices.Sort(durations)
			b.ReportMetric(float64(durations[len(durations)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(durations[len(durations)*999/1000].Microseconds()), "p99.9-µs")
		})
	}
}

// BenchmarkOpen reports the time from Open to the first answered read, by data size.
func BenchmarkOpen(b *testing.B) {
	const rowBytes, batchRowCount = 1 << 10, 4 << 10
	directory, noise, rowCount := b.TempDir(), storagetest.GenerateBytes(storagetest.NewRandom(1), batchRowCount*rowBytes), 0
	getKey := func(index int) string { return fmt.Sprintf("{a%d}/b", index) }
	for _, sizeMiB := range []int{64, 512, 4096} {
		storage, err := Open(directory, Options{})
		require.NoError(b, err)
		for rowCount*rowBytes < sizeMiB<<20 {
			batch := &state.WriteBatch{}
			for value := range slices.Chunk(noise, rowBytes) {
				batch.Entries = append(batch.Entries, state.Entry{Key: getKey(rowCount), Value: value, Version: 1})
				rowCount++
			}
			applyBatch(b, storage.Store, batch)
		}
		require.NoError(b, storage.Close())
		b.Run(fmt.Sprint(sizeMiB, "MiB"), func(b *testing.B) {
			for b.Loop() {
				storage, err := Open(directory, Options{})
				require.NoError(b, err)
				read := state.ReadBatch{Entries: []state.Entry{{Key: getKey(rowCount / 2)}}}
				require.NoError(b, storage.Store.Read(&read))
				b.StopTimer()
				require.Len(b, read.Entries[0].Value, rowBytes)
				require.NoError(b, storage.Close())
				b.StartTimer()
			}
		})
	}
}
