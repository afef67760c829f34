package storage

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
)

// The store of a quarantined replica receives no further batch.
func TestStoreWithoutFurtherBatchesErasesValues(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	options.ErasureBound = time.Second
	storage := openTestStorage(t, options)
	applyBatch(t, storage.Store, &state.WriteBatch{AppliedSlot: 1000, Entries: []state.Entry{{Key: "key", Value: []byte("value"), Version: 1}}})
	require.NoError(t, storage.Store.Flush())
	require.Eventually(t, func() bool { return storage.GetMetrics().ErasedSlot > 0 }, time.Minute, time.Millisecond)
	const deletionSlot = 1001
	applyBatch(t, storage.Store, &state.WriteBatch{AppliedSlot: deletionSlot, Entries: []state.Entry{{Key: "key"}}})
	require.NoError(t, storage.Store.Flush())
	time.Sleep(options.ErasureBound)
	var err error
	if erasedSlot := storage.GetMetrics().ErasedSlot; erasedSlot < deletionSlot {
		err = fmt.Errorf("the erased slot is %d after ErasureBound, expected %d", erasedSlot, deletionSlot)
	}
	knownbug.ExpectFailure(t, "quarantine_skips_erasure", err)
}
