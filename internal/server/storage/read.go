package storage

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"github.com/forestamp/forestamp/internal/state"
)

const (
	// maxValueChunkBytes bounds the memory that one retained value keeps alive.
	maxValueChunkBytes = 32 << 10
	// A chunk has room for chunkBytesPerValue for each value that may follow.
	chunkBytesPerValue = 64
)

// valueCopier copies the values of one batch into shared chunks.
type valueCopier struct {
	chunk          []byte
	remainingCount int // An upper bound of the values still to be copied.
	optionalBytes  int // The part of state.MaxOptionalBytes that is left.
}

func newValueCopier(valueCount int) *valueCopier {
	return &valueCopier{remainingCount: valueCount, optionalBytes: state.MaxOptionalBytes}
}

func (c *valueCopier) copyValue(value []byte) []byte {
	c.remainingCount--
	if c.chunk == nil || len(value) > cap(c.chunk)-len(c.chunk) {
		spareBytes := max(c.remainingCount, 0) * max(chunkBytesPerValue, len(value)/4)
		c.chunk = make([]byte, 0, max(len(value), min(len(value)+spareBytes, maxValueChunkBytes)))
	}
	start := len(c.chunk)
	c.chunk = append(c.chunk, value...)
	return c.chunk[start:len(c.chunk):len(c.chunk)]
}

// setValue gives entry a copy of value, or only its length.
func (c *valueCopier) setValue(entry *state.Entry, version uint64, value []byte) {
	entry.Version, entry.Value, entry.OmittedBytes = version, nil, 0
	switch {
	case version == 0:
		c.remainingCount--
	case entry.MayOmit && len(value) > c.optionalBytes:
		entry.OmittedBytes = int32(len(value))
	default:
		if entry.Value = c.copyValue(value); entry.MayOmit {
			c.optionalBytes -= len(value)
		}
	}
}

// readEntries fills in entries and returns how many of them it read from Pebble.
func (e *engine) readEntries(entries []state.Entry) (int, error) {
	copier := newValueCopier(len(entries))
	misses, _ := e.memory.readEntries(entries, copier, workerLookup)
	return len(misses), e.readMisses(misses, copier)
}

// readMisses reads keys from Pebble into their entries and the row cache.
func (e *engine) readMisses(misses []cacheMiss, copier *valueCopier) error {
	if len(misses) == 0 {
		return nil
	}
	e.pacer.readCost.Add(pointReadCompactionBytes * int64(len(misses)))
	// The bottom level's filters are not used: they would not fit the block cache
	// of a large store, and the key filter has excluded most absent keys.
	iterator, err := e.database.NewIter(nil)
	if err != nil {
		return err
	}
	var key []byte
	for i := range misses {
		miss := &misses[i]
		var version uint64
		var value []byte
		if key = e.keys.appendKey(key[:0], miss.space, miss.key); iterator.SeekPrefixGE(key) {
			version, value, err = readIteratorValue(iterator)
		}
		if err = cmp.Or(err, iterator.Error()); err != nil {
			break
		}
		if miss.entry != nil {
			copier.setValue(miss.entry, version, value)
		}
		if miss.space == state.DataSpace {
			e.memory.admitRow(miss, version, value)
		}
	}
	return cmp.Or(err, iterator.Close())
}

// readIteratorValue returns the version and the value, not a copy, at the iterator's position.
func readIteratorValue(iterator *pebble.Iterator) (uint64, []byte, error) {
	stored, err := iterator.ValueAndErr()
	if err != nil {
		return 0, nil, err
	}
	return decodeValue(stored)
}
