package storage

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/knownbug"
)

// Otherwise the server would never discard it, not even for erasure.
func TestStoreAtItsQuotaIsOutOfSpaceUntilItIsDiscarded(t *testing.T) {
	storage, disk := openOutdatedStorage(t)
	disk.ActsAsQuota.Store(true)
	require.NoError(t, disk.FillDisk(testDirectory))
	result := make(chan error, 1)
	go func() {
		_, err := storage.Store.Apply(newRecordBatch(outdatedSlot + 1))
		result <- err
	}()
	require.Eventually(t, storage.Store.IsOutOfSpace, 20*time.Second, time.Millisecond)
	require.NoError(t, storage.Store.DiscardStore(outdatedSlot+1))
	require.Error(t, <-result)
	require.Eventually(t, func() bool { return !storage.IsLowOnSpace() }, time.Minute, time.Millisecond)
	requireDiscarded(t, storage, outdatedSlot+1)
}

func TestStorageIsLowOnSpaceBeforeItReachesItsQuota(t *testing.T) {
	storage, disk := openOutdatedStorage(t)
	disk.ActsAsQuota.Store(true)
	applyBatch(t, storage.Store, newRowBatch(outdatedSlot+1, 6)) // Under 3 MiB remain, and a disk of this size is low below 4.8.
	require.NoError(t, storage.Store.Flush())
	require.NoError(t, storage.checkSpace())
	var violation error
	if !storage.IsLowOnSpace() {
		violation = errors.New("puts may take the space that deletions need")
	}
	knownbug.ExpectFailure(t, "hidden_quota", violation)
}
