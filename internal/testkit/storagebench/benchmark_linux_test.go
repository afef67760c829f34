package storagebench

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/tools/bench/workload"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
)

var (
	scenarioFile     = flag.String("scenario", "../../../scenarios/cold_data.toml", "scenario whose data and trades one group gets; hot sets are ignored")
	dataScale        = flag.Float64("scale", 1, "factor of the scenario's accounts and items")
	tradesPerSecond  = flag.Int("rate", 0, "trades per second, a multiple of 500; the default is the scenario's first rate")
	windowDuration   = flag.Duration("window", time.Minute, "duration of one line of trades")
	windowCount      = flag.Int("windows", 8, "lines of trades; the last ones are equal in a steady state")
	memoryMiB        = flag.Int64("memory-mib", storage.DefaultMemoryBytes>>20, "storage memory budget")
	pageCacheMiB     = flag.Int64("page-cache-mib", 192, "memory beyond the budget and the generator's; 0 is unlimited")
	profileDirectory = flag.String("profile-directory", "", "`directory` for a CPU profile of each line")
)

// replica is a storage with the generator of its workload.
type replica struct {
	directory string
	options   storage.Options
	storage   *storage.Storage

	layout          topology.Layout
	dataset         *workload.Dataset
	inventory       *workload.Inventory
	chooser         *workload.Chooser
	owners          []workload.Account // By item.
	random          *rand.Rand
	tradesPerSecond int

	slot            state.Slot
	tradeCount      uint64
	liveBytes       int64 // Of the users' keys and values.
	generatorBytes  int64
	excludedCPUTime atomic.Int64
}

// BenchmarkReplica runs its phases in order on one store. All but load can be omitted with -bench.
func BenchmarkReplica(b *testing.B) {
	r := newReplica(b)
	defer func() { require.NoError(b, r.storage.Close()) }()
	runPhase := func(name string, phase func(*testing.B)) {
		require.True(b, b.Run(name, func(b *testing.B) {
			require.Equal(b, 1, b.N, "run with -benchtime 1x")
			if *profileDirectory != "" {
				file, err := os.Create(fmt.Sprintf("%s/%s.pprof", *profileDirectory, name))
				require.NoError(b, err)
				defer func() { require.NoError(b, file.Close()) }()
				require.NoError(b, pprof.StartCPUProfile(file))
				defer pprof.StopCPUProfile()
			}
			phase(b)
		}))
	}
	runPhase("load", r.measureLoad)
	for window := range *windowCount {
		runPhase(fmt.Sprint("trades", window+1), func(b *testing.B) { r.measureTrades(b, *windowDuration) })
	}
	runPhase("present_keys", func(b *testing.B) { r.measurePointReads(b, true) })
	runPhase("absent_keys", func(b *testing.B) { r.measurePointReads(b, false) })
	runPhase("scans", r.measureScans)
	runPhase("checksums", r.measureChecksums)
	runPhase("snapshot", r.measureSnapshot)
	runPhase("restart", r.measureRestart)
	runPhase("erasure", r.measureErasure)
}

func newReplica(b *testing.B) *replica {
	description, err := scenario.ReadFile(*scenarioFile)
	require.NoError(b, err)
	data := &description.Data
	data.AccountCount, data.ItemCount, description.HotSets = int(float64(data.AccountCount)**dataScale), int(float64(data.ItemCount)**dataScale), nil
	r := &replica{
		directory: b.TempDir(), layout: description.GetLayout(), random: rand.New(rand.NewPCG(1, 1)), slot: state.GetEndedSlot(time.Duration(time.Now().UnixNano())),
		tradesPerSecond: cmp.Or(*tradesPerSecond, int(description.Load.TradesPerSecond[0][1])),
		options:         storage.Options{MemoryBytes: *memoryMiB << 20, RecordBytes: 512 << 20, SnapshotBytesPerSecond: 4 << 30, Logger: slog.New(slog.DiscardHandler)},
	}
	r.layout.GroupCount, r.options.ShardCount = 1, r.layout.ShardCount
	r.dataset = workload.NewDataset(description, 1, r.layout, "")
	r.inventory, r.owners = workload.NewInventory(r.dataset, workload.Share{Count: 1}), slices.Clone(r.dataset.InitialOwners)
	r.chooser = workload.NewChooser(r.dataset, r.inventory, 0)

	garbageBytes := int64(96<<20 + 8*data.ItemCount) // The load sorts the items.
	var memory runtime.MemStats
	debug.FreeOSMemory()
	runtime.ReadMemStats(&memory)
	r.generatorBytes = int64(memory.HeapAlloc) + garbageBytes
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(r.generatorBytes + storage.GetHeapBytes(r.options.MemoryBytes))
	if *pageCacheMiB != 0 {
		removeLimit, err := localcluster.LimitOwnMemory(garbageBytes + (*memoryMiB+*pageCacheMiB)<<20)
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, removeLimit()) })
	}
	r.storage, err = storage.Open(r.directory, r.options)
	require.NoError(b, err)
	return r
}

