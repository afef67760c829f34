package index

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/forestamp/forestamp/internal/server/storage/offheap"
)

// An image of the index consists of parts: one per table, and then those of the overflow filter if that is in use.
// The parts are taken in order while writes go on. Each fingerprint's slot depends only on its last update, and a key
// moves only from a table to the filter, so an image satisfies both invariants once all updates since its first part
// are replayed. A refresh also moves keys the other way, which voids the image: see Shape.FilterRebuildCount.

// MaxPartBytes bounds the size of a part.
const MaxPartBytes = offheap.WordBytes + pointTableBytes

const encodedUpdateBytes = 2 * offheap.WordBytes

// Shape holds what gives the parts of an image their meaning.
type Shape struct {
	TableCount       int    `json:"table_count"`
	SectionWordCount int    `json:"section_word_count"`
	FingerprintMask  uint64 `json:"fingerprint_mask"`
	Multiplier       uint64 `json:"multiplier"`
	// FilterRebuildCount must be equal before the first part and after the last.
	FilterRebuildCount int `json:"-"`
}

func (x *Index) GetShape() Shape {
	x.writerMutex.Lock()
	defer x.writerMutex.Unlock()
	return Shape{len(x.tables), len(x.overflow.spare.words), x.fingerprintMask, x.multiplier, x.filterRebuildCount}
}

// GetErasureRefreshCount returns the number of refreshes after which the index holds no bit of a key that is deleted now.
func (x *Index) GetErasureRefreshCount() int {
	if x.overflow.isUsed.Load() {
		return 1 + filterSectionCount // The first may evict the key's slot into the filter.
	}
	return 1
}

func (x *Index) getSectionPartCount() int {
	return (len(x.overflow.sections[0].Load().words) + pointTableSlotCount - 1) / pointTableSlotCount
}

// GetPartCount returns the number of parts of an image. It rises when the overflow filter gets its first key.
func (x *Index) GetPartCount() int {
	if x.overflow.isUsed.Load() {
		return len(x.tables) + filterSectionCount*x.getSectionPartCount()
	}
	return len(x.tables)
}

// getFilterPart returns the section that has a part, and the range of its words.
func (x *Index) getFilterPart(partIndex int) (section *bloomFilter, start, end int) {
	partIndex -= len(x.tables)
	section, start = x.overflow.sections[partIndex/x.getSectionPartCount()].Load(), partIndex%x.getSectionPartCount()*pointTableSlotCount
	return section, start, min(start+pointTableSlotCount, len(section.words))
}

// AppendPart appends the words of a part of the filter, or the home count and the used slots of a table.
func (x *Index) AppendPart(buffer []byte, partIndex int) []byte {
	x.writerMutex.Lock()
	defer x.writerMutex.Unlock()
	if partIndex >= len(x.tables) {
		section, start, end := x.getFilterPart(partIndex)
		return section.appendWords(buffer, start, end)
	}
	table := &x.tables[partIndex]
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(table.getHomeCount()))
	for position := range table.touchedCount {
		if slot := table.loadSlot(position); slot != 0 {
			buffer = binary.LittleEndian.AppendUint64(buffer, slot)
		}
	}
	return buffer
}

// StartLoad prepares a new index, which has no reader yet, for the parts of an image.
func (x *Index) StartLoad(shape Shape, partCount int) error {
	x.multiplier = shape.Multiplier
	x.overflow.isUsed.Store(partCount > len(x.tables))
	if expected := x.GetShape(); shape != expected || partCount != x.GetPartCount() {
		return fmt.Errorf("the image has %d tables, %d words per filter section and %d parts; the memory budget gives %d, %d and %d",
			shape.TableCount, shape.SectionWordCount, partCount, expected.TableCount, expected.SectionWordCount, x.GetPartCount())
	}
	return nil
}

