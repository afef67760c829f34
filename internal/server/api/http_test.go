package api_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/api/apitest"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	writeJSON = `{"request_id": "` + testID + `", "operations": [{"put": {"key": "a", "value": "1"}}]}`
	readJSON  = `{"operations": [{"get": {"key": "a"}}]}`
)

// postCommit sends body as JSON, with headers given as names and values.
func postCommit(t *testing.T, client *http.Client, url, body string, headers ...string) (*http.Response, string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url+"/v1/commit", strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	request.Host = request.Header.Get("Host")
	response, err := client.Do(request)
	require.NoError(t, err)
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response, string(text)
}

func startHTTPServer(t *testing.T, backend *apitest.Backend) *httptest.Server {
	server := httptest.NewServer(apitest.StartServer(t, apitest.Listen(t), backend).Service.NewHTTPHandler())
	t.Cleanup(server.Close)
	return server
}

func TestHTTPCommit(t *testing.T) {
	backend := &apitest.Backend{Handle: apitest.CommitCall}
	server := startHTTPServer(t, backend)
	response, body := postCommit(t, server.Client(), server.URL, writeJSON, "Host", "localhost:1")
	require.Equal(t, http.StatusOK, response.StatusCode)
	require.JSONEq(t, `{"requestId": "`+testID+`", "committed": true, "versions": [{"key": "a", "before": "1", "after": "2"}],
		"results": [{}], "trace": {"attemptCount": 1}}`, body)

	backend.Refusal.Store(&txn.Error{Code: txn.CodeOverloaded, Message: "busy", RetryAfter: 30 * time.Millisecond})
	response, body = postCommit(t, server.Client(), server.URL, writeJSON)
	require.Equal(t, http.StatusTooManyRequests, response.StatusCode)
	require.Equal(t, "1", response.Header.Get("Retry-After"))
	require.JSONEq(t, `{"code": "OVERLOADED", "outcome": "NOT_COMMITTED", "message": "busy", "retryAfterMs": 30, "requestId": "`+testID+`"}`, body)
}

// A protobuf encoder omits a delta of 0, and other encoders write null for an unused field.
func TestHTTPAcceptsDefaultValuesAndNullInOptionalFields(t *testing.T) {
	server := startHTTPServer(t, &apitest.Backend{Handle: apitest.CommitCall})
	response, body := postCommit(t, server.Client(), server.URL, `{"requestId": null, "conditions": null, "timeoutMs": null, "operations": [
		{"scan": {"prefix": "{b}", "startAfter": null, "limit": null}}, {"add": {"key": "null", "delta": "0"}, "put": null}, {"add": {"key": "a", "delta": 0}},
		{"put": {"key": "a", "value": "", "valueBytes": null}}, {"put": {"key": "a", "valueBytes": ""}, "add": null}]}`)
	require.Equal(t, http.StatusOK, response.StatusCode, body)
}

func TestHTTPRefusalsNeverReachTheBackend(t *testing.T) {
	server := startHTTPServer(t, &apitest.Backend{Handle: func(call txn.Call) {
		t.Error("the backend received a call")
		apitest.CommitCall(call)
	}})
	for _, test := range []struct {
		name, body      string
		headers         []string
		expectedStatus  int
		expectedMessage string
	}{
		{"misspelled field", `{"condition": []}`, nil, http.StatusBadRequest, "unknown field"},
		{"null delta", `{"operations": [{"add": {"key": "a", "delta": -1}}, {"add": {"key": "b", "d\u0065lta" : null}}]}`, nil, http.StatusBadRequest, "operation 1: delta is null"},
		{"absent delta", `{"operations": [{"add": {"key": "a", "delta": -1}}, {"add": {"key": "b"}}]}`, nil, http.StatusBadRequest, "operation 1: delta is absent"},
		{"other cluster", writeJSON, []string{"Forestamp-Cluster-Id", "other"}, http.StatusServiceUnavailable, "the node is not in cluster"},
		{"null value", `{"operations": [{"put": {"key": "a", "value": null}}]}`, nil, http.StatusBadRequest, "operation 0: put has neither"},
		{"absent value", `{"operations": [{"put": {"key": "a"}}]}`, nil, http.StatusBadRequest, "operation 0: put has neither"},
		{"null bound", `{"conditions": [{"key": "a", "atLeast": null}]}`, nil, http.StatusBadRequest, "condition 0: expected one of"},
		{"null target", `{"operations": [{"move": {"key": "a", "target": null}}]}`, nil, http.StatusBadRequest, "key is empty"},
		{"long key", `{"operations": [{"get": {"key": "` + strings.Repeat("k", 5000) + `"}}]}`, nil, http.StatusBadRequest, "the limit is 4096"},
		{"many operations", `{"operations": [` + strings.Repeat("{},", 1<<20) + `{}]}`, nil, http.StatusBadRequest, "more than 1024"},
		{"braces in a key", `{"operations": [{"get": {"key": "` + strings.Repeat(`\"{`, 5000) + `"}}]}`, nil, http.StatusBadRequest, "the limit is 4096"},
		{"long body", strings.Repeat(" ", 8<<20+1), nil, http.StatusBadRequest, "body exceeds the limit"},
		{"form content type", writeJSON, []string{"Content-Type", "text/plain"}, http.StatusBadRequest, "expected application/json"},
		{"cross-site fetch", writeJSON, []string{"Sec-Fetch-Site", "cross-site"}, http.StatusForbidden, "cross-origin"},
		{"other origin", writeJSON, []string{"Origin", "http://example.test"}, http.StatusForbidden, "cross-origin"},
		{"DNS rebinding", writeJSON, []string{"Host", "example.test:7400", "Sec-Fetch-Site", "same-origin"}, http.StatusForbidden, "header Host"},
	} {
		t.Run(test.name, func(t *testing.T) {
			response, body := postCommit(t, server.Client(), server.URL, test.body, test.headers...)
			require.Equal(t, test.expectedStatus, response.StatusCode)
			require.Contains(t, body, test.expectedMessage)
			require.Contains(t, body, "NOT_COMMITTED")
		})
	}
}
