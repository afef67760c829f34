package storage

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
)

// The filter has few false positives up to maxChangedKeyCount, which is what the flushes of about ten seconds write.
const (
	changedKeyFilterBytes = 1 << 20
	maxChangedKeyCount    = changedKeyFilterBytes / 2
)

// changedKeyFilter holds every DataSpace key that was flushed since the relocator's first row was read. Each
// false positive costs commitRelocations a lookup in the ordered index, for which flushes wait.
type changedKeyFilter struct {
	// mutex lets a collection clear the filter while a flush waits for space with flushMutex.
	mutex    sync.Mutex
	filter   *bloomFilter
	keyCount atomic.Int64
}

// addKeys follows the ingestion of updates. The caller holds flushMutex.
func (f *changedKeyFilter) addKeys(updates *indexUpdates) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, update := range updates.updates {
		f.filter.addKey(indexKey(update.hash))
	}
	f.keyCount.Add(int64(len(updates.updates)))
}

// clearKeys requires collectionMutex.
func (f *changedKeyFilter) clearKeys() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.keyCount.Swap(0) > 0 {
		clear(f.filter.words)
	}
}

// mayContain takes a Pebble key. The caller holds collectionMutex and flushMutex.
func (f *changedKeyFilter) mayContain(key []byte) bool {
	return f.filter.mayContain(indexKey(maphash.Bytes(hashSeed, getEntryKey(key))))
}

func (f *changedKeyFilter) isFull() bool { return f.keyCount.Load() >= maxChangedKeyCount }
