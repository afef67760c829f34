package storage

import (
	"bytes"
	"cmp"
	"math"
)

// Relocations are committed at either bound. Each commit adds a table to the ordered index, and flushes wait for it.
const (
	maxUncommittedRowBytes   = 32 << 20
	maxUncommittedIndexBytes = 2 << 20
)

// relocator copies live rows to new files. Its rows are in the encoding of View.readChunk.
type relocator struct {
	writer      *rowWriter
	rows        []byte       // The Pebble keys and values that were current when they were added.
	copiedEnd   int          // The rows before it are copied.
	addresses   []rowAddress // Of their copies.
	copiedBytes int
	updates     indexUpdates
}

func (r *relocator) addRow(key, stored []byte) {
	r.rows = appendLengthPrefixed(appendLengthPrefixed(r.rows, key), stored)
}

func (r *relocator) isCommitDue() bool {
	return r.copiedBytes >= maxUncommittedRowBytes || len(r.rows) >= maxUncommittedIndexBytes
}

// copyRows copies the rows added since the last call, and returns their size. It
// needs no pin, because only the end of the caller's collection retires files.
func (r *relocator) copyRows() (byteCount int, err error) {
	added := func(yield func(key, stored []byte) bool) {
		for r.copiedEnd < len(r.rows) {
			key, rest, _ := cutLengthPrefixed(r.rows[r.copiedEnd:])
			stored, rest, _ := cutLengthPrefixed(rest)
			if r.copiedEnd = len(r.rows) - len(rest); !yield(key, stored) {
				return
			}
		}
	}
	_, err = r.writer.files.loadRows(added, math.MaxInt, math.MaxInt, func(key, value []byte) (int, error) {
		address, err := r.writer.appendRow(key, value)
		r.addresses, byteCount = append(r.addresses, address), byteCount+int(address.length)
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
	if err := cmp.Or(r.writer.syncRows(), e.flushFormatVersion()); err != nil {
		return err
	}
	e.waitForReclamation(int64(len(r.rows)), func() bool { return false })
	e.waitForCompactions()
	e.flushMutex.Lock()
	defer e.flushMutex.Unlock()
	err := e.ingestTables(func(tables *tableSetWriter) error {
		iterator, err := e.database.NewIter(nil)
		if err != nil {
			return err
		}
		index := -1
		err = visitChunkRows(r.rows, func(key, expected []byte) error {
			if index++; e.changedKeys.mayContain(key) {
				if !iterator.SeekPrefixGE(key) {
					return iterator.Error()
				}
				if stored, err := iterator.ValueAndErr(); err != nil || !bytes.Equal(stored, expected) {
					return err
				}
			}
			r.updates.addRow(key, r.addresses[index])
			return tables.writeAddress(key, r.addresses[index])
		})
		return cmp.Or(err, iterator.Close())
	})
	if err != nil {
		return err
	}
	e.memory.index.applyWrites(&r.updates, causeRelocation, e.rows)
	e.areTablesShrunk.Store(false)
	r.writer.finishFiles()
	r.rows, r.copiedEnd, r.addresses, r.copiedBytes = r.rows[:0], 0, r.addresses[:0], 0
	return nil
}
