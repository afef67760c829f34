package transport

import (
	"testing"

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
