package storage

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/storage/cache"
	"github.com/forestamp/forestamp/internal/server/storage/index"
	"github.com/forestamp/forestamp/internal/server/storage/lsm"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
)

const (
	// The data of a flush is halved by shard until each part has at most
	// targetTableBytes. All flushes thus end their tables at the same keys, which
	// lets Pebble compact one part of level 0 at a time, and in a load in shard order
	// puts most tables straight into the bottom level.
	targetTableBytes = 12 << 20
	// typicalIndexEntryBytes is the size of a key and an address in a table.
	typicalIndexEntryBytes = 32
	// maxIngestedTableBytes splits a shard that has more data.
	maxIngestedTableBytes = 64 << 20
	// maxIngestedTopLevelBytes bounds the top-level index of a table, which only long keys with a common prefix reach.
	maxIngestedTopLevelBytes = 256 << 10
	// After maxSeparateTableCount tables, periods share one. The IDs of callers with wrong clocks can fall in thousands.
	maxSeparateTableCount = 16
	// The files of a flush are synced concurrently, so that a busy disk delays it once and not once per file.
	maxConcurrentSyncCount = 8
	// A result of minIsolatedResultBytes or more has a block of its own, after a tombstone; see writeResult.
	minIsolatedResultBytes = 128 << 10
)

// getResultRemovalDelay returns how long an expired result stays in the ordered index: until the end of its period, and the next flush.
func (o *Options) getResultRemovalDelay() time.Duration {
	return time.Millisecond<<schema.PeriodShift + o.FlushInterval*5/4
}

// ingestTables atomically adds to Pebble what write writes. The caller holds flushMutex.
func (e *engine) ingestTables(write func(*tableSetWriter) error) error {
	tables := tableSetWriter{engine: e, options: e.database.GetWriterOptions(0)}
	tables.options.Compression = sstable.NoCompression // Addresses do not compress, and results expire.
	tables.syncs.SetLimit(maxConcurrentSyncCount)
	position, err := e.indexPosition, write(&tables)
	if err == nil {
		position, err = e.logIndexUpdates(&tables)
	}
	tables.finishTable()
	if err := errors.Join(err, tables.syncs.Wait()); err != nil || len(tables.paths) == 0 {
		return err
	}
	if err = e.database.Ingest(context.Background(), tables.paths); err == nil {
		e.indexPosition = position
	}
	return err
}

// writeTables writes the job's metadata, deletions, rows and deferred entries, and syncs its records.
func (e *engine) writeTables(job *flushJob, tables *tableSetWriter) error {
	stored := job.metadata
	if stored.Version >= wire.Version6 {
		stored.RowMark = e.rows.EnsureMark()
	}
	tables.namePrefix, tables.indexUpdates = job.tablePrefix, &e.flushedUpdates
	tables.syncs.Go(func() error { return e.records.SyncRecords(job.recordSync) })
	if firstPeriod := schema.GetResultPeriod(job.metadata.ResultsExpireBefore); firstPeriod > e.firstResultPeriod {
		if err := tables.writeRangeDeletions(pebble.KeyRange{Start: schema.AppendPeriodStart(nil, e.firstResultPeriod), End: schema.AppendPeriodStart(nil, firstPeriod)}); err != nil {
			return err
		}
		e.firstResultPeriod = firstPeriod
	}
	e.sorter.DistributeRows(job.ranges, &job.metadata)
	tables.pacer = e.newFlushPacer(job, e.sorter.MeasureRows(0, cache.BinCount))
	if tables.keepsValuesInline = job.keepsValuesInline; job.keepsValuesInline {
		tables.options.Compression = sstable.FastestCompression
	}
	if err := e.writeDataBins(tables, 0, cache.DataBinCount); err != nil {
		return err
	}
	tables.syncs.Go(e.flushedRows.SyncRows)
	if err := e.writeBins(tables, cache.DataBinCount, cache.BinCount); err != nil {
		return err
	}
	if err := e.writeDeferredTables(job, tables); err != nil {
		return err
	}
	stored.NextRowFileNumber = e.rows.GetNextNumber()
	value, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	tables.finishTable()
	return tables.writeKey(schema.MetadataKey, value)
}

func (e *engine) writeDataBins(tables *tableSetWriter, start, end int) error {
	tableBytes := e.sorter.MeasureRows(start, end)
	if !tables.keepsValuesInline {
		tableBytes = typicalIndexEntryBytes * e.sorter.CountRows(start, end)
	}
	if end-start == 1 || tableBytes <= targetTableBytes {
		return e.writeBins(tables, start, end)
	}
	if err := e.writeDataBins(tables, start, (start+end)/2); err != nil {
		return err
	}
	return e.writeDataBins(tables, (start+end)/2, end)
}

