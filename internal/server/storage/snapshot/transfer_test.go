package snapshot

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/pacing"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
)

const testBytesPerSecond = 64 << 20

func TestTransferOnASlowLinkOutlastsAnOutageOfItsSources(t *testing.T) {
	transfer := &snapshotTransfer{startedAt: time.Now().Add(-5 * time.Minute)}
	transfer.copiedBytes.Store(testBytesPerSecond)
	transfer.recordProgress(0, time.Now())
	require.True(t, transfer.shouldResume(time.Now().Add(4*time.Minute), testBytesPerSecond))
	require.False(t, transfer.shouldResume(time.Now().Add(LeaseTimeout), testBytesPerSecond))
}

func TestTransferWithoutProgressDoesNotWaitForItsSources(t *testing.T) {
	receiver := NewReceiver(disk.New(nil, nil), "", Options{GetTime: time.Now})
	receiver.startTransfer(Manifest{}, true)
	transfer := receiver.transfer.Load()
	require.False(t, transfer.shouldResume(*transfer.progressAt.Load(), testBytesPerSecond))
}

func TestRecoveredTransferOfKilobytesDoesNotWaitForItsSources(t *testing.T) {
	receiver := NewReceiver(disk.New(nil, nil), "", Options{GetTime: time.Now})
	receiver.startTransfer(Manifest{}, true)
	transfer := receiver.transfer.Load()
	transfer.copiedBytes.Store(200 << 10)
	require.False(t, transfer.shouldResume(transfer.startedAt, testBytesPerSecond))
	transfer.copiedBytes.Store(testBytesPerSecond)
	require.True(t, transfer.shouldResume(transfer.startedAt, testBytesPerSecond))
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
	stream, chunk := new(writeCounter), storagetest.GenerateBytes(storagetest.NewRandom(1), 8<<20)
	sender := &Sender{ctx: t.Context(), Leases: NewLeases(time.Now, LeaseTimeout), Flow: pacing.New().NewFlow(pacing.GetBounds(1 << 30)), Stream: stream}
	export := &snapshotExport{}
	sender.Leases.updateLease(0, func(lease *peerLease) { lease.export, lease.exportExpiresAt = export, time.Now().Add(LeaseTimeout/4) })
	require.NoError(t, sender.sendChunk(export, chunk))
	require.NoError(t, sender.endChunks())
	require.Greater(t, stream.writeCount, len(chunk)>>20)
	sender.Leases.updateLease(0, func(lease *peerLease) { require.Greater(t, time.Until(lease.exportExpiresAt), LeaseTimeout/2) })
	require.NoError(t, readChunks(stream, func(received []byte) error {
		require.True(t, bytes.Equal(chunk, received))
		return nil
	}))
}
