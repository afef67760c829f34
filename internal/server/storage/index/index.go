package index

import (
	"bytes"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/forestamp/forestamp/internal/cpucache"
	"github.com/forestamp/forestamp/internal/server/hugepage"
	"github.com/forestamp/forestamp/internal/server/storage/offheap"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/state"
)

// GroupEntryCount entries have their cache misses overlapped before a mutex is
// taken for them, so that it is held for a few microseconds at a time.
const GroupEntryCount = 64

// A row is preferred if it is large, was overwritten, or shares its partition. The others, such as receipts, are numerous
// and rarely read. A table admits none of them from maxUnselectiveCount on, because its memory is taken from the row cache.
const maxUnselectiveCount = pointTableSlotCount / 3

// Index maps the fingerprints of the flushed DataSpace keys to the pages of their rows. It is derived
// from the ordered index, or loaded from its own checkpoint. A fingerprint has at most one slot, so
// a write needs no read to tell colliding keys apart. There are two invariants:
//
//  1. The pages of a slot hold the current row of some key with its fingerprint.
//  2. Once the index is built, the fingerprint of each existing key has a slot or is in the overflow filter.
//
// A deletion thus makes the slot's row unknown, because another key may need the slot. A refresh
// passes all keys of the ordered index, and then removes the slots that none of them claimed.
type Index struct {
	memory, parityMemory offheap.Memory
	tables               []pointTable
	// words, parityWords and homeCounts let PreloadKey find a slot without a cache miss for its table.
	words, parityWords []uint64
	homeCounts         []atomic.Int32
	overflow           *overflowFilter
	fingerprintMask    uint64
	multiplier         uint64 // Odd and secret, so that no user can choose the positions of keys.
	isBuilt            atomic.Bool
	built              chan struct{} // Closed once isBuilt is set.
	builtShardCount    atomic.Int64  // Until then, invariant 2 holds for the shards below this.
	touchedBytes       atomic.Int64
	// StaleCount counts, since the last refresh began, the deletions and the writes whose earlier row is unknown.
	StaleCount atomic.Int64

	// A scan of the ordered index shares scanMutex from opening an iterator until it has applied the rows, so that it never undoes a write.
	scanMutex sync.RWMutex
	// writerMutex guards all changes, and the fields below it.
	writerMutex        sync.Mutex
	populatedBytes     int
	scratch            *[pointTableSlotCount]uint64
	epoch              uint64 // Alternates between 1 and 2 with each refresh.
	filterRebuildCount int    // The refreshes that may have removed keys from the overflow filter.
}

// indexKey is the number of a table above a fingerprint.
type indexKey uint64

func (k indexKey) getFingerprint() uint64 { return uint64(k) % (1 << slotFingerprintBits) }

// New reserves address space. Memory becomes resident as the tables grow. A method that finds a flipped bit
// in a slot calls reportFailure before it returns. No result is valid from then on.
func New(indexBytes, overflowFilterBytes, ignoredBitCount int, reportFailure func(error)) *Index {
	x := &Index{
		tables: make([]pointTable, max(indexBytes/pointTableBytes, 1)), overflow: newOverflowFilter(overflowFilterBytes),
		fingerprintMask: 1<<slotFingerprintBits - 1<<ignoredBitCount, multiplier: rand.Uint64() | 1, epoch: 1, built: make(chan struct{}),
	}
	x.memory = offheap.MapDenseMemory((len(x.tables) + 1) * pointTableBytes)
	slots, _ := offheap.SplitWords[uint64](x.memory, len(x.memory)/offheap.WordBytes)
	x.words, x.homeCounts = slots[pointTableSlotCount:], make([]atomic.Int32, len(x.tables))
	x.parityMemory = offheap.MapDenseMemory(len(x.tables) * pointTableBytes / wordBits)
	x.parityWords, _ = offheap.SplitWords[uint64](x.parityMemory, len(x.words)/wordBits)
	for i := range x.tables {
		x.tables[i].parityWords, x.tables[i].reportFailure = x.parityWords[i*blockParityWordCount:], reportFailure
		x.tables[i].words, x.tables[i].blockStride, x.tables[i].homeCount = x.words[i*blockSlotCount:], len(x.tables)*blockSlotCount, &x.homeCounts[i]
		x.tables[i].homeCount.Store(minHomeCount)
	}
	x.scratch = (*[pointTableSlotCount]uint64)(slots)
	return x
}

