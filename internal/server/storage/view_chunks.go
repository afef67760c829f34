package storage

import (
	"bytes"
	"cmp"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/frame"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
)

// readChunk appends the view's first rows in keys to chunk, as length-prefixed Pebble
// keys and inline values, until it holds maxBytes. It skips expired results, and returns the first key that it
// omits, or nil. The view's job must be done. Close may run concurrently.
func (v *View) readChunk(chunk []byte, keys schema.KeyRange, maxBytes int) (_, nextKey []byte, err error) {
	err = v.store.useSameEngine(v.engine, func() error {
		iterator, err := v.openIterator(keys)
		if err != nil {
			return err
		}
		defer v.engine.rows.ReleasePin(v.pin)
		nextKey, err = v.engine.rows.LoadRows(rows.GetIteratorRows(iterator), math.MaxInt, maxBytes-len(chunk), func(key, value []byte) (int, error) {
			if v.isExpiredResult(key) {
				return 0, nil
			}
			start := len(chunk)
			chunk = frame.AppendLengthPrefixed(frame.AppendLengthPrefixed(chunk, key), value)
			return len(chunk) - start, nil
		})
		return v.engine.disk.RecordFailure(cmp.Or(err, iterator.Close()))
	})
	return chunk, nextKey, err
}

// isExpiredResult takes a Pebble key.
func (v *View) isExpiredResult(key []byte) bool {
	return key[0] == schema.ResultPrefix && bytes.Compare(schema.GetEntryKey(key), v.job.metadata.ResultsExpireBefore) < 0
}

// openIterator retains the view's pin, which the caller releases.
func (v *View) openIterator(keys schema.KeyRange) (*pebble.Iterator, error) {
	v.engine.viewMutex.Lock()
	defer v.engine.viewMutex.Unlock()
	if v.closed {
		return nil, disk.ErrClosed
	}
	iterator, err := v.newIterator(&pebble.IterOptions{LowerBound: keys.Start, UpperBound: keys.End})
	if err == nil {
		v.engine.rows.RetainPin(v.pin)
	}
	return iterator, err
}
