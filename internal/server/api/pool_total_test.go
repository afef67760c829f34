package api

import (
	"context"
	"net/http"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/format/apicodec"
	"github.com/forestamp/forestamp/internal/server/clientload"
	"github.com/forestamp/forestamp/internal/server/security"
	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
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

func TestReadsAndLargeCallsTogetherLeaveMemoryForSmallWrites(t *testing.T) {
	const smallBytes, largeBytes = 1 << 10, 16 << 10
	for _, connectionCount := range []int{1, 8} {
		budget := newMemoryBudget(32 << 20)
		var shares *callPools
		for range connectionCount {
			shares = budget.newConnectionShares()
			for _, byteCount := range []int{largeBytes, smallBytes} {
				for ok := true; ok; {
					_, ok = shares.getCallPool(1, byteCount, false).tryReserve(byteCount)
				}
			}
		}
		_, ok := shares.calls.tryReserve(shares.calls.capacity / 8)
		require.True(t, ok, "with %d connections", connectionCount)
	}
}

func TestRequestsOfAnHTTP2ConnectionShareItsPartOfThePools(t *testing.T) {
	service := NewService(nil, Options{MemoryBytes: 60 << 20})
	defer service.Close()
	newRequest := func() *http.Request {
		return (&http.Request{ProtoMajor: 2}).WithContext(NewHTTPConnectionContext(t.Context()))
	}
	reserveHalf := func(request *http.Request) bool {
		_, ok := service.getHTTPPools(request).tryReserveResult(service.memory.results.capacity / 2)
		return ok
	}
	request := newRequest()
	require.True(t, reserveHalf(request))
	require.False(t, reserveHalf(request))
	require.True(t, reserveHalf(newRequest()))
}

// holdingBackend completes no call.
type holdingBackend struct {
	Backend
	callCount int
}

func (b *holdingBackend) GetClusterTime() time.Duration { return time.Hour }

func (b *holdingBackend) Submit(calls []txn.Call) *txn.Error {
	b.callCount += len(calls)
	return nil
}

func TestFewerLargeCallsStartWhileTheHeapIsShort(t *testing.T) {
	countStartedCalls := func(valueBytes int, isHeapShort bool) int {
		backend := new(holdingBackend)
		service := NewService(backend, Options{MemoryBytes: 6 << 20, ObserveLatency: func(time.Duration, bool) {}, IsHeapShort: func() bool { return isHeapShort }})
		defer service.Close()
		put := &pb.Operation_Put{Key: "key", Data: &pb.Operation_Put_ValueBytes{ValueBytes: make([]byte, valueBytes)}}
		data, err := proto.Marshal(&pb.CommitRequest{Operations: []*pb.Operation{{Kind: &pb.Operation_Put_{Put: put}}}})
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		cancel() // No call waits for memory.
		for range 2000 {
			c := &caller{service: service, ctx: ctx, role: security.RoleAdmin, counters: new(clientload.Counters), callPools: &service.memory.callPools, finished: make(chan struct{})}
			c.startCalls(message{data: data}, []encodedCall{newEncodedCall(apicodec.Call{Request: data})}, nil)
		}
		return backend.callCount
	}
	require.Positive(t, countStartedCalls(20_000, true))
	require.Equal(t, countStartedCalls(20_000, false)/shortageChargeFactor, countStartedCalls(20_000, true))
	require.Equal(t, countStartedCalls(100, false), countStartedCalls(100, true))
}

func TestLargeWritesThatWaitLeaveMemoryForLargeReads(t *testing.T) {
	const largeBytes = 16 << 10
	budget := newMemoryBudget(32 << 20)
	for range 8 {
		for pool, ok := budget.newConnectionShares().getCallPool(1, largeBytes, true), true; ok; {
			_, ok = pool.tryReserve(largeBytes)
		}
	}
	go budget.newConnectionShares().getCallPool(1, largeBytes, true).waitToReserve(t.Context(), largeBytes)
	require.Eventually(t, budget.hasBlockedCall, time.Minute, time.Millisecond)
	_, ok := budget.newConnectionShares().getCallPool(1, largeBytes, false).tryReserve(largeBytes)
	require.True(t, ok)
}
