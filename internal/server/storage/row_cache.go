package storage

import (
	"hash/maphash"
	"unsafe"

	"github.com/forestamp/forestamp/internal/cpucache"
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
	wordBytes         = 8
	segmentBytes      = 256 << 10
	maxCachedRowBytes = segmentBytes / 2
	// An index word has 32 bits for the offset of a row, in words.
	maxCacheArenaBytes = wordBytes<<32 - segmentBytes
	cacheBytesPerSlot  = 96
)

var hashSeed = maphash.MakeSeed()

func hashKey(key string) uint64 { return maphash.String(hashSeed, key) }

// cachedRow is the memory of the row cache from the start of one row.
type cachedRow []byte

func (r cachedRow) getVersion() uint64 { return byteOrder.Uint64(r[cachedVersionOffset:]) }
func (r cachedRow) getHash() uint64    { return uint64(byteOrder.Uint32(r[cachedHashOffset:])) }
func (r cachedRow) getSize() int       { return wordBytes * int(byteOrder.Uint16(r[cachedWordCountOffset:])) }

func (r cachedRow) getKeyEnd() int {
	return cachedHeaderBytes + int(byteOrder.Uint16(r[cachedKeyBytesOffset:]))
}

func (r cachedRow) getValue() []byte {
	return r[r.getKeyEnd():][:byteOrder.Uint32(r[cachedValueBytesOffset:])]
}

func (r cachedRow) setValue(version uint64, value []byte) {
	byteOrder.PutUint64(r[cachedVersionOffset:], version)
	byteOrder.PutUint32(r[cachedValueBytesOffset:], uint32(copy(r[r.getKeyEnd():], value)))
	byteOrder.PutUint16(r[cachedChecksumOffset:], computeCachedChecksum(version, value))
}

// computeCachedChecksum detects a fault of the memory, in which a row can stay for days. No comparison of replicas reads the cache.
func computeCachedChecksum(version uint64, value []byte) uint16 {
	return uint16(maphash.Bytes(hashSeed, value) ^ version ^ version>>16 ^ version>>32 ^ version>>48)
}

func (r cachedRow) isIntact() bool {
	return uint64(byteOrder.Uint32(r[cachedValueBytesOffset:])) <= uint64(min(len(r)-r.getKeyEnd(), maxCachedRowBytes)) &&
		byteOrder.Uint16(r[cachedChecksumOffset:]) == computeCachedChecksum(r.getVersion(), r.getValue())
}

func (r cachedRow) recordRead() {
	if r[cachedStatusOffset] != rowReferenced {
		r[cachedStatusOffset]++
	}
}

func getCachedRowSize(key string, value []byte) int {
	return (cachedHeaderBytes + len(key) + len(value) + wordBytes - 1) &^ (wordBytes - 1)
}

// rowCache holds copies of DataSpace rows, each in its current state. Rows are
// appended to segments and updated in place. It is not safe for concurrent use,
// except for findSlot and the preload methods, whose results are then only hints.
type rowCache struct {
	memory   mappedMemory
	index    []uint64 // Linear probing; see encodeCacheSlot.
	arena    []byte
	rowCount int

	segments         []cacheSegment // Those used so far.
	active           int            // The segment that receives new rows.
	activationCount  int64
	loadedSmallBytes int
	sampleStart      int
	lentSegmentCount int // See memoryStore.shrinkCache.
}

func newRowCache(size int) *rowCache {
	// A multiple of the words per cache line keeps the arena aligned.
	slotCount := min(size, maxCacheArenaBytes) / cacheBytesPerSlot &^ (cacheLineBytes/wordBytes - 1)
	arenaBytes := min(size-slotCount*wordBytes, maxCacheArenaBytes) / segmentBytes * segmentBytes
	c := &rowCache{memory: mapDenseMemory(slotCount*wordBytes + arenaBytes), segments: make([]cacheSegment, 1, arenaBytes/segmentBytes)}
	c.index, c.arena = splitWords[uint64](c.memory, slotCount)
	return c
}

// getCacheHash returns the 30 bits of a key's hash that the index uses.
func getCacheHash(hash uint64) uint64 { return hash & (1<<32 - maxPreloadedLineCount) }

// encodeCacheSlot returns the index word of a row: its getCacheHash, two bits for the
// number of cache lines that it touches, and its offset in words plus 1.
func encodeCacheSlot(hash uint64, offset, size int) uint64 {
	furtherLineCount := min((offset%cacheLineBytes+size-1)/cacheLineBytes, maxPreloadedLineCount-1)
	return (getCacheHash(hash)|uint64(furtherLineCount))<<32 | uint64(offset/wordBytes+1)
}

func getSlotOffset(word uint64) int { return int(uint32(word)-1) * wordBytes }

func (c *rowCache) getHomePosition(hash uint64) int {
	return reduceHash(getCacheHash(hash), len(c.index))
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
	rowEnd := (offset/cacheLineBytes + 1 + int(word>>32%maxPreloadedLineCount)) * cacheLineBytes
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
	return c.findIntactRow(unsafe.String(unsafe.SliceData(key), len(key)), maphash.Bytes(hashSeed, key))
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
	if !c.hasRoom(size) {
		c.makeRoom(size)
		_, position = c.findRow(key, hash)
	}
	segment := &c.segments[c.active]
	offset := c.active*segmentBytes + segment.end
	r = c.arena[offset:]
	byteOrder.PutUint32(r[cachedHashOffset:], uint32(hash))
	byteOrder.PutUint16(r[cachedWordCountOffset:], uint16(size/wordBytes))
	byteOrder.PutUint16(r[cachedKeyBytesOffset:], uint16(copy(r[cachedHeaderBytes:], key)))
	r[cachedStatusOffset] = rowUnread
	r.setValue(version, value)
	c.index[position] = encodeCacheSlot(hash, offset, size)
	segment.end, segment.liveBytes = segment.end+size, segment.liveBytes+size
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
