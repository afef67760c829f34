package api_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/forestamp/forestamp/internal/server/api/apitest"
	"github.com/forestamp/forestamp/internal/server/listener"
	"github.com/forestamp/forestamp/internal/txn"
)

// The unanswered reads of one connection exceed the memory for large calls.
func TestOneHTTP2ConnectionLeavesMemoryForTheCallsOfAnother(t *testing.T) {
	const readCount, keyCount = 240, 500
	node := startNode(t, time.Hour, func(call txn.Call) {
		if len(call.Request.Operations) != keyCount {
			apitest.CommitCall(call)
		}
	})
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	server := httptest.NewUnstartedServer(node.service.NewHTTPHandler())
	server.Config.Protocols = protocols
	listener.LimitRequestMemory(server.Config)
	server.Start()
	defer server.Close()
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	sendRead := func(transport *http.Transport, keyCount int, timeoutMs uint32) (statusCode int) {
		body := strings.NewReader(protojson.Format(newSizedRead(keyCount, 0, timeoutMs)))
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, server.URL+"/v1/commit", body)
		request.Header.Set("Content-Type", "application/json")
		if response, err := transport.RoundTrip(request); err == nil && response.Body.Close() == nil {
			return response.StatusCode
		}
		return 0
	}
	shared := &http.Transport{Protocols: protocols}
	require.Equal(t, http.StatusOK, sendRead(shared, 1, 60_000)) // It opens the connection.
	for range readCount {
		readers.Go(func() { sendRead(shared, keyCount, 60_000) })
	}
	waitUntil(t, "a wait for memory", func() bool { return node.service.TakeMemoryShortage() > 0 })
	time.Sleep(200 * time.Millisecond) // The other reads arrive.
	require.Equal(t, http.StatusOK, sendRead(&http.Transport{Protocols: protocols}, keyCount+1, 20_000))
}
