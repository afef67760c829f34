package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
)

// rowLocation is the index of a rowRange above the offset of a row in its table; higher is newer.
type rowLocation uint64

func newRowLocation(rangeIndex, offset int) rowLocation { return rowLocation(rangeIndex<<32 | offset) }

func (l rowLocation) getOffset() int                       { return int(uint32(l)) }
func (l rowLocation) getTable(ranges []rowRange) *rowTable { return ranges[l>>32].table }
func (l rowLocation) getRow(ranges []rowRange) row         { return l.getTable(ranges).getRow(l.getOffset()) }

// rowReference holds 16 bytes of a row's Pebble key, so that most comparisons do not touch the row.
type rowReference struct {
	keyHigh, keyLow uint64
	location        rowLocation
}

func newRowReference(databaseKey []byte, location rowLocation) rowReference {
	var prefix [16]byte
	copy(prefix[:], databaseKey)
	return rowReference{binary.BigEndian.Uint64(prefix[:]), binary.BigEndian.Uint64(prefix[8:]), location}
}

// sortNewestRows sorts references and yields the newest row of each key in key order.
func sortNewestRows(references []rowReference, ranges []rowRange) iter.Seq[row] {
	compareKeys := func(a, b rowReference) int {
		switch {
		case a.keyHigh != b.keyHigh:
			return cmp.Compare(a.keyHigh, b.keyHigh)
		case a.keyLow != b.keyLow:
			return cmp.Compare(a.keyLow, b.keyLow)
		}
		return bytes.Compare(a.location.getRow(ranges).getDatabaseKey(), b.location.getRow(ranges).getDatabaseKey())
	}
	slices.SortFunc(references, func(a, b rowReference) int {
		if order := compareKeys(a, b); order != 0 {
			return order
		}
		return cmp.Compare(b.location, a.location)
	})
	return func(yield func(row) bool) {
		for i, reference := range references {
			if (i == 0 || compareKeys(references[i-1], reference) != 0) && !yield(reference.location.getRow(ranges)) {
				return
			}
		}
	}
}

// A flush first distributes its rows to bins, which are consecutive key ranges.
// One bin's rows then stay in the processor's cache while they are sorted and written.
const (
	dataBinCount = 1 << 12
	// The results of recentPeriodCount periods around the applied slot have periodBinCount
	// bins each. All earlier results share one bin, and so do all later ones.
	recentPeriodCount = 3
	periodBinCount    = 1 << 10
	binCount          = dataBinCount + 1 + recentPeriodCount*periodBinCount + 1
)

// rowSorter orders the rows of a flush, and keeps its buffers for the next.
type rowSorter struct {
	ranges     []rowRange
	bins       []uint16      // Of the rows in the order of ranges.
	unsorted   []rowLocation // In the same order.
	locations  []rowLocation // By bin.
	references []rowReference
	// The rows of a bin end at its binEnds. binOffsets is the size of the rows in all earlier bins.
	binEnds    [binCount]int
	binOffsets [binCount + 1]int
}

func getBin(databaseKey []byte, shardCount int, firstRecentPeriod uint64) int {
	shard := getKeyShard(databaseKey)
	if databaseKey[0] == dataPrefix {
		return shard * dataBinCount / shardCount
	}
	switch period := getResultPeriod(getEntryKey(databaseKey)); {
	case period < firstRecentPeriod:
		return dataBinCount
	case period < firstRecentPeriod+recentPeriodCount:
		return dataBinCount + 1 + int(period-firstRecentPeriod)*periodBinCount + shard*periodBinCount/shardCount
	}
	return binCount - 1
}

func (s *rowSorter) distributeRows(ranges []rowRange, applied *metadata) {
	s.ranges, s.bins, s.unsorted = ranges, s.bins[:0], s.unsorted[:0]
	clear(s.binEnds[:])
	clear(s.binOffsets[:])
	firstRecentPeriod := max(uint64(applied.AppliedSlot.GetEndTime().Milliseconds())>>periodShift, 1) - 1
	for index, sealed := range ranges {
		for offset, size := sealed.start, 0; offset < sealed.end; offset += size {
			// The offset of each row depends on the one before, so without this prefetch the misses would not overlap.
			sealed.table.preloadRowAt(min(offset+32*typicalRowBytes, sealed.end))
			r := sealed.table.getRow(offset)
			bin := getBin(r.getDatabaseKey(), applied.ShardCount, firstRecentPeriod)
			s.bins, s.unsorted, size = append(s.bins, uint16(bin)), append(s.unsorted, newRowLocation(index, offset)), r.getSize()
			s.binEnds[bin]++
			s.binOffsets[bin+1] += size
		}
	}
	start := 0
	for bin, rowCount := range s.binEnds {
		s.binEnds[bin], start = start, start+rowCount
		s.binOffsets[bin+1] += s.binOffsets[bin]
	}
	s.locations = slices.Grow(s.locations[:0], start)[:start]
	for i, bin := range s.bins {
		s.locations[s.binEnds[bin]] = s.unsorted[i]
		s.binEnds[bin]++
	}
}

// sortBin yields the newest row of each key of a bin in key order.
func (s *rowSorter) sortBin(bin int) iter.Seq[row] {
	locations := s.locations[:s.binEnds[bin]]
	if bin > 0 {
		locations = locations[s.binEnds[bin-1]:]
	}
	for _, location := range locations {
		location.getTable(s.ranges).preloadRowAt(location.getOffset())
	}
	s.references = s.references[:0]
	for _, location := range locations {
		s.references = append(s.references, newRowReference(location.getRow(s.ranges).getDatabaseKey(), location))
	}
	return sortNewestRows(s.references, s.ranges)
}

// countRows returns the number of rows in the bins [start, end).
func (s *rowSorter) countRows(start, end int) int {
	if start == 0 {
		return s.binEnds[end-1]
	}
	return s.binEnds[end-1] - s.binEnds[start-1]
}
