// Package budget divides a server's memory and file descriptors among its parts, and paces the Go heap.
package budget

import (
	"os"
	"runtime/debug"
	runtimemetrics "runtime/metrics"

	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/server/hugepage"
	"github.com/forestamp/forestamp/internal/server/storage"
)

const (
	// gcPercent lets the heap grow to nine times the live data between
	// collections, as far as the memory limit allows. A small heap stays small.
	gcPercent = 800
	// The heap's limit changes by multiples of loanStepBytes, because each change stops all goroutines briefly.
	loanStepBytes = 4 << 20
	// The loan for a backlog changes by at most these per host.PollInterval, because shrinking the row cache delays reads.
	backlogLoanBytes, backlogReturnBytes = 8 << 20, 256 << 10
)

// getHeapLimit returns the Go runtime's share of the budget, storage's part of the heap included.
func getHeapLimit(budgetMiB int) int64 {
	table := NewTable(budgetMiB)
	return table.RuntimeBytes + storage.GetHeapBytes(table.StorageBytes)
}

// connectionBudget keeps client connections to about half of the memory budget. One with a
// gRPC stream has five goroutines and takes up to 45 KB, or about 100 with TLS; see journal/memory.md.
type connectionBudget struct {
	maxCount                 int
	connectionBytes          int64
	maxHeapBytesPerGoroutine uint64
}

func getConnectionBudget(cluster *config.Cluster) connectionBudget {
	if cluster.TLSDirectory != "" {
		return connectionBudget{maxCount: 6 * cluster.MemoryBudgetMiB, connectionBytes: 100_000, maxHeapBytesPerGoroutine: 20 << 10}
	}
	return connectionBudget{maxCount: 12 * cluster.MemoryBudgetMiB, connectionBytes: 45_000, maxHeapBytesPerGoroutine: 6 << 10}
}

// ConfigureGC sets the process's garbage collector for the memory budget, and activates g. GOGC and
// GOMEMLIMIT in the environment take precedence.
func (g *Guard) ConfigureGC(h *host.Host, connections Connections) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	if budgetMiB := h.GetCluster().MemoryBudgetMiB; os.Getenv("GOMEMLIMIT") == "" {
		// Near its limit the runtime releases and reuses pages in every cycle, so the top of the heap has small ones.
		hugepage.EnableForHeap(int(getHeapLimit(budgetMiB) * 7 / 8))
		debug.SetMemoryLimit(getHeapLimit(budgetMiB))
		loan := &heapLoan{host: h, budgetMiB: budgetMiB}
		go g.balanceMemory(h.Context, NewTable(budgetMiB), loan.updateLoan, newConnectionBound(connections, getConnectionBudget(h.GetCluster()), h.Logger))
	}
}

// heapLoan moves memory from the row cache to the heap while connections or a backlog need it.
// The collector would otherwise run continuously, which makes a backlog grow.
type heapLoan struct {
	host                    *host.Host
	budgetMiB               int
	lentBytes, backlogBytes int64
}

// updateLoan returns what the heap has free after a collection with the largest possible loan. If isUrgent,
// it first collects garbage, and then borrows all that it needs at once.
func (l *heapLoan) updateLoan(isUrgent bool) (roomBytes int64) {
	if isUrgent {
		debug.FreeOSMemory()
	}
	store := l.host.Storage.Store
	shortageBytes, connectionBytes := measureHeapShortage(l.host.GetCluster())
	gradualBytes := min(shortageBytes, l.backlogBytes+backlogLoanBytes, store.GetSpareMemoryBytes())
	if isUrgent {
		gradualBytes = shortageBytes
	}
	lendableBytes := store.GetLendableMemoryBytes()
	l.backlogBytes = min(max(gradualBytes, l.backlogBytes-backlogReturnBytes, 0), lendableBytes)
	neededBytes := max(min(shortageBytes, connectionBytes, lendableBytes), l.backlogBytes) / loanStepBytes * loanStepBytes
	// The store of a snapshot starts without a loan. Run reports a failure of storage.
	if _ = store.LendMemory(neededBytes); neededBytes != l.lentBytes {
		l.lentBytes = neededBytes
		debug.SetMemoryLimit(getHeapLimit(l.budgetMiB) + neededBytes)
	}
	return NewTable(l.budgetMiB).RuntimeBytes/2 + lendableBytes - shortageBytes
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
	runtimeBytes := NewTable(cluster.MemoryBudgetMiB).RuntimeBytes
	return retainedBytes + runtimeBytes/2 - getHeapLimit(cluster.MemoryBudgetMiB), maxConnectionBytes - runtimeBytes/4
}

// GetMaxConnectionCount returns the number of client connections that the memory budget allows.
func GetMaxConnectionCount(cluster *config.Cluster) int { return getConnectionBudget(cluster).maxCount }
