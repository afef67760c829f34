package storage

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRowCacheShrinksAndGrowsAgain(t *testing.T) {
	const rowCount, valueBytes = 8000, 1000
	cache := newRowCache(20 * segmentBytes)
	segmentCount := cap(cache.segments)
	for _, test := range []struct{ lentCount, expectedCount int }{{0, segmentCount}, {10, segmentCount - 10}, {100, 3}, {0, segmentCount}} {
		for cache.shrinkSegments(test.lentCount * segmentBytes) {
		}
		require.LessOrEqual(t, len(cache.segments), test.expectedCount)
		for index := rowCount; index > 0; index-- {
			key, value := fmt.Sprint(index), bytes.Repeat([]byte{byte(index)}, valueBytes)
			cache.addRow(key, hashKey(key), 1, value)
		}
		foundCount := 0
		for index := range rowCount + 1 {
			if row, _ := cache.findRow(fmt.Sprint(index), hashKey(fmt.Sprint(index))); row != nil {
				require.Equal(t, bytes.Repeat([]byte{byte(index)}, valueBytes), row.getValue())
				foundCount++
			}
		}
		require.Equal(t, cache.rowCount, foundCount)
		require.Len(t, cache.segments, test.expectedCount)
		unused := cache.arena[min((test.expectedCount+1)*segmentBytes, len(cache.arena)):]
		require.Equal(t, len(unused), bytes.Count(unused, []byte{0}), "freed pages read as zeros")
	}
}

func TestShrinkingCacheKeepsTheRowsThatFit(t *testing.T) {
	cache, value, rowCount := newRowCache(4<<20), make([]byte, 1000), 0
	defer cache.memory.unmapPages()
	for ; cache.hasUnusedSegments(); rowCount++ {
		cache.addRow(fmt.Sprint(rowCount), hashKey(fmt.Sprint(rowCount)), 1, value)
	}
	for index := range rowCount * 3 / 4 {
		cache.updateRow(fmt.Sprint(index), hashKey(fmt.Sprint(index)), 0, nil)
	}
	for isShrinking := true; isShrinking; {
		isShrinking = cache.shrinkSegments(2 << 20)
	}
	require.Less(t, len(cache.segments), 2<<20/segmentBytes)
	for index := rowCount * 3 / 4; index < rowCount; index++ {
		r, _ := cache.findRow(fmt.Sprint(index), hashKey(fmt.Sprint(index)))
		require.True(t, r != nil && len(r.getValue()) == len(value), "row %d", index)
	}
}
