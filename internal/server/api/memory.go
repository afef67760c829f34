package api

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/forestamp/forestamp/internal/format/apicodec"
)

// TotalShareCount is the sum of the pools of newMemoryBudget and newBulkBudget, in 32nds of their byteCount.
const TotalShareCount = 60

// rpcBytes estimates the memory of the goroutine and the transport's state of one RPC.
const rpcBytes = 8 << 10

// Messages, calls and results up to these sizes have pools that larger ones cannot occupy.
const (
	maxMediumMessageBytes = 2 * streamWindowBytes
	maxSmallCallBytes     = apicodec.MaxSmallCallBytes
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
	callPools
	// waiting holds what the RPCs that wait for a message pool or for calls have buffered.
	// Nothing waits for it: a request that does not fit is refused.
	waiting      *memoryPool
	smallUploads *uploadPool
	// streamUploads holds stream messages that fit the stream window while they arrive. One that gets no memory becomes a splitMessage.
	streamUploads *memoryPool
	// maxMessageWait bounds the wait for a message pool.
	maxMessageWait time.Duration
}

// callPools holds the pools whose memory a call keeps until its client reads the reply.
type callPools struct {
	largeCalls   *memoryPool // The part of lowPriority for calls above maxSmallCallBytes.
	largeWrites  *memoryPool // The part of largeCalls for writes. They queue here, since a read that may not wait cannot pass a queue.
	reads        *memoryPool // The part of lowPriority for the smaller ones that only read.
	lowPriority  *memoryPool // The part of calls for those two, so that small writes find memory however slow the others are.
	calls        *memoryPool // Messages without a pool of their own, and decoded calls until their replies are sent.
	results      *memoryPool // Results beyond inlineResultBytes, until they are sent.
	smallResults *memoryPool // Those up to maxSmallResultBytes, which use results only while this pool is full.
}

// newConnectionShares returns a part of each pool, so that a connection whose client stops reading leaves memory for the others.
func (p *callPools) newConnectionShares() *callPools {
	newShare := func(pool *memoryPool) *memoryPool { return pool.newChildPool(pool.capacity / 2) }
	calls := p.calls.newChildPool(p.calls.capacity * 3 / 4)
	lowPriority := calls.newLowPriorityPool()
	// Large calls and reads count toward both of those, through pools with the same semaphores.
	newPart := func(parent *memoryPool, capacity int) *memoryPool {
		return lowPriority.newAliasPool(calls.newAliasPool(parent)).newChildPool(capacity)
	}
	largeCalls := newPart(p.largeCalls, p.largeCalls.capacity/2)
	largeWrites := largeCalls.newAliasPool(lowPriority.newAliasPool(calls.newAliasPool(p.largeWrites))).newChildPool(p.largeWrites.capacity / 2)
	return &callPools{
		largeCalls, largeWrites, newPart(p.reads, p.calls.capacity/2), lowPriority, calls, newShare(p.results), newShare(p.smallResults),
	}
}

func (p *memoryPool) newLowPriorityPool() *memoryPool { return p.newChildPool(p.capacity * 7 / 8) }

// newAliasPool returns a pool that charges the semaphore of p, and then parent.
func (p *memoryPool) newAliasPool(parent *memoryPool) *memoryPool {
	return &memoryPool{semaphore: p.semaphore, capacity: p.capacity, parent: parent}
}

// getCallPool returns the pool for callCount calls with a total of byteCount bytes.
func (p *callPools) getCallPool(callCount, byteCount int, mayWrite bool) *memoryPool {
	switch isLarge := byteCount > callCount*maxSmallCallBytes; {
	case isLarge && mayWrite:
		return p.largeWrites
	case isLarge:
		return p.largeCalls
	case mayWrite:
		return p.calls
	}
	return p.reads
}

func newMemoryBudget(byteCount int) memoryBudget {
	b := memoryBudget{
		largeMessages: newMemoryPool(byteCount / 8), mediumMessages: newMemoryPool(byteCount / 32), waiting: newMemoryPool(byteCount * 7 / 32),
		slowUploads: newMemoryPool(byteCount / 8), conversions: newMemoryPool(byteCount / 32), maxMessageWait: defaultMaxMessageWait,
		smallUploads: &uploadPool{capacity: byteCount * 5 / 16, owners: map[*uploadOwner]struct{}{}}, streamUploads: newMemoryPool(byteCount / 16),
	}
	b.callPools = callPools{calls: newMemoryPool(byteCount * 5 / 16), results: newMemoryPool(byteCount / 4), smallResults: newMemoryPool(byteCount / 32)}
	b.slowUploads.parent, b.lowPriority = b.waiting, b.calls.newLowPriorityPool()
	b.largeCalls, b.reads = b.lowPriority.newChildPool(b.calls.capacity*3/4), b.lowPriority.newChildPool(b.calls.capacity*3/4)
	b.largeWrites = b.largeCalls.newLowPriorityPool()
	return b
}

