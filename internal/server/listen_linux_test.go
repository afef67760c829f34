package server

import (
	"net"
	"path/filepath"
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
	_, err = listenOnHosts([]string{"127.0.0.2", "127.0.0.1"}, port)
	require.ErrorIs(t, err, syscall.EADDRINUSE)
	_, err = listenOnHosts([]string{"192.0.2.1"}, port)
	require.ErrorContains(t, err, "--listen-peer")

	listener, err := listenOnHosts([]string{"127.0.0.3", "192.0.2.1", "127.0.0.2", "127.0.0.3"}, port)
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

func TestListenAddressOtherThanLoopbackNeedsTLS(t *testing.T) {
	options := Options{ClusterFile: filepath.Join(t.TempDir(), "cluster.toml"), NodeName: "a0"}
	require.NoError(t, newTestCluster().Save(options.ClusterFile))
	for address, expected := range map[string]string{
		":7400": "--listen-client :7400 is not a loopback address: set tls_directory", "0.0.0.0:7400": "not a loopback address",
		"7400": `--listen-client is "7400", expected host:port`, "localhost:0": "expected host:port",
	} {
		options.Listen.Client = address
		_, _, err := loadClusterFile(options)
		require.ErrorContains(t, err, expected)
	}
}
