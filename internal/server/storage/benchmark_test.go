package storage

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/state"
)

var (
	benchmarkAccountCount = flag.Int("accounts", 100_000, "accounts of the benchmarked node; there are 3 items per account")
	benchmarkMemoryMiB    = flag.Int64("memory-mib", DefaultMemoryBytes>>20, "storage memory budget of the benchmark")
)

// One node's share of 50,000 trades/s on three replica groups.
const (
	tradesPerSecond   = 16_667
	tradesPerSlot     = 33
	slotsPerBatch     = 25
	slotsPerFlush     = int(DefaultFlushInterval / state.SlotWidth)
	recordBytesPerSet = 1200 // Each trade is recorded by two groups.
)

// tradeWorkload generates the reads and writes of trades. A trade reads two Zipf
// accounts, an item, its absent target and its absent request ID, and writes the
// accounts, the moved item, a receipt and the result. Values are incompressible.
type tradeWorkload struct {
	random     *rand.Rand
	noise      []byte
	itemOwners []int32
	tradeCount int
}

func (w *tradeWorkload) getValue(length int) []byte {
	return w.noise[w.random.IntN(len(w.noise)-length):][:length]
}

// drawAccount approximates a Zipf distribution with exponent 0.7.
func (w *tradeWorkload) drawAccount() int32 {
	return int32(math.Pow(w.random.Float64(), 1/0.3) * float64(*benchmarkAccountCount))
}

func getAccountKey(account int32) string { return "{a" + strconv.Itoa(int(account)) + "}/balance" }

func getItemKey(owner int32, item int) string {
	return "{a" + strconv.Itoa(int(owner)) + "}/item/" + strconv.Itoa(item)
}

func (w *tradeWorkload) addTrade(read *state.ReadBatch, write *state.WriteBatch) {
	w.tradeCount++
	buyer, item := w.drawAccount(), w.random.IntN(len(w.itemOwners))
	version := uint64(w.tradeCount)
	entries := [...]state.Entry{
		{Key: getAccountKey(buyer), Value: w.getValue(64), Version: version},
		{Key: getAccountKey(w.drawAccount()), Value: w.getValue(64), Version: version},
		{Key: getItemKey(w.itemOwners[item], item)},
		{Key: getItemKey(buyer, item), Value: w.getValue(160), Version: version},
		{Space: state.ResultSpace, Key: getResultKey(w.tradeCount/tradesPerSecond, version) + "a12345", Value: w.getValue(60), Version: version},
		{Key: "{a" + strconv.Itoa(int(buyer)) + "}/receipt/" + strconv.Itoa(w.tradeCount), Value: w.getValue(128), Version: version},
	}
	w.itemOwners[item] = buyer
	for _, entry := range entries[:5] {
		read.Entries = append(read.Entries, state.Entry{Space: entry.Space, Key: entry.Key})
	}
	write.Entries = append(write.Entries, entries[:]...)
}

func (w *tradeWorkload) loadStore(b *testing.B, store *Store) {
	batch := &state.WriteBatch{}
	for item := range w.itemOwners {
		account := int32(item / 3)
		w.itemOwners[item] = account
		batch.Entries = append(batch.Entries,
			state.Entry{Key: getAccountKey(account), Value: w.getValue(64), Version: 1},
			state.Entry{Key: getItemKey(account, item), Value: w.getValue(160), Version: 1})
		if len(batch.Entries) >= 10_000 || item == len(w.itemOwners)-1 {
			applyBatch(b, store, batch)
			batch.Entries = batch.Entries[:0]
		}
	}
	require.NoError(b, store.Flush())
}

