package storage

// maxHeapBlockCacheBytes bounds the collector's work when the block cache is on
// the Go heap. The page cache holds the blocks that do not fit.
const maxHeapBlockCacheBytes = 256 << 20

// memoryBudget divides Options.MemoryBytes.
type memoryBudget struct {
	rowCacheBytes, writeBufferBytes, blockCacheBytes int
	pointIndexBytes, overflowFilterBytes             int // Upper bounds. What they use is taken from the row cache.
	resultFilterBytes                                int
	flushBytes                                       int // For sorting rows, writing files and updating the point index.
}

func newMemoryBudget(totalBytes int64) memoryBudget {
	percent := int(totalBytes / 100)
	b := memoryBudget{
		rowCacheBytes: 70 * percent, writeBufferBytes: 20 * percent, blockCacheBytes: 4 * percent, resultFilterBytes: 2 * percent, flushBytes: 4 * percent,
		pointIndexBytes: 48 * percent, overflowFilterBytes: 8 * percent,
	}
	if excess := b.blockCacheBytes - maxHeapBlockCacheBytes; isBlockCacheOnHeap && excess > 0 {
		b.blockCacheBytes, b.rowCacheBytes = maxHeapBlockCacheBytes, b.rowCacheBytes+excess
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
	heapBytes := b.resultFilterBytes + b.flushBytes
	if isBlockCacheOnHeap {
		// The allocator rounds a block of just over 4 KiB up, and the cache's entries are not counted in its size.
		heapBytes += b.blockCacheBytes * 5 / 4
	}
	return int64(heapBytes)
}
