package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/forestamp/forestamp/internal/server/storage/background"
	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/lsm"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/space"
)

// Shrinking replaces a key range of all Pebble tables by one table of its live entries. It needs space for only
// that table, whereas a compaction rewrites all tables below one of the level above, often ten or more.
const (
	// A range is shrunk if that frees minShrinkPercent of its size.
	minShrinkPercent = 5
	// maxShrunkRangeBytes bounds the time for which flushes wait.
	maxShrunkRangeBytes = 256 << 20
)

// errRangeInUse is the error of replaceRange if a long view or a read keeps the tables.
var errRangeInUse = fmt.Errorf("%w: the tables are in use", disk.ErrNoCompactionSpace)

// shrinkPass is the outcome of shrinkTables. An incomplete pass has left a range for a reason that may end without a flush.
type shrinkPass struct{ hasReplaced, isIncomplete bool }

// runShrinker passes the ranges of DataSpace while the disk is nearly full.
func (e *engine) runShrinker(ctx context.Context) {
	waitUntilDue := func(delay time.Duration) bool {
		for ; background.WaitUnlessStopping(delay, e.stopping); delay = collectionCheckInterval {
			if sample := e.disk.MeasureSpace(e.directory); sample.GetShortage() > 0 || e.converter.IsShrinkDue(sample) {
				return true
			}
		}
		return false
	}
	var shrunkCount atomic.Int64
	for waitUntilDue(collectionCheckInterval) {
		_, err := e.shrinkChangedTables(ctx, &shrunkCount, false, func(keptBytes int64) bool {
			return !waitUntilDue(time.Duration(keptBytes) * time.Second / startupBytesPerSecond)
		})
		if err != nil && ctx.Err() == nil {
			_ = e.disk.RecordFailure(fmt.Errorf("shrink tables: %w", err))
			return
		}
	}
}

// shrinkChangedTables is shrinkTables for DataSpace, unless that would free nothing. shrunkCount is 1 more
// than the tableChangeCount at the start of the last complete pass with the same isUrgent.
func (e *engine) shrinkChangedTables(ctx context.Context, shrunkCount *atomic.Int64, isUrgent bool, shouldStop func(keptBytes int64) bool) (pass shrinkPass, err error) {
	if count := e.tableChangeCount.Load() + 1; count != shrunkCount.Load() {
		if pass, err = e.shrinkTables(ctx, schema.DataKeys, isUrgent, shouldStop); !pass.isIncomplete {
			shrunkCount.Store(count)
		}
	}
	return pass, err
}

// shrinkTables applies shrinkRange to the tables that overlap keys. It calls shouldStop after each range.
func (e *engine) shrinkTables(ctx context.Context, keys schema.KeyRange, isUrgent bool, shouldStop func(keptBytes int64) bool) (pass shrinkPass, _ error) {
	ranges, err := e.database.ListTableRanges(keys)
	for ; err == nil && len(ranges) > 0; ranges = ranges[1:] {
		var keptBytes int64
		if keptBytes, err = e.shrinkRange(ctx, ranges[0], isUrgent, &pass); errors.Is(err, disk.ErrNoCompactionSpace) {
			pass.isIncomplete, err = true, nil
		}
		if shouldStop(keptBytes) {
			pass.isIncomplete = true
			break
		}
	}
	return pass, err
}

