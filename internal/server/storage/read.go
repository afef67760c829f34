package storage

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/forestamp/forestamp/internal/server/storage/cache"
	"github.com/forestamp/forestamp/internal/server/storage/index"
	"github.com/forestamp/forestamp/internal/server/storage/pacing"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/state"
)

const (
	// A row of up to maxShortRowBytes is always loaded.
	maxShortRowBytes = 4 * rows.PageBytes
	// rowStartPageCount pages hold the longest key and the version of any row that starts in the first.
	rowStartPageCount = 3
)

// readEntries fills in entries and returns how many of them it read from disk.
func (e *engine) readEntries(entries []state.Entry) (int, error) {
	copier := cache.NewValueCopier(len(entries))
	misses, _ := e.memory.ReadEntries(entries, copier, cache.WorkerLookup)
	return len(misses), cmp.Or(e.readMisses(misses, copier), e.disk.GetFailure())
}

// readMisses reads keys from disk into their entries and the row cache.
func (e *engine) readMisses(misses []cache.Miss, copier *cache.ValueCopier) error {
	if len(misses) == 0 {
		return nil
	}
	defer e.rows.ReleasePin(e.rows.PinFiles())
	results := &missResults{memory: e.memory, copier: copier, rows: diskRowPool.Get().(*cache.DiskRows)}
	defer diskRowPool.Put(results.rows)
	defer e.memory.AdmitRows(results.rows)
	located, ranges := make([]*cache.Miss, 0, len(misses)), make([]rows.PageRange, 0, len(misses))
	var unlocated []*cache.Miss
	for i := range misses {
		miss, pages, mayExist := &misses[i], rows.PageRange{}, true
		if miss.Space == state.DataSpace {
			isIndexed := e.index.IsKeyIndexed(miss.Key, e.keys.ShardCount)
			pages, mayExist = e.index.FindRow(index.ComputeDigest(miss.Key))
			mayExist = mayExist || !isIndexed
		}
		switch {
		case pages.Count > 0:
			located, ranges = append(located, miss), append(ranges, pages)
		case mayExist:
			unlocated = append(unlocated, miss)
		default:
			results.addState(miss, 0, nil)
		}
	}
	unmatched, err := e.readRows(located, ranges, results, func(index int, payload rows.PagePayload) (rows.StoredRow, bool) {
		return e.index.MatchRow(payload, located[index].Key)
	})
	if unlocated = append(unlocated, unmatched...); err != nil || len(unlocated) == 0 {
		return err
	}
	return e.readThroughOrderedIndex(unlocated, results)
}

// readRows reads the row of each of misses from its element of ranges, which it may shorten. It returns the misses
// whose rows findRow has not found, or of which it has read too little. The caller holds a pin.
func (e *engine) readRows(
	misses []*cache.Miss, ranges []rows.PageRange, results *missResults, findRow func(index int, payload rows.PagePayload) (rows.StoredRow, bool),
) (remaining []*cache.Miss, err error) {
	for i := range ranges {
		if mayOmitValue(misses[i]) && !results.readBytes.takeBytes(ranges[i].Count*rows.PageBytes) {
			ranges[i].Count = rowStartPageCount
		}
	}
	var decompressed []byte
	startedAt := time.Now()
	err = e.rows.ReadPages(ranges, func(index int, payload rows.PagePayload) error {
		if index == 0 { // The time until the last row depends on their number.
			e.disk.Pacer.ObserveLatency(pacing.RowRead, time.Since(startedAt))
		}
		r, found := findRow(index, payload)
		switch miss, isValid := misses[index], found && payload.ChecksumError == nil; {
		case isValid && results.omitValue(miss, r):
		case !isValid || r.IsTruncated():
			remaining = append(remaining, miss)
		default:
			stored, err := r.GetDatabaseValue(&decompressed)
			if err != nil {
				return err
			}
			return results.addValue(miss, stored)
		}
		return nil
	})
	return remaining, err
}

