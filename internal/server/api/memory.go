package api

import (
	"context"
	"math"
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
	slowUploads    *memoryPool // Takes over from those two, so that they are free for others. It is a part of waiting.
	conversions    *memoryPool // The copies of a JSON body over maxMediumMessageBytes, while it is parsed.
	calls          *memoryPool // Other messages, and decoded calls until their replies are sent.
	results        *memoryPool // Results beyond inlineResultBytes, until they are sent.
	smallResults   *memoryPool // Those up to maxSmallResultBytes, which use results only while this pool is full.
	// waiting holds what the RPCs that wait for a message pool or for calls have buffered.
	// Nothing waits for it: a request that does not fit is refused.
	waiting *memoryPool
	// maxMessageWait bounds the wait for a message pool.
	maxMessageWait time.Duration
}

func newMemoryBudget(byteCount int) memoryBudget {
	b := memoryBudget{
		largeMessages: newMemoryPool(byteCount / 8), mediumMessages: newMemoryPool(byteCount / 32), calls: newMemoryPool(byteCount * 5 / 16),
		results: newMemoryPool(byteCount / 4), smallResults: newMemoryPool(byteCount / 32), waiting: newMemoryPool(byteCount * 7 / 32),
		slowUploads: newMemoryPool(byteCount / 8), conversions: newMemoryPool(byteCount / 32), maxMessageWait: defaultMaxMessageWait,
	}
	b.slowUploads.parent = b.waiting
	return b
}

// newBulkBudget returns the budget of the bulk RPCs. A load keeps its pools for input full, so
// no other call may wait for those.
func (b *memoryBudget) newBulkBudget(byteCount int) memoryBudget {
	bulk := *b
	bulk.largeMessages, bulk.calls = newMemoryPool(byteCount*3/8), newMemoryPool(byteCount/8)
	bulk.mediumMessages, bulk.slowUploads, bulk.maxMessageWait = bulk.largeMessages, nil, math.MaxInt64/2
	return bulk
}

// TakeMemoryShortage returns how many bytes a call, other than a bulk call, has waited for since its last use,
// or 0. The Backend should then end calls that wait for a failed group, which hold theirs until their timeouts.
func (s *Service) TakeMemoryShortage() (byteCount int) {
	for _, pool := range [...]*memoryPool{s.memory.largeMessages, s.memory.mediumMessages, s.memory.calls, s.memory.results, s.memory.smallResults} {
		if pool.hasWaited.Swap(false) || pool.waiterCount.Load() > 0 {
			byteCount = max(byteCount, int(pool.lastWaitBytes.Load()))
		}
	}
	return byteCount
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
// bufferedBytes while it waits. It fails if too many wait, at deadline, or when ctx ends.
func (b *memoryBudget) reserveInput(ctx context.Context, pool *memoryPool, byteCount, bufferedBytes int, deadline time.Time) (reservation, bool) {
	if reserved, ok := pool.tryReserve(byteCount); ok {
		return reserved, true
	}
	buffered, ok := b.waiting.tryReserve(rpcBytes + bufferedBytes)
	if !ok {
		return reservation{}, false
	}
	defer buffered.releaseMemory()
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	return pool.waitToReserve(ctx, byteCount)
}

// memoryPool grants reservations in order of arrival. One that exceeds the
// capacity takes the whole pool.
type memoryPool struct {
	semaphore *semaphore.Weighted
	capacity  int
	// parent, if not nil, is charged too. Nothing waits for such a pool.
	parent      *memoryPool
	waiterCount atomic.Int32
	// These describe the latest wait, for TakeMemoryShortage.
	hasWaited     atomic.Bool
	lastWaitBytes atomic.Int64
}

func newMemoryPool(capacity int) *memoryPool {
	return &memoryPool{semaphore: semaphore.NewWeighted(int64(capacity)), capacity: capacity}
}

func (p *memoryPool) tryReserve(byteCount int) (reservation, bool) {
	if byteCount = min(byteCount, p.capacity); !p.semaphore.TryAcquire(int64(byteCount)) {
		return reservation{}, false
	}
	if p.parent != nil && !p.parent.semaphore.TryAcquire(int64(byteCount)) {
		p.semaphore.Release(int64(byteCount))
		return reservation{}, false
	}
	return reservation{p, byteCount}, true
}

func (p *memoryPool) waitToReserve(ctx context.Context, byteCount int) (reservation, bool) {
	p.lastWaitBytes.Store(int64(byteCount))
	p.hasWaited.Store(true)
	p.waiterCount.Add(1)
	defer p.waiterCount.Add(-1)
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
		for pool := r.pool; pool != nil; pool = pool.parent {
			pool.semaphore.Release(int64(r.byteCount - byteCount))
		}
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
