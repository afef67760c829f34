package api_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/server/api/apitest"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

func TestUnreadLargeResultDoesNotDelaySmallResults(t *testing.T) {
	runOnEveryInterface(t, func(t *testing.T, name string) {
		var callCount, answerCount atomic.Int32
		node := startNode(t, time.Hour, func(call txn.Call) {
			byteCount := 60 << 10
			if callCount.Add(1) == 1 {
				byteCount = testMemoryBytes / 4
			}
			answerLargeKeys(byteCount, &answerCount)(call)
		})
		blocker := node.sendWithoutReading("unary", newRead("large"))
		waitUntil(t, "the first result", func() bool { return answerCount.Load() == 1 })
		require.NoError(t, node.commitOn(name, newRead("large")))
		require.NoError(t, blocker.Close())
		waitUntil(t, "the release of all memory", node.service.IsMemoryFree)
	})
}

func TestDroppedResultIsFetchedAgainAfterRefusal(t *testing.T) {
	var callCount, answerCount atomic.Int32
	node := startNode(t, time.Hour, func(call txn.Call) {
		if callCount.Add(1) == 3 {
			api.Complete(txn.Reply{Token: call.Token, Err: &txn.Error{Code: txn.CodeOverloaded}})
		} else {
			answerLargeKeys(testMemoryBytes/8+1, &answerCount)(call)
		}
	})
	blocker := node.sendWithoutReading("unary", newRead("large"))
	waitUntil(t, "the first result", func() bool { return answerCount.Load() == 1 })
	var group errgroup.Group
	request := newWrite("large")
	request.TimeoutMs = 60000
	group.Go(func() error { return node.commitOn("http", request) })
	waitUntil(t, "the dropped result", func() bool { return answerCount.Load() == 2 })
	require.NoError(t, blocker.Close())
	require.NoError(t, group.Wait())
	waitUntil(t, "the release of all memory", node.service.IsMemoryFree)
}

// startNodeWithPendingWrites returns a node whose unanswered writes leave no memory for a
// further large message, and a function that answers them. It commits later calls at once.
func startNodeWithPendingWrites(t *testing.T, maxMessageWait time.Duration) (node *testNode, answerWrites func()) {
	const writeCount = testMemoryBytes/8/txn.MaxValueBytes - 1
	var (
		callCount atomic.Int32
		group     errgroup.Group
	)
	calls := make(chan txn.Call, writeCount)
	node = startNode(t, time.Hour, func(call txn.Call) {
		if callCount.Add(1) <= writeCount {
			calls <- call
		} else {
			apitest.CommitCall(call)
		}
	})
	node.service.SetMaxMessageWait(time.Hour) // Otherwise a stall moves the uploads to the pool for slow ones.
	for range writeCount {
		group.Go(func() error { return node.commitOn("unary", newLargeWrite()) })
	}
	waitUntil(t, "the pending writes", func() bool { return callCount.Load() == writeCount })
	node.service.SetMaxMessageWait(maxMessageWait)
	return node, func() {
		for range writeCount {
			apitest.CommitCall(<-calls)
		}
		require.NoError(t, group.Wait())
	}
}

func TestWaitingLargeMessageDoesNotDelayMediumMessages(t *testing.T) {
	runOnEveryInterface(t, func(t *testing.T, name string) {
		node, answerWrites := startNodeWithPendingWrites(t, time.Hour)
		errs := make(chan error, 2)
		defer answerWrites()
		go func() { errs <- node.commitOn("unary", newLargeWrite()) }()
		waitUntil(t, "a waiting message", node.service.HasWaitingLargeMessage)
		go func() { errs <- node.commitOn(name, newPut(bytes.Repeat([]byte{1}, 150<<10))) }()
		waitUntil(t, "the reply to the medium message", func() bool { return len(errs) > 0 })
		require.NoError(t, <-errs)
	})
}

func TestWaitForMessageMemoryCountsTowardTimeout(t *testing.T) {
	runOnEveryInterface(t, func(t *testing.T, name string) {
		node, answerWrites := startNodeWithPendingWrites(t, time.Hour)
		request, errs := newLargeWrite(), make(chan error, 1)
		request.TimeoutMs = 1
		go func() { errs <- node.commitOn(name, request) }()
		waitUntil(t, "a waiting message", node.service.HasWaitingLargeMessage)
		time.Sleep(100 * time.Millisecond) // Exceeds TimeoutMs.
		require.Positive(t, node.service.TakeMemoryShortage())
		var violation error // A node refuses the message after 1 s, whatever its TimeoutMs.
		if len(errs) == 0 {
			violation = errors.New("a message that waits for memory has no reply after its timeoutMs")
		}
		answerWrites()
		require.EqualError(t, <-errs, "OVERLOADED")
		knownbug.ExpectFailure(t, "large_message_late_refusal", violation)
	})
}

func TestMessageIsRefusedAfterItsMaximumWait(t *testing.T) {
	runOnEveryInterface(t, func(t *testing.T, name string) {
		node, answerWrites := startNodeWithPendingWrites(t, 10*time.Millisecond)
		errs := make(chan error, 1)
		go func() { errs <- node.commitOn(name, newLargeWrite()) }()
		waitUntil(t, "the refusal", func() bool { return len(errs) > 0 })
		require.EqualError(t, <-errs, "OVERLOADED")
		answerWrites()
		waitUntil(t, "the release of all memory", node.service.IsMemoryFree)
	})
}

func TestStreamContinuesAfterARefusedMessage(t *testing.T) {
	incompressible := make([]byte, txn.MaxValueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(incompressible)
	for _, compressor := range []string{encoding.Identity, gzip.Name} {
		node, answerWrites := startNodeWithPendingWrites(t, 10*time.Millisecond)
		stream, err := pb.NewForestampClient(node.channel).CommitStream(t.Context(), grpc.UseCompressor(compressor))
		require.NoError(t, err)
		require.NoError(t, stream.Send(&pb.CommitStreamRequest{Calls: []*pb.Call{{Tag: 0, Request: newPut(incompressible)}, {Tag: 1 << 40, Request: newRead("a")}}}))
		require.NoError(t, stream.Send(&pb.CommitStreamRequest{Calls: []*pb.Call{{Tag: 2, Request: newLargeWrite()}}, Ping: true}))
		require.NoError(t, stream.Send(&pb.CommitStreamRequest{Calls: []*pb.Call{{Tag: 3, Request: newRead("a")}}}))
		errorCodes, hasPong := map[uint64]pb.Error_Code{}, false
		for len(errorCodes) < 4 {
			message, err := stream.Recv()
			require.NoError(t, err)
			hasPong = hasPong || message.Pong
			for _, reply := range message.Replies {
				errorCodes[reply.Tag] = reply.GetError().GetCode()
			}
		}
		require.Equal(t, map[uint64]pb.Error_Code{0: pb.Error_OVERLOADED, 1 << 40: pb.Error_OVERLOADED, 2: pb.Error_OVERLOADED, 3: pb.Error_CODE_UNSPECIFIED}, errorCodes)
		require.True(t, hasPong)
		answerWrites()
		waitUntil(t, "the release of all memory", node.service.IsMemoryFree)
	}
}

func TestMethodsThatCommitNothingRefuseLargeMessages(t *testing.T) {
	request := new(pb.GetNodeRequest)
	request.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 1, protowire.BytesType), make([]byte, 128<<10)))
	_, err := pb.NewForestampClient(startNode(t, time.Hour, apitest.CommitCall).channel).GetNode(t.Context(), request)
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
}
