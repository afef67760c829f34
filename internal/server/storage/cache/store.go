// Package cache holds what a store keeps in memory of its entries: the row cache, the write buffer and the filter of stored results.
package cache

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/forestamp/forestamp/internal/cpucache"
	"github.com/forestamp/forestamp/internal/server/storage/index"
	"github.com/forestamp/forestamp/internal/server/storage/offheap"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/state"
)

const (
	// The mutex is also released after each value of largeValueBytes that is written.
	largeValueBytes = 16 << 10

	SpaceCount = int(state.ResultSpace) + 1
)

// Store is what a store keeps in memory of DataSpace and ResultSpace. A key's
// current state is in the row cache if that has the key, else in the write buffer
// if that has it, else on disk. The point index covers the flushed keys, and the result filter all.
type Store struct {
	mutex        sync.Mutex
	cache        *rowCache
	buffer       *writeBuffer
	index        *index.Index // Has locks of its own.
	resultFilter *resultFilter
	lentBytes    atomic.Int64 // See Store.LendMemory.

	// The state of WriteEntries, which has one caller at a time.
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

// Sizes is the budget of a Store.
type Sizes struct{ RowCacheBytes, WriteBufferBytes, ResultFilterBytes int }

// NewStore maps memory, which ReleaseMemory frees together with that of index. An operation that finds a flipped
// bit in the write buffer calls reportFailure before it returns. No result is valid from then on.
func NewStore(budget Sizes, keys schema.KeyCodec, index *index.Index, reportFailure func(error)) *Store {
	return &Store{
		cache: newRowCache(budget.RowCacheBytes), buffer: newWriteBuffer(budget.WriteBufferBytes, keys, reportFailure),
		index: index, resultFilter: newResultFilter(budget.ResultFilterBytes),
	}
}

// GetUnflushedBytes returns the size of the write buffer's unflushed rows and of AddUnflushedBytes.
func (m *Store) GetUnflushedBytes() int64 { return m.buffer.unflushedBytes.Load() }

// AddUnflushedBytes counts entries that are buffered elsewhere. byteCount is negative after their flush.
func (m *Store) AddUnflushedBytes(byteCount int64) { m.buffer.unflushedBytes.Add(byteCount) }

// GetFlushBytes returns the unflushed size that starts a flush.
func (m *Store) GetFlushBytes() int64 { return m.buffer.getFlushBytes() }

// IsFlushDue reports whether the unflushed size must start a flush.
func (m *Store) IsFlushDue() bool { return m.GetUnflushedBytes() >= m.GetFlushBytes() }

// HasRoom reports whether WriteEntries need not wait for a flush.
func (m *Store) HasRoom() bool { return m.GetUnflushedBytes() < m.buffer.getMaxBytes() }

// keyGroup is up to index.GroupEntryCount keys that are accessed together.
type keyGroup struct {
	hashes   [index.GroupEntryCount]uint64
	dataKeys uint64 // The bits of the DataSpace keys.
}

func (g *keyGroup) setKeys(entries []state.Entry) {
	for i := range entries {
		cpucache.PrefetchString(entries[i].Key)
	}
	g.dataKeys = 0
	for i := range entries {
		if g.hashes[i] = index.HashKey(entries[i].Key); entries[i].Space == state.DataSpace {
			g.dataKeys |= 1 << i
		}
	}
}

// lockGroup takes the mutex, having loaded what lookups of the entries will touch.
// Of the cached row of a deletion that is only the key.
func (m *Store) lockGroup(g *keyGroup, entries []state.Entry, isWrite bool) {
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
				m.index.PreloadKey(index.ComputeDigest(entries[i].Key))
				m.buffer.filter.preloadKey(g.hashes[i])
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
		}
	}
}

// findEntry returns the key's state, valid while the mutex is held, unless it is only on disk.
func (m *Store) findEntry(space state.Space, key string, hash uint64, mode lookupMode) (version uint64, value []byte, known bool) {
	if space == state.ResultSpace {
		if !m.resultFilter.mayContain(getResultInterval(key), hash) {
			return 0, nil, true
		}
	} else if r := m.cache.findIntactRow(key, hash); r != nil {
		r.recordRead()
		return r.getVersion(), r.getValue(), true
	}
	r := m.buffer.findIntactRow(space, key, hash)
	if r == nil {
		return 0, nil, space == state.DataSpace && !m.index.MayContain(index.ComputeDigest(key))
	}
	if version, value = r.getValue(); mode == WorkerLookup && space == state.DataSpace {
		m.cache.addRow(key, hash, version, value)
	}
	return version, value, true
}

type lookupMode int

const (
	// InlineLookup ends at the first miss, and adds no row to the cache, which may have to make room.
	InlineLookup lookupMode = iota
	WorkerLookup
)

