package execution

import (
	"math/bits"

	"github.com/forestamp/forestamp/internal/cpucache"
)

const (
	minCellCount = 256 / laneCount
	// A table of up to keptCellCount does not shrink, because each write to the store nearly empties it.
	keptCellCount = 1 << 16 / laneCount
)

// hashTable maps hashes to values by linear probing. Unlike a built-in map it can load the cells of many
// hashes at once, so that their cache misses overlap. The zero Value marks an unused cell.
type hashTable[Value comparable] struct {
	cells      []cell[Value] // A power of two of them, at most half in use.
	count      int
	multiplier uint64 // Odd and random, so that chosen keys cannot crowd one run of cells. No output depends on it.
}

type cell[Value comparable] struct {
	hash  uint64
	value Value
}

func (c *cell[Value]) isUsed() bool {
	var zero Value
	return c.value != zero
}

func newHashTable[Value comparable](random uint64) hashTable[Value] {
	return hashTable[Value]{cells: make([]cell[Value], minCellCount), multiplier: random | 1}
}

func (t *hashTable[Value]) getHomeIndex(hash uint64) int {
	index, _ := bits.Mul64(hash*t.multiplier, uint64(len(t.cells)))
	return int(index)
}

func (t *hashTable[Value]) prefetchCell(hash uint64) {
	cpucache.PrefetchObject(&t.cells[t.getHomeIndex(hash)])
}

// findIndex returns the index of the cell of hash, or of the unused one that it would take.
func (t *hashTable[Value]) findIndex(hash uint64) int {
	index := t.getHomeIndex(hash)
	for t.cells[index].isUsed() && t.cells[index].hash != hash {
		index = (index + 1) & (len(t.cells) - 1)
	}
	return index
}

// findValue returns the value of hash, or zero.
func (t *hashTable[Value]) findValue(hash uint64) Value { return t.cells[t.findIndex(hash)].value }

// getOrCreateValue returns a value that is valid until the next change. The caller fills a new one.
func (t *hashTable[Value]) getOrCreateValue(hash uint64) *Value {
	if 2*t.count >= len(t.cells) {
		t.resizeTable(2 * len(t.cells))
	}
	found := &t.cells[t.findIndex(hash)]
	if !found.isUsed() {
		found.hash = hash
		t.count++
	}
	return &found.value
}

// removeCell closes the gap by moving back each later cell of the run that may take its index.
func (t *hashTable[Value]) removeCell(hash uint64) {
	gap, mask := t.findIndex(hash), len(t.cells)-1
	for index := (gap + 1) & mask; t.cells[index].isUsed(); index = (index + 1) & mask {
		if (index-t.getHomeIndex(t.cells[index].hash))&mask >= (index-gap)&mask {
			t.cells[gap], gap = t.cells[index], index
		}
	}
	t.cells[gap] = cell[Value]{}
	if t.count--; 64*t.count < len(t.cells) && len(t.cells) > keptCellCount {
		t.resizeTable(len(t.cells) / 2)
	}
}

func (t *hashTable[Value]) resizeTable(cellCount int) {
	previous := t.cells
	t.cells = make([]cell[Value], cellCount)
	for i := range previous {
		if previous[i].isUsed() {
			t.cells[t.findIndex(previous[i].hash)] = previous[i]
		}
	}
}
