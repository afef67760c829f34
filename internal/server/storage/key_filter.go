package storage

import "sync/atomic"

// filterBitsPerKey is the density at which a filter is rebuilt. About 5% of the
// absent keys pass it then, and 0.2% at half that density.
const filterBitsPerKey = 7

const filterBlockWordCount = cacheLineBytes / wordBytes

// bloomFilter sets one bit in each word of one cache line per key, so an access is one cache miss.
type bloomFilter struct {
	memory   mappedMemory
	words    []uint64
	keyCount int
}

func newBloomFilter(size int) *bloomFilter {
	b := &bloomFilter{memory: mapMemory(size)}
	b.words, _ = splitWords[uint64](b.memory, size/wordBytes)
	return b
}

func (b *bloomFilter) getBlock(hash uint64) *[filterBlockWordCount]uint64 {
	return (*[filterBlockWordCount]uint64)(b.words[reduceHash(hash, len(b.words)/filterBlockWordCount)*filterBlockWordCount:])
}

// getBitNumbers returns six bits for each word of a block, independent of the choice of the block.
func getBitNumbers(hash uint64) uint64 { return (hash ^ hash>>32) * 0x9e3779b97f4a7c15 >> 16 }

func (b *bloomFilter) mayContain(hash uint64) bool {
	allSet, bitNumbers := uint64(1), getBitNumbers(hash)
	for _, word := range b.getBlock(hash) {
		allSet, bitNumbers = allSet&(word>>(bitNumbers&63)), bitNumbers>>6
	}
	return allSet != 0
}

func (b *bloomFilter) addKey(hash uint64) {
	if b.mayContain(hash) {
		return
	}
	block, bitNumbers := b.getBlock(hash), getBitNumbers(hash)
	for i := range block {
		block[i], bitNumbers = block[i]|1<<(bitNumbers&63), bitNumbers>>6
	}
	b.keyCount++
}

// keyFilter answers most reads of absent DataSpace keys without Pebble, whose own
// filters cost a table lookup per level. Deleted keys stay in it until it is
// rebuilt from a scan. It is not safe for concurrent use, except for preloadKey and
// mayContain, whose results are then only hints.
type keyFilter struct {
	// A build uses the one that is not current. Both stay mapped, for concurrent readers.
	filters [2]*bloomFilter
	current atomic.Pointer[bloomFilter] // Nil before the first build, and while the keys do not fit.
	next    *bloomFilter                // Not nil during a build.
	// skippedCount counts the writes without a filter, to pace further builds.
	skippedCount int
}

func newKeyFilter(size int) *keyFilter {
	return &keyFilter{filters: [2]*bloomFilter{newBloomFilter(size), newBloomFilter(size)}}
}

func (f *keyFilter) getCapacity() int { return len(f.filters[0].memory) * 8 / filterBitsPerKey }

func (f *keyFilter) preloadKey(hash uint64) uint64 {
	if current := f.current.Load(); current != nil {
		return current.getBlock(hash)[0]
	}
	return 0
}

func (f *keyFilter) mayContain(hash uint64) bool {
	current := f.current.Load()
	return current == nil || current.mayContain(hash)
}

func (f *keyFilter) addKey(hash uint64) {
	if current := f.current.Load(); current != nil {
		current.addKey(hash)
	} else {
		f.skippedCount++
	}
	if f.next != nil {
		f.next.addKey(hash)
	}
}

func (f *keyFilter) isBuildDue() bool {
	if current := f.current.Load(); current != nil {
		return f.next == nil && current.keyCount > f.getCapacity()
	}
	return f.next == nil && f.skippedCount > f.getCapacity()
}

// startBuild makes next receive all later writes. The caller adds the existing keys to it.
func (f *keyFilter) startBuild() {
	if f.next = f.filters[0]; f.next == f.current.Load() {
		f.next = f.filters[1]
	}
}

// finishBuild adopts the new filter if it is complete, and otherwise leaves none.
func (f *keyFilter) finishBuild(complete bool) {
	if !complete {
		f.next = nil
	}
	f.current.Store(f.next)
	for _, unused := range f.filters {
		if unused != f.next {
			unused.memory.discardPages()
			unused.keyCount = 0
		}
	}
	f.next, f.skippedCount = nil, 0
}

func (f *keyFilter) releaseMemory() {
	for _, filter := range f.filters {
		filter.memory.unmapPages()
	}
}
