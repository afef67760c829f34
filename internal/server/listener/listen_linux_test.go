package listener

import (
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// All of 127.0.0.0/8 is local on Linux, and no machine has the documentation address 192.0.2.1.
func TestListenerAcceptsOnEveryLocalAddressOfAHost(t *testing.T) {
	occupant, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, occupant.Close()) }()
	_, port, _ := net.SplitHostPort(occupant.Addr().String())
	_, err = listenOnIPAddresses([]string{"127.0.0.2:" + port, "127.0.0.1:" + port})
	require.ErrorIs(t, err, syscall.EADDRINUSE)
	_, err = listenOnIPAddresses([]string{"192.0.2.1:" + port})
	require.ErrorContains(t, err, "--listen-peer")

	listener, err := listenOnIPAddresses([]string{"127.0.0.3:" + port, "192.0.2.1:" + port, "127.0.0.2:" + port, "127.0.0.3:" + port})
	require.NoError(t, err)
	for _, host := range []string{"127.0.0.2", "127.0.0.3"} {
		dialed, err := net.Dial("tcp", net.JoinHostPort(host, port))
		require.NoError(t, err)
		accepted, err := listener.Accept()
		require.NoError(t, err)
		require.Equal(t, dialed.RemoteAddr().String(), accepted.(*net.TCPConn).LocalAddr().String())
		require.NoError(t, dialed.Close())
		require.NoError(t, accepted.Close())
	}
	require.NoError(t, listener.Close())
	_, err = listener.Accept()
	require.ErrorIs(t, err, net.ErrClosed)
}