// newBulkBudget returns the budget of the bulk RPCs. A load keeps its pools for input full, so
// no other call may wait for those.
func (b *memoryBudget) newBulkBudget(byteCount int) memoryBudget {
	bulk := *b
	bulk.largeMessages, bulk.calls = newMemoryPool(byteCount*3/8), newMemoryPool(byteCount/8)
	bulk.mediumMessages, bulk.largeCalls, bulk.slowUploads, bulk.maxMessageWait = bulk.largeMessages, bulk.calls, nil, math.MaxInt64/2
	bulk.reads, bulk.lowPriority, bulk.largeWrites = bulk.calls, bulk.calls, bulk.calls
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

// hasBlockedCall reports whether a call waits for one of the pools itself, and not for a connection's share of it.
func (p *callPools) hasBlockedCall() bool {
	return p.calls.isBlocking() || p.lowPriority.isBlocking() || p.largeCalls.isBlocking() || p.largeWrites.isBlocking() || p.reads.isBlocking() || p.results.isBlocking() || p.smallResults.isBlocking()
}

// hasBlockedReservation adds to hasBlockedCall the pools of messages, which their calls also keep until the reply is sent.
func (b *memoryBudget) hasBlockedReservation() bool {
	return b.hasBlockedCall() || b.largeMessages.isBlocking() || b.mediumMessages.isBlocking()
}

// getResultPool returns the pool that a result of byteCount bytes waits for.
func (p *callPools) getResultPool(byteCount int) *memoryPool {
	if byteCount <= maxSmallResultBytes {
		return p.smallResults
	}
	return p.results
}

func (p *callPools) tryReserveResult(byteCount int) (reservation, bool) {
	pool := p.getResultPool(byteCount)
	if reserved, ok := pool.tryReserve(byteCount); ok || pool == p.results {
		return reserved, ok
	}
	return p.results.tryReserve(byteCount)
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
	// parent, if not nil, is charged too, and records the waits.
	parent      *memoryPool
	waiterCount atomic.Int32
	// blockedCount counts the reservations that wait for this pool itself, and not for a child.
	blockedCount atomic.Int32
	// These describe the latest wait, for TakeMemoryShortage.
	hasWaited     atomic.Bool
	lastWaitBytes atomic.Int64
}

func newMemoryPool(capacity int) *memoryPool {
	return &memoryPool{semaphore: semaphore.NewWeighted(int64(capacity)), capacity: capacity}
}

func (p *memoryPool) newChildPool(capacity int) *memoryPool {
	child := newMemoryPool(capacity)
	child.parent = p
	return child
}

func (p *memoryPool) getRootPool() *memoryPool {
	for p.parent != nil {
		p = p.parent
	}
	return p
}

func (p *memoryPool) isBlocking() bool { return p.blockedCount.Load() > 0 }

// getCharge returns what a reservation of byteCount bytes takes of p.
func (p *memoryPool) getCharge(byteCount int) int64 { return int64(min(byteCount, p.capacity)) }

// chargePools takes byteCount bytes of p and then of its ancestors through acquire, or takes nothing.
func (p *memoryPool) chargePools(byteCount int, acquire func(*memoryPool, int64) bool) (reservation, bool) {
	for pool := p; pool != nil; pool = pool.parent {
		if !acquire(pool, pool.getCharge(byteCount)) {
			for charged := p; charged != pool; charged = charged.parent {
				charged.semaphore.Release(charged.getCharge(byteCount))
			}
			return reservation{}, false
		}
	}
	return reservation{p, byteCount}, true
}

func (p *memoryPool) tryReserve(byteCount int) (reservation, bool) {
	return p.chargePools(byteCount, func(pool *memoryPool, charge int64) bool { return pool.semaphore.TryAcquire(charge) })
}

func (p *memoryPool) waitToReserve(ctx context.Context, byteCount int) (reservation, bool) {
	root := p.getRootPool()
	root.lastWaitBytes.Store(int64(byteCount))
	root.hasWaited.Store(true)
	root.waiterCount.Add(1)
	defer root.waiterCount.Add(-1)
	return p.chargePools(byteCount, func(pool *memoryPool, charge int64) bool {
		if ctx.Err() == nil && pool.semaphore.TryAcquire(charge) {
			return true
		}
		pool.blockedCount.Add(1)
		defer pool.blockedCount.Add(-1)
		return pool.semaphore.Acquire(ctx, charge) == nil
	})
}

// reservation is a part of a memoryPool. The zero value is empty.
type reservation struct {
	pool      *memoryPool
	byteCount int
}

func (r *reservation) coversBytes(byteCount int) bool {
	return r.pool != nil && r.byteCount >= min(byteCount, r.pool.getRootPool().capacity)
}

// shrinkTo releases all but byteCount bytes.
func (r *reservation) shrinkTo(byteCount int) {
	if r.byteCount > byteCount {
		for pool := r.pool; pool != nil; pool = pool.parent {
			pool.semaphore.Release(pool.getCharge(r.byteCount) - pool.getCharge(byteCount))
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
