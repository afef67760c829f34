package index

import (
	"sync/atomic"

	"github.com/forestamp/forestamp/internal/cpucache"
	"github.com/forestamp/forestamp/internal/server/storage/offheap"
)

const (
	filterBlockWordCount = offheap.CacheLineBytes / offheap.WordBytes
	// Each refresh of the point index rebuilds one section, so only one exists twice.
	filterSectionCount = 8
)

// bloomFilter sets one bit in each word of one cache line per key, so an access is one cache miss.
type bloomFilter struct {
	memory offheap.Memory
	words  []uint64
}

func newBloomFilter(size int) *bloomFilter {
	b := &bloomFilter{memory: offheap.MapMemory(size)}
	b.words, _ = offheap.SplitWords[uint64](b.memory, size/offheap.WordBytes)
	return b
}

// getBlock returns the key's block, and six bits for each of its words.
func (b *bloomFilter) getBlock(key indexKey) (*[filterBlockWordCount]uint64, uint64) {
	const multiplier = 0x9e3779b97f4a7c15
	hash := uint64(key) * multiplier
	start := offheap.ReduceHash(hash>>32, len(b.words)/filterBlockWordCount) * filterBlockWordCount
	return (*[filterBlockWordCount]uint64)(b.words[start:]), (hash ^ hash>>32) * multiplier >> 16
}

func (b *bloomFilter) mayContain(key indexKey) bool {
	block, bitNumbers := b.getBlock(key)
	allSet := uint64(1)
	for _, word := range block {
		allSet, bitNumbers = allSet&(word>>(bitNumbers&63)), bitNumbers>>6
	}
	return allSet != 0
}

func (b *bloomFilter) addKey(key indexKey) {
	block, bitNumbers := b.getBlock(key)
	for i := range block {
		block[i], bitNumbers = block[i]|1<<(bitNumbers&63), bitNumbers>>6
	}
}

// overflowFilter holds the keys for which the point index has no slot, so that most absent keys still need no read.
// Its writer is that of the point index, and a reader holds the mutex of the key's table.
type overflowFilter struct {
	isUsed   atomic.Bool
	sections [filterSectionCount]atomic.Pointer[bloomFilter]
	spare    *bloomFilter
	// The keys of rebuiltSection are also added to spare while isRebuilding.
	rebuiltSection int
	isRebuilding   bool
}

func newOverflowFilter(size int) *overflowFilter {
	f := &overflowFilter{spare: newBloomFilter(size / (filterSectionCount + 1))}
	for i := range f.sections {
		f.sections[i].Store(newBloomFilter(len(f.spare.memory)))
	}
	return f
}

func getFilterSection(key indexKey) int { return int(key % filterSectionCount) }

func (f *overflowFilter) preloadKey(key indexKey) {
	if f.isUsed.Load() {
		block, _ := f.sections[getFilterSection(key)].Load().getBlock(key)
		cpucache.PrefetchObject(block)
	}
}

func (f *overflowFilter) mayContain(key indexKey) bool {
	return f.isUsed.Load() && f.sections[getFilterSection(key)].Load().mayContain(key)
}

func (f *overflowFilter) addKey(key indexKey) {
	if !f.isUsed.Load() {
		f.isUsed.Store(true)
	}
	section := getFilterSection(key)
	if f.sections[section].Load().addKey(key); f.isRebuilding && section == f.rebuiltSection {
		f.spare.addKey(key)
	}
}

// startRebuild precedes an addKey for every key that must stay.
func (f *overflowFilter) startRebuild() {
	f.rebuiltSection, f.isRebuilding = (f.rebuiltSection+1)%filterSectionCount, true
}

// finishRebuild returns the replaced section, which the caller clears once it has no reader.
func (f *overflowFilter) finishRebuild() *bloomFilter {
	f.spare, f.isRebuilding = f.sections[f.rebuiltSection].Swap(f.spare), false
	return f.spare
}

func (f *overflowFilter) getResidentBytes() int64 {
	if !f.isUsed.Load() {
		return 0
	}
	return int64(len(f.sections[0].Load().memory)) * (filterSectionCount + 1)
}

func (f *overflowFilter) releaseMemory() {
	for i := range f.sections {
		f.sections[i].Load().memory.UnmapPages()
	}
	f.spare.memory.UnmapPages()
}
