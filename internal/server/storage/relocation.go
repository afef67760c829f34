package storage

import (
	"bytes"
	"cmp"
	"math"

	"github.com/forestamp/forestamp/internal/server/storage/frame"
	"github.com/forestamp/forestamp/internal/server/storage/index"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/snapshot"
	"github.com/forestamp/forestamp/internal/server/storage/space"
)

// Relocations are committed at either bound. Each commit adds a table to the ordered index, and flushes wait for it.
const (
	maxUncommittedRowBytes   = 32 << 20
	maxUncommittedIndexBytes = 2 << 20
)

// relocator copies live rows to new files. Its rows are in the encoding of View.readChunk.
type relocator struct {
	files       *rows.Files
	writer      *rows.Writer
	rows        []byte         // The Pebble keys and values that were current when they were added.
	copiedEnd   int            // The rows before it are copied.
	addresses   []rows.Address // Of their copies.
	copiedBytes int
	updates     index.Updates
}

func (r *relocator) addRow(key, stored []byte) {
	r.rows = frame.AppendLengthPrefixed(frame.AppendLengthPrefixed(r.rows, key), stored)
}

func (r *relocator) isCommitDue() bool {
	return r.copiedBytes >= maxUncommittedRowBytes || len(r.rows) >= maxUncommittedIndexBytes
}

// copyRows copies the rows added since the last call, and returns their size. It
// needs no pin, because only the end of the caller's collection retires files.
func (r *relocator) copyRows() (byteCount int, err error) {
	added := func(yield func(key, stored []byte) bool) {
		for r.copiedEnd < len(r.rows) {
			key, rest, _ := frame.CutLengthPrefixed(r.rows[r.copiedEnd:])
			stored, rest, _ := frame.CutLengthPrefixed(rest)
			if r.copiedEnd = len(r.rows) - len(rest); !yield(key, stored) {
				return
			}
		}
	}
	_, err = r.files.LoadRows(added, math.MaxInt, math.MaxInt, func(key, value []byte) (int, error) {
		address, err := r.writer.AppendRow(key, value)
		r.addresses, byteCount = append(r.addresses, address), byteCount+int(address.Length)
		return 0, err
	})
	r.copiedBytes += byteCount
	return byteCount, err
}

// commitRelocations makes both indexes refer to the copies of the rows that no flush has replaced meanwhile.
func (e *engine) commitRelocations() error {
	r := &e.relocator
	if len(r.rows) == 0 {
		return nil
	}
	if err := cmp.Or(r.writer.SyncRows(), e.flushFormatVersion()); err != nil {
		return err
	}
	defer e.disk.Space.Release(space.Relocation)
	if err := e.reserveSpace(space.Relocation, int64(len(r.rows))); err != nil {
		return err
	}
	e.database.WaitForCompactions()
	e.flushMutex.Lock()
	defer e.flushMutex.Unlock()
	err := e.ingestTables(func(tables *tableSetWriter) error {
		iterator, err := e.database.NewIter(nil)
		if err != nil {
			return err
		}
		tables.indexUpdates = &r.updates
		index := -1
		err = snapshot.VisitChunkRows(r.rows, func(key, expected []byte) error {
			if index++; e.changedKeys.MayContain(key) {
				if !e.database.SeekKey(iterator, key) {
					return iterator.Error()
				}
				if stored, err := iterator.ValueAndErr(); err != nil || !bytes.Equal(stored, expected) {
					return err
				}
			}
			r.updates.AddRow(key, r.addresses[index])
			return tables.writeAddress(key, r.addresses[index])
		})
		return cmp.Or(err, iterator.Close())
	})
	if err != nil {
		return err
	}
	e.index.ApplyWrites(&r.updates, index.CauseRelocation, e.rows)
	e.tableChangeCount.Add(1)
	r.writer.FinishFiles()
	r.rows, r.copiedEnd, r.addresses, r.copiedBytes = r.rows[:0], 0, r.addresses[:0], 0
	return nil
}
