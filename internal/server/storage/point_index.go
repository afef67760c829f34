package storage

import (
	"bytes"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/forestamp/forestamp/internal/cpucache"
)

// A row is preferred if it is large, was overwritten, or shares its partition. The others, such as receipts, are numerous
// and rarely read. A table admits none of them from maxUnselectiveCount on, because its memory is taken from the row cache.
const maxUnselectiveCount = pointTableSlotCount / 3

// pointIndex maps the fingerprints of the flushed DataSpace keys to the pages of their rows. It is derived
// from the ordered index, and nothing durable is derived from it. A fingerprint has at most one slot, so
// a write needs no read to tell colliding keys apart. There are two invariants:
//
//  1. The pages of a slot hold the current row of some key with its fingerprint.
//  2. Once the index is built, the fingerprint of each existing key has a slot or is in the overflow filter.
//
// A deletion thus makes the slot's row unknown, because another key may need the slot. A refresh
// passes all keys of the ordered index, and then removes the slots that none of them claimed.
type pointIndex struct {
	memory          mappedMemory
	tables          []pointTable
	overflow        *overflowFilter
	fingerprintMask uint64
	isBuilt         atomic.Bool
	built           chan struct{} // Closed once isBuilt is set.
	builtShardCount atomic.Int64  // Until then, invariant 2 holds for the shards below this.
	touchedBytes    atomic.Int64
	// staleCount counts, since the last refresh began, the deletions and the writes whose earlier row is unknown.
	staleCount atomic.Int64

	// A scan of the ordered index shares scanMutex from opening an iterator until it has applied the rows, so that it never undoes a write.
	scanMutex sync.RWMutex
	// writerMutex guards all changes, and the fields below it.
	writerMutex sync.Mutex
	scratch     *[pointTableSlotCount]uint64
	epoch       uint64 // Alternates between 1 and 2 with each refresh.
}

// indexKey is the number of a table above a fingerprint.
type indexKey uint64

func (k indexKey) getFingerprint() uint64 { return uint64(k) % (1 << slotFingerprintBits) }

// newPointIndex reserves address space. Memory becomes resident as the tables grow.
func newPointIndex(budget memoryBudget, ignoredBitCount int) *pointIndex {
	x := &pointIndex{
		tables: make([]pointTable, max(budget.pointIndexBytes/pointTableBytes, 1)), overflow: newOverflowFilter(budget.overflowFilterBytes),
		fingerprintMask: 1<<slotFingerprintBits - 1<<ignoredBitCount, epoch: 1, built: make(chan struct{}),
	}
	x.memory = mapMemory((len(x.tables) + 1) * pointTableBytes)
	slots, _ := splitWords[uint64](x.memory, len(x.memory)/wordBytes)
	for i := range x.tables {
		x.tables[i].slots = slots[i*pointTableSlotCount:][:pointTableSlotCount]
		x.tables[i].homeCount.Store(minHomeCount)
	}
	x.scratch = (*[pointTableSlotCount]uint64)(slots[len(x.tables)*pointTableSlotCount:])
	return x
}

// getKey takes the result of hashKey.
func (x *pointIndex) getKey(hash uint64) indexKey {
	return indexKey(uint64(reduceHash(hash, len(x.tables)))<<slotFingerprintBits | hash>>slotFingerprintShift&x.fingerprintMask)
}

func (x *pointIndex) getTable(key indexKey) *pointTable { return &x.tables[key>>slotFingerprintBits] }

func (x *pointIndex) preloadKey(hash uint64) {
	key := x.getKey(hash)
	table := x.getTable(key)
	home := getHomePosition(key.getFingerprint(), table.getHomeCount())
	cpucache.PrefetchSlice(table.slots[home:][:cacheLineBytes/wordBytes])
	x.overflow.preloadKey(key)
}

// findRow returns the pages that probably hold the key's row. Their count is 0 if they are unknown or the key is absent.
// mayExist is meaningful only if the key's shard was built before the call.
func (x *pointIndex) findRow(hash uint64) (pages pageRange, mayExist bool) {
	key := x.getKey(hash)
	table := x.getTable(key)
	table.mutex.Lock()
	_, slot := table.findSlot(key.getFingerprint())
	mayExist = slot != 0 || x.overflow.mayContain(key)
	table.mutex.Unlock()
	return decodeSlotPages(slot), mayExist
}

