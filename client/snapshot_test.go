package client_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

func TestSnapshotReadsOnEveryInterface(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 1})
	ctx, c, node := cluster.NewTimeoutContext(), cluster.ConnectClient(2), cluster.GetConfig().Nodes[2]
	written, err := cluster.ConnectClient(0).Commit(ctx, client.NewTxn().Put("{a}1", []byte("x")).Put("{a}2", []byte("y")))
	require.NoError(t, err)

	reader := c.NewSnapshotReader(client.Snapshot{MinPosition: written.Position})
	row, err := reader.Get(ctx, "{a}1")
	require.NoError(t, err)
	require.Equal(t, client.Row{Key: "{a}1", Value: []byte("x"), Version: written.Versions[0].After}, row)
	var values string
	for row, err := range reader.ScanRange(ctx, client.Range{Prefix: "{a}", Limit: 1}) {
		require.NoError(t, err)
		values += string(row.Value)
	}
	require.Equal(t, "xy", values)
	_, err = c.Commit(ctx, client.NewTxn().Delete("{a}1").UseSnapshot(client.Snapshot{}))
	require.ErrorContains(t, err, "snapshot and an operation that writes")

	// Without the other regions, the state of the last one only ages.
	for _, other := range cluster.GetNodes()[:2] {
		require.NoError(t, other.Crash())
	}
	const minStaleness = 500 * time.Millisecond
	var result *client.Result
	for result == nil || result.Staleness < minStaleness {
		time.Sleep(50 * time.Millisecond)
		result, _ = c.Commit(ctx, client.NewTxn().Get("{a}2").UseSnapshot(client.Snapshot{MinPosition: written.Position, LocalOnly: true}))
		require.NoError(t, ctx.Err())
	}
	require.Equal(t, "y", string(result.Operations[0].Value))
	_, err = c.Commit(ctx, client.NewTxn().Get("{a}2").UseSnapshot(client.Snapshot{MaxStaleness: minStaleness / 2, LocalOnly: true}))
	var failure *client.Error
	require.ErrorAs(t, err, &failure)
	require.Equal(t, client.CodeTooStale, failure.Code, err)
	require.Greater(t, failure.Staleness, minStaleness/2)

	request := &pb.CommitRequest{Operations: []*pb.Operation{{Kind: &pb.Operation_Get_{Get: &pb.Operation_Get{Key: "{a}1"}}}}, Snapshot: new(pb.SnapshotRead)}
	unary, err := commitUnary(cluster, node, request)
	require.NoError(t, err)
	require.Equal(t, "x", unary.Results[0].GetValue())
	require.Positive(t, unary.StalenessUs)
	request.Snapshot = &pb.SnapshotRead{MaxStalenessMs: 1, LocalOnly: true}
	_, err = commitUnary(cluster, node, request)
	require.Equal(t, codes.FailedPrecondition, status.Code(err), err)

	for snapshot, expectedStatus := range map[string]int{
		`{}`: http.StatusOK, `{"maxStalenessMs": 1, "localOnly": true}`: http.StatusPreconditionFailed, `{"minPosition": "7"}`: http.StatusBadRequest,
	} {
		body := `{"operations": [{"get": {"key": "{a}1"}}], "snapshot": ` + snapshot + `}`
		var decoded struct{ StalenessUs string }
		require.Equal(t, expectedStatus, postCommit(cluster, node, body, &decoded), snapshot)
		require.Equal(t, expectedStatus == http.StatusBadRequest, decoded.StalenessUs == "", snapshot)
	}
}
