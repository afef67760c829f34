package index

import (
	"fmt"
	"math"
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
	// The parity bits of a block take one cache line.
	wordBits, blockParityWordCount = 64, blockSlotCount / wordBits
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
	// parityWords has the parity of each of words, in the same order. A slot has no spare bit.
	parityWords   []uint64
	reportFailure func(error)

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

func (t *pointTable) getParityWord(position int) *uint64 {
	return &t.parityWords[getWordIndex(position, t.blockStride)/wordBits]
}

var errSlotParity = fmt.Errorf("a slot of the point index fails its parity check: %w", offheap.ErrCorruption)

// loadSlot returns 0 for a slot that fails its parity check, which is fatal.
func (t *pointTable) loadSlot(position int) uint64 {
	wordIndex := getWordIndex(position, t.blockStride)
	slot := t.words[wordIndex]
	if offheap.ComputeParity(slot) != t.parityWords[wordIndex/wordBits]>>(wordIndex%wordBits)&1 {
		t.reportFailure(errSlotParity)
		return 0
	}
	return slot
}

func (t *pointTable) storeSlot(position int, slot uint64) {
	parityWord, shift := t.getParityWord(position), uint(position)%wordBits
	*t.getSlot(position), *parityWord = slot, *parityWord&^(1<<shift)|offheap.ComputeParity(slot)<<shift
}

// shiftParityBits moves the bits of the positions in [start, end) up by one, and leaves any value at start.
// To compute them from the moved slots would hide an error.
func (t *pointTable) shiftParityBits(start, end int) {
	carry := uint64(0)
	for first := start &^ (wordBits - 1); first <= end; first += wordBits {
		word := t.getParityWord(first)
		mask := uint64(math.MaxUint64) << max(start-first, 0) & (math.MaxUint64 >> max(first+wordBits-1-end, 0))
		*word, carry = *word&^mask|(*word<<1|carry)&mask, *word>>(wordBits-1)
	}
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
		if slot := t.loadSlot(position); slot == 0 || slot>>slotFingerprintShift == fingerprint {
			return position, slot
		} else if slot>>slotFingerprintShift > fingerprint {
			return position, 0
		}
	}
}

func (t *pointTable) replaceSlot(position int, slot uint64) {
	t.mutex.Lock()
	t.storeSlot(position, slot)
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
	t.shiftParityBits(position, end)
	t.storeSlot(position, slot)
	t.mutex.Unlock()
	t.usedCount, t.touchedCount = t.usedCount+1, max(t.touchedCount, end+1)
	return true
}

// rebuildSlots keeps the slots that isKept accepts. homeCount must not fall. It passes a slot
// that does not fit to evict. Readers wait only while the result is copied from scratch.
func (t *pointTable) rebuildSlots(homeCount int, scratch *[pointTableSlotCount]uint64, isKept func(slot uint64) bool, evict func(slot uint64)) {
	var parityWords [pointTableSlotCount / wordBits]uint64
	end := 0
	t.usedCount = 0
	for source := range t.touchedCount {
		slot := t.loadSlot(source)
		if slot == 0 || !isKept(slot) {
			continue
		}
		if position := max(end, getHomePosition(slot>>slotFingerprintShift, homeCount)); position < len(scratch)-1 {
			scratch[position], end, t.usedCount = slot, position+1, t.usedCount+1
			parityWords[position/wordBits] |= offheap.ComputeParity(slot) << (uint(position) % wordBits)
		} else {
			evict(slot)
		}
	}
	t.touchedCount = max(t.touchedCount, end)
	t.mutex.Lock()
	for start := 0; start < t.touchedCount; start += blockSlotCount {
		copy(t.words[start/blockSlotCount*t.blockStride:], scratch[start:start+blockSlotCount])
		copy(t.parityWords[start/blockSlotCount*t.blockStride/wordBits:], parityWords[start/wordBits:][:blockParityWordCount])
	}
	t.homeCount.Store(int32(homeCount))
	t.mutex.Unlock()
	clear(scratch[:end])
}
