package storage

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/forestamp/forestamp/internal/cpucache"
	"github.com/forestamp/forestamp/internal/state"
)

const (
	// groupEntryCount entries have their cache misses overlapped before the mutex is
	// taken for them, so that it is held for a few microseconds at a time.
	groupEntryCount = 64
	// The mutex is also released after each value of largeValueBytes that is written.
	largeValueBytes = 16 << 10

	spaceCount = int(state.ResultSpace) + 1
)

// memoryStore is what a store keeps in memory of DataSpace and ResultSpace. A key's
// current state is in the row cache if that has the key, else in the write buffer
// if that has it, else on disk. The point index covers the flushed keys, and the result filter all.
type memoryStore struct {
	mutex        sync.Mutex
	cache        *rowCache
	buffer       *writeBuffer
	index        *pointIndex // Has locks of its own.
	resultFilter *resultFilter
	lentBytes    atomic.Int64 // See Store.LendMemory.

	// The state of writeEntries, which has one caller at a time.
	insertions          []insertion
	usedPartitions      partitionSet
	populatedCacheBytes int
}

// insertion is a written DataSpace entry that had no cached value.
type insertion struct {
	index  int
	hashes keyHashes
}

// partitionSet is a Bloom filter of the partitions of one batch.
type partitionSet [1 << 12]uint64

func getPartitionMask(hash uint64) uint64 {
	return 1<<(hash>>46&63) | 1<<(hash>>40&63) | 1<<(hash>>34&63)
}

func (s *partitionSet) addPartition(hash uint64) { s[hash>>52] |= getPartitionMask(hash) }

func (s *partitionSet) mayContain(hash uint64) bool {
	return s[hash>>52]&getPartitionMask(hash) == getPartitionMask(hash)
}

func newMemoryStore(budget memoryBudget, keys keyCodec, index *pointIndex) *memoryStore {
	return &memoryStore{
		cache: newRowCache(budget.rowCacheBytes), buffer: newWriteBuffer(budget.writeBufferBytes, keys),
		index: index, resultFilter: newResultFilter(budget.resultFilterBytes),
	}
}

// keyGroup is up to groupEntryCount keys that are accessed together.
type keyGroup struct {
	hashes   [groupEntryCount]uint64
	dataKeys uint64 // The bits of the DataSpace keys.
}

func (g *keyGroup) setKeys(entries []state.Entry) {
	for i := range entries {
		cpucache.PrefetchString(entries[i].Key)
	}
	g.dataKeys = 0
	for i := range entries {
		if g.hashes[i] = hashKey(entries[i].Key); entries[i].Space == state.DataSpace {
			g.dataKeys |= 1 << i
		}
	}
}

// lockGroup takes the mutex, having loaded what lookups of the entries will touch.
// Of the cached row of a deletion that is only the key.
func (m *memoryStore) lockGroup(g *keyGroup, entries []state.Entry, isWrite bool) {
	var uncachedKeys uint64
	for i := range entries {
		if g.dataKeys>>i&1 != 0 {
			m.cache.preloadIndex(g.hashes[i])
		}
	}
	for i := range entries {
		if g.dataKeys>>i&1 == 0 {
			continue
		}
		if word := m.cache.findSlot(g.hashes[i]); word == 0 {
			if !isWrite {
				m.index.preloadKey(g.hashes[i])
				uncachedKeys |= 1 << i
			}
		} else if isWrite && entries[i].Version == 0 {
			m.cache.preloadRow(word, cachedHeaderBytes+len(entries[i].Key))
		} else {
			m.cache.preloadRow(word, maxCachedRowBytes)
		}
	}
	m.mutex.Lock()
	for i := range entries {
		if entries[i].Space == state.ResultSpace {
			m.resultFilter.preloadKey(getResultInterval(entries[i].Key), g.hashes[i])
		} else if uncachedKeys>>i&1 != 0 {
			m.buffer.preloadKey(g.hashes[i])
		}
	}
}

// findEntry returns the key's state, valid while the mutex is held, unless it is only on disk.
func (m *memoryStore) findEntry(space state.Space, key string, hash uint64, mode lookupMode) (version uint64, value []byte, known bool) {
	if space == state.ResultSpace {
		if !m.resultFilter.mayContain(getResultInterval(key), hash) {
			return 0, nil, true
		}
	} else if r := m.cache.findIntactRow(key, hash); r != nil {
		r.recordRead()
		return r.getVersion(), r.getValue(), true
	}
	r := m.buffer.findRow(space, key, hash)
	if r == nil {
		return 0, nil, space == state.DataSpace && !m.index.mayContain(hash)
	}
	if version, value = r.getValue(); mode == workerLookup && space == state.DataSpace {
		m.cache.addRow(key, hash, version, value)
	}
	return version, value, true
}

