package compatibility

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
)

// Earlier releases decoded each incomplete operation as the complete one.
func TestRequestWithAMissingOperandIsValidOnlyAsARetry(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 1, GroupCount: 2})
	postCommit := func(id uuid.UUID, operation string) (statusCode int, body string) {
		cluster.WaitUntil("a final answer", func() bool {
			response, err := http.Post("http://"+cluster.GetConfig().Nodes[0].HTTPAddress+"/v1/commit", "application/json",
				strings.NewReader(fmt.Sprintf(`{"requestId": "%v", "operations": [{"add": {"key": "count", "delta": 1}}, %s]}`, id, operation)))
			require.NoError(t, err)
			data, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			statusCode, body = response.StatusCode, string(data)
			return statusCode < http.StatusTooManyRequests
		})
		return statusCode, body
	}
	for _, test := range []struct{ complete, incomplete, expectedMessage string }{
		{`{"put": {"key": "a", "value": ""}}`, `{"put": {"key": "a"}}`, "operation 1: put has neither"},
		{`{"add": {"key": "b", "delta": 0}}`, `{"add": {"key": "b", "delta": null}}`, "operation 1: delta is null"},
	} {
		statusCode, body := postCommit(uuid.Must(uuid.NewV7()), test.incomplete)
		require.Equal(t, http.StatusBadRequest, statusCode, body)
		require.Contains(t, body, test.expectedMessage)
		require.Contains(t, body, "NOT_COMMITTED")

		id := uuid.Must(uuid.NewV7())
		for _, operation := range []string{test.complete, test.incomplete} {
			statusCode, body = postCommit(id, operation)
			require.Equal(t, http.StatusOK, statusCode, body)
		}
	}
	row, err := cluster.ConnectClient(0).Get(cluster.NewTimeoutContext(), "count")
	require.NoError(t, err)
	require.Equal(t, "2", string(row.Value))
}
