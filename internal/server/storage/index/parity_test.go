package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/offheap"
)

// takeFailure requires that a failure was reported since the last call.
func (m *indexModel) takeFailure() {
	m.Helper()
	require.ErrorIs(m, m.failure, offheap.ErrCorruption)
	m.failure = nil
}

func TestFlippedBitOfASlotIsReportedOrChangesNoLookup(t *testing.T) {
	const keyCount = 400
	m := newIndexModel(t)
	m.writeKeys(0, keyCount, 0, false)
	table := &m.index.tables[0]
	for position := 0; position < table.touchedCount; position += 7 {
		for bit := range wordBits {
			*table.getSlot(position) ^= 1 << bit
			for key := range keyCount {
				if pages, _ := m.index.FindRow(getModelHash(key)); pages != decodeSlotPages(m.slots[getModelHash(key)]) {
					m.takeFailure()
				}
			}
			*table.getSlot(position) ^= 1 << bit
			m.failure = nil
		}
	}
}

func TestNoOperationHidesAFlippedBitOfASlot(t *testing.T) {
	for name, operation := range map[string]func(m *indexModel){
		"insertions": func(m *indexModel) {
			m.writeKeys(100, 400, 0, false)
			m.index.FindRow(getModelHash(50))
		},
		"growth":     func(m *indexModel) { m.index.rebuildTable(0, 2*minHomeCount, func(uint64) bool { return true }) },
		"checkpoint": func(m *indexModel) { m.index.AppendPart(nil, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			m := newIndexModel(t)
			m.writeKeys(0, 100, 0, false)
			table := &m.index.tables[0]
			position, _ := table.findSlot(m.index.getKey(getModelHash(50)).getFingerprint())
			*table.getSlot(position) ^= 1
			operation(m)
			m.takeFailure()
		})
	}
}

func TestFlippedBitOfABloomFilterLosesNoKey(t *testing.T) {
	const keyCount, filterBytes = 100, 4*offheap.CacheLineBytes + offheap.WordBytes
	filter, loaded := newBloomFilter(filterBytes), newBloomFilter(filterBytes)
	defer filter.memory.UnmapPages()
	defer loaded.memory.UnmapPages()
	for bit := range 4 * filterBlockWordCount * wordBits {
		clear(filter.memory)
		clear(loaded.memory)
		for key := range indexKey(keyCount) {
			if filter.addKey(key); key == keyCount/2 {
				filter.words[bit/wordBits] ^= 1 << (bit % wordBits)
			}
		}
		loaded.loadWords(filter.appendWords(nil, 0, len(filter.words)), 0, len(filter.words))
		for key := range indexKey(keyCount) {
			if !filter.mayContain(key) || !loaded.mayContain(key) {
				t.Fatalf("key %d is lost after a flip of bit %d", key, bit)
			}
		}
		for blockIndex := range uint(4) {
			require.Equal(t, int(blockIndex) == bit/(filterBlockWordCount*wordBits), filter.failsParity(blockIndex))
			require.False(t, loaded.failsParity(blockIndex))
		}
	}
}
