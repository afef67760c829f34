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
// searches either, so however long it takes, it delays no other request.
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
	iterator, err := e.database.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	e.pacer.readCost.Add(rangeReadCompactionBytes)
	err = e.mergeRows(read, unflushed, iterator)
	e.reportSparseRange(iterator, pebble.KeyRange{Start: lower, End: upper}, len(read.Rows), len(unflushed))
	return cmp.Or(err, iterator.Close())
}

func (e *engine) mergeRows(read *state.RangeRead, unflushed []row, iterator *pebble.Iterator) (err error) {
	copier, byteCount := newValueCopier(min(read.MaxRows, 16)), 0
	for valid := iterator.First(); valid || len(unflushed) > 0; {
		order := -1
		if len(unflushed) == 0 {
			order = 1
		} else if valid {
			order = bytes.Compare(unflushed[0].getDatabaseKey(), iterator.Key())
		}
		var next txn.Row
		if order <= 0 {
			next = e.memory.copyRow(unflushed[0], copier)
			unflushed = unflushed[1:]
		} else if next.Version, next.Value, err = readIteratorValue(iterator); err != nil {
			return err
		} else {
			next.Key, next.Value = string(getEntryKey(iterator.Key())), copier.copyValue(next.Value)
		}
		if next.Version != 0 {
			if read.More = len(read.Rows) >= read.MaxRows || byteCount >= read.MaxBytes; read.More {
				break
			}
			read.Rows, byteCount = append(read.Rows, next), byteCount+len(next.Key)+len(next.Value)
			copier.remainingCount = max(copier.remainingCount, min(len(read.Rows), read.MaxRows-len(read.Rows)))
		}
		if order >= 0 {
			valid = iterator.Next()
		}
	}
	return nil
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

// copyRow returns the zero Row for a deletion.
func (m *memoryStore) copyRow(r row, copier *valueCopier) txn.Row {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	version, value := r.getValue()
	if version == 0 {
		return txn.Row{}
	}
	return txn.Row{Key: string(getEntryKey(r.getDatabaseKey())), Value: copier.copyValue(value), Version: version}
}
