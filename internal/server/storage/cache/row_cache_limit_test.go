package cache

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/index"
)

func TestRowCacheShrinksAndGrowsAgain(t *testing.T) {
	const rowCount, valueBytes = 8000, 1000
	cache := newRowCache(20 * segmentBytes)
	segmentCount := cap(cache.segments)
	for _, test := range []struct{ lentCount, expectedCount int }{{0, segmentCount}, {10, segmentCount - 10}, {100, 3}, {0, segmentCount}} {
		for cache.shrinkSegments(test.lentCount * segmentBytes) {
		}
		require.LessOrEqual(t, len(cache.segments), test.expectedCount)
		for i := rowCount; i > 0; i-- {
			key, value := fmt.Sprint(i), bytes.Repeat([]byte{byte(i)}, valueBytes)
			cache.addRow(key, index.HashKey(key), 1, value)
		}
		foundCount := 0
		for i := range rowCount + 1 {
			if row, _ := cache.findRow(fmt.Sprint(i), index.HashKey(fmt.Sprint(i))); row != nil {
				require.Equal(t, bytes.Repeat([]byte{byte(i)}, valueBytes), row.getValue())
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
	defer cache.memory.UnmapPages()
	for ; cache.hasUnusedSegments(); rowCount++ {
		cache.addRow(fmt.Sprint(rowCount), index.HashKey(fmt.Sprint(rowCount)), 1, value)
	}
	for i := range rowCount * 3 / 4 {
		cache.updateRow(fmt.Sprint(i), index.HashKey(fmt.Sprint(i)), 0, nil)
	}
	for isShrinking := true; isShrinking; {
		isShrinking = cache.shrinkSegments(2 << 20)
	}
	require.Less(t, len(cache.segments), 2<<20/segmentBytes)
	for i := rowCount * 3 / 4; i < rowCount; i++ {
		r, _ := cache.findRow(fmt.Sprint(i), index.HashKey(fmt.Sprint(i)))
		require.True(t, r != nil && len(r.getValue()) == len(value), "row %d", i)
	}
}

// The shares are those of the storage budget: 70% for the cache, of which the index takes up to 48% and its filter 8%.
func TestMoreBudgetNeverShrinksTheRowCache(t *testing.T) {
	for _, keyCount := range []int{0, 1e8, 2e9, 4e9, 1e10} {
		previousBytes := 0
		for budgetBytes := 1 << 30; budgetBytes <= 800<<30; budgetBytes += budgetBytes / 16 {
			percent := budgetBytes / 100
			cache, _ := planRowCache(70 * percent)
			indexBytes := min(keyCount*19/2, 48*percent) + 8*percent
			require.False(t, cache.shrinkSegments(indexBytes))
			cacheBytes := cache.getMaxSegmentCount() * segmentBytes
			require.GreaterOrEqual(t, cacheBytes, previousBytes, "%d keys, budget of %d MiB", keyCount, budgetBytes>>20)
			require.LessOrEqual(t, cacheBytes+indexBytes, 70*percent+segmentBytes)
			previousBytes = cacheBytes
		}
		require.Equal(t, maxCacheArenaBytes, previousBytes)
	}
}
