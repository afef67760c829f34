package api_test

import (
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/server/api/apicodec"
	"github.com/forestamp/forestamp/internal/server/api/apitest"
	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

const testID = "015d3ef7-9800-7abc-8123-456789abcdef"

func newRead(key string) *pb.CommitRequest {
	return &pb.CommitRequest{Operations: []*pb.Operation{{Kind: &pb.Operation_Get_{Get: &pb.Operation_Get{Key: key}}}}}
}

func newWrite(key string) *pb.CommitRequest {
	return &pb.CommitRequest{Operations: []*pb.Operation{{Kind: &pb.Operation_Delete_{Delete: &pb.Operation_Delete{Key: key}}}}}
}

func dialServer(t *testing.T, server *apitest.Server, transport credentials.TransportCredentials) *grpc.ClientConn {
	channel, err := grpc.NewClient(server.Address, grpc.WithTransportCredentials(transport), grpc.WithStaticStreamWindowSize(1<<16))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, channel.Close()) })
	return channel
}

func startClient(t *testing.T, backend *apitest.Backend) (pb.ForestampClient, *apitest.Server) {
	server := apitest.StartServer(t, apitest.Listen(t), backend)
	return pb.NewForestampClient(dialServer(t, server, insecure.NewCredentials())), server
}

func openStream(t *testing.T, client pb.ForestampClient) pb.Forestamp_CommitStreamClient {
	stream, err := client.CommitStream(t.Context())
	require.NoError(t, err)
	first, err := stream.Recv()
	require.NoError(t, err)
	require.NotNil(t, first.Node)
	require.Equal(t, apitest.ClusterTime.Microseconds(), first.ClusterTimeUs)
	return stream
}

func receiveReplies(t *testing.T, stream pb.Forestamp_CommitStreamClient, count int) map[uint64]*pb.Reply {
	replies := map[uint64]*pb.Reply{}
	for len(replies) < count {
		message, err := stream.Recv()
		require.NoError(t, err)
		for _, reply := range message.Replies {
			require.Nil(t, replies[reply.Tag], "second reply for tag %d", reply.Tag)
			replies[reply.Tag] = reply
		}
	}
	return replies
}

func TestUnaryRequestIDs(t *testing.T) {
	client, _ := startClient(t, &apitest.Backend{Handle: apitest.CommitCall})

	response, err := client.Commit(t.Context(), newWrite("a"))
	require.NoError(t, err)
	generatedID, err := apicodec.ParseRequestID(response.RequestId)
	require.NoError(t, err)
	require.Equal(t, apitest.ClusterTime, generatedID.GetCreationTime())

	write := newWrite("a")
	write.RequestId = testID
	response, err = client.Commit(t.Context(), write)
	require.NoError(t, err)
	require.Equal(t, testID, response.RequestId)
}

func TestUnaryErrorsStateTheOutcome(t *testing.T) {
	for _, test := range []struct {
		code            txn.ErrorCode
		expectedStatus  codes.Code
		expectedOutcome pb.Error_Outcome
	}{
		{txn.CodeOverloaded, codes.ResourceExhausted, pb.Error_NOT_COMMITTED},
		{txn.CodeUnavailable, codes.Unavailable, pb.Error_NOT_COMMITTED},
		{txn.CodeIDReused, codes.AlreadyExists, pb.Error_NOT_COMMITTED},
		{txn.CodeUnknown, codes.DeadlineExceeded, pb.Error_UNKNOWN},
		{txn.CodeExpired, codes.FailedPrecondition, pb.Error_UNKNOWN},
	} {
		client, _ := startClient(t, &apitest.Backend{Handle: func(call txn.Call) {
			api.Complete(txn.Reply{Token: call.Token, Err: &txn.Error{Code: test.code, RetryAfter: 1200 * time.Microsecond}})
		}})
		_, err := client.Commit(t.Context(), newWrite("a"))
		require.Equal(t, test.expectedStatus, status.Code(err))
		detail := status.Convert(err).Details()[0].(*pb.Error)
		require.Equal(t, test.expectedOutcome, detail.Outcome)
		require.EqualValues(t, 2, detail.RetryAfterMs)
		require.NotEmpty(t, detail.RequestId, "the caller needs the generated ID to retry")
	}
}

func TestReflectionDescribesTheService(t *testing.T) {
	server := apitest.StartServer(t, apitest.Listen(t), new(apitest.Backend))
	stream, err := reflectionpb.NewServerReflectionClient(dialServer(t, server, insecure.NewCredentials())).ServerReflectionInfo(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(&reflectionpb.ServerReflectionRequest{
		MessageRequest: &reflectionpb.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "forestamp.v1.Forestamp"},
	}))
	response, err := stream.Recv()
	require.NoError(t, err)
	require.NotEmpty(t, response.GetFileDescriptorResponse().GetFileDescriptorProto())
}

func TestStreamAnswersEachCallOfABatch(t *testing.T) {
	backend := &apitest.Backend{Handle: apitest.CommitCall}
	client, _ := startClient(t, backend)
	stream := openStream(t, client)
	batch := &pb.CommitStreamRequest{Calls: []*pb.Call{{Tag: 1, Request: newRead("a")}, {Tag: 2, Request: newRead("")}, {Tag: 3}}}

	require.NoError(t, stream.Send(batch))
	replies := receiveReplies(t, stream, 3)
	require.Equal(t, "a", replies[1].GetResponse().Results[0].GetValue())
	require.Equal(t, "operation 0: key is empty", replies[2].GetError().Message)
	require.Equal(t, pb.Error_INVALID, replies[3].GetError().Code)

	backend.Refusal.Store(&txn.Error{Code: txn.CodeOverloaded})
	require.NoError(t, stream.Send(batch))
	require.NoError(t, stream.CloseSend())
	require.Equal(t, pb.Error_OVERLOADED, receiveReplies(t, stream, 3)[1].GetError().Code)
	_, err := stream.Recv()
	require.ErrorIs(t, err, io.EOF)
}

