package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/forestamp/forestamp/internal/state"
)

// engine is one open store directory. Apply writes to memory and to the
// record files. The flusher periodically seals both, syncs the records, appends the
// rows to a row file, and ingests their addresses and the metadata into Pebble, the ordered
// index, in one atomic step. The vote log covers everything later, so Pebble needs no write-ahead log.
type engine struct {
	disk            *guardedFS
	directory       string
	inventory       *inventory
	options         Options
	keys            keyCodec
	database        *pebble.DB
	databaseOptions *pebble.Options
	pacer           *compactionPacer
	scheduler       *compactionScheduler
	memory          *memoryStore
	deferred        deferredBuffer
	records         *recordStore
	rows            *rowFiles

	appliedSlot, durableSlot atomic.Uint64

	// applyMutex makes every seal fall between two batches.
	applyMutex    sync.Mutex
	applied       metadata    // Without the fields that sealRecords sets.
	sealedJobs    []*flushJob // Not yet started.
	lastJob       *flushJob
	modified      bool // A batch was applied after the last seal.
	syncRequested bool // One of those batches set Sync.

	// flushMutex is held during a flush, and guards the fields below it.
	flushMutex        sync.Mutex
	durable           metadata
	firstResultPeriod uint64 // The earlier ones are deleted.
	sorter            rowSorter
	flushedRows       *rowWriter
	flushedUpdates    indexUpdates

	changedKeys changedKeyFilter

	// collectionMutex is held during a collection, and guards relocator. It is taken before flushMutex.
	collectionMutex   sync.Mutex
	relocator         relocator
	keyCount          atomic.Int64 // In DataSpace, as of the last collection.
	hasCountedGarbage atomic.Bool
	orderedReadCount  atomic.Int64
	// unreclaimedKeys is nil, or the converted range whose inline values a long view has kept.
	unreclaimedKeys     atomic.Pointer[keyRange]
	hasFoundInlineValue atomic.Bool // In any collection of this process.
	isConversionPaused  atomic.Bool // Inline values were left since the last collection began.
	isCopyingVictims    atomic.Bool

	// shrinkMutex is held during shrinkRange. It is taken after collectionMutex and before flushMutex.
	shrinkMutex            sync.Mutex
	areTablesShrunk        atomic.Bool  // Another pass of runShrinker would free nothing.
	shrinkerPauseCount     atomic.Int64 // Rises whenever runShrinker is idle, leaves a range unchanged or begins a pass.
	shrinkerPassCount      atomic.Int64 // Rises after a pass that has shrunk nothing, and while none is needed.
	shrunkRangeCount       atomic.Int64
	hasSkippedGarbage      atomic.Bool // A pass has found a range that it shrinks only for a waiter.
	reclamationWaiterCount atomic.Int64
	viewWaiterCount        atomic.Int64 // The waiters for which the views must be released.

	leases           leaseTable
	tablesErasedSlot atomic.Uint64

	viewMutex sync.Mutex
	views     map[*View]struct{}

	iterators *iteratorLimiter

	rangeReadIsSlow atomic.Bool // It found many rows that were written since the last seal.
	sparseRanges    chan pebble.KeyRange
	flushRequested  chan struct{}
	flushed         chan struct{} // Wakes the eraser.
	stopping        <-chan struct{}
	stopWorkers     context.CancelFunc
	workers         sync.WaitGroup
}

