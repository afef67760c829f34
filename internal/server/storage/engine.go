package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/forestamp/forestamp/internal/server/storage/background"
	"github.com/forestamp/forestamp/internal/server/storage/cache"
	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/index"
	"github.com/forestamp/forestamp/internal/server/storage/indexlog"
	"github.com/forestamp/forestamp/internal/server/storage/inventory"
	"github.com/forestamp/forestamp/internal/server/storage/lsm"
	"github.com/forestamp/forestamp/internal/server/storage/migration"
	"github.com/forestamp/forestamp/internal/server/storage/records"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/snapshot"
	"github.com/forestamp/forestamp/internal/state"
)

// engine is one open store directory. Apply writes to memory and to the
// record files. The flusher periodically seals both, syncs the records, appends the
// rows to a row file, and ingests their addresses and the metadata into Pebble, the ordered
// index, in one atomic step. The vote log covers everything later, so Pebble needs no write-ahead log.
type engine struct {
	disk      *disk.FS
	directory string
	inventory *inventory.Inventory
	options   Options
	keys      schema.KeyCodec
	database  *lsm.Database
	index     *index.Index
	indexLog  *indexlog.Log
	memory    *cache.Store
	deferred  deferredBuffer
	records   *records.Store
	rows      *rows.Files

	appliedSlot, durableSlot atomic.Uint64
	listableSlot             atomic.Uint64 // See flushResolvedSlot.

	// applyMutex makes every seal fall between two batches.
	applyMutex    sync.Mutex
	applied       schema.Metadata // Without the fields that SealRecords sets.
	sealedJobs    []*flushJob     // Not yet started.
	lastJob       *flushJob
	jobCount      uint64
	modified      bool // A batch was applied after the last seal.
	syncRequested bool // One of those batches set Sync.

	// flushMutex is held during a flush, and guards the fields below it.
	flushMutex        sync.Mutex
	durable           schema.Metadata
	firstResultPeriod uint64 // The earlier ones are deleted.
	sorter            cache.RowSorter
	flushedRows       *rows.Writer
	flushedUpdates    index.Updates
	indexPosition     indexlog.Position // As stored in the ordered index.

	changedKeys *index.ChangedKeyFilter

	// checkpointMutex is held while a checkpoint of the point index is written. It is taken before flushMutex.
	checkpointMutex sync.Mutex

	// collectionMutex is held during a collection, and guards relocator. It is taken before flushMutex.
	collectionMutex   sync.Mutex
	relocator         relocator
	keyCount          atomic.Int64 // In DataSpace, as of the last collection.
	hasCountedGarbage atomic.Bool
	pinnedGarbage     atomic.Pointer[pinnedGarbage]
	orderedReadCount  atomic.Int64
	converter         *migration.Converter

	// shrinkMutex is held during shrinkRange. It is taken after collectionMutex and before flushMutex.
	shrinkMutex         sync.Mutex
	tableChangeCount    atomic.Int64 // Rises whenever another pass of the shrinker may free more.
	urgentlyShrunkCount atomic.Int64 // See shrinkChangedTables.

	leases           *snapshot.Leases
	tablesErasedSlot atomic.Uint64

	viewMutex sync.Mutex
	views     map[*View]struct{}

	awaitedJobNumber atomic.Uint64 // See endPacing.
	rangeReadIsSlow  atomic.Bool   // It found many rows that were written since the last seal.
	sparseRanges     chan pebble.KeyRange
	flushRequested   chan struct{}
	flushed          chan struct{} // Wakes the eraser.
	stopping         <-chan struct{}
	stopWorkers      context.CancelFunc
	workers          sync.WaitGroup
}