func TestSheddingEndsWithTheOverloadAndExemptsHedges(t *testing.T) {
	backend := &apitest.Backend{Handle: apitest.CommitCall}
	client, _ := startClient(t, backend)
	stream := openStream(t, client)
	batch := &pb.CommitStreamRequest{Calls: []*pb.Call{{Request: newRead("a")}, {Tag: 1, Hedge: true, Request: newRead("a")}}}
	backend.Refusal.Store(&txn.Error{Code: txn.CodeOverloaded})
	require.NoError(t, stream.Send(batch))
	receiveReplies(t, stream, 2)

	backend.Refusal.Store(nil)
	for isShedding := true; isShedding; {
		require.NoError(t, stream.Send(batch))
		replies := receiveReplies(t, stream, 2)
		require.True(t, replies[1].GetResponse().GetCommitted())
		isShedding = replies[0].GetError() != nil
	}
}

func TestStreamSendsHeartbeatsOnlyWhileCallsAreOutstanding(t *testing.T) {
	calls := make(chan txn.Call, 1)
	client, _ := startClient(t, &apitest.Backend{Handle: func(call txn.Call) { calls <- call }})
	stream := openStream(t, client)
	require.NoError(t, stream.Send(&pb.CommitStreamRequest{Calls: []*pb.Call{{Request: newRead("a")}}}))
	for range 5 {
		heartbeat, err := stream.Recv()
		require.NoError(t, err)
		require.Empty(t, heartbeat.Replies)
	}
	apitest.CommitCall(<-calls)
	receiveReplies(t, stream, 1)

	time.Sleep(10 * apicodec.HeartbeatInterval)
	require.NoError(t, stream.Send(&pb.CommitStreamRequest{Ping: true}))
	message, err := stream.Recv()
	require.NoError(t, err)
	require.True(t, message.Pong, "an idle stream sent a message before the pong")
}

func TestCloseEndsAStreamAfterItsReplies(t *testing.T) {
	calls := make(chan txn.Call, 1)
	client, server := startClient(t, &apitest.Backend{Handle: func(call txn.Call) { calls <- call }})
	stream := openStream(t, client)
	require.NoError(t, stream.Send(&pb.CommitStreamRequest{Calls: []*pb.Call{{Tag: 1, Request: newWrite("a")}}}))
	outstanding := <-calls

	server.Service.Close()
	require.NoError(t, stream.Send(&pb.CommitStreamRequest{Calls: []*pb.Call{{Tag: 2, Request: newWrite("a")}}}))
	require.Equal(t, pb.Error_UNAVAILABLE, receiveReplies(t, stream, 1)[2].GetError().Code)
	apitest.CommitCall(outstanding)
	require.True(t, receiveReplies(t, stream, 1)[1].GetResponse().GetCommitted())
	server.GracefulStop()
}

func TestStreamStopsReadingFromAClientThatDoesNotRead(t *testing.T) {
	const batchCount, batchSize = 150, 1000
	var submittedCount atomic.Int64
	client, _ := startClient(t, &apitest.Backend{Handle: func(call txn.Call) {
		submittedCount.Add(1)
		apitest.CommitCall(call)
	}})
	stream := openStream(t, client)
	go func() {
		for batchIndex := range uint64(batchCount) {
			batch := new(pb.CommitStreamRequest)
			for i := range uint64(batchSize) {
				batch.Calls = append(batch.Calls, &pb.Call{Tag: batchIndex*batchSize + i, Request: newRead("a")})
			}
			if stream.Send(batch) != nil {
				return
			}
		}
	}()
	for previousCount := int64(0); previousCount < api.MaxStreamCallCount || previousCount != submittedCount.Load(); time.Sleep(100 * time.Millisecond) {
		previousCount = submittedCount.Load()
	}
	const bufferedCount = 10000 // An upper bound on the replies that gRPC holds.
	require.Less(t, submittedCount.Load(), int64(api.MaxStreamCallCount+api.MaxSubmitCount+bufferedCount))
	receiveReplies(t, stream, batchCount*batchSize)
}

func TestStreamDropsResultsBeyondItsMemoryBound(t *testing.T) {
	const callCount = api.MaxStreamResultBytes/txn.MaxValueBytes + 20
	calls := make(chan txn.Call, callCount)
	client, _ := startClient(t, &apitest.Backend{Handle: func(call txn.Call) { calls <- call }})
	stream := openStream(t, client)
	batch := new(pb.CommitStreamRequest)
	for tag := range uint64(callCount) {
		batch.Calls = append(batch.Calls, &pb.Call{Tag: tag, Request: newRead("a")})
	}
	require.NoError(t, stream.Send(batch))
	result := &txn.Result{Operations: []txn.OperationResult{{Found: true, Value: make([]byte, txn.MaxValueBytes)}}}
	for range callCount {
		api.Complete(txn.Reply{Token: (<-calls).Token, Result: result})
	}
	droppedCount := 0
	for _, reply := range receiveReplies(t, stream, callCount) {
		if failure := reply.GetError(); failure != nil {
			require.Equal(t, pb.Error_UNKNOWN, failure.Outcome)
			droppedCount++
		}
	}
	require.InDelta(t, 18, droppedCount, 2)
}