// runTrades flushes at the pace of the workload's own time, whatever the speed of the run.
func (w *tradeWorkload) runTrades(tradeCount int, readBatch func(*state.ReadBatch), writeBatch func(*state.WriteBatch)) {
	var read state.ReadBatch
	var write state.WriteBatch
	for slot := 1; slot <= tradeCount/tradesPerSlot; slot++ {
		read.Entries = read.Entries[:0]
		for range tradesPerSlot {
			w.addTrade(&read, &write)
		}
		readBatch(&read)
		write.Records = append(write.Records, state.SlotRecord{Slot: state.Slot(slot), Data: w.getValue(tradesPerSlot * recordBytesPerSet)})
		if slot%slotsPerBatch == 0 {
			write.AppliedSlot, write.RecordsNeededAfter = state.Slot(slot), state.Slot(max(slot-2*slotsPerFlush, 0))
			write.ResultsExpireBefore = getResultKey(max(w.tradeCount/tradesPerSecond-300, 0), 0)
			write.Sync = slot%slotsPerFlush == 0
			writeBatch(&write)
			write.Entries, write.Records = write.Entries[:0], write.Records[:0]
		}
	}
}

func getProcessUsage(b *testing.B) (cpuTime time.Duration, peakResidentMiB float64) {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), float64(usage.Maxrss) / 1024
}

// BenchmarkTradeMix reports the store's CPU time per trade, background work
// included and the generator's excluded. Run it with -benchtime 2000000x.
func BenchmarkTradeMix(b *testing.B) {
	storage, err := Open(b.TempDir(), Options{MemoryBytes: *benchmarkMemoryMiB << 20, FlushInterval: time.Hour})
	require.NoError(b, err)
	defer func() { require.NoError(b, storage.Close()) }()
	random := newRandom(1)
	workload := tradeWorkload{random: random, noise: generateBytes(random, 4<<20), itemOwners: make([]int32, 3**benchmarkAccountCount)}
	generator := workload
	generator.itemOwners = slices.Clone(workload.itemOwners)
	generatorStart, _ := getProcessUsage(b)
	generator.runTrades(b.N, func(*state.ReadBatch) {}, func(*state.WriteBatch) {})
	generatorEnd, _ := getProcessUsage(b)

	workload.loadStore(b, storage.Store)
	waitForFilters(b, storage.Store)
	before, recordBytes := storage.GetMetrics(), 0
	start, _ := getProcessUsage(b)
	b.ResetTimer()
	workload.runTrades(b.N, func(read *state.ReadBatch) {
		require.NoError(b, storage.Store.Read(read))
	}, func(write *state.WriteBatch) {
		applyBatch(b, storage.Store, write)
		recordBytes += len(write.Records) * tradesPerSlot * recordBytesPerSet
	})
	require.NoError(b, storage.Store.Flush())
	for storage.Store.engine.Load().database.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(10 * time.Millisecond)
	}
	end, peakResidentMiB := getProcessUsage(b)
	after, count := storage.GetMetrics(), float64(b.N)
	b.ReportMetric(float64((end-start-(generatorEnd-generatorStart)).Microseconds())/count, "cpu-µs/trade")
	b.ReportMetric(float64(after.WrittenBytes-before.WrittenBytes-int64(recordBytes))/count, "state-B/trade")
	b.ReportMetric(float64(after.StateReadCount-before.StateReadCount)/count, "pebble-reads/trade")
	b.ReportMetric(peakResidentMiB, "peak-MiB")
}

func BenchmarkLogAppend(b *testing.B) {
	for _, chunkBytes := range []int{100, 30_000} {
		b.Run(fmt.Sprint(chunkBytes), func(b *testing.B) {
			storage, err := Open(b.TempDir(), Options{})
			require.NoError(b, err)
			defer func() { require.NoError(b, storage.Close()) }()
			write := state.LogWrite{Data: generateBytes(newRandom(1), chunkBytes), MaxSlot: state.Slot(slotsPerFlush)}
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
	directory, noise, rowCount := b.TempDir(), generateBytes(newRandom(1), batchRowCount*rowBytes), 0
	getKey := func(index int) string { return getAccountKey(int32(index)) }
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