func openEngine(fileSystem *disk.FS, directory string, inventory *inventory.Inventory, options Options) (*engine, error) {
	budget := newMemoryBudget(options.MemoryBytes)
	ctx, stopWorkers := context.WithCancel(context.Background())
	e := &engine{
		disk: fileSystem, directory: directory, inventory: inventory, options: options, keys: schema.KeyCodec{ShardCount: options.ShardCount},
		views: map[*View]struct{}{}, flushRequested: make(chan struct{}, 1), flushed: make(chan struct{}, 1),
		leases: snapshot.NewLeases(options.clock.Now, options.getErasureQuarter()), stopping: ctx.Done(), stopWorkers: stopWorkers,
		sparseRanges: make(chan pebble.KeyRange, maxSparseRangeCount),
	}
	if err := fileSystem.RemoveAll(e.getScratchPath()); err != nil {
		return nil, err
	}
	err := fileSystem.CreateDirectory(e.getScratchPath())
	if err != nil {
		return nil, err
	}
	if e.rows, err = rows.Open(fileSystem, fileSystem.PathJoin(directory, disk.RowDirectoryName), options.getRowOptions(fileSystem.MeasureSpace(directory))); err != nil {
		return nil, err
	}
	e.flushedRows, e.relocator = rows.NewFlushWriter(e.rows), relocator{files: e.rows, writer: rows.NewWriter(e.rows)}
	if e.database, err = lsm.Open(fileSystem, fileSystem.PathJoin(directory, disk.DatabaseDirectoryName), budget.blockCacheBytes, options.getOpenTableCount(), e.stopping); err != nil {
		return nil, err
	}
	if e.durable, err = schema.ReadMetadata(e.database.DB); err == nil {
		e.indexPosition, err = indexlog.ReadPosition(e.database.DB)
	}
	if err == nil {
		e.records, err = records.Open(fileSystem, fileSystem.PathJoin(directory, disk.RecordDirectoryName), options.getRecordOptions(), &e.durable)
	}
	if err != nil {
		e.stopWorkers()
		return nil, errors.Join(err, e.database.Close())
	}
	e.applied = e.durable
	e.rows.SkipNumbersBelow(e.durable.NextRowFileNumber)
	e.rows.LoadMark(e.durable.RowMark)
	e.appliedSlot.Store(uint64(e.durable.AppliedSlot))
	e.durableSlot.Store(uint64(e.durable.AppliedSlot))
	e.openPointIndex(budget)
	e.memory, e.deferred.generations = cache.NewStore(budget.Sizes, e.keys, e.index, e.reportFailure), []deferredGeneration{{}}
	e.changedKeys = index.NewChangedKeyFilter()
	e.converter = &migration.Converter{Store: migratedEngine{e}, Database: e.database, Rows: e.rows, ShardCount: options.ShardCount, Logger: options.Logger}
	if err = e.upgradeFormat(); err == nil {
		err = inventory.RecordDurableState(e.durable.AppliedSlot, e.durable.Version)
	}
	if err != nil {
		e.stopWorkers()
		e.workers.Wait()
		e.memory.ReleaseMemory()
		e.changedKeys.ReleaseMemory()
		return nil, errors.Join(err, e.database.Close(), e.records.Close())
	}
	e.database.StartPacing()
	e.workers.Go(func() { e.database.RunPacer(options.getErasureRate) })
	e.workers.Go(func() { e.database.RunIndexMonitor(ctx) })
	appliedTime, mayHoldGarbage := e.applied.AppliedSlot.GetEndTime(), e.durable.AppliedSlot > 0 && e.durable.Version >= schema.InventoryFormatVersion
	e.workers.Go(func() {
		_ = fileSystem.RecordFailure(e.memory.BuildResultFilter(e.database.DB, appliedTime, e.stopping))
		if !e.index.IsBuilt() {
			e.buildPointIndex(ctx)
		}
		e.runCollector(ctx)
	})
	e.workers.Go(func() { e.rows.RunDeleter(e.stopping) })
	e.workers.Go(e.runFlusher)
	e.workers.Go(func() { e.runCheckpointer(ctx) })
	e.workers.Go(func() { e.runEraser(ctx, mayHoldGarbage) })
	e.workers.Go(func() { e.runShrinker(ctx) })
	e.workers.Go(func() { e.runTableRepair(ctx) })
	e.workers.Go(e.runGapDeleter)
	e.workers.Go(func() { e.leases.RunExpirer(e.stopping) })
	e.workers.Go(e.runFileMonitor)
	return e, nil
}