func (x *pointIndex) mayContain(hash uint64) bool {
	if !x.isBuilt.Load() {
		return true
	}
	_, mayExist := x.findRow(hash)
	return mayExist
}

// matchRow returns the row of key among those that start in the first page of a result of findRow. It
// fails if another key has the slot, or if two rows have the fingerprint, of which one may be garbage.
func (x *pointIndex) matchRow(payload pagePayload, key string) (match storedRow, found bool) {
	expected, matchCount := x.getKey(hashKey(key)), 0
	for offset := payload.firstRow; offset < min(rowPayloadBytes, len(payload.data)); {
		r, length := decodeStoredRow(payload.data[offset:])
		if length == 0 {
			break
		}
		if offset += length; x.getKey(maphash.Bytes(hashSeed, r.key)) == expected {
			match, matchCount = r, matchCount+1
		}
	}
	return match, matchCount == 1 && string(match.key) == key
}

// indexUpdate is the state of one key.
type indexUpdate struct {
	hash uint64
	slot uint64 // Without the fingerprint, or one of the values below.
}

const deletedRow, unknownRow = 0, 1

// indexUpdates collects the updates of ascending keys.
type indexUpdates struct {
	updates   []indexUpdate
	partition []byte // The last key up to the end of its hash tag.
}

func (u *indexUpdates) addDeletion(databaseKey []byte) {
	u.updates = append(u.updates, indexUpdate{maphash.Bytes(hashSeed, getEntryKey(databaseKey)), deletedRow})
}

// addRow takes the zero address for a value that is inline.
func (u *indexUpdates) addRow(databaseKey []byte, address rowAddress) {
	key, slot := getEntryKey(databaseKey), uint64(unknownRow)
	if address.length > 0 {
		if encoded, fits := encodeSlotPages(address.getPages()); fits {
			slot = encoded
		}
	}
	if len(u.partition) > 0 && bytes.HasPrefix(key, u.partition) {
		if slot |= slotPreferredBit; len(u.updates) > 0 && u.updates[len(u.updates)-1].slot != deletedRow {
			u.updates[len(u.updates)-1].slot |= slotPreferredBit
		}
	} else if u.partition = append(u.partition[:0], key[:bytes.IndexByte(key, '}')+1]...); address.length >= minLargeRowBytes {
		slot |= slotPreferredBit
	}
	u.updates = append(u.updates, indexUpdate{maphash.Bytes(hashSeed, key), slot})
}

type updateCause int

const (
	causeFlush updateCause = iota
	causeRelocation
	causeRefresh
)

// applyWrites applies what the ordered index has just ingested, and empties u.
func (x *pointIndex) applyWrites(u *indexUpdates, cause updateCause, files *rowFiles) {
	x.scanMutex.Lock()
	defer x.scanMutex.Unlock()
	x.applyUpdates(u, cause, files)
}

// applyUpdates empties u, and reports the replaced rows to files. The caller holds scanMutex.
func (x *pointIndex) applyUpdates(u *indexUpdates, cause updateCause, files *rowFiles) {
	x.writerMutex.Lock()
	defer x.writerMutex.Unlock()
	garbage, staleCount := make([]pageRange, 0, groupEntryCount), 0
	for group := range slices.Chunk(u.updates, groupEntryCount) {
		for _, update := range group {
			x.preloadKey(update.hash)
		}
		for _, update := range group {
			replaced, mayHaveExisted := x.applyUpdate(update, cause)
			if replaced.count > 0 {
				garbage = append(garbage, replaced)
			}
			if cause == causeFlush && mayHaveExisted && (update.slot == deletedRow || replaced.count == 0) {
				staleCount++
			}
		}
		if len(garbage) > 0 {
			files.addGarbage(garbage)
			garbage = garbage[:0]
		}
	}
	x.staleCount.Add(int64(staleCount))
	u.updates = u.updates[:0]
}