// ReadEntries fills in the entries whose state is in memory. It reports whether
// that was all of them, and a WorkerLookup returns the others.
func (m *Store) ReadEntries(entries []state.Entry, copier *ValueCopier, mode lookupMode) (misses []Miss, isComplete bool) {
	var g keyGroup
	for group := range slices.Chunk(entries, index.GroupEntryCount) {
		g.setKeys(group)
		m.lockGroup(&g, group, false)
		for i := range group {
			entry := &group[i]
			if version, value, known := m.findEntry(entry.Space, entry.Key, g.hashes[i], mode); known {
				copier.SetValue(entry, version, value)
			} else if mode == WorkerLookup {
				misses = append(misses, Miss{entry.Space, entry.Key, entry, m.buffer.removalCount})
			} else {
				m.mutex.Unlock()
				return nil, false
			}
		}
		m.mutex.Unlock()
	}
	return misses, len(misses) == 0
}

// FindMisses returns the DataSpace keys whose state is not in memory. Its result
// is a hint, so a key that is cached or absent needs neither the mutex nor its row.
func (m *Store) FindMisses(keys []string) (misses []Miss) {
	var hashes [index.GroupEntryCount]uint64
	var digests [index.GroupEntryCount]index.Digest
	for group := range slices.Chunk(keys, index.GroupEntryCount) {
		var uncachedKeys uint64
		for i, key := range group {
			hashes[i] = index.HashKey(key)
		}
		for i := range group {
			m.cache.preloadIndex(hashes[i])
		}
		for i := range group {
			if m.cache.findSlot(hashes[i]) == 0 {
				digests[i] = index.ComputeDigest(group[i])
				m.index.PreloadKey(digests[i])
				uncachedKeys |= 1 << i
			}
		}
		for i := range group {
			if uncachedKeys>>i&1 != 0 && !m.index.MayContain(digests[i]) {
				uncachedKeys &^= 1 << i
			}
		}
		if uncachedKeys == 0 {
			continue
		}
		m.mutex.Lock()
		for i := range group {
			if uncachedKeys>>i&1 != 0 {
				m.buffer.filter.preloadKey(hashes[i])
			}
		}
		for i, key := range group {
			if uncachedKeys>>i&1 == 0 {
				continue
			}
			if _, _, known := m.findEntry(state.DataSpace, key, hashes[i], WorkerLookup); !known {
				misses = append(misses, Miss{state.DataSpace, key, nil, m.buffer.removalCount})
			}
		}
		m.mutex.Unlock()
	}
	return misses
}

// Miss is a key that must be read from disk.
type Miss struct {
	Space        state.Space
	Key          string
	Entry        *state.Entry // Nil in a prefetch.
	removalCount uint64       // The write buffer's, at the miss.
}

// DiskRows holds the states that the disk had after some misses. They enter the row cache together,
// because each wait for the mutex also waits for a processor when the node is busy.
type DiskRows struct {
	rows   []diskRow
	values []byte
}

type diskRow struct {
	miss          *Miss
	hash, version uint64
	valueEnd      int
}

// maxAdmittedBytes bounds the time for which AdmitRows holds the mutex.
const maxAdmittedBytes = 64 << 10

// AddDiskRow leaves rows in d that the caller passes to AdmitRows.
func (m *Store) AddDiskRow(d *DiskRows, miss *Miss, version uint64, value []byte) {
	if miss.Space != state.DataSpace || len(value) > maxCachedRowBytes {
		return
	}
	d.values = append(d.values, value...)
	if d.rows = append(d.rows, diskRow{miss, index.HashKey(miss.Key), version, len(d.values)}); len(d.rows) == index.GroupEntryCount || len(d.values) >= maxAdmittedBytes {
		m.AdmitRows(d)
	}
}

// AdmitRows empties d into the row cache, except for the rows that a write may have replaced.
func (m *Store) AdmitRows(d *DiskRows) {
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
		if m.buffer.removalCount == r.miss.removalCount && m.buffer.findRow(state.DataSpace, r.miss.Key, r.hash) == nil {
			m.cache.addRow(r.miss.Key, r.hash, r.version, d.values[valueStart:r.valueEnd])
		}
		valueStart = r.valueEnd
	}
	d.rows, d.values = d.rows[:0], d.values[:0]
}

