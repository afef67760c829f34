package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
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
		bulk := &sender.peers[1].bulk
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

		acceptPackets := dropIncomingPackets(t, conn)
		for _, tag := range []byte{1, 1, 2, 1, 2, 3} {
			sendFrame(tag)
			waitUntilFlushed()
		}
		acceptPackets()
		require.Equal(t, []byte{1, 2, 3}, []byte{receiveTag(), receiveTag(), receiveTag()})
		resendUntilReceived(1)

		// A frame that was lost with its socket is sent on the next one.
		dropIncomingPackets(t, conn)
		sendFrame(4)
		waitUntilFlushed().close()
		resendUntilReceived(4)
	})
}
