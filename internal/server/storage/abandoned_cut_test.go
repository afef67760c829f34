package storage

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/testkit/faultfs"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
)

// Two versions of the rows leave the disk low on space, but block no write.
func TestAbandonedCutDoesNotKeepTheDiskFull(t *testing.T) {
	t.Parallel()
	const diskBytes, rowCount, valueBytes = 32 << 20, 13, 1 << 20
	disk, err := faultfs.NewLimited(vfs.NewMem(), testDirectory, diskBytes)
	require.NoError(t, err)
	storage, random := openTestStorage(t, newTestOptions(disk)), newRandom(1)
	defer time.AfterFunc(2*time.Minute, storage.CancelSpaceWaits).Stop()
	putRows := func() {
		for index := range rowCount {
			slot := storage.Store.GetAppliedSlot() + 1
			row := state.Entry{Key: fmt.Sprint("row", index), Value: generateBytes(random, valueBytes), Version: uint64(slot)}
			applyBatch(t, storage.Store, &state.WriteBatch{AppliedSlot: slot, Entries: []state.Entry{row}})
			require.NoError(t, storage.Store.Flush())
		}
	}
	putRows()
	view := cutStore(t, storage.Store)
	putRows()

	// The delay lets the collector and the space monitor run. No length of it frees the files that view pins.
	time.Sleep(time.Second)
	require.NoError(t, storage.checkSpace())
	var violation error
	if storage.IsLowOnSpace() && !view.IsReleaseRequired() {
		violation = errors.New("a cut that no backup reads keeps the disk low on space, and its release is not required")
	}
	view.Close()
	require.Eventually(t, func() bool { return !storage.IsLowOnSpace() }, time.Minute, time.Millisecond, "the disk is low on space without the cut")
	knownbug.ExpectFailure(t, "abandoned_cut_keeps_disk_full", violation)
}
