package storage

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTransferOnASlowLinkOutlastsAnOutageOfItsSources(t *testing.T) {
	transfer := &snapshotTransfer{startedAt: time.Now().Add(-5 * time.Minute)}
	transfer.copiedBytes.Store(DefaultSnapshotBytesPerSecond)
	transfer.recordProgress(0)
	require.True(t, transfer.shouldResume(time.Now().Add(4*time.Minute), DefaultSnapshotBytesPerSecond))
	require.False(t, transfer.shouldResume(time.Now().Add(leaseTimeout), DefaultSnapshotBytesPerSecond))
}

func TestTransferWithoutProgressDoesNotWaitForItsSources(t *testing.T) {
	var store Store
	store.startTransfer(snapshotManifest{}, true)
	transfer := store.transfer.Load()
	require.False(t, transfer.shouldResume(*transfer.progressAt.Load(), DefaultSnapshotBytesPerSecond))
}

func TestRecoveredTransferOfKilobytesDoesNotWaitForItsSources(t *testing.T) {
	var store Store
	store.startTransfer(snapshotManifest{}, true)
	transfer := store.transfer.Load()
	transfer.copiedBytes.Store(200 << 10)
	require.False(t, transfer.shouldResume(transfer.startedAt, DefaultSnapshotBytesPerSecond))
	transfer.copiedBytes.Store(DefaultSnapshotBytesPerSecond)
	require.True(t, transfer.shouldResume(transfer.startedAt, DefaultSnapshotBytesPerSecond))
}

type writeCounter struct {
	bytes.Buffer
	writeCount int
}

func (w *writeCounter) Write(data []byte) (int, error) {
	w.writeCount++
	return w.Buffer.Write(data)
}

// At the lowest rate, the receiver would otherwise read nothing for a second per MiB of the chunk.
func TestLargeChunkIsWrittenAsItIsPacedAndRenewsTheLease(t *testing.T) {
	sources, _ := openReplicas(t, 1)
	store, stream, chunk := sources[0].store, new(writeCounter), generateBytes(newRandom(1), 8<<20)
	sender := &snapshotSender{ctx: t.Context(), store: store, engine: store.engine.Load(), stream: stream}
	_, err := sender.createExport(0, nil)
	require.NoError(t, err)
	var export *snapshotExport
	require.NoError(t, sender.updateLease(func(lease *peerLease) { export, lease.exportExpiresAt = lease.export, time.Now().Add(leaseTimeout/4) }))
	require.NoError(t, sender.sendChunk(export, chunk))
	require.NoError(t, sender.endChunks())
	require.Greater(t, stream.writeCount, len(chunk)>>20)
	require.NoError(t, sender.updateLease(func(lease *peerLease) { require.Greater(t, time.Until(lease.exportExpiresAt), leaseTimeout/2) }))
	require.NoError(t, readChunks(stream, func(received []byte) error {
		require.True(t, bytes.Equal(chunk, received))
		return nil
	}))
}

func TestReceivingASnapshotStaysWithinItsOpenFiles(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("reads /proc")
	}
	sources, expected := openReplicas(t, 1)
	options, directory := newTestOptions(nil), t.TempDir()
	options.OpenTableCount = MinOpenTableCount
	target, err := Open(directory, options)
	require.NoError(t, err)
	defer func() { require.NoError(t, target.Close()) }()
	maxFileCount := 0
	sources[0].beforeRead = func(int64) {
		descriptors, _ := filepath.Glob("/proc/self/fd/*")
		fileCount := 0
		for _, descriptor := range descriptors {
			if path, _ := os.Readlink(descriptor); strings.HasPrefix(path, filepath.Join(directory, incomingDirectoryName)) {
				fileCount++
			}
		}
		maxFileCount = max(maxFileCount, fileCount)
	}
	sources[0].endOffset = 8 << 20 // The second call reads every table that the first has copied.
	_, err = receiveSnapshot(t, target.Store, sources...)
	require.Error(t, err)
	sources[0].endOffset = 0
	_, err = receiveSnapshot(t, target.Store, sources...)
	require.NoError(t, err)
	require.Positive(t, maxFileCount)
	require.LessOrEqual(t, maxFileCount, GetSnapshotFileCount(options.OpenTableCount, len(sources))+len(sources))
	requireInstallation(t, target.Store, expected)
}
