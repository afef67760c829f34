package storage

import (
	"bytes"
	"cmp"

	"github.com/cockroachdb/pebble/v2"
)

// readChunk appends the view's first rows in keys to chunk, as length-prefixed Pebble
// keys and values, until it holds maxBytes. It returns the first key that it
// omits, or nil. The view's job must be done. Close may run concurrently.
func (v *View) readChunk(chunk []byte, keys keyRange, maxBytes int) (_, nextKey []byte, err error) {
	err = v.store.useSameEngine(v.engine, func() error {
		iterator, err := v.openIterator(keys)
		if err != nil {
			return err
		}
		for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
			if len(chunk) >= maxBytes {
				nextKey = bytes.Clone(iterator.Key())
				break
			}
			var value []byte
			value, err = iterator.ValueAndErr()
			chunk = appendLengthPrefixed(appendLengthPrefixed(chunk, iterator.Key()), value)
		}
		return v.engine.disk.recordFailure(cmp.Or(err, iterator.Close()))
	})
	return chunk, nextKey, err
}

func (v *View) openIterator(keys keyRange) (*pebble.Iterator, error) {
	v.engine.viewMutex.Lock()
	defer v.engine.viewMutex.Unlock()
	if v.closed {
		return nil, errClosed
	}
	return v.snapshot.NewIter(&pebble.IterOptions{LowerBound: keys.Start, UpperBound: keys.End})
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