func (r *replica) applyBatch(b *testing.B, batch *state.WriteBatch) *storage.View {
	view, err := r.storage.Store.Apply(batch)
	require.NoError(b, err)
	return view
}

func (r *replica) reopenStorage(b *testing.B) (openDuration time.Duration) {
	require.NoError(b, r.storage.Close())
	start := time.Now()
	var err error
	r.storage, err = storage.Open(r.directory, r.options)
	require.NoError(b, err)
	return time.Since(start)
}

func (r *replica) measureLoad(b *testing.B) {
	r.reportBulkWork(b, func() {
		batch := r.newBatch(r.slot)
		for key := range r.dataset.ListInitialKeys(workload.Share{Count: 1}) {
			entry := state.Entry{Key: r.dataset.GetKey(key), Version: uint64(r.slot) << 20}
			if key.Item == workload.NoItem {
				entry.Value = r.dataset.GetBalanceValue(key.Account, r.dataset.InitialBalances[key.Account])
			} else {
				entry.Value = r.dataset.GetItemValue(key.Item)
			}
			r.liveBytes += int64(len(entry.Key) + len(entry.Value))
			if batch.Entries = append(batch.Entries, entry); len(batch.Entries) == 1000 {
				r.applyBatch(b, batch)
				batch.Entries = batch.Entries[:0]
			}
		}
		r.applyBatch(b, batch)
		require.NoError(b, r.storage.Store.Flush())
	})
	b.ReportMetric(float64(r.liveBytes)/1e9, "GB")
}

// reportReads calls read callCount times from several threads, and reports the cost of one of
// its unitCount parts. The CPU time is that of those threads.
func (r *replica) reportReads(b *testing.B, callCount, unitCount int, unit string, read func(*rand.Rand)) {
	const threadCount = 4
	var threads sync.WaitGroup
	var cpuTime atomic.Int64
	before := r.sampleUsage(b)
	for range threadCount {
		random := rand.New(rand.NewPCG(r.random.Uint64(), 0))
		threads.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			start := getCPUTime(unix.CLOCK_THREAD_CPUTIME_ID)
			for range callCount / threadCount {
				read(random)
			}
			cpuTime.Add(int64(getCPUTime(unix.CLOCK_THREAD_CPUTIME_ID) - start))
		})
	}
	threads.Wait()
	after, count := r.sampleUsage(b), float64(callCount*unitCount)
	b.ReportMetric(float64(cpuTime.Load())/1e3/count, "cpu-µs/"+unit)
	b.ReportMetric(float64(after.time.Sub(before.time).Microseconds())*threadCount/count, "µs/"+unit)
	b.ReportMetric(float64(after.StateReadCount-before.StateReadCount)/count, "misses/"+unit)
	b.ReportMetric((after.deviceReadCount-before.deviceReadCount)/count, "reads/"+unit)
	b.ReportMetric((after.deviceReadBytes-before.deviceReadBytes)/count, "read-B/"+unit)
}

// measurePointReads reads uniformly chosen items, under their owner or under another account.
func (r *replica) measurePointReads(b *testing.B, isPresent bool) {
	const keysPerBatch = 20
	r.reportReads(b, 5000, keysPerBatch, "key", func(random *rand.Rand) {
		batch, expected := state.ReadBatch{Entries: make([]state.Entry, keysPerBatch)}, make([][]byte, keysPerBatch)
		for i := range batch.Entries {
			item := workload.Item(random.IntN(len(r.owners)))
			if isPresent {
				batch.Entries[i].Key, expected[i] = r.dataset.GetItemKey(r.owners[item], item), r.dataset.GetItemValue(item)
			} else {
				batch.Entries[i].Key = r.dataset.GetItemKey(r.drawAccount(random), item+workload.Item(len(r.owners)))
			}
		}
		assert.NoError(b, r.storage.Store.Read(&batch))
		for i := range batch.Entries {
			checkValue(b, &batch.Entries[i], expected[i])
		}
	})
}

