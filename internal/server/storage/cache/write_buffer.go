package cache

import (
	"slices"
	"sync/atomic"

	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/state"
)

const (
	rowTableCount      = 8
	maxTableArenaBytes = 1 << 30
)

// writeBuffer holds the unflushed DataSpace and ResultSpace rows in a queue of
// tables, of which the newest receives all writes. Pebble's memtable is unused
// because it cannot coalesce writes and costs a skip list search per access.
// Store.mutex guards the fields after unflushedBytes.
type writeBuffer struct {
	keys           schema.KeyCodec
	arenaBytes     int
	reportFailure  func(error)
	unflushedBytes atomic.Int64

	tables         []*rowTable // Oldest first.
	freeTables     []*rowTable
	filter         bufferFilter // Its preloadKey needs no mutex.
	usedFilterBits tableMask
	// removalCount lets a reader detect that a write may have passed through the buffer since it looked.
	removalCount uint64
}

// RowRange is a part of a table.
type RowRange struct {
	table      *rowTable
	start, end int
}

func newWriteBuffer(size int, keys schema.KeyCodec, reportFailure func(error)) *writeBuffer {
	// The index and the chains add an eighth to each arena, and the filter an eighth of one.
	b := &writeBuffer{keys: keys, arenaBytes: min(size/(rowTableCount*9+1)*8, maxTableArenaBytes), reportFailure: reportFailure}
	b.filter = newBufferFilter(b.arenaBytes)
	b.addTable(b.arenaBytes)
	return b
}

// getFlushBytes returns the unflushed size that starts a flush.
func (b *writeBuffer) getFlushBytes() int64 { return int64(b.arenaBytes) * rowTableCount / 2 }

// getMaxBytes returns the unflushed size at which Apply waits for a flush.
func (b *writeBuffer) getMaxBytes() int64 { return int64(b.arenaBytes) * (rowTableCount - 1) }

func (b *writeBuffer) getNewestTable() *rowTable { return b.tables[len(b.tables)-1] }

func (b *writeBuffer) addTable(arenaBytes int) {
	var table *rowTable
	if last := len(b.freeTables) - 1; last >= 0 && arenaBytes == b.arenaBytes {
		table, b.freeTables = b.freeTables[last], b.freeTables[:last]
	} else {
		table = newRowTable(arenaBytes, b.reportFailure)
	}
	table.referenceCount, table.filterBit = 1, (b.usedFilterBits+1)&^b.usedFilterBits&^maskParityBit
	b.usedFilterBits |= table.filterBit
	b.tables = append(b.tables, table)
}

// putRow returns the row of entry, and the growth of the buffer, which the caller adds to unflushedBytes.
func (b *writeBuffer) putRow(entry *state.Entry, hashes keyHashes) (_ row, addedBytes int) {
	for {
		table := b.getNewestTable()
		end := table.end
		if r := table.putRow(b.keys, entry, hashes); r != nil {
			if entry.Space == state.DataSpace {
				b.filter.addKey(hashes.key, table.filterBit)
			}
			return r, table.end - end
		}
		// The unused end of a table counts as written, so that the memory is bounded for any row size.
		b.unflushedBytes.Add(int64(len(table.arena) - table.end))
		b.addTable(max(b.arenaBytes, firstRowOffset+getRowSize(entry)))
	}
}

// findRow returns the key's newest row or nil.
func (b *writeBuffer) findRow(space state.Space, key string, hash uint64) row {
	var excludedTables tableMask
	if space == state.DataSpace {
		excludedTables = ^b.filter.findTables(hash)
	}
	for _, table := range slices.Backward(b.tables) {
		if table.filterBit&excludedTables != 0 {
			continue
		}
		if _, offset := table.findRow(space, key, hash); offset != 0 {
			return table.getRow(offset)
		}
	}
	return nil
}

// findIntactRow is findRow for a caller that uses the value.
func (b *writeBuffer) findIntactRow(space state.Space, key string, hash uint64) row {
	r := b.findRow(space, key, hash)
	if r != nil && !r.isValueIntact() {
		b.reportFailure(errRowCorrupt)
		return nil
	}
	return r
}

// sealRows makes the rows written so far immutable and returns those that were not sealed before.
func (b *writeBuffer) sealRows() (ranges []RowRange) {
	for _, table := range b.tables {
		if table.sealedEnd < table.end {
			ranges = append(ranges, RowRange{table, table.sealedEnd, table.end})
			table.sealedEnd = table.end
		}
	}
	return ranges
}

// markFlushed returns the tables that have left the buffer. The caller releases them.
func (b *writeBuffer) markFlushed(ranges []RowRange) (removed []*rowTable) {
	for _, flushed := range ranges {
		flushed.table.flushedEnd = flushed.end
		b.unflushedBytes.Add(int64(flushed.start - flushed.end))
	}
	for len(b.tables) > 1 && b.tables[0].flushedEnd == b.tables[0].end {
		b.unflushedBytes.Add(int64(b.tables[0].end - len(b.tables[0].arena)))
		removed, b.tables = append(removed, b.tables[0]), b.tables[1:]
		b.removalCount++
	}
	return removed
}

// keepTable reports whether it has added an empty table to the free ones.
func (b *writeBuffer) keepTable(table *rowTable) bool {
	if len(table.arena) != b.arenaBytes || len(b.tables)+len(b.freeTables) >= rowTableCount {
		return false
	}
	b.freeTables = append(b.freeTables, table)
	return true
}

func (b *writeBuffer) releaseMemory() {
	for _, table := range slices.Concat(b.tables, b.freeTables) {
		table.memory.UnmapPages()
	}
	b.filter.memory.UnmapPages()
	b.tables, b.freeTables = nil, nil
}
