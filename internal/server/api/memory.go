package api

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// Estimates of the memory that a call occupies, apart from its message.
const (
	// inlineResultBytes of values and rows are charged to every call in advance,
	// so a small result never waits for memory.
	inlineResultBytes = 512
	callBytes         = 256 + inlineResultBytes
	// elementBytes is a decoded condition or operation with its part of the result.
	elementBytes = 160
	// rpcBytes is the goroutine and the transport's state of one RPC.
	rpcBytes = 8 << 10
)

// Messages and results up to these sizes have pools that larger ones cannot occupy.
const (
	maxMediumMessageBytes = 2 * streamWindowBytes
	maxSmallResultBytes   = 64<<10 - 1
)

// memoryBudget bounds the bytes that a node holds for all its clients. The pools
// are separate so that large values never delay small transactions. To exclude
// deadlock, the holder of one pool waits only for those declared below it.
type memoryBudget struct {
	largeMessages  *memoryPool // Messages that exceed the stream window.
	mediumMessages *memoryPool // Those up to maxMediumMessageBytes, while largeMessages is full.
	calls          *memoryPool // Other messages, and decoded calls until their replies are sent.
	results        *memoryPool // Results beyond inlineResultBytes, until they are sent.
	smallResults   *memoryPool // Those up to maxSmallResultBytes, which use results only while this pool is full.
	// waiting holds what the RPCs that wait for the first three pools have buffered.
	// Nothing waits for it: a request that does not fit is refused.
	waiting *memoryPool
}

func newMemoryBudget(byteCount int) memoryBudget {
	return memoryBudget{
		largeMessages: newMemoryPool(byteCount / 8), mediumMessages: newMemoryPool(byteCount / 32), calls: newMemoryPool(byteCount * 5 / 16),
		results: newMemoryPool(byteCount / 4), smallResults: newMemoryPool(byteCount / 32), waiting: newMemoryPool(byteCount / 4),
	}
}

// newBulkBudget returns the budget of the bulk RPCs. A load keeps its pools for input full, so
// no other call may wait for those.
func (b *memoryBudget) newBulkBudget(byteCount int) memoryBudget {
	bulk := *b
	bulk.largeMessages, bulk.calls = newMemoryPool(byteCount*3/8), newMemoryPool(byteCount/8)
	bulk.mediumMessages = bulk.largeMessages
	return bulk
}

// reserveMessageMemory reserves byteCount bytes to receive a message of up to messageBytes,
// and adds the time that it waited to waitTime. It fails like reserveInput.
func (b *memoryBudget) reserveMessageMemory(ctx context.Context, messageBytes, byteCount, bufferedBytes int, waitTime *time.Duration) (reservation, bool) {
	pool := b.largeMessages
	if reserved, ok := pool.tryReserve(byteCount); ok {
		return reserved, true
	}
	if messageBytes <= maxMediumMessageBytes {
		pool = b.mediumMessages
	}
	startedAt := time.Now()
	reserved, ok := b.reserveInput(ctx, pool, byteCount, bufferedBytes)
	*waitTime += time.Since(startedAt)
	return reserved, ok
}

// getResultPool returns the pool that a result of byteCount bytes waits for.
func (b *memoryBudget) getResultPool(byteCount int) *memoryPool {
	if byteCount <= maxSmallResultBytes {
		return b.smallResults
	}
	return b.results
}

func (b *memoryBudget) tryReserveResult(byteCount int) (reservation, bool) {
	pool := b.getResultPool(byteCount)
	if reserved, ok := pool.tryReserve(byteCount); ok || pool == b.results {
		return reserved, ok
	}
	return b.results.tryReserve(byteCount)
}

// reserveInput reserves byteCount bytes of pool for an RPC that occupies
// bufferedBytes while it waits. It fails if too many wait, or when ctx ends.
func (b *memoryBudget) reserveInput(ctx context.Context, pool *memoryPool, byteCount, bufferedBytes int) (reservation, bool) {
	if reserved, ok := pool.tryReserve(byteCount); ok {
		return reserved, true
	}
	buffered, ok := b.waiting.tryReserve(rpcBytes + bufferedBytes)
	if !ok {
		return reservation{}, false
	}
	defer buffered.releaseMemory()
	return pool.waitToReserve(ctx, byteCount)
}

// memoryPool grants reservations in order of arrival. One that exceeds the
// capacity takes the whole pool.
type memoryPool struct {
	semaphore *semaphore.Weighted
	capacity  int
}

func newMemoryPool(capacity int) *memoryPool {
	return &memoryPool{semaphore: semaphore.NewWeighted(int64(capacity)), capacity: capacity}
}

func (p *memoryPool) tryReserve(byteCount int) (reservation, bool) {
	if byteCount = min(byteCount, p.capacity); p.semaphore.TryAcquire(int64(byteCount)) {
		return reservation{p, byteCount}, true
	}
	return reservation{}, false
}

func (p *memoryPool) waitToReserve(ctx context.Context, byteCount int) (reservation, bool) {
	if byteCount = min(byteCount, p.capacity); p.semaphore.Acquire(ctx, int64(byteCount)) == nil {
		return reservation{p, byteCount}, true
	}
	return reservation{}, false
}

// reservation is a part of a memoryPool. The zero value is empty.
type reservation struct {
	pool      *memoryPool
	byteCount int
}

func (r *reservation) coversBytes(byteCount int) bool {
	return r.pool != nil && r.byteCount >= min(byteCount, r.pool.capacity)
}

// shrinkTo releases all but byteCount bytes.
func (r *reservation) shrinkTo(byteCount int) {
	if r.byteCount > byteCount {
		r.pool.semaphore.Release(int64(r.byteCount - byteCount))
		r.byteCount = byteCount
	}
}

func (r *reservation) releaseMemory() { r.shrinkTo(0) }

// sharedReservation is released with its last reference.
type sharedReservation struct {
	reservation
	referenceCount atomic.Int32
}

func newSharedReservation(reserved reservation) *sharedReservation {
	shared := &sharedReservation{reservation: reserved}
	shared.referenceCount.Store(1)
	return shared
}

// dropReference reports whether the reference was the last. r may be nil.
func (r *sharedReservation) dropReference() bool {
	if r == nil || r.referenceCount.Add(-1) > 0 {
		return false
	}
	r.releaseMemory()
	return true
}
