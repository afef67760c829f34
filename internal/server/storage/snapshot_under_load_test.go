package storage

import (
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/pacing"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
)

func TestSnapshotYieldsToACongestedDiskOnlyWhileTheFreeSpaceExceedsTheRows(t *testing.T) {
	const rowMiB, lowSpaceMiB, bytesPerSecond = 4, 32, 64 << 20
	for availableMiB, expectedSeconds := range map[uint64]float64{lowSpaceMiB + 2*rowMiB: 4000, lowSpaceMiB + rowMiB/2: 1000} {
		fileSystem := vfs.NewMem()
		options := newTestOptions(fileSystem)
		options.SnapshotBytesPerSecond = bytesPerSecond
		source := openTestStorage(t, options).Store
		applyBatch(t, source, newRowBatch(100, rowMiB))
		require.NoError(t, source.Flush())
		fileSystem.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 512 << 20, AvailBytes: availableMiB << 20})
		// Other work has taken the shared rate for days.
		source.disk.Pacer.NewFlow(pacing.Bounds{Min: 1 << 20, Max: pacing.Unlimited}).ReserveBytes(1 << 40)
		installSnapshot(t, source, openTestStorage(t, newTestOptions(vfs.NewMem())).Store)
		for _, flow := range []*pacing.Flow{source.snapshotFlow, source.hashFlow} {
			require.InEpsilon(t, expectedSeconds, flow.ReserveBytes(1000*bytesPerSecond).Seconds(), 0.1, "%d MiB available", availableMiB)
		}
	}
}

func TestCollectionCopiesNoRowThatASnapshotPins(t *testing.T) {
	const rowCount = 10_000 // Of 1,000 bytes, which take five steps.
	fileSystem, signals := newPausingFS(vfs.NewMem(), "copyRows")
	source := openTestStorage(t, newTestOptions(fileSystem))
	waitUntil(source.Store.engine.Load().hasCountedGarbage.Load)
	overwriteRows(t, source.Store, storagetest.NewRandom(1).Perm(rowCount))
	var collector sync.WaitGroup
	collector.Go(func() { collectAllFiles(t, source.Store) })
	<-signals
	_, err := SnapshotSource{UseStream: (&testSource{store: source.Store}).useStream}.RequestManifest(t.Context(), 0)
	signals <- struct{}{}
	collector.Wait()
	require.NoError(t, err)
	require.Less(t, source.GetMetrics().CollectedBytes, int64(2*maxStepBytes))
	require.Len(t, readQueueKeys(t, source.Store, 2*rowCount), rowCount)
}

// The writes continue for as long as the source admits them, up to twice the size of its disk.
func TestSnapshotEndsAlthoughTheWritesDuringItExceedTheFreeSpace(t *testing.T) {
	t.Parallel()
	const capacityMiB = 48
	options := newTestOptions(&measuredFS{FS: vfs.NewMem(), capacityBytes: capacityMiB << 20})
	options.RecordBytes = 1
	storage := openTestStorage(t, options)
	applyBatch(t, storage.Store, newRowBatch(100, 4))
	writeRecords := sync.OnceFunc(func() {
		for slot := state.Slot(101); slot <= 100+2*capacityMiB && !storage.IsLowOnSpace(); slot++ {
			applyNeededRecord(t, storage.Store, slot, slot)
			require.NoError(t, storage.checkSpace())
		}
		storage.Store.engine.Load().leases.ExpireLeases()
	})
	_, err := receiveSnapshot(t, openTestStorage(t, newTestOptions(vfs.NewMem())).Store, &testSource{store: storage.Store, beforeRead: func(readBytes int64) {
		if readBytes > 1<<19 {
			writeRecords()
		}
	}})
	knownbug.ExpectFailure(t, "writes_outgrow_snapshot_sources", err)
}
