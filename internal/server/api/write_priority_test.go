package api_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/api/apitest"
	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

func TestUnansweredReadsDelayNoWrite(t *testing.T) { requireWritesBesideReads(t, 100, 6) }

func TestUnansweredLargeReadsDelayNoWrite(t *testing.T) { requireWritesBesideReads(t, 5, 200) }

// No read ever ends, and those of each stream alone would fill the memory for calls.
func requireWritesBesideReads(t *testing.T, readsPerMessage, keyCount int) {
	const streamCount, messageCount = 3, 100
	node := startNode(t, time.Hour, func(call txn.Call) {
		if !call.Request.IsReadOnly() {
			apitest.CommitCall(call)
		}
	})
	reads := slices.Repeat([]*pb.Call{{Tag: 1, Request: newSizedRead(keyCount, 0, 60_000)}}, readsPerMessage)
	for range streamCount {
		stream, refusedCount := openStream(t, pb.NewForestampClient(node.dialWithOptions())), 0
		for range messageCount {
			require.NoError(t, stream.Send(&pb.CommitStreamRequest{Calls: append(slices.Clip(reads), &pb.Call{Request: newWrite("key")})}))
			for isAnswered := false; !isAnswered; {
				message, err := stream.Recv()
				require.NoError(t, err)
				for _, reply := range message.Replies {
					if reply.Tag == 0 {
						isAnswered = true
						require.True(t, reply.GetResponse().GetCommitted(), "the write has the reply %v", reply)
					} else {
						refusedCount++
						require.Equal(t, pb.Error_OVERLOADED, reply.GetError().GetCode())
					}
				}
			}
		}
		require.Positive(t, refusedCount)
	}
	for _, name := range []string{"unary", "http"} {
		require.NoError(t, node.commitOn(name, newWrite("key")), name)
	}
}
