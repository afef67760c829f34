package cache

import (
	"math/rand/v2"

	"github.com/forestamp/forestamp/internal/cpucache"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
)

const (
	sampledSegmentCount = 32
	// minReclaimedBytes of removed rows make a segment worth compacting. Moving
	// seven rows to gain room for one costs far less than one read from Pebble.
	minReclaimedBytes = segmentBytes / 8
	// After maxSecondChanceCount segments that yield no room, one is emptied. That bounds the time of an insertion.
	maxSecondChanceCount = 3
)

type cacheSegment struct {
	end, liveBytes int
	activatedAt    int64 // The cache's activationCount when it last became the active one.
}

func (c *rowCache) getMaxSegmentCount() int { return cap(c.segments) - c.lentSegmentCount }

// hasUnusedSegments reports whether the cache has never been full.
func (c *rowCache) hasUnusedSegments() bool {
	return len(c.segments) < c.getMaxSegmentCount()
}

// admitLoadedRow reports whether a row of a bulk load is cached. All are until the cache has been full. Small
// ones, which save the most misses per byte, are until they total two thirds of it.
func (c *rowCache) admitLoadedRow(size int) bool {
	if size < rows.MinLargeRowBytes && c.loadedSmallBytes < len(c.arena)*2/3 {
		c.loadedSmallBytes += size
		return true
	}
	return c.hasUnusedSegments()
}

func (c *rowCache) isIndexFull() bool { return c.rowCount >= len(c.index)*3/4 }

func (c *rowCache) hasRoom(size int) bool {
	return c.segments[c.active].end+size <= segmentBytes && !c.isIndexFull()
}

// makeRoom activates a segment with room for size bytes. It prefers one that
// needs no eviction, and otherwise evicts the unreferenced rows of an old one.
func (c *rowCache) makeRoom(size int) {
	for evictionCount := 0; !c.hasRoom(size); {
		if c.hasUnusedSegments() && !c.isIndexFull() {
			c.active, c.segments = len(c.segments), append(c.segments, cacheSegment{})
		} else if emptiest, oldest := c.sampleSegments(); !c.isIndexFull() && segmentBytes-c.segments[emptiest].liveBytes >= max(size, minReclaimedBytes) {
			c.compactSegment(emptiest, rowUnread)
		} else if evictionCount++; evictionCount <= maxSecondChanceCount {
			c.compactSegment(oldest, rowReferenced)
		} else {
			c.compactSegment(oldest, rowReferenced+1)
		}
		c.activationCount++
		c.segments[c.active].activatedAt = c.activationCount
	}
}

func (c *rowCache) sampleSegments() (emptiest, oldest int) {
	// A stride spreads the sample over all ages, because segments are first filled in order.
	segmentCount := min(len(c.segments), c.getMaxSegmentCount())
	stride := segmentCount/sampledSegmentCount + 1
	c.sampleStart = (c.sampleStart + 1) % stride
	emptiest, oldest = c.sampleStart, c.sampleStart
	for index := c.sampleStart; index < segmentCount; index += stride {
		if c.segments[index].liveBytes < c.segments[emptiest].liveBytes {
			emptiest = index
		}
		if c.segments[index].activatedAt < c.segments[oldest].activatedAt {
			oldest = index
		}
	}
	return emptiest, oldest
}

// compactSegment moves the rows of at least minStatus to the start of the
// segment, evicts the others, and makes the segment the active one.
func (c *rowCache) compactSegment(index int, minStatus byte) {
	c.free.removeAllRows()
	start := index * segmentBytes
	end, target := start+c.segments[index].end, start
	cpucache.PrefetchSlice(c.arena[start:end])
	squareSum := 0
	for offset, size := start, 0; offset < end; offset += size {
		r := cachedRow(c.arena[offset:])
		size = r.getSize()
		c.preloadIndex(r.getHash())
		squareSum += size * size
	}
	// A miss costs the same whatever the size, so a row that is much smaller than those
	// that fill the segment is evicted with a probability in proportion to the square of its size.
	smallRowBytes := 1
	if minStatus == rowReferenced {
		smallRowBytes += squareSum / max(end-start, 1) / 2
	}
	for offset, size := start, 0; offset < end; offset += size {
		r := cachedRow(c.arena[offset:])
		if size = r.getSize(); r[cachedStatusOffset] == rowRemoved {
			continue
		}
		position := c.findPosition(offset)
		if r[cachedStatusOffset] < minStatus && rand.Int64N(int64(smallRowBytes)*int64(smallRowBytes)) < int64(size)*int64(size) {
			c.removeRow(position)
			continue
		}
		if minStatus == rowReferenced {
			r[cachedStatusOffset] = rowUnreferenced
		}
		c.index[position] = encodeCacheSlot(r.getHash(), target, size)
		copy(c.arena[target:], r[:size])
		target += size
	}
	c.active, c.segments[index].end = index, target-start
}
