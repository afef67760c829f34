package storage

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/forestamp/forestamp/internal/state"
)

const (
	bottomLevel      = 6
	stagedTableBytes = 32 << 20
	// The staged database reads each table at most once, so it keeps only one open. With its lock,
	// manifest and directories, it needs stagedFileCount descriptors.
	stagedOpenTableCount = 1
	stagedFileCount      = 10
)

// stagedStore builds a store in the incoming directory. Each range is ingested in key
// order, in atomic steps, so it is complete up to its last key. The tables do not overlap,
// so they go to the bottom level and leave nothing to compact.
type stagedStore struct {
	store      *Store
	transfer   *snapshotTransfer
	database   *pebble.DB
	options    *pebble.Options
	rows       *rowFiles
	tableCount atomic.Int64
	// maxPartBytes is the size at which the first part of a range is ingested.
	maxPartBytes int64
}

func (s *Store) openStagedStore(transfer *snapshotTransfer) (*stagedStore, error) {
	staged := &stagedStore{store: s, transfer: transfer, options: newDatabaseOptions(s.disk, newMemoryBudget(MinMemoryBytes))}
	staged.maxPartBytes = min(2*getSnapshotRangeBytes(transfer.manifest.getTotalBytes()), maxRangeBytes)
	staged.options.DisableAutomaticCompactions, staged.options.DisableTableStats = true, true
	staged.options.FileCache = pebble.NewFileCache(1, stagedOpenTableCount)
	defer staged.options.FileCache.Unref()
	err := s.disk.RemoveAll(s.getIncomingPath(scratchDirectoryName))
	for _, name := range []string{scratchDirectoryName, databaseDirectoryName} {
		err = cmp.Or(err, s.disk.createDirectory(s.getIncomingPath(name)))
	}
	if err == nil {
		staged.rows, err = openRowFiles(s.disk, s.getIncomingPath(rowDirectoryName), s.options)
	}
	if err == nil {
		staged.database, err = pebble.Open(s.getIncomingPath(databaseDirectoryName), staged.options)
	}
	if err != nil {
		return nil, fmt.Errorf("open the incoming snapshot: %w", err)
	}
	return staged, nil
}

// removeUnreferencedRows deletes the row files that a process wrote after its last ingestion. It fails if an earlier one is lost.
func (t *stagedStore) removeUnreferencedRows() error {
	unreferenced := map[uint64]*rowFile{}
	for _, usage := range t.rows.listUsage() {
		unreferenced[usage.file.number] = usage.file
	}
	iterator, err := t.database.NewIter(&pebble.IterOptions{LowerBound: dataKeys.Start, UpperBound: dataKeys.End})
	if err != nil {
		return err
	}
	for _, stored := range getIteratorRows(iterator) {
		var address rowAddress
		if address, err = decodeAddress(stored); err == nil {
			err = t.rows.validateAddress(address)
		}
		if err != nil {
			break
		}
		delete(unreferenced, address.fileNumber)
	}
	if err := cmp.Or(err, iterator.Close()); err != nil {
		return err
	}
	t.rows.setState(slices.Collect(maps.Values(unreferenced)), fileRetired)
	return t.rows.deleteRetiredFiles()
}

