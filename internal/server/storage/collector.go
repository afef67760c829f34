package storage

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"
)

const (
	// A step of a collection ends at either bound. Flushes wait while it refreshes the point index.
	maxStepKeyCount = 16 << 10
	maxStepBytes    = 2 << 20

	collectionCheckInterval = 250 * time.Millisecond
)

// fileUsage is what a collection knows of a row file.
type fileUsage struct {
	file *rowFile
	// At the start of the collection:
	isFinished               bool
	totalBytes, garbageBytes int64
	tally                    rowTally

	isVictim                   bool
	liveRowCount, liveRowBytes int64 // Of the rows passed so far.
}

// getLiveBytes adds the page headers to liveRowBytes.
func (u *fileUsage) getLiveBytes() int64 { return u.liveRowBytes * rowPageBytes / rowPayloadBytes }

// listUsage describes the files that are not retired.
func (r *rowFiles) listUsage() []*fileUsage {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	usages := make([]*fileUsage, 0, len(r.files))
	for _, file := range r.files {
		if file.state != fileRetired {
			usages = append(usages, &fileUsage{
				file: file, isFinished: file.state == fileFinished, totalBytes: file.getBytes(), garbageBytes: min(file.garbageBytes, file.getBytes()),
				tally: file.tally,
			})
		}
	}
	return usages
}

// collection is one pass over the DataSpace keys of the ordered index. It may refresh the point index, counts
// each file's live rows, and copies those of its victims in key order. A file is retired only after a
// whole pass has left no address in it, so no error in an estimate, and no crash, can lose a row.
type collection struct {
	engine         *engine
	usages         map[uint64]*fileUsage // By file number.
	victims        []*fileUsage          // Those that the disk may lack room for come last.
	conversion     conversion
	updates        indexUpdates
	keyCount       int64
	refreshesIndex bool
}

// runCollector starts a collection whenever one is due. The first counts the garbage of earlier processes.
func (e *engine) runCollector(ctx context.Context) {
	var recount lowSpaceRecount
	for delay := time.Duration(0); waitUnlessStopping(delay, e.stopping); {
		delay = min(collectionCheckInterval, e.options.FlushInterval)
		victims := e.chooseVictims()
		if len(victims) == 0 && e.hasCountedGarbage.Load() && !e.isRefreshDue(2) && !e.isRecountDue() && !e.mayResumeConversion() &&
			!e.hasRoomForPausedConversion() && !recount.isDue(e) {
			continue
		}
		started := time.Now()
		recount.staleCount = e.memory.index.staleCount.Load()
		c, err := e.collectGarbage(ctx, victims)
		recount.earliestAt = time.Now().Add(recountPauseFactor * time.Since(started))
		if err != nil {
			return
		}
		if len(victims) > 0 && len(c.victims) == 0 { // The disk has no room for any copy.
			delay += 10 * time.Since(started)
		}
	}
}

// collectGarbage runs a collection. It may leave the last victims for lack of space. An error is fatal unless ctx has ended.
func (e *engine) collectGarbage(ctx context.Context, victims []*rowFile) (*collection, error) {
	select {
	case <-e.memory.index.built:
	case <-ctx.Done():
	}
	e.collectionMutex.Lock()
	defer e.collectionMutex.Unlock()
	if err := cmp.Or(ctx.Err(), e.disk.getFailure()); err != nil { // No refresh may follow an unfinished one.
		return nil, err
	}
	c := &collection{engine: e, usages: map[uint64]*fileUsage{}}
	for _, usage := range e.rows.listUsage() {
		c.usages[usage.file.number] = usage
	}
	for _, file := range victims {
		if usage := c.usages[file.number]; usage != nil && usage.isFinished {
			usage.isVictim, c.victims = true, append(c.victims, usage)
		}
	}
	if c.refreshesIndex = e.isRefreshDue(1); c.refreshesIndex {
		e.memory.index.startRefresh()
	}
	if err := c.scanAllKeys(ctx); err != nil {
		if ctx.Err() == nil {
			err = e.disk.recordFailure(fmt.Errorf("collect garbage: %w", err))
		}
		return nil, err
	}
	if c.refreshesIndex {
		e.memory.index.finishRefresh()
	}
	e.keyCount.Store(c.keyCount)
	c.finishFiles()
	e.hasCountedGarbage.Store(true)
	return c, nil
}

