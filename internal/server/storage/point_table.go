package storage

import (
	"slices"
	"sync"
	"sync/atomic"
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

const (
	// A full table has about one fingerprint in a thousand, which is the share of absent keys that it lets pass.
	pointTableSlotCount = 1 << 15
	pointTableBytes     = pointTableSlotCount * wordBytes
	// The slots after the last home position take the end of the last cluster.
	minHomeCount, maxHomeCount = 448, pointTableSlotCount - 256
)

// classPageCounts holds the number of pages to read for a row of each class.
var classPageCounts = [1 << slotClassBits]int{0, 1, 2, 3, 4, 6, 9, 13, 18, 26, 38, 56, 84, 124, 180, 260}

// encodeSlotPages returns the low fields of a slot, and false if pages are too many or none.
func encodeSlotPages(pages pageRange) (uint64, bool) {
	class, _ := slices.BinarySearch(classPageCounts[:], pages.count)
	return (uint64(class)<<slotFileBits|uint64(pages.file))<<slotPageBits | uint64(pages.first), class > 0 && class < len(classPageCounts)
}

// decodeSlotPages returns a count of 0 if the row is unknown.
func decodeSlotPages(slot uint64) pageRange {
	return pageRange{fileID(slot >> slotPageBits), int(slot % (1 << slotPageBits)), classPageCounts[slot>>(slotPageBits+slotFileBits)%(1<<slotClassBits)]}
}

// pointTable is one part of the point index. It uses linear probing without wrapping around, and keeps its
// slots in order of fingerprint, so a search ends early at any load and a resize is one sequential copy.
// It has one writer, which alone may read without the mutex.
type pointTable struct {
	mutex     sync.Mutex
	homeCount atomic.Int64
	// The last slot is always free. The nil check of a pointer to an array would load the first, a cache miss.
	slots []uint64

	// Only the writer uses these.
	usedCount        int
	touchedCount     int  // No later slot was ever used.
	hasOnlyPreferred bool // As of the last eviction.
}

func getHomePosition(fingerprint uint64, homeCount int) int {
	return int(fingerprint * uint64(homeCount) >> slotFingerprintBits)
}

func (t *pointTable) getHomeCount() int { return int(t.homeCount.Load()) }

func (t *pointTable) isFull() bool { return t.usedCount >= t.getHomeCount()*9/10 }

// findSlot returns the position that the fingerprint has or would have, and its slot or 0.
func (t *pointTable) findSlot(fingerprint uint64) (int, uint64) {
	for position := getHomePosition(fingerprint, t.getHomeCount()); ; position++ {
		if slot := t.slots[position]; slot == 0 || slot>>slotFingerprintShift == fingerprint {
			return position, slot
		} else if slot>>slotFingerprintShift > fingerprint {
			return position, 0
		}
	}
}

func (t *pointTable) replaceSlot(position int, slot uint64) {
	t.mutex.Lock()
	t.slots[position] = slot
	t.mutex.Unlock()
}

// insertSlot reports whether the slots from position on had room to move up.
func (t *pointTable) insertSlot(position int, slot uint64) bool {
	end := position + slices.Index(t.slots[position:], 0)
	if end == len(t.slots)-1 {
		return false
	}
	t.mutex.Lock()
	copy(t.slots[position+1:], t.slots[position:end])
	t.slots[position] = slot
	t.mutex.Unlock()
	t.usedCount, t.touchedCount = t.usedCount+1, max(t.touchedCount, end+1)
	return true
}

// rebuildSlots keeps the slots that isKept accepts. homeCount must not fall. It passes a slot
// that does not fit to evict. Readers wait only while the result is copied from scratch.
func (t *pointTable) rebuildSlots(homeCount int, scratch *[pointTableSlotCount]uint64, isKept func(slot uint64) bool, evict func(slot uint64)) {
	end := 0
	t.usedCount = 0
	for _, slot := range t.slots[:t.touchedCount] {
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
	copy(t.slots, scratch[:t.touchedCount])
	t.homeCount.Store(int64(homeCount))
	t.mutex.Unlock()
	clear(scratch[:end])
}
