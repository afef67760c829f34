package storage

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

func TestViewSelectsShards(t *testing.T) {
	const shardCount, firstShard, endShard = 7, 2, 5
	options := newTestOptions(vfs.NewMem())
	options.ShardCount = shardCount
	all, selected := state.WriteBatch{ResultsExpireBefore: getResultKey(20, 0)}, state.WriteBatch{}
	for index := range 200 {
		key, resultKey := fmt.Sprintf("{%d}/key", index), getResultKey(index, 1)
		all.Entries = append(all.Entries,
			state.Entry{Key: key, Value: storagetest.GenerateBytes(storagetest.NewRandom(1), 20_000), Version: 1},
			state.Entry{Space: state.ResultSpace, Key: resultKey, Value: []byte("result"), Version: 1})
		if shard := (topology.Layout{ShardCount: shardCount}).GetShard(key); shard >= firstShard && shard < endShard {
			selected.Entries = append(selected.Entries, all.Entries[2*index])
		}
		if shard := binary.BigEndian.Uint64([]byte(resultKey[16:])) % shardCount; shard >= firstShard && shard < endShard && index >= 20 {
			selected.Entries = append(selected.Entries, all.Entries[2*index+1])
		}
	}
	var checksums []uint64
	for _, batch := range []*state.WriteBatch{&all, &selected} {
		options.FS = vfs.NewMem()
		store := openTestStorage(t, options).Store
		applyBatch(t, store, batch)
		view := cutStore(t, store)
		var visited []state.Entry
		for _, space := range []state.Space{state.DataSpace, state.ResultSpace} {
			require.NoError(t, view.VisitShards(t.Context(), space, firstShard, endShard, func(rows []txn.Row) error {
				for _, r := range rows {
					visited = append(visited, state.Entry{Space: space, Key: r.Key, Value: r.Value, Version: r.Version})
				}
				return nil
			}))
		}
		require.ElementsMatch(t, selected.Entries, visited)
		shardChecksums, err := view.ComputeShardChecksums(t.Context(), firstShard, endShard, time.Time{})
		require.NoError(t, err)
		checksums = append(checksums, SumChecksums(shardChecksums))
		view.Close()
	}
	require.Equal(t, checksums[0], checksums[1])
}

func TestReadOfAnEmptyShardSkipsNoEntriesOfOtherShards(t *testing.T) {
	const shardCount, deletedCount = 100, 1000
	options := newTestOptions(vfs.NewMem())
	options.ShardCount = shardCount
	store := openTestStorage(t, options).Store
	view := cutStore(t, store)
	defer view.Close()
	require.Empty(t, readViewRows(t, view))
	for index := range deletedCount {
		key := fmt.Append(schema.AppendShard([]byte{schema.DataPrefix}, index%shardCount), index)
		require.NoError(t, view.engine.database.Delete(key, pebble.NoSync))
	}
	var visitedCount uint64
	for shard := range shardCount {
		iterator, err := view.engine.database.NewIter(getShardBounds([]byte{schema.DataPrefix}, shard, shard+1))
		require.NoError(t, err)
		require.False(t, iterator.First())
		visitedCount += iterator.Stats().InternalStats.PointCount
		require.NoError(t, iterator.Close())
	}
	require.LessOrEqual(t, visitedCount, uint64(deletedCount))
}