// writeBins writes the rows of the bins in [start, end), except expired results, and ends the table.
func (e *engine) writeBins(tables *tableSetWriter, start, end int) error {
	for bin := start; bin < end; bin++ {
		binBytes := e.sorter.MeasureRows(bin, bin+1)
		if binBytes == 0 {
			continue
		}
		sorted := e.sorter.SortBin(bin)
		if err := e.disk.GetFailure(); err != nil {
			return err
		}
		meanRowBytes := binBytes / len(sorted) // It includes the replaced rows, as the pacer's total does.
		for _, r := range sorted {
			key := r.GetDatabaseKey()
			if key[0] == schema.ResultPrefix && schema.GetResultPeriod(schema.GetEntryKey(key)) < e.firstResultPeriod {
				continue
			}
			if err := tables.writeRow(key, r.GetDatabaseValue(), r.IsActive()); err != nil {
				return err
			}
			tables.pacer.addRow(meanRowBytes)
		}
	}
	tables.finishTable()
	return nil
}

// tableSetWriter writes ascending keys to tables.
type tableSetWriter struct {
	engine            *engine
	options           sstable.WriterOptions
	namePrefix        string
	paths             []string
	writer            *sstable.Writer
	section           []byte // Of the last key.
	tableBytes        int
	topLevelBytes     *float64       // The estimated size of the table's top-level index.
	syncs             errgroup.Group // Must succeed before the tables are ingested.
	keepsValuesInline bool
	address           []byte
	lastResultKey     []byte
	pacer             flushPacer
	indexUpdates      *index.Updates // Of the DataSpace keys that the tables change, if any.
}

// writeRow writes a row of the write buffer. The value of a DataSpace row goes to a row file.
func (w *tableSetWriter) writeRow(key, value []byte, isActive bool) error {
	e := w.engine
	if key[0] == schema.ResultPrefix {
		return w.writeResult(key, value)
	}
	if w.keepsValuesInline {
		return w.writeKey(key, value)
	}
	if len(value) == 0 {
		e.flushedUpdates.AddDeletion(key)
		return w.writeKey(key, nil)
	}
	appendRow := (*rows.Writer).AppendRow
	if isActive {
		appendRow = (*rows.Writer).AppendActiveRow
	}
	address, err := appendRow(e.flushedRows, key, value)
	if err != nil {
		return err
	}
	e.flushedUpdates.AddRow(key, address)
	return w.writeAddress(key, address)
}

// writeResult writes a ResultSpace row. An iterator or a compaction holds the next block of every
// overlapping table. A large result therefore follows a tombstone for a prefix of its key, which is
// no valid key, so that its block is loaded only when the merge has reached it.
func (w *tableSetWriter) writeResult(key, value []byte) error {
	if prefix := key[:len(key)-1]; len(value) >= minIsolatedResultBytes && !bytes.HasPrefix(w.lastResultKey, prefix) {
		if err := w.writeKey(prefix, nil); err != nil {
			return err
		}
	}
	w.lastResultKey = append(w.lastResultKey[:0], key...)
	return w.writeKey(key, value)
}

func (w *tableSetWriter) writeAddress(key []byte, address rows.Address) error {
	w.address = rows.AppendAddress(w.address[:0], address)
	return w.writeKey(key, w.address)
}

// writeKey writes a deletion if value is empty. A table ends with its section,
// because each key prefix compacts differently and each period expires by itself.
func (w *tableSetWriter) writeKey(key, value []byte) error {
	if w.writer == nil || !bytes.HasPrefix(key, w.section) || w.isTableFull() {
		staysInTable := w.writer != nil && key[0] == w.section[0] && !w.isTableFull() && len(w.paths) >= maxSeparateTableCount
		if w.section = append(w.section[:0], schema.GetSection(key)...); !staysInTable {
			if err := w.startTable(key[0] == schema.DataPrefix); err != nil {
				return err
			}
		}
	}
	w.tableBytes += len(key) + len(value)
	if len(value) == 0 {
		return w.writer.Delete(key)
	}
	return w.writer.Set(key, value)
}

// writeRangeDeletions writes one table of ascending, disjoint ranges.
func (w *tableSetWriter) writeRangeDeletions(ranges ...pebble.KeyRange) error {
	if err := w.startTable(false); err != nil {
		return err
	}
	for _, deleted := range ranges {
		if err := w.writer.DeleteRange(deleted.Start, deleted.End); err != nil {
			return err
		}
	}
	w.finishTable()
	return nil
}

func (w *tableSetWriter) isTableFull() bool {
	return w.tableBytes >= maxIngestedTableBytes || *w.topLevelBytes >= maxIngestedTopLevelBytes
}

func (w *tableSetWriter) startTable(hasDataRows bool) error {
	w.finishTable()
	e := w.engine
	path := e.getScratchPath(fmt.Sprintf("%s%d.sst", w.namePrefix, len(w.paths)))
	file, err := e.disk.CreateBulkFile(path)
	if err != nil {
		return err
	}
	options := w.options
	if !hasDataRows {
		options.BlockSizeThreshold = 1 // A block ends before a row that does not fit, even if it is 1% full.
	}
	w.topLevelBytes = lsm.TrackTopLevelBytes(&options)
	w.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	w.paths, w.tableBytes = append(w.paths, path), 0
	return nil
}

// finishTable starts to sync and close the current table, if there is one.
func (w *tableSetWriter) finishTable() {
	if w.writer != nil {
		w.syncs.Go(w.writer.Close)
		w.writer = nil
	}
}
