package storage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Shrinking replaces a key range of all Pebble tables by one table of its live entries. It needs space for only
// that table, whereas a compaction rewrites all tables below one of the level above, often ten or more.
const (
	// A range is shrunk if that frees minShrinkPercent of its size.
	minShrinkPercent = 5
	// maxShrunkRangeBytes bounds the time for which flushes wait.
	maxShrunkRangeBytes = 256 << 20
	// A store with inline values shrinks its tables from inlineShrinkFactor times getLowSpaceBytes on, because the
	// addresses that replace those values are too small to cause a compaction.
	inlineShrinkFactor = 4

	readExclusionTimeout      = 2 * time.Second
	readExclusionPollInterval = 50 * time.Microsecond

	shrunkTableName = "shrunk.sst"
)

func (e *engine) isShrinkDue() bool {
	space := e.disk.measureSpace(e.directory)
	return space.getShortage() > 0 || e.reclamationWaiterCount.Load() > 0 || e.hasFoundInlineValue.Load() && space.availableBytes < inlineShrinkFactor*space.getLowSpaceBytes()
}

// getShrinkerBytes returns the free space with which any range can be shrunk.
func (s diskSpace) getShrinkerBytes() int64 { return s.getLowSpaceBytes() / 2 }

// scaleTableSizes lets compactions and shrinking fit the space that a small disk has left when it is low on space.
func scaleTableSizes(options *pebble.Options, space diskSpace) {
	lowSpaceBytes := cmp.Or(space.getLowSpaceBytes(), maxLowSpaceBytes)
	options.LBaseMaxBytes = min(options.LBaseMaxBytes, lowSpaceBytes/4)
	for level, byteCount := range options.TargetFileSizes {
		options.TargetFileSizes[level] = min(byteCount, lowSpaceBytes/16)
	}
}

// waitForReclamation precedes a flush or a relocation of byteCount bytes, and keeps it from taking the space with which
// the shrinker, or a collection while isCollecting, frees more. Once blocked on a full disk, it would keep flushMutex from
// both. Writes are not refused while a majority of the group has space, so nothing else would stop them.
func (e *engine) waitForReclamation(byteCount int64, isCollecting func() bool) {
	hasRoom := func(getMinBytes func(diskSpace) int64) bool {
		space := e.disk.measureSpace(e.directory)
		return space.totalBytes == 0 || space.availableBytes-byteCount >= getMinBytes(space)
	}
	getCollectorBytes := func(space diskSpace) int64 { return space.getLowSpaceBytes() * 3 / 4 }
	if hasRoom(getCollectorBytes) {
		return
	}
	e.reclamationWaiterCount.Add(1)
	defer e.reclamationWaiterCount.Add(-1)
	pauseCount, passCount := e.shrinkerPauseCount.Load(), e.shrinkerPassCount.Load()
	// The last space is taken only after a whole pass.
	for !hasRoom(getCollectorBytes) && (isCollecting() || e.shrinkerPauseCount.Load() == pauseCount) ||
		!hasRoom(diskSpace.getShrinkerBytes) && e.shrinkerPassCount.Load() < passCount+2 {
		select {
		case <-time.After(minFlushGap):
			continue
		case <-e.stopping:
		case <-e.disk.closing:
		}
		return
	}
}

// runShrinker passes the ranges of DataSpace while the disk is nearly full. It repeats a pass
// only if that left garbage or a flush has changed keys since it began.
func (e *engine) runShrinker(ctx context.Context) {
	var ranges []keyRange
	for delay := collectionCheckInterval; waitUnlessStopping(delay, e.stopping); {
		if delay > 0 {
			e.shrinkerPauseCount.Add(1)
		}
		if delay = collectionCheckInterval; !e.isShrinkDue() {
			continue
		}
		var err error
		if len(ranges) > 0 {
			var keptBytes int64
			keptBytes, err = e.shrinkRange(ctx, ranges[0])
			ranges, delay = ranges[1:], time.Duration(keptBytes)*time.Second/startupBytesPerSecond
		} else if e.shrinkerPassCount.Add(1); !e.areTablesShrunk.Swap(true) {
			ranges, err = e.listTableRanges(dataKeys)
		}
		if err != nil && ctx.Err() == nil {
			_ = e.disk.recordFailure(fmt.Errorf("shrink tables: %w", err))
			return
		}
	}
}

