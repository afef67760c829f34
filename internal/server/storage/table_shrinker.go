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
func (s diskSpace) getShrinkerBytes() int64 { return s.getHeadroomBytes() / 2 }

// scaleTableSizes lets compactions and shrinking fit the space that a small disk has left when it is low on space.
func scaleTableSizes(options *pebble.Options, space diskSpace) {
	headroomBytes := cmp.Or(space.getHeadroomBytes(), maxLowSpaceBytes)
	options.LBaseMaxBytes = min(options.LBaseMaxBytes, headroomBytes/4)
	for level, byteCount := range options.TargetFileSizes {
		options.TargetFileSizes[level] = min(byteCount, headroomBytes/16)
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
	if e.hasSkippedGarbage.Swap(false) {
		e.areTablesShrunk.Store(false)
	}
	pauseCount, passCount, isWaitingForView := e.shrinkerPauseCount.Load(), e.shrinkerPassCount.Load(), false
	// The last space is taken only after a whole pass that has shrunk nothing, and that no view has hindered.
	for !hasRoom(getCollectorBytes) && (isCollecting() || e.shrinkerPauseCount.Load() == pauseCount) ||
		!hasRoom(diskSpace.getShrinkerBytes) && e.shrinkerPassCount.Load() < passCount+2 {
		if byteCount > 0 && e.getLongPinLimit() > 0 && !hasRoom(diskSpace.getCompactionFloorBytes) {
			passCount = e.shrinkerPassCount.Load()
			if !isWaitingForView {
				isWaitingForView = true
				e.viewWaiterCount.Add(1)
				defer e.viewWaiterCount.Add(-1)
			}
		}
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
// only if that changed a range or left garbage, or a flush has changed keys since it began.
func (e *engine) runShrinker(ctx context.Context) {
	var ranges []keyRange
	shrunkRangeCount := int64(0) // At the start of the pass.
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
		} else {
			if count := e.shrunkRangeCount.Load(); count == shrunkRangeCount {
				e.shrinkerPassCount.Add(1)
			} else {
				shrunkRangeCount = count
			}
			if !e.areTablesShrunk.Swap(true) {
				ranges, err = e.listTableRanges(dataKeys)
			}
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
	rangeBytes, heldBytes, freedBytes, err := e.measureRange(keys)
	if err := cmp.Or(err, ctx.Err()); err != nil || freedBytes == 0 || rangeBytes > maxShrunkRangeBytes {
		return 0, err
	}
	var counter byteCounter
	if _, err := e.writeLiveEntries(keys, &counter); err != nil {
		return rangeBytes, err
	}
	// A table that spans later ranges keeps its space until they are shrunk too, so this range may add to the disk use.
	space, addedBytes := e.disk.measureSpace(e.directory), counter.byteCount-freedBytes
	if !e.isWorthShrinking(1-float64(counter.byteCount)/float64(heldBytes), space) {
		return rangeBytes, nil
	}
	err = errNoCompactionSpace
	if space.hasRoomForShrinking(counter.byteCount) && (addedBytes <= 0 || space.hasRoomForCompaction(addedBytes)) {
		err = e.replaceRange(ctx, keys)
	}
	if errors.Is(err, errNoCompactionSpace) {
		e.areTablesShrunk.Store(false)
		return rangeBytes, nil
	}
	return 0, err
}

// measureRange returns the size of the tables' entries in keys, their share of the files, and the part of that share which
// replaceRange frees. A table that is partly replaced is virtual: its remaining entries keep its whole file.
func (e *engine) measureRange(keys keyRange) (rangeBytes, heldBytes, freedBytes int64, _ error) {
	allLevels, allErr := e.database.SSTables()
	levels, err := e.database.SSTables(pebble.WithKeyRangeFilter(keys.Start, keys.End), pebble.WithApproximateSpanBytes())
	remainingBytes := map[uint64]uint64{} // By file number.
	for _, table := range slices.Concat(allLevels...) {
		if table.Virtual {
			remainingBytes[uint64(table.BackingSSTNum)] += table.Size
		}
	}
	for _, table := range slices.Concat(levels...) {
		byteCount := int64(table.ApproximateSpanBytes)
		if rangeBytes += byteCount; remainingBytes[uint64(table.BackingSSTNum)] > 0 {
			fileBytes := e.disk.measureTree(e.disk.PathJoin(e.directory, databaseDirectoryName, table.BackingSSTNum.String()+tableSuffix))
			byteCount = int64(float64(byteCount) * float64(fileBytes) / float64(remainingBytes[uint64(table.BackingSSTNum)]))
		}
		// The ranges are shrunk in key order, so a table is deleted with its last one.
		if heldBytes += byteCount; keys.containsKey(table.Largest.UserKey) {
			freedBytes += byteCount
		}
	}
	return rangeBytes, heldBytes, freedBytes, cmp.Or(allErr, err)
}

// isWorthShrinking decides on a range of which garbageShare is garbage. While a flush waits, the ranges that
// are left must not keep the space that it needs, however large the ordered index is.
func (e *engine) isWorthShrinking(garbageShare float64, space diskSpace) bool {
	if 100*garbageShare >= minShrinkPercent {
		return true
	}
	if garbageShare*float64(e.database.Metrics().Total().TablesSize) < float64(space.getCompactionFloorBytes()) {
		return false
	}
	e.hasSkippedGarbage.Store(true)
	return e.reclamationWaiterCount.Load() > 0
}

// replaceRange waits until there is no view, whose Pebble snapshot would lose the range, unless one reaches longViewAge.
func (e *engine) replaceRange(ctx context.Context, keys keyRange) error {
	for e.flushMutex.Lock(); e.hasViewBefore(math.MaxUint64); e.flushMutex.Lock() { // Only a flush adds a view.
		e.flushMutex.Unlock()
		if e.getLongPinLimit() > 0 || !waitUnlessStopping(minFlushGap, e.stopping) {
			e.areTablesShrunk.Store(false)
			return ctx.Err()
		}
	}
	defer e.flushMutex.Unlock()
	e.pacer.isShrinking.Store(true)
	defer e.pacer.isShrinking.Store(false)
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
		e.shrunkRangeCount.Add(1)
	}
	e.areTablesShrunk.Store(false) // Earlier ranges may now keep a file that spans this one.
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
