package api_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

// receiveUntilReply reads stream up to the reply with tag, and returns the number of earlier replies and their size.
func receiveUntilReply(t *testing.T, stream pb.Forestamp_CommitStreamClient, tag uint64) (replyCount, byteCount int) {
	for {
		message, err := stream.Recv()
		require.NoError(t, err)
		for _, reply := range message.Replies {
			if reply.Tag == tag {
				require.Nil(t, reply.GetError())
				return replyCount, byteCount
			}
			replyCount, byteCount = replyCount+1, byteCount+proto.Size(reply)
		}
	}
}

func TestWaitingLargeRequestDoesNotDelaySmallCallsOfItsStream(t *testing.T) {
	node, answerWrites := startNodeWithPendingWrites(t, time.Second)
	defer answerWrites()
	stream := openStream(t, pb.NewForestampClient(node.channel))
	require.NoError(t, stream.Send(&pb.CommitStreamRequest{Calls: []*pb.Call{{Tag: 1, Request: newLargeWrite()}}}))
	require.NoError(t, stream.Send(&pb.CommitStreamRequest{Calls: []*pb.Call{{Tag: 2, Request: newRead("small")}}}))
	var violation error
	if replyCount, _ := receiveUntilReply(t, stream, 2); replyCount > 0 {
		violation = errors.New("a small call had no reply until the large request ahead of it ended its wait for memory")
	}
	knownbug.ExpectFailure(t, "large_message_delays_stream", violation)
}

func TestUnsentLargeResultsDoNotDelaySmallCallsOfTheirStream(t *testing.T) {
	const resultBytes = 1 << 20
	var answerCount atomic.Int32
	node := startNode(t, time.Hour, func(call txn.Call) {
		answerSizedRead(call)
		answerCount.Add(1)
	})
	stream := openStream(t, pb.NewForestampClient(node.dialWithOptions(grpc.WithStaticStreamWindowSize(1<<16))))
	for tag, byteCount := range []int{resultBytes, 0} {
		require.NoError(t, stream.Send(&pb.CommitStreamRequest{Calls: []*pb.Call{{Tag: uint64(tag), Request: newSizedRead(1, byteCount, 0)}}}))
		waitUntil(t, "the result", func() bool { return int(answerCount.Load()) > tag })
	}
	var violation error
	if _, byteCount := receiveUntilReply(t, stream, 1); byteCount >= resultBytes {
		violation = fmt.Errorf("a small reply followed %d bytes, of which at most 64 KiB were sent when it was ready", byteCount)
	}
	knownbug.ExpectFailure(t, "large_message_delays_stream", violation)
}
