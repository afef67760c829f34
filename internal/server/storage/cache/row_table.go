package cache

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/cpucache"
	"github.com/forestamp/forestamp/internal/server/storage/offheap"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/state"
)

// Offsets of the fields of a row. The Pebble key follows the header and the Pebble value follows the key.
const (
	rowValueBytesOffset    = 0
	rowValueChecksumOffset = 4
	rowIsActiveOffset      = 6
	rowKeyChecksumOffset   = 7 // It covers the rest of the header and the key.
	rowSizeOffset          = 9
	rowNextOffset          = 13 // The previous row of the same scan chain, or 0.
	rowKeyBytesOffset      = 17
	rowHeaderBytes         = 19

	// offsetParityBit makes the number of set bits even in a word of the index and in the head of a chain.
	offsetParityBit = 1 << 31

	firstRowOffset = 1 // Offset 0 means no row.

	typicalRowBytes    = 160
	arenaBytesPerSlot  = 80
	arenaBytesPerChain = 256
)

var errRowCorrupt = fmt.Errorf("the write buffer fails a checksum or a parity check: %w", offheap.ErrCorruption)

// row is the memory of a table from the start of one row. Only its value and IsActive ever change.
type row []byte

func (r row) getSize() int { return int(binary.LittleEndian.Uint32(r[rowSizeOffset:])) }
func (r row) getNext() int { return int(binary.LittleEndian.Uint32(r[rowNextOffset:])) }
func (r row) getKeyEnd() int {
	return rowHeaderBytes + int(binary.LittleEndian.Uint16(r[rowKeyBytesOffset:]))
}

// IsActive reports whether the row has replaced a cached one, or is new in a partition in which its batch did that.
func (r row) IsActive() bool { return r[rowIsActiveOffset] != 0 }

func (r row) markActive() { r[rowIsActiveOffset] = 1 }

func (r row) GetDatabaseKey() []byte { return r[rowHeaderBytes:r.getKeyEnd()] }

// GetDatabaseValue returns no bytes for a deletion.
func (r row) GetDatabaseValue() []byte {
	return r[r.getKeyEnd():][:binary.LittleEndian.Uint32(r[rowValueBytesOffset:])]
}

// getValue returns version 0 for a deletion.
func (r row) getValue() (version uint64, value []byte) {
	stored := r.GetDatabaseValue()
	version, length := codec.DecodeUvarint(stored)
	return version, stored[length:]
}

func (r row) setValue(entry *state.Entry) {
	stored := schema.AppendValue(r[r.getKeyEnd():][:0], entry.Version, entry.Value)
	binary.LittleEndian.PutUint32(r[rowValueBytesOffset:], uint32(len(stored)))
	binary.LittleEndian.PutUint16(r[rowValueChecksumOffset:], uint16(xxhash.Sum64(stored)))
}

func (r row) computeKeyChecksum() uint16 { return uint16(xxhash.Sum64(r[rowSizeOffset:r.getKeyEnd()])) }

// isKeyIntact reads only what never changes.
func (r row) isKeyIntact() bool {
	return r.getKeyEnd() <= len(r) && binary.LittleEndian.Uint16(r[rowKeyChecksumOffset:]) == r.computeKeyChecksum()
}

// isValueIntact requires an intact key.
func (r row) isValueIntact() bool {
	return uint64(binary.LittleEndian.Uint32(r[rowValueBytesOffset:])) <= uint64(r.getSize()-r.getKeyEnd()) &&
		binary.LittleEndian.Uint16(r[rowValueChecksumOffset:]) == uint16(xxhash.Sum64(r.GetDatabaseValue()))
}

func addOffsetParity(word uint64) uint64 { return word | offheap.ComputeParity(word)*offsetParityBit }

// decodeOffset takes a result of addOffsetParity.
func decodeOffset(word uint64) (offset int, isIntact bool) {
	return int(word % offsetParityBit), offheap.ComputeParity(word) == 0
}

func getRowSize(entry *state.Entry) int {
	size := rowHeaderBytes + schema.GetHeaderBytes(schema.GetSpacePrefix(entry.Space)) + len(entry.Key)
	if entry.Version != 0 {
		size += binary.MaxVarintLen64 + len(entry.Value)
	}
	return size
}

// keyHashes are the hashes of one entry's key.
type keyHashes struct{ key, partition uint64 }

// rowTable is an append-only arena of rows with a hash index of each key's latest row.
type rowTable struct {
	memory   offheap.Memory
	index    []uint64 // Linear probing; the high half of the hash above the row's offset.
	chains   []uint32 // By hash of the partition, the offset of its latest DataSpace row.
	arena    []byte
	rowCount int
	// Rows before flushedEnd are on disk. Rows before sealedEnd are immutable.
	flushedEnd, sealedEnd, end int
	referenceCount             int       // The write buffer's, and one for each range read.
	filterBit                  tableMask // In writeBuffer.filter, or 0 if all bits were in use.
	populatedBytes             int       // See offheap.PopulateAhead.
	reportFailure              func(error)
}

