package api_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/forestamp/forestamp/internal/server/api/apitest"
	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

// stallingConn stops sending after remainingBytes, until resumed is closed.
type stallingConn struct {
	net.Conn
	remainingBytes int
	onStall        func()
	resumed        <-chan struct{}
}

func (c *stallingConn) Write(data []byte) (int, error) {
	if c.remainingBytes -= len(data); c.remainingBytes < 0 {
		c.onStall()
		<-c.resumed
	}
	return c.Conn.Write(data)
}

// startStalledUploads sends uploadCount large writes, each on its own connection. It returns
// when each has stalled or ended, with a function that resumes them and returns their errors.
func (n *testNode) startStalledUploads(name string, uploadCount int) (finishUploads func() []error) {
	var (
		uploads      sync.WaitGroup
		stalledCount atomic.Int32
	)
	errs, resumed := make([]error, uploadCount), make(chan struct{})
	for index := range uploadCount {
		onStall := sync.OnceFunc(func() { stalledCount.Add(1) })
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			return &stallingConn{conn, 100 << 10, onStall, resumed}, err
		}
		sender := *n
		sender.channel = n.dialWithOptions(grpc.WithContextDialer(dial))
		sender.httpClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return dial(ctx, address)
		}}}
		uploads.Go(func() {
			defer onStall()
			errs[index] = sender.commitOn(name, newLargeWrite())
		})
	}
	resume := sync.OnceFunc(func() { close(resumed) })
	n.t.Cleanup(resume)
	waitUntil(n.t, "the stalled uploads", func() bool { return int(stalledCount.Load()) == uploadCount })
	waitUntil(n.t, "a waiting upload", func() bool { return n.service.TakeMemoryShortage() > 0 })
	return func() []error {
		resume()
		uploads.Wait()
		return errs
	}
}

func TestSlowUploadsLeaveTheirMemoryToOthers(t *testing.T) {
	runOnEveryInterface(t, func(t *testing.T, name string) {
		node := startNode(t, time.Hour, apitest.CommitCall)
		node.service.SetMaxMessageWait(time.Second)
		finishUploads := node.startStalledUploads(name, 12)
		waitUntil(t, "a commit beside the slow uploads", func() bool { return node.commitOn("unary", newLargeWrite()) == nil })
		require.Contains(t, finishUploads(), nil, "an upload that has room must finish")
		waitUntil(t, "the release of all memory", node.service.IsMemoryFree)
	})
}

// postChunked sends body without a Content-Length, and returns the status code.
func (n *testNode) postChunked(body io.Reader) int {
	response, err := n.httpClient.Post(n.http.URL+"/v1/commit", "application/json", io.MultiReader(body))
	require.NoError(n.t, err)
	require.NoError(n.t, response.Body.Close())
	return response.StatusCode
}

func TestMediumMessageOfUnknownSizeDoesNotWaitForLargeMessages(t *testing.T) {
	value := make([]byte, 150<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	node, answerWrites := startNodeWithPendingWrites(t, time.Second)
	assert.Equal(t, http.StatusOK, node.postChunked(strings.NewReader(protojson.Format(newPut(value)))))
	node.channel = node.dialWithOptions(grpc.WithDefaultCallOptions(grpc.UseCompressor(gzip.Name)))
	assert.NoError(t, node.commitOn("unary", newPut(value)))
	answerWrites()
	waitUntil(t, "the release of all memory", node.service.IsMemoryFree)
}

func TestChunkedBodyOfAnySizeUpToTheLimitIsAccepted(t *testing.T) {
	node := startNode(t, time.Hour, apitest.CommitCall)
	for _, boundary := range []int{16 << 10, 256 << 10, 2 << 20, 8 << 20} {
		for byteCount := boundary - 1; byteCount <= boundary+1; byteCount++ {
			expected := http.StatusOK
			if byteCount > 8<<20 {
				expected = http.StatusBadRequest
			}
			require.Equal(t, expected, node.postChunked(strings.NewReader(strings.Repeat(" ", byteCount-len(readJSON))+readJSON)), byteCount)
		}
	}
	waitUntil(t, "the release of all memory", node.service.IsMemoryFree)
}

func TestBodyThatTimesOutIsRetryable(t *testing.T) {
	node := startNode(t, 10*time.Millisecond, apitest.CommitCall)
	conn, err := net.Dial("tcp", node.http.Listener.Addr().String())
	require.NoError(t, err)
	defer func() { require.NoError(t, conn.Close()) }()
	_, err = fmt.Fprintf(conn, "POST /v1/commit HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: 30000\r\n\r\n%20000s", "")
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
}

func TestBulkStreamGetsKeepalivesWhileItsMessageWaitsForMemory(t *testing.T) {
	node := startNode(t, time.Hour, apitest.CommitCall)
	releaseMemory, ok := node.service.FillBulkMessages()
	require.True(t, ok)
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), txn.PriorityHeader, txn.BulkPriority), 20*time.Second)
	defer cancel()
	stream, err := pb.NewForestampClient(node.channel).CommitStream(ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(&pb.CommitStreamRequest{Calls: []*pb.Call{{Tag: 1, Request: newLargeWrite()}}}))
	for range 3 { // The first message names the node.
		message, err := stream.Recv()
		require.NoError(t, err)
		require.Empty(t, message.Replies)
	}
	releaseMemory()
	require.Nil(t, receiveReplies(t, stream, 1)[1].GetError())
}
