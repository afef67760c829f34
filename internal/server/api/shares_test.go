package api_test

import (
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/server/api/apitest"
	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

// newSizedRead returns a read of keyCount keys, for which answerSizedRead returns resultBytes.
func newSizedRead(keyCount, resultBytes int, timeoutMs uint32) *pb.CommitRequest {
	request := newRead(strconv.Itoa(resultBytes))
	for range keyCount - 1 {
		request.Operations = append(request.Operations, newRead("k").Operations...)
	}
	request.TimeoutMs = timeoutMs
	return request
}

func answerSizedRead(call txn.Call) {
	resultBytes, _ := strconv.Atoi(call.Request.Operations[0].Key) // newSizedRead has formatted it.
	api.Complete(txn.Reply{Token: call.Token, Result: &txn.Result{Operations: []txn.OperationResult{{Found: true, Value: make([]byte, resultBytes)}}}})
}

func TestPausedClientsLeaveMemoryForOthers(t *testing.T) {
	for name, test := range map[string]struct{ clientCount, callCount, keyCount, otherKeyCount, resultBytes int }{
		"small calls":   {1, 10_000, 6, 6, 500},
		"large calls":   {1, 100, 1000, 1000, 500},
		"small results": {1, 300, 1, 1, 60 << 10},
		"large results": {1, 20, 1, 1, 1 << 20},
		"many clients":  {8, 100, 1000, 6, 500},
	} {
		t.Run(name, func(t *testing.T) {
			var isAnswering atomic.Bool
			inFlight := make(chan txn.Call, test.clientCount*test.callCount)
			node := startNode(t, time.Hour, func(call txn.Call) {
				if isAnswering.Load() || call.Request.Operations[0].Key == strconv.Itoa(1<<17) {
					answerSizedRead(call)
				} else {
					inFlight <- call
				}
			})
			var streams []pb.Forestamp_CommitStreamClient
			for range test.clientCount {
				stream := openStream(t, pb.NewForestampClient(node.dialWithOptions(grpc.WithStaticStreamWindowSize(1<<16))))
				// This reply exceeds the window, so all later ones stay in the node.
				require.NoError(t, stream.Send(&pb.CommitStreamRequest{Calls: []*pb.Call{{Request: newSizedRead(1, 1<<17, 0)}}}))
				streams = append(streams, stream)
			}
			for _, stream := range streams {
				go func() {
					message := &pb.CommitStreamRequest{Calls: []*pb.Call{{Request: newSizedRead(test.keyCount, test.resultBytes, 60_000)}}}
					for range test.callCount {
						_ = stream.Send(message) // It may block until the end of the test.
					}
				}()
			}
			waitUntil(t, "the calls in flight", func() bool { return len(inFlight) == cap(inFlight) || node.service.TakeMemoryShortage() > 0 })
			time.Sleep(100 * time.Millisecond) // The other clients reach their limits.
			for isAnswering.Store(true); len(inFlight) > 0; {
				answerSizedRead(<-inFlight)
			}
			waitUntil(t, "a call that waits for memory", func() bool { return node.service.TakeMemoryShortage() > 0 })
			for _, name := range []string{"unary", "stream", "http"} {
				require.NoError(t, node.commitOn(name, newSizedRead(test.otherKeyCount, test.resultBytes, 5000)), name)
			}
		})
	}
}

// The message has two batches. The first waits for memory for longer than the timeout of the second.
func TestTimeoutIncludesTheWaitOfEarlierCallsOfTheMessage(t *testing.T) {
	calls := make(chan txn.Call, 1024)
	server := apitest.StartServerWithMemory(t, apitest.Listen(t), &apitest.Backend{Handle: func(call txn.Call) { calls <- call }}, 128<<10)
	stream := openStream(t, pb.NewForestampClient(dialServer(t, server, insecure.NewCredentials())))
	require.NoError(t, stream.Send(&pb.CommitStreamRequest{Calls: []*pb.Call{{Request: newRead("a")}}}))
	first, message := <-calls, new(pb.CommitStreamRequest)
	for range 256 {
		message.Calls = append(message.Calls, &pb.Call{Request: newSizedRead(1, 0, 60_000)})
	}
	message.Calls = append(message.Calls, &pb.Call{Tag: 1, Request: newSizedRead(1, 0, 500)})
	require.NoError(t, stream.Send(message))
	waitUntil(t, "a waiting batch", func() bool { return server.Service.TakeMemoryShortage() > 0 })
	time.Sleep(500 * time.Millisecond)
	apitest.CommitCall(first)
	go func() {
		for {
			select {
			case call := <-calls:
				apitest.CommitCall(call)
			case <-t.Context().Done():
				return
			}
		}
	}()
	for {
		response, err := stream.Recv()
		require.NoError(t, err)
		if index := slices.IndexFunc(response.Replies, func(reply *pb.Reply) bool { return reply.Tag == 1 }); index >= 0 {
			require.Equal(t, pb.Error_OVERLOADED, response.Replies[index].GetError().GetCode())
			return
		}
	}
}
