package api_test

import (
	"context"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/server/api/apitest"
	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

// gatedConn reads nothing while its gate is locked.
type gatedConn struct {
	net.Conn
	gate *sync.RWMutex
}

func (c gatedConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.gate.RLock()
	defer c.gate.RUnlock()
	return byteCount, err
}

func (n *testNode) dialWithOptions(options ...grpc.DialOption) *grpc.ClientConn {
	options = append(options, n.dialOptions...)
	channel, err := grpc.NewClient("passthrough:///"+n.address, append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))...)
	require.NoError(n.t, err)
	n.t.Cleanup(func() { require.NoError(n.t, channel.Close()) })
	return channel
}

// The client has a large window and does not read its socket. Its RPCs end at their deadline, or when
// the handler has queued a small response.
func TestResponsesThatOutliveTheirRPCsHoldBoundedMemory(t *testing.T) {
	for name, test := range map[string]struct {
		valueBytes, callCount int
		timeout               time.Duration
	}{"large": {3 << 20, 40, 20 * time.Millisecond}, "small": {15 << 10, 3500, time.Minute}} {
		t.Run(name, func(t *testing.T) {
			var (
				largeCount atomic.Int32
				gate       sync.RWMutex
			)
			node := startNode(t, time.Hour, answerLargeKeys(test.valueBytes, &largeCount))
			channel := node.dialWithOptions(grpc.WithStaticStreamWindowSize(16<<20), grpc.WithStaticConnWindowSize(16<<20),
				grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
					conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
					return gatedConn{conn, &gate}, err
				}))
			_, err := pb.NewForestampClient(channel).Commit(t.Context(), newRead("small"))
			require.NoError(t, err)
			initialBytes := measureLiveHeap()
			gate.Lock()
			openGate := sync.OnceFunc(gate.Unlock)
			defer openGate()
			request := newRead("large")
			request.TimeoutMs = 10
			for int(largeCount.Load()) < test.callCount {
				ctx, cancel := context.WithTimeout(t.Context(), test.timeout)
				defer cancel()
				if stream, err := channel.NewStream(ctx, &grpc.StreamDesc{}, pb.Forestamp_Commit_FullMethodName); err == nil {
					_ = stream.SendMsg(request) // It may be past its deadline.
				}
				time.Sleep(time.Duration(test.valueBytes) * 5)
			}
			require.Less(t, measureLiveHeap()-initialBytes, testMemoryBytes*3/2, "with the client's state of each RPC")
			openGate()
			waitUntil(t, "the release of all memory", node.service.IsMemoryFree)
		})
	}
}

// The large reply has 17 s. The client reads nothing for longer than the 1 s that the pong has.
func TestTimeoutOfAMessageExcludesTheMessagesAheadOfIt(t *testing.T) {
	const transferTimeout = time.Second
	var largeCount atomic.Int32
	node := startNode(t, transferTimeout, answerLargeKeys(16<<20, &largeCount))
	channel := node.dialWithOptions(grpc.WithStaticStreamWindowSize(1<<16), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(32<<20)))
	stream := openStream(t, pb.NewForestampClient(channel))
	require.NoError(t, stream.Send(&pb.CommitStreamRequest{Calls: []*pb.Call{{Request: newRead("large")}}}))
	waitUntil(t, "the result", func() bool { return largeCount.Load() == 1 })
	for range 4 {
		time.Sleep(transferTimeout / 2)
		require.NoError(t, stream.Send(&pb.CommitStreamRequest{Ping: true}))
	}
	for hasReply, hasPong := false, false; !hasReply || !hasPong; {
		message, err := stream.Recv()
		require.NoError(t, err)
		hasPong, hasReply = hasReply && message.Pong, hasReply || len(message.Replies) > 0
	}
}

func TestMessageBehindAReadMessageHasATimeout(t *testing.T) {
	var largeCount atomic.Int32
	node := startNode(t, time.Hour, answerLargeKeys(2<<20, &largeCount))
	stream := openStream(t, pb.NewForestampClient(node.dialWithOptions(grpc.WithStaticStreamWindowSize(1<<16))))
	node.service.SetTransferTimeout(500 * time.Millisecond)
	require.NoError(t, stream.Send(&pb.CommitStreamRequest{Calls: []*pb.Call{{Request: newRead("large")}, {Tag: 1, Request: newRead("large")}}}))
	waitUntil(t, "the results", func() bool { return largeCount.Load() == 2 })
	_, _ = stream.Recv() // On a slow machine the first reply times out too.
	waitUntil(t, "the release of all memory", node.service.IsMemoryFree)
}

func TestCanceledCallsReleaseTheirMemory(t *testing.T) {
	var largeCount atomic.Int32
	node := startNode(t, time.Hour, answerLargeKeys(20<<10, &largeCount))
	var workers sync.WaitGroup
	for range 8 {
		workers.Go(func() {
			for index := range 500 {
				ctx, cancel := context.WithCancel(t.Context())
				time.AfterFunc(time.Duration(index)*time.Microsecond, cancel)
				_, _ = pb.NewForestampClient(node.channel).Commit(ctx, newRead("large"))
			}
		})
	}
	workers.Wait()
	waitUntil(t, "the release of all memory", node.service.IsMemoryFree)
}

