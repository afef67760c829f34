package budget

import (
	"context"
	"math"
	"os"
	"runtime"
	runtimemetrics "runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/forestamp/forestamp/internal/server/host"
)

// The limits of the heap's users add up to more than the heap, and the runtime's own limit is soft. The Guard enforces
// their sum by measurement: while the process takes from its reserve, it reads nothing from clients and frees memory.

const (
	// readBytes is charged for a read in progress. Thousands can wait for the collector, and then allocate their buffers, frames and messages at once.
	readBytes = 128 << 10
	// checksPerMeasurement spreads the cost of a measurement over the reads. If it is delayed, the readers wait from maxCheckCount on.
	checksPerMeasurement, maxCheckCount = 32, 128
	// If no step frees enough memory, the clients are not the cause, and are not held back again for this long.
	suspensionTime = time.Second
	// drainTime is how long the work in progress usually takes to end.
	drainTime = time.Second
	// shortageHold outlasts the pauses between bursts.
	shortageHold = 10 * time.Second
)

// Guard keeps the resident memory of the process within its budget. It does nothing before ConfigureGC.
type Guard struct {
	// table is nil while the Guard is inactive.
	table        atomic.Pointer[Table]
	checkCount   atomic.Int32 // Since the last measurement, during which measureMutex is held.
	readCount    atomic.Int64 // Started and not finished.
	measureMutex sync.Mutex
	// externalBytes is the last result of measureExternal. Its system call would put a reader behind all runnable goroutines.
	externalBytes atomic.Int64
	// retry is nil unless memory is exhausted. Its channel is closed after each attempt to free some.
	retry   atomic.Pointer[chan struct{}]
	isShort atomic.Bool
	wakeups chan struct{}
	// These are variables so that a test needs no real shortage.
	measureExternal func() int64
	measureRuntime  func() (usedBytes, limitBytes int64)
}

// NewGuard returns an inactive Guard.
func NewGuard() *Guard {
	return &Guard{wakeups: make(chan struct{}, 1), measureRuntime: measureRuntime, measureExternal: measureExternalMemory}
}

// StartRead implements listener.MemoryGate. The readers measure for themselves, because
// thousands of them can keep any one goroutine from running for seconds.
func (g *Guard) StartRead() <-chan struct{} {
	if g.retry.Load() == nil {
		if count := g.checkCount.Add(1); count == checksPerMeasurement || count >= maxCheckCount {
			g.measureMutex.Lock()
			if g.checkCount.Load() >= checksPerMeasurement {
				g.measureMemory()
				g.checkCount.Store(0)
			}
			g.measureMutex.Unlock()
		}
	}
	if retry := g.retry.Load(); retry != nil {
		return *retry
	}
	g.readCount.Add(1)
	return nil
}

// FinishRead implements listener.MemoryGate.
func (g *Guard) FinishRead() { g.readCount.Add(-1) }

// StartExemptRead implements listener.MemoryGate. The gate stays closed until the heap has room, which can be seconds after a collection has ended the exhaustion.
// These reads stop an eighth of the reserve before that returns, or balanceMemory would conclude that the clients are not its cause.
func (g *Guard) StartExemptRead() bool {
	g.readCount.Add(1)
	if table := g.table.Load(); table != nil && g.isExhausted(table, table.ReserveBytes/8) {
		g.FinishRead()
		return false
	}
	return true
}

// IsHeapShort reports whether the heap has lacked memory, even with all that the row cache can lend, within shortageHold.
func (g *Guard) IsHeapShort() bool { return g.isShort.Load() }

// measureMemory closes the gate if memory is exhausted.
func (g *Guard) measureMemory() {
	if table := g.table.Load(); table == nil || !g.isExhausted(table, 0) || !g.retry.CompareAndSwap(nil, new(make(chan struct{}))) {
		return
	}
	select {
	case g.wakeups <- struct{}{}:
	default:
	}
	if g.table.Load() == nil { // The Guard has stopped since.
		g.releaseWaiters(nil)
	}
}

// releaseWaiters replaces the channel of the waiting readers with next, which is nil to open the gate.
func (g *Guard) releaseWaiters(next *chan struct{}) {
	if retry := g.retry.Swap(next); retry != nil {
		close(*retry)
	}
}

