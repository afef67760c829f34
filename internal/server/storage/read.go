package storage

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/server/storage/cache"
	"github.com/forestamp/forestamp/internal/server/storage/index"
	"github.com/forestamp/forestamp/internal/server/storage/pacing"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/state"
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
	results := &missResults{e.memory, copier, diskRowPool.Get().(*cache.DiskRows)}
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
	var decompressed []byte
	startedAt := time.Now()
	err := e.rows.ReadPages(ranges, func(index int, payload rows.PagePayload) error {
		if index == 0 { // The time until the last row depends on their number.
			e.disk.Pacer.ObserveLatency(pacing.RowRead, time.Since(startedAt))
		}
		r, found := e.index.MatchRow(payload, located[index].Key)
		if !found || payload.ChecksumError != nil {
			unlocated = append(unlocated, located[index])
			return nil
		}
		stored, err := r.GetDatabaseValue(&decompressed)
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
func (e *engine) readThroughOrderedIndex(misses []*cache.Miss, results *missResults) error {
	e.database.RecordPointReads(len(misses))
	e.orderedReadCount.Add(int64(len(misses)))
	if slices.ContainsFunc(misses, func(miss *cache.Miss) bool { return miss.Space == state.DataSpace }) {
		defer e.database.Iterators.ReleaseMemory(e.database.Iterators.AcquireMemory())
	}
	iterator, err := e.database.NewIter(nil)
	if err != nil {
		return err
	}
	var found []*cache.Miss
	_, err = e.rows.LoadRows(func(yield func(key, stored []byte) bool) {
		var key []byte
		for _, miss := range misses {
			if key = e.keys.AppendKey(key[:0], miss.Space, miss.Key); e.database.SeekKey(iterator, key) {
				if found = append(found, miss); !rows.YieldIteratorRow(iterator, yield) {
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

var diskRowPool = sync.Pool{New: func() any { return new(cache.DiskRows) }}

// missResults passes what the disk holds to the entries of misses and to the row cache.
type missResults struct {
	memory *cache.Store
	copier *cache.ValueCopier
	rows   *cache.DiskRows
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
