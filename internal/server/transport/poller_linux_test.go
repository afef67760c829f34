package transport

import (
	"bytes"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/topology"
)

// It blocks unless the turns of the two sockets overlap.
func TestPollAfterALargeOneReadsSocketsConcurrently(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	cluster := newTestCluster(t, 3, 1)
	var started sync.WaitGroup
	started.Add(2)
	cluster.configs[0].HandleFrame = func(topology.NodeID, []byte) {
		started.Done()
		started.Wait()
	}
	transports := cluster.startNodes()
	transports[0].SetManualPolling(true)
	transports[1].Send(0, []byte{1}, false)
	transports[2].Send(0, []byte{2}, false)
	poller := transports[0].poller
	waitUntil(t, func() bool {
		poller.mutex.Lock()
		defer poller.mutex.Unlock()
		poller.lastPollBytes = 2 * minWorkerBytes
		return len(poller.set.listReady()) == 2
	})
	transports[0].Poll()
	require.Equal(t, 2*(headerBytes+1), poller.lastPollBytes)
}

func TestConcurrentTurnsDeliverIntactFramesAndCloseSockets(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	runWithAndWithoutTLS(t, func(t *testing.T, cluster *testCluster) {
		const frameCount = 100
		newData := func(from topology.NodeID, index int) []byte {
			return bytes.Repeat([]byte{byte(from), byte(index)}, 1+index*401)
		}
		var received [3][][]byte
		var receivedCount atomic.Int64
		cluster.configs[0].HandleFrame = func(from topology.NodeID, data []byte) {
			received[from] = append(received[from], data)
			receivedCount.Add(1)
		}
		transports := cluster.startNodes()
		receiver, senders := transports[0], transports[1:]
		receiver.SetManualPolling(true)
		// Few frames are in flight at a time, so that none waits in a queue from which it could expire.
		for index := range frameCount {
			for _, sender := range senders {
				sender.Send(0, newData(sender.config.Self, index), false)
			}
			waitUntil(t, func() bool {
				receiver.poller.lastPollBytes = len(senders) * minWorkerBytes
				receiver.Poll()
				return int(receivedCount.Load()) == len(senders)*(index+1)
			})
		}
		for _, sender := range senders {
			for index, data := range received[sender.config.Self] {
				require.True(t, bytes.Equal(newData(sender.config.Self, index), data), "frame %d of node %d", index, sender.config.Self)
			}
			require.NoError(t, sender.Close())
		}
		waitUntil(t, func() bool {
			receiver.poller.lastPollBytes = len(senders) * minWorkerBytes
			receiver.Poll()
			return receiver.GetStats().ConnectionCount == 0
		})
	})
}
