package budget

import (
	"fmt"
	"log/slog"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
)

const loanBudgetMiB = 128

// newTestLoan returns a loan from a real store, which changes the memory limit of the process until the test ends.
func newTestLoan(t *testing.T) *heapLoan {
	cluster := config.NewCluster()
	cluster.Regions, cluster.Nodes, cluster.MemoryBudgetMiB = []string{"a"}, []config.Node{{Name: "a0", Region: "a"}}, loanBudgetMiB
	h := host.New(cluster, 0, "/data", slog.New(slog.DiscardHandler))
	var err error
	h.Storage, err = storage.Open(h.DataDirectory, storage.Options{FS: vfs.NewMem(), MemoryBytes: NewTable(loanBudgetMiB).StorageBytes, Logger: h.Logger})
	require.NoError(t, err)
	initialLimit := debug.SetMemoryLimit(-1)
	t.Cleanup(func() {
		debug.SetMemoryLimit(initialLimit)
		require.NoError(t, h.Storage.Close())
	})
	return &heapLoan{host: h, budgetMiB: loanBudgetMiB}
}

// requireFullLoan requires that the heap's limit has risen by all that the row cache can lend, and by no more. It then lifts that limit.
func (l *heapLoan) requireFullLoan(t *testing.T) {
	addedBytes, lendableBytes := debug.SetMemoryLimit(1<<40)-getHeapLimit(loanBudgetMiB), l.host.Storage.Store.GetLendableMemoryBytes()
	require.Greater(t, lendableBytes, int64(backlogLoanBytes+loanStepBytes))
	require.InDelta(t, lendableBytes-loanStepBytes/2, addedBytes, loanStepBytes/2)
}

func TestUrgentLoanMovesAllLendableMemoryFromTheRowCacheToTheHeap(t *testing.T) {
	const rowCount, rowBytes = 12_000, 1 << 10
	loan := newTestLoan(t)
	store := loan.host.Storage.Store
	for slot := range 4 {
		batch := &state.WriteBatch{AppliedSlot: state.Slot(slot + 1)}
		for index := slot; index < rowCount; index += 4 {
			batch.Entries = append(batch.Entries, state.Entry{Key: fmt.Sprint("key/", index), Value: make([]byte, rowBytes), Version: 1})
		}
		_, err := store.Apply(batch)
		require.NoError(t, err)
		require.NoError(t, store.Flush())
	}
	countCachedRows := func() (cachedCount int) {
		for index := range rowCount {
			if store.ReadCached(&state.ReadBatch{Entries: []state.Entry{{Key: fmt.Sprint("key/", index)}}}) {
				cachedCount++
			}
		}
		return cachedCount
	}
	require.Greater(t, countCachedRows(), rowCount*9/10)

	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // Only updateLoan measures the live heap.
	backlog := make([]byte, loanBudgetMiB<<20)
	roomBytes := loan.updateLoan(true)
	runtime.KeepAlive(backlog)
	loan.requireFullLoan(t)
	require.Negative(t, roomBytes)
	require.Less(t, countCachedRows(), rowCount*2/3)
	require.Greater(t, loan.updateLoan(true), roomBytes+loanBudgetMiB<<20*3/4, "the garbage was not collected")
}

func TestLoanForConnectionsIsLimitedToTheLendableMemory(t *testing.T) {
	loan, stopped := newTestLoan(t), make(chan struct{})
	defer close(stopped)
	for range 10_000 {
		go func() { <-stopped }()
	}
	buffers := make([]byte, loanBudgetMiB<<20)
	runtime.GC()
	loan.updateLoan(false)
	runtime.KeepAlive(buffers)
	loan.requireFullLoan(t)
}
