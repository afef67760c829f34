package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The frames are too small to fill a buffer, so only the missing acknowledgments
// reveal the failure.
func TestBlackHoledConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3, 1)
	sender := cluster.startNode(0)
	descriptor, err := cluster.acceptWithoutReading(sender).(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	require.NoError(t, descriptor.Control(func(fd uintptr) {
		require.NoError(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	}))
	cluster.startNode(1)
	cluster.sendUntilReceived(sender, 1, "x")
}

// With a user timeout, one lost keepalive would close an idle connection.
func TestOnlyAnEndThatSendsDataHasAUserTimeout(t *testing.T) {
	transport := newTestCluster(t, 3, 1).startNode(0)
	for isDialer, expected := range map[bool]time.Duration{true: frameProgressTimeout, false: 0} {
		conn, err := net.Dial("tcp", openListener(t).Addr().String())
		require.NoError(t, err)
		socket := transport.newSocket(conn)
		t.Cleanup(socket.close)
		socket.configureOptions(kindFrames, isDialer, false)
		require.NoError(t, socket.descriptor.Control(func(fd uintptr) {
			milliseconds, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
			require.NoError(t, err)
			require.Equal(t, expected, time.Duration(milliseconds)*time.Millisecond)
		}))
	}
}

func TestReceiveBufferStartsLargeAndOneByteIsReadable(t *testing.T) {
	conn, err := net.Dial("tcp", openListener(t).Addr().String())
	require.NoError(t, err)
	socket := newTestCluster(t, 3, 1).startNode(0).newSocket(conn)
	t.Cleanup(socket.close)
	socket.configureOptions(kindFrames, false, true)
	require.NoError(t, socket.descriptor.Control(func(fd uintptr) {
		bufferBytes, err := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF)
		require.NoError(t, err)
		require.GreaterOrEqual(t, bufferBytes, initialWindowBytes)
		minReadBytes, err := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT)
		require.NoError(t, err)
		require.Equal(t, 1, minReadBytes)
	}))
}
