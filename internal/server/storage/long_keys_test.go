package storage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// No separator of such keys is shorter than they are, and every iterator holds the top-level index.
func TestTopLevelIndexOfLongKeysWithACommonPrefixIsSmall(t *testing.T) {
	const keyCount = 1000
	options, batch := newTestOptions(vfs.NewMem()), &state.WriteBatch{AppliedSlot: 1}
	for index := range keyCount {
		batch.Entries = append(batch.Entries, state.Entry{Key: fmt.Sprintf("{a}%0*d", txn.MaxKeyBytes-3, index), Value: []byte("v"), Version: 1})
	}
	storage := openTestStorage(t, options)
	applyBatch(t, storage.Store, batch)
	require.NoError(t, storage.Close())
	database := openTestStorage(t, options).Store.engine.Load().database
	for _, isCompacted := range []bool{false, true} {
		if isCompacted {
			require.NoError(t, database.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		}
		levels, err := database.SSTables(pebble.WithProperties())
		require.NoError(t, err)
		var indexBytes, keyBytes uint64
		for _, table := range slices.Concat(levels...) {
			indexBytes, keyBytes = indexBytes+table.Properties.TopLevelIndexSize, keyBytes+table.Properties.RawKeySize
		}
		require.GreaterOrEqual(t, keyBytes, uint64(keyCount*txn.MaxKeyBytes))
		require.Less(t, indexBytes, keyBytes/5)
	}
}

// flushLongKeys flushes keys of the maximum length that differ only in their last suffixBytes, and returns the tables of DataSpace.
func flushLongKeys(t *testing.T, keyCount, suffixBytes int) (*engine, []pebble.SSTableInfo) {
	options, batch, random := newTestOptions(vfs.NewMem()), &state.WriteBatch{AppliedSlot: 1}, storagetest.NewRandom(1)
	options.MemoryBytes = 512 << 20
	for range keyCount {
		key := fmt.Sprintf("{a}%0*d%s", txn.MaxKeyBytes-3-suffixBytes, 0, storagetest.GenerateBytes(random, suffixBytes))
		batch.Entries = append(batch.Entries, state.Entry{Key: key, Value: []byte("v"), Version: 1})
	}
	store := openTestStorage(t, options).Store
	applyBatch(t, store, batch)
	require.NoError(t, store.Flush())
	e := store.engine.Load()
	levels, err := e.database.SSTables(pebble.WithProperties(), pebble.WithKeyRangeFilter(schema.DataKeys.Start, schema.DataKeys.End))
	require.NoError(t, err)
	require.NotEmpty(t, slices.Concat(levels...))
	return e, slices.Concat(levels...)
}

func TestLongKeysShareDataBlocks(t *testing.T) {
	_, tables := flushLongKeys(t, 1000, 8)
	require.Less(t, tables[0].Properties.NumDataBlocks, tables[0].Properties.NumEntries/10)
}

func TestFlushBoundsTheTopLevelIndexOfEachTable(t *testing.T) {
	_, tables := flushLongKeys(t, 4000, 600)
	for _, table := range tables {
		require.Less(t, table.Properties.TopLevelIndexSize, uint64(maxIngestedTopLevelBytes*5/4))
	}
}

func TestReadsWaitForTheMemoryOfTopLevelIndexes(t *testing.T) {
	e, tables := flushLongKeys(t, 1000, 600)
	require.Eventually(t, func() bool { return e.database.Iterators.BytesPerIterator.Load() > 0 }, time.Minute, time.Millisecond)
	require.EqualValues(t, tables[0].Properties.TopLevelIndexSize, e.database.Iterators.BytesPerIterator.Load())
	require.True(t, e.database.Iterators.Memory.TryAcquire(e.database.Iterators.MaxBytes))
	finished := make(chan error, 1)
	go func() { finished <- e.readRange(&state.RangeRead{Prefix: "{a}", MaxRows: 1, MaxBytes: 1}) }()
	// TryAcquire fails while there is a waiter.
	require.Eventually(t, func() bool { return !e.database.Iterators.Memory.TryAcquire(0) || len(finished) > 0 }, time.Minute, time.Millisecond)
	require.Empty(t, finished)
	e.database.Iterators.ReleaseMemory(e.database.Iterators.MaxBytes)
	require.NoError(t, <-finished)
	require.True(t, e.database.Iterators.Memory.TryAcquire(e.database.Iterators.MaxBytes))
}
