package storage

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/state"
)

func TestManifestOfTheLargestStoreWithTheLongestKeysFitsItsMessage(t *testing.T) {
	store := openTestStorage(t, newTestOptions(vfs.NewMem())).Store
	for index := range 3 {
		key := fmt.Sprint("{tag}", index, strings.Repeat("k", 4090))
		applyBatch(t, store, &state.WriteBatch{AppliedSlot: 1, Entries: []state.Entry{{Key: key, Value: []byte("value"), Version: 1}}})
		require.NoError(t, store.Flush())
	}
	ranges, err := store.engine.Load().splitKeys(0, func(int64) int64 { return 1 })
	require.NoError(t, err)
	require.NoError(t, (&snapshotManifest{Ranges: ranges}).validateRanges())
	longest := slices.MaxFunc(ranges, func(a, b sizedRange) int { return len(a.Start) + len(a.End) - len(b.Start) - len(b.End) })
	require.Greater(t, min(len(longest.Start), len(longest.End)), dataHeaderBytes, "a shard is split between its tables")

	longest.Bytes = 1 << 40
	var stream bytes.Buffer
	require.NoError(t, writeMessage(&stream, snapshotResponse{Manifest: snapshotManifest{Ranges: slices.Repeat([]sizedRange{longest}, maxRangeCount+2)}}))
	require.NoError(t, readMessage(&stream, &snapshotResponse{}))
}
