package storage

import (
	"hash/maphash"
	"strings"

	"github.com/forestamp/forestamp/internal/prefetch"
	"github.com/forestamp/forestamp/internal/state"
)

// Offsets of the fields of a row. The Pebble key follows the header and the value follows the key.
const (
	rowVersionOffset    = 0
	rowSizeOffset       = 8
	rowValueBytesOffset = 12
	rowNextOffset       = 16 // The previous row of the same scan chain, or 0.
	rowKeyBytesOffset   = 20
	rowDirtyOffset      = 22
	rowHeaderBytes      = 23

	minRowBytes    = 64 // Bounds the number of rows, and so the load of the index.
	firstRowOffset = 8  // Offset 0 means no row.

	// sequentialPrefetchBytes is how far a sequential pass over rows prefetches.
	sequentialPrefetchBytes = 2048
)

var hashSeed = maphash.MakeSeed()

func hashKey(key string) uint64 { return maphash.String(hashSeed, key) }

// getScanGroup returns key up to the end of its hash tag, or "" if it has none.
// All keys that match a prefix with a hash tag are in the scan group of the prefix.
func getScanGroup(key string) string {
	start := strings.IndexByte(key, '{')
	if start < 0 {
		return ""
	}
	length := strings.IndexByte(key[start:], '}')
	if length < 0 {
		return ""
	}
	return key[:start+length+1]
}

// row is the memory of a table from the start of one row.
type row []byte

func (r row) getVersion() uint64 { return byteOrder.Uint64(r[rowVersionOffset:]) }
func (r row) getSize() int       { return int(byteOrder.Uint32(r[rowSizeOffset:])) }
func (r row) getNext() int       { return int(byteOrder.Uint32(r[rowNextOffset:])) }
func (r row) isDirty() bool      { return r[rowDirtyOffset] != 0 }
func (r row) getKeyEnd() int     { return rowHeaderBytes + int(byteOrder.Uint16(r[rowKeyBytesOffset:])) }
func (r row) getKey() []byte     { return getEntryKey(r.getDatabaseKey()) }

func (r row) getDatabaseKey() []byte { return r[rowHeaderBytes:r.getKeyEnd()] }

func (r row) getValue() []byte {
	return r[r.getKeyEnd():][:byteOrder.Uint32(r[rowValueBytesOffset:])]
}

func (r row) setValue(entry *state.Entry, dirty bool) {
	byteOrder.PutUint64(r[rowVersionOffset:], entry.Version)
	byteOrder.PutUint32(r[rowValueBytesOffset:], uint32(copy(r[r.getKeyEnd():], getStoredValue(entry))))
	r[rowDirtyOffset] = 0
	if dirty {
		r[rowDirtyOffset] = 1
	}
}

func getStoredValue(entry *state.Entry) []byte {
	if entry.Version == 0 {
		return nil
	}
	return entry.Value
}

func getRowSize(entry *state.Entry) int {
	return max(minRowBytes, (rowHeaderBytes+getHeaderBytes(getSpacePrefix(entry.Space))+len(entry.Key)+len(getStoredValue(entry))+7)&^7)
}

// rowTable is an append-only arena of rows with a hash index of each key's latest row.
type rowTable struct {
	memory mappedMemory
	index  []uint64 // Linear probing; the high half of the hash above the row's offset.
	chains []uint64 // By hash of the scan group, the offset of its latest row.
	arena  []byte
	// Rows before flushedEnd are in Pebble. Rows before sealedEnd are immutable.
	flushedEnd, sealedEnd, end int
}

func newRowTable(arenaBytes int) *rowTable {
	indexLength, chainCount := arenaBytes/minRowBytes*5/4, arenaBytes/2048
	memory := mapMemory((indexLength+chainCount)*8 + arenaBytes)
	words := memory.getWords(indexLength + chainCount)
	return &rowTable{
		memory: memory, index: words[:indexLength], chains: words[indexLength:], arena: memory[len(words)*8:],
		flushedEnd: firstRowOffset, sealedEnd: firstRowOffset, end: firstRowOffset,
	}
}

func (t *rowTable) removeAllRows() {
	clear(t.index)
	clear(t.chains)
	t.flushedEnd, t.sealedEnd, t.end = firstRowOffset, firstRowOffset, firstRowOffset
}

func (t *rowTable) getRow(offset int) row { return t.arena[offset:] }

// prefetchRow loads the cache lines of a typical row.
func (t *rowTable) prefetchRow(offset int) {
	const typicalRowBytes = 192
	prefetch.LoadSlice(t.arena[min(offset, len(t.arena)):min(offset+typicalRowBytes, len(t.arena))])
}

// findRow returns the key's position in the index, and the offset of its row or 0.
func (t *rowTable) findRow(entry *state.Entry, hash uint64) (position, offset int) {
	for position = reduceHash(hash, len(t.index)); ; position++ {
		if position == len(t.index) {
			position = 0
		}
		word := t.index[position]
		if word == 0 {
			return position, 0
		}
		if offset = int(uint32(word)); word>>32 == hash>>32 {
			if r := t.getRow(offset); r[rowHeaderBytes] == getSpacePrefix(entry.Space) && string(r.getKey()) == entry.Key {
				return position, offset
			}
		}
	}
}

// putRow stores entry, in place if its row is not sealed, and reports whether it fits.
func (t *rowTable) putRow(keys keyCodec, entry *state.Entry, hash uint64, dirty bool) bool {
	size := getRowSize(entry)
	position, offset := t.findRow(entry, hash)
	if offset >= t.sealedEnd && size <= t.getRow(offset).getSize() {
		t.getRow(offset).setValue(entry, dirty)
		return true
	}
	if t.end+size > len(t.arena) {
		return false
	}
	r := t.getRow(t.end)
	byteOrder.PutUint32(r[rowSizeOffset:], uint32(size))
	byteOrder.PutUint16(r[rowKeyBytesOffset:], uint16(len(keys.appendKey(r[rowHeaderBytes:rowHeaderBytes], entry.Space, entry.Key))))
	r.setValue(entry, dirty)
	if entry.Space == state.DataSpace {
		if group := getScanGroup(entry.Key); group != "" {
			chain := &t.chains[reduceHash(hashKey(group), len(t.chains))]
			byteOrder.PutUint32(r[rowNextOffset:], uint32(*chain))
			*chain = uint64(t.end)
		}
	}
	t.index[position] = hash>>32<<32 | uint64(t.end)
	t.end += size
	t.prefetchRow(t.end + sequentialPrefetchBytes)
	return true
}

// visitUnflushedRows visits a superset of the unflushed DataSpace rows of a scan group.
func (t *rowTable) visitUnflushedRows(group string, visit func(offset int)) {
	for offset := int(t.chains[reduceHash(hashKey(group), len(t.chains))]); offset >= t.flushedEnd; offset = t.getRow(offset).getNext() {
		visit(offset)
	}
}