// shrinkTables applies shrinkRange to the tables that overlap keys.
func (e *engine) shrinkTables(ctx context.Context, keys keyRange) error {
	ranges, err := e.listTableRanges(keys)
	for ; err == nil && len(ranges) > 0; ranges = ranges[1:] {
		_, err = e.shrinkRange(ctx, ranges[0])
	}
	return err
}

// listTableRanges splits DataSpace at the first key of each table that has no table below that key, and
// returns the ranges that overlap keys.
func (e *engine) listTableRanges(keys keyRange) ([]keyRange, error) {
	levels, err := e.database.SSTables(pebble.WithKeyRangeFilter(dataKeys.Start, dataKeys.End))
	if err != nil {
		return nil, err
	}
	type rankedTable struct {
		firstKey, lastKey []byte
		depth             int
	}
	var tables, overlapping []rankedTable
	slices.SortFunc(levels[0], func(a, b pebble.SSTableInfo) int { return cmp.Compare(b.LargestSeqNum, a.LargestSeqNum) })
	for depth, table := range slices.Concat(levels...) {
		tables = append(tables, rankedTable{table.Smallest.UserKey, table.Largest.UserKey, depth})
	}
	slices.SortFunc(tables, func(a, b rankedTable) int { return cmp.Or(bytes.Compare(a.firstKey, b.firstKey), b.depth-a.depth) })
	ranges := []keyRange{dataKeys}
	for _, table := range tables {
		overlapping = slices.DeleteFunc(overlapping, func(other rankedTable) bool { return bytes.Compare(other.lastKey, table.firstKey) < 0 })
		last := &ranges[len(ranges)-1]
		if bytes.Compare(table.firstKey, last.Start) > 0 && !slices.ContainsFunc(overlapping, func(other rankedTable) bool { return other.depth > table.depth }) {
			last.End = table.firstKey
			ranges = append(ranges, keyRange{table.firstKey, dataKeys.End})
		}
		overlapping = append(overlapping, table)
	}
	return slices.DeleteFunc(ranges, func(r keyRange) bool { return !keys.containsKey(r.Start) && !r.containsKey(keys.Start) }), nil
}

// shrinkRange shrinks keys if that frees enough and the new table fits. It returns the size that it has read and left unchanged.
func (e *engine) shrinkRange(ctx context.Context, keys keyRange) (keptBytes int64, err error) {
	e.shrinkMutex.Lock()
	defer e.shrinkMutex.Unlock()
	if e.getLongPinLimit() > 0 { // That view keeps the tables.
		e.areTablesShrunk.Store(false)
		return 0, ctx.Err()
	}
	levels, err := e.database.SSTables(pebble.WithKeyRangeFilter(keys.Start, keys.End), pebble.WithApproximateSpanBytes())
	var rangeBytes, freedBytes int64
	for _, table := range slices.Concat(levels...) {
		// The ranges are shrunk in key order, so a table is deleted with its last one.
		if rangeBytes += int64(table.ApproximateSpanBytes); keys.containsKey(table.Largest.UserKey) {
			freedBytes += int64(table.ApproximateSpanBytes)
		}
	}
	if err := cmp.Or(err, ctx.Err()); err != nil || freedBytes == 0 || rangeBytes > maxShrunkRangeBytes {
		return 0, err
	}
	var counter byteCounter
	if _, err := e.writeLiveEntries(keys, &counter); err != nil || 100*(rangeBytes-counter.byteCount) < minShrinkPercent*rangeBytes {
		return rangeBytes, err
	}
	err = errNoCompactionSpace
	// A table that spans later ranges keeps its space until they are shrunk too, so this range may add to the disk use.
	space, addedBytes := e.disk.measureSpace(e.directory), counter.byteCount-freedBytes
	if space.hasRoomForShrinking(counter.byteCount) && (addedBytes <= 0 || space.hasRoomForCompaction(addedBytes)) {
		err = e.replaceRange(ctx, keys)
	}
	if errors.Is(err, errNoCompactionSpace) {
		e.areTablesShrunk.Store(false)
		return rangeBytes, nil
	}
	return 0, err
}

