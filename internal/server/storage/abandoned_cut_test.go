package storage

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/faultfs"
)

// Two versions of the rows leave the disk low on space, but block no write.
func TestAbandonedCutDoesNotKeepTheDiskFull(t *testing.T) {
	t.Parallel()
	const diskBytes, rowCount, valueBytes = 32 << 20, 13, 1 << 20
	disk, err := faultfs.NewLimited(vfs.NewMem(), testDirectory, diskBytes)
	require.NoError(t, err)
	storage, random := openTestStorage(t, newTestOptions(disk)), storagetest.NewRandom(1)
	defer time.AfterFunc(2*time.Minute, storage.CancelSpaceWaits).Stop()
	putRows := func() {
		for index := range rowCount {
			slot := storage.Store.GetAppliedSlot() + 1
			row := state.Entry{Key: fmt.Sprint("row", index), Value: storagetest.GenerateBytes(random, valueBytes), Version: uint64(slot)}
			applyBatch(t, storage.Store, &state.WriteBatch{AppliedSlot: slot, Entries: []state.Entry{row}})
			require.NoError(t, storage.Store.Flush())
		}
	}
	putRows()
	view := cutStore(t, storage.Store)
	putRows()
	lateView := cutStore(t, storage.Store)
	require.NoError(t, lateView.WaitForFlush(t.Context()))
	require.NoError(t, storage.checkSpace())
	require.True(t, storage.IsLowOnSpace())
	require.True(t, view.IsReleaseRequired())
	require.False(t, lateView.IsReleaseRequired(), "it keeps no replaced row")
	lateView.Close()

	require.Len(t, readViewRows(t, view), rowCount)
	require.False(t, view.IsReleaseRequired(), "a disk that is low on space still serves a running backup")
	view.readAt.Store(new(time.Now().Add(-longViewAge)))
	require.True(t, view.IsReleaseRequired())
	view.Close()
	require.Eventually(t, func() bool { return !storage.IsLowOnSpace() }, time.Minute, time.Millisecond, "the disk is low on space without the cut")
}