type lookupMode int

const (
	// inlineLookup ends at the first miss, and adds no row to the cache, which may have to make room.
	inlineLookup lookupMode = iota
	workerLookup
)

// readEntries fills in the entries whose state is in memory. It reports whether
// that was all of them, and a workerLookup returns the others.
func (m *memoryStore) readEntries(entries []state.Entry, copier *valueCopier, mode lookupMode) (misses []cacheMiss, isComplete bool) {
	var g keyGroup
	for group := range slices.Chunk(entries, groupEntryCount) {
		g.setKeys(group)
		m.lockGroup(&g, group, false)
		for i := range group {
			entry := &group[i]
			if version, value, known := m.findEntry(entry.Space, entry.Key, g.hashes[i], mode); known {
				copier.setValue(entry, version, value)
			} else if mode == workerLookup {
				misses = append(misses, cacheMiss{entry.Space, entry.Key, entry, m.buffer.removalCount})
			} else {
				m.mutex.Unlock()
				return nil, false
			}
		}
		m.mutex.Unlock()
	}
	return misses, len(misses) == 0
}

// findMisses returns the DataSpace keys whose state is not in memory. Its result
// is a hint, so a key that is cached or absent needs neither the mutex nor its row.
func (m *memoryStore) findMisses(keys []string) (misses []cacheMiss) {
	var hashes [groupEntryCount]uint64
	for group := range slices.Chunk(keys, groupEntryCount) {
		var uncachedKeys uint64
		for i, key := range group {
			hashes[i] = hashKey(key)
		}
		for i := range group {
			m.cache.preloadIndex(hashes[i])
		}
		for i := range group {
			if m.cache.findSlot(hashes[i]) == 0 {
				m.index.preloadKey(hashes[i])
				uncachedKeys |= 1 << i
			}
		}
		for i := range group {
			if uncachedKeys>>i&1 != 0 && !m.index.mayContain(hashes[i]) {
				uncachedKeys &^= 1 << i
			}
		}
		if uncachedKeys == 0 {
			continue
		}
		m.mutex.Lock()
		for i := range group {
			if uncachedKeys>>i&1 != 0 {
				m.buffer.preloadKey(hashes[i])
			}
		}
		for i, key := range group {
			if uncachedKeys>>i&1 == 0 {
				continue
			}
			if _, _, known := m.findEntry(state.DataSpace, key, hashes[i], workerLookup); !known {
				misses = append(misses, cacheMiss{state.DataSpace, key, nil, m.buffer.removalCount})
			}
		}
		m.mutex.Unlock()
	}
	return misses
}

// cacheMiss is a key that must be read from disk.
type cacheMiss struct {
	space        state.Space
	key          string
	entry        *state.Entry // Nil in a prefetch.
	removalCount uint64       // The write buffer's, at the miss.
}

// diskRows holds the states that the disk had after some misses. They enter the row cache together,
// because each wait for the mutex also waits for a processor when the node is busy.
type diskRows struct {
	rows   []diskRow
	values []byte
}

type diskRow struct {
	miss          *cacheMiss
	hash, version uint64
	valueEnd      int
}

// maxAdmittedBytes bounds the time for which admitRows holds the mutex.
const maxAdmittedBytes = 64 << 10

// addDiskRow leaves rows in d that the caller passes to admitRows.
func (m *memoryStore) addDiskRow(d *diskRows, miss *cacheMiss, version uint64, value []byte) {
	if miss.space != state.DataSpace || len(value) > maxCachedRowBytes {
		return
	}
	d.values = append(d.values, value...)
	if d.rows = append(d.rows, diskRow{miss, hashKey(miss.key), version, len(d.values)}); len(d.rows) == groupEntryCount || len(d.values) >= maxAdmittedBytes {
		m.admitRows(d)
	}
}

