package storage

import (
	"github.com/forestamp/forestamp/internal/server/storage/cache"
	"github.com/forestamp/forestamp/internal/server/storage/offheap"
)

// maxHeapBlockCacheBytes bounds the collector's work when the block cache is on
// the Go heap. The page cache holds the blocks that do not fit.
const maxHeapBlockCacheBytes = 256 << 20

// memoryBudget divides Options.MemoryBytes.
type memoryBudget struct {
	cache.Sizes
	blockCacheBytes                      int
	pointIndexBytes, overflowFilterBytes int // Upper bounds. What they use is taken from the row cache.
	flushBytes                           int // For sorting rows, writing files and updating the point index.
}

func newMemoryBudget(totalBytes int64) memoryBudget {
	percent := int(totalBytes / 100)
	b := memoryBudget{
		Sizes:           cache.Sizes{RowCacheBytes: 70 * percent, WriteBufferBytes: 20 * percent, ResultFilterBytes: 2 * percent},
		blockCacheBytes: 4 * percent, flushBytes: 4 * percent, pointIndexBytes: 48 * percent, overflowFilterBytes: 8 * percent,
	}
	if excess := b.blockCacheBytes - maxHeapBlockCacheBytes; isBlockCacheOnHeap && excess > 0 {
		b.blockCacheBytes, b.RowCacheBytes = maxHeapBlockCacheBytes, b.RowCacheBytes+excess
	}
	return b
}

// getLogFlushBytes returns the decoded size of new log chunks at which a flush is due. Only a
// flush truncates the vote log, and a start holds all of it in memory, while the row cache is still empty.
func (o *Options) getLogFlushBytes() int64 { return o.MemoryBytes / 8 }

// GetHeapBytes returns the part of a budget of Options.MemoryBytes that is on the
// Go heap. The runtime's memory limit must leave room for it.
func GetHeapBytes(memoryBytes int64) int64 {
	b := newMemoryBudget(memoryBytes)
	heapBytes := b.ResultFilterBytes + b.flushBytes
	if isBlockCacheOnHeap {
		// The allocator rounds a block of just over 4 KiB up, and the cache's entries are not counted in its size.
		heapBytes += b.blockCacheBytes * 5 / 4
	}
	return int64(heapBytes)
}

// LendMemory keeps the row cache byteCount below its size, so that another part of the
// process can use that memory. It replaces the previous loan, and leaves the cache an eighth.
func (s *Store) LendMemory(byteCount int64) error {
	return s.useEngine(func(e *engine) error {
		e.memory.LendMemory(byteCount)
		return nil
	})
}

// GetLendableMemoryBytes returns the largest possible loan. It never blocks.
func (s *Store) GetLendableMemoryBytes() int64 { return s.engine.Load().memory.GetLendableBytes() }

// GetSpareMemoryBytes returns two thirds of GetLendableMemoryBytes.
func (s *Store) GetSpareMemoryBytes() int64 { return s.GetLendableMemoryBytes() * 2 / 3 }

// EstimateSpareMemoryBytes returns GetSpareMemoryBytes of a store with a budget of memoryBytes, whose point index takes indexBytes.
func EstimateSpareMemoryBytes(memoryBytes, indexBytes int64) int64 {
	return cache.PlanLendableBytes(newMemoryBudget(memoryBytes).RowCacheBytes, indexBytes) * 2 / 3
}

// CheckMemory returns an error unless the kernel lets the process map size bytes. It touches none.
func CheckMemory(size int64) error { return offheap.CheckMemory(size) }
