package api_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/server/api/apitest"
	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

const testMemoryBytes = 32 << 20

// testNode serves one Service on every interface.
type testNode struct {
	t          *testing.T
	service    *api.Service
	channel    *grpc.ClientConn
	address    string
	http       *httptest.Server
	httpClient *http.Client
	server     *apitest.Server
	// dialOptions apply to every channel of dialWithOptions.
	dialOptions []grpc.DialOption
}

func startNode(t *testing.T, transferTimeout time.Duration, handle func(txn.Call)) *testNode {
	server := apitest.StartServerWithMemory(t, apitest.Listen(t), &apitest.Backend{Handle: handle}, testMemoryBytes)
	n := &testNode{t: t, server: server, service: server.Service}
	n.service.SetTransferTimeout(transferTimeout)
	n.address, n.channel = server.Address, dialServer(t, server, insecure.NewCredentials())
	n.http = httptest.NewUnstartedServer(n.service.NewHTTPHandler())
	n.http.Listener = server.TrackListener(n.http.Listener)
	n.http.Start()
	n.httpClient = n.http.Client()
	t.Cleanup(n.http.Close)
	return n
}

// commitOn returns the error of one request on the named interface, or nil.
func (n *testNode) commitOn(name string, request *pb.CommitRequest) error {
	client := pb.NewForestampClient(n.channel)
	switch name {
	case "unary":
		_, err := client.Commit(n.t.Context(), request)
		if details := status.Convert(err).Details(); len(details) > 0 {
			return errors.New(details[0].(*pb.Error).Code.String())
		}
		return err
	case "stream":
		ctx, cancel := context.WithCancel(n.t.Context())
		defer cancel()
		stream, err := client.CommitStream(ctx)
		if err == nil {
			err = stream.Send(&pb.CommitStreamRequest{Calls: []*pb.Call{{Request: request}}})
		}
		var message *pb.CommitStreamResponse
		for err == nil && len(message.GetReplies()) == 0 {
			message, err = stream.Recv()
		}
		if err == nil && message.Replies[0].GetError() != nil {
			return errors.New(message.Replies[0].GetError().Code.String())
		}
		return err
	}
	response, err := n.httpClient.Post(n.http.URL+"/v1/commit", "application/json", strings.NewReader(protojson.Format(request)))
	if err != nil {
		return err
	}
	body, err := io.ReadAll(response.Body)
	if failure := new(pb.Error); err == nil && response.StatusCode != http.StatusOK && protojson.Unmarshal(body, failure) == nil {
		err = errors.New(failure.Code.String())
	}
	return errors.Join(err, response.Body.Close())
}

// sendWithoutReading sends a request on a new connection and never reads the response.
func (n *testNode) sendWithoutReading(name string, request *pb.CommitRequest) io.Closer {
	t := n.t
	if name == "http" {
		conn, err := net.Dial("tcp", n.http.Listener.Addr().String())
		require.NoError(t, err)
		body := protojson.Format(request)
		_, err = fmt.Fprintf(conn, "POST /v1/commit HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
		require.NoError(t, err)
		return conn
	}
	channel, err := grpc.NewClient(n.address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(1<<16))
	require.NoError(t, err)
	method, message := pb.Forestamp_Commit_FullMethodName, any(request)
	if name == "stream" {
		method, message = pb.Forestamp_CommitStream_FullMethodName, &pb.CommitStreamRequest{Calls: []*pb.Call{{Request: request}}}
	}
	stream, err := channel.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	require.NoError(t, err)
	if name == "stream" {
		_, err = stream.Header() // It arrives with the first message of the node.
		require.NoError(t, err)
	}
	require.NoError(t, stream.SendMsg(message))
	return channel
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, 5*time.Millisecond, description)
}

func runOnEveryInterface(t *testing.T, test func(t *testing.T, name string)) {
	for _, name := range []string{"unary", "stream", "http"} {
		t.Run(name, func(t *testing.T) { test(t, name) })
	}
}

// answerLargeKeys answers a call on the key "large" with a new value of byteCount
// control characters, the longest in JSON, and any other with a small result.
func answerLargeKeys(byteCount int, largeCount *atomic.Int32) func(txn.Call) {
	return func(call txn.Call) {
		if call.Request.Operations[0].Key != "large" {
			apitest.CommitCall(call)
			return
		}
		api.Complete(txn.Reply{Token: call.Token, Result: &txn.Result{Operations: []txn.OperationResult{{Found: true, Value: make([]byte, byteCount)}}}})
		largeCount.Add(1)
	}
}

func measureLiveHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // Empties each sync.Pool.
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestClientsThatDoNotReadHoldBoundedMemory(t *testing.T) {
	runOnEveryInterface(t, func(t *testing.T, name string) {
		const clientCount = 60
		var largeCount atomic.Int32
		node := startNode(t, time.Hour, answerLargeKeys(3<<20, &largeCount))
		node.server.IsEvictionDisabled.Store(true) // An eviction would free memory before its measurement.
		initialBytes := measureLiveHeap()
		var connections []io.Closer
		for range clientCount {
			conn := node.sendWithoutReading(name, newRead("large"))
			t.Cleanup(func() { _ = conn.Close() }) // After a failure, the HTTP server would wait for it.
			connections = append(connections, conn)
		}
		waitUntil(t, "all reads", func() bool { return largeCount.Load() >= clientCount })
		require.Less(t, measureLiveHeap()-initialBytes, testMemoryBytes)
		require.NoError(t, node.commitOn(name, newWrite("small")))

		require.False(t, node.service.IsMemoryFree())
		for _, conn := range connections {
			require.NoError(t, conn.Close())
		}
		waitUntil(t, "the release of all memory", node.service.IsMemoryFree)
	})
}

