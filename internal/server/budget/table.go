package budget

import (
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/server/feed"
)

const (
	// unaccountedBytes covers the executable's pages and the C allocator.
	unaccountedBytes = 32 << 20
	// handlersPerMiB of the budget bounds the streams and single calls in progress.
	handlersPerMiB = 16
	// A node runs one Watch for each watchBudgetMiB of its budget, within these bounds.
	watchBudgetMiB               = 256
	minWatchCount, maxWatchCount = 4, 64
)

// Table divides memory_budget_mib. The users of the Go heap rarely peak together, so their limits exceed RuntimeBytes.
// The rest of GetPeakHeapBytes is borrowed from the row cache (see heapLoan). Before it uses up ReserveBytes, the Guard holds back the clients.
type Table struct {
	StorageBytes, RuntimeBytes, ReserveBytes int64

	QueueBytes     int // protocol.Parameters.QueueBytes.
	MailboxBytes   int // The input from peers that waits for one role.
	SendQueueBytes int // The frames that wait for all peers.
	APIBytes       int // The requests and responses of all clients.
	HandlerCount   int
	WatchCount     int
}

// NewTable returns the table of a node with a budget of budgetMiB.
func NewTable(budgetMiB int) Table {
	budget := int64(budgetMiB) << 20
	usableBytes := budget*7/8 - unaccountedBytes
	// The Node's working set depends on the request rate, not on the data size, so
	// storage gets 5/16 of a small budget, half of 1 GiB and all of a large one but 4 GiB.
	runtimeBytes := min(usableBytes-budget*5/16, 128<<20+budget*7/32, 4<<30)
	return Table{
		StorageBytes: usableBytes - runtimeBytes, RuntimeBytes: runtimeBytes, ReserveBytes: budget / 8,
		QueueBytes: int(runtimeBytes / 2), MailboxBytes: int(runtimeBytes / 16), SendQueueBytes: int(runtimeBytes / 4), APIBytes: int(runtimeBytes * 15 / 32),
		HandlerCount: handlersPerMiB * budgetMiB, WatchCount: min(max(budgetMiB/watchBudgetMiB, minWatchCount), maxWatchCount),
	}
}

// GetPeakHeapBytes returns what the queues, the mailboxes, the API and the feed hold if all are at
// their limits. It omits garbage, the connections of clients and SendQueueBytes.
func (t Table) GetPeakHeapBytes() int64 {
	queues := protocol.Parameters{QueueBytes: t.QueueBytes}
	return int64(queues.GetQueueBytes(protocol.PeakShare) + protocol.RoleCount*t.MailboxBytes + t.APIBytes + feed.GetPeakBytes(t.WatchCount))
}
