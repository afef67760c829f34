package storage

import (
	"context"
	"errors"
	"time"

	"github.com/forestamp/forestamp/internal/server/storage/background"
	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/index"
	"github.com/forestamp/forestamp/internal/server/storage/indexlog"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
)

const (
	checkpointCheckInterval = time.Second
	// checkpointRetryInterval follows a failed checkpoint.
	checkpointRetryInterval = time.Minute
	// Under a shorter erasure bound the point index is not persisted, because eraseIndexedKeys can take hours.
	minPersistentErasureBound = 24 * time.Hour
)

func (o *Options) mayPersistIndex() bool { return o.ErasureBound >= minPersistentErasureBound }

// openPointIndex loads the point index of the recovered rows, or else leaves an empty one to be built. It precedes all
// reads and writes, which would otherwise compete with it through the ordered index.
func (e *engine) openPointIndex(budget memoryBudget) {
	createIndex := func() *index.Index {
		return index.New(budget.pointIndexBytes, budget.overflowFilterBytes, e.options.ignoredFingerprintBitCount, e.reportFailure)
	}
	e.index, e.indexLog = createIndex(), indexlog.New(e.disk, e.disk.PathJoin(e.directory, disk.IndexDirectoryName), e.options.indexLogLimits)
	var err error
	// An earlier release would change rows and keep the position.
	if e.indexPosition != (indexlog.Position{}) && e.durable.Version >= schema.FormatVersion && e.options.mayPersistIndex() {
		started := time.Now()
		if err = e.indexLog.Load(e.index, e.indexPosition); err == nil {
			e.keyCount.Store(e.index.FinishLoad())
			e.options.Logger.Info("loaded the point index", "slot_count", e.keyCount.Load(), "duration", time.Since(started))
			return
		}
		e.options.Logger.Warn("building the point index, because its files do not match the store", "cause", err)
		e.index.ReleaseMemory()
		e.index = createIndex()
	}
	e.indexLog.DeleteFiles(err)
}

// logIndexUpdates adds the next position to tables, and starts to write the file of their updates. The caller holds flushMutex.
func (e *engine) logIndexUpdates(tables *tableSetWriter) (indexlog.Position, error) {
	updates, previous := tables.indexUpdates, e.indexPosition
	position := e.indexLog.GetNextPosition(previous, updates != nil && updates.GetCount() > 0)
	if position == previous {
		return position, nil
	}
	if position != (indexlog.Position{}) && previous != (indexlog.Position{}) {
		cause := index.CauseRelocation
		if updates == &e.flushedUpdates {
			cause = index.CauseFlush
		}
		tables.syncs.Go(func() error {
			e.indexLog.WriteUpdates(e.index, previous, position, updates, cause)
			return nil
		})
	}
	return position, tables.writeKey(schema.IndexPositionKey, position.AppendEncoded(nil))
}

// runCheckpointer writes a checkpoint of the point index whenever one is due and fits the disk.
func (e *engine) runCheckpointer(ctx context.Context) {
	for delay := checkpointCheckInterval; e.options.mayPersistIndex() && background.WaitUnlessStopping(delay, e.stopping); {
		delay = checkpointCheckInterval
		sample := e.disk.MeasureSpace(e.directory)
		if e.index.IsBuilt() && e.indexLog.HasRoom(e.index, sample) && e.indexLog.IsCheckpointDue(e.index, sample) && e.writeCheckpoint(ctx) != nil {
			delay = checkpointRetryInterval
		}
	}
}

// writeCheckpoint requires a built index. An error is not fatal.
func (e *engine) writeCheckpoint(ctx context.Context) error {
	e.checkpointMutex.Lock()
	defer e.checkpointMutex.Unlock()
	err := e.activateIndexLog()
	if err == nil {
		err = e.indexLog.WriteCheckpoint(ctx, e.index, func() indexlog.Position {
			e.flushMutex.Lock()
			defer e.flushMutex.Unlock()
			return e.indexPosition
		})
	}
	if err != nil && ctx.Err() == nil && !errors.Is(err, indexlog.ErrImageVoided) {
		e.indexLog.DeleteFiles(err)
	}
	return err
}

// activateIndexLog gives the store a position, from which on all ingestions are logged.
func (e *engine) activateIndexLog() error {
	e.flushMutex.Lock()
	defer e.flushMutex.Unlock()
	if e.durable.Version < schema.FormatVersion {
		return errors.New("the store has no flush of the current format")
	}
	if err := e.indexLog.Activate(); err != nil {
		return err
	}
	return e.disk.RecordFailure(e.ingestTables(func(*tableSetWriter) error { return nil }))
}

// eraseIndexedKeys removes the hashes of the keys that are durably deleted from the point index and its files. It
// returns the last of the collections that it has run for that.
func (e *engine) eraseIndexedKeys(ctx context.Context) (c *collection, err error) {
	if !e.options.mayPersistIndex() {
		return e.collectGarbage(ctx, nil)
	}
	for count := 0; count < e.index.GetErasureRefreshCount(); count++ {
		if c, err = e.runCollection(ctx, nil, purposeKeyErasure); err != nil {
			return nil, err
		}
	}
	if !e.indexLog.HasRoom(e.index, e.disk.MeasureSpace(e.directory)) || e.writeCheckpoint(ctx) != nil && ctx.Err() == nil {
		e.indexLog.DeleteFiles(errors.New("the erasure pass could not replace the checkpoint"))
	}
	return c, ctx.Err()
}
