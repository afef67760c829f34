package storage

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
)

// The accounts and items fill half of the row cache. The receipts and results total three times its size.
func TestReceiptsAndResultsEvictNoItems(t *testing.T) {
	const itemCount, receiptBytes = 4000, 1000
	storage := openTestStorage(t, newTestOptions(vfs.NewMem()))
	waitForFilters(t, storage.Store)
	random, value := storagetest.NewRandom(1), make([]byte, receiptBytes)
	getItemKey := func(owner, item int) string { return fmt.Sprintf("{%d}/item/%d", owner, item) }
	getBalance := func(owner int) state.Entry { return state.Entry{Key: fmt.Sprintf("{%d}/balance", owner), Version: 1} }
	owners, load := make([]int, itemCount), &state.WriteBatch{}
	for item := range owners {
		owners[item] = item
		load.Entries = append(load.Entries, getBalance(item), state.Entry{Key: getItemKey(item, item), Value: value, Version: 1})
	}
	applyBatch(t, storage.Store, load)
	for trade := range 15_000 {
		item, buyer := random.IntN(itemCount), random.IntN(itemCount)
		if buyer == owners[item] {
			continue
		}
		read := state.ReadBatch{Entries: []state.Entry{{Key: getItemKey(owners[item], item)}, {Key: getBalance(buyer).Key}}}
		require.True(t, storage.Store.ReadCached(&read), "trade %d", trade)
		require.Len(t, read.Entries[0].Value, receiptBytes)
		applyBatch(t, storage.Store, &state.WriteBatch{Entries: []state.Entry{
			{Key: getItemKey(owners[item], item)}, {Key: getItemKey(buyer, item), Value: value, Version: 1}, getBalance(buyer),
			{Key: fmt.Sprintf("{receipt%d}", trade), Value: value, Version: 1},
			{Space: state.ResultSpace, Key: getResultKey(1, uint64(trade)), Value: value, Version: 1},
		}})
		owners[item] = buyer
	}
}

// countAllocations returns the lowest of several means, because each includes the allocations of background goroutines.
func countAllocations(operation func()) float64 {
	return min(testing.AllocsPerRun(10, operation), testing.AllocsPerRun(10, operation), testing.AllocsPerRun(10, operation), testing.AllocsPerRun(10, operation))
}

func TestEntriesCauseNoAllocations(t *testing.T) {
	store := openTestStorage(t, newTestOptions(vfs.NewMem())).Store
	waitForFilters(t, store)
	var keys []string
	var write state.WriteBatch
	var read state.ReadBatch
	for index := range 300 {
		keys = append(keys, fmt.Sprintf("{%d}/key", index))
		write.Entries = append(write.Entries, state.Entry{Key: keys[index], Value: make([]byte, 50), Version: 1})
		read.Entries = append(read.Entries, state.Entry{Key: keys[index]}, state.Entry{Space: state.ResultSpace, Key: getResultKey(1, uint64(index))})
	}
	require.Less(t, countAllocations(func() {
		_, err := store.Apply(&write)
		require.True(t, err == nil && store.Prefetch(keys) == nil && store.ReadCached(&read))
	}), 8.0)
}

// countPebbleReads reads entries that must be absent.
func countPebbleReads(t *testing.T, storage *Storage, getEntry func(index int) state.Entry) int64 {
	var read state.ReadBatch
	for index := range 1000 {
		read.Entries = append(read.Entries, getEntry(index))
	}
	before := storage.GetMetrics().StateReadCount
	require.NoError(t, storage.Store.Read(&read))
	for _, entry := range read.Entries {
		require.Zero(t, entry.Version)
	}
	return storage.GetMetrics().StateReadCount - before
}

// The results of the window exceed the filter's budget, and some IDs are hours ahead.
func TestDuplicateCheckOfNewRequestSkipsPebble(t *testing.T) {
	const secondCount, firstSecond = 120, 1000
	options := newTestOptions(vfs.NewMem())
	storage, expected := openTestStorage(t, options), newModel()
	for second := firstSecond; second <= firstSecond+secondCount; second++ {
		batch := &state.WriteBatch{AppliedSlot: state.Slot(500 * second), ResultsExpireBefore: getResultKey(second-100, 0)}
		for suffix := range uint64(500) {
			batch.Entries = append(batch.Entries, state.Entry{Space: state.ResultSpace, Key: getResultKey(second+int(suffix/400)*10_000, suffix), Value: []byte("r"), Version: 1})
		}
		applyBatch(t, storage.Store, batch)
		if expected.applyBatch(batch); second%5 == 0 {
			require.NoError(t, storage.Store.Flush())
		}
	}
	for range 2 {
		waitForFilters(t, storage.Store)
		expected.requireEqual(t, storage.Store)
		require.LessOrEqual(t, countPebbleReads(t, storage, func(index int) state.Entry {
			return state.Entry{Space: state.ResultSpace, Key: getResultKey(firstSecond+secondCount, uint64(1000+index))}
		}), int64(1))
		require.NoError(t, storage.Close())
		storage = openTestStorage(t, options)
	}
}

// The items total three times the row cache.
func TestBulkLoadLeavesItsSmallRowsCached(t *testing.T) {
	const loadedCount = 15_000
	store, item := openTestStorage(t, newTestOptions(vfs.NewMem())).Store, make([]byte, 2000)
	for owner := range loadedCount {
		applyBatch(t, store, &state.WriteBatch{Entries: []state.Entry{
			{Key: fmt.Sprintf("{%d}/balance", owner), Version: 1}, {Key: fmt.Sprintf("{%d}/item", owner), Value: item, Version: 1},
		}})
	}
	cachedCount := 0
	for owner := range loadedCount {
		if store.ReadCached(&state.ReadBatch{Entries: []state.Entry{{Key: fmt.Sprintf("{%d}/balance", owner)}}}) {
			cachedCount++
		}
	}
	require.Greater(t, cachedCount, loadedCount*95/100)
}