// readThroughOrderedIndex reads the keys for which the point index has no answer. The caller holds a pin.
func (e *engine) readThroughOrderedIndex(misses []*cache.Miss, results *missResults) (err error) {
	e.database.RecordPointReads(len(misses))
	e.orderedReadCount.Add(int64(len(misses)))
	if slices.ContainsFunc(misses, func(miss *cache.Miss) bool { return miss.Space == state.DataSpace }) {
		defer e.database.Iterators.ReleaseMemory(e.database.Iterators.AcquireMemory())
	}
	iterator, err := e.database.NewIter(nil)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, iterator.Close()) }()
	var omittable []*cache.Miss
	var ranges []rows.PageRange
	var addresses []rows.Address
	err = e.loadWholeRows(iterator, misses, results, func(miss *cache.Miss, address rows.Address) bool {
		if address.Length == 0 || !mayOmitValue(miss) {
			return false
		}
		omittable, ranges, addresses = append(omittable, miss), append(ranges, address.GetPages()), append(addresses, address)
		return true
	})
	if err != nil || len(omittable) == 0 {
		return err
	}
	misses, err = e.readRows(omittable, ranges, results, func(index int, payload rows.PagePayload) (rows.StoredRow, bool) {
		r, length := rows.DecodeRowStart(payload.Data[min(int(addresses[index].Offset%rows.PayloadBytes), len(payload.Data)):])
		return r, length == int(addresses[index].Length) && string(r.Key) == omittable[index].Key
	})
	if err != nil {
		return err
	}
	return e.loadWholeRows(iterator, misses, results, func(*cache.Miss, rows.Address) bool { return false }) // It reports a damaged row.
}

// loadWholeRows reads the misses through iterator, except those for which takeMiss returns true.
func (e *engine) loadWholeRows(iterator *pebble.Iterator, misses []*cache.Miss, results *missResults, takeMiss func(*cache.Miss, rows.Address) bool) error {
	var found []*cache.Miss
	_, err := e.rows.LoadRows(func(yield func(key, stored []byte) bool) {
		var key []byte
		for _, miss := range misses {
			if key = e.keys.AppendKey(key[:0], miss.Space, miss.Key); !e.database.SeekKey(iterator, key) {
				if iterator.Error() != nil {
					return
				}
				results.addState(miss, 0, nil)
			} else if !rows.YieldIteratorRow(iterator, func(key, stored []byte) bool {
				if address, err := rows.DecodeAddress(stored); err == nil && takeMiss(miss, address) {
					return true
				}
				found = append(found, miss)
				return yield(key, stored)
			}) {
				return
			}
		}
	}, math.MaxInt, math.MaxInt, func(_, stored []byte) (int, error) {
		miss := found[0]
		found = found[1:]
		return 0, results.addValue(miss, stored)
	})
	return cmp.Or(err, iterator.Error())
}

var diskRowPool = sync.Pool{New: func() any { return new(cache.DiskRows) }}

// missResults passes what the disk holds to the entries of misses and to the row cache.
type missResults struct {
	memory *cache.Store
	copier *cache.ValueCopier
	rows   *cache.DiskRows
	// Of the rows whose values may be omitted.
	readBytes, decodedBytes optionalBudget
}

// mayOmitValue reports whether miss is that of a prefetch, or of an entry that accepts the length of its value.
func mayOmitValue(miss *cache.Miss) bool { return miss.Entry == nil || miss.Entry.MayOmit }

// optionalBudget counts the bytes of the long rows that one batch has loaded although it could have omitted their values.
// A request that needs only versions is charged for no value, so its cost must not depend on their sizes.
type optionalBudget int

// takeBytes reports whether a row of byteCount may be loaded, and counts it.
func (b *optionalBudget) takeBytes(byteCount int) bool {
	if byteCount <= maxShortRowBytes {
		return true
	}
	if *b >= state.MaxOptionalBytes {
		return false
	}
	*b += optionalBudget(byteCount)
	return true
}

// omitValue reports whether it has completed miss with the version of row and the length of its value.
func (r *missResults) omitValue(miss *cache.Miss, row rows.StoredRow) bool {
	if !mayOmitValue(miss) {
		return false
	}
	version, valueBytes := row.DecodeVersion()
	if version == 0 || !row.IsTruncated() && r.decodedBytes.takeBytes(valueBytes) {
		return false
	}
	if entry := miss.Entry; entry != nil {
		entry.Version, entry.Value, entry.OmittedBytes = version, nil, int32(valueBytes)
	}
	return true
}

// addValue takes an inline Pebble value.
func (r *missResults) addValue(miss *cache.Miss, stored []byte) error {
	version, value, err := schema.DecodeValue(stored)
	if err == nil {
		r.addState(miss, version, value)
	}
	return err
}

func (r *missResults) addState(miss *cache.Miss, version uint64, value []byte) {
	if miss.Entry != nil {
		r.copier.SetValue(miss.Entry, version, value)
	}
	r.memory.AddDiskRow(r.rows, miss, version, value)
}