// listRangeTasks returns a task for the keys of each range after the last one that is ingested, and measures the rest.
func (t *stagedStore) listRangeTasks() (tasks []copyTask, _ error) {
	if t.transfer.copiedBytes.Load() == 0 { // Otherwise this process has already removed them.
		if err := t.removeUnreferencedRows(); err != nil {
			return nil, err
		}
	}
	copiedBytes := t.database.Metrics().Total().TablesSize
	for _, name := range []string{rowDirectoryName, recordDirectoryName} {
		copiedBytes += t.store.disk.measureTree(t.store.getIncomingPath(name))
	}
	t.transfer.copiedBytes.Store(copiedBytes)
	if isComplete, err := t.hasMetadata(); isComplete || err != nil {
		return nil, err
	}
	// This opens no table. Pebble closes those that leave its cache only later.
	levels, err := t.database.SSTables()
	if err != nil {
		return nil, err
	}
	var lastKeys [][]byte
	for _, table := range slices.Concat(levels...) {
		lastKeys = append(lastKeys, table.Largest.UserKey)
	}
	slices.SortFunc(lastKeys, bytes.Compare)
	for _, next := range t.transfer.manifest.Ranges {
		remaining := next.keyRange
		if index, _ := slices.BinarySearchFunc(lastKeys, next.End, bytes.Compare); index > 0 && next.containsKey(lastKeys[index-1]) {
			remaining.Start = getSuccessorKey(lastKeys[index-1])
		}
		tasks = append(tasks, func(stream io.ReadWriter) error { return t.copyRange(stream, &remaining) })
	}
	return tasks, nil
}

func getSuccessorKey(key []byte) []byte { return slices.Concat(key, []byte{0}) }

// hasMetadata reports whether copyRecords, which follows all ranges, has succeeded.
func (t *stagedStore) hasMetadata() (bool, error) {
	return checkKeysExist(t.database, metadataKey, []byte{metadataPrefix + 1})
}

// copyRange advances remaining.Start with each ingestion. A range may be of any size, because the
// source splits no shard within a table, and so one that exceeds the expected size is ingested in parts.
func (t *stagedStore) copyRange(stream io.ReadWriter, remaining *keyRange) error {
	if !remaining.containsKey(remaining.Start) {
		return nil
	}
	if _, err := exchangeMessages(stream, snapshotRequest{Kind: rowsRequest, ID: t.transfer.manifest.ID, Range: *remaining}); err != nil {
		return err
	}
	tables := &stagedTables{staged: t, rows: newRowWriter(t.rows)}
	err := t.receiveChunks(stream, func(chunk []byte) error {
		lastKey, err := tables.writeChunk(chunk, *remaining)
		if err != nil || tables.getWrittenBytes() < t.maxPartBytes {
			return err
		}
		err = tables.ingestOrDiscard(nil)
		if tables = (&stagedTables{staged: t, rows: newRowWriter(t.rows)}); err == nil {
			remaining.Start = getSuccessorKey(lastKey)
		}
		return err
	})
	return tables.ingestOrDiscard(err)
}

// receiveChunks is readChunks for the chunks that the staged store writes. It ends a copy before that fills the disk.
func (t *stagedStore) receiveChunks(stream io.Reader, write func(chunk []byte) error) error {
	return readChunks(stream, func(chunk []byte) error {
		if t.transfer.recordProgress(len(chunk)); t.store.disk.measureSpace(t.store.directory).getSpareBytes() < 0 {
			return errWriteCanceled
		}
		return write(chunk)
	})
}

// copyRecords copies what differs between replicas, and so must come from one
// source: the needed records, their deferred entries and the metadata.
func (t *stagedStore) copyRecords(stream io.ReadWriter) error {
	t.transfer.copiedBytes.Store(t.transfer.manifest.getTotalBytes() - t.transfer.manifest.RecordBytes)
	if isCopied, err := t.hasMetadata(); isCopied || err != nil {
		return err
	}
	response, err := exchangeMessages(stream, snapshotRequest{Kind: recordsRequest, ID: t.transfer.manifest.ID})
	if err != nil {
		return err
	}
	stored := response.Metadata
	stored.NextRowFileNumber = t.rows.getNextNumber()
	if err := t.receiveRecords(stream, &stored); err != nil {
		return err
	}
	value, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	tables := stagedTables{staged: t, rows: newRowWriter(t.rows)}
	if err = cmp.Or(tables.writeRow(metadataKey, value), tables.finishTable()); err == nil {
		err = t.receiveChunks(stream, func(chunk []byte) error {
			_, err := tables.writeChunk(chunk, getDeferredRange(stored.getDeletedDeferredSlot()))
			return err
		})
	}
	return tables.ingestOrDiscard(err)
}