// replaceRange waits until there is no view, whose Pebble snapshot would lose the range, unless one reaches longViewAge.
func (e *engine) replaceRange(ctx context.Context, keys keyRange) error {
	e.pacer.isShrinking.Store(true)
	defer e.pacer.isShrinking.Store(false)
	for e.flushMutex.Lock(); e.hasViewBefore(math.MaxUint64); e.flushMutex.Lock() { // Only a flush adds a view.
		e.flushMutex.Unlock()
		if e.getLongPinLimit() > 0 || !waitUnlessStopping(minFlushGap, e.stopping) {
			e.areTablesShrunk.Store(false)
			return ctx.Err()
		}
	}
	defer e.flushMutex.Unlock()
	path := e.getScratchPath(shrunkTableName)
	file, err := e.disk.Create(path, compactionWriteCategory)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes})
	entryCount, err := e.writeLiveEntries(keys, objstorageprovider.NewFileWritable(file))
	isIngested := false
	if err == nil && e.rows.excludeReads() {
		if span := (pebble.KeyRange{Start: keys.Start, End: keys.End}); entryCount == 0 {
			err = e.database.Excise(context.WithoutCancel(ctx), span)
		} else {
			_, err = e.database.IngestAndExcise(context.WithoutCancel(ctx), []string{path}, nil, nil, span)
			isIngested = true
		}
		e.rows.admitReads()
	} else {
		e.areTablesShrunk.Store(false)
	}
	if isIngested {
		return err
	}
	return cmp.Or(e.disk.Remove(path), err)
}

// excludeReads blocks pinFiles until admitReads, from a time when none of its pins is held, and reports whether
// there was one within readExclusionTimeout. Pebble removes an excised range before it publishes the
// sequence number of the ingested table, so an iterator that is opened in between finds neither.
func (r *rowFiles) excludeReads() bool {
	for started := time.Now(); time.Since(started) < readExclusionTimeout; time.Sleep(readExclusionPollInterval) {
		r.mutex.Lock()
		hasReads := slices.ContainsFunc(slices.Collect(maps.Keys(r.pinUseCounts)), func(pin rowPin) bool { return pin.numberLimit == math.MaxUint64 })
		r.areReadsExcluded = !hasReads
		r.mutex.Unlock() // The ingestion may wait for space, and the deletions that free some need the mutex.
		if !hasReads {
			return true
		}
	}
	return false
}

func (r *rowFiles) admitReads() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.areReadsExcluded = false
	r.readsAdmitted.Broadcast()
}

// newDataIterator is for a caller that holds neither flushMutex nor a pin of pinFiles; see excludeReads.
func (e *engine) newDataIterator(keys keyRange) (*pebble.Iterator, error) {
	defer e.rows.releasePin(e.rows.pinFiles())
	return e.database.NewIter(&pebble.IterOptions{LowerBound: keys.Start, UpperBound: keys.End})
}

// writeLiveEntries writes the entries in keys as a table of the bottom level, and finishes output.
func (e *engine) writeLiveEntries(keys keyRange, output objstorage.Writable) (entryCount int, err error) {
	writer := sstable.NewWriter(output, e.databaseOptions.MakeWriterOptions(bottomLevel, e.database.TableFormat()))
	iterator, err := e.newDataIterator(keys)
	if err != nil {
		return 0, cmp.Or(err, writer.Close())
	}
	for key, stored := range getIteratorRows(iterator) {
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
