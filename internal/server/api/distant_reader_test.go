package api_test

import (
	"bytes"
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

type delayedWrite struct {
	data  []byte
	dueAt time.Time
}

// delayedConn delivers each write after roundTripTime.
type delayedConn struct {
	net.Conn
	roundTripTime time.Duration
	writes        chan delayedWrite
}

func (c delayedConn) Write(data []byte) (int, error) {
	c.writes <- delayedWrite{bytes.Clone(data), time.Now().Add(c.roundTripTime)}
	return len(data), nil
}

func (c delayedConn) forwardWrites(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case next := <-c.writes:
			time.Sleep(time.Until(next.dueAt))
			_, _ = c.Conn.Write(next.data) // Read reports a closed connection.
		}
	}
}

// readWithDelay makes callCount concurrent reads of resultBytes on each of connectionCount connections with windows of 64 KiB.
func readWithDelay(t *testing.T, roundTripTime, transferTimeout time.Duration, connectionCount, callCount, resultBytes int) error {
	t.Cleanup(func() { time.Sleep(time.Minute) }) // In simulated time, until forwardWrites has returned.
	node := startNodeInMemory(t, func(conn net.Conn) net.Conn {
		delayed := delayedConn{conn, roundTripTime, make(chan delayedWrite, 1<<12)}
		go delayed.forwardWrites(t.Context())
		return delayed
	})
	node.service.SetTransferTimeout(transferTimeout)
	var group errgroup.Group
	for range connectionCount {
		client := pb.NewForestampClient(node.dialWithOptions(grpc.WithStaticStreamWindowSize(1 << 16)))
		for range callCount {
			group.Go(func() error {
				_, err := client.Commit(t.Context(), newSizedRead(1, resultBytes, 60_000))
				return err
			})
		}
	}
	return group.Wait()
}

// The node cannot see the delay of these connections, as it cannot behind a proxy.
func TestDistantClientsThatReadKeepTheirConnectionsWhileOthersWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, readWithDelay(t, 100*time.Millisecond, time.Hour, 9, 1, 1<<20))
		violation := readWithDelay(t, 630*time.Millisecond, time.Hour, 9, 1, 1<<20)
		if violation != nil {
			require.Equal(t, codes.Unavailable, status.Code(violation))
		}
		knownbug.ExpectFailure(t, "distant_reader_loses_connection", violation)
	})
}

func TestConcurrentRepliesMayOutlastTheTimeoutOfOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, roundTripTime := range []time.Duration{100 * time.Millisecond, 630 * time.Millisecond} {
			require.NoError(t, readWithDelay(t, roundTripTime, 5*time.Second, 1, 20, 100_000), roundTripTime)
		}
	})
}

// At 64 KiB per round trip, each connection needs longer than the timeout of one reply.
func TestSlowRepliesTimeOutIfAloneOrIfOthersWait(t *testing.T) {
	for name, test := range map[string]struct{ connectionCount, callCount, resultBytes int }{"alone": {1, 1, 4_000_000}, "others wait": {3, 40, 100_000}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				err := readWithDelay(t, 490*time.Millisecond, 5*time.Second, test.connectionCount, test.callCount, test.resultBytes)
				require.Equal(t, codes.Unavailable, status.Code(err))
			})
		})
	}
}

func TestConcurrentUnreadRepliesKeepTheTimeoutOfOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const replyCount, resultBytes, timeout = 8, 1 << 18, 6250 * time.Millisecond
		node := startNodeInMemory(t, func(conn net.Conn) net.Conn { return conn })
		node.service.SetTransferTimeout(5 * time.Second)
		client := pb.NewForestampClient(node.dialWithOptions(grpc.WithStaticStreamWindowSize(1 << 16)))
		for range replyCount {
			require.NoError(t, openStream(t, client).Send(&pb.CommitStreamRequest{Calls: []*pb.Call{{Request: newSizedRead(1, resultBytes, 0)}}}))
		}
		time.Sleep(timeout - 10*time.Millisecond)
		require.False(t, node.service.IsMemoryFree())
		time.Sleep(20 * time.Millisecond)
		require.True(t, node.service.IsMemoryFree())
	})
}

// At 64 KiB per round trip, each of the four reads about 250 KB/s.
func TestSlowReadersLeaveMemoryForLargeResults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // In simulated time, until forwardWrites has returned.
		node := startNodeInMemory(t, func(conn net.Conn) net.Conn {
			delayed := delayedConn{conn, 250 * time.Millisecond, make(chan delayedWrite, 1<<12)}
			go delayed.forwardWrites(t.Context())
			return delayed
		})
		var readers errgroup.Group
		for range 4 {
			client := pb.NewForestampClient(node.dialWithOptions(grpc.WithStaticStreamWindowSize(1 << 16)))
			readers.Go(func() error {
				_, err := client.Commit(t.Context(), newSizedRead(1, testMemoryBytes/17, 60_000))
				return err
			})
		}
		time.Sleep(time.Second)
		_, violation := pb.NewForestampClient(node.channel).Commit(t.Context(), newSizedRead(1, testMemoryBytes/32, 2000))
		if violation != nil {
			require.Equal(t, codes.ResourceExhausted, status.Code(violation))
		}
		require.NoError(t, readers.Wait())
		knownbug.ExpectFailure(t, "slow_readers_hold_results", violation)
	})
}
