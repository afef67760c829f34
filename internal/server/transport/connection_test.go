package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
)

func TestQueueCopiesOnlyFramesWhoseBuffersAreReused(t *testing.T) {
	for byteCount, isShared := range map[int]bool{wire.MaxReusedFrameBytes: false, wire.MaxReusedFrameBytes + 1: true} {
		c, payload := connection{peer: &peer{transport: new(Transport)}, isDialing: true}, make([]byte, byteCount)
		c.sendFrame(newFrame(payload), 0)
		require.Equal(t, isShared, &c.queue[0].payload[0] == &payload[0], "frame of %d bytes", byteCount)
	}
}

func TestBulkQueueAcceptsACopyOnlyAfterTheFrameHasExpired(t *testing.T) {
	c, f := connection{peer: &peer{transport: new(Transport)}, kind: kindBulk, isDialing: true}, newFrame(make([]byte, minTrackedFrameBytes))
	for _, now := range []time.Duration{0, maxQueueAge, maxQueueAge + 1} {
		c.sendFrame(f, now)
		require.Equal(t, 1, len(c.queue), "at %v", now)
	}
	require.Equal(t, maxQueueAge+1, c.queue[0].queuedAt)
}

// The 25 peers are those of a node among 22 groups in five regions.
func TestStalledPeersShareTheQueueMemory(t *testing.T) {
	const peerCount, queueBytes, frameBytes = 25, 88 << 20, 1 << 20
	transport, large := &Transport{config: Config{QueueBytes: queueBytes}}, newFrame(make([]byte, frameBytes))
	stalled := make([]connection, peerCount)
	for range 2 * maxQueuedBytes / frameBytes {
		for i := range stalled {
			stalled[i].peer, stalled[i].isDialing = &peer{transport: transport}, true
			stalled[i].sendFrame(large, 0)
		}
	}
	require.LessOrEqual(t, int(transport.counters.queuedBytes.Load()), queueBytes)

	frameCount := len(stalled[0].queue)
	stalled[0].sendFrame(newFrame(make([]byte, 100)), 0)
	require.Len(t, stalled[0].queue, frameCount+1, "a small frame is dropped")
	transport.counters.queuedBytes.Add(queueBytes) // Small frames can exceed the total.
	idle := connection{peer: &peer{transport: transport}, isDialing: true}
	idle.sendFrame(large, 0)
	require.Len(t, idle.queue, 1, "the frame for another peer is dropped")
}
