package listener

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/forestamp/forestamp/internal/server/api"
)

const (
	maxHeaderBytes = 8 << 10
	// maxHTTP2FrameBytes is the smallest limit that HTTP/2 allows. Each connection keeps a buffer for one frame.
	maxHTTP2FrameBytes = 16 << 10
	// maxHTTP2StreamCount bounds the concurrent requests of a connection.
	maxHTTP2StreamCount = 250
	// maxAnonymousStreamCount bounds the concurrent requests of a connection without a client certificate.
	maxAnonymousStreamCount = 4
)

type streamCountKey struct{}

// LimitRequestMemory bounds what net/http holds for a connection before a handler checks a role or reserves memory.
func LimitRequestMemory(server *http.Server) {
	server.MaxHeaderBytes, server.HTTP2 = maxHeaderBytes, &http.HTTP2Config{
		MaxReadFrameSize: maxHTTP2FrameBytes, MaxConcurrentStreams: maxHTTP2StreamCount, MaxReceiveBufferPerStream: api.HTTP2StreamWindowBytes,
		// net/http returns this window only when a handler reads. It covers those of all streams, so
		// that the bodies of requests that wait for memory cannot block the ones that hold it. net/http documents only sizes
		// below 4 MiB, but accepts this one. TestUnreadBodiesDoNotBlockTheirHTTP2Connection fails if a release does not.
		MaxReceiveBufferPerConnection: maxHTTP2StreamCount * api.HTTP2StreamWindowBytes,
	}
	getContext := server.ConnContext
	server.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		if getContext != nil {
			ctx = getContext(ctx, connection)
		}
		return context.WithValue(api.NewHTTPConnectionContext(ctx), streamCountKey{}, new(atomic.Int32))
	}
	handler := server.Handler
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.TLS == nil || request.ProtoMajor < 2 {
			handler.ServeHTTP(writer, request)
			return
		}
		// Close discards the buffered body, and cannot fail. Otherwise that stays until the response is read.
		isAnonymous := len(request.TLS.VerifiedChains) == 0
		if isAnonymous || request.Method != http.MethodPost {
			_ = request.Body.Close()
		}
		if !isAnonymous {
			handler.ServeHTTP(writer, request)
			_ = request.Body.Close()
			return
		}
		streamCount := request.Context().Value(streamCountKey{}).(*atomic.Int32)
		defer streamCount.Add(-1)
		if streamCount.Add(1) > maxAnonymousStreamCount {
			panic(http.ErrAbortHandler) // It resets the stream. A response would wait for the client's window.
		}
		handler.ServeHTTP(writer, request)
		_ = http.NewResponseController(writer).Flush() // The stream counts until its response is sent. The caller has gone if this fails.
	})
}