// WriteEntries writes the DataSpace and ResultSpace entries.
func (m *Store) WriteEntries(entries []state.Entry) {
	var g keyGroup
	var partitionHashes [index.GroupEntryCount]uint64
	m.insertions = m.insertions[:0]
	updatedCache := false
	m.mutex.Lock()
	table := m.buffer.getNewestTable() // Only this method makes another table the newest, and so lets this one be released.
	cachedBytes := len(m.cache.segments) * segmentBytes
	m.mutex.Unlock()
	if len(entries) > 0 {
		offheap.PopulateAhead(table.arena, table.end, &table.populatedBytes)
		offheap.PopulateAhead(m.cache.arena, cachedBytes, &m.populatedCacheBytes)
	}
	for start := 0; start < len(entries); start += index.GroupEntryCount {
		group := entries[start:min(start+index.GroupEntryCount, len(entries))]
		g.setKeys(group)
		for i := range group {
			m.buffer.filter.preloadKey(g.hashes[i])
			partitionHashes[i] = schema.GetPartitionHash(group[i].Space, group[i].Key)
		}
		preloadWrites(table, group, &g, &partitionHashes)
		m.lockGroup(&g, group, true)
		addedBytes := 0
		for i := range group {
			entry, hashes := &group[i], keyHashes{g.hashes[i], partitionHashes[i]}
			wasCached := false
			switch {
			case entry.Space == state.DeferredSpace:
				continue
			case entry.Space == state.ResultSpace:
				m.resultFilter.addKey(getResultInterval(entry.Key), hashes.key)
			case m.cache.updateRow(entry.Key, hashes.key, entry.Version, entry.Value):
				m.usedPartitions.addPartition(hashes.partition)
				updatedCache, wasCached = true, true
			case entry.Version != 0:
				m.insertions = append(m.insertions, insertion{start + i, hashes})
			}
			r, rowBytes := m.buffer.putRow(entry, hashes)
			if wasCached {
				r.markActive()
			}
			if addedBytes += rowBytes; len(entry.Value) >= largeValueBytes {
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

func preloadWrites(table *rowTable, group []state.Entry, g *keyGroup, partitionHashes *[index.GroupEntryCount]uint64) {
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
func (m *Store) admitInsertions(entries []state.Entry, mayEvict bool) {
	for group := range slices.Chunk(m.insertions, index.GroupEntryCount) {
		for _, inserted := range group {
			m.cache.preloadIndex(inserted.hashes.key)
		}
		m.mutex.Lock()
		for _, inserted := range group {
			if entry := &entries[inserted.index]; mayEvict || m.cache.admitLoadedRow(getCachedRowSize(entry.Key, entry.Value)) {
				// The buffer's row is current even if the batch wrote the key twice.
				r := m.buffer.findIntactRow(state.DataSpace, entry.Key, inserted.hashes.key)
				if r == nil { // The failure is reported.
					continue
				}
				if mayEvict {
					r.markActive()
				}
				version, value := r.getValue()
				m.cache.addRow(entry.Key, inserted.hashes.key, version, value)
			}
		}
		m.mutex.Unlock()
	}
}

// SealRows makes the rows written so far immutable and returns those that were not sealed before.
func (m *Store) SealRows(applied *schema.Metadata) []RowRange {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.resultFilter.advanceTime(applied.AppliedSlot.GetEndTime())
	m.resultFilter.removeExpired(getResultInterval(applied.ResultsExpireBefore))
	return m.buffer.sealRows()
}

func (m *Store) MarkFlushed(ranges []RowRange) {
	m.mutex.Lock()
	removed := m.buffer.markFlushed(ranges)
	m.mutex.Unlock()
	var filterBits tableMask
	for _, table := range removed {
		filterBits |= table.filterBit
		m.releaseTable(table)
	}
	if filterBits != 0 {
		m.releaseFilterBits(filterBits)
	}
}

// releaseFilterBits clears the bits of removed tables, a few microseconds' worth at a time, and lets new tables use them.
func (m *Store) releaseFilterBits(filterBits tableMask) {
	const chunkBlockCount = 128
	filter := &m.buffer.filter
	for start := 0; start < len(filter.blocks); start += chunkBlockCount {
		end := min(start+chunkBlockCount, len(filter.blocks))
		cpucache.PrefetchSlice(filter.blocks[start:end])
		m.mutex.Lock()
		filter.removeTables(filterBits, start, end)
		m.mutex.Unlock()
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.buffer.usedFilterBits &^= filterBits
}

// releaseTable drops one reference. The slow work after the last one happens without the mutex.
func (m *Store) releaseTable(table *rowTable) {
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
		table.memory.UnmapPages()
	}
}

// EvictRows makes the next read of each existing key a miss. All rows must be flushed.
func (m *Store) EvictRows() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clear(m.buffer.getNewestTable().index)
	m.buffer.removalCount++
	for index := range m.cache.segments {
		m.cache.compactSegment(index, rowReferenced+1)
	}
}

func (m *Store) ReleaseMemory() {
	m.cache.memory.UnmapPages()
	m.buffer.releaseMemory()
	m.index.ReleaseMemory()
}
