package listener

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestAnonymousConnectionHoldsFewUnreadResponses(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.EnableHTTP2 = true
	LimitRequestMemory(server.Config)
	server.StartTLS()
	t.Cleanup(server.Close)
	server.Client().Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 1}
	for index := range maxAnonymousStreamCount + 1 {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
		require.NoError(t, err)
		response, err := server.Client().Do(request)
		if err == nil {
			t.Cleanup(func() { _ = response.Body.Close() }) // Its context has ended.
		}
		require.Equal(t, index < maxAnonymousStreamCount, err == nil, "request %d: %v", index, err)
	}
}

// All requests but one wait, as for memory, while their client sends as much as it may.
func TestUnreadBodiesDoNotBlockTheirHTTP2Connection(t *testing.T) {
	var waitingCount atomic.Int32
	resumed := make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/wait" {
			waitingCount.Add(1)
			<-resumed
		}
		_, _ = io.Copy(io.Discard, request.Body) // The client gets the error.
	}))
	server.EnableHTTP2 = true
	LimitRequestMemory(server.Config)
	handler := server.Config.Handler
	server.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.TLS = &tls.ConnectionState{VerifiedChains: make([][]*x509.Certificate, 1)}
		handler.ServeHTTP(writer, request)
	})
	server.StartTLS()
	t.Cleanup(server.Close)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	body := make([]byte, 1<<20)
	postBody := func(path string) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, server.URL+path, bytes.NewReader(body))
		if err != nil {
			return err
		}
		response, err := server.Client().Do(request)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	require.NoError(t, postBody("/")) // It opens the connection.
	var group errgroup.Group
	for range maxHTTP2StreamCount - 1 {
		group.Go(func() error { return postBody("/wait") })
	}
	for waitingCount.Load() < maxHTTP2StreamCount-1 && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	err := postBody("/")
	close(resumed)
	require.NoError(t, err)
	require.NoError(t, group.Wait())
}