func newRowTable(arenaBytes int, reportFailure func(error)) *rowTable {
	slotCount, chainCount := arenaBytes/arenaBytesPerSlot, arenaBytes/arenaBytesPerChain
	t := &rowTable{memory: offheap.MapDenseMemory(slotCount*8 + chainCount*4 + arenaBytes), reportFailure: reportFailure}
	t.index, t.arena = offheap.SplitWords[uint64](t.memory, slotCount)
	t.chains, t.arena = offheap.SplitWords[uint32](t.arena, chainCount)
	t.flushedEnd, t.sealedEnd, t.end = firstRowOffset, firstRowOffset, firstRowOffset
	return t
}

func (t *rowTable) removeAllRows() {
	clear(t.index)
	clear(t.chains)
	t.rowCount, t.flushedEnd, t.sealedEnd, t.end = 0, firstRowOffset, firstRowOffset, firstRowOffset
}

func (t *rowTable) getRow(offset int) row { return t.arena[offset:] }

// getChain uses the high half of the hash, because the partitions of a node agree in the low bits.
func (t *rowTable) getChain(partitionHash uint64) *uint32 {
	return &t.chains[offheap.ReduceHash(partitionHash>>32, len(t.chains))]
}

// requireIntact returns isIntact, and reports the failure if that is false.
func (t *rowTable) requireIntact(isIntact bool) bool {
	if !isIntact {
		t.reportFailure(errRowCorrupt)
	}
	return isIntact
}

// getChainHead returns the offset of the latest row of a chain, or 0.
func (t *rowTable) getChainHead(partitionHash uint64) int {
	if offset, isIntact := decodeOffset(uint64(*t.getChain(partitionHash))); t.requireIntact(isIntact) {
		return offset
	}
	return 0
}

func (t *rowTable) preloadIndex(hash uint64) {
	cpucache.PrefetchObject(&t.index[offheap.ReduceHash(hash, len(t.index))])
}

// preloadRow loads the row that findRow would examine first.
func (t *rowTable) preloadRow(hash uint64) {
	for _, word := range t.index[offheap.ReduceHash(hash, len(t.index)):] {
		if word == 0 {
			return
		}
		if word>>32 == hash>>32 {
			t.preloadRowAt(min(int(word%offsetParityBit), len(t.arena)))
			return
		}
	}
}

func (t *rowTable) preloadRowAt(offset int) {
	cpucache.PrefetchBytes(t.arena[offset:min(offset+typicalRowBytes, len(t.arena))])
}

// findRow returns the key's position in the index, and the offset of its row or 0.
func (t *rowTable) findRow(space state.Space, key string, hash uint64) (position, offset int) {
	for position = offheap.ReduceHash(hash, len(t.index)); ; position++ {
		if position == len(t.index) {
			position = 0
		}
		word := t.index[position]
		if word == 0 {
			return position, 0
		}
		offset, isIntact := decodeOffset(word)
		if !t.requireIntact(isIntact && (word>>32 != hash>>32 || t.getRow(offset).isKeyIntact())) {
			return position, 0
		}
		if word>>32 == hash>>32 {
			if found := t.getRow(offset).GetDatabaseKey(); found[0] == schema.GetSpacePrefix(space) && string(schema.GetEntryKey(found)) == key {
				return position, offset
			}
		}
	}
}

// putRow stores entry, in place if its row is not sealed, and returns that row, or nil if it does not fit.
func (t *rowTable) putRow(keys schema.KeyCodec, entry *state.Entry, hashes keyHashes) row {
	size := getRowSize(entry)
	position, offset := t.findRow(entry.Space, entry.Key, hashes.key)
	if offset >= t.sealedEnd && size <= t.getRow(offset).getSize() {
		t.getRow(offset).setValue(entry)
		return t.getRow(offset)
	}
	if t.end+size > len(t.arena) || t.rowCount >= len(t.index)*3/4 {
		return nil
	}
	r := t.getRow(t.end)
	binary.LittleEndian.PutUint32(r[rowSizeOffset:], uint32(size))
	key := keys.AppendHashedKey(r[rowHeaderBytes:rowHeaderBytes], entry.Space, entry.Key, hashes.partition)
	binary.LittleEndian.PutUint16(r[rowKeyBytesOffset:], uint16(len(key)))
	r[rowIsActiveOffset] = 0
	r.setValue(entry)
	if entry.Space == state.DataSpace {
		binary.LittleEndian.PutUint32(r[rowNextOffset:], uint32(t.getChainHead(hashes.partition)))
		*t.getChain(hashes.partition) = uint32(addOffsetParity(uint64(t.end)))
	}
	binary.LittleEndian.PutUint16(r[rowKeyChecksumOffset:], r.computeKeyChecksum())
	t.index[position] = addOffsetParity(hashes.key>>32<<32 | uint64(t.end))
	t.end += size
	t.rowCount++
	return r
}
