package listener

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConnectionLimiterReservesRoomAndReusesClosedConnections(t *testing.T) {
	const maxCount = 16
	limiter := NewLimiter(maxCount)
	defer limiter.CloseConnections(false)
	var listeners [2]*limitedListener
	for index := range listeners {
		listener, err := limiter.OpenListener("127.0.0.1:0")
		require.NoError(t, err)
		defer func() { require.NoError(t, listener.Close()) }()
		listeners[index] = listener.(*limitedListener)
	}
	offerConnection := func(listener *limitedListener) *net.TCPConn {
		dialed, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = dialed.Close() })
		accepted, err := listener.Listener.(*net.TCPListener).AcceptTCP()
		require.NoError(t, err)
		if !limiter.admitConnection(accepted, listener) {
			require.NoError(t, accepted.Close())
			return nil
		}
		return accepted
	}
	for range 3 * maxCount {
		require.NoError(t, offerConnection(listeners[0]).Close())
	}
	require.Zero(t, limiter.evictedCount.Load())
	for range 2 * maxCount {
		offerConnection(listeners[0])
	}
	require.Equal(t, maxCount-2, listeners[0].openCount)
	require.NotNil(t, offerConnection(listeners[1]))
	for range maxCount {
		offerConnection(listeners[1])
	}
	require.Len(t, limiter.connections, maxCount)

	limiter.SetMaxCount(maxCount / 2)
	require.Len(t, limiter.connections, maxCount/2)
	require.Less(t, listeners[0].openCount, maxCount/2)
	limiter.SetMaxCount(2 * maxCount)
	require.NotNil(t, offerConnection(listeners[0]))
	require.Len(t, limiter.connections, maxCount/2+1)
}

func TestConnectionLimiterClosesAConnectionByItsAddress(t *testing.T) {
	limiter := NewLimiter(16)
	defer limiter.CloseConnections(false)
	listener, err := limiter.OpenListener("127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	var accepted [2]net.Conn
	for index := range accepted {
		dialed, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = dialed.Close() })
		accepted[index], err = listener.Accept()
		require.NoError(t, err)
	}
	limiter.CloseConnectionFrom(accepted[1].RemoteAddr())
	require.NoError(t, accepted[0].Close())
	require.ErrorIs(t, accepted[1].Close(), net.ErrClosed)
}
