package storage

import "os"

// LendMemory keeps the row cache byteCount below its size, so that another part of the
// process can use that memory. It replaces the previous loan, and leaves the cache an eighth.
func (s *Store) LendMemory(byteCount int64) error {
	return s.useEngine(func(e *engine) error {
		e.memory.lentBytes.Store(byteCount)
		e.memory.shrinkCache()
		return nil
	})
}

// GetSpareMemoryBytes returns two thirds of the largest possible loan. It never blocks.
func (s *Store) GetSpareMemoryBytes() int64 {
	m := s.engine.Load().memory
	return max(int64(len(m.cache.arena))*7/8-m.index.getResidentBytes(), 0) * 2 / 3
}

// shrinkCache makes the row cache leave room for lentBytes and for the point index.
func (m *memoryStore) shrinkCache() {
	// A few rows at a time, because reads wait for the mutex.
	for isShrinking := true; isShrinking; {
		m.mutex.Lock()
		isShrinking = m.cache.shrinkSegments(int(m.lentBytes.Load() + m.index.getResidentBytes()))
		m.mutex.Unlock()
	}
}

// shrinkSegments sets the limit on the segments. If they exceed it, it moves some
// rows out of the last, or frees that if it is empty, and returns true.
func (c *rowCache) shrinkSegments(byteCount int) bool {
	c.lentSegmentCount = min(byteCount/segmentBytes, cap(c.segments)*7/8)
	last := len(c.segments) - 1
	if last < c.getMaxSegmentCount() {
		return false
	}
	if c.active = min(c.active, c.getMaxSegmentCount()-1); c.segments[last].liveBytes > 0 {
		for offset, movedCount := last*segmentBytes, 0; c.segments[last].liveBytes > 0 && movedCount < groupEntryCount; {
			r := cachedRow(c.arena[offset:])
			if offset += r.getSize(); r[cachedStatusOffset] != rowRemoved {
				key := string(r[cachedHeaderBytes:r.getKeyEnd()])
				_, position := c.findRow(key, r.getHash())
				c.removeRow(position)
				c.addRow(key, r.getHash(), r.getVersion(), r.getValue())
				movedCount++
			}
		}
		return true
	}
	c.segments = c.segments[:last]
	// The arena is not aligned to pages, and nothing after this segment is in use.
	pageBytes := os.Getpagesize()
	start := (len(c.memory) - len(c.arena) + last*segmentBytes + pageBytes - 1) / pageBytes * pageBytes
	c.memory[start:min(start+segmentBytes, len(c.memory))].discardPages()
	return true
}
