package server

import (
	"os"
	"runtime/debug"

	"github.com/forestamp/forestamp/internal/server/storage"
)

const (
	// gcPercent lets the heap grow to nine times the live data between
	// collections, as far as the memory limit allows. A small heap stays small.
	gcPercent = 800
	// unaccountedBytes covers the executable's pages and the C allocator.
	unaccountedBytes = 32 << 20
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
