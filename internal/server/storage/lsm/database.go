package lsm

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/forestamp/forestamp/internal/server/storage/background"
	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
)

// Database is the Pebble database of a store, whose compactions are paced and fit the disk.
type Database struct {
	*pebble.DB
	// Iterators admits the reads of DataSpace.
	Iterators *iteratorLimiter

	disk      *disk.FS
	directory string
	options   *pebble.Options
	pacer     *compactionPacer
	scheduler *compactionScheduler
	stopping  <-chan struct{}

	skipsFilters atomic.Bool // See updateFilterUse.
}

// Open opens or creates the database in directory. The caller closes stopping before it calls Close.
func Open(disk *disk.FS, directory string, blockCacheBytes, openTableCount int, stopping <-chan struct{}) (_ *Database, err error) {
	d := &Database{
		disk: disk, directory: disk.PathDir(directory), stopping: stopping, options: NewOptions(disk, blockCacheBytes),
		Iterators: newIteratorLimiter(int64(blockCacheBytes)), pacer: newCompactionPacer(disk, stopping),
	}
	d.options.FS, d.options.CompactionConcurrencyRange, d.options.MaxOpenFiles = d.pacer, d.pacer.getConcurrencyRange, openTableCount
	for level := range d.options.Levels {
		d.options.Levels[level].FilterPolicy = omittableFilterPolicy{filterPolicy, &d.skipsFilters}
	}
	scaleTableSizes(d.options, disk.MeasureSpace(d.directory))
	if d.DB, d.scheduler, err = openPebble(directory, d.options); err != nil {
		return nil, fmt.Errorf("open state database: %w", err)
	}
	return d, nil
}

// Close aborts the compactions in progress and closes the database.
func (d *Database) Close() error {
	d.pacer.isClosing.Store(true)
	return d.DB.Close()
}

// GetWriterOptions returns the options of a table for level.
func (d *Database) GetWriterOptions(level int) sstable.WriterOptions {
	return d.options.MakeWriterOptions(level, d.TableFormat())
}

// GetTablePath returns the file that holds table, which for a virtual one holds other entries too.
func (d *Database) GetTablePath(table pebble.SSTableInfo) string {
	return d.disk.PathJoin(d.directory, disk.DatabaseDirectoryName, table.BackingSSTNum.String()+disk.TableSuffix)
}

// RecordPointReads raises the rate of compactions, which make such reads cheaper.
func (d *Database) RecordPointReads(readCount int) {
	d.pacer.readCost.Add(pointReadCompactionBytes * int64(readCount))
}

// RecordRangeRead is like RecordPointReads.
func (d *Database) RecordRangeRead() { d.pacer.readCost.Add(rangeReadCompactionBytes) }

// SetConverting states whether a collection waits for the compaction of converted values.
func (d *Database) SetConverting(isConverting bool) { d.pacer.isConverting.Store(isConverting) }

// SetShrinking states whether a range is being replaced, which aborts compactions.
func (d *Database) SetShrinking(isShrinking bool) { d.pacer.isShrinking.Store(isShrinking) }

// IsShrinking returns the argument of the last SetShrinking.
func (d *Database) IsShrinking() bool { return d.pacer.isShrinking.Load() }

// GetCompactionRate returns the current limit in bytes per second.
func (d *Database) GetCompactionRate() float64 { return d.pacer.flow.GetMaxRate() }

// StartPacing limits the rate of the compactions that start from now on.
func (d *Database) StartPacing() { d.pacer.isPacing.Store(true) }

// RunPacer adjusts the rate of compactions. getMinRate returns its lower bound for tables of tableBytes.
func (d *Database) RunPacer(getMinRate func(tableBytes int64) float64) {
	for background.WaitUnlessStopping(pacingInterval, d.stopping) {
		metrics := d.Metrics()
		readCost := float64(d.pacer.readCost.Swap(0)) / pacingInterval.Seconds()
		bounds := getCompactionBounds(int(metrics.Levels[0].Sublevels), readCost)
		if d.scheduler.manual.isWaiting() || d.pacer.isConverting.Load() || d.isCompactionUrgent() || d.isLevel0Full(metrics) {
			bounds.Min = max(bounds.Min, urgentBytesPerSecond)
		}
		bounds.Min = max(bounds.Min, getMinRate(int64(metrics.DiskSpaceUsage())))
		d.pacer.flow.SetBounds(bounds)
	}
}

// isCompactionUrgent reports whether a compaction of level 0 may not fit the disk if that level grows deeper.
func (d *Database) isCompactionUrgent() bool {
	space := d.disk.MeasureSpace(d.directory)
	return space.AvailableBytes < 4*space.GetHeadroomBytes()
}

// isLevel0Full uses the measure by which Pebble starts compactions, not the sublevel count: a load in key order raises that without ever causing one.
func (d *Database) isLevel0Full(metrics *pebble.Metrics) bool {
	// Once the disk is low on space, neither a compaction nor the shrinker could merge a larger level 0.
	sample := d.disk.MeasureSpace(d.directory)
	outgrowsDisk := sample.AvailableBytes > sample.GetHeadroomBytes() && metrics.Levels[0].TablesSize > sample.AvailableBytes/4
	return (outgrowsDisk || metrics.Levels[0].FillFactor >= maxDepth/minCompactedDepth) && metrics.Compact.NumInProgress > 0
}

// WaitForCompactions waits while a manual compaction is overdue or level 0 is too full. RunPacer treats both as urgent.
func (d *Database) WaitForCompactions() {
	for d.disk.GetFailure() == nil && (d.scheduler.manual.isOverdue() || d.isLevel0Full(d.Metrics())) {
		if !background.WaitUnlessStopping(pollInterval, d.stopping) {
			return
		}
	}
}

// CompactRange is DB.Compact. The automatic compactions that it waits for run at a higher rate,
// and from deadline on flushes wait for them too. It fails with disk.ErrNoCompactionSpace if the disk lacks room.
func (d *Database) CompactRange(ctx context.Context, keys schema.KeyRange, deadline time.Time) error {
	compactContext, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	defer cancel(nil)
	m, request := &d.scheduler.manual, &compactionRequest{
		deadline: deadline, cancel: cancel, returned: make(chan struct{}),
		getAbortCause: func() error { return cmp.Or(ctx.Err(), d.disk.CheckCompactionSpace(d.directory)) },
	}
	m.mutex.Lock()
	m.requests = append(m.requests, request)
	m.mutex.Unlock()
	err := d.Compact(compactContext, keys.Start, keys.End, false)
	close(request.returned)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.requests = slices.DeleteFunc(m.requests, func(other *compactionRequest) bool { return other == request })
	return cmp.Or(context.Cause(compactContext), err)
}
