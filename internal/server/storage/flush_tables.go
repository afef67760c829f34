package storage

import (
	"encoding/json"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// ingestTables atomically adds to Pebble what write writes. The caller holds flushMutex.
//
// Pebble separates values only in its own flushes and compactions, so the rows pass through one
// batch. That becomes one memtable, whose flush is one change of the manifest.
func (e *engine) ingestTables(write func(*tableSetWriter) error) error {
	const headerBytes = 1 << 10
	tables := tableSetWriter{e.database.NewBatchWithSize(headerBytes + int(min(e.memory.buffer.unflushedBytes.Load(), e.memory.buffer.getFlushBytes()*9/8)))}
	err := write(&tables)
	if err == nil {
		err = tables.batch.Commit(pebble.NoSync)
	}
	if err := errors.Join(err, tables.batch.Close()); err != nil {
		return err
	}
	return e.disk.runUntilFailed(e.database.Flush)
}

// writeTables syncs the job's records, and writes its metadata, deletions, rows and deferred entries.
func (e *engine) writeTables(job *flushJob, tables *tableSetWriter) error {
	if err := e.records.syncRecords(job.recordSync); err != nil {
		return err
	}
	value, err := json.Marshal(job.metadata)
	if err != nil {
		return err
	}
	if err := tables.writeKey(metadataKey, value); err != nil {
		return err
	}
	if firstPeriod := getResultPeriod(job.metadata.ResultsExpireBefore); firstPeriod > e.firstResultPeriod {
		if err := tables.writeRangeDeletions(pebble.KeyRange{Start: appendPeriodStart(nil, e.firstResultPeriod), End: appendPeriodStart(nil, firstPeriod)}); err != nil {
			return err
		}
		e.firstResultPeriod = firstPeriod
	}
	e.sorter.distributeRows(job.ranges, &job.metadata)
	for bin := range binCount {
		if e.sorter.binOffsets[bin] == e.sorter.binOffsets[bin+1] {
			continue
		}
		for r := range e.sorter.sortBin(bin) {
			key := r.getDatabaseKey()
			if key[0] == resultPrefix && getResultPeriod(getEntryKey(key)) < e.firstResultPeriod {
				continue
			}
			if err := tables.writeKey(key, r.getDatabaseValue()); err != nil {
				return err
			}
		}
	}
	return e.writeDeferredTables(job, tables)
}

// tableSetWriter collects the changes of one flush.
type tableSetWriter struct{ batch *pebble.Batch }

// writeKey writes a deletion if value is empty.
func (w *tableSetWriter) writeKey(key, value []byte) error {
	if len(value) == 0 {
		return w.batch.Delete(key, nil)
	}
	return w.batch.Set(key, value, nil)
}

func (w *tableSetWriter) writeRangeDeletions(ranges ...pebble.KeyRange) (err error) {
	for _, deleted := range ranges {
		err = errors.Join(err, w.batch.DeleteRange(deleted.Start, deleted.End, nil))
	}
	return err
}
