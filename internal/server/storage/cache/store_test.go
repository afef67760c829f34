package cache

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/index"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/state"
)

func TestResultFilterStaysWithinItsBudgetAndLosesNoKey(t *testing.T) {
	filter := newResultFilter(64 << 10)
	filter.firstKnownInterval = 0
	const keyCount, keysPerInterval = 60_000, 500
	for key := range uint64(keyCount) {
		filter.addKey(key/keysPerInterval, index.HashKey(fmt.Sprint(key)))
		require.LessOrEqual(t, filter.usedBytes, filter.budgetBytes)
	}
	for key := range uint64(keyCount) {
		require.True(t, filter.mayContain(key/keysPerInterval, index.HashKey(fmt.Sprint(key))))
	}
}

// The scrubber reads the files, so it would never find this.
func TestFlippedBitInACachedRowIsNotServed(t *testing.T) {
	expected, codec := state.Entry{Key: "{a}balance", Value: []byte("100"), Version: 1}, schema.KeyCodec{ShardCount: 1}
	store := NewStore(Sizes{4 << 20, 4 << 20, 1 << 10}, codec, index.New(0, 1<<16, 0, nil), nil)
	defer store.ReleaseMemory()
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer func() { require.NoError(t, database.Close()) }()
	stored := schema.AppendValue(nil, expected.Version, expected.Value)
	require.NoError(t, database.Set(codec.AppendKey(nil, state.DataSpace, expected.Key), stored, pebble.NoSync))
	for _, offset := range []int{cachedVersionOffset, cachedValueBytesOffset, cachedValueBytesOffset + 3, cachedHeaderBytes + len(expected.Key)} {
		for _, startsWithScan := range []bool{false, true} {
			store.cache.addRow(expected.Key, index.HashKey(expected.Key), expected.Version, expected.Value)
			entries := []state.Entry{{Key: expected.Key}}
			store.ReadEntries(entries, NewValueCopier(1), InlineLookup)
			require.Equal(t, expected, entries[0])

			cached, _ := store.cache.findRow(expected.Key, index.HashKey(expected.Key))
			if cached[offset] ^= 1; startsWithScan {
				iterator, err := database.NewIter(nil)
				require.NoError(t, err)
				var values []string
				for _, value := range store.MergeRows(nil, iterator, MergeOptions{}) {
					values = append(values, string(value))
				}
				require.NoError(t, iterator.Close())
				require.Equal(t, []string{string(stored)}, values)
			}
			misses, _ := store.ReadEntries([]state.Entry{{Key: expected.Key}}, NewValueCopier(1), WorkerLookup)
			require.Len(t, misses, 1)
		}
	}
}
