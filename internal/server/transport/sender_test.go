package transport

import (
	"bytes"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
)

// blockSends makes each Send to node 1 wait until the result is called.
func blockSends(t *testing.T, transport *Transport) (unblock func()) {
	mutex := &transport.listPeers()[1].mutex
	mutex.Lock()
	unblock = sync.OnceFunc(mutex.Unlock)
	t.Cleanup(unblock)
	return unblock
}

func TestSmallFrameIsQueuedOnlyBehindAnUnsentOne(t *testing.T) {
	cluster := newTestCluster(t, 3, 1)
	transport := cluster.startNodes()[0]
	const unknownNode = 3 // Send counts a frame to it as dropped before it returns.
	smallData := make([]byte, minSubmittedBytes-1)
	unblock := blockSends(t, transport)
	transport.Submit(1, make([]byte, minSubmittedBytes), false)
	transport.Submit(unknownNode, smallData, false)
	require.Zero(t, transport.GetStats().DroppedFrames)
	unblock()
	waitUntil(t, func() bool { return transport.sender.unsentCount.Load() == 0 })
	transport.Submit(unknownNode, smallData, false)
	require.EqualValues(t, 2, transport.GetStats().DroppedFrames)
}

func TestSubmitWaitsAtAFullQueueAndKeepsOrderAndData(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, cluster *testCluster) {
		transport := cluster.startNodes()[0]
		cluster.sendUntilReceived(transport, 1, "before")
		sizes := []int{minSubmittedBytes, 10, wire.MaxReusedFrameBytes, wire.MaxReusedFrameBytes + 1, 10, 10}
		newData := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, sizes[index%len(sizes)]) }
		const frameCount = 2 * maxSubmittedFrameCount
		unblock := blockSends(t, transport)
		go func() {
			for index := range frameCount {
				data := newData(index)
				if transport.Submit(1, data, false); len(data) <= wire.MaxReusedFrameBytes {
					clear(data)
				}
			}
		}()
		// One frame is in Send, and one in Submit.
		waitUntil(t, func() bool { return transport.sender.unsentCount.Load() == maxSubmittedFrameCount+2 })
		unblock()
		for index := range frameCount {
			require.True(t, string(newData(index)) == receiveOtherText(cluster, 1, "before"), "frame %d", index)
		}
	})
}

// It blocks if Submit waits for the goroutine that Close has ended.
func TestSubmitReturnsAfterClose(t *testing.T) {
	transport := newTestCluster(t, 3, 1).startNode(0)
	require.NoError(t, transport.Close())
	for range maxSubmittedFrameCount + 1 {
		transport.Submit(1, make([]byte, minSubmittedBytes), false)
	}
}
