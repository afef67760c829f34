package storage

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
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

// stagedStore builds a store in the incoming directory. Each range is ingested in
// one atomic step, so a range with any key is complete. The tables do not overlap,
// so they go to the bottom level and leave nothing to compact.
type stagedStore struct {
	store      *Store
	transfer   *snapshotTransfer
	database   *pebble.DB
	options    *pebble.Options
	rows       *rowFiles
	tableCount atomic.Int64
}

func (s *Store) openStagedStore(transfer *snapshotTransfer) (*stagedStore, error) {
	staged := &stagedStore{store: s, transfer: transfer, options: newDatabaseOptions(s.disk, newMemoryBudget(MinMemoryBytes))}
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

// listRangeTasks returns a task for each range that is not yet copied, and counts the others.
func (t *stagedStore) listRangeTasks() (tasks []copyTask, _ error) {
	// This opens no table. Pebble closes those that leave its cache only later.
	levels, err := t.database.SSTables()
	if err != nil {
		return nil, err
	}
	var firstKeys [][]byte
	for _, table := range slices.Concat(levels...) {
		firstKeys = append(firstKeys, table.Smallest.UserKey)
	}
	slices.SortFunc(firstKeys, bytes.Compare)
	var copiedBytes int64
	for _, next := range t.transfer.manifest.Ranges {
		if index, _ := slices.BinarySearchFunc(firstKeys, next.Start, bytes.Compare); index < len(firstKeys) && next.containsKey(firstKeys[index]) {
			copiedBytes += next.Bytes
		} else {
			tasks = append(tasks, func(stream io.ReadWriter) error { return t.copyRange(stream, next) })
		}
	}
	t.transfer.copiedBytes.Store(copiedBytes)
	return tasks, nil
}

func (t *stagedStore) copyRange(stream io.ReadWriter, keys sizedRange) error {
	if _, err := exchangeMessages(stream, snapshotRequest{Kind: rowsRequest, ID: t.transfer.manifest.ID, Range: keys.keyRange}); err != nil {
		return err
	}
	tables := stagedTables{staged: t, rows: newRowWriter(t.rows)}
	if err := tables.ingestOrDiscard(tables.receiveRows(stream, keys.keyRange)); err != nil {
		return err
	}
	t.transfer.copiedBytes.Add(keys.Bytes)
	return nil
}

// copyRecords copies what differs between replicas, and so must come from one
// source: the needed records, their deferred entries and the metadata.
func (t *stagedStore) copyRecords(stream io.ReadWriter) error {
	if isCopied, err := checkKeysExist(t.database, metadataKey, []byte{metadataPrefix + 1}); isCopied || err != nil {
		return err
	}
	response, err := exchangeMessages(stream, snapshotRequest{Kind: recordsRequest, ID: t.transfer.manifest.ID})
	if err != nil {
		return err
	}
	stored := response.Metadata
	if err := t.receiveRecords(stream, &stored); err != nil {
		return err
	}
	value, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	tables := stagedTables{staged: t, rows: newRowWriter(t.rows)}
	if err = cmp.Or(tables.writeRow(metadataKey, value), tables.finishTable()); err == nil {
		err = tables.receiveRows(stream, getDeferredRange(stored.getDeletedDeferredSlot()))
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
	err = readChunks(stream, func(chunk []byte) (err error) {
		t.transfer.recordProgress(len(chunk))
		if received, err = appendDecodedRecords(received[:0], chunk); err != nil {
			return err
		}
		return records.appendRecords(received)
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
}

func (w *stagedTables) receiveRows(stream io.Reader, keys keyRange) error {
	return readChunks(stream, func(chunk []byte) error {
		w.staged.transfer.recordProgress(len(chunk))
		err := visitChunkRows(chunk, func(key, value []byte) error {
			if !keys.containsKey(key) {
				return errSnapshotRows
			}
			return w.writeRow(key, value)
		})
		if err == nil && w.writer != nil && w.writer.Raw().EstimatedSize() >= stagedTableBytes {
			err = w.finishTable()
		}
		return err
	})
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
		err, w.writer = w.writer.Close(), nil
	}
	return err
}

// ingestOrDiscard ingests the tables if err is nil, and otherwise removes them.
func (w *stagedTables) ingestOrDiscard(err error) error {
	if err = cmp.Or(err, w.finishTable(), w.rows.syncRows(), w.rows.closeFiles()); err == nil && len(w.paths) > 0 {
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
