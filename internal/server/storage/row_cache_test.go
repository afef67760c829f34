package storage

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// Small values fill the index first, and large ones the segments. Few hash bits
// make keys collide, in runs that wrap around the end of the index.
func TestRowCacheHoldsOnlyCurrentRows(t *testing.T) {
	for _, maxValueBytes := range []int{8, 400, maxCachedRowBytes + 1000} {
		random, cache := newRandom(1), newRowCache(5*segmentBytes)
		noise, expected, hitCount := generateBytes(random, maxValueBytes+100), map[string]txn.Row{}, 0
		keyCount := 16 * segmentBytes / (maxValueBytes + 64)
		for step := range uint64(100_000) {
			key := fmt.Sprint(random.IntN(1 + random.IntN(keyCount)))
			hash := hashKey(key) | 0x3ffff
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
			if r, _ := cache.findRow(fmt.Sprint(key), hashKey(fmt.Sprint(key))|0x3ffff); r != nil {
				indexedCount++
			}
		}
		require.Equal(t, cache.rowCount, indexedCount)
		cache.memory.unmapPages()
	}
}

func TestRowCacheKeepsReferencedRows(t *testing.T) {
	cache, value := newRowCache(20*segmentBytes), make([]byte, 200)
	defer cache.memory.unmapPages()
	cache.addRow("hot", hashKey("hot"), 1, value)
	for index := range 100_000 {
		r, _ := cache.findRow("hot", hashKey("hot"))
		require.NotNil(t, r)
		r.recordRead()
		cache.addRow(fmt.Sprint(index), hashKey(fmt.Sprint(index)), 1, value)
	}
}

func TestRowCachePrefersSmallRows(t *testing.T) {
	cache, value := newRowCache(20*segmentBytes), make([]byte, 2000)
	defer cache.memory.unmapPages()
	const rowCount = 5000 // Twice what fits.
	for index := range rowCount {
		cache.addRow(fmt.Sprint("small", index), hashKey(fmt.Sprint("small", index)), 1, nil)
		cache.addRow(fmt.Sprint("large", index), hashKey(fmt.Sprint("large", index)), 1, value)
	}
	smallCount := 0
	for index := range rowCount {
		if r, _ := cache.findRow(fmt.Sprint("small", index), hashKey(fmt.Sprint("small", index))); r != nil {
			smallCount++
		}
	}
	require.Greater(t, smallCount, rowCount*9/10)
}

// The scrubber reads the files, so it would never find this.
func TestFlippedBitInACachedRowIsNotServed(t *testing.T) {
	store, expected := openTestStorage(t, newTestOptions(vfs.NewMem())).Store, state.Entry{Key: "{a}balance", Value: []byte("100"), Version: 1}
	waitForFilters(t, store)
	applyBatch(t, store, &state.WriteBatch{AppliedSlot: 1, Entries: []state.Entry{expected}})
	require.NoError(t, store.Flush())
	cache := store.engine.Load().memory.cache
	for _, offset := range []int{cachedVersionOffset, cachedValueBytesOffset, cachedValueBytesOffset + 3, cachedHeaderBytes + len(expected.Key)} {
		for _, startsWithScan := range []bool{false, true} {
			cached, _ := cache.findRow(expected.Key, hashKey(expected.Key))
			if cached[offset] ^= 1; startsWithScan {
				scan := state.ReadBatch{Ranges: []state.RangeRead{{Prefix: "{a}", MaxRows: 10, MaxBytes: 1000}}}
				require.NoError(t, store.Read(&scan))
				require.Equal(t, []txn.Row{{Key: expected.Key, Value: expected.Value, Version: expected.Version}}, scan.Ranges[0].Rows)
			}
			read := state.ReadBatch{Entries: []state.Entry{{Key: expected.Key}}}
			require.NoError(t, store.Read(&read))
			require.Equal(t, expected, read.Entries[0])
		}
	}
}
