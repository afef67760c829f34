package storage

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/faultfs"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
)

func TestExpiredSpareSegmentIsErasedOnAFullDisk(t *testing.T) {
	disk, err := faultfs.NewLimited(vfs.NewMem(), testDirectory, 32<<20)
	require.NoError(t, err)
	storage := openTestStorage(t, newTestOptions(unlockedFS{disk}))
	defer storage.CancelSpaceWaits()
	pool := storage.Log.pool
	require.Eventually(t, func() bool {
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		return len(pool.free) == spareSegmentCount
	}, time.Minute, time.Millisecond)
	require.NoError(t, disk.FillDisk(testDirectory))
	pool.mutex.Lock()
	expired := pool.free[0]
	expired.createdAt = time.Unix(0, 0)
	pool.mutex.Unlock()
	sendSignal(pool.acquired)

	var violation error
	time.Sleep(time.Second)
	if _, err := disk.Stat(expired.path); err == nil {
		violation = errors.New("the expired segment remains after 1 s")
	}
	knownbug.ExpectFailure(t, "full_disk_keeps_expired_log_segment", violation)
}
