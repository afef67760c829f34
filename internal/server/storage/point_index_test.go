package storage

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
)

func TestUncachedKeyCostsOneReadAndAbsentKeyNone(t *testing.T) {
	const keyCount = 2000
	var readCount atomic.Int64
	options := newTestOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, rows.FileSuffix) {
			readCount.Add(1)
		}
		return nil
	})))
	storage, random, batch := openTestStorage(t, options), storagetest.NewRandom(1), &state.WriteBatch{}
	var read state.ReadBatch
	for index := range keyCount {
		valueBytes := random.IntN(5000)
		if index < 21 {
			valueBytes = 1 << index
		}
		batch.Entries = append(batch.Entries, state.Entry{Key: fmt.Sprint(index), Value: storagetest.GenerateBytes(random, valueBytes), Version: 1})
		read.Entries = append(read.Entries, state.Entry{Key: fmt.Sprint(index)})
	}
	applyBatch(t, storage.Store, batch)
	require.NoError(t, storage.Close())
	storage = openTestStorage(t, options)
	waitForFilters(t, storage.Store)
	require.NoError(t, storage.Store.Read(&read))
	require.Equal(t, batch.Entries, read.Entries)
	// The hash seed differs in each process, so two keys may collide.
	require.InDelta(t, keyCount, readCount.Load(), 4)
	require.LessOrEqual(t, storage.GetMetrics().OrderedReadCount, int64(4))
	require.LessOrEqual(t, countPebbleReads(t, storage, func(index int) state.Entry { return state.Entry{Key: fmt.Sprint("absent", index)} }), int64(2))
}
