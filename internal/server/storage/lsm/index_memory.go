package lsm

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/sync/semaphore"

	"github.com/forestamp/forestamp/internal/server/storage/background"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
)

// An iterator holds the top-level index of one table per level and sublevel, even after the block cache
// has evicted it. That is about 1 KiB with short keys, and megabytes with long keys that have a common prefix.

// A measurement lists all tables, so it is followed by indexMeasurementInterval, or by tableMeasurementInterval for each table if that is more.
const (
	indexMeasurementInterval = 500 * time.Millisecond
	tableMeasurementInterval = 500 * time.Microsecond
)

// iteratorLimiter bounds the top-level indexes that concurrent reads hold. It always admits two reads.
type iteratorLimiter struct {
	Memory           *semaphore.Weighted
	MaxBytes         int64
	BytesPerIterator atomic.Int64
}

func newIteratorLimiter(maxBytes int64) *iteratorLimiter {
	return &iteratorLimiter{Memory: semaphore.NewWeighted(maxBytes), MaxBytes: maxBytes}
}

// AcquireMemory waits until an iterator over DataSpace may be opened, and returns the argument of ReleaseMemory.
func (l *iteratorLimiter) AcquireMemory() int64 {
	byteCount := min(l.BytesPerIterator.Load(), l.MaxBytes/2)
	_ = l.Memory.Acquire(context.Background(), byteCount) // Only the context can fail it.
	return byteCount
}

func (l *iteratorLimiter) ReleaseMemory(byteCount int64) { l.Memory.Release(byteCount) }

// topLevelSizes caches the size of the top-level index of each table of DataSpace, by the number of its file.
type topLevelSizes map[uint64]int64

// RunIndexMonitor keeps the size that Iterators charges for an iterator current, and the use of filters by SeekKey.
func (d *Database) RunIndexMonitor(ctx context.Context) {
	var sizes topLevelSizes
	for delay := time.Duration(0); background.WaitUnlessStopping(delay, d.stopping); {
		// After an error the last measurement stays. A read of the same table reports the error.
		if byteCount, err := sizes.measureIteratorBytes(ctx, d); err == nil {
			d.Iterators.BytesPerIterator.Store(byteCount)
		}
		d.updateFilterUse()
		delay = max(indexMeasurementInterval, time.Duration(len(sizes))*tableMeasurementInterval)
	}
}

// measureIteratorBytes updates s, and returns an upper bound of the top-level indexes that one iterator holds.
func (s *topLevelSizes) measureIteratorBytes(ctx context.Context, d *Database) (byteCount int64, err error) {
	levels, err := d.SSTables(pebble.WithKeyRangeFilter(schema.DataKeys.Start, schema.DataKeys.End))
	if err != nil {
		return 0, err
	}
	sizes := topLevelSizes{}
	for level, tables := range levels {
		var maxBytes int64
		for _, table := range tables {
			size, isCached := (*s)[uint64(table.BackingSSTNum)]
			if !isCached {
				size, err = d.readTopLevelBytes(ctx, table)
				if errors.Is(err, fs.ErrNotExist) { // A compaction has replaced it.
					continue
				} else if err := cmp.Or(err, ctx.Err()); err != nil {
					return 0, err
				}
			}
			sizes[uint64(table.BackingSSTNum)], maxBytes = size, max(maxBytes, size)
		}
		if level == 0 {
			maxBytes *= int64(d.Metrics().Levels[0].Sublevels)
		}
		byteCount += maxBytes
	}
	*s = sizes
	return byteCount, nil
}

// readTopLevelBytes reads the table's file. DB.SSTables reports 0 for a virtual table, and visits all tables to report one.
func (d *Database) readTopLevelBytes(ctx context.Context, table pebble.SSTableInfo) (int64, error) {
	file, err := d.disk.Open(d.GetTablePath(table))
	if err != nil {
		return 0, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return 0, errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(ctx, readable, d.options.MakeReaderOptions())
	if err != nil {
		return 0, errors.Join(err, readable.Close())
	}
	properties, err := reader.ReadPropertiesBlock(ctx, nil)
	return int64(properties.TopLevelIndexSize), errors.Join(err, reader.Close())
}

// TrackTopLevelBytes changes options so that their writer updates the returned estimate of its top-level index.
func TrackTopLevelBytes(options *sstable.WriterOptions) *float64 {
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
