package storage

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// A batch omits the values that it may once it has copied maxOptionalBytes of them.
const maxOptionalBytes = 1 << 20

// maxValueChunkBytes bounds the memory that one retained value keeps alive.
const maxValueChunkBytes = 32 << 10

// valueCopier copies the values of one batch into shared chunks.
type valueCopier struct {
	chunk          []byte
	remainingCount int // An upper bound of the values still to be copied.
	optionalBytes  int // The part of maxOptionalBytes that is left.
}

func newValueCopier(valueCount int) *valueCopier {
	return &valueCopier{remainingCount: valueCount, optionalBytes: maxOptionalBytes}
}

func (c *valueCopier) copyValue(value []byte) []byte {
	if c.chunk == nil || len(value) > cap(c.chunk)-len(c.chunk) {
		c.chunk = make([]byte, 0, max(len(value), min(c.remainingCount*len(value), maxValueChunkBytes)))
	}
	c.remainingCount--
	start := len(c.chunk)
	c.chunk = append(c.chunk, value...)
	return c.chunk[start:len(c.chunk):len(c.chunk)]
}

// setValue gives entry a copy of value, or only its length.
func (c *valueCopier) setValue(entry *state.Entry, version uint64, value []byte) {
	entry.Version = version
	if entry.MayOmit {
		if len(value) > c.optionalBytes {
			entry.OmittedBytes = int32(len(value))
			return
		}
		c.optionalBytes -= len(value)
	}
	entry.Value = c.copyValue(value)
}

// readEntries fills in entries and returns how many of them it read from Pebble.
func (e *engine) readEntries(entries []state.Entry) (int, error) {
	copier := newValueCopier(len(entries))
	missed, rotationCount := e.rows.readEntries(entries, copier)
	return e.readMissed(missed, rotationCount, copier)
}

// prefetchKeys caches the DataSpace keys and returns how many of them it read from Pebble.
func (e *engine) prefetchKeys(keys []string) (int, error) {
	missed, rotationCount := e.rows.findMissing(keys)
	return e.readMissed(missed, rotationCount, newValueCopier(len(missed)))
}

func (e *engine) readMissed(missed []*state.Entry, rotationCount uint64, copier *valueCopier) (int, error) {
	if len(missed) == 0 {
		return 0, nil
	}
	iterator, err := e.database.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return 0, err
	}
	var key []byte
	for _, entry := range missed {
		key = e.keys.appendKey(key[:0], entry.Space, entry.Key)
		if iterator.SeekPrefixGE(key) {
			var version uint64
			var value []byte
			version, value, err = readIteratorValue(iterator)
			copier.setValue(entry, version, value)
		} else {
			err = iterator.Error()
		}
		if err != nil {
			break
		}
	}
	if err := cmp.Or(err, iterator.Close()); err != nil {
		return 0, err
	}
	e.rows.admitEntries(missed, rotationCount)
	return len(missed), nil
}

// readIteratorValue returns the version and the value, not a copy, at the iterator's position.
func readIteratorValue(iterator *pebble.Iterator) (uint64, []byte, error) {
	stored, err := iterator.ValueAndErr()
	if err != nil {
		return 0, nil, err
	}
	return decodeValue(stored)
}

// readRange merges the unflushed rows with Pebble's.
func (e *engine) readRange(read *state.RangeRead) (err error) {
	unflushed, iterator, err := e.startRangeRead(read)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	read.More = false
	byteCount := 0
	for valid := iterator.First(); valid || len(unflushed) > 0; {
		var next txn.Row
		if len(unflushed) > 0 && (!valid || unflushed[0].Key <= string(getEntryKey(iterator.Key()))) {
			next, unflushed = unflushed[0], unflushed[1:]
		} else if next.Version, next.Value, err = readIteratorValue(iterator); err != nil {
			return err
		} else {
			next.Key, next.Value = string(getEntryKey(iterator.Key())), bytes.Clone(next.Value)
		}
		if valid && next.Key == string(getEntryKey(iterator.Key())) {
			valid = iterator.Next()
		}
		if next.Version == 0 {
			continue
		}
		if read.More = isRangeFull(read, len(read.Rows), byteCount); read.More {
			break
		}
		read.Rows = append(read.Rows, next)
		byteCount += len(next.Key) + len(next.Value)
	}
	return nil
}

func isRangeFull(read *state.RangeRead, rowCount, byteCount int) bool {
	return rowCount >= read.MaxRows || byteCount >= read.MaxBytes
}

// startRangeRead copies the unflushed rows that can affect the result and opens
// an iterator. Both happen under one lock, so no flush falls between them.
func (e *engine) startRangeRead(read *state.RangeRead) ([]txn.Row, *pebble.Iterator, error) {
	e.rows.mutex.RLock()
	defer e.rows.mutex.RUnlock()
	var unflushed []txn.Row
	rowCount, byteCount := 0, 0
	for _, r := range e.rows.collectUnflushed(read) {
		unflushed = append(unflushed, txn.Row{Key: string(r.getKey()), Value: bytes.Clone(r.getValue()), Version: r.getVersion()})
		if r.getVersion() == 0 {
			continue
		}
		if isRangeFull(read, rowCount, byteCount) {
			break
		}
		rowCount, byteCount = rowCount+1, byteCount+len(r.getKey())+len(r.getValue())
	}
	upper := e.keys.appendKey(nil, state.DataSpace, read.Prefix)
	lower := append(bytes.Clone(upper[:dataHeaderBytes]), max(read.Prefix, read.After+"\x00")...)
	upper = getPrefixEnd(upper)
	if bytes.Compare(lower, upper) > 0 {
		lower = upper
	}
	iterator, err := e.database.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	return unflushed, iterator, err
}
