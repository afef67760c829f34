package storage

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A snapshot is split into about rangeCountTarget ranges of at most maxRangeBytes,
// but never into more than maxRangeCount or below minRangeBytes.
const (
	rangeCountTarget = 128
	maxRangeCount    = 16384
	minRangeBytes    = 256 << 10
	maxRangeBytes    = 64 << 20
	// maxBoundaryBytes keeps a manifest of maxRangeCount ranges within maxSnapshotMessageBytes.
	maxBoundaryBytes = 1 << 10
)

// replicatedKeys are equal on all replicas at a cut, except for expired results.
var replicatedKeys = keyRange{[]byte{dataPrefix}, []byte{resultPrefix + 1}}

// listBoundaries returns keys at which replicatedKeys may be split, including its two ends.
func (e *engine) listBoundaries() [][]byte {
	keys := [][]byte{replicatedKeys.Start, {resultPrefix}, replicatedKeys.End}
	for shard := 0; shard < e.keys.shardCount; shard += e.keys.shardCount/maxRangeCount + 1 {
		keys = append(keys, getShardStart(shard))
	}
	return keys
}

// splitKeys divides replicatedKeys into ranges of similar size. It reads no table:
// it spreads the size of each evenly over the boundaries that the table spans, and rowBytes over
// the tables of DataSpace.
func (e *engine) splitKeys(rowBytes int64, getTargetBytes func(totalBytes int64) int64) ([]sizedRange, error) {
	levels, err := e.database.SSTables(pebble.WithKeyRangeFilter(replicatedKeys.Start, replicatedKeys.End))
	if err != nil {
		return nil, err
	}
	tables, keys := slices.Concat(levels...), e.listBoundaries()
	var totalBytes, dataTableBytes int64
	for _, table := range tables {
		if dataKeys.containsKey(table.Smallest.UserKey) {
			dataTableBytes += int64(table.Size)
		}
	}
	for index := range tables {
		table := &tables[index]
		if dataKeys.containsKey(table.Smallest.UserKey) {
			table.Size += uint64(float64(table.Size) / float64(dataTableBytes) * float64(rowBytes))
		}
		if totalBytes += int64(table.Size); replicatedKeys.containsKey(table.Smallest.UserKey) {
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
	var ranges []sizedRange
	var intervalBytes, rangeBytes float64
	start, targetBytes := keys[0], getTargetBytes(totalBytes)
	for index, end := range keys[1:] {
		intervalBytes += differences[index]
		// No range spans two key spaces, so no table that is written from it does.
		if rangeBytes += intervalBytes; rangeBytes >= float64(targetBytes) || end[0] != start[0] {
			ranges = append(ranges, sizedRange{keyRange{start, end}, max(int64(rangeBytes), 1)})
			start, rangeBytes = end, 0
		}
	}
	return ranges, nil
}

func getSnapshotRangeBytes(totalBytes int64) int64 {
	return max(min(totalBytes/rangeCountTarget, maxRangeBytes), totalBytes/maxRangeCount, minRangeBytes)
}
