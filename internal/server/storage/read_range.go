package storage

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// A range read that passes more than maxUnflushedRangeRows which no flush has yet taken requests a flush.
const maxUnflushedRangeRows = 4096

// readRange merges the unflushed rows with Pebble's. It holds no lock while it
// searches either, so however long it takes, it delays no other request, except through iteratorLimiter.
func (e *engine) readRange(read *state.RangeRead) error {
	upper := e.keys.appendKey(nil, state.DataSpace, read.Prefix)
	lower := append(bytes.Clone(upper[:dataHeaderBytes]), max(read.Prefix, read.After+"\x00")...)
	if upper, read.More = getPrefixEnd(upper), false; bytes.Compare(lower, upper) >= 0 {
		return nil
	}
	// The iterator is opened afterwards, so it has the rows of every flush that the chains lack.
	chains, sealedEnds := e.memory.acquireChains(getPartitionHash(state.DataSpace, read.Prefix))
	defer func() {
		for _, chain := range chains {
			e.memory.releaseTable(chain.table)
		}
	}()
	unflushed, unsealedCount := collectRows(chains, sealedEnds, lower, upper)
	if unsealedCount > maxUnflushedRangeRows {
		e.rangeReadIsSlow.Store(true)
		sendSignal(e.flushRequested)
	}
	defer e.rows.releasePin(e.rows.pinFiles())
	defer e.iterators.releaseMemory(e.iterators.acquireMemory())
	iterator, err := e.database.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	e.pacer.readCost.Add(rangeReadCompactionBytes)
	copier := newValueCopier(min(read.MaxRows, 16))
	nextKey, err := e.rows.loadRows(e.memory.mergeRows(unflushed, iterator), read.MaxRows-len(read.Rows), read.MaxBytes, func(key, stored []byte) (int, error) {
		next, err := decodeRow(key, stored, copier)
		read.Rows = append(read.Rows, next)
		copier.remainingCount = max(copier.remainingCount, min(len(read.Rows), read.MaxRows-len(read.Rows)))
		return len(next.Key) + len(next.Value), err
	})
	read.More = nextKey != nil
	e.reportSparseRange(iterator, pebble.KeyRange{Start: lower, End: upper}, len(read.Rows), len(unflushed))
	return cmp.Or(err, iterator.Close())
}

// decodeRow copies a Pebble key and its inline value.
func decodeRow(key, stored []byte, copier *valueCopier) (txn.Row, error) {
	version, value, err := decodeValue(stored)
	return txn.Row{Key: string(getEntryKey(key)), Value: copier.copyValue(value), Version: version}, err
}

// mergeRows yields the existing rows of both sources. A row that is in memory has its value inline.
func (m *memoryStore) mergeRows(unflushed []row, iterator *pebble.Iterator) databaseRows {
	return func(yield func(key, stored []byte) bool) {
		var buffer []byte
		for valid := iterator.First(); valid || len(unflushed) > 0; {
			order := -1
			if len(unflushed) == 0 {
				order = 1
			} else if valid {
				order = bytes.Compare(unflushed[0].getDatabaseKey(), iterator.Key())
			}
			var key []byte
			m.mutex.Lock()
			if order <= 0 {
				key, buffer, unflushed = unflushed[0].getDatabaseKey(), append(buffer[:0], unflushed[0].getDatabaseValue()...), unflushed[1:]
			} else if cached := m.cache.findRowBytes(getEntryKey(iterator.Key())); cached != nil {
				key, buffer = iterator.Key(), appendValue(buffer[:0], cached.getVersion(), cached.getValue())
			}
			m.mutex.Unlock()
			if key == nil && !yieldIteratorRow(iterator, yield) || key != nil && len(buffer) > 0 && !yield(key, buffer) {
				return
			}
			if order >= 0 {
				valid = iterator.Next()
			}
		}
	}
}

// acquireChains returns, for each table, the range from its first unflushed row to
// the head of the partition's scan chain, and the end of its sealed rows. The caller releases the tables.
func (m *memoryStore) acquireChains(partitionHash uint64) (chains []rowRange, sealedEnds []int) {
	chains, sealedEnds = make([]rowRange, 0, rowTableCount), make([]int, 0, rowTableCount)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, table := range m.buffer.tables {
		table.referenceCount++
		chains = append(chains, rowRange{table, table.flushedEnd, int(*table.getChain(partitionHash))})
		sealedEnds = append(sealedEnds, table.sealedEnd)
	}
	return chains, sealedEnds
}

// collectRows returns the newest row of each key in [lower, upper), deletions included,
// in key order, and the number of unsealed rows in the chains.
func collectRows(chains []rowRange, sealedEnds []int, lower, upper []byte) (rows []row, unsealedCount int) {
	// All keys in the range begin with the bytes that the bounds share, so the references skip those.
	sharedBytes := 0
	for sharedBytes < min(len(lower), len(upper)) && lower[sharedBytes] == upper[sharedBytes] {
		sharedBytes++
	}
	var references []rowReference
	for index, chain := range chains {
		for offset := chain.end; offset >= chain.start; offset = chain.table.getRow(offset).getNext() {
			if key := chain.table.getRow(offset).getDatabaseKey(); bytes.Compare(key, lower) >= 0 && bytes.Compare(key, upper) < 0 {
				references = append(references, newRowReference(key[sharedBytes:], newRowLocation(index, offset)))
			}
			if offset >= sealedEnds[index] {
				unsealedCount++
			}
		}
	}
	return slices.AppendSeq(make([]row, 0, len(references)), sortNewestRows(references, chains)), unsealedCount
}
