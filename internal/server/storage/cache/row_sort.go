package cache

import (
	"slices"

	"github.com/forestamp/forestamp/internal/server/storage/schema"
)

// rowLocation is the index of a RowRange above the offset of a row in its table; higher is newer.
type rowLocation uint64

func newRowLocation(rangeIndex, offset int) rowLocation { return rowLocation(rangeIndex<<32 | offset) }

func (l rowLocation) getOffset() int                       { return int(uint32(l)) }
func (l rowLocation) getTable(ranges []RowRange) *rowTable { return ranges[l>>32].table }
func (l rowLocation) getRow(ranges []RowRange) row         { return l.getTable(ranges).getRow(l.getOffset()) }

// A flush first distributes its rows to bins, which are consecutive key ranges.
// One bin's rows then stay in the processor's cache while they are sorted and written.
const (
	DataBinCount = 1 << 12
	// The results of recentPeriodCount periods around the applied slot have periodBinCount
	// bins each. All earlier results share one bin, and so do all later ones.
	recentPeriodCount = 3
	periodBinCount    = 1 << 10
	BinCount          = DataBinCount + 1 + recentPeriodCount*periodBinCount + 1
)

// RowSorter orders the rows of a flush, and keeps its buffers for the next.
type RowSorter struct {
	ranges    []RowRange
	bins      []uint16      // Of the rows in the order of ranges.
	unsorted  []rowLocation // In the same order.
	locations []rowLocation // By bin.
	keys      keySorter
	// The rows of a bin end at its binEnds. binOffsets is the size of the rows in all earlier bins.
	binEnds    [BinCount]int
	binOffsets [BinCount + 1]int
}

func getBin(databaseKey []byte, shardCount int, firstRecentPeriod uint64) int {
	shard := schema.GetKeyShard(databaseKey)
	if databaseKey[0] == schema.DataPrefix {
		return shard * DataBinCount / shardCount
	}
	switch period := schema.GetResultPeriod(schema.GetEntryKey(databaseKey)); {
	case period < firstRecentPeriod:
		return DataBinCount
	case period < firstRecentPeriod+recentPeriodCount:
		return DataBinCount + 1 + int(period-firstRecentPeriod)*periodBinCount + shard*periodBinCount/shardCount
	}
	return BinCount - 1
}

func (s *RowSorter) DistributeRows(ranges []RowRange, applied *schema.Metadata) {
	s.ranges, s.bins, s.unsorted = ranges, s.bins[:0], s.unsorted[:0]
	clear(s.binEnds[:])
	clear(s.binOffsets[:])
	firstRecentPeriod := max(uint64(applied.AppliedSlot.GetEndTime().Milliseconds())>>schema.PeriodShift, 1) - 1
	for index, sealed := range ranges {
		for offset, size := sealed.start, 0; offset < sealed.end; offset += size {
			// The offset of each row depends on the one before, so without this prefetch the misses would not overlap.
			sealed.table.preloadRowAt(min(offset+32*typicalRowBytes, sealed.end))
			r := sealed.table.getRow(offset)
			if !sealed.table.requireIntact(r.isKeyIntact()) {
				break
			}
			bin := getBin(r.GetDatabaseKey(), applied.ShardCount, firstRecentPeriod)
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

// SortBin returns the newest row of each key of a bin in key order. The next call reuses the result.
func (s *RowSorter) SortBin(bin int) []row {
	locations := s.locations[:s.binEnds[bin]]
	if bin > 0 {
		locations = locations[s.binEnds[bin-1]:]
	}
	for _, location := range locations {
		location.getTable(s.ranges).preloadRowAt(location.getOffset())
	}
	s.keys.rows = s.keys.rows[:0]
	for _, location := range locations {
		// A paced flush gets here seconds after DistributeRows.
		if r := location.getRow(s.ranges); location.getTable(s.ranges).requireIntact(r.isKeyIntact() && r.isValueIntact()) {
			s.keys.rows = append(s.keys.rows, r)
		}
	}
	return s.keys.sortNewestRows()
}

// CountRows returns the number of rows in the bins [start, end).
func (s *RowSorter) CountRows(start, end int) int {
	if start == 0 {
		return s.binEnds[end-1]
	}
	return s.binEnds[end-1] - s.binEnds[start-1]
}

// MeasureRows returns the size of the rows in the bins [start, end).
func (s *RowSorter) MeasureRows(start, end int) int { return s.binOffsets[end] - s.binOffsets[start] }