func TestClientThatDoesNotReadLosesItsConnection(t *testing.T) {
	runOnEveryInterface(t, func(t *testing.T, name string) {
		var largeCount atomic.Int32
		var node *testNode
		node = startNode(t, time.Hour, func(call txn.Call) {
			node.service.SetTransferTimeout(50 * time.Millisecond) // The request and the first message of a stream could exceed it too.
			answerLargeKeys(7<<20, &largeCount)(call)
		})
		conn := node.sendWithoutReading(name, newRead("large"))
		waitUntil(t, "the release of all memory", func() bool { return largeCount.Load() == 1 && node.service.IsMemoryFree() })
		require.NoError(t, conn.Close())
	})
}

func TestResultsBeyondTheBudgetAreDeliveredLater(t *testing.T) {
	t.Run("small", func(t *testing.T) { requireLaterDelivery(t, 32<<10) })
	t.Run("large", func(t *testing.T) { requireLaterDelivery(t, 64<<10) })
}

// requireLaterDelivery answers writes with results of resultBytes while both pools for results are full.
func requireLaterDelivery(t *testing.T, resultBytes int) {
	runOnEveryInterface(t, func(t *testing.T, name string) {
		const callCount = 30
		var (
			largeCount atomic.Int32
			group      errgroup.Group
		)
		answer, calls := answerLargeKeys(resultBytes, &largeCount), make(chan txn.Call, 2*callCount)
		node := startNode(t, time.Hour, func(call txn.Call) { calls <- call })
		blocker := node.sendWithoutReading("unary", newRead("large"))
		answerLargeKeys(testMemoryBytes/4, &largeCount)(<-calls)
		releaseSmallResults, ok := node.service.FillSmallResults()
		require.True(t, ok)
		request := newWrite("large")
		request.TimeoutMs = 60000
		for range callCount {
			group.Go(func() error { return node.commitOn(name, request) })
		}
		firstIDs := map[txn.RequestID]bool{}
		for range callCount {
			call := <-calls
			firstIDs[call.Request.ID] = true
			answer(call)
		}
		require.NoError(t, blocker.Close())
		releaseSmallResults()
		for range callCount {
			call := <-calls
			require.True(t, firstIDs[call.Request.ID], "a repeated write must keep its ID")
			answer(call)
		}
		require.NoError(t, group.Wait())
		waitUntil(t, "the release of all memory", node.service.IsMemoryFree)
	})
}

func TestWriteWhoseResultWasDroppedIsNeverReportedAsNotCommitted(t *testing.T) {
	runOnEveryInterface(t, func(t *testing.T, name string) {
		var largeCount, submittedCount atomic.Int32
		answer := answerLargeKeys(testMemoryBytes/4, &largeCount)
		node := startNode(t, time.Hour, func(call txn.Call) {
			submittedCount.Add(1)
			answer(call)
		})
		blocker := node.sendWithoutReading("unary", newRead("large"))
		waitUntil(t, "the first result", func() bool { return largeCount.Load() == 1 })
		for expected, request := range map[string]*pb.CommitRequest{"NO_RESULT": newWrite("large"), "OVERLOADED": newRead("large")} {
			request.TimeoutMs = 10
			var err error
			// A call whose timeout expires before its submission is refused, and has no result to drop.
			for initialCount := submittedCount.Load(); submittedCount.Load() == initialCount; {
				err = node.commitOn(name, request)
			}
			require.EqualError(t, err, expected)
		}
		require.NoError(t, blocker.Close())
	})
}

func newLargeWrite() *pb.CommitRequest { return newPut(bytes.Repeat([]byte{1}, txn.MaxValueBytes)) }

func TestLargeRequestsWaitForMemory(t *testing.T) {
	runOnEveryInterface(t, func(t *testing.T, name string) {
		const callCount = 30
		calls := make(chan txn.Call, callCount)
		node := startNode(t, time.Hour, func(call txn.Call) {
			if call.Request.IsReadOnly() {
				apitest.CommitCall(call)
			} else {
				calls <- call
			}
		})
		node.service.SetMaxMessageWait(time.Hour) // Otherwise all uploads must end within a second.
		group, ctx := errgroup.WithContext(t.Context())
		for range callCount {
			group.Go(func() error { return node.commitOn(name, newLargeWrite()) })
		}
		waitUntil(t, "the first call", func() bool { return len(calls) > 0 })
		time.Sleep(200 * time.Millisecond)
		require.LessOrEqual(t, len(calls)*txn.MaxValueBytes, testMemoryBytes/8)
		require.NoError(t, node.commitOn(name, newRead("small")))
		for range callCount {
			select {
			case call := <-calls:
				apitest.CommitCall(call)
			case <-ctx.Done():
				require.NoError(t, context.Cause(ctx))
			}
		}
		require.NoError(t, group.Wait())
		waitUntil(t, "the release of all memory", node.service.IsMemoryFree)
	})
}

func TestRequestsBeyondTheBoundOnWaitingAreRefused(t *testing.T) {
	const callCount = 100
	calls, errs := make(chan txn.Call, callCount), make(chan error, callCount)
	node := startNode(t, time.Hour, func(call txn.Call) { calls <- call })
	request := newLargeWrite()
	for range callCount {
		go func() { errs <- node.commitOn("unary", request) }()
	}
	require.EqualError(t, <-errs, "OVERLOADED")
	for finishedCount := 1; finishedCount < callCount; {
		select {
		case call := <-calls:
			apitest.CommitCall(call)
		case err := <-errs:
			if err != nil {
				require.EqualError(t, err, "OVERLOADED")
			}
			finishedCount++
		}
	}
	waitUntil(t, "the release of all memory", node.service.IsMemoryFree)
}
