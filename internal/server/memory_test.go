package server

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
		storageBytes, runtimeBytes := splitMemoryBudget(budgetMiB)
		require.GreaterOrEqual(t, storageBytes, int64(storage.MinMemoryBytes))
		require.GreaterOrEqual(t, runtimeBytes, int64(40<<20))
		heapBytes := storage.GetHeapBytes(storageBytes)
		require.GreaterOrEqual(t, getHeapLimit(budgetMiB)-heapBytes, runtimeBytes)
		require.Less(t, getHeapLimit(budgetMiB)+storageBytes-heapBytes, int64(budgetMiB)<<20*7/8)
	}
}

func TestOnlyRequestsThatAreLargeForTheHeapReleaseIt(t *testing.T) {
	needsRelease := func(budgetMiB, byteCount int, limitBytes int64) bool {
		var s Server
		s.cluster.Store(new(config.Cluster))
		s.cluster.Load().MemoryBudgetMiB = budgetMiB
		defer debug.SetMemoryLimit(debug.SetMemoryLimit(limitBytes))
		return s.needsHeapRelease(byteCount)
	}
	require.True(t, needsRelease(128, 3<<20, 1<<20))
	require.False(t, needsRelease(128, 3<<20, 1<<40), "the heap is within its limit")
	require.False(t, needsRelease(1024, 3<<20, 1<<20), "the request is small for the heap")
}
