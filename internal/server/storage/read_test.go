package storage

import (
	"bytes"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/cache"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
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

// rowReadCountingFS counts the bytes that are read from row files.
type rowReadCountingFS struct {
	vfs.FS
	byteCount *atomic.Int64
}

type readCountingFile struct {
	vfs.File
	byteCount *atomic.Int64
}

func (f rowReadCountingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil || !strings.HasSuffix(path, rows.FileSuffix) {
		return file, err
	}
	return readCountingFile{file, f.byteCount}, nil
}

func (f readCountingFile) ReadAt(data []byte, offset int64) (int, error) {
	f.byteCount.Add(int64(len(data)))
	return f.File.ReadAt(data, offset)
}

func TestReadOfVersionsLoadsFewValues(t *testing.T) {
	const keyCount, valueBytes = 80, 200_000
	var readBytes atomic.Int64
	options, random, batch := newTestOptions(rowReadCountingFS{vfs.NewMem(), &readBytes}), storagetest.NewRandom(1), &state.WriteBatch{}
	var keys []string
	for index := range keyCount {
		value, version := storagetest.GenerateBytes(random, valueBytes+index), uint64(index+1)<<20
		switch index % 4 { // The rows are stored as they are, as long S2 blocks and as short ones.
		case 1:
			clear(value[len(value)/2:])
		case 2:
			clear(value)
		case 3:
			clear(value[:len(value)/2])
		}
		if index >= keyCount-4 { // An S2 block encodes the equal bytes of this version as a copy.
			version = 1 << 56
		}
		keys = append(keys, fmt.Sprint(index, strings.Repeat("k", index%2*(txn.MaxKeyBytes-3))))
		batch.Entries = append(batch.Entries, state.Entry{Key: keys[index], Value: value, Version: version})
	}
	storage := openTestStorage(t, options)
	applyBatch(t, storage.Store, batch)
	require.NoError(t, storage.Close())
	store := openTestStorage(t, options).Store
	waitForFilters(t, store)
	e := store.engine.Load()
	for name, readEntries := range map[string]func([]state.Entry) error{
		"point index": func(entries []state.Entry) error { return store.Read(&state.ReadBatch{Entries: entries}) },
		"ordered index": func(entries []state.Entry) error {
			var misses []*cache.Miss
			for i := range entries {
				misses = append(misses, &cache.Miss{Key: entries[i].Key, Entry: &entries[i]})
			}
			defer e.rows.ReleasePin(e.rows.PinFiles())
			return e.readThroughOrderedIndex(misses, &missResults{memory: e.memory, copier: cache.NewValueCopier(keyCount), rows: new(cache.DiskRows)})
		},
	} {
		entries := make([]state.Entry, keyCount)
		for i := range entries {
			entries[i] = state.Entry{Key: keys[i], MayOmit: true}
		}
		readBytes.Store(0)
		require.NoError(t, readEntries(entries))
		require.Less(t, readBytes.Load(), int64(4*state.MaxOptionalBytes), name)
		for i, entry := range entries {
			expected := batch.Entries[i]
			require.Equal(t, expected.Version, entry.Version, name)
			require.True(t, bytes.Equal(entry.Value, expected.Value) || entry.Value == nil && int(entry.OmittedBytes) == len(expected.Value), "%s: key %d", name, i)
		}
	}
	readBytes.Store(0)
	require.NoError(t, store.Prefetch(keys))
	require.Less(t, readBytes.Load(), int64(4*state.MaxOptionalBytes), "prefetch")
}
