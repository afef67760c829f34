package storage

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/forestamp/forestamp/internal/server/storage/background"
	"github.com/forestamp/forestamp/internal/server/storage/cache"
	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/index"
	"github.com/forestamp/forestamp/internal/server/storage/records"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/space"
	"github.com/forestamp/forestamp/internal/state"
)

// minFlushGap bounds the rate of small tables when many batches set Sync.
const minFlushGap = 50 * time.Millisecond

// flushJob makes the batches between two seals durable.
type flushJob struct {
	number            uint64 // From 1, in the order of the seals.
	metadata          schema.Metadata
	ranges            []cache.RowRange
	deferred          deferredGeneration
	recordSync        records.PendingSync
	keepsValuesInline bool   // A collection converts them later.
	tablePrefix       string // Of the tables' names in the scratch directory.
	view              *View
	done              chan struct{} // Closed on success; a failure is fatal.
}

// sealJob queues the flush of the batches since the last seal. The caller holds applyMutex.
func (e *engine) sealJob() *flushJob {
	if getVersion := e.options.GetActiveVersion; getVersion != nil {
		e.applied.Version = max(e.applied.Version, getVersion())
	}
	e.jobCount++
	job := &flushJob{number: e.jobCount, metadata: e.applied, done: make(chan struct{})}
	if e.syncRequested || e.rangeReadIsSlow.Load() {
		e.endPacing(job.number)
	}
	job.recordSync = e.records.SealRecords(&job.metadata)
	job.ranges = e.memory.SealRows(&job.metadata)
	job.deferred = e.deferred.sealGeneration()
	e.rangeReadIsSlow.Store(false)
	e.disk.UnsealedLogBytes.Store(0)
	e.sealedJobs, e.lastJob, e.modified, e.syncRequested = append(e.sealedJobs, job), job, false, false
	return job
}

// endPacing lets the jobs up to jobNumber run at full speed.
func (e *engine) endPacing(jobNumber uint64) {
	for current := e.awaitedJobNumber.Load(); current < jobNumber && !e.awaitedJobNumber.CompareAndSwap(current, jobNumber); {
		current = e.awaitedJobNumber.Load()
	}
}

func (e *engine) isJobAwaited(job *flushJob) bool { return job.number <= e.awaitedJobNumber.Load() }

// flushBatches returns when every applied batch is durable.
func (e *engine) flushBatches() error {
	e.applyMutex.Lock()
	if e.modified {
		e.sealJob()
	}
	job := e.lastJob
	e.applyMutex.Unlock()
	if job == nil {
		return nil
	}
	background.SendSignal(e.flushRequested)
	return e.waitForJob(context.Background(), job)
}

// waitForRoom waits while too many rows, records or logged batches are unflushed: for the flush in progress, and only then for a new one.
func (e *engine) waitForRoom() error {
	hasRoom := func() bool {
		return e.memory.HasRoom() && e.records.HasRoom() &&
			e.disk.UnsealedLogBytes.Load() < 2*e.options.getLogFlushBytes()
	}
	if hasRoom() {
		return nil
	}
	e.applyMutex.Lock()
	job := e.lastJob
	e.applyMutex.Unlock()
	if job != nil {
		if err := e.waitForJob(context.Background(), job); err != nil || hasRoom() {
			return err
		}
	}
	return e.flushBatches()
}

// waitForJob is waitForPacedJob, but lets the flush run at full speed.
func (e *engine) waitForJob(ctx context.Context, job *flushJob) error {
	e.endPacing(job.number)
	return e.waitForPacedJob(ctx, job)
}