// shrinkRange replaces keys if that frees enough, and returns the size that it has read and left unchanged. For a flush that waits, isUrgent
// accepts any share of garbage that adds up to the floor of compactions, however large the ordered index is.
func (e *engine) shrinkRange(ctx context.Context, keys schema.KeyRange, isUrgent bool, pass *shrinkPass) (keptBytes int64, err error) {
	e.shrinkMutex.Lock()
	defer e.shrinkMutex.Unlock()
	if e.getLongPinLimit() > 0 {
		return 0, cmp.Or(ctx.Err(), errRangeInUse)
	}
	rangeBytes, heldBytes, freedBytes, err := e.database.MeasureRange(keys)
	if err := cmp.Or(err, ctx.Err()); err != nil || freedBytes == 0 || rangeBytes > maxShrunkRangeBytes {
		return 0, err
	}
	var counter byteCounter
	if _, err := e.writeLiveEntries(keys, &counter); err != nil {
		return rangeBytes, err
	}
	sample, garbageShare := e.disk.MeasureSpace(e.directory), 1-float64(counter.byteCount)/float64(heldBytes)
	if 100*garbageShare < minShrinkPercent &&
		(!isUrgent || garbageShare*float64(e.database.Metrics().Total().TablesSize) < float64(sample.GetFloorBytes(space.Compaction))) {
		return rangeBytes, nil
	}
	// A table that spans later ranges keeps its space until they are shrunk too, so this range may add to the disk use.
	if counter.byteCount-freedBytes > max(sample.GetBytesAboveFloor(space.Compaction), 0) || !e.disk.Space.TryReserve(sample, space.Shrinker, counter.byteCount) {
		return rangeBytes, disk.ErrNoCompactionSpace
	}
	defer e.disk.Space.Release(space.Shrinker)
	if err := e.replaceRange(ctx, keys); err != nil {
		return rangeBytes, err
	}
	pass.hasReplaced = true
	return 0, nil
}

// replaceRange waits until there is no view, whose Pebble snapshot would lose the range, unless one reaches longViewAge.
func (e *engine) replaceRange(ctx context.Context, keys schema.KeyRange) error {
	for e.flushMutex.Lock(); e.hasViewBefore(math.MaxUint64); e.flushMutex.Lock() { // Only a flush adds a view.
		e.flushMutex.Unlock()
		if e.getLongPinLimit() > 0 || !background.WaitUnlessStopping(minFlushGap, e.stopping) {
			return cmp.Or(ctx.Err(), errRangeInUse)
		}
	}
	defer e.flushMutex.Unlock()
	e.database.SetShrinking(true)
	defer e.database.SetShrinking(false)
	path := e.getScratchPath(disk.ShrunkTableName)
	file, err := e.disk.Create(path, disk.CompactionWriteCategory)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: disk.WritebackBytes})
	entryCount, err := e.writeLiveEntries(keys, objstorageprovider.NewFileWritable(file))
	if err != nil || !e.rows.ExcludeReads() {
		return cmp.Or(e.disk.Remove(path), err, errRangeInUse)
	}
	defer e.rows.AdmitReads()
	defer e.tableChangeCount.Add(1) // Earlier ranges may now keep a file that spans this one.
	span := pebble.KeyRange{Start: keys.Start, End: keys.End}
	if entryCount == 0 {
		return cmp.Or(e.database.Excise(context.WithoutCancel(ctx), span), e.disk.Remove(path))
	}
	_, err = e.database.IngestAndExcise(context.WithoutCancel(ctx), []string{path}, nil, nil, span)
	return err
}

// newDataIterator is for a caller that holds neither flushMutex nor a pin of PinFiles; see ExcludeReads.
func (e *engine) newDataIterator(keys schema.KeyRange) (*pebble.Iterator, error) {
	defer e.rows.ReleasePin(e.rows.PinFiles())
	return e.database.NewIter(&pebble.IterOptions{LowerBound: keys.Start, UpperBound: keys.End})
}

// writeLiveEntries writes the entries in keys as a table of the bottom level, and finishes output.
func (e *engine) writeLiveEntries(keys schema.KeyRange, output objstorage.Writable) (entryCount int, err error) {
	writer := sstable.NewWriter(output, e.database.GetWriterOptions(lsm.BottomLevel))
	iterator, err := e.newDataIterator(keys)
	if err != nil {
		return 0, cmp.Or(err, writer.Close())
	}
	for key, stored := range rows.GetIteratorRows(iterator) {
		if err = writer.Set(key, stored); err != nil {
			break
		}
		entryCount++
	}
	return entryCount, cmp.Or(iterator.Close(), err, writer.Close())
}

// byteCounter is an objstorage.Writable that discards its data.
type byteCounter struct{ byteCount int64 }

func (c *byteCounter) Write(data []byte) error {
	c.byteCount += int64(len(data))
	return nil
}

func (*byteCounter) Finish() error { return nil }
func (*byteCounter) Abort()        {}