func TestHandlersBeyondTheLimitAreRefused(t *testing.T) {
	node := startNode(t, time.Hour, apitest.CommitCall)
	node.service.SetMaxHandlerCount(1)
	stream := openStream(t, pb.NewForestampClient(node.channel))
	require.EqualError(t, node.commitOn("unary", newRead("a")), "OVERLOADED")
	require.EqualError(t, node.commitOn("http", newRead("a")), "OVERLOADED")
	require.Error(t, node.commitOn("stream", newRead("a")))
	require.NoError(t, stream.CloseSend())
	waitUntil(t, "a free handler", func() bool { return node.commitOn("unary", newRead("a")) == nil })
}

func TestCallThatTimesOutWhileItWaitsForMemoryIsNotSubmitted(t *testing.T) {
	calls := make(chan txn.Call, 2)
	server := apitest.StartServerWithMemory(t, apitest.Listen(t), &apitest.Backend{Handle: func(call txn.Call) { calls <- call }}, 128<<10)
	client, errs := pb.NewForestampClient(dialServer(t, server, insecure.NewCredentials())), make(chan error, 2)
	commit := func(request *pb.CommitRequest) {
		_, err := client.Commit(t.Context(), request)
		errs <- err
	}
	go commit(newPut(make([]byte, 48<<10)))
	first, late := <-calls, newWrite("a")
	late.TimeoutMs = 10
	go commit(late)
	waitUntil(t, "the refusal", func() bool { return len(errs) > 0 })
	require.Equal(t, codes.ResourceExhausted, status.Code(<-errs))
	require.Positive(t, server.Service.TakeMemoryShortage())
	require.Zero(t, server.Service.TakeMemoryShortage())
	apitest.CommitCall(first)
	require.NoError(t, <-errs)
	require.Empty(t, calls)
}

func newPut(value []byte) *pb.CommitRequest {
	put := &pb.Operation_Put{Key: "a", Data: &pb.Operation_Put_ValueBytes{ValueBytes: value}}
	return &pb.CommitRequest{Operations: []*pb.Operation{{Kind: &pb.Operation_Put_{Put: put}}}}
}

func TestGzipRequestsAreAccepted(t *testing.T) {
	values := make(chan []byte, 1)
	node := startNode(t, time.Hour, func(call txn.Call) {
		values <- call.Request.Operations[0].Value
		apitest.CommitCall(call)
	})
	node.channel = node.dialWithOptions(grpc.WithDefaultCallOptions(grpc.UseCompressor(gzip.Name)))
	incompressible := make([]byte, txn.MaxValueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(incompressible)
	for _, name := range []string{"unary", "stream"} {
		for _, value := range [][]byte{[]byte("small"), make([]byte, txn.MaxValueBytes), incompressible} {
			require.NoError(t, node.commitOn(name, newPut(value)))
			require.Equal(t, value, <-values)
		}
	}
	for _, value := range [][]byte{make([]byte, 9<<20), append(make([]byte, 8<<20), incompressible...)} {
		require.Equal(t, codes.ResourceExhausted, status.Code(node.commitOn("unary", newPut(value))))
	}
	waitUntil(t, "the release of all memory", node.service.IsMemoryFree)
}

func TestKeepalivePingsOfAnIdleConnectionAreAnswered(t *testing.T) {
	conn, err := net.Dial("tcp", startNode(t, time.Hour, apitest.CommitCall).address)
	require.NoError(t, err)
	defer func() { require.NoError(t, conn.Close()) }()
	_, err = conn.Write([]byte(http2.ClientPreface))
	require.NoError(t, err)
	framer := http2.NewFramer(conn, conn)
	require.NoError(t, framer.WriteSettings())
	for range 6 {
		time.Sleep(150 * time.Millisecond)
		require.NoError(t, framer.WritePing(false, [8]byte{}))
		for isAnswered := false; !isAnswered; {
			frame, err := framer.ReadFrame()
			require.NoError(t, err)
			require.NotEqual(t, http2.FrameGoAway, frame.Header().Type)
			isAnswered = frame.Header().Type == http2.FramePing
		}
	}
}

func TestErrorThatQuotesTheLongestKeyFitsInSmallTrailers(t *testing.T) {
	node := startNode(t, time.Hour, apitest.CommitCall)
	client := pb.NewForestampClient(node.dialWithOptions(grpc.WithMaxHeaderListSize(8 << 10)))
	scan := &pb.Operation_Scan{Prefix: strings.Repeat("é", txn.MaxKeyBytes/2)}
	_, err := client.Commit(t.Context(), &pb.CommitRequest{Operations: []*pb.Operation{{Kind: &pb.Operation_Scan_{Scan: scan}}}})
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	require.ErrorContains(t, err, "has no complete {hash tag}")
	require.Equal(t, pb.Error_NOT_COMMITTED, status.Convert(err).Details()[0].(*pb.Error).Outcome)
}
