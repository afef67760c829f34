package lsm

import (
	"bytes"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/forestamp/forestamp/internal/server/storage/schema"
)

// tableBytesPerFilterByte is typical of DataSpace: 10 bits for a key and an address of about 25 bytes.
const tableBytesPerFilterByte = 20

// updateFilterUse lets reads use the Bloom filters of DataSpace while those fit half of the
// block cache. Otherwise a read would load some 100 KiB from each table to avoid a block of 4 KiB. The
// bottom level's are never used, because the point index has excluded most absent keys.
func (d *Database) updateFilterUse() {
	levels, err := d.SSTables(pebble.WithKeyRangeFilter(schema.DataKeys.Start, schema.DataKeys.End))
	if err != nil { // Reads are correct with and without filters.
		return
	}
	var tableBytes int64
	for _, tables := range levels[:BottomLevel] {
		for _, table := range tables {
			tableBytes += int64(table.Size)
		}
	}
	d.skipsFilters.Store(tableBytes/tableBytesPerFilterByte > d.options.CacheSize/2)
}

// SeekKey moves an iterator without bounds to key, and reports whether that exists.
func (d *Database) SeekKey(iterator *pebble.Iterator, key []byte) bool {
	if key[0] != schema.DataPrefix || !d.skipsFilters.Load() {
		return iterator.SeekPrefixGE(key)
	}
	// Without the limit, it would pass all deleted keys that follow an absent one.
	return iterator.SeekGEWithLimit(key, schema.GetSuccessorKey(key)) == pebble.IterValid && bytes.Equal(iterator.Key(), key)
}

// omittableFilterPolicy spends no time on the filter of a table of DataSpace that is started while reads skip the filters.
type omittableFilterPolicy struct {
	pebble.FilterPolicy
	skipsFilters *atomic.Bool
}

func (p omittableFilterPolicy) NewWriter(filterType pebble.FilterType) pebble.FilterWriter {
	return &omittableFilterWriter{writer: p.FilterPolicy.NewWriter(filterType), omitsData: p.skipsFilters.Load()}
}

type omittableFilterWriter struct {
	writer                   pebble.FilterWriter
	omitsData, hasOmittedKey bool
}

func (w *omittableFilterWriter) AddKey(key []byte) {
	if w.omitsData && len(key) > 0 && key[0] == schema.DataPrefix {
		w.hasOmittedKey = true
	} else {
		w.writer.AddKey(key)
	}
}

// Finish appends, after an omitted key, a Bloom filter that every key passes: one line with all bits set, 1 probe, and the line count.
func (w *omittableFilterWriter) Finish(buffer []byte) []byte {
	const lineBytes = 64
	if !w.hasOmittedKey {
		return w.writer.Finish(buffer)
	}
	return append(append(buffer, bytes.Repeat([]byte{0xff}, lineBytes)...), 1, 1, 0, 0, 0)
}
