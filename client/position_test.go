package client_test

import (
	"encoding/json"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

// commitUnary returns the answer of node. It repeats the call if node is unavailable after a fault or a stall of the host.
func commitUnary(cluster *localclustertest.Cluster, node config.Node, request *pb.CommitRequest) (response *pb.CommitResponse, err error) {
	connection, err := grpc.NewClient(node.ClientAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(cluster.T, err)
	defer func() { require.NoError(cluster.T, connection.Close()) }()
	cluster.WaitUntil("an available node", func() bool {
		startTime := time.Now()
		response, err = pb.NewForestampClient(connection).Commit(cluster.NewTimeoutContext(), request)
		return status.Code(err) != codes.Unavailable || !cluster.HasFailureCause(startTime)
	})
	return response, err
}

// postCommit is commitUnary for HTTP. It decodes the answer into decoded.
func postCommit(cluster *localclustertest.Cluster, node config.Node, body string, decoded any) (statusCode int) {
	cluster.WaitUntil("an available node", func() bool {
		startTime := time.Now()
		response, err := http.Post("http://"+node.HTTPAddress+"/v1/commit", "application/json", strings.NewReader(body))
		require.NoError(cluster.T, err)
		defer func() { require.NoError(cluster.T, response.Body.Close()) }()
		if statusCode = response.StatusCode; statusCode == http.StatusServiceUnavailable && cluster.HasFailureCause(startTime) {
			return false
		}
		require.NoError(cluster.T, json.NewDecoder(response.Body).Decode(decoded))
		return true
	})
	return statusCode
}

func TestPositionsAscendAndEveryRetryReturnsTheOriginal(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 3, GroupCount: 1})
	c, put := cluster.ConnectClient(0), client.NewTxn().Put("key", []byte("1"))
	transactions := []*client.Txn{put, client.NewTxn().Get("key"), client.NewTxn().IfAbsent("key").Delete("key")}
	var results []*client.Result
	var previous client.Position
	for _, transaction := range transactions {
		result, err := c.Commit(cluster.NewTimeoutContext(), transaction)
		require.NoError(t, err)
		require.Positive(t, result.Position.Compare(previous))
		require.Greater(t, result.Position.String(), previous.String())
		results, previous, transaction.ID = append(results, result), result.Position, result.RequestID
	}
	for _, action := range []func(*localcluster.Node) error{(*localcluster.Node).Crash, (*localcluster.Node).Restart} {
		for _, node := range cluster.GetNodes() {
			require.NoError(t, action(node))
		}
	}
	cluster.RequireReady()
	for _, index := range []int{0, 2} {
		result, err := cluster.ConnectClient(1).Commit(cluster.NewTimeoutContext(), transactions[index])
		require.NoError(t, err)
		require.Equal(t, results[index].Position, result.Position)
	}

	expected, node := results[0].Position, cluster.GetConfig().Nodes[2]
	unary, err := commitUnary(cluster, node, &pb.CommitRequest{
		RequestId: put.ID.String(), Operations: []*pb.Operation{{Kind: &pb.Operation_Put_{Put: &pb.Operation_Put{Key: "key", Data: &pb.Operation_Put_Value{Value: "1"}}}}},
	})
	require.NoError(t, err)
	require.Equal(t, []any{expected.String(), expected.GetCommitTime().UnixMicro()}, []any{unary.Position, unary.CommitTimeUs})

	body := `{"requestId": "` + put.ID.String() + `", "operations": [{"put": {"key": "key", "value": "1"}}]}`
	var decoded struct {
		Position     client.Position
		CommitTimeUs string
	}
	require.Equal(t, http.StatusOK, postCommit(cluster, node, body, &decoded))
	require.Equal(t, []any{expected, strconv.FormatInt(unary.CommitTimeUs, 10)}, []any{decoded.Position, decoded.CommitTimeUs})
}
