package storage

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

func TestMergeOfTablesLoadsOneLargeResultAtATime(t *testing.T) {
	const tableCount, resultsPerTable = 12, 4
	store, random := openTestStorage(t, newTestOptions(vfs.NewMem())).Store, newRandom(1)
	store.engine.Load().pacer.isShrinking.Store(true) // It aborts compactions, so the tables keep overlapping.
	for table := range tableCount {
		batch := &state.WriteBatch{AppliedSlot: state.Slot(table + 1)}
		for index := range resultsPerTable {
			key := getResultKey(1, uint64(table*resultsPerTable+index))
			batch.Entries = append(batch.Entries, state.Entry{Space: state.ResultSpace, Key: key, Value: generateBytes(random, minIsolatedResultBytes), Version: 1})
		}
		applyBatch(t, store, batch)
		require.NoError(t, store.engine.Load().flushBatches())
	}
	iterator, err := store.engine.Load().database.NewIter(&pebble.IterOptions{LowerBound: []byte{resultPrefix}})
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
	options, random := newTestOptions(vfs.NewMem()), newRandom(1)
	options.ShardCount = 1 // The keys are then adjacent.
	store, batch := openTestStorage(t, options).Store, &state.WriteBatch{AppliedSlot: 1}
	var expected, actual []txn.Row
	for index, byteCount := range []int{minIsolatedResultBytes, 1, minIsolatedResultBytes, minIsolatedResultBytes} {
		row := txn.Row{Key: getResultKey(1, 1)[:resultKeyBytes-1] + string(rune(index)), Value: generateBytes(random, byteCount), Version: 1}
		expected, batch.Entries = append(expected, row), append(batch.Entries, state.Entry{Space: state.ResultSpace, Key: row.Key, Value: row.Value, Version: 1})
	}
	applyBatch(t, store, batch)
	require.NoError(t, cutStore(t, store).VisitShards(t.Context(), state.ResultSpace, 0, 1, func(rows []txn.Row) error {
		actual = append(actual, rows...)
		return nil
	}))
	require.Equal(t, expected, actual)
}

func TestLargeRecordIsCopiedOnlyIntoItsFrame(t *testing.T) {
	const byteCount = 8 << 20
	for _, data := range [][]byte{generateBytes(newRandom(1), byteCount), bytes.Repeat([]byte{1}, byteCount)} {
		records := []state.SlotRecord{{Slot: 1, Data: make([]byte, 1000)}, {Slot: 2, Data: data}, {Slot: 3, Data: []byte{1}}}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		frame, recordCount := new(recordStore).appendFrame(nil, records)
		runtime.ReadMemStats(&after)
		require.Less(t, int(after.TotalAlloc-before.TotalAlloc), byteCount*3/2)

		const lastSlotBytes = 8
		decoded, err := s2.Decode(nil, frame[frameHeaderBytes+lastSlotBytes:])
		require.NoError(t, err)
		require.Equal(t, 2, recordCount)
		require.True(t, bytes.Equal(appendSlotRecord(appendSlotRecord(nil, records[0]), records[1]), decoded))
	}
}

func TestJoinedBlockCompressesItsTailAfterAShortHead(t *testing.T) {
	var c compressor
	for range 3 {
		require.Less(t, len(c.appendJoinedBlock(nil, []byte("header"), make([]byte, 1<<20))), 1<<10)
	}
}
