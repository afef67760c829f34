package storage

import (
	"cmp"
	"encoding/binary"
	"flag"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// The defaults are one node's share of scenarios/capacity.toml.
var (
	benchmarkAccountCount = flag.Int("accounts", 333_000, "accounts of the benchmarked node; there are 3 items per account")
	benchmarkItemBytes    = flag.Int("item-bytes", 160, "size of an item's value")
	benchmarkRate         = flag.Int("rate", 40_000, "trades per second")
	benchmarkDuration     = flag.Duration("duration", 90*time.Second, "duration of the trades")
	benchmarkScanDuration = flag.Duration("scan-duration", 0, "duration of further scans after the trades, which speed up compactions")
	benchmarkMemoryMiB    = flag.Int64("memory-mib", DefaultMemoryBytes>>20, "storage memory budget")
	benchmarkSortedLoad   = flag.Bool("sorted-load", true, "load the accounts in shard order")
	benchmarkProfile      = flag.String("trade-profile", "", "write a CPU profile of the trades, without the load, to `file`")
)

const (
	heldSlotCount       = 50 // Between the prefetch of a slot's keys and their read.
	slotsPerBatch       = 25
	logBytesPerTrade    = 700
	recordBytesPerTrade = 600
	prefetchWorkerCount = 8
	itemsPerAccount     = 3
)

// tradeSlot is the storage work of one slot.
type tradeSlot struct {
	writes []state.Entry
	keys   []string // Of the DataSpace writes.
}

// tradeWorkload generates trades. One reads and writes two Zipf accounts, moves a
// uniformly chosen item, and inserts a receipt and a result. Values are incompressible.
type tradeWorkload struct {
	random     *rand.Rand
	noise      []byte
	itemOwners []int32
	tradeCount uint64
	keyArena   strings.Builder
}

func (w *tradeWorkload) getValue(length int) []byte {
	return w.noise[w.random.IntN(len(w.noise)-length):][:length]
}

// drawAccount approximates a Zipf distribution with exponent 0.7.
func (w *tradeWorkload) drawAccount() int32 {
	return int32(math.Pow(w.random.Float64(), 1/0.3) * float64(*benchmarkAccountCount))
}

// internKey copies key to a shared allocation, so that the generator leaves little garbage.
func (w *tradeWorkload) internKey(key []byte) string {
	if w.keyArena.Cap()-w.keyArena.Len() < len(key) {
		w.keyArena.Reset()
		w.keyArena.Grow(64 << 10)
	}
	w.keyArena.Write(key)
	return w.keyArena.String()[w.keyArena.Len()-len(key):]
}

// getKey returns the key of an account's item, or of its balance if item is negative.
func (w *tradeWorkload) getKey(account int32, item int) string {
	key := strconv.AppendInt(append(make([]byte, 0, 64), "{a"...), int64(account), 10)
	if item < 0 {
		return w.internKey(append(key, "}/b"...))
	}
	return w.internKey(strconv.AppendInt(append(key, "}/i/"...), int64(item), 10))
}

func (w *tradeWorkload) generateSlot(slot state.Slot, target *tradeSlot) {
	target.writes, target.keys = target.writes[:0], target.keys[:0]
	for range *benchmarkRate / int(time.Second/state.SlotWidth) {
		w.tradeCount++
		buyer, item, version := w.drawAccount(), w.random.IntN(len(w.itemOwners)), uint64(slot)<<20
		receiptKey := append(strconv.AppendUint(append(make([]byte, 0, 64), "{r"...), w.tradeCount, 36), ".0}/0"...)
		id := txn.NewRequestID(time.Unix(0, int64(slot.GetEndTime())), w.random.Uint64(), w.random.Uint64())
		target.writes = append(target.writes,
			state.Entry{Key: w.getKey(buyer, -1), Value: w.getValue(64), Version: version},
			state.Entry{Key: w.getKey(w.drawAccount(), -1), Value: w.getValue(64), Version: version},
			state.Entry{Key: w.getKey(w.itemOwners[item], item)},
			state.Entry{Key: w.getKey(buyer, item), Value: w.getValue(*benchmarkItemBytes), Version: version},
			state.Entry{Key: w.internKey(receiptKey), Value: w.getValue(128), Version: version},
			state.Entry{Space: state.ResultSpace, Key: w.internKey(binary.BigEndian.AppendUint64(append(make([]byte, 0, 64), id[:]...), w.random.Uint64())), Value: w.getValue(56), Version: version})
		w.itemOwners[item] = buyer
	}
	for i := range target.writes {
		if target.writes[i].Space == state.DataSpace {
			target.keys = append(target.keys, target.writes[i].Key)
		}
	}
}

func (w *tradeWorkload) loadStore(b *testing.B, store *Store, slot state.Slot) {
	accounts, shards := make([]int32, *benchmarkAccountCount), make([]int, *benchmarkAccountCount)
	for i := range accounts {
		accounts[i], shards[i] = int32(i), testLayout.GetShard(w.getKey(int32(i), -1))
	}
	if *benchmarkSortedLoad {
		slices.SortFunc(accounts, func(a, b int32) int { return cmp.Compare(shards[a], shards[b]) })
	}
	batch := &state.WriteBatch{AppliedSlot: slot}
	for chunk := range slices.Chunk(accounts, 1000) {
		batch.Entries = batch.Entries[:0]
		for _, account := range chunk {
			batch.Entries = append(batch.Entries, state.Entry{Key: w.getKey(account, -1), Value: w.getValue(64), Version: 1})
			for item := int(account) * itemsPerAccount; item < int(account+1)*itemsPerAccount; item++ {
				w.itemOwners[item] = account
				batch.Entries = append(batch.Entries, state.Entry{Key: w.getKey(account, item), Value: w.getValue(*benchmarkItemBytes), Version: 1})
			}
		}
		applyBatch(b, store, batch)
	}
	require.NoError(b, store.Flush())
}

// tradeRun is what runTrades measures.
type tradeRun struct {
	generatorTime               time.Duration
	uncachedSlotCount           int
	logDurations, readDurations []time.Duration
	applyDurations              []time.Duration
}

// runTrades calls the storage as a server does: in real time, from one goroutine for each kind of request.
func (w *tradeWorkload) runTrades(b *testing.B, storage *Storage, firstSlot state.Slot) (run tradeRun) {
	store, tradesPerSlot := storage.Store, *benchmarkRate/int(time.Second/state.SlotWidth)
	var workers sync.WaitGroup
	prefetches, votes, batches := make(chan []string, heldSlotCount), make(chan state.Slot, 1<<16), make(chan *state.WriteBatch)
	for range prefetchWorkerCount {
		workers.Go(func() {
			for keys := range prefetches {
				assert.NoError(b, store.Prefetch(keys))
			}
		})
	}
	workers.Go(func() {
		for slot := range votes {
			slotCount := 1 + min(len(votes), 50)
			for range slotCount - 1 {
				slot = <-votes
			}
			storage.Log.Truncate(store.GetDurableSlot())
			start := time.Now()
			assert.NoError(b, storage.Log.Append(&state.LogWrite{Data: w.noise[:slotCount*tradesPerSlot*logBytesPerTrade], MaxSlot: slot}))
			run.logDurations = append(run.logDurations, time.Since(start))
		}
	})
	workers.Go(func() {
		for batch := range batches {
			start := time.Now()
			_, err := store.Apply(batch)
			assert.NoError(b, err)
			run.applyDurations = append(run.applyDurations, time.Since(start))
		}
	})
	var held [4 * heldSlotCount]tradeSlot
	var read state.ReadBatch
	write, previousWrite := &state.WriteBatch{}, &state.WriteBatch{}
	start, slotCount := time.Now(), int(*benchmarkDuration/state.SlotWidth)
	for index := -heldSlotCount; index < slotCount; index++ {
		time.Sleep(time.Until(start.Add(time.Duration(index+heldSlotCount) * state.SlotWidth)))
		slot, arriving := firstSlot+state.Slot(index+1), &held[(index+heldSlotCount)%len(held)]
		runtime.LockOSThread()
		generatorStart := getCPUTime(b, unix.CLOCK_THREAD_CPUTIME_ID)
		if index+heldSlotCount < slotCount {
			w.generateSlot(slot+heldSlotCount, arriving)
		}
		read.Entries = read.Entries[:0]
		if index >= 0 {
			for _, entry := range held[index%len(held)].writes {
				read.Entries, write.Entries = append(read.Entries, state.Entry{Space: entry.Space, Key: entry.Key}), append(write.Entries, entry)
			}
			write.Records = append(write.Records, state.SlotRecord{Slot: slot, Data: w.getValue(tradesPerSlot * recordBytesPerTrade)})
		}
		run.generatorTime += getCPUTime(b, unix.CLOCK_THREAD_CPUTIME_ID) - generatorStart
		runtime.UnlockOSThread()
		prefetches <- arriving.keys
		votes <- slot + heldSlotCount

		readStart := time.Now()
		if !store.ReadCached(&read) {
			run.uncachedSlotCount++
			require.NoError(b, store.Read(&read))
		}
		run.readDurations = append(run.readDurations, time.Since(readStart))
		if index >= 0 && (index+1)%slotsPerBatch == 0 {
			oldest := txn.NewRequestID(time.Unix(0, int64(slot.GetEndTime()-5*time.Minute)), 0, 0)
			write.AppliedSlot, write.RecordsNeededAfter, write.ResultsExpireBefore = slot, store.GetDurableSlot(), string(oldest[:6])
			batches <- write
			write, previousWrite = previousWrite, write
			write.Entries, write.Records = write.Entries[:0], write.Records[:0]
		}
	}
	close(prefetches)
	close(votes)
	close(batches)
	workers.Wait()
	return run
}

// scanAccounts checks the items of random accounts, and returns the mean time of a scan.
func (w *tradeWorkload) scanAccounts(b *testing.B, store *Store, scanCount int) time.Duration {
	itemCounts := make([]int, *benchmarkAccountCount)
	for _, owner := range w.itemOwners {
		itemCounts[owner]++
	}
	start := time.Now()
	for range scanCount {
		account := w.random.Int32N(int32(len(itemCounts)))
		read := state.ReadBatch{Ranges: []state.RangeRead{{Prefix: strings.TrimSuffix(w.getKey(account, -1), "b"), MaxRows: 1000, MaxBytes: 1 << 30}}}
		require.NoError(b, store.Read(&read))
		require.Len(b, read.Ranges[0].Rows, min(1+itemCounts[account], 1000))
	}
	return time.Since(start) / time.Duration(scanCount)
}

func getCPUTime(b *testing.B, clock int32) time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(clock, &now); err != nil {
		b.Fatal(err)
	}
	return time.Duration(now.Nano())
}