// reportFailure receives a flipped bit of the point index or the write buffer. No later write succeeds, and a read must check for the failure afterwards.
func (e *engine) reportFailure(err error) { _ = e.disk.RecordFailure(err) }

// getScratchPath returns a path in the directory of files that no restart needs.
func (e *engine) getScratchPath(elements ...string) string {
	return e.disk.PathJoin(append([]string{e.directory, disk.ScratchDirectoryName}, elements...)...)
}

func validateBatch(batch *state.WriteBatch, appliedSlot state.Slot) error {
	if batch.AppliedSlot < appliedSlot {
		return fmt.Errorf("write batch has slot %d, below the applied slot %d", batch.AppliedSlot, appliedSlot)
	}
	for _, record := range batch.Records {
		if record.Slot <= appliedSlot || record.Slot > batch.AppliedSlot {
			return fmt.Errorf("record has slot %d, expected %d to %d", record.Slot, appliedSlot+1, batch.AppliedSlot)
		}
		appliedSlot = record.Slot
	}
	for i := range batch.Entries {
		if length := len(batch.Entries[i].Key); length > schema.MaxKeyBytes {
			return fmt.Errorf("entry %d has a key of %d bytes, the limit is %d", i, length, schema.MaxKeyBytes)
		} else if batch.Entries[i].Space == state.DeferredSpace && length < schema.SlotKeyBytes {
			return fmt.Errorf("deferred entry %d has a key of %d bytes, the minimum is %d", i, length, schema.SlotKeyBytes)
		} else if batch.Entries[i].Space == state.ResultSpace && length != schema.ResultKeyBytes {
			return fmt.Errorf("result entry %d has a key of %d bytes, expected %d", i, length, schema.ResultKeyBytes)
		}
	}
	return nil
}

func (e *engine) applyBatch(batch *state.WriteBatch, view *View) error {
	if err := e.waitForRoom(); err != nil {
		return err
	}
	e.applyMutex.Lock()
	defer e.applyMutex.Unlock()
	if err := validateBatch(batch, e.applied.AppliedSlot); err != nil {
		return err
	}
	if err := e.records.AppendRecords(batch.Records); err != nil {
		return err
	}
	e.memory.WriteEntries(batch.Entries)
	for i := range batch.Entries {
		if entry := &batch.Entries[i]; entry.Space == state.DeferredSpace {
			e.memory.AddUnflushedBytes(int64(e.deferred.putEntry(entry)))
		}
	}
	e.modified = true
	e.applied.AppliedSlot, e.applied.EffectSum = batch.AppliedSlot, batch.EffectSum
	e.applied.RecordsNeededAfter = max(e.applied.RecordsNeededAfter, batch.RecordsNeededAfter)
	if batch.ResultsExpireBefore > string(e.applied.ResultsExpireBefore) {
		e.applied.ResultsExpireBefore = []byte(batch.ResultsExpireBefore)
	}
	e.appliedSlot.Store(uint64(batch.AppliedSlot))
	if view != nil {
		view.job = e.sealJob()
		view.job.view = view
	}
	if batch.Sync {
		e.endPacing(e.jobCount)
	}
	if e.syncRequested = e.syncRequested || batch.Sync; e.isFlushDue() {
		background.SendSignal(e.flushRequested)
	}
	return nil
}

// isFlushDue reports whether the next flush must not wait for its interval. The caller holds applyMutex.
func (e *engine) isFlushDue() bool {
	return e.syncRequested || e.records.IsFlushDue() || e.rangeReadIsSlow.Load() || e.memory.IsFlushDue() ||
		e.disk.UnsealedLogBytes.Load() >= e.options.getLogFlushBytes()
}

// close makes the applied batches durable and releases all resources. No other method may be running.
func (e *engine) close() error {
	err := e.flushBatches()
	e.stopWorkers()
	e.workers.Wait()
	e.indexLog.Close()
	for view := range e.views {
		err = cmp.Or(err, view.snapshot.Close())
	}
	e.memory.ReleaseMemory()
	e.changedKeys.ReleaseMemory()
	return cmp.Or(err, e.database.Close(), e.records.Close(), e.flushedRows.CloseFiles(), e.relocator.writer.CloseFiles(), e.rows.Close())
}
