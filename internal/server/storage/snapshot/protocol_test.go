package snapshot

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/lsm"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/state"
)

func TestManifestOfTheLargestStoreWithTheLongestKeysFitsItsMessage(t *testing.T) {
	database, err := lsm.Open(disk.New(vfs.NewMem(), nil), "/state", 1<<20, 64, t.Context().Done())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, database.Close()) })
	codec := schema.KeyCodec{ShardCount: 4000}
	for index := range 3 {
		key := codec.AppendKey(nil, state.DataSpace, fmt.Sprint("{tag}", index, strings.Repeat("k", 4090)))
		require.NoError(t, errors.Join(database.Set(key, []byte("value"), pebble.NoSync), database.Flush()))
	}
	ranges, err := database.SplitKeys(codec.ShardCount, 0, func(int64) int64 { return 1 })
	require.NoError(t, err)
	require.NoError(t, (&Manifest{Ranges: ranges}).validateRanges())
	longest := slices.MaxFunc(ranges, func(a, b lsm.SizedRange) int { return len(a.Start) + len(a.End) - len(b.Start) - len(b.End) })
	require.Greater(t, min(len(longest.Start), len(longest.End)), schema.DataHeaderBytes, "a shard is split between its tables")

	longest.Bytes = 1 << 40
	var stream bytes.Buffer
	require.NoError(t, writeMessage(&stream, snapshotResponse{Manifest: Manifest{Ranges: slices.Repeat([]lsm.SizedRange{longest}, maxRangeCount+2)}}))
	require.NoError(t, readMessage(&stream, &snapshotResponse{}))
}

func TestManifestMustCoverAllKeys(t *testing.T) {
	start, middle, end := schema.ReplicatedKeys.Start, schema.GetShardStart(7), schema.ReplicatedKeys.End
	for _, ranges := range [][]schema.KeyRange{nil, {{Start: start, End: middle}}, {{Start: middle, End: end}}, {{Start: start, End: end}, {Start: end, End: middle}, {Start: middle, End: end}}} {
		var manifest Manifest
		for _, keys := range ranges {
			manifest.Ranges = append(manifest.Ranges, lsm.SizedRange{KeyRange: keys})
		}
		require.Error(t, manifest.validateRanges())
	}
}
