package cache

import (
	"unsafe"

	"github.com/forestamp/forestamp/internal/cpucache"
	"github.com/forestamp/forestamp/internal/server/storage/offheap"
)

const (
	masksPerBlock = offheap.CacheLineBytes / 2
	// arenaBytesPerMask gives a table about 9 bits for each row of 150 bytes.
	arenaBytesPerMask = 16
)

// tableMask has one bit for each table of the write buffer.
type tableMask uint16

// maskParityBit makes the number of set bits even in each mask of the filter. No table has it.
const maskParityBit tableMask = 1 << 15

// addTable takes at most one bit.
func (m *tableMask) addTable(table tableMask) {
	added := table &^ *m
	*m ^= added | -added&maskParityBit
}

// getTables returns all tables if a bit is flipped.
func (m tableMask) getTables() tableMask { return m | -tableMask(offheap.ComputeParity(uint64(m))) }

// bufferFilter is a bit-sliced Bloom filter of the DataSpace keys in the tables of the write
// buffer. The lookup of an absent key reads one cache line of it, and not the index of every table.
type bufferFilter struct {
	memory offheap.Memory
	blocks [][masksPerBlock]tableMask
}

// newBufferFilter takes an eighth of arenaBytes, the size of one table.
func newBufferFilter(arenaBytes int) bufferFilter {
	blockCount := arenaBytes/arenaBytesPerMask/masksPerBlock + 1
	memory := offheap.MapDenseMemory(blockCount * offheap.CacheLineBytes)
	return bufferFilter{memory, unsafe.Slice((*[masksPerBlock]tableMask)(unsafe.Pointer(&memory[0])), blockCount)}
}

func (f *bufferFilter) getBlock(hash uint64) []tableMask {
	return f.blocks[offheap.ReduceHash(hash, len(f.blocks))][:]
}

func (f *bufferFilter) preloadKey(hash uint64) { cpucache.PrefetchSlice(f.getBlock(hash)) }

func (f *bufferFilter) addKey(hash uint64, table tableMask) {
	block := f.getBlock(hash)
	block[hash>>32%masksPerBlock].addTable(table)
	block[hash>>40%masksPerBlock].addTable(table)
	block[hash>>48%masksPerBlock].addTable(table)
}

// findTables returns the tables that may contain the key.
func (f *bufferFilter) findTables(hash uint64) tableMask {
	block := f.getBlock(hash)
	return block[hash>>32%masksPerBlock].getTables() & block[hash>>40%masksPerBlock].getTables() & block[hash>>48%masksPerBlock].getTables()
}

// removeTables clears the bits of tables in the blocks [start, end).
func (f *bufferFilter) removeTables(tables tableMask, start, end int) {
	const maskRepeater = 0x0001_0001_0001_0001
	words, _ := offheap.SplitWords[uint64](f.memory[start*offheap.CacheLineBytes:], (end-start)*offheap.CacheLineBytes/offheap.WordBytes)
	for i := range words {
		removed := words[i] & (uint64(tables) * maskRepeater)
		parities := removed ^ removed<<8 // The highest bit of each mask receives the sum of all 16.
		parities ^= parities << 4
		parities ^= parities << 2
		words[i] ^= removed | (parities^parities<<1)&(uint64(maskParityBit)*maskRepeater)
	}
}
