package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/mocknetwork"
)

// recordingListener also passes each accepted connection to accepted.
type recordingListener struct {
	net.Listener
	accepted chan net.Conn
}

func (l recordingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.accepted <- conn
	}
	return conn, err
}

func TestBulkFrameIsSentAgainOnlyAfterItsAcknowledgment(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, cluster *testCluster) {
		listener := recordingListener{cluster.configs[1].Listener, make(chan net.Conn, 16)}
		cluster.configs[1].Listener = listener
		sender := cluster.startNodes()[0]
		bulk := &sender.listPeers()[1].bulk
		sendFrame := func(tag byte) { sender.Send(1, append(make([]byte, minTrackedFrameBytes), tag), true) }
		receiveTag := func() byte { return cluster.receiveFrame(1).data[minTrackedFrameBytes] }
		waitUntilFlushed := func() (current *socket) {
			waitUntil(t, func() bool {
				bulk.peer.mutex.Lock()
				defer bulk.peer.mutex.Unlock()
				current = bulk.socket
				return !bulk.isWriting
			})
			return current
		}
		resendUntilReceived := func(tag byte) {
			waitUntil(t, func() bool {
				sendFrame(tag)
				return len(cluster.frames[1]) > 0 && receiveTag() == tag
			})
		}
		sendFrame(0)
		require.Zero(t, receiveTag())
		conn := <-listener.accepted

		acceptPackets := mocknetwork.DropIncomingPackets(t, conn)
		for _, tag := range []byte{1, 1, 2, 1, 2, 3} {
			sendFrame(tag)
			waitUntilFlushed()
		}
		acceptPackets()
		require.Equal(t, []byte{1, 2, 3}, []byte{receiveTag(), receiveTag(), receiveTag()})
		resendUntilReceived(1)

		// A frame that was lost with its socket is sent on the next one.
		mocknetwork.DropIncomingPackets(t, conn)
		sendFrame(4)
		waitUntilFlushed().close()
		resendUntilReceived(4)
	})
}

// A firewall that loses its state drops both flows of a peer. The bulk connection is not idle when the other one breaks.
func TestBusyBulkConnectionOutlastsTheConnectionForFramesOnlyIfItIsAcknowledged(t *testing.T) {
	t.Parallel()
	for name, isFlowDropped := range map[string]bool{"dropped flow": true, "short outage": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newTestCluster(t, 3, 1)
			listener := recordingListener{cluster.configs[1].Listener, make(chan net.Conn, 16)}
			cluster.configs[1].Listener = listener
			sender := cluster.startNodes()[0]
			for _, isBulk := range []bool{true, false} {
				sender.Send(1, []byte("x"), isBulk)
				cluster.receiveFrame(1)
			}
			primary, bulk := sender.listPeers()[1].getSockets()
			waitUntil(t, func() bool { return bulk.countUnacknowledgedBytes() == 0 })
			acceptPackets := mocknetwork.DropIncomingPackets(t, <-listener.accepted)
			sender.Send(1, []byte("x"), true)
			waitUntil(t, func() bool { return bulk.countUnacknowledgedBytes() > 0 })
			primary.close()
			waitUntil(t, func() bool {
				current, _ := sender.listPeers()[1].getSockets()
				return current == nil
			})
			isReplaced := func() bool {
				_, current := sender.listPeers()[1].getSockets()
				return current != bulk
			}
			if isFlowDropped {
				require.Eventually(t, isReplaced, bulkProgressTimeout*2/3, 10*time.Millisecond)
			} else {
				acceptPackets()
				require.Never(t, isReplaced, bulkConfirmationTimeout+time.Second, 10*time.Millisecond)
			}
		})
	}
}
