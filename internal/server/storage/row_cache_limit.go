package storage

import "os"

// LendMemory keeps the row cache byteCount below its size, so that another part of the
// process can use that memory. It replaces the previous loan, and leaves the cache an eighth.
func (s *Store) LendMemory(byteCount int64) error {
	return s.useEngine(func(e *engine) error {
		// One segment at a time, because reads wait for the mutex.
		for isShrinking := true; isShrinking; {
			e.memory.mutex.Lock()
			isShrinking = e.memory.cache.shrinkBy(int(byteCount))
			e.memory.mutex.Unlock()
		}
		return nil
	})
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