func (c *collection) scanAllKeys(ctx context.Context) error {
	e := c.engine
	if err := e.resumeConversion(ctx); err != nil {
		return err
	}
	e.isConversionPaused.Store(false)
	defer e.isCopyingVictims.Store(false)
	for start := dataKeys.Start; !bytes.Equal(start, dataKeys.End); {
		started, space := time.Now(), e.disk.measureSpace(e.directory)
		bytesPerSecond := c.getBytesPerSecond(space, c.limitVictims(space))
		e.isCopyingVictims.Store(len(c.victims) > 0)
		end, scannedBytes, err := c.scanKeys(start, e.mayConvert(space))
		if err != nil {
			return err
		}
		copiedBytes, err := e.relocator.copyRows()
		isLast := bytes.Equal(end, dataKeys.End)
		if err == nil && (isLast || e.relocator.isCommitDue() || e.changedKeys.isFull()) {
			err = e.commitRelocations()
		}
		if err == nil && c.conversion.isReclaimDue(e, space, isLast) {
			err = c.conversion.reclaimSpace(ctx, e, end)
		}
		if err != nil {
			return err
		}
		duration := time.Duration(float64(scannedBytes/2+copiedBytes) / bytesPerSecond * float64(time.Second))
		if start = end; !waitUnlessStopping(duration-time.Since(started), e.stopping) {
			return context.Canceled
		}
	}
	return e.relocator.writer.finishAllFiles()
}

// scanKeys takes one step from start on, and returns where the next begins and the size of what it has read.
func (c *collection) scanKeys(start []byte, mayConvert bool) (end []byte, scannedBytes int, err error) {
	e, index := c.engine, c.engine.memory.index
	defer e.memory.shrinkCache()
	if c.refreshesIndex {
		index.scanMutex.RLock()
		defer index.scanMutex.RUnlock()
	}
	if len(e.relocator.rows) == 0 {
		e.changedKeys.clearKeys()
	}
	iterator, err := e.newDataIterator(keyRange{start, dataKeys.End})
	if err != nil {
		return nil, 0, err
	}
	end, victimBytes, maxKeyCount := dataKeys.End, 0, c.keyCount+maxStepKeyCount
	for key, stored := range getIteratorRows(iterator) {
		if c.keyCount >= maxKeyCount || scannedBytes+victimBytes >= maxStepBytes {
			end = bytes.Clone(key)
			break
		}
		var address rowAddress
		if address, err = decodeAddress(stored); err != nil {
			break
		}
		usage := c.usages[address.fileNumber]
		switch {
		case address.length == 0:
			if e.hasFoundInlineValue.Store(true); mayConvert {
				c.conversion.addRow(key, stored)
				e.relocator.addRow(key, stored)
			} else {
				e.isConversionPaused.Store(true)
			}
		case usage == nil || int64(address.offset+address.length) > usage.totalBytes/rowPageBytes*rowPayloadBytes:
			err = e.rows.validateAddress(address) // The row is later than the start of the collection, or lost.
		default:
			usage.liveRowCount++
			if usage.liveRowBytes += int64(address.length); usage.isVictim {
				victimBytes += int(address.length)
				e.relocator.addRow(key, stored)
			}
		}
		if err != nil {
			break
		}
		scannedBytes += len(key) + len(stored)
		if c.keyCount++; c.refreshesIndex {
			c.updates.addRow(key, address)
		}
	}
	index.applyUpdates(&c.updates, causeRefresh, e.rows)
	return end, scannedBytes, cmp.Or(err, iterator.Close())
}

// finishFiles retires the files without live rows, and corrects the estimates of the others.
func (c *collection) finishFiles() {
	files := c.engine.rows
	var unused []*rowFile
	files.mutex.Lock()
	for _, usage := range c.usages {
		if usage.isFinished && (usage.isVictim || usage.liveRowBytes == 0) {
			unused = append(unused, usage.file)
		}
		// The count includes an unknown part of the rows that were replaced during the collection.
		file, countedBytes := usage.file, usage.totalBytes-usage.getLiveBytes()
		file.garbageBytes = min(max(file.garbageBytes, countedBytes), countedBytes+file.garbageBytes-usage.garbageBytes)
		file.tally.rowCount += usage.liveRowCount - usage.tally.rowCount
		file.tally.rowBytes += usage.liveRowBytes - usage.tally.rowBytes
		file.tally.replacedCount -= usage.tally.replacedCount
	}
	files.mutex.Unlock()
	files.setState(unused, fileRetired)
}