func (x *pointIndex) applyUpdate(update indexUpdate, cause updateCause) (replaced pageRange, mayHaveExisted bool) {
	key := x.getKey(update.hash)
	table, slot := x.getTable(key), update.slot
	if slot&^slotPreferredBit <= unknownRow {
		slot = x.epoch
	}
	slot |= key.getFingerprint() << slotFingerprintShift
	position, previous := table.findSlot(key.getFingerprint())
	isOverwrite := cause == causeFlush && (previous != 0 || x.overflow.mayContain(key))
	if update.slot != deletedRow && (isOverwrite || previous&slotPreferredBit != 0) {
		slot |= slotPreferredBit
	}
	switch replaced = decodeSlotPages(previous); {
	case cause == causeRefresh && replaced.count > 0:
		return pageRange{}, true
	case previous != 0:
		table.replaceSlot(position, slot)
	case update.slot != deletedRow && !x.insertSlot(key, position, slot, cause):
		x.overflow.addKey(key)
	}
	return replaced, isOverwrite || !x.isBuilt.Load()
}

// insertSlot reports whether the key's table has admitted slot.
func (x *pointIndex) insertSlot(key indexKey, position int, slot uint64, cause updateCause) bool {
	table := x.getTable(key)
	if slot&slotPreferredBit == 0 && table.usedCount >= maxUnselectiveCount {
		return false
	}
	if table.isFull() {
		switch homeCount := table.getHomeCount(); {
		case homeCount < maxHomeCount:
			grownCount := min(homeCount*9/8, maxHomeCount)
			x.rebuildTable(key, grownCount, func(uint64) bool { return true })
			x.touchedBytes.Add(int64(grownCount-homeCount) * wordBytes)
		case cause == causeRefresh && table.hasOnlyPreferred:
			return false
		default:
			x.evictSlots(key)
		}
		position, _ = table.findSlot(key.getFingerprint())
	}
	return table.insertSlot(position, slot)
}

// moveToOverflow takes any key of the slot's table.
func (x *pointIndex) moveToOverflow(key indexKey, slot uint64) {
	x.overflow.addKey(key>>slotFingerprintBits<<slotFingerprintBits | indexKey(slot>>slotFingerprintShift))
}

func (x *pointIndex) rebuildTable(key indexKey, homeCount int, isKept func(slot uint64) bool) {
	x.getTable(key).rebuildSlots(homeCount, x.scratch, isKept, func(slot uint64) { x.moveToOverflow(key, slot) })
}

// evictSlots moves about a sixteenth of the key's table to the overflow filter, the preferred rows last.
func (x *pointIndex) evictSlots(key indexKey) {
	table, otherCount := x.getTable(key), 0
	for _, slot := range table.slots {
		if slot != 0 && slot&slotPreferredBit == 0 {
			otherCount++
		}
	}
	evictedCount, preferredCount := table.usedCount/16, table.usedCount-otherCount
	table.hasOnlyPreferred = otherCount <= evictedCount
	x.rebuildTable(key, maxHomeCount, func(slot uint64) (isKept bool) {
		if slot&slotPreferredBit == 0 {
			isKept = rand.IntN(otherCount) >= evictedCount
		} else {
			isKept = rand.IntN(preferredCount) >= evictedCount-otherCount
		}
		if !isKept {
			x.moveToOverflow(key, slot)
		}
		return isKept
	})
}

// startRefresh precedes updates with causeRefresh for all keys of the ordered index.
func (x *pointIndex) startRefresh() {
	x.writerMutex.Lock()
	defer x.writerMutex.Unlock()
	x.epoch = 3 - x.epoch
	x.staleCount.Store(0)
	x.overflow.startRebuild()
}

// finishRefresh removes the slots whose row has been unknown since before startRefresh.
func (x *pointIndex) finishRefresh() {
	x.writerMutex.Lock()
	unclaimed, replacedFilter := 3-x.epoch, x.overflow.finishRebuild()
	x.writerMutex.Unlock()
	for i := range x.tables {
		x.writerMutex.Lock()
		x.rebuildTable(indexKey(i)<<slotFingerprintBits, x.tables[i].getHomeCount(), func(slot uint64) bool { return slot%slotPreferredBit != unclaimed })
		x.writerMutex.Unlock()
	}
	// A reader of that filter held the mutex of a table, and each has since been taken.
	replacedFilter.memory.discardPages()
}

func (x *pointIndex) finishBuild() {
	x.isBuilt.Store(true)
	close(x.built)
}

// getResidentBytes omits the first page of each table.
func (x *pointIndex) getResidentBytes() int64 {
	return x.touchedBytes.Load() + x.overflow.getResidentBytes()
}

func (x *pointIndex) releaseMemory() {
	x.memory.unmapPages()
	x.overflow.releaseMemory()
}
