package index

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/forestamp/forestamp/internal/server/storage/offheap"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/space"
)

// A slot of the point index is 0 if it is free. Otherwise it has these fields, from the lowest bit on.
const (
	slotPageBits        = 18 // The page in which the row starts.
	slotFileBits        = 16
	slotClassBits       = 4 // The index in classPageCounts. In class 0 the row is unknown, and the page field holds an epoch.
	slotPreferredBit    = 1 << (slotPageBits + slotFileBits + slotClassBits)
	slotFingerprintBits = 25

	slotFingerprintShift = 64 - slotFingerprintBits
)

// The page field holds the start of any row.
const _ = uint(rows.PageBytes<<slotPageBits - space.MaxRowFileBytes)

const (
	// A full table has about one fingerprint in a thousand, which is the share of absent keys that it lets pass.
	pointTableSlotCount = 1 << 15
	pointTableBytes     = pointTableSlotCount * offheap.WordBytes
	blockSlotCount      = 512
	// The slots after the last home position take the end of the last cluster.
	minHomeCount, maxHomeCount = 448, pointTableSlotCount - 256
)

// classPageCounts holds the number of pages to read for a row of each class.
var classPageCounts = [1 << slotClassBits]int{0, 1, 2, 3, 4, 6, 9, 13, 18, 26, 38, 56, 84, 124, 180, 260}

// encodeSlotPages returns the low fields of a slot, and false if pages are too many or none.
func encodeSlotPages(pages rows.PageRange) (uint64, bool) {
	class, _ := slices.BinarySearch(classPageCounts[:], pages.Count)
	return (uint64(class)<<slotFileBits|uint64(pages.File))<<slotPageBits | uint64(pages.First), class > 0 && class < len(classPageCounts)
}

// decodeSlotPages returns a count of 0 if the row is unknown.
func decodeSlotPages(slot uint64) rows.PageRange {
	return rows.PageRange{File: rows.FileID(slot >> slotPageBits), First: int(slot % (1 << slotPageBits)), Count: classPageCounts[slot>>(slotPageBits+slotFileBits)%(1<<slotClassBits)]}
}

// pointTable is one part of the point index. It uses linear probing without wrapping around, and keeps its
// slots in order of fingerprint, so a search ends early at any load and a resize is one sequential copy.
// It has one writer, which alone may read without the mutex.
type pointTable struct {
	mutex     sync.Mutex
	homeCount *atomic.Int32 // An element of Index.homeCounts.
	// The blocks of all tables are interleaved, so the used memory is contiguous and fits huge pages. words starts
	// at the table's first block, and blockStride is the distance to its next one. The last slot is always free.
	words       []uint64
	blockStride int

	// Only the writer uses these.
	usedCount        int
	touchedCount     int  // No later slot was ever used.
	hasOnlyPreferred bool // As of the last eviction.
}

func getHomePosition(fingerprint uint64, homeCount int) int {
	return int(fingerprint * uint64(homeCount) >> slotFingerprintBits)
}

// getWordIndex returns the distance of a position from the start of its table.
func getWordIndex(position, blockStride int) uint {
	return uint(position)/blockSlotCount*uint(blockStride) + uint(position)%blockSlotCount
}

func (t *pointTable) getSlot(position int) *uint64 {
	return &t.words[getWordIndex(position, t.blockStride)]
}

// getSlots returns the slots from position to the end of its block.
func (t *pointTable) getSlots(position int) []uint64 {
	return t.words[getWordIndex(position, t.blockStride):][:blockSlotCount-position%blockSlotCount]
}

func (t *pointTable) getHomeCount() int { return int(t.homeCount.Load()) }

func (t *pointTable) isFull() bool { return t.usedCount >= t.getHomeCount()*9/10 }

// findSlot returns the position that the fingerprint has or would have, and its slot or 0.
func (t *pointTable) findSlot(fingerprint uint64) (int, uint64) {
	for position := getHomePosition(fingerprint, t.getHomeCount()); ; position++ {
		if slot := *t.getSlot(position); slot == 0 || slot>>slotFingerprintShift == fingerprint {
			return position, slot
		} else if slot>>slotFingerprintShift > fingerprint {
			return position, 0
		}
	}
}

func (t *pointTable) replaceSlot(position int, slot uint64) {
	t.mutex.Lock()
	*t.getSlot(position) = slot
	t.mutex.Unlock()
}

// findFreeSlot returns the first free position from position on.
func (t *pointTable) findFreeSlot(position int) int {
	for {
		slots := t.getSlots(position)
		if distance := slices.Index(slots, 0); distance >= 0 {
			return position + distance
		}
		position += len(slots)
	}
}

// insertSlot reports whether the slots from position on had room to move up.
func (t *pointTable) insertSlot(position int, slot uint64) bool {
	end := t.findFreeSlot(position)
	if end == pointTableSlotCount-1 {
		return false
	}
	t.mutex.Lock()
	for target := end; target > position; {
		if start := max(position, target/blockSlotCount*blockSlotCount); start < target {
			slots := t.getSlots(start)[:target-start+1]
			copy(slots[1:], slots)
			target = start
		} else {
			*t.getSlot(target) = *t.getSlot(target - 1)
			target--
		}
	}
	*t.getSlot(position) = slot
	t.mutex.Unlock()
	t.usedCount, t.touchedCount = t.usedCount+1, max(t.touchedCount, end+1)
	return true
}

// rebuildSlots keeps the slots that isKept accepts. homeCount must not fall. It passes a slot
// that does not fit to evict. Readers wait only while the result is copied from scratch.
func (t *pointTable) rebuildSlots(homeCount int, scratch *[pointTableSlotCount]uint64, isKept func(slot uint64) bool, evict func(slot uint64)) {
	end := 0
	t.usedCount = 0
	for source := range t.touchedCount {
		slot := *t.getSlot(source)
		if slot == 0 || !isKept(slot) {
			continue
		}
		if position := max(end, getHomePosition(slot>>slotFingerprintShift, homeCount)); position < len(scratch)-1 {
			scratch[position], end, t.usedCount = slot, position+1, t.usedCount+1
		} else {
			evict(slot)
		}
	}
	t.touchedCount = max(t.touchedCount, end)
	t.mutex.Lock()
	for start := 0; start < t.touchedCount; start += blockSlotCount {
		copy(t.words[start/blockSlotCount*t.blockStride:], scratch[start:start+blockSlotCount])
	}
	t.homeCount.Store(int32(homeCount))
	t.mutex.Unlock()
	clear(scratch[:end])
}
