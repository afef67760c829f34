package server

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnonymousConnectionHoldsFewUnreadResponses(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.EnableHTTP2 = true
	limitRequestMemory(server.Config)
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
