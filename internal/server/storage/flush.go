package storage

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"
)

// minFlushGap bounds the rate of small tables when many batches set Sync.
const minFlushGap = 50 * time.Millisecond

// flushJob makes the batches between two seals durable.
type flushJob struct {
	metadata          metadata
	ranges            []rowRange
	deferred          deferredGeneration
	recordSync        recordSync
	keepsValuesInline bool   // A collection converts them later.
	tablePrefix       string // Of the tables' names in the scratch directory.
	view              *View
	done              chan struct{} // Closed on success; a failure is fatal.
}

// sealJob queues the flush of the batches since the last seal. The caller holds applyMutex.
func (e *engine) sealJob() *flushJob {
	job := &flushJob{metadata: e.applied, done: make(chan struct{})}
	job.recordSync = e.records.sealRecords(&job.metadata)
	job.ranges = e.memory.sealRows(&job.metadata)
	job.deferred = e.deferred.sealGeneration()
	e.rangeReadIsSlow.Store(false)
	e.disk.unsealedLogBytes.Store(0)
	e.sealedJobs, e.lastJob, e.modified, e.syncRequested = append(e.sealedJobs, job), job, false, false
	return job
}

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
	sendSignal(e.flushRequested)
	return e.waitForJob(context.Background(), job)
}

// waitForRoom waits while too many rows, records or logged batches are unflushed: for the flush in progress, and only then for a new one.
func (e *engine) waitForRoom() error {
	hasRoom := func() bool {
		return e.memory.buffer.unflushedBytes.Load() < e.memory.buffer.getMaxBytes() && e.records.hasRoom() &&
			e.disk.unsealedLogBytes.Load() < 2*e.options.getLogFlushBytes()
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

func (e *engine) waitForJob(ctx context.Context, job *flushJob) error {
	select {
	case <-job.done:
		return nil
	case <-e.disk.failed:
		return e.disk.failure
	case <-e.stopping:
		select {
		case <-job.done:
			return nil
		default:
			return fmt.Errorf("%w: %w", errStoreReplaced, errWriteCanceled)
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
			sendSignal(e.flushRequested)
		}
		jobs := e.sealedJobs
		e.sealedJobs = nil
		e.applyMutex.Unlock()
		for _, job := range jobs {
			if e.durable.Version == storeFormatVersion { // A collection waits for the flush of the format version.
				e.waitForReclamation(e.memory.buffer.unflushedBytes.Load(), e.isCopyingVictims.Load)
			}
			if err := e.runJob(job); err != nil {
				_ = e.disk.recordFailure(fmt.Errorf("flush the store at slot %d: %w", job.metadata.AppliedSlot, err))
				return
			}
		}
		// An obsolete request must not postpone the periodic flush.
		if len(jobs) > 0 || !isRequested {
			timer.Reset(drawInterval())
		}
		select {
		case <-e.stopping:
		case <-time.After(min(minFlushGap, e.options.FlushInterval) - time.Since(started)):
		}
	}
}

func (e *engine) runJob(job *flushJob) error {
	if e.options.BeforeFlush != nil {
		if err := e.options.BeforeFlush(); err != nil {
			return err
		}
	}
	e.waitForCompactions()
	e.flushMutex.Lock()
	defer e.flushMutex.Unlock()
	if err := e.ingestTables(func(tables *tableSetWriter) error { return e.writeTables(job, tables) }); err != nil {
		return err
	}
	if len(e.flushedUpdates.updates) > 0 {
		e.areTablesShrunk.Store(false)
	}
	e.changedKeys.addKeys(&e.flushedUpdates)
	e.memory.index.applyWrites(&e.flushedUpdates, causeFlush, e.rows)
	e.flushedRows.finishFiles()
	e.memory.markFlushed(job.ranges)
	e.memory.shrinkCache()
	e.deferred.dropOldestGeneration()
	e.memory.buffer.unflushedBytes.Add(-job.deferred.getBytes())
	e.durable = job.metadata
	if err := e.inventory.recordDurableState(job.metadata.AppliedSlot, job.metadata.Version); err != nil {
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
	sendSignal(e.flushed)
	return nil
}