// receiveRecords writes the record files durably and describes them in stored.
func (t *stagedStore) receiveRecords(stream io.Reader, stored *metadata) error {
	records, err := openRecordStore(t.store.disk, t.store.getIncomingPath(recordDirectoryName), t.store.options, stored)
	if err != nil {
		return err
	}
	var received []state.SlotRecord
	err = t.receiveChunks(stream, func(chunk []byte) (err error) {
		if received, err = appendDecodedRecords(received[:0], chunk); err != nil {
			return err
		}
		previousBytes := records.getTotalBytes()
		err = records.appendRecords(received)
		t.transfer.copiedBytes.Add(records.getTotalBytes() - previousBytes)
		return err
	})
	if err == nil {
		err = records.syncRecords(records.sealRecords(stored))
	}
	return errors.Join(err, records.close())
}

// stagedTables writes ascending rows to tables that are ingested together.
type stagedTables struct {
	staged  *stagedStore
	paths   []string
	writer  *sstable.Writer
	rows    *rowWriter
	address []byte

	finishedTableBytes int64
}

// writeChunk writes the rows of chunk, which must be within keys. lastKey is part of chunk.
func (w *stagedTables) writeChunk(chunk []byte, keys keyRange) (lastKey []byte, err error) {
	err = visitChunkRows(chunk, func(key, value []byte) error {
		if lastKey = key; !keys.containsKey(key) {
			return errSnapshotRows
		}
		return w.writeRow(key, value)
	})
	if err == nil && w.writer != nil && w.writer.Raw().EstimatedSize() >= stagedTableBytes {
		err = w.finishTable()
	}
	return lastKey, err
}

func (w *stagedTables) getWrittenBytes() int64 {
	byteCount := w.rows.getWrittenBytes() + w.finishedTableBytes
	if w.writer != nil {
		byteCount += int64(w.writer.Raw().EstimatedSize())
	}
	return byteCount
}

func (w *stagedTables) writeRow(key, value []byte) error {
	if t := w.staged; w.writer == nil {
		path := t.store.getIncomingPath(scratchDirectoryName, fmt.Sprintf("%d.sst", t.tableCount.Add(1)))
		file, err := t.store.disk.createBulkFile(path)
		if err != nil {
			return err
		}
		w.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), t.options.MakeWriterOptions(bottomLevel, t.database.TableFormat()))
		w.paths = append(w.paths, path)
	}
	if key[0] != dataPrefix {
		return w.writer.Set(key, value)
	}
	if len(key) < dataHeaderBytes || len(value) == 0 || isAddress(value) {
		return errSnapshotRows
	}
	address, err := w.rows.appendRow(key, value)
	if err != nil {
		return err
	}
	w.address = appendAddress(w.address[:0], address)
	return w.writer.Set(key, w.address)
}

func (w *stagedTables) finishTable() (err error) {
	if w.writer != nil {
		w.finishedTableBytes += int64(w.writer.Raw().EstimatedSize())
		err, w.writer = w.writer.Close(), nil
	}
	return err
}

// ingestOrDiscard ingests the tables if err is nil, and otherwise removes them.
func (w *stagedTables) ingestOrDiscard(err error) error {
	if err = cmp.Or(err, w.finishTable(), w.rows.syncRows(), w.rows.closeFiles()); err == nil && len(w.paths) > 0 {
		w.staged.transfer.copiedBytes.Add(w.getWrittenBytes())
		return w.staged.store.disk.recordFailure(w.staged.database.Ingest(context.Background(), w.paths))
	}
	for _, file := range w.rows.takeClosedFiles() {
		w.paths = append(w.paths, w.staged.rows.getPath(file.number))
	}
	for _, path := range w.paths {
		err = errors.Join(err, w.staged.store.disk.Remove(path))
	}
	return err
}
