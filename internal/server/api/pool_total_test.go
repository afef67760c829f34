package api

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
)

// Reflection also finds a pool that is added later.
func TestPoolsAddUpToMemoryBytes(t *testing.T) {
	const memoryBytes = 120 << 20
	service := NewService(nil, Options{MemoryBytes: memoryBytes})
	defer service.Close()
	totalBytes, isCounted := int64(0), map[uintptr]bool{}
	for _, budget := range []reflect.Value{reflect.ValueOf(service.memory), reflect.ValueOf(service.bulkMemory)} {
		for _, field := range reflect.VisibleFields(budget.Type()) {
			pool := budget.FieldByIndex(field.Index)
			if pool.Kind() != reflect.Pointer || pool.IsNil() || isCounted[pool.Pointer()] {
				continue
			}
			isCounted[pool.Pointer()] = true
			if parent := pool.Elem().FieldByName("parent"); !parent.IsValid() || parent.IsNil() {
				totalBytes += pool.Elem().FieldByName("capacity").Int()
			}
		}
	}
	require.EqualValues(t, memoryBytes, totalBytes)
}

func TestReadsOrLargeCallsOfManyConnectionsLeaveMemoryForSmallWrites(t *testing.T) {
	const smallBytes = 1 << 10
	for name, callBytes := range map[string]int{"small reads": smallBytes, "large calls": 16 << 10} {
		budget := newMemoryBudget(32 << 20)
		reserveAll := func(pool *memoryPool, byteCount int) (totalBytes int) {
			for _, ok := pool.tryReserve(byteCount); ok; _, ok = pool.tryReserve(byteCount) {
				totalBytes += byteCount
			}
			return totalBytes
		}
		for range 8 {
			reserveAll(budget.newConnectionShares().getCallPool(1, callBytes, false), callBytes)
		}
		require.Equal(t, budget.calls.capacity/4, reserveAll(budget.newConnectionShares().getCallPool(1, smallBytes, true), smallBytes), name)
	}
}
