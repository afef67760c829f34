package snapshot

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
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/lsm"
	"github.com/forestamp/forestamp/internal/server/storage/records"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/space"
	"github.com/forestamp/forestamp/internal/state"
)

const (
	// The staged database reads each table at most once, so it keeps only one open. With its lock,
	// manifest and directories, it needs stagedFileCount descriptors.
	stagedOpenTableCount = 1
	stagedFileCount      = 10
)

// stagedStore builds a store in the incoming directory. Each range is ingested in key
// order, in atomic steps, so it is complete up to its last key. The tables do not overlap,
// so they go to the bottom level and leave nothing to compact.
type stagedStore struct {
	receiver     *Receiver
	transfer     *snapshotTransfer
	database     *pebble.DB
	options      *pebble.Options
	rows         *rows.Files
	tableCount   atomic.Int64
	maxStepBytes int64

	mutex       sync.Mutex
	idleWriters []*rows.Writer
}

func (r *Receiver) openStagedStore(transfer *snapshotTransfer) (*stagedStore, error) {
	staged := &stagedStore{receiver: r, transfer: transfer, options: lsm.NewOptions(r.disk, r.options.BlockCacheBytes)}
	staged.maxStepBytes = 2 * r.options.Sizes.GetRangeBytes(transfer.manifest.getTotalBytes())
	rowOptions := r.options.Rows
	rowOptions.ExpectedBytes = transfer.manifest.getTotalBytes()
	staged.options.DisableAutomaticCompactions, staged.options.DisableTableStats = true, true
	staged.options.FileCache = pebble.NewFileCache(1, stagedOpenTableCount)
	defer staged.options.FileCache.Unref()
	err := r.disk.RemoveAll(r.getIncomingPath(disk.ScratchDirectoryName))
	for _, name := range []string{disk.ScratchDirectoryName, disk.DatabaseDirectoryName} {
		err = cmp.Or(err, r.disk.CreateDirectory(r.getIncomingPath(name)))
	}
	if err == nil {
		staged.rows, err = rows.Open(r.disk, r.getIncomingPath(disk.RowDirectoryName), rowOptions)
	}
	if err == nil {
		staged.rows.LoadMark(transfer.manifest.RowMark)
		staged.database, err = pebble.Open(r.getIncomingPath(disk.DatabaseDirectoryName), staged.options)
	}
	if err != nil {
		return nil, fmt.Errorf("open the incoming snapshot: %w", err)
	}
	return staged, nil
}

func (t *stagedStore) closeFiles() error {
	err := t.database.Close()
	for _, writer := range t.idleWriters {
		err = errors.Join(err, writer.CloseFiles())
	}
	return err
}

// removeUnreferencedRows deletes the row files that a process wrote after its last ingestion. It fails if an earlier one is lost.
func (t *stagedStore) removeUnreferencedRows() error {
	unreferenced := map[uint64]*rows.File{}
	for _, usage := range t.rows.ListUsage() {
		unreferenced[usage.File.Number] = usage.File
	}
	iterator, err := t.database.NewIter(&pebble.IterOptions{LowerBound: schema.DataKeys.Start, UpperBound: schema.DataKeys.End})
	if err != nil {
		return err
	}
	for _, stored := range rows.GetIteratorRows(iterator) {
		var address rows.Address
		if address, err = rows.DecodeAddress(stored); err == nil {
			err = t.rows.ValidateAddress(address)
		}
		if err != nil {
			break
		}
		delete(unreferenced, address.FileNumber)
	}
	if err := cmp.Or(err, iterator.Close()); err != nil {
		return err
	}
	t.rows.RetireFiles(slices.Collect(maps.Values(unreferenced)))
	return t.rows.DeleteRetiredFiles()
}

// listRangeTasks returns a task for the keys of each range after the last one that is ingested, and measures the rest.
func (t *stagedStore) listRangeTasks(v *verifier) (tasks []copyTask, _ error) {
	if t.transfer.copiedBytes.Load() == 0 { // Otherwise this process has already removed them.
		if err := t.removeUnreferencedRows(); err != nil {
			return nil, err
		}
	}
	copiedBytes := t.database.Metrics().Total().TablesSize
	for _, name := range []string{disk.RowDirectoryName, disk.RecordDirectoryName} {
		copiedBytes += t.receiver.disk.MeasureTree(t.receiver.getIncomingPath(name))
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
		remaining := next.KeyRange
		if index, _ := slices.BinarySearchFunc(lastKeys, next.End, bytes.Compare); index > 0 && next.ContainsKey(lastKeys[index-1]) {
			remaining.Start = schema.GetSuccessorKey(lastKeys[index-1])
		}
		tasks = append(tasks, func(ctx context.Context, sourceIndex int, stream io.ReadWriter) error {
			return t.copyRange(ctx, v, sourceIndex, stream, &remaining)
		})
		if last := len(tasks) - 1; next.ContainsKey(v.dispute.Start) { // A copy that is refused again then costs little.
			tasks[0], tasks[last] = tasks[last], tasks[0]
		}
	}
	return tasks, nil
}

// hasMetadata reports whether copyRecords, which follows all ranges, has succeeded.
func (t *stagedStore) hasMetadata() (bool, error) {
	return lsm.CheckKeysExist(t.database, schema.MetadataKey, []byte{schema.MetadataPrefix + 1})
}

