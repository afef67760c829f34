package storage

import (
	"bytes"
	"cmp"
	"math"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/internal/server/storage/frame"
	"github.com/forestamp/forestamp/internal/server/storage/index"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/snapshot"
	"github.com/forestamp/forestamp/internal/server/storage/space"
)

// Relocations are committed at either bound, times the number of concurrent lanes. Each commit adds a table per lane to the ordered index, and flushes wait for it.
const (
	maxUncommittedRowBytes   = 32 << 20
	maxUncommittedIndexBytes = 2 << 20
)

// relocator copies live rows to new files.
type relocator struct {
	files       *rows.Files
	writerMutex sync.Mutex // Guards writer during copyRows.
	writer      *rows.Writer
	batches     [maxCollectionLaneCount]relocationBatch // In key order.
	updates     index.Updates
}

// relocationBatch holds the uncommitted rows of one lane, in the encoding of View.readChunk.
type relocationBatch struct {
	rows        []byte         // The Pebble keys and values that were current when they were added.
	copiedEnd   int            // The rows before it are copied.
	addresses   []rows.Address // Of their copies; zero once a row is found replaced.
	copiedBytes int
}

func (b *relocationBatch) addRow(key, stored []byte) {
	b.rows = frame.AppendLengthPrefixed(frame.AppendLengthPrefixed(b.rows, key), stored)
}

// getPendingBytes returns the size of the keys and values in all batches.
func (r *relocator) getPendingBytes() (byteCount int) {
	for i := range r.batches {
		byteCount += len(r.batches[i].rows)
	}
	return byteCount
}

func (r *relocator) isCommitDue(laneCount int) bool {
	copiedBytes := 0
	for i := range r.batches {
		copiedBytes += r.batches[i].copiedBytes
	}
	return copiedBytes >= laneCount*maxUncommittedRowBytes || r.getPendingBytes() >= laneCount*maxUncommittedIndexBytes
}

// copyRows copies the rows added to b since the last call, and returns their size. It may run concurrently for
// other batches. It needs no pin, because only the end of the caller's collection retires files.
func (r *relocator) copyRows(b *relocationBatch) (byteCount int, err error) {
	added := func(yield func(key, stored []byte) bool) {
		for b.copiedEnd < len(b.rows) {
			key, rest, _ := frame.CutLengthPrefixed(b.rows[b.copiedEnd:])
			stored, rest, _ := frame.CutLengthPrefixed(rest)
			if b.copiedEnd = len(b.rows) - len(rest); !yield(key, stored) {
				return
			}
		}
	}
	_, err = r.files.LoadRows(added, math.MaxInt, math.MaxInt, func(key, value []byte) (int, error) {
		r.writerMutex.Lock()
		defer r.writerMutex.Unlock()
		address, err := r.writer.AppendRow(key, value)
		b.addresses, byteCount = append(b.addresses, address), byteCount+int(address.Length)
		return 0, err
	})
	b.copiedBytes += byteCount
	return byteCount, err
}

// commitRelocations makes both indexes refer to the copies of the rows that no flush has replaced meanwhile.
func (e *engine) commitRelocations() error {
	r := &e.relocator
	if r.getPendingBytes() == 0 {
		return nil
	}
	if err := cmp.Or(r.writer.SyncRows(), e.flushFormatVersion()); err != nil {
		return err
	}
	defer e.disk.Space.Release(space.Relocation)
	if err := e.reserveSpace(space.Relocation, int64(r.getPendingBytes())); err != nil {
		return err
	}
	e.database.WaitForCompactions()
	e.flushMutex.Lock()
	defer e.flushMutex.Unlock()
	var lookups errgroup.Group
	for i := range r.batches {
		lookups.Go(func() error { return e.dropReplacedRows(&r.batches[i]) })
	}
	if err := lookups.Wait(); err != nil {
		return err
	}
	if err := e.ingestTables(r.writeAddresses); err != nil {
		return err
	}
	e.index.ApplyWrites(&r.updates, index.CauseRelocation, e.rows)
	e.tableChangeCount.Add(1)
	r.writer.FinishFiles()
	for i, b := range r.batches {
		r.batches[i] = relocationBatch{rows: b.rows[:0], addresses: b.addresses[:0]}
	}
	return nil
}

// dropReplacedRows clears the address of each row of b that the ordered index no longer has. The caller holds flushMutex.
func (e *engine) dropReplacedRows(b *relocationBatch) error {
	iterator, err := e.database.NewIter(nil)
	if err != nil {
		return err
	}
	index := -1
	err = snapshot.VisitChunkRows(b.rows, func(key, expected []byte) error {
		if index++; !e.changedKeys.MayContain(key) {
			return nil
		}
		if !e.database.SeekKey(iterator, key) {
			b.addresses[index] = rows.Address{}
			return iterator.Error()
		}
		stored, err := iterator.ValueAndErr()
		if !bytes.Equal(stored, expected) {
			b.addresses[index] = rows.Address{}
		}
		return err
	})
	return cmp.Or(err, iterator.Close())
}

// writeAddresses gives each batch tables of its own, so that none overlaps the keys between two lanes.
func (r *relocator) writeAddresses(tables *tableSetWriter) error {
	tables.indexUpdates = &r.updates
	for _, b := range r.batches {
		index := -1
		err := snapshot.VisitChunkRows(b.rows, func(key, _ []byte) error {
			if index++; b.addresses[index].Length == 0 {
				return nil
			}
			r.updates.AddRow(key, b.addresses[index])
			return tables.writeAddress(key, b.addresses[index])
		})
		if err != nil {
			return err
		}
		tables.finishTable()
	}
	return nil
}
