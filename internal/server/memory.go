package server

import (
	"os"
	"runtime/debug"
	runtimemetrics "runtime/metrics"

	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/hugepage"
	"github.com/forestamp/forestamp/internal/server/storage"
)

const (
	// gcPercent lets the heap grow to nine times the live data between
	// collections, as far as the memory limit allows. A small heap stays small.
	gcPercent = 800
	// unaccountedBytes covers the executable's pages and the C allocator.
	unaccountedBytes = 32 << 20
	// The heap's limit changes by multiples of loanStepBytes, because each change stops all goroutines briefly.
	loanStepBytes = 4 << 20
	// The loan for a backlog changes by at most these per statusInterval, because shrinking the row cache delays reads.
	backlogLoanBytes, backlogReturnBytes = 8 << 20, 256 << 10
	// handlersPerMiB of the budget bounds the streams and single calls in progress.
	handlersPerMiB = 16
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

// connectionBudget keeps client connections to about half of the memory budget. One with a
// gRPC stream has five goroutines and takes up to 45 KB, or about 100 with TLS; see journal/memory.md.
type connectionBudget struct {
	maxCount                 int
	maxHeapBytesPerGoroutine uint64
}

func getConnectionBudget(cluster *config.Cluster) connectionBudget {
	if cluster.TLSDirectory != "" {
		return connectionBudget{maxCount: 6 * cluster.MemoryBudgetMiB, maxHeapBytesPerGoroutine: 20 << 10}
	}
	return connectionBudget{maxCount: 12 * cluster.MemoryBudgetMiB, maxHeapBytesPerGoroutine: 6 << 10}
}

func (s *Server) getAPIOptions() api.Options {
	budgetMiB := s.cluster.Load().MemoryBudgetMiB
	_, runtimeBytes := splitMemoryBudget(budgetMiB)
	return api.Options{
		MemoryBytes: int(runtimeBytes / 4), MaxHandlerCount: handlersPerMiB * budgetMiB, CloseConnection: s.clients.closeConnectionFrom,
		CloseStalledConnections: s.clients.closeStalledConnections, ObserveLatency: s.observeClientLatency,
	}
}

// configureGC sets the process's garbage collector for the memory budget. GOGC and
// GOMEMLIMIT in the environment take precedence.
func (s *Server) configureGC() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	if budgetMiB := s.cluster.Load().MemoryBudgetMiB; os.Getenv("GOMEMLIMIT") == "" {
		// Near its limit the runtime releases and reuses pages in every cycle, so the top of the heap has small ones.
		hugepage.EnableForHeap(int(getHeapLimit(budgetMiB) * 7 / 8))
		debug.SetMemoryLimit(getHeapLimit(budgetMiB))
		go s.balanceMemory(budgetMiB)
	}
}

// balanceMemory moves memory from the row cache to the heap while connections or a backlog need it, until
// the server stops. The collector would otherwise run continuously, which makes a backlog grow.
func (s *Server) balanceMemory(budgetMiB int) {
	for lentBytes, backlogBytes := int64(0), int64(0); sleepContext(s.ctx, statusInterval); {
		shortageBytes, connectionBytes := measureHeapShortage(s.cluster.Load())
		backlogBytes = min(max(shortageBytes, backlogBytes-backlogReturnBytes, 0), backlogBytes+backlogLoanBytes, s.storage.Store.GetSpareMemoryBytes())
		if neededBytes := max(min(shortageBytes, connectionBytes), backlogBytes) / loanStepBytes * loanStepBytes; neededBytes != lentBytes {
			lentBytes = neededBytes
			debug.SetMemoryLimit(getHeapLimit(budgetMiB) + lentBytes)
		}
		// The store of a snapshot starts without a loan. Run reports a failure of storage.
		_ = s.storage.Store.LendMemory(lentBytes)
	}
}

// measureHeapShortage returns by how much the heap's limit must rise to leave half of the runtime's
// share free after a collection, and how much of that the goroutines of connections can account for.
func measureHeapShortage(cluster *config.Cluster) (shortageBytes, connectionBytes int64) {
	samples := []runtimemetrics.Sample{
		{Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}, {Name: "/sched/goroutines:goroutines"},
	}
	runtimemetrics.Read(samples)
	stackBytes := samples[0].Value.Uint64()
	retainedBytes := int64(stackBytes + samples[1].Value.Uint64() + samples[2].Value.Uint64())
	maxConnectionBytes := int64(stackBytes + samples[3].Value.Uint64()*getConnectionBudget(cluster).maxHeapBytesPerGoroutine)
	_, runtimeBytes := splitMemoryBudget(cluster.MemoryBudgetMiB)
	return retainedBytes + runtimeBytes/2 - getHeapLimit(cluster.MemoryBudgetMiB), maxConnectionBytes - runtimeBytes/4
}
