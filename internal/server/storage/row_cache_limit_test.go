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
		for cache.shrinkBy(test.lentCount * segmentBytes) {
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
