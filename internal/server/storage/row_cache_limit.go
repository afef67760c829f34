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

// shrinkCache makes the row cache leave room for lentBytes and for the point index.
func (m *memoryStore) shrinkCache() {
	// One segment at a time, because reads wait for the mutex.
	for isShrinking := true; isShrinking; {
		m.mutex.Lock()
		isShrinking = m.cache.shrinkBy(int(m.lentBytes.Load() + m.index.getResidentBytes()))
		m.mutex.Unlock()
	}
}

// shrinkBy sets the limit on the segments. If they exceed it, it frees one and returns true.
func (c *rowCache) shrinkBy(byteCount int) bool {
	c.lentSegmentCount = min(byteCount/segmentBytes, cap(c.segments)*7/8)
	last := len(c.segments) - 1
	if last < cap(c.segments)-c.lentSegmentCount {
		return false
	}
	c.compactSegment(last, rowReferenced+1)
	c.active, c.segments = last-1, c.segments[:last]
	// The arena is not aligned to pages, and nothing after this segment is in use.
	pageBytes := os.Getpagesize()
	start := (len(c.memory) - len(c.arena) + last*segmentBytes + pageBytes - 1) / pageBytes * pageBytes
	c.memory[start:min(start+segmentBytes, len(c.memory))].discardPages()
	return true
}