func getQuantileMilliseconds(durations []time.Duration, quantile float64) float64 {
	slices.Sort(durations)
	return durations[int(quantile*float64(len(durations)))].Seconds() * 1000
}

// BenchmarkTrades reports the CPU time per trade of all of one node's storage,
// background work included and the generator excluded. Run it with -benchtime 1x.
func BenchmarkTrades(b *testing.B) {
	storage, err := Open(b.TempDir(), Options{MemoryBytes: *benchmarkMemoryMiB << 20})
	require.NoError(b, err)
	defer func() { require.NoError(b, storage.Close()) }()
	random, firstSlot := storagetest.NewRandom(1), state.GetEndedSlot(time.Duration(time.Now().UnixNano()))
	workload := tradeWorkload{random: random, noise: storagetest.GenerateBytes(random, 16<<20), itemOwners: make([]int32, itemsPerAccount**benchmarkAccountCount)}
	workload.loadStore(b, storage.Store, firstSlot)
	waitForFilters(b, storage.Store)

	if *benchmarkProfile != "" {
		file, err := os.Create(*benchmarkProfile)
		require.NoError(b, err)
		defer func() { require.NoError(b, file.Close()) }()
		require.NoError(b, pprof.StartCPUProfile(file))
	}
	before, start := storage.GetMetrics(), getCPUTime(b, unix.CLOCK_PROCESS_CPUTIME_ID)
	b.ResetTimer()
	run := workload.runTrades(b, storage, firstSlot)
	require.NoError(b, storage.Store.Flush())
	b.StopTimer()
	cpuTime := getCPUTime(b, unix.CLOCK_PROCESS_CPUTIME_ID) - start - run.generatorTime
	if *benchmarkProfile != "" {
		pprof.StopCPUProfile()
	}
	after, tradeCount := storage.GetMetrics(), float64(workload.tradeCount)
	b.ReportMetric(float64(cpuTime.Microseconds())/tradeCount, "cpu-µs/trade")
	b.ReportMetric(float64(after.FlushedBytes-before.FlushedBytes)/tradeCount, "flushed-B/trade")
	b.ReportMetric(float64(after.CompactedBytes-before.CompactedBytes)/tradeCount, "compacted-B/trade")
	b.ReportMetric(float64(after.StateReadCount-before.StateReadCount)/tradeCount, "pebble-reads/trade")
	b.ReportMetric(100*float64(run.uncachedSlotCount)/float64(len(run.readDurations)), "uncached-slot-%")
	b.ReportMetric(getQuantileMilliseconds(run.logDurations, 0.999), "log-p99.9-ms")
	b.ReportMetric(getQuantileMilliseconds(run.readDurations, 0.999), "read-p99.9-ms")
	b.ReportMetric(getQuantileMilliseconds(run.applyDurations, 0.999), "apply-p99.9-ms")
	b.ReportMetric(float64(after.LevelCount), "final-levels")
	b.ReportMetric(float64(after.DiskReadBytes-before.DiskReadBytes)/tradeCount, "disk-read-B/trade")
	b.ReportMetric(float64(workload.scanAccounts(b, storage.Store, 5000).Microseconds()), "scan-µs")
	b.ReportMetric(float64(before.CompactionDebtBytes+before.CompactedBytes)/float64(before.FlushedBytes), "load-debt-ratio")
	b.ReportMetric(float64(after.StateBytes>>20), "state-MiB")
	for start := time.Now(); time.Since(start) < *benchmarkScanDuration; {
		b.ReportMetric(float64(workload.scanAccounts(b, storage.Store, 5000).Microseconds()), "last-scan-µs")
	}
	var usage unix.Rusage
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	b.ReportMetric(float64(usage.Maxrss)/1024, "peak-MiB")
}
