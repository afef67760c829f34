package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/forestamp/forestamp/internal/testkit/mocknetwork"
)

// The frames are too small to fill a buffer, so only the missing acknowledgments
// reveal the failure.
func TestBlackHoledConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3, 1)
	sender := cluster.startNode(0)
	mocknetwork.DropIncomingPackets(t, cluster.acceptWithoutReading(sender))
	cluster.startNode(1)
	cluster.sendUntilReceived(sender, 1, "x")
}

// getOption returns an option of a new connection to another region.
func getOption(t *testing.T, kind connectionKind, isDialer bool, level, option int) (value int) {
	conn, err := net.Dial("tcp", openListener(t).Addr().String())
	require.NoError(t, err)
	socket := newTestCluster(t, 3, 1).startNode(0).newSocket(conn)
	t.Cleanup(socket.close)
	socket.configureOptions(kind, isDialer, true)
	require.NoError(t, socket.descriptor.Control(func(fd uintptr) { value, err = unix.GetsockoptInt(int(fd), level, option) }))
	require.NoError(t, err)
	return value
}

// With a user timeout, one lost keepalive would close an idle connection.
func TestOnlyAnEndThatSendsDataHasAUserTimeout(t *testing.T) {
	for isDialer, expected := range map[bool]time.Duration{true: frameProgressTimeout, false: 0} {
		require.Equal(t, expected, time.Duration(getOption(t, kindFrames, isDialer, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT))*time.Millisecond)
	}
}

func TestReceiveBufferStartsLargeAndOneByteIsReadable(t *testing.T) {
	require.GreaterOrEqual(t, getOption(t, kindFrames, false, unix.SOL_SOCKET, unix.SO_RCVBUF), initialWindowBytes)
	require.Equal(t, 1, getOption(t, kindFrames, false, unix.SOL_SOCKET, unix.SO_RCVLOWAT))
}

func TestOnlyConnectionsWithoutVotesArePaced(t *testing.T) {
	const unlimited = -1
	for kind, expected := range map[connectionKind]bool{kindFrames: false, kindBulk: true, kindStream: true} {
		require.Equal(t, expected, getOption(t, kind, true, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE) != unlimited)
	}
}

// Firewalls drop a flow after as little as a minute without a packet, and tell neither end.
func TestIdleConnectionsSendKeepalives(t *testing.T) {
	for _, kind := range []connectionKind{kindFrames, kindBulk, kindStream} {
		for _, isDialer := range []bool{false, true} {
			isEnabled := getOption(t, kind, isDialer, unix.SOL_SOCKET, unix.SO_KEEPALIVE) != 0
			require.Equal(t, kind != kindFrames || !isDialer, isEnabled, "kind %d, isDialer %v", kind, isDialer)
			require.Less(t, getOption(t, kind, isDialer, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE), 30)
		}
	}
}

func TestPeerWithAnUnreachableFirstAddressIsReached(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3, 1)
	sender := cluster.startNodes()[0]
	sender.SetAddress(1, mocknetwork.AddHostWithUnreachableFirstIP(t, cluster.configs[1].Addresses[1]))
	cluster.sendUntilReceived(sender, 1, "x")
}

func TestPeerWithAPausedFirstAddressIsReached(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3, 1)
	sender := cluster.startNodes()[0]
	sender.SetAddress(1, mocknetwork.AddHostWithPausedFirstIP(t, cluster.configs[1].Addresses[1]))
	cluster.sendUntilReceived(sender, 1, "x")
}