func (x *Index) getKey(digest Digest) indexKey {
	hash := uint64(digest) * x.multiplier
	return indexKey(uint64(offheap.ReduceHash(hash, len(x.tables)))<<slotFingerprintBits | hash>>slotFingerprintShift&x.fingerprintMask)
}

func (x *Index) getTable(key indexKey) *pointTable { return &x.tables[key>>slotFingerprintBits] }

func (x *Index) PreloadKey(digest Digest) {
	key := x.getKey(digest)
	tableIndex := int(key >> slotFingerprintBits)
	home := getHomePosition(key.getFingerprint(), int(x.homeCounts[tableIndex].Load()))
	cpucache.PrefetchObject(&x.tables[tableIndex].mutex)
	wordIndex := uint(tableIndex)*blockSlotCount + getWordIndex(home, len(x.tables)*blockSlotCount)
	cpucache.PrefetchSlice(x.words[wordIndex:][:offheap.CacheLineBytes/offheap.WordBytes])
	cpucache.PrefetchObject(&x.parityWords[wordIndex/wordBits])
	x.overflow.preloadKey(key)
}

// FindRow returns the pages that probably hold the key's row. Their count is 0 if they are unknown or the key is absent.
// mayExist is meaningful only if the key's shard was built before the call.
func (x *Index) FindRow(digest Digest) (pages rows.PageRange, mayExist bool) {
	key := x.getKey(digest)
	table := x.getTable(key)
	table.mutex.Lock()
	_, slot := table.findSlot(key.getFingerprint())
	mayExist = slot != 0 || x.overflow.mayContain(key)
	table.mutex.Unlock()
	return decodeSlotPages(slot), mayExist
}

func (x *Index) MayContain(digest Digest) bool {
	if !x.isBuilt.Load() {
		return true
	}
	_, mayExist := x.FindRow(digest)
	return mayExist
}

// MatchRow returns the row of key among those that start in the first page of a result of FindRow. It
// fails if another key has the slot, or if two rows have the fingerprint, of which one may be garbage.
// The row is truncated if payload lacks its last pages.
func (x *Index) MatchRow(payload rows.PagePayload, key string) (match rows.StoredRow, found bool) {
	expected, matchCount := x.getKey(ComputeDigest(key)), 0
	for offset := payload.FirstRow; offset < min(rows.PayloadBytes, len(payload.Data)); {
		r, length := rows.DecodeRowStart(payload.Data[offset:])
		if length == 0 {
			break
		}
		if offset += length; x.getKey(computeDigestOfBytes(r.Key)) == expected {
			match, matchCount = r, matchCount+1
		}
	}
	return match, matchCount == 1 && string(match.Key) == key
}

// indexUpdate is the state of one key.
type indexUpdate struct {
	digest Digest
	slot   uint64 // Without the fingerprint, or one of the values below.
}

const deletedRow, unknownRow = 0, 1

// Updates collects the updates of ascending keys.
type Updates struct {
	updates   []indexUpdate
	partition []byte // The last key up to the end of its hash tag.
}

// GetCount returns the number of updates.
func (u *Updates) GetCount() int { return len(u.updates) }

// AddDeletion adds the deletion of a key.
func (u *Updates) AddDeletion(databaseKey []byte) {
	u.updates = append(u.updates, indexUpdate{computeDigestOfBytes(schema.GetEntryKey(databaseKey)), deletedRow})
}

// AddRow takes the zero address for a value that is inline.
func (u *Updates) AddRow(databaseKey []byte, address rows.Address) {
	key, slot := schema.GetEntryKey(databaseKey), uint64(unknownRow)
	if address.Length > 0 {
		if encoded, fits := encodeSlotPages(address.GetPages()); fits {
			slot = encoded
		}
	}
	if len(u.partition) > 0 && bytes.HasPrefix(key, u.partition) {
		if slot |= slotPreferredBit; len(u.updates) > 0 && u.updates[len(u.updates)-1].slot != deletedRow {
			u.updates[len(u.updates)-1].slot |= slotPreferredBit
		}
	} else if u.partition = append(u.partition[:0], key[:bytes.IndexByte(key, '}')+1]...); address.Length >= rows.MinLargeRowBytes {
		slot |= slotPreferredBit
	}
	u.updates = append(u.updates, indexUpdate{computeDigestOfBytes(key), slot})
}

