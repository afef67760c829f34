package api_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/forestamp/forestamp/internal/server/api/apitest"
	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

func startNodeForSizedReads(t *testing.T) (node *testNode, answerCount *atomic.Int32) {
	answerCount = new(atomic.Int32)
	return startNode(t, time.Hour, func(call txn.Call) {
		answerSizedRead(call)
		answerCount.Add(1)
	}), answerCount
}

// openPausedStream sends a read for each of resultSizes on a new connection, and reads no reply.
func (n *testNode) openPausedStream(resultSizes ...int) pb.Forestamp_CommitStreamClient {
	channel := n.dialWithOptions(grpc.WithStaticStreamWindowSize(1<<16), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(testMemoryBytes)))
	stream := openStream(n.t, pb.NewForestampClient(channel))
	for tag, byteCount := range resultSizes {
		require.NoError(n.t, stream.Send(&pb.CommitStreamRequest{Calls: []*pb.Call{{Tag: uint64(tag), Request: newSizedRead(1, byteCount, 60_000)}}}))
	}
	return stream
}

// memoryListener gives each of its in-memory connections a remote address of its own.
type memoryListener struct {
	*bufconn.Listener
	acceptedCount int
}

type addressedConn struct {
	net.Conn
	remoteAddress net.Addr
}

func (c addressedConn) RemoteAddr() net.Addr { return c.remoteAddress }

func (l *memoryListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	l.acceptedCount++
	return addressedConn{conn, &net.TCPAddr{Port: l.acceptedCount}}, err
}

// startNodeInMemory serves sized reads over gRPC without sockets, so that it can run in simulated time.
// wrapConnection applies to the client's end of each connection.
func startNodeInMemory(t *testing.T, wrapConnection func(net.Conn) net.Conn) *testNode {
	listener := &memoryListener{Listener: bufconn.Listen(1 << 20)}
	server := apitest.StartServerWithMemory(t, listener, &apitest.Backend{Handle: answerSizedRead}, testMemoryBytes)
	server.Service.SetTransferTimeout(time.Hour)
	dialer := grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
		conn, err := listener.DialContext(ctx)
		return wrapConnection(conn), err
	})
	node := &testNode{t: t, server: server, service: server.Service, address: server.Address, dialOptions: []grpc.DialOption{dialer}}
	node.channel = node.dialWithOptions()
	return node
}

func TestTwoPausedClientsLeaveMemoryForLargeResults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startNodeInMemory(t, func(conn net.Conn) net.Conn { return conn })
		oldest := node.openPausedStream(testMemoryBytes / 8)
		time.Sleep(10 * time.Millisecond)
		newest := node.openPausedStream(testMemoryBytes / 8)
		synctest.Wait()
		require.NoError(t, node.commitOn("unary", newSizedRead(1, 1<<17, 1000)))
		_, err := newest.Recv()
		require.Equal(t, codes.Unavailable, status.Code(err))
		receiveUntilReply(t, oldest, 0) // The connection with the oldest reply must stay open.
	})
}

func TestManyPausedClientsLeaveMemoryForLargeResults(t *testing.T) {
	runOnEveryInterface(t, func(t *testing.T, name string) {
		const clientCount = 4
		node, answerCount := startNodeForSizedReads(t)
		for range clientCount {
			connection := node.sendWithoutReading(name, newSizedRead(1, testMemoryBytes/8, 60_000))
			t.Cleanup(func() { require.NoError(t, connection.Close()) })
		}
		waitUntil(t, "the unread results", func() bool { return answerCount.Load() >= clientCount })
		require.NoError(t, node.commitOn(name, newSizedRead(1, 1<<17, 15_000)))
	})
}

func TestPausedClientsKeepTheirConnectionsWhileNoOtherWaits(t *testing.T) {
	node, answerCount := startNodeForSizedReads(t)
	streams := []pb.Forestamp_CommitStreamClient{node.openPausedStream(3 << 20), node.openPausedStream(3<<20, 3<<20)}
	waitUntil(t, "a wait for the share of a connection", func() bool { return answerCount.Load() == 3 && node.service.TakeMemoryShortage() > 0 })
	time.Sleep(time.Second) // Twice the time after which a reader is stalled.
	for tag, stream := range streams {
		receiveUntilReply(t, stream, uint64(tag))
	}
}
