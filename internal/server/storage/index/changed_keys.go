package index

import (
	"sync"
	"sync/atomic"

	"github.com/forestamp/forestamp/internal/server/storage/schema"
)

// The filter has few false positives up to MaxChangedKeyCount, which is what the flushes of about ten seconds write.
const (
	changedKeyFilterBytes = 1 << 20
	MaxChangedKeyCount    = changedKeyFilterBytes / 2
)

// ChangedKeyFilter holds every DataSpace key that was flushed since the relocator's first row was read. Each
// false positive costs commitRelocations a lookup in the ordered index, for which flushes wait.
type ChangedKeyFilter struct {
	// mutex lets a collection clear the filter while a flush waits for space with flushMutex.
	mutex    sync.Mutex
	filter   *bloomFilter
	KeyCount atomic.Int64
}

// NewChangedKeyFilter maps memory, which ReleaseMemory frees.
func NewChangedKeyFilter() *ChangedKeyFilter {
	return &ChangedKeyFilter{filter: newBloomFilter(changedKeyFilterBytes)}
}

func (f *ChangedKeyFilter) ReleaseMemory() { f.filter.memory.UnmapPages() }

// AddKeys follows the ingestion of updates. The caller holds flushMutex.
func (f *ChangedKeyFilter) AddKeys(updates *Updates) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, update := range updates.updates {
		f.filter.addKey(indexKey(update.digest))
	}
	f.KeyCount.Add(int64(len(updates.updates)))
}

// ClearKeys requires collectionMutex.
func (f *ChangedKeyFilter) ClearKeys() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.KeyCount.Swap(0) > 0 {
		clear(f.filter.memory)
	}
}

// MayContain takes a Pebble key. The caller holds collectionMutex and flushMutex.
func (f *ChangedKeyFilter) MayContain(key []byte) bool {
	return f.filter.mayContain(indexKey(computeDigestOfBytes(schema.GetEntryKey(key))))
}

func (f *ChangedKeyFilter) IsFull() bool { return f.KeyCount.Load() >= MaxChangedKeyCount }
