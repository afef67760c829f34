package lsm

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
)

func TestIteratorLimiterAdmitsTwoOversizedReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newIteratorLimiter(100)
		limiter.BytesPerIterator.Store(1000)
		require.EqualValues(t, 100, limiter.AcquireMemory()+limiter.AcquireMemory())
	})
}

// The shrinker leaves virtual tables, and a restart then finds no others.
func TestTopLevelIndexOfAVirtualTableIsCounted(t *testing.T) {
	database, err := Open(disk.New(vfs.NewMem(), nil), "/state", 1<<20, 64, t.Context().Done())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, database.Close()) })
	getKey := func(index int) []byte {
		return append(schema.GetShardStart(0), fmt.Sprintf("%04000d%s", index, storagetest.GenerateBytes(storagetest.NewRandom(uint64(index)), 90))...)
	}
	batch := database.NewBatch()
	for index := range 500 {
		require.NoError(t, batch.Set(getKey(index), storagetest.GenerateBytes(storagetest.NewRandom(1), 2000), nil))
	}
	require.NoError(t, errors.Join(batch.Commit(pebble.NoSync), database.Flush()))
	expected, err := new(topLevelSizes).measureIteratorBytes(t.Context(), database)
	require.NoError(t, err)
	require.Greater(t, expected, int64(100_000))

	require.NoError(t, database.Excise(t.Context(), pebble.KeyRange{Start: getKey(200), End: getKey(201)}))
	levels, err := database.SSTables()
	require.NoError(t, err)
	require.False(t, slices.ContainsFunc(slices.Concat(levels...), func(table pebble.SSTableInfo) bool { return !table.Virtual }))
	actual, err := new(topLevelSizes).measureIteratorBytes(t.Context(), database)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
