package storage

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/server/storage/background"
	"github.com/forestamp/forestamp/internal/server/storage/index"
	"github.com/forestamp/forestamp/internal/server/storage/pacing"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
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
	engine         *engine
	purpose        collectionPurpose
	usages         map[uint64]*rows.Usage // By file number.
	victims        []*rows.Usage          // Those that the disk may lack room for come last.
	keyCount       atomic.Int64
	refreshesIndex bool
}

type collectionPurpose int

const (
	purposeSpace      collectionPurpose = iota
	purposeRowErasure                   // It also copies pinned victims.
	purposeKeyErasure                   // It refreshes the point index.
)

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
		if len(victims) > 0 && len(c.victims) == 0 && victims[0].Number >= e.getVictimLimit() { // The disk has no room for any copy.
			delay += 10 * time.Since(started)
		}
	}
}

// collectGarbage runs a collection. It may leave victims that are pinned, or for which the disk lacks room. An error is fatal unless ctx has ended.
func (e *engine) collectGarbage(ctx context.Context, victims []*rows.File) (*collection, error) {
	return e.runCollection(ctx, victims, purposeSpace)
}

func (e *engine) runCollection(ctx context.Context, victims []*rows.File, purpose collectionPurpose) (*collection, error) {
	select {
	case <-e.index.Built():
	case <-ctx.Done():
	}
	e.collectionMutex.Lock()
	defer e.collectionMutex.Unlock()
	if err := cmp.Or(ctx.Err(), e.disk.GetFailure()); err != nil { // No refresh may follow an unfinished one.
		return nil, err
	}
	c := &collection{engine: e, purpose: purpose, usages: map[uint64]*rows.Usage{}}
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
	if c.refreshesIndex = purpose == purposeKeyErasure || e.isRefreshDue(1); c.refreshesIndex {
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
	e.keyCount.Store(c.keyCount.Load())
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
	lanes, err := e.createLanes(e.getLaneCount())
	if err != nil {
		return err
	}
	laneCount := len(lanes)
	for delay := time.Duration(0); len(lanes) > 0; {
		if c.purpose == purposeSpace {
			c.dropPinnedVictims()
		}
		sample := e.disk.MeasureSpace(e.directory)
		remainingBytes := c.limitVictims(sample)
		e.disk.Space.Reserve(space.Collection, remainingBytes+int64(len(c.victims))) // Victims that need no further copy count too.
		flow.SetBounds(c.getRateBounds(sample, remainingBytes))
		stepLanes := lanes
		if delay > 0 || !c.isLate(sample) { // The lanes take turns.
			lanes = append(lanes[1:], lanes[0])
			stepLanes = lanes[:1]
		}
		byteCount, err := c.advanceLanes(stepLanes, laneCount == 1 && e.converter.MayConvert(sample))
		end := stepLanes[0].keys.Start
		lanes = slices.DeleteFunc(lanes, func(lane *collectionLane) bool { return bytes.Equal(lane.keys.Start, lane.keys.End) })
		if err == nil && (len(lanes) == 0 || e.relocator.isCommitDue(len(stepLanes)) || e.changedKeys.IsFull()) {
			err = e.commitRelocations()
		}
		if err == nil {
			err = e.converter.FinishStep(ctx, end, sample)
		}
		if err != nil {
			return err
		}
		if delay = flow.ReserveBytes(byteCount); !background.WaitUnlessStopping(delay, e.stopping) {
			return context.Canceled
		}
	}
	return e.relocator.writer.FinishAllFiles()
}

// scanKeys takes one step of lane, whose first key it advances. It may run concurrently for other lanes unless mayConvert is set.
func (c *collection) scanKeys(lane *collectionLane, mayConvert bool) error {
	e := c.engine
	defer e.memory.ShrinkCache()
	if c.refreshesIndex {
		e.index.StartScan()
		defer e.index.FinishScan()
	}
	iterator, err := e.newDataIterator(lane.keys)
	if err != nil {
		return err
	}
	end, keyCount, scannedBytes, victimBytes := lane.keys.End, int64(0), 0, 0
	for key, stored := range rows.GetIteratorRows(iterator) {
		if keyCount >= maxStepKeyCount || scannedBytes+victimBytes >= maxStepBytes {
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
				lane.batch.addRow(key, stored)
			}
		case usage == nil || int64(address.Offset+address.Length) > usage.TotalBytes/rows.PageBytes*rows.PayloadBytes:
			err = e.rows.ValidateAddress(address) // The row is later than the start of the collection, or lost.
		default:
			if usage.CountLiveRow(address); usage.IsVictim {
				victimBytes += int(address.Length)
				lane.batch.addRow(key, stored)
			}
		}
		if err != nil {
			break
		}
		scannedBytes += len(key) + len(stored)
		if keyCount++; c.refreshesIndex {
			lane.updates.AddRow(key, address)
		}
	}
	e.index.ApplyUpdates(&lane.updates, index.CauseRefresh, e.rows)
	c.keyCount.Add(keyCount)
	lane.keys.Start, lane.scannedBytes = end, scannedBytes
	return cmp.Or(err, iterator.Close())
}
