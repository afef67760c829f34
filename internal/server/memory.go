package server

import (
	"os"
	"runtime/debug"
)

const (
	// gcPercent lets the heap grow to nine times the live data between
	// collections, as far as the memory limit allows. A small heap stays small.
	gcPercent = 800
	// unaccountedBytes covers the executable's pages and the C allocator.
	unaccountedBytes = 32 << 20
)

// splitMemoryBudget divides the budget between storage, which allocates outside
// the Go heap, and the Go runtime. An eighth stays unassigned, because the
// runtime's limit is soft.
func splitMemoryBudget(budgetMiB int) (storageBytes, runtimeBytes int64) {
	budget := int64(budgetMiB) << 20
	// The Node's working set depends on the request rate, not on the data size, so
	// storage gets all of a large budget but 4 GiB.
	storageBytes = max(budget*5/16, budget*7/8-4<<30)
	return storageBytes, budget*7/8 - storageBytes - unaccountedBytes
}

// configureGC sets the process's garbage collector for a memory budget. GOGC and
// GOMEMLIMIT in the environment take precedence.
func configureGC(budgetMiB int) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	_, runtimeBytes := splitMemoryBudget(budgetMiB)
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(runtimeBytes)
	}
}
