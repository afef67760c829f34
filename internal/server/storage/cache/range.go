package cache

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
)

// MergeOptions selects the order and the content of merged rows.
type MergeOptions struct {
	Reverse  bool
	KeysOnly bool // The values are not valid.
}

// MergeRows yields the existing rows of both sources. A row that is in memory has its value inline.
func (m *Store) MergeRows(unflushed []row, iterator *pebble.Iterator, options MergeOptions) rows.Sequence {
	return func(yield func(key, stored []byte) bool) {
		var buffer []byte
		seekFirst, seekNext, direction := iterator.First, iterator.Next, 1
		if options.Reverse {
			seekFirst, seekNext, direction = iterator.Last, iterator.Prev, -1
			slices.Reverse(unflushed)
		}
		for valid := seekFirst(); valid || len(unflushed) > 0; {
			order := -1
			if len(unflushed) == 0 {
				order = 1
			} else if valid {
				order = direction * bytes.Compare(unflushed[0].GetDatabaseKey(), iterator.Key())
			}
			var key []byte
			m.mutex.Lock()
			if order <= 0 && !unflushed[0].isValueIntact() {
				m.mutex.Unlock()
				m.buffer.reportFailure(errRowCorrupt)
				return
			}
			if order <= 0 {
				stored := unflushed[0].GetDatabaseValue()
				if options.KeysOnly { // One byte tells it from a deletion.
					stored = stored[:min(len(stored), 1)]
				}
				key, buffer, unflushed = unflushed[0].GetDatabaseKey(), append(buffer[:0], stored...), unflushed[1:]
			} else if options.KeysOnly {
				key, buffer = iterator.Key(), append(buffer[:0], 0)
			} else if cached := m.cache.findRowBytes(schema.GetEntryKey(iterator.Key())); cached != nil {
				key, buffer = iterator.Key(), schema.AppendValue(buffer[:0], cached.getVersion(), cached.getValue())
			}
			m.mutex.Unlock()
			if key == nil && !rows.YieldIteratorRow(iterator, yield) || key != nil && len(buffer) > 0 && !yield(key, buffer) {
				return
			}
			if order >= 0 {
				valid = seekNext()
			}
		}
	}
}

// AcquireChains returns, for each table, the range from its first unflushed row to
// the head of the partition's scan chain, and the end of its sealed rows. The caller calls ReleaseChains.
func (m *Store) AcquireChains(partitionHash uint64) (chains []RowRange, sealedEnds []int) {
	chains, sealedEnds = make([]RowRange, 0, rowTableCount), make([]int, 0, rowTableCount)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, table := range m.buffer.tables {
		table.referenceCount++
		chains = append(chains, RowRange{table, table.flushedEnd, table.getChainHead(partitionHash)})
		sealedEnds = append(sealedEnds, table.sealedEnd)
	}
	return chains, sealedEnds
}

func (m *Store) ReleaseChains(chains []RowRange) {
	for _, chain := range chains {
		m.releaseTable(chain.table)
	}
}

// CollectRows returns the newest row of each key in [lower, upper), deletions included,
// in key order, and the number of unsealed rows in the chains.
func CollectRows(chains []RowRange, sealedEnds []int, lower, upper []byte) (rows []row, unsealedCount int) {
	var sorter keySorter
	for index, chain := range slices.Backward(chains) {
		for offset := chain.end; offset >= chain.start; offset = chain.table.getRow(offset).getNext() {
			r := chain.table.getRow(offset)
			if !chain.table.requireIntact(r.isKeyIntact()) {
				return nil, 0
			}
			if bytes.Compare(r.GetDatabaseKey(), lower) >= 0 && bytes.Compare(r.GetDatabaseKey(), upper) < 0 {
				sorter.rows = append(sorter.rows, r)
			}
			if offset >= sealedEnds[index] {
				unsealedCount++
			}
		}
	}
	slices.Reverse(sorter.rows)
	return sorter.sortNewestRows(), unsealedCount
}
