package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/rows"
)

// indexModel is a point index of one table, and the slots that it should have.
type indexModel struct {
	*testing.T
	index   *Index
	slots   map[Digest]uint64 // By digest.
	failure error
}

func newIndexModel(t *testing.T) *indexModel {
	m := &indexModel{T: t, slots: map[Digest]uint64{}}
	m.index = New(pointTableBytes, 9*16<<10, 0, func(err error) { m.failure = err })
	t.Cleanup(m.index.ReleaseMemory)
	t.Cleanup(func() { require.NoError(t, m.failure) })
	m.index.multiplier = 1
	m.index.FinishBuild()
	return m
}

// getModelHash returns hashes with distinct fingerprints.
func getModelHash(key int) Digest { return Digest(key) * 0x13c6ef3 << slotFingerprintShift }

// writeKeys writes the keys in [start, end) with the given flags, each to a page of its own.
func (m *indexModel) writeKeys(start, end int, flags uint64, isDeletion bool) {
	var u Updates
	for key := start; key < end; key++ {
		slot, _ := encodeSlotPages(rows.PageRange{File: rows.FileID(key >> slotPageBits), First: key % (1 << slotPageBits), Count: 1})
		if m.slots[getModelHash(key)] = slot | flags; isDeletion {
			delete(m.slots, getModelHash(key))
		}
		u.updates = append(u.updates, indexUpdate{getModelHash(key), m.slots[getModelHash(key)]})
	}
	m.index.ApplyWrites(&u, CauseFlush, &rows.Files{})
}

func (m *indexModel) refreshIndex(writeBehindScan func()) {
	m.index.StartRefresh()
	var u Updates
	for hash, slot := range m.slots {
		u.updates = append(u.updates, indexUpdate{hash, slot})
	}
	m.index.ApplyWrites(&u, CauseRefresh, &rows.Files{})
	writeBehindScan()
	m.index.FinishRefresh()
}

// checkKeys returns how many keys in [start, end) have their pages in the index, and how many may exist.
func (m *indexModel) checkKeys(start, end int) (locatedCount, passedCount int) {
	for key := start; key < end; key++ {
		pages, mayExist := m.index.FindRow(getModelHash(key))
		if slot := m.slots[getModelHash(key)]; slot != 0 && !mayExist || pages.Count > 0 && pages != decodeSlotPages(slot) {
			m.Fatalf("key %d with slot %x has pages %v and mayExist %v", key, slot, pages, mayExist)
		}
		if locatedCount += pages.Count; mayExist {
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
	require.LessOrEqual(t, m.index.GetResidentBytes(), int64(pointTableBytes+9*16<<10))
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

func TestErasureRefreshesLeaveNoBitOfDeletedKeys(t *testing.T) {
	const keyCount = 60_000
	m := newIndexModel(t)
	m.writeKeys(0, keyCount, 0, false)
	m.writeKeys(0, keyCount, 0, true)
	for range m.index.GetErasureRefreshCount() {
		m.refreshIndex(func() {})
	}
	_, passedCount := m.checkKeys(0, keyCount)
	require.Zero(t, passedCount)
}

func TestRowThatAScanFindsBeforeItsWriteIsAppliedIsNoGarbage(t *testing.T) {
	x := newIndexModel(t).index
	scanned := rows.PageRange{File: 1, First: 2, Count: 2}
	applyRow := func(pages rows.PageRange, cause UpdateCause) rows.PageRange {
		slot, _ := encodeSlotPages(pages)
		replaced, _ := x.applyUpdate(indexUpdate{getModelHash(1), slot}, cause)
		return replaced
	}
	applyRow(scanned, CauseRefresh)
	require.Zero(t, applyRow(scanned, CauseFlush))
	require.Equal(t, scanned, applyRow(rows.PageRange{File: 1, First: 4, Count: 2}, CauseFlush))
}
