package cache

import (
	"encoding/binary"
	"hash/maphash"
	"unsafe"

	"github.com/forestamp/forestamp/internal/cpucache"
	"github.com/forestamp/forestamp/internal/server/storage/index"
	"github.com/forestamp/forestamp/internal/server/storage/offheap"
)

// Offsets of the fields of a cached row. The key follows the header and the value follows the key.
const (
	cachedVersionOffset    = 0 // Version 0 caches the absence of the key.
	cachedHashOffset       = 8
	cachedValueBytesOffset = 12
	cachedWordCountOffset  = 16
	cachedKeyBytesOffset   = 18
	cachedStatusOffset     = 20
	cachedChecksumOffset   = 21
	cachedHeaderBytes      = 23
)

// The status of a cached row rises with each read. The first read counts for
// nothing, because it is the one for which the row was prefetched.
const (
	rowRemoved = iota
	rowUnread
	rowUnreferenced
	rowReferenced // Read again since then, or since it last survived an eviction.
)

const (
	segmentBytes      = 256 << 10
	maxCachedRowBytes = segmentBytes / 2
	// An index word has 32 bits for the offset of a row, in words.
	maxCacheArenaBytes = offheap.WordBytes<<32 - segmentBytes
	cacheBytesPerSlot  = 96
)

// cachedRow is the memory of the row cache from the start of one row.
type cachedRow []byte

func (r cachedRow) getVersion() uint64 { return binary.LittleEndian.Uint64(r[cachedVersionOffset:]) }
func (r cachedRow) getHash() uint64    { return uint64(binary.LittleEndian.Uint32(r[cachedHashOffset:])) }
func (r cachedRow) getSize() int {
	return offheap.WordBytes * int(binary.LittleEndian.Uint16(r[cachedWordCountOffset:]))
}

func (r cachedRow) getKeyEnd() int {
	return cachedHeaderBytes + int(binary.LittleEndian.Uint16(r[cachedKeyBytesOffset:]))
}

func (r cachedRow) getValue() []byte {
	return r[r.getKeyEnd():][:binary.LittleEndian.Uint32(r[cachedValueBytesOffset:])]
}

func (r cachedRow) setValue(version uint64, value []byte) {
	binary.LittleEndian.PutUint64(r[cachedVersionOffset:], version)
	binary.LittleEndian.PutUint32(r[cachedValueBytesOffset:], uint32(copy(r[r.getKeyEnd():], value)))
	binary.LittleEndian.PutUint16(r[cachedChecksumOffset:], computeCachedChecksum(version, value))
}

// computeCachedChecksum detects a fault of the memory, in which a row can stay for days. No comparison of replicas reads the cache.
func computeCachedChecksum(version uint64, value []byte) uint16 {
	return uint16(maphash.Bytes(index.HashSeed, value) ^ version ^ version>>16 ^ version>>32 ^ version>>48)
}

func (r cachedRow) isIntact() bool {
	return uint64(binary.LittleEndian.Uint32(r[cachedValueBytesOffset:])) <= uint64(min(len(r)-r.getKeyEnd(), maxCachedRowBytes)) &&
		binary.LittleEndian.Uint16(r[cachedChecksumOffset:]) == computeCachedChecksum(r.getVersion(), r.getValue())
}

func (r cachedRow) recordRead() {
	if r[cachedStatusOffset] != rowReferenced {
		r[cachedStatusOffset]++
	}
}

func getCachedRowSize(key string, value []byte) int {
	return (cachedHeaderBytes + len(key) + len(value) + offheap.WordBytes - 1) &^ (offheap.WordBytes - 1)
}

