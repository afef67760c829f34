package execution

import (
	"math/bits"

	"github.com/forestamp/forestamp/internal/cpucache"
)

const (
	minCellCount = 256
	// A table of up to keptCellCount does not shrink, because each write to the store nearly empties it.
	keptCellCount = 1 << 15
)

// partitionTable maps the hashes of the partitions in use to their state, by linear probing. Unlike
// a built-in map it can load the cells of a whole slot at once, so that their cache misses overlap.
type partitionTable struct {
	cells      []cell // A power of two of them, at most half in use.
	count      int
	multiplier uint64 // Odd and random, so that chosen keys cannot crowd one run of cells. No output depends on it.
}

// cell is in use if soleLink or partition is set.
type cell struct {
	hash      uint64
	soleLink  *queueLink
	partition *partition
}

func (c *cell) isUsed() bool { return c.soleLink != nil || c.partition != nil }

func newPartitionTable(random uint64) partitionTable {
	return partitionTable{cells: make([]cell, minCellCount), multiplier: random | 1}
}

func (t *partitionTable) getHomeIndex(hash uint64) int {
	index, _ := bits.Mul64(hash*t.multiplier, uint64(len(t.cells)))
	return int(index)
}

// prefetchCells prefetches the cells of the tasks' partitions.
func (t *partitionTable) prefetchCells(tasks []*task) {
	for _, user := range tasks {
		for i := range user.links {
			cpucache.PrefetchObject(&t.cells[t.getHomeIndex(user.links[i].hash)])
		}
	}
}

// prefetchPartitions is prefetchCells, and also prefetches what the cells point to.
func (t *partitionTable) prefetchPartitions(tasks []*task) {
	t.prefetchCells(tasks)
	soleLinks := make([]*queueLink, 0, prefetchGroupLength)
	for _, user := range tasks {
		for i := range user.links {
			if found := &t.cells[t.findIndex(user.links[i].hash)]; found.partition != nil {
				cpucache.PrefetchObject(found.partition)
			} else if found.soleLink != nil && len(soleLinks) < cap(soleLinks) {
				cpucache.PrefetchObject(found.soleLink)
				soleLinks = append(soleLinks, found.soleLink)
			}
		}
	}
	var soleUsers [prefetchGroupLength]*task
	for i, link := range soleLinks {
		soleUsers[i] = link.task
	}
	prefetchKeys(soleUsers[:len(soleLinks)])
}

// findIndex returns the index of the cell of hash, or of the unused one that it would take.
func (t *partitionTable) findIndex(hash uint64) int {
	index := t.getHomeIndex(hash)
	for t.cells[index].isUsed() && t.cells[index].hash != hash {
		index = (index + 1) & (len(t.cells) - 1)
	}
	return index
}

// getOrCreateCell returns a cell that is valid until the next change. The caller fills a new one.
func (t *partitionTable) getOrCreateCell(hash uint64) *cell {
	if 2*t.count >= len(t.cells) {
		t.resizeTable(2 * len(t.cells))
	}
	found := &t.cells[t.findIndex(hash)]
	if !found.isUsed() {
		found.hash = hash
		t.count++
	}
	return found
}

// removeCell closes the gap by moving back each later cell of the run that may take its index.
func (t *partitionTable) removeCell(hash uint64) {
	gap, mask := t.findIndex(hash), len(t.cells)-1
	for index := (gap + 1) & mask; t.cells[index].isUsed(); index = (index + 1) & mask {
		if (index-t.getHomeIndex(t.cells[index].hash))&mask >= (index-gap)&mask {
			t.cells[gap], gap = t.cells[index], index
		}
	}
	t.cells[gap] = cell{}
	if t.count--; 64*t.count < len(t.cells) && len(t.cells) > keptCellCount {
		t.resizeTable(len(t.cells) / 2)
	}
}

func (t *partitionTable) resizeTable(cellCount int) {
	previous := t.cells
	t.cells = make([]cell, cellCount)
	for i := range previous {
		if previous[i].isUsed() {
			t.cells[t.findIndex(previous[i].hash)] = previous[i]
		}
	}
}
