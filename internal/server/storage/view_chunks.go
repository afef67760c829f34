package storage

import (
	"cmp"
	"math"

	"github.com/cockroachdb/pebble/v2"
)

// readChunk appends the view's first rows in keys to chunk, as length-prefixed Pebble
// keys and inline values, until it holds maxBytes. It returns the first key that it
// omits, or nil. The view's job must be done. Close may run concurrently.
func (v *View) readChunk(chunk []byte, keys keyRange, maxBytes int) (_, nextKey []byte, err error) {
	err = v.store.useSameEngine(v.engine, func() error {
		iterator, err := v.openIterator(keys)
		if err != nil {
			return err
		}
		defer v.engine.rows.releasePin(v.pin)
		nextKey, err = v.engine.rows.loadRows(getIteratorRows(iterator), math.MaxInt, maxBytes-len(chunk), func(key, value []byte) (int, error) {
			start := len(chunk)
			chunk = appendLengthPrefixed(appendLengthPrefixed(chunk, key), value)
			return len(chunk) - start, nil
		})
		return v.engine.disk.recordFailure(cmp.Or(err, iterator.Close()))
	})
	return chunk, nextKey, err
}

// openIterator retains the view's pin, which the caller releases.
func (v *View) openIterator(keys keyRange) (*pebble.Iterator, error) {
	v.engine.viewMutex.Lock()
	defer v.engine.viewMutex.Unlock()
	if v.closed {
		return nil, errClosed
	}
	iterator, err := v.snapshot.NewIter(&pebble.IterOptions{LowerBound: keys.Start, UpperBound: keys.End})
	if err == nil {
		v.engine.rows.retainPin(v.pin)
	}
	return iterator, err
}

// visitChunkRows decodes a chunk of readChunk.
func visitChunkRows(chunk []byte, visit func(key, value []byte) error) error {
	for len(chunk) > 0 {
		key, rest, _ := cutLengthPrefixed(chunk)
		value, rest, ok := cutLengthPrefixed(rest)
		if !ok {
			return errSnapshotRows
		}
		if err := visit(key, value); err != nil {
			return err
		}
		chunk = rest
	}
	return nil
}
