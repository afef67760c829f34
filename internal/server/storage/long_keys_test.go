package storage

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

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