// admitRows empties d into the row cache, except for the rows that a write may have replaced.
func (m *memoryStore) admitRows(d *diskRows) {
	if len(d.rows) == 0 {
		return
	}
	for _, r := range d.rows {
		m.cache.preloadIndex(r.hash)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	valueStart := 0
	for _, r := range d.rows {
		if m.buffer.removalCount == r.miss.removalCount && m.buffer.findRow(state.DataSpace, r.miss.key, r.hash) == nil {
			m.cache.addRow(r.miss.key, r.hash, r.version, d.values[valueStart:r.valueEnd])
		}
		valueStart = r.valueEnd
	}
	d.rows, d.values = d.rows[:0], d.values[:0]
}

// writeEntries writes the DataSpace and ResultSpace entries.
func (m *memoryStore) writeEntries(entries []state.Entry) {
	var g keyGroup
	var partitionHashes [groupEntryCount]uint64
	m.insertions = m.insertions[:0]
	updatedCache := false
	m.mutex.Lock()
	table := m.buffer.getNewestTable() // Only this method makes another table the newest, and so lets this one be released.
	cachedBytes := len(m.cache.segments) * segmentBytes
	m.mutex.Unlock()
	if len(entries) > 0 {
		populateAhead(table.arena, table.end, &table.populatedBytes)
		populateAhead(m.cache.arena, cachedBytes, &m.populatedCacheBytes)
	}
	for start := 0; start < len(entries); start += groupEntryCount {
		group := entries[start:min(start+groupEntryCount, len(entries))]
		g.setKeys(group)
		for i := range group {
			partitionHashes[i] = getPartitionHash(group[i].Space, group[i].Key)
		}
		preloadWrites(table, group, &g, &partitionHashes)
		m.lockGroup(&g, group, true)
		addedBytes := 0
		for i := range group {
			entry, hashes := &group[i], keyHashes{g.hashes[i], partitionHashes[i]}
			switch {
			case entry.Space == state.DeferredSpace:
				continue
			case entry.Space == state.ResultSpace:
				m.resultFilter.addKey(getResultInterval(entry.Key), hashes.key)
			case m.cache.updateRow(entry.Key, hashes.key, entry.Version, entry.Value):
				m.usedPartitions.addPartition(hashes.partition)
				updatedCache = true
			case entry.Version != 0:
				m.insertions = append(m.insertions, insertion{start + i, hashes})
			}
			if addedBytes += m.buffer.putRow(entry, hashes); len(entry.Value) >= largeValueBytes {
				m.mutex.Unlock()
				runtime.Gosched()
				m.mutex.Lock()
			}
		}
		table = m.buffer.getNewestTable()
		m.buffer.unflushedBytes.Add(int64(addedBytes))
		m.mutex.Unlock()
	}
	if updatedCache {
		// A key that is new in a partition in use, such as a moved item, is likely to be read.
		// One in any other partition, such as a receipt, is not.
		m.insertions = slices.DeleteFunc(m.insertions, func(i insertion) bool { return !m.usedPartitions.mayContain(i.hashes.partition) })
		clear(m.usedPartitions[:])
	}
	m.admitInsertions(entries, updatedCache)
}

func preloadWrites(table *rowTable, group []state.Entry, g *keyGroup, partitionHashes *[groupEntryCount]uint64) {
	for i := range group {
		table.preloadIndex(g.hashes[i])
		cpucache.PrefetchObject(table.getChain(partitionHashes[i]))
		cpucache.PrefetchBytes(group[i].Value)
	}
	for i := range group {
		table.preloadRow(g.hashes[i])
	}
}

// admitInsertions caches the insertions. Without mayEvict, as in a bulk load, it caches those that admitLoadedRow accepts.
func (m *memoryStore) admitInsertions(entries []state.Entry, mayEvict bool) {
	for group := range slices.Chunk(m.insertions, groupEntryCount) {
		for _, inserted := range group {
			m.cache.preloadIndex(inserted.hashes.key)
		}
		m.mutex.Lock()
		for _, inserted := range group {
			if entry := &entries[inserted.index]; mayEvict || m.cache.admitLoadedRow(getCachedRowSize(entry.Key, entry.Value)) {
				// The buffer's row is current even if the batch wrote the key twice.
				version, value := m.buffer.findRow(state.DataSpace, entry.Key, inserted.hashes.key).getValue()
				m.cache.addRow(entry.Key, inserted.hashes.key, version, value)
			}
		}
		m.mutex.Unlock()
	}
}

// sealRows makes the rows written so far immutable and returns those that were not sealed before.
func (m *memoryStore) sealRows(applied *metadata) []rowRange {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.resultFilter.advanceTime(applied.AppliedSlot.GetEndTime())
	m.resultFilter.removeExpired(getResultInterval(applied.ResultsExpireBefore))
	return m.buffer.sealRows()
}

func (m *memoryStore) markFlushed(ranges []rowRange) {
	m.mutex.Lock()
	removed := m.buffer.markFlushed(ranges)
	m.mutex.Unlock()
	for _, table := range removed {
		m.releaseTable(table)
	}
}

// releaseTable drops one reference. The slow work after the last one happens without the mutex.
func (m *memoryStore) releaseTable(table *rowTable) {
	m.mutex.Lock()
	table.referenceCount--
	isUnused := table.referenceCount == 0
	m.mutex.Unlock()
	if !isUnused {
		return
	}
	table.removeAllRows()
	m.mutex.Lock()
	kept := m.buffer.keepTable(table)
	m.mutex.Unlock()
	if !kept {
		table.memory.unmapPages()
	}
}

func (m *memoryStore) releaseMemory() {
	m.cache.memory.unmapPages()
	m.buffer.releaseMemory()
	m.index.releaseMemory()
}
