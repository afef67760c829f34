package server

import (
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"

	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
)

const (
	// gcPercent lets the heap grow to nine times the live data between
	// collections, as far as the memory limit allows. A small heap stays small.
	gcPercent = 800
	// unaccountedBytes covers the executable's pages and the C allocator.
	unaccountedBytes = 32 << 20
	// minPacedReadBytes is the size from which a storage read waits for the collector.
	minPacedReadBytes = 256 << 10
)

// splitMemoryBudget divides the budget between storage and the rest of the server,
// which is on the Go heap. An eighth stays unassigned, because the runtime's limit is soft.
func splitMemoryBudget(budgetMiB int) (storageBytes, runtimeBytes int64) {
	budget := int64(budgetMiB) << 20
	usableBytes := budget*7/8 - unaccountedBytes
	// The Node's working set depends on the request rate, not on the data size, so
	// storage gets 5/16 of a small budget, half of 1 GiB and all of a large one but 4 GiB.
	runtimeBytes = min(usableBytes-budget*5/16, 128<<20+budget*7/32, 4<<30)
	return usableBytes - runtimeBytes, runtimeBytes
}

// getHeapLimit returns the Go runtime's share of the budget, storage's part of the heap included.
func getHeapLimit(budgetMiB int) int64 {
	storageBytes, runtimeBytes := splitMemoryBudget(budgetMiB)
	return runtimeBytes + storage.GetHeapBytes(storageBytes)
}

// configureGC sets the process's garbage collector for a memory budget. GOGC and
// GOMEMLIMIT in the environment take precedence.
func configureGC(budgetMiB int) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(getHeapLimit(budgetMiB))
	}
}

// waitForCollector delays a large read while the heap exceeds its goal near the memory limit. The
// read is copied several times on its way to a client, and the runtime does not slow that down
// when its mark workers lack a CPU: the heap then grew by 120 MiB within one collection.
func waitForCollector(batch *state.ReadBatch) {
	size := 0
	for i := range batch.Entries {
		size += len(batch.Entries[i].Value)
	}
	for i := range batch.Ranges {
		for _, row := range batch.Ranges[i].Rows {
			size += len(row.Key) + len(row.Value)
		}
	}
	if size < minPacedReadBytes {
		return
	}
	samples := []runtimemetrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	runtimemetrics.Read(samples)
	heapBytes, goalBytes, limitBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
	if heapBytes > min(max(goalBytes, limitBytes/2), limitBytes) {
		runtime.GC()
	}
}
