package budget

import (
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
)

const (
	// minPacedReadBytes is the size from which a storage read waits for the collector.
	minPacedReadBytes = 256 << 10
	// The copies of 1/releaseDivisor of the heap's limit can fill the budget's reserve.
	releaseDivisor = 32
)

// WaitForCollector delays a read of byteCount bytes while the heap exceeds its goal near the memory limit. The
// read is copied several times on its way to a client, and the runtime does not slow that down
// when its mark workers lack a CPU: the heap then grew by 120 MiB within one collection.
func WaitForCollector(budgetMiB, byteCount int) {
	if byteCount < minPacedReadBytes {
		return
	}
	if NeedsHeapRelease(budgetMiB, byteCount) {
		debug.FreeOSMemory()
		return
	}
	samples := []runtimemetrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	runtimemetrics.Read(samples)
	heapBytes, goalBytes, limitBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
	if heapBytes > min(max(goalBytes, limitBytes/2), limitBytes) {
		runtime.GC()
	}
}

// NeedsHeapRelease reports whether a storage request of byteCount bytes is large for the heap, and the runtime exceeds
// its memory limit. It then stops returning free pages to the kernel once the collector takes half of the CPU time.
func NeedsHeapRelease(budgetMiB, byteCount int) bool {
	if byteCount < minPacedReadBytes || int64(byteCount) < getHeapLimit(budgetMiB)/releaseDivisor {
		return false
	}
	usedBytes, limitBytes := measureRuntime()
	return usedBytes > limitBytes
}