func (e *engine) waitForPacedJob(ctx context.Context, job *flushJob) error {
	select {
	case <-job.done:
		return nil
	case <-e.disk.Failed():
		return e.disk.GetFailure()
	case <-e.stopping:
		select {
		case <-job.done:
			return nil
		default:
			return fmt.Errorf("%w: %w", errStoreReplaced, disk.ErrWriteCanceled)
		}
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (e *engine) runFlusher() {
	// The jitter keeps servers that share a disk from flushing together.
	drawInterval := func() time.Duration { return e.options.FlushInterval*3/4 + rand.N(e.options.FlushInterval/2+1) }
	for timer := time.NewTimer(drawInterval()); ; {
		isRequested := false
		select {
		case <-e.stopping:
			return
		case <-e.flushRequested:
			isRequested = true
		case <-timer.C:
		}
		started := time.Now()
		e.applyMutex.Lock()
		// A cut only moves the end of the next flush. A request that a full buffer
		// made during the last flush is obsolete.
		if e.modified && len(e.sealedJobs) == 0 && (!isRequested || e.isFlushDue()) {
			e.sealJob()
		} else if e.syncRequested {
			background.SendSignal(e.flushRequested)
		}
		jobs := e.sealedJobs
		e.sealedJobs = nil
		e.applyMutex.Unlock()
		for _, job := range jobs {
			if err := e.runJob(job); err != nil {
				_ = e.disk.RecordFailure(fmt.Errorf("flush the store at slot %d: %w", job.metadata.AppliedSlot, err))
				return
			}
		}
		// An obsolete request must not postpone the periodic flush.
		if len(jobs) > 0 || !isRequested {
			timer.Reset(drawInterval() - min(time.Since(started), e.options.FlushInterval/2))
		}
		select {
		case <-e.stopping:
		case <-time.After(min(minFlushGap, e.options.FlushInterval) - time.Since(started)):
		}
	}
}

func (e *engine) runJob(job *flushJob) error {
	if e.durable.Version >= schema.FormatVersion { // A collection waits for the flush of the format version.
		defer e.disk.Space.Release(space.Flush)
		if err := e.reserveSpace(space.Flush, e.memory.GetUnflushedBytes()); err != nil {
			return err
		}
	}
	e.database.WaitForCompactions()
	e.flushMutex.Lock()
	defer e.flushMutex.Unlock()
	if err := e.ingestTables(func(tables *tableSetWriter) error { return e.writeTables(job, tables) }); err != nil {
		return err
	}
	e.disk.Space.Release(space.Flush) // The files now take that space, and a caller that awaits the job may measure it.
	if e.flushedUpdates.GetCount() > 0 {
		e.tableChangeCount.Add(1)
	}
	e.changedKeys.AddKeys(&e.flushedUpdates)
	e.index.ApplyWrites(&e.flushedUpdates, index.CauseFlush, e.rows)
	e.flushedRows.FinishFiles()
	e.memory.MarkFlushed(job.ranges)
	e.memory.ShrinkCache()
	e.deferred.dropOldestGeneration()
	e.memory.AddUnflushedBytes(-job.deferred.getBytes())
	e.durable = job.metadata
	if err := e.inventory.RecordDurableState(job.metadata.AppliedSlot, job.metadata.Version); err != nil {
		return err
	}
	if slot := job.metadata.AppliedSlot; e.durableSlot.Swap(uint64(slot)) < uint64(slot) {
		e.options.OnDurable(slot)
	}
	if job.view != nil {
		job.view.pinState()
	}
	job.ranges, job.deferred = nil, nil
	if err := e.applyRetention(&job.metadata); err != nil {
		return err
	}
	close(job.done)
	background.SendSignal(e.flushed)
	return nil
}

// applyRetention runs after each flush.
func (e *engine) applyRetention(durable *schema.Metadata) error {
	pinnedAfter := e.leases.ExpireLeases()
	if err := e.records.ApplyBounds(durable, pinnedAfter); err != nil {
		return err
	}
	// Deferred entries are deleted up to the compacted slot, which must also pass those that no record follows.
	compactedSlot, expiredSlot := e.records.GetExpiredSlots(durable, pinnedAfter)
	err := e.visitDeferred(compactedSlot, expiredSlot, nil, func(entry state.Entry) bool {
		compactedSlot = schema.GetDeferredSlot(entry.Key)
		return true
	})
	e.records.RaiseCompactedSlot(compactedSlot)
	return err
}
