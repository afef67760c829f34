package storage

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/state"
)

func TestReadCachedFindsPrefetchedKeys(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	storage := openTestStorage(t, options)
	var keys []string
	var expected []state.Entry
	for index := range 200 {
		keys = append(keys, fmt.Sprintf("{%d}/key", index))
		expected = append(expected, state.Entry{Key: keys[index], Value: []byte(keys[index]), Version: 1})
	}
	applyBatch(t, storage.Store, &state.WriteBatch{AppliedSlot: 1, Entries: expected})
	require.NoError(t, storage.Close())
	storage = openTestStorage(t, options)
	keys, expected = append(keys, "absent"), append(expected, state.Entry{Key: "absent"})

	var read state.ReadBatch
	for _, key := range keys {
		read.Entries = append(read.Entries, state.Entry{Key: key})
	}
	require.False(t, storage.Store.ReadCached(&read))
	require.NoError(t, storage.Store.Prefetch(keys))
	require.True(t, storage.Store.ReadCached(&read))
	require.Equal(t, expected, read.Entries)
	require.Less(t, countAllocations(func() { storage.Store.ReadCached(&read) }), 5.0)

	require.NoError(t, storage.Close())
	require.False(t, storage.Store.ReadCached(&read))
}
