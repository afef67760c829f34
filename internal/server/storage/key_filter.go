package storage

import (
	"sync/atomic"
)

// filterBitsPerKey is the density at which a filter is rebuilt. About 12% of the
// absent keys pass it then, and 2% at half that density.
const filterBitsPerKey = 5

// bloomFilter sets four bits of one word per key, so an access is one cache miss.
type bloomFilter struct {
	memory   mappedMemory
	words    []uint64
	keyCount atomic.Int64
}

func newBloomFilter(size int) *bloomFilter {
	memory := mapMemory(size)
	return &bloomFilter{memory: memory, words: memory.getWords(size / 8)}
}

func (b *bloomFilter) locateBits(hash uint64) (*uint64, uint64) {
	return &b.words[reduceHash(hash, len(b.words))], 1<<(hash>>32&63) | 1<<(hash>>38&63) | 1<<(hash>>44&63) | 1<<(hash>>50&63)
}

func (b *bloomFilter) mayContain(hash uint64) bool {
	word, mask := b.locateBits(hash)
	return atomic.LoadUint64(word)&mask == mask
}

func (b *bloomFilter) addKey(hash uint64) {
	if word, mask := b.locateBits(hash); atomic.LoadUint64(word)&mask != mask {
		atomic.OrUint64(word, mask)
		b.keyCount.Add(1)
	}
}

// keyFilter answers most reads of absent keys of one space without Pebble, whose
// own filters cost a table lookup per level. Deleted and expired keys stay in
// it until it is rebuilt from a scan. rowCache.mutex guards its fields.
type keyFilter struct {
	size    int
	current *bloomFilter // Nil before the first build, and while the keys do not fit.
	next    *bloomFilter // Not nil during a build.
	// skippedCount counts the writes without a filter, to pace further builds.
	skippedCount int64
}

func (f *keyFilter) getCapacity() int64 { return int64(f.size) * 8 / filterBitsPerKey }

func (f *keyFilter) mayContain(hash uint64) bool {
	return f.current == nil || f.current.mayContain(hash)
}

func (f *keyFilter) addKey(hash uint64) {
	if f.current != nil {
		f.current.addKey(hash)
	} else {
		f.skippedCount++
	}
	if f.next != nil {
		f.next.addKey(hash)
	}
}

func (f *keyFilter) isBuildDue() bool {
	if f.current == nil {
		return f.next == nil && f.skippedCount > f.getCapacity()
	}
	return f.next == nil && f.current.keyCount.Load() > f.getCapacity()
}

// startBuild returns a filter that receives all later writes. The caller adds the existing keys.
func (f *keyFilter) startBuild() *bloomFilter {
	f.next = newBloomFilter(f.size)
	return f.next
}

// finishBuild adopts the new filter if it is complete, and otherwise leaves none.
func (f *keyFilter) finishBuild(complete bool) {
	if f.current != nil {
		f.current.memory.unmapPages()
	}
	f.current, f.next, f.skippedCount = f.next, nil, 0
	if !complete && f.current != nil {
		f.current.memory.unmapPages()
		f.current = nil
	}
}