func (r *replica) drawAccount(random *rand.Rand) workload.Account {
	return workload.Account(random.IntN(len(r.dataset.InitialBalances)))
}

// measureScans lists the inventories of uniformly chosen accounts.
func (r *replica) measureScans(b *testing.B) {
	const maxRowCount = 100
	itemCounts := make([]uint8, len(r.dataset.InitialBalances))
	for _, owner := range r.owners {
		itemCounts[owner] = min(itemCounts[owner]+1, maxRowCount-1)
	}
	r.reportReads(b, 10_000, 1, "scan", func(random *rand.Rand) {
		account := r.drawAccount(random)
		batch := state.ReadBatch{Ranges: []state.RangeRead{{Prefix: r.dataset.GetAccountPrefix(account), MaxRows: maxRowCount, MaxBytes: 1 << 20}}}
		assert.NoError(b, r.storage.Store.Read(&batch))
		assert.Len(b, batch.Ranges[0].Rows, 1+int(itemCounts[account]))
	})
}

func (r *replica) cutState(context.Context, state.Slot) (*storage.View, error) {
	batch := r.newBatch(r.slot)
	batch.Cut = true
	return r.storage.Store.Apply(batch)
}

// measureChecksums makes one pass of the replica comparison, without pacing.
func (r *replica) measureChecksums(b *testing.B) {
	view, err := r.cutState(b.Context(), r.slot)
	require.NoError(b, err)
	defer view.Close()
	require.NoError(b, r.storage.Store.Flush())
	r.reportBulkWork(b, func() {
		for start, next := (storage.SpanStart{}), (storage.SpanStart{}); next.Shard >= start.Shard; {
			start = next
			_, next, err = view.ComputeSpanChecksums(b.Context(), start, 60<<20, time.Millisecond)
			require.NoError(b, err)
		}
	})
}

// measureSnapshot copies the store through pipes. The figures include both ends.
func (r *replica) measureSnapshot(b *testing.B) {
	target, err := storage.Open(b.TempDir(), storage.Options{MemoryBytes: storage.MinMemoryBytes, ShardCount: r.layout.ShardCount, Logger: r.options.Logger})
	require.NoError(b, err)
	defer func() { require.NoError(b, target.Close()) }()
	source := storage.SnapshotSource{Name: "source", UseStream: func(_ context.Context, use func(io.ReadWriter) error) error {
		near, far := net.Pipe()
		var server sync.WaitGroup
		defer server.Wait()
		defer func() { _ = near.Close() }()
		server.Go(func() {
			_ = r.storage.Store.ServeSnapshot(b.Context(), 0, far, r.cutState) // The receiver observes any failure.
			_ = far.Close()
		})
		return use(near)
	}}
	r.reportBulkWork(b, func() {
		_, err := target.Store.ReceiveSnapshot(b.Context(), []storage.SnapshotSource{source}, r.storage.Store.GetAppliedSlot)
		require.NoError(b, err)
		isInstalled, err := target.Store.InstallSnapshot()
		require.True(b, isInstalled, err)
	})
}

// measureRestart reports the first trades after a start, which find all caches empty.
func (r *replica) measureRestart(b *testing.B) {
	b.ReportMetric(r.reopenStorage(b).Seconds()*1000, "open-ms")
	r.measureTrades(b, 15*time.Second)
}

// measureErasure shortens the bound, and waits until all that was deleted so far is erased.
func (r *replica) measureErasure(b *testing.B) {
	const interval = 100 * time.Millisecond
	r.options.ErasureBound, r.options.FlushInterval = 4*time.Second, 5*interval
	r.reopenStorage(b)
	r.reportBulkWork(b, func() {
		for lastDeletion := r.slot; r.storage.GetMetrics().ErasedSlot < lastDeletion; time.Sleep(interval) {
			r.slot += state.Slot(interval / state.SlotWidth)
			r.applyBatch(b, r.newBatch(r.slot))
		}
	})
}
