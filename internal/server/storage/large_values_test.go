package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

func TestMergeOfTablesLoadsOneLargeResultAtATime(t *testing.T) {
	const tableCount, resultsPerTable = 12, 4
	store, random := openTestStorage(t, newTestOptions(vfs.NewMem())).Store, storagetest.NewRandom(1)
	store.engine.Load().database.SetShrinking(true) // It aborts compactions, so the tables keep overlapping.
	for table := range tableCount {
		batch := &state.WriteBatch{AppliedSlot: state.Slot(table + 1)}
		for index := range resultsPerTable {
			key := getResultKey(1, uint64(table*resultsPerTable+index))
			batch.Entries = append(batch.Entries, state.Entry{Space: state.ResultSpace, Key: key, Value: storagetest.GenerateBytes(random, minIsolatedResultBytes), Version: 1})
		}
		applyBatch(t, store, batch)
		require.NoError(t, store.engine.Load().flushBatches())
	}
	iterator, err := store.engine.Load().database.NewIter(&pebble.IterOptions{LowerBound: []byte{schema.ResultPrefix}})
	require.NoError(t, err)
	defer func() { require.NoError(t, iterator.Close()) }()
	resultCount := 0
	for iterator.First(); iterator.Valid(); iterator.Next() {
		resultCount++
		require.Equal(t, resultCount, int(iterator.Stats().InternalStats.BlockBytes/minIsolatedResultBytes), "number of loaded results")
	}
	require.Equal(t, tableCount*resultsPerTable, resultCount)
}

func TestLargeResultsWhoseKeysDifferInTheLastByteAreKept(t *testing.T) {
	options, random := newTestOptions(vfs.NewMem()), storagetest.NewRandom(1)
	options.ShardCount = 1 // The keys are then adjacent.
	store, batch := openTestStorage(t, options).Store, &state.WriteBatch{AppliedSlot: 1}
	var expected, actual []txn.Row
	for index, byteCount := range []int{minIsolatedResultBytes, 1, minIsolatedResultBytes, minIsolatedResultBytes} {
		row := txn.Row{Key: getResultKey(1, 1)[:schema.ResultKeyBytes-1] + string(rune(index)), Value: storagetest.GenerateBytes(random, byteCount), Version: 1}
		expected, batch.Entries = append(expected, row), append(batch.Entries, state.Entry{Space: state.ResultSpace, Key: row.Key, Value: row.Value, Version: 1})
	}
	applyBatch(t, store, batch)
	require.NoError(t, cutStore(t, store).VisitShards(t.Context(), state.ResultSpace, 0, 1, func(rows []txn.Row) error {
		actual = append(actual, rows...)
		return nil
	}))
	require.Equal(t, expected, actual)
}
