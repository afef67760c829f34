package api_test

import (
	"io"
	"strings"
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

	"github.com/forestamp/forestamp/internal/format/apicodec"
	"github.com/forestamp/forestamp/internal/server/api"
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
	server.Service.SetTransferTimeout(time.Hour)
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

func TestStreamAcknowledgesStampsAndIsOtherwiseSilent(t *testing.T) {
	calls := make(chan txn.Call, 4)
	backend := &apitest.Backend{Handle: func(call txn.Call) { calls <- call }}
	client, _ := startClient(t, backend)
	stream := openStream(t, client)
	batch := new(pb.CommitStreamRequest)
	for _, tag := range []uint64{7, 8, 9, 20} {
		batch.Calls = append(batch.Calls, &pb.Call{Tag: tag, Request: newRead("a")})
	}
	require.NoError(t, stream.Send(batch))
	var stamps []txn.Stamp
	for _, dueIn := range []time.Duration{time.Hour, time.Hour, 0, 0} {
		stamps = append(stamps, txn.Stamp{Token: (<-calls).Token, ResultDueIn: dueIn})
	}
	time.Sleep(30 * time.Millisecond)
	require.NoError(t, stream.Send(&pb.CommitStreamRequest{Ping: true}))
	message, err := stream.Recv()
	require.NoError(t, err)
	require.True(t, message.Pong, "a stream whose calls wait sent a message before the pong")
	require.False(t, message.Lagging)

	backend.Lagging.Store(true)
	api.Acknowledge(stamps)
	message, err = stream.Recv()
	require.NoError(t, err)
	require.True(t, message.Lagging)
	node, err := client.GetNode(t.Context(), new(pb.GetNodeRequest))
	require.NoError(t, err)
	require.True(t, node.Lagging)
	var ranges [][3]uint64
	for _, acknowledgement := range message.Acknowledgements {
		dueIn := (time.Duration(acknowledgement.ResultDueInUs) * time.Microsecond).Round(time.Hour)
		ranges = append(ranges, [3]uint64{acknowledgement.FirstTag, acknowledgement.CallCount, uint64(dueIn.Hours())})
	}
	require.Equal(t, [][3]uint64{{7, 2, 1}, {9, 1, 0}, {20, 1, 0}}, ranges)

	// The stream has other calls outstanding, so only its timer can send the second reply.
	for _, stamp := range stamps[:2] {
		api.Complete(txn.Reply{Token: stamp.Token, Result: new(txn.Result)})
		receiveReplies(t, stream, 1)
	}
}

func TestTenThousandStreamsHaveACallOutstanding(t *testing.T) {
	const connectionCount, streamCount = 10, 10000
	calls := make(chan txn.Call, streamCount)
	_, server := startClient(t, &apitest.Backend{Handle: func(call txn.Call) { calls <- call }})
	var streams []pb.Forestamp_CommitStreamClient
	for range connectionCount {
		client := pb.NewForestampClient(dialServer(t, server, insecure.NewCredentials()))
		for range streamCount / connectionCount {
			stream, err := client.CommitStream(t.Context())
			require.NoError(t, err)
			require.NoError(t, stream.Send(&pb.CommitStreamRequest{Calls: []*pb.Call{{Request: newWrite("a")}}}))
			streams = append(streams, stream)
		}
	}
	outstanding := make([]txn.Call, streamCount)
	for i := range outstanding {
		outstanding[i] = <-calls
	}
	for _, call := range outstanding {
		apitest.CommitCall(call)
	}
	for _, stream := range streams {
		_, err := stream.Recv()
		require.NoError(t, err)
		message, err := stream.Recv()
		require.NoError(t, err)
		require.Len(t, message.Replies, 1, "the stream had a message while its call waited")
	}
}

// TestLargestWriteResponseReachesADefaultClient also has small replies pending,
// which must not share its message.
func TestLargestWriteResponseReachesADefaultClient(t *testing.T) {
	client, _ := startClient(t, &apitest.Backend{Handle: func(call txn.Call) {
		apitest.AcknowledgeCall(call, time.Second)
		result := &txn.Result{Operations: []txn.OperationResult{{Found: true, Value: make([]byte, 100)}}}
		if !call.Request.IsReadOnly() {
			result.Operations[0].Value = make([]byte, call.Request.GetOutputBudget()-txn.GetValueCost(0))
		}
		api.Complete(txn.Reply{Token: call.Token, Result: result})
	}})
	_, err := client.Commit(t.Context(), newWrite("a"))
	require.NoError(t, err)
	stream, batch := openStream(t, client), new(pb.CommitStreamRequest)
	for tag := range uint64(200) {
		batch.Calls = append(batch.Calls, &pb.Call{Tag: tag, Request: newRead("a")})
	}
	batch.Calls[50].Request, batch.Calls[150].Request = newWrite("a"), newWrite("a")
	require.NoError(t, stream.Send(batch))
	receiveReplies(t, stream, len(batch.Calls))
}

func TestOversizedMessageIsRefused(t *testing.T) {
	client, _ := startClient(t, new(apitest.Backend))
	_, err := client.Commit(t.Context(), newRead(strings.Repeat("k", 8<<20)))
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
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
	for previousCount := int64(0); previousCount == 0 || previousCount != submittedCount.Load(); time.Sleep(100 * time.Millisecond) {
		previousCount = submittedCount.Load()
	}
	require.Less(t, submittedCount.Load(), int64(batchCount*batchSize/5))
	receiveReplies(t, stream, batchCount*batchSize)
}