func openEngine(disk *guardedFS, directory string, inventory *inventory, options Options) (*engine, error) {
	budget := newMemoryBudget(options.MemoryBytes)
	ctx, stopWorkers := context.WithCancel(context.Background())
	e := &engine{
		disk: disk, directory: directory, inventory: inventory, options: options, keys: keyCodec{options.ShardCount}, databaseOptions: newDatabaseOptions(disk, budget),
		views: map[*View]struct{}{}, flushRequested: make(chan struct{}, 1), flushed: make(chan struct{}, 1),
		stopping: ctx.Done(), stopWorkers: stopWorkers, sparseRanges: make(chan pebble.KeyRange, maxSparseRangeCount),
	}
	e.iterators = newIteratorLimiter(int64(budget.blockCacheBytes))
	e.pacer = newCompactionPacer(disk, e.stopping)
	e.databaseOptions.FS, e.databaseOptions.CompactionConcurrencyRange = e.pacer, e.pacer.getConcurrencyRange
	e.databaseOptions.MaxOpenFiles, _ = splitOpenFiles(options.OpenTableCount)
	if err := disk.RemoveAll(e.getScratchPath()); err != nil {
		return nil, err
	}
	err := disk.createDirectory(e.getScratchPath())
	if err != nil {
		return nil, err
	}
	scaleTableSizes(e.databaseOptions, disk.measureSpace(directory))
	if e.rows, err = openRowFiles(disk, disk.PathJoin(directory, rowDirectoryName), options); err != nil {
		return nil, err
	}
	e.flushedRows, e.relocator.writer = newRowWriter(e.rows), newRowWriter(e.rows)
	e.flushedRows.appendBlock = new(compressor).appendBlock // Only the first write of a row may skip its compression.
	if e.database, e.scheduler, err = openDatabase(disk.PathJoin(directory, databaseDirectoryName), e.databaseOptions); err != nil {
		return nil, fmt.Errorf("open state database: %w", err)
	}
	if e.durable, err = readMetadata(e.database); err == nil {
		e.records, err = openRecordStore(disk, disk.PathJoin(directory, recordDirectoryName), options, &e.durable)
	}
	if err != nil {
		e.stopWorkers()
		return nil, errors.Join(err, e.database.Close())
	}
	e.applied, e.rows.nextNumber = e.durable, max(e.rows.nextNumber, e.durable.NextRowFileNumber)
	e.appliedSlot.Store(uint64(e.durable.AppliedSlot))
	e.durableSlot.Store(uint64(e.durable.AppliedSlot))
	e.memory, e.deferred.generations = newMemoryStore(budget, e.keys, newPointIndex(budget, options.ignoredFingerprintBitCount)), []deferredGeneration{{}}
	e.changedKeys.filter = newBloomFilter(changedKeyFilterBytes)
	if err = e.upgradeFormat(); err == nil {
		err = inventory.recordDurableState(e.durable.AppliedSlot, e.durable.Version)
	}
	if err != nil {
		e.stopWorkers()
		e.workers.Wait()
		e.memory.releaseMemory()
		e.changedKeys.filter.memory.unmapPages()
		return nil, errors.Join(err, e.database.Close(), e.records.close())
	}
	e.pacer.isPacing.Store(true)
	e.workers.Go(e.runPacer)
	e.workers.Go(func() { e.runIndexMonitor(ctx) })
	appliedTime, mayHoldGarbage := e.applied.AppliedSlot.GetEndTime(), e.durable.AppliedSlot > 0 && e.durable.Version == storeFormatVersion
	e.workers.Go(func() {
		e.buildResultFilter(appliedTime)
		e.buildPointIndex(ctx)
		e.runCollector(ctx)
	})
	e.workers.Go(func() { e.rows.runDeleter(e.stopping) })
	e.workers.Go(e.runFlusher)
	e.workers.Go(func() { e.runEraser(ctx, mayHoldGarbage) })
	e.workers.Go(func() { e.runShrinker(ctx) })
	e.workers.Go(e.runGapDeleter)
	e.workers.Go(e.runLeaseExpirer)
	e.workers.Go(e.runFileMonitor)
	return e, nil
}

const scratchDirectoryName = "scratch"

// getScratchPath returns a path in the directory of files that no restart needs.
func (e *engine) getScratchPath(elements ...string) string {
	return e.disk.PathJoin(append([]string{e.directory, scratchDirectoryName}, elements...)...)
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
		if length := len(batch.Entries[i].Key); length > maxKeyBytes {
			return fmt.Errorf("entry %d has a key of %d bytes, the limit is %d", i, length, maxKeyBytes)
		} else if batch.Entries[i].Space == state.DeferredSpace && length < slotKeyBytes {
			return fmt.Errorf("deferred entry %d has a key of %d bytes, the minimum is %d", i, length, slotKeyBytes)
		} else if batch.Entries[i].Space == state.ResultSpace && length != resultKeyBytes {
			return fmt.Errorf("result entry %d has a key of %d bytes, expected %d", i, length, resultKeyBytes)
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
	if err := e.records.appendRecords(batch.Records); err != nil {
		return err
	}
	e.memory.writeEntries(batch.Entries)
	for i := range batch.Entries {
		if entry := &batch.Entries[i]; entry.Space == state.DeferredSpace {
			e.memory.buffer.unflushedBytes.Add(int64(e.deferred.putEntry(entry)))
		}
	}
	e.modified = true
	e.applied.AppliedSlot = batch.AppliedSlot
	e.applied.RecordsNeededAfter = max(e.applied.RecordsNeededAfter, batch.RecordsNeededAfter)
	if batch.ResultsExpireBefore > string(e.applied.ResultsExpireBefore) {
		e.applied.ResultsExpireBefore = []byte(batch.ResultsExpireBefore)
	}
	e.appliedSlot.Store(uint64(batch.AppliedSlot))
	if view != nil {
		view.job = e.sealJob()
		view.job.view = view
	}
	if e.syncRequested = e.syncRequested || batch.Sync; e.isFlushDue() {
		sendSignal(e.flushRequested)
	}
	return nil
}

// isFlushDue reports whether the next flush must not wait for its interval. The caller holds applyMutex.
func (e *engine) isFlushDue() bool {
	return e.syncRequested || e.records.isFlushDue() || e.rangeReadIsSlow.Load() || e.memory.buffer.unflushedBytes.Load() >= e.memory.buffer.getFlushBytes() ||
		e.disk.unsealedLogBytes.Load() >= e.options.getLogFlushBytes()
}

// close makes the applied batches durable and releases all resources. No other method may be running.
func (e *engine) close() error {
	err := e.flushBatches()
	e.stopWorkers()
	e.workers.Wait()
	for view := range e.views {
		err = cmp.Or(err, view.snapshot.Close())
	}
	e.memory.releaseMemory()
	e.changedKeys.filter.memory.unmapPages()
	return cmp.Or(err, e.database.Close(), e.records.close(), e.flushedRows.closeFiles(), e.relocator.writer.closeFiles(), e.rows.close())
}