// balanceMemory runs until ctx ends. updateLoan is that of heapLoan.
func (g *Guard) balanceMemory(ctx context.Context, table Table, updateLoan func(isUrgent bool) (roomBytes int64), bound *connectionBound) {
	defer g.releaseWaiters(nil)
	defer g.table.Store(nil)
	var shortAt time.Time
	measureRoom := func(isUrgent bool) int64 {
		roomBytes := updateLoan(isUrgent)
		if roomBytes < table.RuntimeBytes/2 {
			shortAt = time.Now()
		}
		g.isShort.Store(time.Since(shortAt) < shortageHold)
		return roomBytes
	}
	for ticks, resumeAt := time.Tick(host.PollInterval), time.Now(); ctx.Err() == nil; {
		if time.Since(resumeAt) >= 0 {
			g.table.Store(&table)
		}
		select {
		case <-ctx.Done():
		case <-g.wakeups:
			g.freeMemory(&table, measureRoom, bound)
			if g.externalBytes.Store(g.measureExternal()); g.isExhausted(&table, 0) {
				g.table.Store(nil)
				resumeAt = time.Now().Add(suspensionTime)
			}
			g.releaseWaiters(nil)
		case <-ticks:
			if bound.recordGrowth() {
				runtime.GC() // Only a collection measures what the new connections hold.
			}
			// The work that has passed the gate grows further, so the connections must leave room for that.
			bound.fitCount(measureRoom(false) - table.RuntimeBytes*3/8)
			g.externalBytes.Store(g.measureExternal())
			g.measureMemory()
		}
	}
}

// freeMemory collects garbage and borrows from the row cache until the heap has room. It closes
// some connections after each drainTime. If none may be closed, it waits only while the room grows.
func (g *Guard) freeMemory(table *Table, updateLoan func(isUrgent bool) (roomBytes int64), bound *connectionBound) {
	for previousBytes, closeAt := int64(math.MinInt64), time.Now().Add(drainTime); ; {
		roomBytes := updateLoan(true)
		switch {
		case roomBytes >= table.RuntimeBytes/16:
			return
		case roomBytes > previousBytes+table.RuntimeBytes/64:
		case !bound.canReduceCount():
			return
		case time.Since(closeAt) >= 0:
			bound.reduceCount()
			g.releaseWaiters(new(make(chan struct{}))) // The readers of the closed connections end.
			closeAt = time.Now().Add(drainTime)
		}
		previousBytes = roomBytes
	}
}

// isExhausted reports whether the process, with addedBytes more, uses a quarter of its reserve, and the runtime's excess over its limit is a part of that.
func (g *Guard) isExhausted(table *Table, addedBytes int64) bool {
	usedBytes, limitBytes := g.measureRuntime()
	usedBytes += g.readCount.Load()*readBytes + addedBytes
	return usedBytes > limitBytes+table.ReserveBytes/8 && usedBytes+g.externalBytes.Load() > table.StorageBytes+table.RuntimeBytes+unaccountedBytes+table.ReserveBytes/4
}

// measureExternalMemory returns the resident memory outside the Go runtime.
func measureExternalMemory() int64 {
	residentBytes := int64(math.MaxInt64 / 2) // Without /proc, the runtime's limit alone decides.
	if self, err := procfs.Self(); err == nil {
		if usage, err := self.Statm(); err == nil {
			residentBytes = int64(usage.Resident) * int64(os.Getpagesize())
		}
	}
	usedBytes, _ := measureRuntime()
	return residentBytes - usedBytes
}

// runtimeSamples is reused, because an allocation can wait for the collector.
var runtimeSamples = struct {
	sync.Mutex
	values []runtimemetrics.Sample
}{values: []runtimemetrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/gc/gomemlimit:bytes"}}}

// measureRuntime returns the memory of the Go runtime and its limit.
func measureRuntime() (usedBytes, limitBytes int64) {
	runtimeSamples.Lock()
	defer runtimeSamples.Unlock()
	samples := runtimeSamples.values
	runtimemetrics.Read(samples)
	return int64(samples[0].Value.Uint64() - samples[1].Value.Uint64()), int64(samples[2].Value.Uint64())
}
