package server

import (
	"bufio"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/topology"
)

func TestDescriptorBudgetServesCommonLimits(t *testing.T) {
	for _, test := range []struct{ limit, groupCount, expectedClientCount int }{{256, 3, 16}, {1024, 4, 400}, {20000, 4, 14000}, {1 << 20, 200, 900_000}} {
		budget, err := newDescriptorBudget(test.limit, topology.Layout{RegionCount: 5, GroupCount: test.groupCount})
		require.NoError(t, err)
		require.GreaterOrEqual(t, budget.clientCount, test.expectedClientCount)
	}
	_, err := newDescriptorBudget(1024, topology.Layout{RegionCount: 5, GroupCount: 200})
	require.ErrorContains(t, err, "the limit on open files is 1024")
}

func TestConnectionLimiterReservesRoomAndReusesClosedConnections(t *testing.T) {
	const maxCount = 16
	limiter := newConnectionLimiter(maxCount)
	defer limiter.closeConnections(false)
	var listeners [2]*limitedListener
	for index := range listeners {
		listener, err := limiter.openListener("127.0.0.1:0")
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
}

func TestConnectionLimiterClosesAConnectionByItsAddress(t *testing.T) {
	limiter := newConnectionLimiter(16)
	defer limiter.closeConnections(false)
	listener, err := limiter.openListener("127.0.0.1:0")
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
	limiter.closeConnectionFrom(accepted[1].RemoteAddr())
	require.NoError(t, accepted[0].Close())
	require.ErrorIs(t, accepted[1].Close(), net.ErrClosed)
}

func TestLogWriterDropsRecordsWhileItsOutputBlocks(t *testing.T) {
	reader, output := io.Pipe()
	writer, record := NewLogWriter(output), strings.Repeat("x", 1023)
	const recordCount = 4 * maxQueuedLogBytes / 1024
	for range recordCount {
		_, err := io.WriteString(writer, record+"\n")
		require.NoError(t, err)
	}
	lines, writtenCount := bufio.NewScanner(reader), 0
	for lines.Scan() && lines.Text() == record {
		writtenCount++
	}
	require.GreaterOrEqual(t, writtenCount, recordCount/4)
	require.LessOrEqual(t, writtenCount, recordCount/2)
	require.Contains(t, lines.Text(), "log records dropped")
	require.NoError(t, reader.Close())
}
