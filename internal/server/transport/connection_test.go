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