// rowCache holds copies of DataSpace rows, each in its current state. Rows are
// appended to segments or replace removed ones, and are updated in place. It is not safe for concurrent use,
// except for findSlot and the preload methods, whose results are then only hints.
type rowCache struct {
	memory   offheap.Memory
	index    []uint64 // Linear probing; see encodeCacheSlot.
	arena    []byte
	rowCount int
	free     freeRows

	segments         []cacheSegment // Those used so far.
	active           int            // The segment that receives new rows.
	activationCount  int64
	loadedSmallBytes int
	sampleStart      int
	lentSegmentCount int // See Store.ShrinkCache.
	arenaBytes       int
	surplusBytes     int // The part of the budget beyond the largest arena, which is lent first.
}

// planRowCache returns a cache for a budget of size that has no memory yet, and the number of words of its index.
func planRowCache(size int) (_ *rowCache, slotCount int) {
	// A multiple of the words per cache line keeps the arena aligned.
	slotCount = min(size, maxCacheArenaBytes) / cacheBytesPerSlot &^ (offheap.CacheLineBytes/offheap.WordBytes - 1)
	rowBytes := size - slotCount*offheap.WordBytes
	segmentCount := min(rowBytes, maxCacheArenaBytes) / segmentBytes
	return &rowCache{
		segments: make([]cacheSegment, 1, segmentCount), arenaBytes: segmentCount * segmentBytes, surplusBytes: max(rowBytes-maxCacheArenaBytes, 0),
	}, slotCount
}

func newRowCache(size int) *rowCache {
	c, slotCount := planRowCache(size)
	c.memory = offheap.MapDenseMemory(slotCount*offheap.WordBytes + c.arenaBytes)
	c.index, c.arena = offheap.SplitWords[uint64](c.memory, slotCount)
	return c
}

// getCacheHash returns the 30 bits of a key's hash that the index uses.
func getCacheHash(hash uint64) uint64 { return hash & (1<<32 - offheap.MaxPreloadedLineCount) }

// encodeCacheSlot returns the index word of a row: its getCacheHash, two bits for the
// number of cache lines that it touches, and its offset in words plus 1.
func encodeCacheSlot(hash uint64, offset, size int) uint64 {
	furtherLineCount := min((offset%offheap.CacheLineBytes+size-1)/offheap.CacheLineBytes, offheap.MaxPreloadedLineCount-1)
	return (getCacheHash(hash)|uint64(furtherLineCount))<<32 | uint64(offset/offheap.WordBytes+1)
}

func getSlotOffset(word uint64) int { return int(uint32(word)-1) * offheap.WordBytes }

func (c *rowCache) getHomePosition(hash uint64) int {
	return offheap.ReduceHash(getCacheHash(hash), len(c.index))
}

func (c *rowCache) getNextPosition(position int) int {
	if position++; position == len(c.index) {
		return 0
	}
	return position
}

func (c *rowCache) preloadIndex(hash uint64) {
	cpucache.PrefetchObject(&c.index[c.getHomePosition(hash)])
}

// findSlot returns the index word of the row that findRow would examine first, or 0.
func (c *rowCache) findSlot(hash uint64) uint64 {
	for _, word := range c.index[c.getHomePosition(hash):] {
		if word == 0 || getCacheHash(word>>32) == getCacheHash(hash) {
			return word
		}
	}
	return 0
}

// preloadRow loads up to maxBytes of the row of an index word.
func (c *rowCache) preloadRow(word uint64, maxBytes int) {
	offset := getSlotOffset(word)
	rowEnd := (offset/offheap.CacheLineBytes + 1 + int(word>>32%offheap.MaxPreloadedLineCount)) * offheap.CacheLineBytes
	cpucache.PrefetchBytes(c.arena[offset:min(offset+maxBytes, rowEnd)])
}

// findRow returns the key's row and its position in the index, or nil and a free position.
func (c *rowCache) findRow(key string, hash uint64) (cachedRow, int) {
	for position := c.getHomePosition(hash); ; position = c.getNextPosition(position) {
		word := c.index[position]
		if word == 0 {
			return nil, position
		}
		if getCacheHash(word>>32) == getCacheHash(hash) {
			if r := cachedRow(c.arena[getSlotOffset(word):]); string(r[cachedHeaderBytes:r.getKeyEnd()]) == key {
				return r, position
			}
		}
	}
}

