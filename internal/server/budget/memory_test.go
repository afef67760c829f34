package budget

import (
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/storage"
)

// Storage's part of the heap must not come out of the Node's, or the collector runs continuously.
func TestHeapLimitLeavesRoomForStorage(t *testing.T) {
	for _, budgetMiB := range []int{128, 384, 1024, 8 << 10, 1 << 20} {
		table := NewTable(budgetMiB)
		storageBytes, runtimeBytes := table.StorageBytes, table.RuntimeBytes
		require.GreaterOrEqual(t, storageBytes, int64(storage.MinMemoryBytes))
		require.GreaterOrEqual(t, runtimeBytes, int64(40<<20))
		heapBytes := storage.GetHeapBytes(storageBytes)
		require.GreaterOrEqual(t, getHeapLimit(budgetMiB)-heapBytes, runtimeBytes)
		require.Less(t, getHeapLimit(budgetMiB)+storageBytes-heapBytes, int64(budgetMiB)<<20*7/8)
	}
}

// The point index takes its memory from the row cache, and so from the loan. docs/performance.md states its share.
func TestPeakOfAllLimitsFitsTheBudget(t *testing.T) {
	const pointIndexPercent = 15
	for budgetMiB := config.DefaultMemoryBudgetMiB; budgetMiB <= 1<<20; budgetMiB += budgetMiB / 16 {
		table := NewTable(budgetMiB)
		storageBytes := table.StorageBytes - storage.EstimateSpareMemoryBytes(table.StorageBytes, table.StorageBytes*pointIndexPercent/100)
		require.LessOrEqual(t, storageBytes+table.GetPeakHeapBytes()+unaccountedBytes, int64(budgetMiB)<<20, "budget of %d MiB", budgetMiB)
		require.EqualValues(t, budgetMiB<<20, table.StorageBytes+table.RuntimeBytes+table.ReserveBytes+unaccountedBytes)
	}
}

func TestOnlyRequestsThatAreLargeForTheHeapReleaseIt(t *testing.T) {
	needsRelease := func(budgetMiB, byteCount int, limitBytes int64) bool {
		defer debug.SetMemoryLimit(debug.SetMemoryLimit(limitBytes))
		return NeedsHeapRelease(budgetMiB, byteCount)
	}
	require.True(t, needsRelease(128, 3<<20, 1<<20))
	require.False(t, needsRelease(128, 3<<20, 1<<40), "the heap is within its limit")
	require.False(t, needsRelease(1024, 3<<20, 1<<20), "the request is small for the heap")
}