// LoadPart takes an unmodified result of AppendPart. Calls for different parts may be concurrent.
func (x *Index) LoadPart(partIndex int, data []byte) {
	if partIndex >= len(x.tables) {
		section, start, end := x.getFilterPart(partIndex)
		section.loadWords(data, start, end)
		return
	}
	table, homeCount := &x.tables[partIndex], int(binary.LittleEndian.Uint64(data))
	end, unknownCount := 0, int64(0)
	for encoded := range slices.Chunk(data[offheap.WordBytes:], offheap.WordBytes) {
		slot := binary.LittleEndian.Uint64(encoded)
		if decodeSlotPages(slot).Count == 0 {
			slot, unknownCount = slot&^(slotPreferredBit-1)|x.epoch, unknownCount+1
		}
		position := max(end, getHomePosition(slot>>slotFingerprintShift, homeCount))
		table.storeSlot(position, slot)
		end = position + 1
	}
	table.usedCount, table.touchedCount = len(data)/offheap.WordBytes-1, end
	table.homeCount.Store(int32(homeCount))
	x.touchedBytes.Add(int64(homeCount-minHomeCount) * offheap.WordBytes)
	x.StaleCount.Add(unknownCount)
}

// AppendEncoded appends the input of ReplayUpdates.
func (u *Updates) AppendEncoded(buffer []byte) []byte {
	buffer = slices.Grow(buffer, len(u.updates)*encodedUpdateBytes)
	for _, update := range u.updates {
		buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, uint64(update.digest)), update.slot)
	}
	return buffer
}

// ReplayUpdates applies encoded updates after all parts are loaded, on workerCount goroutines that each own some
// of the tables. The first collection counts the garbage that the updates made.
func (x *Index) ReplayUpdates(data []byte, cause UpdateCause, workerCount int) {
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			start, end := indexKey(len(x.tables)*worker/workerCount)<<slotFingerprintBits, indexKey(len(x.tables)*(worker+1)/workerCount)<<slotFingerprintBits
			group := make([]indexUpdate, 0, GroupEntryCount)
			for encoded := range slices.Chunk(data, encodedUpdateBytes) {
				digest := Digest(binary.LittleEndian.Uint64(encoded))
				if x.getKey(digest)-start >= end-start {
					continue
				}
				x.PreloadKey(digest)
				if group = append(group, indexUpdate{digest, binary.LittleEndian.Uint64(encoded[offheap.WordBytes:])}); len(group) == GroupEntryCount {
					x.replayGroup(group, cause)
					group = group[:0]
				}
			}
			x.replayGroup(group, cause)
		})
	}
	workers.Wait()
}

// replayGroup replaces slots without writerMutex, because that touches only their tables. The updates
// without a slot follow in their order, which keeps that of each fingerprint.
func (x *Index) replayGroup(group []indexUpdate, cause UpdateCause) {
	remaining, deletionCount := group[:0], int64(0)
	for _, update := range group {
		if update.slot == deletedRow {
			deletionCount++
		}
		key := x.getKey(update.digest)
		if _, slot := x.getTable(key).findSlot(key.getFingerprint()); slot != 0 {
			x.applyUpdate(update, cause)
		} else {
			remaining = append(remaining, update)
		}
	}
	x.StaleCount.Add(deletionCount)
	if len(remaining) > 0 {
		x.writerMutex.Lock()
		defer x.writerMutex.Unlock()
		for _, update := range remaining {
			x.applyUpdate(update, cause)
		}
	}
}

// FinishLoad is FinishBuild for a loaded index. It returns the number of used slots.
func (x *Index) FinishLoad() (slotCount int64) {
	for i := range x.tables {
		slotCount += int64(x.tables[i].usedCount)
		if homeCount := x.tables[i].getHomeCount(); homeCount > minHomeCount {
			x.populateSlots(homeCount + pointTableSlotCount - maxHomeCount)
		}
	}
	x.FinishBuild()
	return slotCount
}
