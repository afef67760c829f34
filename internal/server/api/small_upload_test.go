package api_test

import (
	"bytes"
	"encoding/binary"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/forestamp/forestamp/internal/server/api/apitest"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

// partialUploader is a gRPC connection whose unary calls never complete their messages.
type partialUploader struct {
	endedCount atomic.Int32
	isClosed   atomic.Bool
}

// startPartialUploads sends prefix on each of callCount calls.
func (n *testNode) startPartialUploads(callCount int, prefix []byte) *partialUploader {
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
	for index := range uint32(callCount) {
		block.Reset()
		for _, field := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":path", pb.Forestamp_Commit_FullMethodName}, {":authority", "node"}, {"content-type", "application/grpc"}} {
			require.NoError(n.t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
		}
		require.NoError(n.t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*index + 1, BlockFragment: block.Bytes(), EndHeaders: true}))
		require.NoError(n.t, framer.WriteData(2*index+1, false, prefix))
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

func TestStalledSmallUploadLosesItsConnection(t *testing.T) {
	node := startNode(t, time.Hour, apitest.CommitCall)
	idle, withoutHeader, withoutBody := node.startPartialUploads(0, nil), node.startPartialUploads(1, nil), node.startPartialUploads(1, encodeMessageHeader(10))
	waitUntil(t, "the end of both connections", func() bool { return withoutHeader.isClosed.Load() && withoutBody.isClosed.Load() })
	require.False(t, idle.isClosed.Load())
}
