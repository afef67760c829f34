package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/lsm"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
)

// stagedTables writes ascending rows to tables that are ingested together.
type stagedTables struct {
	staged  *stagedStore
	paths   []string
	writer  *sstable.Writer
	rows    *rows.Writer
	address []byte

	finishedTableBytes int64
	earlierRowBytes    int64  // What rows had written before.
	firstFileNumber    uint64 // The writer's files below it hold ingested rows.
}

// startTables takes an idle writer of row files, or a new one. Its files thus span many ranges, and reach their usual size.
func (t *stagedStore) startTables() *stagedTables {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	w := &stagedTables{staged: t, rows: rows.NewWriter(t.rows), firstFileNumber: t.rows.GetNextNumber()}
	if last := len(t.idleWriters) - 1; last >= 0 {
		w.rows, t.idleWriters = t.idleWriters[last], t.idleWriters[:last]
	}
	w.earlierRowBytes = w.rows.GetWrittenBytes()
	return w
}

// writeChunk writes the rows of chunk, which must be within keys. lastKey is part of chunk.
func (w *stagedTables) writeChunk(chunk []byte, keys schema.KeyRange) (lastKey []byte, err error) {
	err = VisitChunkRows(chunk, func(key, value []byte) error {
		if lastKey = key; !keys.ContainsKey(key) {
			return errSnapshotRows
		}
		return w.writeRow(key, value)
	})
	if err == nil && w.writer != nil && w.writer.Raw().EstimatedSize() >= w.staged.receiver.options.Sizes.TableBytes {
		err = w.finishTable()
	}
	return lastKey, err
}

func (w *stagedTables) getWrittenBytes() int64 {
	byteCount := w.rows.GetWrittenBytes() - w.earlierRowBytes + w.finishedTableBytes
	if w.writer != nil {
		byteCount += int64(w.writer.Raw().EstimatedSize())
	}
	return byteCount
}

func (w *stagedTables) writeRow(key, value []byte) error {
	if t := w.staged; w.writer == nil {
		path := t.receiver.getIncomingPath(disk.ScratchDirectoryName, fmt.Sprintf("%d.sst", t.tableCount.Add(1)))
		file, err := t.receiver.disk.CreateBulkFile(path)
		if err != nil {
			return err
		}
		w.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), t.options.MakeWriterOptions(lsm.BottomLevel, t.database.TableFormat()))
		w.paths = append(w.paths, path)
	}
	if key[0] != schema.DataPrefix {
		return w.writer.Set(key, value)
	}
	if len(key) < schema.DataHeaderBytes || len(value) == 0 || rows.IsAddress(value) {
		return errSnapshotRows
	}
	address, err := w.rows.AppendRow(key, value)
	if err != nil {
		return err
	}
	w.address = rows.AppendAddress(w.address[:0], address)
	return w.writer.Set(key, w.address)
}

func (w *stagedTables) finishTable() (err error) {
	if w.writer != nil {
		w.finishedTableBytes += int64(w.writer.Raw().EstimatedSize())
		err, w.writer = w.writer.Close(), nil
	}
	return err
}

// ingestOrDiscard ingests the tables if err is nil. Otherwise it removes them, and the row files that it has begun.
// Its rows in an earlier file are garbage. That file then ends, so that repeated failures add no more.
func (w *stagedTables) ingestOrDiscard(err error) error {
	t := w.staged
	if err = cmp.Or(err, w.finishTable(), w.rows.SyncRows()); err == nil {
		w.rows.FinishFiles()
		t.transfer.copiedBytes.Add(w.getWrittenBytes())
		t.mutex.Lock()
		t.idleWriters = append(t.idleWriters, w.rows)
		t.mutex.Unlock()
		if len(w.paths) == 0 {
			return nil
		}
		return t.receiver.disk.RecordFailure(t.database.Ingest(context.Background(), w.paths))
	}
	err = errors.Join(err, w.rows.DiscardFilesFrom(w.firstFileNumber))
	for _, path := range w.paths {
		err = errors.Join(err, t.receiver.disk.Remove(path))
	}
	return err
}
