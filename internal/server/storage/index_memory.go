package storage

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/sync/semaphore"
)

// An iterator holds the top-level index of one table per level and sublevel, even after the block cache
// has evicted it. That is about 1 KiB with short keys, and megabytes with long keys that have a common prefix.

const indexMeasurementInterval = 500 * time.Millisecond

// iteratorLimiter bounds the top-level indexes that concurrent reads hold. It always admits two reads.
type iteratorLimiter struct {
	memory           *semaphore.Weighted
	maxBytes         int64
	bytesPerIterator atomic.Int64
}

func newIteratorLimiter(maxBytes int64) *iteratorLimiter {
	return &iteratorLimiter{memory: semaphore.NewWeighted(maxBytes), maxBytes: maxBytes}
}

// acquireMemory waits until an iterator over DataSpace may be opened, and returns the argument of releaseMemory.
func (l *iteratorLimiter) acquireMemory() int64 {
	byteCount := min(l.bytesPerIterator.Load(), l.maxBytes/2)
	_ = l.memory.Acquire(context.Background(), byteCount) // Only the context can fail it.
	return byteCount
}

func (l *iteratorLimiter) releaseMemory(byteCount int64) { l.memory.Release(byteCount) }

func (e *engine) runIndexMonitor(ctx context.Context) {
	var sizes topLevelSizes
	for isRunning := true; isRunning; isRunning = waitUnlessStopping(indexMeasurementInterval, e.stopping) {
		// After an error the last measurement stays. A read of the same table reports the error.
		if byteCount, err := sizes.measureIteratorBytes(ctx, e.database); err == nil {
			e.iterators.bytesPerIterator.Store(byteCount)
		}
	}
}

// topLevelSizes caches the size of the top-level index of each table of DataSpace, by file number: a virtual table does not report it.
type topLevelSizes map[uint64]int64

// measureIteratorBytes updates s, and returns an upper bound of the top-level indexes that one iterator holds.
func (s *topLevelSizes) measureIteratorBytes(ctx context.Context, database *pebble.DB) (byteCount int64, _ error) {
	levels, err := database.SSTables(pebble.WithKeyRangeFilter(dataKeys.Start, dataKeys.End))
	if err != nil {
		return 0, err
	}
	sizes := topLevelSizes{}
	for level, tables := range levels {
		var maxBytes int64
		for _, table := range tables {
			if size, isCached := (*s)[uint64(table.BackingSSTNum)]; isCached {
				sizes[uint64(table.BackingSSTNum)] = size
			} else if err := cmp.Or(sizes.loadTable(database, table), ctx.Err()); err != nil {
				return 0, err
			}
			maxBytes = max(maxBytes, sizes[uint64(table.BackingSSTNum)])
		}
		if level == 0 {
			maxBytes *= int64(database.Metrics().Levels[0].Sublevels)
		}
		byteCount += maxBytes
	}
	*s = sizes
	return byteCount, nil
}

// loadTable adds table, unless it has been deleted, and the other tables that span its first key.
func (s *topLevelSizes) loadTable(database *pebble.DB, table pebble.SSTableInfo) error {
	if _, isLoaded := (*s)[uint64(table.BackingSSTNum)]; isLoaded {
		return nil
	}
	key := table.Smallest.UserKey
	levels, err := database.SSTables(pebble.WithProperties(), pebble.WithKeyRangeFilter(key, append(slices.Clip(key), 0)))
	for _, loaded := range slices.Concat(levels...) {
		(*s)[uint64(loaded.BackingSSTNum)] = int64(loaded.Properties.TopLevelIndexSize)
	}
	return err
}

// trackTopLevelBytes changes options so that their writer updates the returned estimate of its top-level index.
func trackTopLevelBytes(options *sstable.WriterOptions) *float64 {
	byteCount, comparer, appendSeparator := new(float64), *options.Comparer, options.Comparer.Separator
	comparer.Separator = func(buffer, lastKey, nextKey []byte) []byte {
		separator := appendSeparator(buffer, lastKey, nextKey)
		length := float64(len(separator) - len(buffer))
		*byteCount += length * length / indexBlockBytes // The top level repeats one separator of each index block.
		return separator
	}
	options.Comparer = &comparer
	return byteCount
}
