package storage

import (
	"bytes"
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"github.com/forestamp/forestamp/internal/server/storage/background"
	"github.com/forestamp/forestamp/internal/server/storage/cache"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// A range read that passes more than maxUnflushedRangeRows which no flush has yet taken requests a flush.
const maxUnflushedRangeRows = 4096

// readRange merges the unflushed rows with Pebble's. It holds no lock while it
// searches either, so however long it takes, it delays no other request, except through iteratorLimiter.
func (e *engine) readRange(read *state.RangeRead) error {
	upper := e.keys.AppendKey(nil, state.DataSpace, read.Prefix)
	lower := append(bytes.Clone(upper[:schema.DataHeaderBytes]), max(read.Prefix, read.After+"\x00")...)
	before := append(bytes.Clone(upper[:schema.DataHeaderBytes]), read.Before...)
	if upper = schema.GetPrefixEnd(upper); read.Before != "" && bytes.Compare(before, upper) < 0 {
		upper = before
	}
	if read.More = false; bytes.Compare(lower, upper) >= 0 {
		return nil
	}
	// The iterator is opened afterwards, so it has the rows of every flush that the chains lack.
	chains, sealedEnds := e.memory.AcquireChains(schema.GetPartitionHash(state.DataSpace, read.Prefix))
	defer e.memory.ReleaseChains(chains)
	unflushed, unsealedCount := cache.CollectRows(chains, sealedEnds, lower, upper)
	if unsealedCount > maxUnflushedRangeRows {
		e.rangeReadIsSlow.Store(true)
		background.SendSignal(e.flushRequested)
	}
	defer e.rows.ReleasePin(e.rows.PinFiles())
	defer e.database.Iterators.ReleaseMemory(e.database.Iterators.AcquireMemory())
	iterator, err := e.database.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	e.database.RecordRangeRead()
	if merged := e.memory.MergeRows(unflushed, iterator, cache.MergeOptions{Reverse: read.Reverse, KeysOnly: read.KeysOnly}); read.KeysOnly {
		collectKeys(read, merged)
	} else {
		err = e.collectRows(read, merged)
	}
	e.reportSparseRange(iterator, pebble.KeyRange{Start: lower, End: upper}, read, len(unflushed))
	return cmp.Or(err, iterator.Close(), e.disk.GetFailure())
}

// collectKeys reads no row file.
func collectKeys(read *state.RangeRead, merged rows.Sequence) {
	byteCount := 0
	for key := range merged {
		if read.More = len(read.Rows) >= read.MaxRows || byteCount >= read.MaxBytes; read.More {
			return
		}
		row := txn.Row{Key: string(schema.GetEntryKey(key))}
		read.Rows, byteCount = append(read.Rows, row), byteCount+len(row.Key)
	}
}

func (e *engine) collectRows(read *state.RangeRead, merged rows.Sequence) error {
	copier := cache.NewValueCopier(min(read.MaxRows, 16))
	nextKey, err := e.rows.LoadRows(merged, read.MaxRows-len(read.Rows), read.MaxBytes, func(key, stored []byte) (int, error) {
		next, err := decodeRow(key, stored, copier)
		read.Rows = append(read.Rows, next)
		copier.ExpectValues(min(len(read.Rows), read.MaxRows-len(read.Rows)))
		return len(next.Key) + len(next.Value), err
	})
	read.More = nextKey != nil
	return err
}

// decodeRow copies a Pebble key and its inline value.
func decodeRow(key, stored []byte, copier *cache.ValueCopier) (txn.Row, error) {
	version, value, err := schema.DecodeValue(stored)
	return txn.Row{Key: string(schema.GetEntryKey(key)), Value: copier.CopyValue(value), Version: version}, err
}
