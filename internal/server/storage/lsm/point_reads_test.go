package lsm

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
)

func TestSeekKeyUsesFiltersOnlyIfTheyFitTheBlockCache(t *testing.T) {
	const keyCount, firstDeletedIndex = 4000, 2000
	for blockCacheBytes, fits := range map[int]bool{1 << 20: true, 1 << 10: false} {
		database, err := Open(disk.New(vfs.NewMem(), nil), "/state", blockCacheBytes, 64, t.Context().Done())
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, database.Close()) })
		database.scheduler.runningCount.Add(math.MaxInt32) // No compaction may move the table to the bottom level.
		getKey := func(index int) []byte { return fmt.Appendf(schema.GetShardStart(0), "%05d", index) }
		batch, random := database.NewBatch(), storagetest.NewRandom(1)
		for index := 0; index < keyCount; index += 2 {
			if index < firstDeletedIndex {
				require.NoError(t, batch.Set(getKey(index), storagetest.GenerateBytes(random, 20), nil))
			} else {
				require.NoError(t, batch.Delete(getKey(index), nil))
			}
		}
		snapshot := database.NewSnapshot() // It keeps a compaction from dropping the deletions.
		require.NoError(t, errors.Join(batch.Commit(pebble.NoSync), database.Flush()))
		database.updateFilterUse()

		iterator, err := database.NewIter(nil)
		require.NoError(t, err)
		for _, index := range random.Perm(keyCount) {
			require.Equal(t, index%2 == 0 && index < firstDeletedIndex, database.SeekKey(iterator, getKey(index)), "key %d", index)
		}
		require.Less(t, iterator.Stats().ForwardStepCount[pebble.InternalIterCall], 2*keyCount)
		require.NoError(t, errors.Join(iterator.Close(), snapshot.Close()))
		require.Equal(t, fits, database.Metrics().Filter.Hits > 0)
	}
}

func TestTableWithAnOmittedFilterHidesNoKey(t *testing.T) {
	const keyCount = 1000
	database, err := Open(disk.New(vfs.NewMem(), nil), "/state", 1<<20, 64, t.Context().Done())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, database.Close()) })
	getKey := func(index int) []byte { return fmt.Appendf(schema.GetShardStart(0), "%05d", index) }
	batch := database.NewBatch()
	for index := 0; index < keyCount; index += 2 {
		require.NoError(t, batch.Set(getKey(index), []byte{1}, nil))
	}
	database.skipsFilters.Store(true)
	require.NoError(t, errors.Join(batch.Commit(pebble.NoSync), database.Flush()))
	database.skipsFilters.Store(false)

	iterator, err := database.NewIter(nil)
	require.NoError(t, err)
	for index := range keyCount {
		require.Equal(t, index%2 == 0, database.SeekKey(iterator, getKey(index)), "key %d", index)
	}
	require.NoError(t, iterator.Close())
	require.Zero(t, database.Metrics().Filter.Hits)
	require.Positive(t, database.Metrics().Filter.Misses)
}
