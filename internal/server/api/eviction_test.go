package api_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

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

func TestTwoPausedClientsLeaveMemoryForLargeResults(t *testing.T) {
	node, answerCount := startNodeForSizedReads(t)
	streams := []pb.Forestamp_CommitStreamClient{node.openPausedStream(testMemoryBytes / 8), node.openPausedStream(testMemoryBytes / 8)}
	waitUntil(t, "the unread results", func() bool { return answerCount.Load() == 2 })
	require.NoError(t, node.commitOn("unary", newSizedRead(1, 1<<17, 5000)))
	openCount := 0
	for _, stream := range streams {
		if _, err := stream.Recv(); err == nil {
			openCount++
		}
	}
	require.Equal(t, 1, openCount, "the connection with the oldest reply must stay open")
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
