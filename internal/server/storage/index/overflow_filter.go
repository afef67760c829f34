package index

import (
	"sync/atomic"

	"github.com/forestamp/forestamp/internal/server/storage/offheap"
)

// Each refresh of the point index rebuilds one section, so only one exists twice.
const filterSectionCount = 8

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
		f.sections[i].Store(newBloomFilter(size / (filterSectionCount + 1)))
	}
	return f
}

func getFilterSection(key indexKey) int { return int(key % filterSectionCount) }

func (f *overflowFilter) preloadKey(key indexKey) {
	if f.isUsed.Load() {
		f.sections[getFilterSection(key)].Load().preloadKey(key)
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
	return int64(len(f.sections[0].Load().words)) * offheap.WordBytes * (filterSectionCount + 1)
}

func (f *overflowFilter) releaseMemory() {
	for i := range f.sections {
		f.sections[i].Load().memory.UnmapPages()
	}
	f.spare.memory.UnmapPages()
}
