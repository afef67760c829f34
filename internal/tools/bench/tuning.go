package bench

import (
	"os"
	"runtime"
	"runtime/debug"

	"github.com/forestamp/forestamp/internal/server/hugepage"
)

// The generator's share of the host during the load, by its peak rate of
// requests per second. journal/load-generator.md has the measurements.
const (
	// The heap grows by this much between two collections. The live heap is
	// mostly samples, which cost nothing to mark.
	garbageBytesPerRate = 16 << 10
	minGarbageBytes     = 16 << 20
	maxGarbageBytes     = 2 << 30
	// More threads than needed spin, and let the collector take the servers' cores.
	baseProcessorCount = 4
	ratePerProcessor   = 25_000
)

func getGarbageBytes(peakRate float64) int {
	return int(min(max(peakRate*garbageBytesPerRate, minGarbageBytes), maxGarbageBytes))
}

// growHeap maps the memory that the load will allocate from. Otherwise a burst
// would grow the heap, and every goroutine would wait for its page faults.
func growHeap(peakRate float64) {
	runtime.GC()
	memory := make([]byte, getGarbageBytes(peakRate))
	hugepage.Enable(memory)
	for offset := 0; offset < len(memory); offset += os.Getpagesize() {
		memory[offset] = 1
	}
	runtime.GC()
}

// tuneRuntime configures the Go runtime for the load and returns a function that reverts that.
func tuneRuntime(peakRate float64) (revert func()) {
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	percent := debug.SetGCPercent(max(100*getGarbageBytes(peakRate)/int(memory.HeapAlloc), 10))
	processorCount := runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), baseProcessorCount+int(peakRate/ratePerProcessor)))
	return func() {
		debug.SetGCPercent(percent)
		runtime.GOMAXPROCS(processorCount)
	}
}
