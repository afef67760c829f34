package lsm

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
)

// compactionBlockingFS keeps each compaction in progress until released is closed.
type compactionBlockingFS struct {
	vfs.FS
	released chan struct{}
}

func (f compactionBlockingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == disk.CompactionWriteCategory {
		<-f.released
	}
	return f.FS.Create(path, category)
}

func TestCompactionThatFlushesWaitForRunsAtTheUrgentRate(t *testing.T) {
	memory, stopping := vfs.NewMem(), make(chan struct{})
	const totalBytes = 20 << 20 // Its headroom is 4 MiB.
	memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: totalBytes * 9 / 10})
	require.NoError(t, memory.MkdirAll("/store/state", 0o755))
	d, err := Open(disk.New(compactionBlockingFS{memory, stopping}, nil), "/store/state", 1<<20, 64, stopping)
	require.NoError(t, err)
	var pacer sync.WaitGroup
	defer func() {
		close(stopping)
		pacer.Wait()
		require.NoError(t, d.Close())
	}()
	pacer.Go(func() { d.RunPacer(func(int64) float64 { return 0 }) })
	random := storagetest.NewRandom(1)
	for range 3 * minCompactedDepth { // Level 0 outgrows a quarter of the free space at a depth whose rate is 2 MiB/s.
		batch := d.NewBatch()
		for index := range 50 {
			require.NoError(t, batch.Set(fmt.Append(nil, "key", index), storagetest.GenerateBytes(random, 10_000), nil))
		}
		require.NoError(t, batch.Commit(pebble.NoSync))
		require.NoError(t, d.Flush())
	}
	require.False(t, d.isCompactionUrgent())
	require.Eventually(t, func() bool { return d.isLevel0Full(d.Metrics()) }, 10*time.Second, time.Millisecond)
	require.Eventually(t, func() bool { return d.GetCompactionRate() >= urgentBytesPerSecond }, 10*time.Second, time.Millisecond)
}
