package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage"
)

// Storage's part of the heap must not come out of the Node's, or the collector runs continuously.
func TestHeapLimitLeavesRoomForStorage(t *testing.T) {
	for _, budgetMiB := range []int{128, 384, 1024, 8 << 10, 1 << 20} {
		storageBytes, runtimeBytes := splitMemoryBudget(budgetMiB)
		require.GreaterOrEqual(t, storageBytes, int64(storage.MinMemoryBytes))
		require.GreaterOrEqual(t, runtimeBytes, int64(40<<20))
		heapBytes := storage.GetHeapBytes(storageBytes)
		require.GreaterOrEqual(t, getHeapLimit(budgetMiB)-heapBytes, runtimeBytes)
		require.Less(t, getHeapLimit(budgetMiB)+storageBytes-heapBytes, int64(budgetMiB)<<20*7/8)
	}
}
