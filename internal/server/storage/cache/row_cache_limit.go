package cache

import (
	"os"

	"github.com/forestamp/forestamp/internal/server/storage/index"
)

// LendMemory keeps the row cache byteCount below its size. It replaces the previous loan.
func (m *Store) LendMemory(byteCount int64) {
	m.lentBytes.Store(byteCount)
	m.ShrinkCache()
}

// GetLendableBytes returns the largest possible loan.
func (m *Store) GetLendableBytes() int64 {
	return m.cache.getLendableBytes(m.index.GetResidentBytes())
}

// PlanLendableBytes is GetLendableBytes for a row cache of size bytes and a point index of indexBytes.
func PlanLendableBytes(size int, indexBytes int64) int64 {
	c, _ := planRowCache(size)
	return c.getLendableBytes(indexBytes)
}

func (c *rowCache) getLendableBytes(indexBytes int64) int64 {
	return max(int64(c.arenaBytes)*7/8+int64(c.surplusBytes)-indexBytes, 0)
}

// ShrinkCache makes the row cache leave room for lentBytes and for the point index.
func (m *Store) ShrinkCache() {
	// A few rows at a time, because reads wait for the mutex.
	for isShrinking := true; isShrinking; {
		m.mutex.Lock()
		isShrinking = m.cache.shrinkSegments(int(m.lentBytes.Load() + m.index.GetResidentBytes()))
		m.mutex.Unlock()
	}
}

// shrinkSegments sets the limit on the segments. If they exceed it, it moves some
// rows out of the last, or frees that if it is empty, and returns true.
func (c *rowCache) shrinkSegments(byteCount int) bool {
	c.lentSegmentCount = min(max(byteCount-c.surplusBytes, 0)/segmentBytes, cap(c.segments)*7/8)
	last := len(c.segments) - 1
	if last < c.getMaxSegmentCount() {
		return false
	}
	c.free.removeAllRows()
	if c.active = min(c.active, c.getMaxSegmentCount()-1); c.segments[last].liveBytes > 0 {
		for offset, movedCount := last*segmentBytes, 0; c.segments[last].liveBytes > 0 && movedCount < index.GroupEntryCount; {
			r := cachedRow(c.arena[offset:])
			if offset += r.getSize(); r[cachedStatusOffset] != rowRemoved {
				key := string(r[cachedHeaderBytes:r.getKeyEnd()])
				c.removeRow(c.findPosition(offset - r.getSize()))
				if r.isIntact() { // The copy gets a new checksum.
					c.addRow(key, r.getHash(), r.getVersion(), r.getValue())
				}
				movedCount++
			}
		}
		return true
	}
	c.segments = c.segments[:last]
	// The arena is not aligned to pages, and nothing after this segment is in use.
	pageBytes := os.Getpagesize()
	start := (len(c.memory) - len(c.arena) + last*segmentBytes + pageBytes - 1) / pageBytes * pageBytes
	c.memory[start:min(start+segmentBytes, len(c.memory))].DiscardPages()
	return true
}