// findPosition returns the position in the index of the row at offset, which must not be removed.
func (c *rowCache) findPosition(offset int) int {
	r := cachedRow(c.arena[offset:])
	position, word := c.getHomePosition(r.getHash()), encodeCacheSlot(r.getHash(), offset, r.getSize())
	for c.index[position] != word {
		position = c.getNextPosition(position)
	}
	return position
}

// findIntactRow returns the key's row, or nil. It removes a row whose checksum is wrong.
func (c *rowCache) findIntactRow(key string, hash uint64) cachedRow {
	r, position := c.findRow(key, hash)
	if r != nil && !r.isIntact() {
		c.removeRow(position)
		return nil
	}
	return r
}

func (c *rowCache) findRowBytes(key []byte) cachedRow {
	return c.findIntactRow(unsafe.String(unsafe.SliceData(key), len(key)), maphash.Bytes(index.HashSeed, key))
}

// updateRow brings the key's row up to date, or removes it, and reports whether the key had a cached value.
func (c *rowCache) updateRow(key string, hash, version uint64, value []byte) bool {
	r, position := c.findRow(key, hash)
	if r == nil {
		return false
	}
	hadValue, size := r.getVersion() != 0, getCachedRowSize(key, value)
	if hadValue && version != 0 && size <= r.getSize() && 2*size > r.getSize() {
		r.setValue(version, value)
		return true
	}
	c.free.addRow(getSlotOffset(c.index[position]), r.getSize())
	c.removeRow(position)
	if hadValue && version != 0 {
		c.addRow(key, hash, version, value)
	}
	return hadValue
}

// addRow caches the key's current state, unless the key has a row or the value is too large.
func (c *rowCache) addRow(key string, hash, version uint64, value []byte) {
	size := getCachedRowSize(key, value)
	r, position := c.findRow(key, hash)
	if r != nil || size > maxCachedRowBytes {
		return
	}
	offset, freeSize := 0, 0
	if !c.isIndexFull() {
		offset, freeSize = c.free.takeRow(size)
	}
	if size = max(size, freeSize); freeSize == 0 {
		if !c.hasRoom(size) {
			c.makeRoom(size)
			_, position = c.findRow(key, hash)
		}
		offset = c.active*segmentBytes + c.segments[c.active].end
		c.segments[c.active].end += size
	}
	r = c.arena[offset:]
	binary.LittleEndian.PutUint32(r[cachedHashOffset:], uint32(hash))
	binary.LittleEndian.PutUint16(r[cachedWordCountOffset:], uint16(size/offheap.WordBytes))
	binary.LittleEndian.PutUint16(r[cachedKeyBytesOffset:], uint16(copy(r[cachedHeaderBytes:], key)))
	r[cachedStatusOffset] = rowUnread
	r.setValue(version, value)
	c.index[position] = encodeCacheSlot(hash, offset, size)
	c.segments[offset/segmentBytes].liveBytes += size
	c.rowCount++
}

// removeRow removes the row at a position of the index, and moves later words back so that no probe ends early.
func (c *rowCache) removeRow(position int) {
	offset := getSlotOffset(c.index[position])
	r := cachedRow(c.arena[offset:])
	r[cachedStatusOffset] = rowRemoved
	c.segments[offset/segmentBytes].liveBytes -= r.getSize()
	c.rowCount--
	for next := c.getNextPosition(position); c.index[next] != 0; next = c.getNextPosition(next) {
		// The unsigned differences order the positions as a probe that wraps around visits them.
		if home := c.getHomePosition(c.index[next] >> 32); uint(next-home) >= uint(next-position) {
			c.index[position], position = c.index[next], next
		}
	}
	c.index[position] = 0
}
