package lsm

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/forestamp/forestamp/internal/server/storage/schema"
)

const (
	// maxShardBoundaryCount bounds the shards at which a range may begin.
	maxShardBoundaryCount = 16384
	// maxBoundaryBytes keeps the manifest of a snapshot within its message.
	maxBoundaryBytes = 1 << 10
)

// listBoundaries returns keys at which schema.ReplicatedKeys may be split, including its two ends.
func listBoundaries(shardCount int) [][]byte {
	keys := [][]byte{schema.ReplicatedKeys.Start, {schema.ResultPrefix}, schema.ReplicatedKeys.End}
	for shard := 0; shard < shardCount; shard += shardCount/maxShardBoundaryCount + 1 {
		keys = append(keys, schema.GetShardStart(shard))
	}
	return keys
}

// SplitKeys divides schema.ReplicatedKeys into ranges of similar size. It reads no table:
// it spreads the size of each evenly over the boundaries that the table spans, and rowBytes over
// the tables of DataSpace.
func (d *Database) SplitKeys(shardCount int, rowBytes int64, getTargetBytes func(totalBytes int64) int64) ([]SizedRange, error) {
	levels, err := d.SSTables(pebble.WithKeyRangeFilter(schema.ReplicatedKeys.Start, schema.ReplicatedKeys.End))
	if err != nil {
		return nil, err
	}
	tables, keys := slices.Concat(levels...), listBoundaries(shardCount)
	var totalBytes, dataTableBytes int64
	for _, table := range tables {
		if schema.DataKeys.ContainsKey(table.Smallest.UserKey) {
			dataTableBytes += int64(table.Size)
		}
	}
	for index := range tables {
		table := &tables[index]
		if schema.DataKeys.ContainsKey(table.Smallest.UserKey) {
			table.Size += uint64(float64(table.Size) / float64(dataTableBytes) * float64(rowBytes))
		}
		if totalBytes += int64(table.Size); schema.ReplicatedKeys.ContainsKey(table.Smallest.UserKey) {
			keys = append(keys, table.Smallest.UserKey[:min(len(table.Smallest.UserKey), maxBoundaryBytes)])
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	keys = slices.CompactFunc(keys, bytes.Equal)
	findInterval := func(key []byte) int {
		index, found := slices.BinarySearchFunc(keys, key, bytes.Compare)
		if !found {
			index--
		}
		return min(max(index, 0), len(keys)-2)
	}
	differences := make([]float64, len(keys)) // Between the sizes of consecutive intervals.
	for _, table := range tables {
		first, last := findInterval(table.Smallest.UserKey), findInterval(table.Largest.UserKey)
		share := float64(table.Size) / float64(last-first+1)
		differences[first] += share
		differences[last+1] -= share
	}
	var ranges []SizedRange
	var intervalBytes, rangeBytes float64
	start, targetBytes := keys[0], getTargetBytes(totalBytes)
	for index, end := range keys[1:] {
		intervalBytes += differences[index]
		// No range spans two key spaces, so no table that is written from it does.
		if rangeBytes += intervalBytes; rangeBytes >= float64(targetBytes) || end[0] != start[0] {
			ranges = append(ranges, SizedRange{schema.KeyRange{Start: start, End: end}, max(int64(rangeBytes), 1)})
			start, rangeBytes = end, 0
		}
	}
	return ranges, nil
}

// ListTableRanges splits DataSpace at the first key of each table that has no table below that key, and
// returns the ranges that overlap keys.
func (d *Database) ListTableRanges(keys schema.KeyRange) ([]schema.KeyRange, error) {
	levels, err := d.SSTables(pebble.WithKeyRangeFilter(schema.DataKeys.Start, schema.DataKeys.End))
	if err != nil {
		return nil, err
	}
	type rankedTable struct {
		firstKey, lastKey []byte
		depth             int
	}
	var tables, overlapping []rankedTable
	slices.SortFunc(levels[0], func(a, b pebble.SSTableInfo) int { return cmp.Compare(b.LargestSeqNum, a.LargestSeqNum) })
	for depth, table := range slices.Concat(levels...) {
		tables = append(tables, rankedTable{table.Smallest.UserKey, table.Largest.UserKey, depth})
	}
	slices.SortFunc(tables, func(a, b rankedTable) int { return cmp.Or(bytes.Compare(a.firstKey, b.firstKey), b.depth-a.depth) })
	ranges := []schema.KeyRange{schema.DataKeys}
	for _, table := range tables {
		overlapping = slices.DeleteFunc(overlapping, func(other rankedTable) bool { return bytes.Compare(other.lastKey, table.firstKey) < 0 })
		last := &ranges[len(ranges)-1]
		if bytes.Compare(table.firstKey, last.Start) > 0 && !slices.ContainsFunc(overlapping, func(other rankedTable) bool { return other.depth > table.depth }) {
			last.End = table.firstKey
			ranges = append(ranges, schema.KeyRange{Start: table.firstKey, End: schema.DataKeys.End})
		}
		overlapping = append(overlapping, table)
	}
	return slices.DeleteFunc(ranges, func(r schema.KeyRange) bool { return !keys.ContainsKey(r.Start) && !r.ContainsKey(keys.Start) }), nil
}

// MeasureRange returns the size of the tables' entries in keys, their share of the files, and the part of that share which
// replaceRange frees. A table that is partly replaced is virtual: its remaining entries keep its whole file.
func (d *Database) MeasureRange(keys schema.KeyRange) (rangeBytes, heldBytes, freedBytes int64, _ error) {
	allLevels, allErr := d.SSTables()
	levels, err := d.SSTables(pebble.WithKeyRangeFilter(keys.Start, keys.End), pebble.WithApproximateSpanBytes())
	remainingBytes := map[uint64]uint64{} // By file number.
	for _, table := range slices.Concat(allLevels...) {
		if table.Virtual {
			remainingBytes[uint64(table.BackingSSTNum)] += table.Size
		}
	}
	for _, table := range slices.Concat(levels...) {
		byteCount := int64(table.ApproximateSpanBytes)
		if rangeBytes += byteCount; remainingBytes[uint64(table.BackingSSTNum)] > 0 {
			fileBytes := d.disk.MeasureTree(d.GetTablePath(table))
			byteCount = int64(float64(byteCount) * float64(fileBytes) / float64(remainingBytes[uint64(table.BackingSSTNum)]))
		}
		// The ranges are shrunk in key order, so a table is deleted with its last one.
		if heldBytes += byteCount; keys.ContainsKey(table.Largest.UserKey) {
			freedBytes += byteCount
		}
	}
	return rangeBytes, heldBytes, freedBytes, cmp.Or(allErr, err)
}

type SizedRange struct {
	schema.KeyRange
	Bytes int64 `json:"bytes"` // An estimate of the size on disk.
}
