package storage

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/forestamp/forestamp/internal/state"
)

const (
	// minFlushGap bounds the rate of small tables when many batches set Sync.
	minFlushGap = 50 * time.Millisecond
	// Flushes wait while level 0 holds maxFillFactor times its compaction threshold.
	maxFillFactor = 3
	// maxIngestedTableBytes splits a flush into tables of the size that compactions expect.
	maxIngestedTableBytes = 64 << 20
)

// flushJob makes the batches between two seals durable.
type flushJob struct {
	metadata      metadata
	ranges        []rowRange
	deferred      deferredGeneration
	deletedRanges []pebble.KeyRange // None overlaps a row of the job.
	recordSync    recordSync
	filterBuilds  [spaceCount]*bloomFilter
	view          *View
	done          chan struct{} // Closed on success; a failure is fatal.
}

// sealJob queues the flush of the batches since the last seal. The caller holds applyMutex.
func (e *engine) sealJob() *flushJob {
	job := &flushJob{metadata: e.applied, done: make(chan struct{})}
	job.recordSync = e.records.sealRecords(&job.metadata)
	job.ranges, job.filterBuilds = e.rows.sealRows()
	job.deferred = e.deferred.sealGeneration()
	e.sealedJobs, e.lastJob, e.modified = append(e.sealedJobs, job), job, false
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

func (e *engine) waitForJob(ctx context.Context, job *flushJob) error {
	select {
	case <-job.done:
		return nil
	case <-e.disk.failed:
		return e.disk.failure
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (e *engine) runFlusher() {
	for {
		// The jitter keeps servers that share a disk from flushing together.
		interval := e.options.FlushInterval*3/4 + rand.N(e.options.FlushInterval/2+1)
		isRequested := false
		select {
		case <-e.stopping:
			return
		case <-e.flushRequested:
			isRequested = true
		case <-time.After(interval):
		}
		started := time.Now()
		e.applyMutex.Lock()
		// A cut only moves the end of a periodic flush, and so adds none.
		if e.modified && len(e.sealedJobs) == 0 {
			e.sealJob()
		} else if e.modified && isRequested {
			sendSignal(e.flushRequested)
		}
		jobs := e.sealedJobs
		e.sealedJobs = nil
		e.applyMutex.Unlock()
		for _, job := range jobs {
			if err := e.runJob(job); err != nil {
				_ = e.disk.recordFailure(fmt.Errorf("flush the store at slot %d: %w", job.metadata.AppliedSlot, err))
				return
			}
		}
		select {
		case <-e.stopping:
		case <-time.After(min(minFlushGap, e.options.FlushInterval) - time.Since(started)):
		}
	}
}

// waitForCompactions paces compactions by the state of level 0, and waits while
// it is too full. It uses the measure by which Pebble starts compactions, not the
// sublevel count: a load in key order raises that without ever causing one.
func (e *engine) waitForCompactions() {
	for e.disk.getFailure() == nil {
		metrics := e.database.Metrics()
		fillFactor := metrics.Levels[0].FillFactor
		if e.pacer.setFillFactor(fillFactor); fillFactor < maxFillFactor || metrics.Compact.NumInProgress == 0 {
			return
		}
		time.Sleep(minFlushGap)
	}
}

func (e *engine) runJob(job *flushJob) error {
	e.waitForCompactions()
	e.flushMutex.Lock()
	defer e.flushMutex.Unlock()
	if err := e.records.syncRecords(job.recordSync); err != nil {
		return err
	}
	tables := tableSetWriter{engine: e}
	if err := errors.Join(e.writeTables(job, &tables), tables.finishTable()); err != nil {
		return err
	}
	if err := e.database.Ingest(context.Background(), tables.paths); err != nil {
		return err
	}
	e.rows.markFlushed(job.ranges)
	e.deferred.dropOldestGeneration()
	e.rows.unflushedBytes.Add(-job.deferred.getBytes())
	e.durable = job.metadata
	if slot := job.metadata.AppliedSlot; e.durableSlot.Swap(uint64(slot)) < uint64(slot) {
		e.options.OnDurable(slot)
	}
	for space, filter := range job.filterBuilds {
		if filter != nil {
			e.startFilterScan(state.Space(space), filter)
		}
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

// writeTables writes separate tables for the metadata, the data, the deletion of
// expired results and the new results, because each compacts differently.
func (e *engine) writeTables(job *flushJob, tables *tableSetWriter) error {
	value, err := json.Marshal(job.metadata)
	if err != nil {
		return err
	}
	if err := tables.writeKey(metadataKey, value); err != nil {
		return err
	}
	firstPeriod := getResultPeriod(job.metadata.ResultsExpireBefore)
	expiredEnd := appendPeriodStart(nil, firstPeriod)
	if firstPeriod > e.firstResultPeriod {
		job.deletedRanges = append(job.deletedRanges, pebble.KeyRange{Start: appendPeriodStart(nil, e.firstResultPeriod), End: expiredEnd})
		e.firstResultPeriod = firstPeriod
	}
	for _, deleted := range job.deletedRanges {
		if err := tables.writeRangeDeletion(deleted.Start, deleted.End); err != nil {
			return err
		}
	}
	references, sources := e.references[:0], make([]*rowTable, len(job.ranges))
	for index, sealed := range job.ranges {
		sources[index] = sealed.table
		for offset := sealed.start; offset < sealed.end; offset += sealed.table.getRow(offset).getSize() {
			sealed.table.prefetchRow(offset + sequentialPrefetchBytes)
			r := sealed.table.getRow(offset)
			if r.isDirty() && (r[rowHeaderBytes] != resultPrefix || bytes.Compare(r.getDatabaseKey(), expiredEnd) >= 0) {
				references = append(references, newRowReference(r, index, offset))
			}
		}
	}
	e.references = references
	for r := range sortNewestRows(references, sources) {
		value = appendValue(value[:0], r.getVersion(), r.getValue())
		if err := tables.writeKey(r.getDatabaseKey(), value); err != nil {
			return err
		}
	}
	return e.writeDeferredTables(job, tables)
}

// tableSetWriter writes ascending keys to tables, none of which spans two key prefixes.
type tableSetWriter struct {
	engine     *engine
	paths      []string
	writer     *sstable.Writer
	prefix     byte
	tableBytes int
}

// writeKey writes a deletion if value is empty.
func (w *tableSetWriter) writeKey(key, value []byte) error {
	if w.writer == nil || w.prefix != key[0] || w.tableBytes >= maxIngestedTableBytes {
		if err := w.startTable(key[0]); err != nil {
			return err
		}
	}
	w.tableBytes += len(key) + len(value)
	if len(value) == 0 {
		return w.writer.Delete(key)
	}
	return w.writer.Set(key, value)
}

func (w *tableSetWriter) writeRangeDeletion(start, end []byte) error {
	if err := w.startTable(start[0]); err != nil {
		return err
	}
	return errors.Join(w.writer.DeleteRange(start, end), w.finishTable())
}

func (w *tableSetWriter) startTable(prefix byte) error {
	if err := w.finishTable(); err != nil {
		return err
	}
	e := w.engine
	path := e.getScratchPath(fmt.Sprintf("%d.sst", len(w.paths)))
	file, err := e.disk.createBulkFile(path)
	if err != nil {
		return err
	}
	w.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), e.databaseOptions.MakeWriterOptions(0, e.database.TableFormat()))
	w.paths, w.prefix, w.tableBytes = append(w.paths, path), prefix, 0
	return nil
}

// finishTable syncs and closes the current table, if there is one.
func (w *tableSetWriter) finishTable() error {
	if w.writer == nil {
		return nil
	}
	writer := w.writer
	w.writer = nil
	return writer.Close()
}
