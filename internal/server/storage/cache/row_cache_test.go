package cache

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/index"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/txn"
)

// Small values fill the index first, and large ones the segments. Few hash bits
// make keys collide, in runs that wrap around the end of the index.
func TestRowCacheHoldsOnlyCurrentRows(t *testing.T) {
	for _, maxValueBytes := range []int{8, 400, maxCachedRowBytes + 1000} {
		random, cache := storagetest.NewRandom(1), newRowCache(5*segmentBytes)
		noise, expected, hitCount := storagetest.GenerateBytes(random, maxValueBytes+100), map[string]txn.Row{}, 0
		keyCount := 16 * segmentBytes / (maxValueBytes + 64)
		for step := range uint64(200_000) {
			key := fmt.Sprint(random.IntN(1 + random.IntN(keyCount)))
			hash := index.HashKey(key) | 0x3ffff
			switch current := expected[key]; random.IntN(4) {
			case 0:
				current = txn.Row{}
				if random.IntN(3) > 0 {
					current = txn.Row{Version: step + 1, Value: noise[random.IntN(100):][:random.IntN(maxValueBytes)]}
				}
				expected[key] = current
				cache.updateRow(key, hash, current.Version, current.Value)
			case 1:
				if r, _ := cache.findRow(key, hash); r != nil {
					require.Equal(t, current.Version, r.getVersion())
					require.True(t, bytes.Equal(current.Value, r.getValue()))
					hitCount++
				}
			default:
				cache.addRow(key, hash, current.Version, current.Value)
				r, _ := cache.findRow(key, hash)
				require.Equal(t, getCachedRowSize(key, current.Value) <= maxCachedRowBytes, r != nil)
			}
		}
		require.Greater(t, hitCount, 1000)
		require.Greater(t, cache.activationCount, int64(cap(cache.segments)))
		indexedCount := 0
		for key := range keyCount {
			if r, _ := cache.findRow(fmt.Sprint(key), index.HashKey(fmt.Sprint(key))|0x3ffff); r != nil {
				indexedCount++
			}
		}
		require.Equal(t, cache.rowCount, indexedCount)
		cache.memory.UnmapPages()
	}
}

func TestRowCacheKeepsReferencedRows(t *testing.T) {
	cache, value := newRowCache(20*segmentBytes), make([]byte, 200)
	defer cache.memory.UnmapPages()
	cache.addRow("hot", index.HashKey("hot"), 1, value)
	for i := range 100_000 {
		r, _ := cache.findRow("hot", index.HashKey("hot"))
		require.NotNil(t, r)
		r.recordRead()
		cache.addRow(fmt.Sprint(i), index.HashKey(fmt.Sprint(i)), 1, value)
	}
}

func TestRowCachePrefersSmallRows(t *testing.T) {
	cache, value := newRowCache(20*segmentBytes), make([]byte, 2000)
	defer cache.memory.UnmapPages()
	const rowCount = 5000 // Twice what fits.
	for i := range rowCount {
		cache.addRow(fmt.Sprint("small", i), index.HashKey(fmt.Sprint("small", i)), 1, nil)
		cache.addRow(fmt.Sprint("large", i), index.HashKey(fmt.Sprint("large", i)), 1, value)
	}
	smallCount := 0
	for i := range rowCount {
		if r, _ := cache.findRow(fmt.Sprint("small", i), index.HashKey(fmt.Sprint("small", i))); r != nil {
			smallCount++
		}
	}
	require.Greater(t, smallCount, rowCount*9/10)
}

func TestMovedRowsReuseTheirMemoryAlsoWhileTheCacheShrinks(t *testing.T) {
	const itemCount = 2000
	cache, owners := newRowCache(9*segmentBytes), make([]int, itemCount)
	defer cache.memory.UnmapPages()
	getKey := func(item int) string { return fmt.Sprintf("{%04d}/%04d", owners[item], item) }
	getValue := func(item int) []byte { return fmt.Appendf(nil, "%0500d", item) }
	addItems := func() {
		for item := range itemCount {
			cache.addRow(getKey(item), index.HashKey(getKey(item)), 1, getValue(item))
		}
	}
	removeItems := func() {
		for item := range itemCount {
			cache.updateRow(getKey(item), index.HashKey(getKey(item)), 0, nil)
			owners[item]++
		}
	}
	addItems()
	activationCount := cache.activationCount
	for range 10 {
		removeItems()
		addItems()
	}
	require.Equal(t, activationCount, cache.activationCount)

	removeItems()
	for cache.shrinkSegments(6 * segmentBytes) {
	}
	addItems()
	for item := range itemCount {
		if r, _ := cache.findRow(getKey(item), index.HashKey(getKey(item))); r != nil {
			require.Equal(t, getValue(item), r.getValue())
		}
	}
	require.LessOrEqual(t, cache.rowCount*len(getValue(0)), len(cache.segments)*segmentBytes)
}