// getStepBytes returns the size at which the first rows of a range are ingested. A range may be of any size, because the source splits
// no shard within a table. Each step adds a table, but after a failure the link may last for only one part.
func (t *stagedStore) getStepBytes() int64 {
	if t.receiver.isLinkFailing.Load() {
		return 0
	}
	return t.maxStepBytes
}

// copyRange advances remaining.Start with each ingestion, which follows the verification of its parts.
func (t *stagedStore) copyRange(ctx context.Context, v *verifier, sourceIndex int, stream io.ReadWriter, remaining *schema.KeyRange) error {
	if !remaining.ContainsKey(remaining.Start) {
		return nil
	}
	if _, err := exchangeMessages(stream, snapshotRequest{Kind: rowsRequest, ID: t.transfer.manifest.ID, Range: *remaining}); err != nil {
		return err
	}
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	maxPartBytes := min(t.receiver.options.Sizes.PartBytes, t.maxStepBytes)
	tables, current := t.startTables(), v.startPart(ctx, &requests, sourceIndex, *remaining, maxPartBytes)
	partBytes, digest := int64(0), xxhash.New()
	err := t.receiveChunks(ctx, stream, func(chunk []byte) error {
		_, _ = digest.Write(chunk) // It never fails.
		lastKey, err := tables.writeChunk(chunk, current.keys)
		if partBytes += int64(len(chunk)); err != nil || partBytes < maxPartBytes {
			return err
		}
		rest := schema.KeyRange{Start: schema.GetSuccessorKey(lastKey), End: remaining.End}
		if err := v.verifyPart(ctx, current, rest.Start, digest.Sum64()); err != nil {
			return err
		}
		current, partBytes, digest = v.startPart(ctx, &requests, sourceIndex, rest, maxPartBytes), 0, xxhash.New()
		if tables.getWrittenBytes() < t.getStepBytes() {
			return nil
		}
		if err = tables.ingestOrDiscard(nil); err == nil {
			remaining.Start = rest.Start
		}
		tables = t.startTables()
		return err
	})
	if err == nil {
		err = v.verifyPart(ctx, current, remaining.End, digest.Sum64())
	}
	err = tables.ingestOrDiscard(err)
	t.receiver.isLinkFailing.Store(err != nil)
	return err
}

// receiveChunks is readChunks for the chunks that the staged store writes. It ends a copy before that fills the disk.
func (t *stagedStore) receiveChunks(ctx context.Context, stream io.Reader, write func(chunk []byte) error) error {
	return readChunks(stream, func(chunk []byte) error {
		if t.transfer.recordProgress(len(chunk), t.receiver.options.GetTime()); t.receiver.disk.MeasureSpace(t.receiver.directory).GetRoom(space.Snapshot) < 0 {
			return disk.ErrWriteCanceled
		}
		if err := write(chunk); err != nil {
			return err
		}
		return t.receiver.flow.WaitForBytes(ctx, len(chunk))
	})
}

// copyRecords copies what differs between replicas, and so must come from one
// source: the needed records, their deferred entries and the metadata.
func (t *stagedStore) copyRecords(ctx context.Context, _ int, stream io.ReadWriter) error {
	t.transfer.copiedBytes.Store(t.transfer.manifest.getTotalBytes() - t.transfer.manifest.RecordBytes)
	if isCopied, err := t.hasMetadata(); isCopied || err != nil {
		return err
	}
	response, err := exchangeMessages(stream, snapshotRequest{Kind: recordsRequest, ID: t.transfer.manifest.ID})
	if err != nil {
		return err
	}
	stored := response.Metadata
	stored.NextRowFileNumber, stored.RowMark = t.rows.GetNextNumber(), t.transfer.manifest.RowMark
	if err := t.receiveRecords(ctx, stream, &stored); err != nil {
		return err
	}
	value, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	tables := t.startTables()
	if err = cmp.Or(tables.writeRow(schema.MetadataKey, value), tables.finishTable()); err == nil {
		err = t.receiveChunks(ctx, stream, func(chunk []byte) error {
			_, err := tables.writeChunk(chunk, schema.GetDeferredRange(stored.GetDeletedDeferredSlot()))
			return err
		})
	}
	return tables.ingestOrDiscard(err)
}

// receiveRecords writes the record files durably and describes them in stored.
func (t *stagedStore) receiveRecords(ctx context.Context, stream io.Reader, stored *schema.Metadata) error {
	slotRecords, err := records.Open(t.receiver.disk, t.receiver.getIncomingPath(disk.RecordDirectoryName), t.receiver.options.Records, stored)
	if err != nil {
		return err
	}
	var received []state.SlotRecord
	err = t.receiveChunks(ctx, stream, func(chunk []byte) (err error) {
		if received, err = records.AppendDecodedRecords(received[:0], chunk); err != nil {
			return err
		}
		previousBytes := slotRecords.GetTotalBytes()
		err = slotRecords.AppendRecords(received)
		t.transfer.copiedBytes.Add(slotRecords.GetTotalBytes() - previousBytes)
		return err
	})
	if err == nil {
		err = slotRecords.SyncRecords(slotRecords.SealRecords(stored))
	}
	return errors.Join(err, slotRecords.Close())
}
