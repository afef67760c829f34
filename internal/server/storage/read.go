package storage

import (
	"cmp"
	"math"
	"slices"
	"sync"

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

// readEntries fills in entries and returns how many of them it read from disk.
func (e *engine) readEntries(entries []state.Entry) (int, error) {
	copier := newValueCopier(len(entries))
	misses, _ := e.memory.readEntries(entries, copier, workerLookup)
	return len(misses), e.readMisses(misses, copier)
}

// readMisses reads keys from disk into their entries and the row cache.
func (e *engine) readMisses(misses []cacheMiss, copier *valueCopier) error {
	if len(misses) == 0 {
		return nil
	}
	defer e.rows.releasePin(e.rows.pinFiles())
	results := &missResults{e.memory, copier, diskRowPool.Get().(*diskRows)}
	defer diskRowPool.Put(results.rows)
	defer e.memory.admitRows(results.rows)
	located, ranges := make([]*cacheMiss, 0, len(misses)), make([]pageRange, 0, len(misses))
	var unlocated []*cacheMiss
	for i := range misses {
		miss, pages, mayExist := &misses[i], pageRange{}, true
		if miss.space == state.DataSpace {
			isIndexed := e.isIndexed(miss.key)
			pages, mayExist = e.memory.index.findRow(hashKey(miss.key))
			mayExist = mayExist || !isIndexed
		}
		switch {
		case pages.count > 0:
			located, ranges = append(located, miss), append(ranges, pages)
		case mayExist:
			unlocated = append(unlocated, miss)
		default:
			results.addState(miss, 0, nil)
		}
	}
	var decompressed []byte
	err := e.rows.readPages(ranges, func(index int, payload pagePayload) error {
		r, found := e.memory.index.matchRow(payload, located[index].key)
		if !found || payload.checksumError != nil {
			unlocated = append(unlocated, located[index])
			return nil
		}
		stored, err := r.getDatabaseValue(&decompressed)
		if err != nil {
			return err
		}
		return results.addValue(located[index], stored)
	})
	if err != nil || len(unlocated) == 0 {
		return err
	}
	return e.readThroughOrderedIndex(unlocated, results)
}

// readThroughOrderedIndex reads the keys for which the point index has no answer. The caller holds a pin.
func (e *engine) readThroughOrderedIndex(misses []*cacheMiss, results *missResults) error {
	e.pacer.readCost.Add(pointReadCompactionBytes * int64(len(misses)))
	e.orderedReadCount.Add(int64(len(misses)))
	if slices.ContainsFunc(misses, func(miss *cacheMiss) bool { return miss.space == state.DataSpace }) {
		defer e.iterators.releaseMemory(e.iterators.acquireMemory())
	}
	// The bottom level's filters are not used: they would not fit the block cache
	// of a large store, and the point index has excluded most absent keys.
	iterator, err := e.database.NewIter(nil)
	if err != nil {
		return err
	}
	var found []*cacheMiss
	_, err = e.rows.loadRows(func(yield func(key, stored []byte) bool) {
		var key []byte
		for _, miss := range misses {
			if key = e.keys.appendKey(key[:0], miss.space, miss.key); iterator.SeekPrefixGE(key) {
				if found = append(found, miss); !yieldIteratorRow(iterator, yield) {
					return
				}
			} else if iterator.Error() != nil {
				return
			} else {
				results.addState(miss, 0, nil)
			}
		}
	}, math.MaxInt, math.MaxInt, func(_, stored []byte) (int, error) {
		miss := found[0]
		found = found[1:]
		return 0, results.addValue(miss, stored)
	})
	return cmp.Or(err, iterator.Close())
}

var diskRowPool = sync.Pool{New: func() any { return new(diskRows) }}

// missResults passes what the disk holds to the entries of misses and to the row cache.
type missResults struct {
	memory *memoryStore
	copier *valueCopier
	rows   *diskRows
}

// addValue takes an inline Pebble value.
func (r *missResults) addValue(miss *cacheMiss, stored []byte) error {
	version, value, err := decodeValue(stored)
	if err == nil {
		r.addState(miss, version, value)
	}
	return err
}

func (r *missResults) addState(miss *cacheMiss, version uint64, value []byte) {
	if miss.entry != nil {
		r.copier.setValue(miss.entry, version, value)
	}
	r.memory.addDiskRow(r.rows, miss, version, value)
}

// readIteratorValue returns the version and the inline value, not a copy, at the iterator's position.
func readIteratorValue(iterator *pebble.Iterator) (uint64, []byte, error) {
	stored, err := iterator.ValueAndErr()
	if err != nil {
		return 0, nil, err
	}
	return decodeValue(stored)
}
