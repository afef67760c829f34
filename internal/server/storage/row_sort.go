package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
)

// rowReference locates a row. It holds the first 16 bytes of the Pebble key, so
// that most comparisons do not touch the row.
type rowReference struct {
	keyHigh, keyLow uint64
	location        uint64 // The table's index above the offset; higher is newer.
}

func newRowReference(r row, tableIndex, offset int) rowReference {
	var prefix [16]byte
	copy(prefix[:], r.getDatabaseKey())
	return rowReference{binary.BigEndian.Uint64(prefix[:]), binary.BigEndian.Uint64(prefix[8:]), uint64(tableIndex)<<32 | uint64(offset)}
}

// sortNewestRows sorts references and yields the newest row of each key in key order.
func sortNewestRows(references []rowReference, tables []*rowTable) iter.Seq[row] {
	getRow := func(r rowReference) row { return tables[r.location>>32].getRow(int(uint32(r.location))) }
	compareKeys := func(a, b rowReference) int {
		switch {
		case a.keyHigh != b.keyHigh:
			return cmp.Compare(a.keyHigh, b.keyHigh)
		case a.keyLow != b.keyLow:
			return cmp.Compare(a.keyLow, b.keyLow)
		}
		return bytes.Compare(getRow(a).getDatabaseKey(), getRow(b).getDatabaseKey())
	}
	slices.SortFunc(references, func(a, b rowReference) int {
		if order := compareKeys(a, b); order != 0 {
			return order
		}
		return cmp.Compare(b.location, a.location)
	})
	return func(yield func(row) bool) {
		for i, reference := range references {
			if i%prefetchCount == 0 {
				for _, next := range references[i:min(i+prefetchCount, len(references))] {
					tables[next.location>>32].prefetchRow(int(uint32(next.location)))
				}
			}
			if (i == 0 || compareKeys(references[i-1], reference) != 0) && !yield(getRow(reference)) {
				return
			}
		}
	}
}
