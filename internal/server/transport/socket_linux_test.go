package transport

import (
	"net"
	"testing"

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
