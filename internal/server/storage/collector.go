package storage

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/forestamp/forestamp/internal/server/storage/background"
	"github.com/forestamp/forestamp/internal/server/storage/index"
	"github.com/forestamp/forestamp/internal/server/storage/pacing"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/space"
)

const (
	// A step of a collection ends at either bound. Flushes wait while it refreshes the point index.
	maxStepKeyCount = 16 << 10
	maxStepBytes    = 2 << 20

	collectionCheckInterval = 250 * time.Millisecond
)

// collection is one pass over the DataSpace keys of the ordered index. It may refresh the point index, counts
// each file's live rows, and copies those of its victims in key order. A file is retired only after a
// whole pass has left no address in it, so no error in an estimate, and no crash, can lose a row.
type collection struct {
	engine            *engine
	usages            map[uint64]*rows.Usage // By file number.
	victims           []*rows.Usage          // Those that the disk may lack room for come last.
	updates           index.Updates
	keyCount          int64
	refreshesIndex    bool
	isRefreshRequired bool // By an erasure pass.
}

// runCollector starts a collection whenever one is due. The first counts the garbage of earlier processes.
func (e *engine) runCollector(ctx context.Context) {
	var recount lowSpaceRecount
	for delay := time.Duration(0); background.WaitUnlessStopping(delay, e.stopping); {
		delay = min(collectionCheckInterval, e.options.FlushInterval)
		victims := e.chooseVictims()
		if len(victims) == 0 && e.hasCountedGarbage.Load() && !e.isRefreshDue(2) && !e.isRecountDue() && !e.converter.IsCollectionDue() && !recount.isDue(e) {
			continue
		}
		started := time.Now()
		recount.staleCount = e.index.StaleCount.Load()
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
func (e *engine) collectGarbage(ctx context.Context, victims []*rows.File) (*collection, error) {
	return e.runCollection(ctx, victims, false)
}

func (e *engine) runCollection(ctx context.Context, victims []*rows.File, isRefreshRequired bool) (*collection, error) {
	select {
	case <-e.index.Built():
	case <-ctx.Done():
	}
	e.collectionMutex.Lock()
	defer e.collectionMutex.Unlock()
	if err := cmp.Or(ctx.Err(), e.disk.GetFailure()); err != nil { // No refresh may follow an unfinished one.
		return nil, err
	}
	c := &collection{engine: e, usages: map[uint64]*rows.Usage{}, isRefreshRequired: isRefreshRequired}
	isFlushIdle := e.flushMutex.TryLock() // A flush that waits for space must not delay the collection.
	for _, usage := range e.rows.ListUsage() {
		c.usages[usage.File.Number], usage.MayAwaitIngestion = usage, !isFlushIdle && !usage.IsFinished
	}
	if isFlushIdle {
		e.flushMutex.Unlock()
	}
	for _, file := range victims {
		if usage := c.usages[file.Number]; usage != nil && usage.IsFinished {
			usage.IsVictim, c.victims = true, append(c.victims, usage)
		}
	}
	if c.refreshesIndex = isRefreshRequired || e.isRefreshDue(1); c.refreshesIndex {
		e.index.StartRefresh()
	}
	if err := c.scanAllKeys(ctx); err != nil {
		if ctx.Err() == nil {
			err = e.disk.RecordFailure(fmt.Errorf("collect garbage: %w", err))
		}
		return nil, err
	}
	if c.refreshesIndex {
		e.index.FinishRefresh()
	}
	e.keyCount.Store(c.keyCount)
	e.rows.ApplyCounts(c.usages)
	e.pinnedGarbage.Store(nil)
	e.hasCountedGarbage.Store(true)
	return c, nil
}

func (c *collection) scanAllKeys(ctx context.Context) error {
	e := c.engine
	if err := e.converter.StartCollection(ctx); err != nil {
		return err
	}
	defer e.disk.Space.Release(space.Collection)
	flow := e.disk.Pacer.NewFlow(pacing.GetBounds(minCollectionBytesPerSecond))
	for start := schema.DataKeys.Start; !bytes.Equal(start, schema.DataKeys.End); {
		sample := e.disk.MeasureSpace(e.directory)
		remainingBytes := c.limitVictims(sample)
		e.disk.Space.Reserve(space.Collection, remainingBytes+int64(len(c.victims))) // Victims that need no further copy count too.
		flow.SetBounds(c.getRateBounds(sample, remainingBytes))
		end, scannedBytes, err := c.scanKeys(start, e.converter.MayConvert(sample))
		if err != nil {
			return err
		}
		copiedBytes, err := e.relocator.copyRows()
		isLast := bytes.Equal(end, schema.DataKeys.End)
		if err == nil && (isLast || e.relocator.isCommitDue() || e.changedKeys.IsFull()) {
			err = e.commitRelocations()
		}
		if err == nil {
			err = e.converter.FinishStep(ctx, end, sample)
		}
		if err != nil {
			return err
		}
		if start = end; !background.WaitUnlessStopping(flow.ReserveBytes(scannedBytes/2+copiedBytes), e.stopping) {
			return context.Canceled
		}
	}
	return e.relocator.writer.FinishAllFiles()
}

// scanKeys takes one step from start on, and returns where the next begins and the size of what it has read.
func (c *collection) scanKeys(start []byte, mayConvert bool) (end []byte, scannedBytes int, err error) {
	e := c.engine
	defer e.memory.ShrinkCache()
	if c.refreshesIndex {
		e.index.StartScan()
		defer e.index.FinishScan()
	}
	if len(e.relocator.rows) == 0 {
		e.changedKeys.ClearKeys()
	}
	iterator, err := e.newDataIterator(schema.KeyRange{Start: start, End: schema.DataKeys.End})
	if err != nil {
		return nil, 0, err
	}
	end, victimBytes, maxKeyCount := schema.DataKeys.End, 0, c.keyCount+maxStepKeyCount
	for key, stored := range rows.GetIteratorRows(iterator) {
		if c.keyCount >= maxKeyCount || scannedBytes+victimBytes >= maxStepBytes {
			end = bytes.Clone(key)
			break
		}
		var address rows.Address
		if address, err = rows.DecodeAddress(stored); err != nil {
			break
		}
		usage := c.usages[address.FileNumber]
		switch {
		case address.Length == 0:
			if e.converter.AddRow(key, stored, mayConvert); mayConvert {
				e.relocator.addRow(key, stored)
			}
		case usage == nil || int64(address.Offset+address.Length) > usage.TotalBytes/rows.PageBytes*rows.PayloadBytes:
			err = e.rows.ValidateAddress(address) // The row is later than the start of the collection, or lost.
		default:
			usage.LiveRowCount++
			if usage.LiveRowBytes += int64(address.Length); usage.IsVictim {
				victimBytes += int(address.Length)
				e.relocator.addRow(key, stored)
			}
		}
		if err != nil {
			break
		}
		scannedBytes += len(key) + len(stored)
		if c.keyCount++; c.refreshesIndex {
			c.updates.AddRow(key, address)
		}
	}
	e.index.ApplyUpdates(&c.updates, index.CauseRefresh, e.rows)
	return end, scannedBytes, cmp.Or(err, iterator.Close())
}