// UpdateCause is stored in the log of the index.
type UpdateCause int

const (
	CauseFlush UpdateCause = iota
	CauseRelocation
	CauseRefresh
)

// StartScan keeps writes out until FinishScan. A scan of the ordered index calls it before it opens an iterator.
func (x *Index) StartScan() { x.scanMutex.RLock() }

// FinishScan follows the ApplyUpdates of the scanned rows.
func (x *Index) FinishScan() { x.scanMutex.RUnlock() }

// ApplyWrites applies what the ordered index has just ingested, and empties u.
func (x *Index) ApplyWrites(u *Updates, cause UpdateCause, files *rows.Files) {
	x.scanMutex.Lock()
	defer x.scanMutex.Unlock()
	x.ApplyUpdates(u, cause, files)
}

// ApplyUpdates empties u, and reports the replaced rows to files. The caller is between StartScan and FinishScan.
func (x *Index) ApplyUpdates(u *Updates, cause UpdateCause, files *rows.Files) {
	x.writerMutex.Lock()
	defer x.writerMutex.Unlock()
	garbage, staleCount := make([]rows.PageRange, 0, GroupEntryCount), 0
	for group := range slices.Chunk(u.updates, GroupEntryCount) {
		for _, update := range group {
			x.PreloadKey(update.digest)
		}
		for _, update := range group {
			replaced, mayHaveExisted := x.applyUpdate(update, cause)
			if replaced.Count > 0 {
				garbage = append(garbage, replaced)
			}
			if cause == CauseFlush && mayHaveExisted && (update.slot == deletedRow || replaced.Count == 0) {
				staleCount++
			}
		}
		if len(garbage) > 0 {
			files.AddGarbage(garbage)
			garbage = garbage[:0]
		}
	}
	x.StaleCount.Add(int64(staleCount))
	u.updates = u.updates[:0]
}

func (x *Index) applyUpdate(update indexUpdate, cause UpdateCause) (replaced rows.PageRange, mayHaveExisted bool) {
	key := x.getKey(update.digest)
	table, slot := x.getTable(key), update.slot
	if slot&^slotPreferredBit <= unknownRow {
		slot = x.epoch
	}
	slot |= key.getFingerprint() << slotFingerprintShift
	position, previous := table.findSlot(key.getFingerprint())
	isOverwrite := cause == CauseFlush && (previous != 0 || x.overflow.mayContain(key))
	if update.slot != deletedRow && (isOverwrite || previous&slotPreferredBit != 0) {
		slot |= slotPreferredBit
	}
	switch replaced = decodeSlotPages(previous); {
	case cause == CauseRefresh && replaced.Count > 0:
		return rows.PageRange{}, true
	case previous != 0:
		if table.replaceSlot(position, slot); replaced == decodeSlotPages(slot) { // A scan has found this row since its ingestion.
			replaced = rows.PageRange{}
		}
	case update.slot != deletedRow && !x.insertSlot(key, position, slot, cause):
		x.overflow.addKey(key)
	}
	return replaced, isOverwrite || !x.isBuilt.Load()
}

// insertSlot reports whether the key's table has admitted slot.
func (x *Index) insertSlot(key indexKey, position int, slot uint64, cause UpdateCause) bool {
	table := x.getTable(key)
	if slot&slotPreferredBit == 0 && table.usedCount >= maxUnselectiveCount {
		return false
	}
	if table.isFull() {
		switch homeCount := table.getHomeCount(); {
		case homeCount < maxHomeCount:
			grownCount := min(homeCount*9/8, maxHomeCount)
			x.populateSlots(grownCount + pointTableSlotCount - maxHomeCount)
			x.rebuildTable(key, grownCount, func(uint64) bool { return true })
			x.touchedBytes.Add(int64(grownCount-homeCount) * offheap.WordBytes)
		case cause == CauseRefresh && table.hasOnlyPreferred:
			return false
		default:
			x.evictSlots(key)
		}
		position, _ = table.findSlot(key.getFingerprint())
	}
	return table.insertSlot(position, slot)
}

// populateSlots makes the first slotCount slots of all tables resident, because a fault of a
// huge page takes milliseconds and must not occur while the mutex of a table is held.
func (x *Index) populateSlots(slotCount int) {
	blockCount := (slotCount + blockSlotCount - 1) / blockSlotCount
	if end := pointTableBytes + blockCount*len(x.tables)*blockSlotCount*offheap.WordBytes; end > x.populatedBytes {
		hugepage.Populate(x.memory[x.populatedBytes:end])
		hugepage.Populate(x.parityMemory[max(x.populatedBytes-pointTableBytes, 0)/wordBits : (end-pointTableBytes)/wordBits])
		x.populatedBytes = end
	}
}

