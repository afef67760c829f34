package storage

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/state"
)

func TestUncachedKeyCostsOneReadAndAbsentKeyNone(t *testing.T) {
	const keyCount = 2000
	var readCount atomic.Int64
	options := newTestOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, rowFileSuffix) {
			readCount.Add(1)
		}
		return nil
	})))
	storage, random, batch := openTestStorage(t, options), newRandom(1), &state.WriteBatch{}
	var read state.ReadBatch
	for index := range keyCount {
		valueBytes := random.IntN(5000)
		if index < 21 {
			valueBytes = 1 << index
		}
		batch.Entries = append(batch.Entries, state.Entry{Key: fmt.Sprint(index), Value: generateBytes(random, valueBytes), Version: 1})
		read.Entries = append(read.Entries, state.Entry{Key: fmt.Sprint(index)})
	}
	applyBatch(t, storage.Store, batch)
	require.NoError(t, storage.Close())
	storage = openTestStorage(t, options)
	waitForFilters(t, storage.Store)
	require.NoError(t, storage.Store.Read(&read))
	require.Equal(t, batch.Entries, read.Entries)
	// The hash seed differs in each process, so two keys may collide.
	require.InDelta(t, keyCount, readCount.Load(), 4)
	require.LessOrEqual(t, storage.GetMetrics().OrderedReadCount, int64(4))
	require.LessOrEqual(t, countPebbleReads(t, storage, func(index int) state.Entry { return state.Entry{Key: fmt.Sprint("absent", index)} }), int64(2))
}

// indexModel is a point index of one table, and the slots that it should have.
type indexModel struct {
	*testing.T
	index *pointIndex
	slots map[uint64]uint64 // By hash.
}

func newIndexModel(t *testing.T) *indexModel {
	m := &indexModel{t, newPointIndex(memoryBudget{pointIndexBytes: pointTableBytes, overflowFilterBytes: 9 * 16 << 10}, 0), map[uint64]uint64{}}
	t.Cleanup(m.index.releaseMemory)
	m.index.finishBuild()
	return m
}

// getModelHash returns hashes with distinct fingerprints.
func getModelHash(key int) uint64 { return uint64(key) * 0x13c6ef3 << slotFingerprintShift }

// writeKeys writes the keys in [start, end) with the given flags, each to a page of its own.
func (m *indexModel) writeKeys(start, end int, flags uint64, isDeletion bool) {
	var u indexUpdates
	for key := start; key < end; key++ {
		slot, _ := encodeSlotPages(pageRange{fileID(key >> slotPageBits), key % (1 << slotPageBits), 1})
		if m.slots[getModelHash(key)] = slot | flags; isDeletion {
			delete(m.slots, getModelHash(key))
		}
		u.updates = append(u.updates, indexUpdate{getModelHash(key), m.slots[getModelHash(key)]})
	}
	m.index.applyWrites(&u, causeFlush, &rowFiles{})
}

func (m *indexModel) refreshIndex(writeBehindScan func()) {
	m.index.startRefresh()
	var u indexUpdates
	for hash, slot := range m.slots {
		u.updates = append(u.updates, indexUpdate{hash, slot})
	}
	m.index.applyWrites(&u, causeRefresh, &rowFiles{})
	writeBehindScan()
	m.index.finishRefresh()
}

// checkKeys returns how many keys in [start, end) have their pages in the index, and how many may exist.
func (m *indexModel) checkKeys(start, end int) (locatedCount, passedCount int) {
	for key := start; key < end; key++ {
		pages, mayExist := m.index.findRow(getModelHash(key))
		if slot := m.slots[getModelHash(key)]; slot != 0 && !mayExist || pages.count > 0 && pages != decodeSlotPages(slot) {
			m.Fatalf("key %d with slot %x has pages %v and mayExist %v", key, slot, pages, mayExist)
		}
		if locatedCount += pages.count; mayExist {
			passedCount++
		}
	}
	return locatedCount, passedCount
}

func TestPointIndexBeyondItsBudgetKeepsPreferredRowsAndLosesNoKey(t *testing.T) {
	m := newIndexModel(t)
	m.writeKeys(0, 40_000, 0, false)
	m.writeKeys(40_000, 65_000, slotPreferredBit, false)
	for range 2 {
		m.checkKeys(0, 40_000)
		locatedCount, _ := m.checkKeys(40_000, 65_000)
		require.Equal(t, 25_000, locatedCount)
		_, passedCount := m.checkKeys(1_000_000, 1_100_000)
		require.Less(t, passedCount, 500)
		m.refreshIndex(func() {})
	}
	for round := range 2 * filterSectionCount {
		m.refreshIndex(func() { m.writeKeys(65_000+2000*round, 67_000+2000*round, slotPreferredBit, false) })
		locatedCount, _ := m.checkKeys(0, 100_000)
		require.Greater(t, locatedCount, 26_000)
	}
	require.LessOrEqual(t, m.index.getResidentBytes(), int64(pointTableBytes+9*16<<10))
}

// Many times the capacity of the index is inserted, of which little stays undeleted.
func TestRefreshesRemoveDeletedKeys(t *testing.T) {
	const roundKeyCount, roundCount = 20_000, 5 * filterSectionCount
	m := newIndexModel(t)
	for start := 0; start < roundCount*roundKeyCount; start += roundKeyCount {
		m.writeKeys(start, start+roundKeyCount, 0, false)
		m.writeKeys(start+200, start+roundKeyCount-100, 0, true)
		m.refreshIndex(func() { m.writeKeys(start+100, start+200, 0, true) })
	}
	_, passedCount := m.checkKeys(0, (roundCount-filterSectionCount)*roundKeyCount)
	require.Less(t, passedCount, len(m.slots))
}
