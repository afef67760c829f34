package mocknetwork

import (
	"fmt"
	"net"
	"net/netip"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// DropIncomingPackets makes the kernel discard the packets for a TCP connection or listener until acceptPackets is called.
func DropIncomingPackets(t *testing.T, socket any) (acceptPackets func()) {
	descriptor, err := socket.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	require.NoError(t, descriptor.Control(func(fd uintptr) {
		require.NoError(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	}))
	return func() {
		require.NoError(t, descriptor.Control(func(fd uintptr) {
			require.NoError(t, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
		}))
	}
}

// AddHostWithUnreachableFirstIP returns a host:port with two IP addresses. The first answers no packet, and the
// second is that of address, which is on 127.0.0.1.
func AddHostWithUnreachableFirstIP(t *testing.T, address string) string {
	hostAddress, listener := addHostWithFirstListener(t, address)
	DropIncomingPackets(t, listener)
	return hostAddress
}

// AddHostWithPausedFirstIP is like AddHostWithUnreachableFirstIP, but the first accepts connections and sends nothing.
func AddHostWithPausedFirstIP(t *testing.T, address string) string {
	hostAddress, _ := addHostWithFirstListener(t, address)
	return hostAddress
}

func addHostWithFirstListener(t *testing.T, address string) (string, net.Listener) {
	const firstIP = "127.0.0.2"
	reachable := netip.MustParseAddrPort(address)
	config := net.ListenConfig{}
	config.SetMultipathTCP(false) // Such a socket takes no filter.
	listener, err := config.Listen(t.Context(), "tcp", fmt.Sprintf("%s:%d", firstIP, reachable.Port()))
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return AddHost(Answer{IPs: []string{firstIP, reachable.Addr().String()}}).ReplaceHost(address), listener
}
