package api_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"

	"github.com/forestamp/forestamp/internal/server/api/apitest"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

// partialUploader is a gRPC connection whose RPCs never complete their messages.
type partialUploader struct {
	endedCount atomic.Int32
	isClosed   atomic.Bool
}

// startPartialUploads sends prefix on each of callCount unary calls.
func (n *testNode) startPartialUploads(callCount int, prefix []byte) *partialUploader {
	return n.startPartialRPCs(pb.Forestamp_Commit_FullMethodName, slices.Repeat([][]byte{prefix}, callCount))
}

func (n *testNode) startPartialRPCs(method string, prefixes [][]byte) *partialUploader {
	conn, err := new(net.Dialer).DialContext(n.t.Context(), "tcp", n.address)
	require.NoError(n.t, err)
	n.t.Cleanup(func() { require.NoError(n.t, conn.Close()) })
	_, err = conn.Write([]byte(http2.ClientPreface))
	require.NoError(n.t, err)
	uploader, framer := new(partialUploader), http2.NewFramer(conn, conn)
	require.NoError(n.t, framer.WriteSettings())
	go func() {
		defer uploader.isClosed.Store(true)
		for frame, err := framer.ReadFrame(); err == nil; frame, err = framer.ReadFrame() {
			if headers, ok := frame.(*http2.HeadersFrame); ok && headers.StreamEnded() {
				uploader.endedCount.Add(1)
			}
		}
	}()
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for index := range uint32(len(prefixes)) {
		block.Reset()
		for _, field := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":path", method}, {":authority", "node"}, {"content-type", "application/grpc"}} {
			require.NoError(n.t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
		}
		require.NoError(n.t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*index + 1, BlockFragment: block.Bytes(), EndHeaders: true}))
		require.NoError(n.t, framer.WriteData(2*index+1, false, prefixes[index]))
	}
	return uploader
}

func encodeMessageHeader(byteCount uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{0}, byteCount)
}

func TestConcurrentSmallUploadsAreBounded(t *testing.T) {
	const callCount, maxAdmittedCount = 1000, 300
	node := startNode(t, time.Hour, apitest.CommitCall)
	for range 2 {
		uploader := node.startPartialUploads(callCount, encodeMessageHeader(125_000))
		waitUntil(t, "the refusals", func() bool { return uploader.endedCount.Load() >= callCount-maxAdmittedCount })
	}
	require.NoError(t, node.commitOn("unary", newPut(make([]byte, 127_000))))
}

func measureLiveHeapBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties each sync.Pool.
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestUploadsOfManyConnectionsAreBounded(t *testing.T) {
	for name, method := range map[string]string{"unary": pb.Forestamp_Commit_FullMethodName, "stream": pb.Forestamp_CommitStream_FullMethodName} {
		t.Run(name, func(t *testing.T) {
			const connectionCount, messageBytes = 400, 125_000
			node := startNode(t, time.Hour, apitest.CommitCall)
			initialBytes := measureLiveHeapBytes()
			var uploaders []*partialUploader
			for range connectionCount {
				uploaders = append(uploaders, node.startPartialRPCs(method, [][]byte{encodeMessageHeader(messageBytes)}))
			}
			waitUntil(t, "the start or end of each upload", func() bool {
				uploadCount := node.service.CountSmallBodies()
				for _, uploader := range uploaders {
					if uploader.endedCount.Load() > 0 || uploader.isClosed.Load() {
						uploadCount++
					}
				}
				return uploadCount >= connectionCount
			})
			require.Less(t, measureLiveHeapBytes()-initialBytes, connectionCount*messageBytes*3/4)
		})
	}
}

func TestSmallCallsOfABatchNeedNoMemoryForUploads(t *testing.T) {
	const callCount = 100
	node := startNode(t, time.Hour, apitest.CommitCall)
	require.True(t, node.service.FillStreamUploads())
	stream, batch := openStream(t, pb.NewForestampClient(node.channel)), new(pb.CommitStreamRequest)
	for tag := range uint64(callCount) {
		batch.Calls = append(batch.Calls, &pb.Call{Tag: tag, Request: newPut(make([]byte, 10*tag))})
	}
	batch.Calls[30].Request, batch.Calls[50].Request = newPut(make([]byte, 8000)), newPut(make([]byte, 50_000))
	for _, isPoolFull := range []bool{false, true} {
		if isPoolFull {
			node.service.DisableSmallUploads()
		}
		require.NoError(t, stream.Send(batch))
		replies := receiveReplies(t, stream, callCount)
		for tag := range uint64(callCount) {
			if isPoolFull && tag == 50 {
				require.Equal(t, pb.Error_OVERLOADED, replies[tag].GetError().GetCode())
			} else {
				require.NotNil(t, replies[tag].GetResponse(), "tag %d", tag)
			}
		}
	}
}

func TestSlowUploadIsRefusedAfterTheRevocationOfItsBuffer(t *testing.T) {
	for _, name := range []string{"unary", "stream"} {
		node := startNode(t, time.Hour, apitest.CommitCall)
		require.True(t, node.service.FillStreamUploads())
		sender, resumed, errs := *node, make(chan struct{}), make(chan error)
		sender.channel = node.dialWithOptions(grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			return &stallingConn{conn, 100 << 10, func() {}, resumed}, err
		}))
		go func() { errs <- sender.commitOn(name, newPut(make([]byte, 127_000))) }()
		waitUntil(t, "the start of the upload", func() bool { return node.service.GetSmallUploadBytes() > 0 })
		node.service.FillSmallUploads()
		close(resumed)
		require.EqualError(t, <-errs, "OVERLOADED", name)
	}
}

func TestStalledSmallUploadLosesItsConnection(t *testing.T) {
	node := startNode(t, time.Hour, apitest.CommitCall)
	withLargeUpload := node.startPartialRPCs(pb.Forestamp_Commit_FullMethodName, [][]byte{encodeMessageHeader(1 << 20), nil})
	idle, withoutHeader, withoutBody := node.startPartialUploads(0, nil), node.startPartialUploads(1, nil), node.startPartialUploads(1, encodeMessageHeader(10))
	waitUntil(t, "the end of both connections", func() bool { return withoutHeader.isClosed.Load() && withoutBody.isClosed.Load() })
	require.False(t, idle.isClosed.Load())
	require.Never(t, withLargeUpload.isClosed.Load, time.Second, 10*time.Millisecond, "the timeout of its large upload applies")
}
