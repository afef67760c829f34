package listener

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/forestamp/forestamp/internal/server/api"
)

// dropIncomingPackets attaches a socket filter, so that connection acknowledges no further data.
func dropIncomingPackets(t *testing.T, connection *net.TCPConn) {
	socket, err := connection.SyscallConn()
	require.NoError(t, err)
	program := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	require.NoError(t, socket.Control(func(fd uintptr) {
		require.NoError(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, program))
	}))
}

func TestConnectionLimiterClosesOnlyListedConnectionsWithoutABusyLink(t *testing.T) {
	const stallTime = 200 * time.Millisecond
	limiter := NewLimiter(16)
	defer limiter.CloseConnections(false)
	listener, err := limiter.OpenListener("127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	var dialed, accepted [5]net.Conn
	for index := range accepted {
		dialed[index], err = net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = dialed[index].Close() })
		accepted[index], err = listener.Accept()
		require.NoError(t, err)
	}
	unlisted, sending, stalled, drained, unacknowledged := accepted[0], accepted[1], accepted[2], accepted[3], accepted[4]
	dropIncomingPackets(t, dialed[4].(*net.TCPConn))
	data := make([]byte, 64<<20)
	fillSendQueue := func(connection net.Conn) {
		go func() { _, _ = connection.Write(data) }() // It fails when the connection closes.
		require.Eventually(t, func() bool {
			info := readTCPInfo(connection.(*net.TCPConn))
			return info.Notsent_bytes > info.Snd_wnd && info.Unacked == 0
		}, time.Minute, time.Millisecond)
	}
	fillSendQueue(stalled)
	require.Eventually(t, func() bool {
		state := getSendState(stalled.(*net.TCPConn))
		return state.idleTime > stallTime+state.roundTripTime
	}, time.Minute, 10*time.Millisecond)
	sentAt := time.Now()
	fillSendQueue(sending)
	for _, connection := range []net.Conn{drained, unacknowledged, dialed[2]} { // Data from its client is no progress of a reply.
		_, err = connection.Write([]byte{1})
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool { return getSendState(drained.(*net.TCPConn)).isQueueEmpty }, time.Minute, time.Millisecond)
	roundTripTime := getSendState(drained.(*net.TCPConn)).roundTripTime
	require.GreaterOrEqual(t, roundTripTime, time.Microsecond)
	require.Less(t, roundTripTime, stallTime)
	ids := map[api.ConnectionID]bool{}
	for _, connection := range accepted[1:] {
		ids[api.GetConnectionID(connection)] = true
	}
	limiter.CloseStalledConnections(ids, sentAt.Add(-time.Hour))
	require.ErrorIs(t, drained.Close(), net.ErrClosed, "small responses must not hide a stream that flow control has stopped")
	require.NotNil(t, readTCPInfo(stalled.(*net.TCPConn)), "a connection that has sent data since the cutoff must stay open")
	// This cutoff is between the last transmission of stalled and the first of sending, however long the steps above took.
	limiter.CloseStalledConnections(ids, sentAt.Add(-stallTime/4))
	require.NoError(t, sending.Close())
	require.NoError(t, unacknowledged.Close(), "a client cannot extend its window for data that is still in transit")
	require.NoError(t, unlisted.Close())
	require.ErrorIs(t, stalled.Close(), net.ErrClosed)
}

// On a long link, a client with frequent small calls has a response in transit at every check.
func TestConnectionLimiterClosesAStalledConnectionWithSmallResponsesInTransit(t *testing.T) {
	limiter := NewLimiter(16)
	defer limiter.CloseConnections(false)
	listener, err := limiter.OpenListener("127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	dialed, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	defer func() { require.NoError(t, dialed.Close()) }()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	socket, err := dialed.SyscallConn()
	require.NoError(t, err)
	violation := errors.New("a connection whose long reply has stalled for a minute stays open")
	for range 3 {
		dropIncomingPackets(t, dialed)
		_, err = accepted.Write([]byte{1})
		require.NoError(t, err)
		limiter.CloseStalledConnections(map[api.ConnectionID]bool{api.GetConnectionID(accepted): true}, time.Now().Add(-time.Minute))
		if readTCPInfo(accepted.(*net.TCPConn)) == nil {
			violation = nil
			break
		}
		require.NoError(t, socket.Control(func(fd uintptr) {
			require.NoError(t, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
		}))
		require.Eventually(t, func() bool { return getSendState(accepted.(*net.TCPConn)).isQueueEmpty }, time.Minute, time.Millisecond)
	}
	require.NoError(t, violation)
}