// moveToOverflow takes any key of the slot's table.
func (x *Index) moveToOverflow(key indexKey, slot uint64) {
	x.overflow.addKey(key>>slotFingerprintBits<<slotFingerprintBits | indexKey(slot>>slotFingerprintShift))
}

func (x *Index) rebuildTable(key indexKey, homeCount int, isKept func(slot uint64) bool) {
	x.getTable(key).rebuildSlots(homeCount, x.scratch, isKept, func(slot uint64) { x.moveToOverflow(key, slot) })
}

// evictSlots moves about a sixteenth of the key's table to the overflow filter, the preferred rows last.
func (x *Index) evictSlots(key indexKey) {
	table, otherCount := x.getTable(key), 0
	for position := range table.touchedCount {
		if slot := *table.getSlot(position); slot != 0 && slot&slotPreferredBit == 0 {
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

// StartRefresh precedes updates with CauseRefresh for all keys of the ordered index.
func (x *Index) StartRefresh() {
	x.writerMutex.Lock()
	defer x.writerMutex.Unlock()
	x.epoch = 3 - x.epoch
	x.StaleCount.Store(0)
	x.overflow.startRebuild()
}

// FinishRefresh removes the slots whose row has been unknown since before StartRefresh.
func (x *Index) FinishRefresh() {
	x.writerMutex.Lock()
	unclaimed, replacedFilter := 3-x.epoch, x.overflow.finishRebuild()
	if x.overflow.isUsed.Load() {
		x.filterRebuildCount++
	}
	x.writerMutex.Unlock()
	for i := range x.tables {
		x.writerMutex.Lock()
		x.rebuildTable(indexKey(i)<<slotFingerprintBits, x.tables[i].getHomeCount(), func(slot uint64) bool { return slot%slotPreferredBit != unclaimed })
		x.writerMutex.Unlock()
	}
	// A reader of that filter held the mutex of a table, and each has since been taken.
	replacedFilter.memory.DiscardPages()
}

// MarkShardsBuilt states that the index has received all keys of the shards below endShard.
func (x *Index) MarkShardsBuilt(endShard int) { x.builtShardCount.Store(int64(endShard)) }

// IsKeyIndexed reports whether the index has received all keys in the shard of a DataSpace key.
func (x *Index) IsKeyIndexed(key string, shardCount int) bool {
	return x.isBuilt.Load() || int64(schema.GetPartitionHash(state.DataSpace, key)%uint64(shardCount)) < x.builtShardCount.Load()
}

// Built returns a channel that FinishBuild closes.
func (x *Index) Built() <-chan struct{} { return x.built }

// IsBuilt reports whether FinishBuild was called.
func (x *Index) IsBuilt() bool { return x.isBuilt.Load() }

// GetBuiltShardCount returns the last argument of MarkShardsBuilt.
func (x *Index) GetBuiltShardCount() int { return int(x.builtShardCount.Load()) }

// GetSlotCount returns the capacity.
func (x *Index) GetSlotCount() int64 { return int64(len(x.tables)) * pointTableSlotCount }

// FinishBuild states that the index has received all keys.
func (x *Index) FinishBuild() {
	x.isBuilt.Store(true)
	close(x.built)
}

// GetResidentBytes omits the first page of each table.
func (x *Index) GetResidentBytes() int64 {
	return x.touchedBytes.Load()*(wordBits+1)/wordBits + x.overflow.getResidentBytes()
}

func (x *Index) ReleaseMemory() {
	x.memory.UnmapPages()
	x.parityMemory.UnmapPages()
	x.overflow.releaseMemory()
}

// Digest is the hash by which the point index knows a key. It is equal in all processes, and keys that share one only cost reads.
type Digest uint64

func ComputeDigest(key string) Digest { return Digest(xxhash.Sum64String(key)) }

func computeDigestOfBytes(key []byte) Digest { return Digest(xxhash.Sum64(key)) }

// HashSeed is that of the tables that no file holds.
var HashSeed = maphash.MakeSeed()

func HashKey(key string) uint64 { return maphash.String(HashSeed, key) }
