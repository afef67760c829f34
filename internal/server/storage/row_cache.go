package storage

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/forestamp/forestamp/internal/state"
)

const (
	rowTableCount      = 8
	maxTableArenaBytes = 1 << 30
	// prefetchCount keys have their cache misses overlapped.
	prefetchCount = 64
	// lockedEntryCount entries are written under one lock, which bounds the wait of a read.
	lockedEntryCount = 64
	spaceCount       = int(state.ResultSpace) + 1
)

// rowCache is both the write buffer and the read cache: a queue of tables, of
// which the newest receives all rows and the oldest is recycled once it is
// flushed. A key's newest row is its current state; a key without a row has its
// current state in Pebble. Pebble's memtable is unused because it cannot coalesce
// writes and costs a skip list search per access (journal/storage.md).
type rowCache struct {
	keys           keyCodec
	arenaBytes     int
	unflushedBytes atomic.Int64

	mutex         sync.RWMutex
	tables        []*rowTable // Oldest first; more than rowTableCount only while the oldest is unflushed.
	rotationCount uint64
	filters       [spaceCount]keyFilter
}

// rowRange is a sealed part of a table.
type rowRange struct {
	table      *rowTable
	start, end int
}

func newRowCache(budget memoryBudget, keys keyCodec) *rowCache {
	// The index and the chains add a sixth to the arena.
	c := &rowCache{keys: keys, arenaBytes: min(budget.rowBytes/rowTableCount*6/7, maxTableArenaBytes)}
	c.tables = []*rowTable{newRowTable(c.arenaBytes)}
	for space := range c.filters {
		c.filters[space].size = budget.filterBytes[space]
	}
	return c
}

func (c *rowCache) getNewestTable() *rowTable { return c.tables[len(c.tables)-1] }

// getFlushBytes returns the unflushed size that starts a flush. Apply blocks at twice this size.
func (c *rowCache) getFlushBytes() int64 { return int64(c.arenaBytes) * rowTableCount * 3 / 8 }

func (c *rowCache) canEvictOldest() bool { return c.tables[0].flushedEnd == c.tables[0].end }

// putRow adds a row. A clean one is dropped if it would exceed the memory budget.
func (c *rowCache) putRow(entry *state.Entry, hash uint64, dirty bool) (addedBytes int) {
	for {
		table := c.getNewestTable()
		if end := table.end; table.putRow(c.keys, entry, hash, dirty) {
			return table.end - end
		}
		if !dirty && len(c.tables) >= rowTableCount && !c.canEvictOldest() {
			return 0
		}
		c.rotateTables(max(c.arenaBytes, firstRowOffset+getRowSize(entry)))
	}
}

func (c *rowCache) rotateTables(arenaBytes int) {
	c.rotationCount++
	var table *rowTable
	for len(c.tables) >= rowTableCount && c.canEvictOldest() {
		if oldest := c.tables[0]; table == nil && len(oldest.arena) == arenaBytes {
			table = oldest
			table.removeAllRows()
		} else {
			oldest.memory.unmapPages()
		}
		c.tables = slices.Delete(c.tables, 0, 1)
	}
	if table == nil {
		table = newRowTable(arenaBytes)
	}
	c.tables = append(c.tables, table)
}

func (c *rowCache) writeEntries(entries []state.Entry) {
	for group := range slices.Chunk(entries, lockedEntryCount) {
		addedBytes := 0
		c.mutex.Lock()
		for i := range group {
			entry := &group[i]
			if entry.Space == state.DeferredSpace {
				continue
			}
			hash := hashKey(entry.Key)
			if entry.Version != 0 {
				c.filters[entry.Space].addKey(hash)
			}
			addedBytes += c.putRow(entry, hash, true)
		}
		c.mutex.Unlock()
		c.unflushedBytes.Add(int64(addedBytes))
	}
}

// readEntries fills in the entries that the cache can answer. It returns the
// others, and the rotation count for admitEntries.
func (c *rowCache) readEntries(entries []state.Entry, copier *valueCopier) (missed []*state.Entry, rotationCount uint64) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for i := range entries {
		entry := &entries[i]
		entry.Value, entry.Version, entry.OmittedBytes = nil, 0, 0
		if r, known := c.findRow(entry); !known {
			missed = append(missed, entry)
		} else if r != nil && r.getVersion() != 0 {
			copier.setValue(entry, r.getVersion(), r.getValue())
		}
	}
	return missed, c.rotationCount
}

// findMissing is like readEntries for DataSpace keys whose values are not needed yet.
func (c *rowCache) findMissing(keys []string) (missed []*state.Entry, rotationCount uint64) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, key := range keys {
		if _, known := c.findRow(&state.Entry{Key: key}); !known {
			missed = append(missed, &state.Entry{Key: key})
		}
	}
	return missed, c.rotationCount
}

// findRow returns the newest row of the entry's key, or nil if the filter excludes the key.
func (c *rowCache) findRow(entry *state.Entry) (r row, known bool) {
	hash := hashKey(entry.Key)
	if !c.filters[entry.Space].mayContain(hash) {
		return nil, true
	}
	for _, table := range slices.Backward(c.tables) {
		if _, offset := table.findRow(entry, hash); offset != 0 {
			return table.getRow(offset), true
		}
	}
	return nil, false
}

// admitEntries caches entries that were read from Pebble. If the tables have not
// rotated since the miss, any write since then is in the newest table.
func (c *rowCache) admitEntries(entries []*state.Entry, rotationCount uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entry := range entries {
		if c.rotationCount != rotationCount {
			return
		}
		if entry.OmittedBytes > 0 || getRowSize(entry) > c.arenaBytes/16 {
			continue
		}
		hash := hashKey(entry.Key)
		if _, offset := c.getNewestTable().findRow(entry, hash); offset == 0 {
			c.unflushedBytes.Add(int64(c.putRow(entry, hash, false)))
		}
	}
}

// collectUnflushed returns the newest unflushed row of each key that read
// selects, deletions included, in key order. The caller holds the mutex.
func (c *rowCache) collectUnflushed(read *state.RangeRead) []row {
	var references []rowReference
	for tableIndex, table := range c.tables {
		table.visitUnflushedRows(getScanGroup(read.Prefix), func(offset int) {
			r := table.getRow(offset)
			if key := r.getKey(); len(key) >= len(read.Prefix) &&
				string(key[:len(read.Prefix)]) == read.Prefix && string(key) > read.After {
				references = append(references, newRowReference(r, tableIndex, offset))
			}
		})
	}
	return slices.Collect(sortNewestRows(references, c.tables))
}

// sealRows makes the rows written so far immutable and returns those that were
// not sealed before. It also starts the filter builds that are due, so that the
// keys of the returned ranges are the last ones that a build must scan.
func (c *rowCache) sealRows() (ranges []rowRange, builds [spaceCount]*bloomFilter) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, table := range c.tables {
		if table.sealedEnd < table.end {
			ranges = append(ranges, rowRange{table, table.sealedEnd, table.end})
			table.sealedEnd = table.end
		}
	}
	for space := range c.filters {
		if c.filters[space].isBuildDue() {
			builds[space] = c.filters[space].startBuild()
		}
	}
	return ranges, builds
}

func (c *rowCache) markFlushed(ranges []rowRange) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, flushed := range ranges {
		flushed.table.flushedEnd = flushed.end
		c.unflushedBytes.Add(int64(flushed.start - flushed.end))
	}
}

func (c *rowCache) releaseMemory() {
	for _, table := range c.tables {
		table.memory.unmapPages()
	}
	c.tables = nil
	for space := range c.filters {
		c.filters[space].finishBuild(false)
	}
}
