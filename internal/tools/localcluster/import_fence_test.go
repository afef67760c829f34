package localcluster_test

import (
	"context"
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/tools/importer"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// outdatedNode mocks a partitioned node: it returns its cached status, and fails all other calls.
type outdatedNode struct {
	adminv1.UnimplementedAdminServer
	status *adminv1.ClusterStatus
}

func (n outdatedNode) GetClusterStatus(context.Context, *adminv1.GetClusterStatusRequest) (*adminv1.ClusterStatus, error) {
	return n.status, nil
}

func startOutdatedNode(t *testing.T, status *adminv1.ClusterStatus) (address string) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	adminv1.RegisterAdminServer(server, outdatedNode{status: status})
	go func() { _ = server.Serve(listener) }() // It ends with Stop.
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func TestImportFencesFollowTheReplacementOfAGroup(t *testing.T) {
	o := startOperator(t, localcluster.Options{RegionCount: 1, GroupCount: 2, SpareGroupCount: 1})
	c, err := client.New(importer.GetClientOptions(client.Options{Endpoints: o.GetEndpoints(0)[:1]}))
	require.NoError(t, err)
	defer c.Close()
	layout := topology.Layout{RegionCount: 1, GroupCount: 2, ShardCount: o.GetLayout().ShardCount}
	key := "row"
	for layout.GetKeyGroup(key) != 1 {
		key += "x"
	}
	reporter, err := admin.Dial(o.GetEndpoints(0)[0], nil)
	require.NoError(t, err)
	defer reporter.Close()
	initialStatus, err := reporter.GetClusterStatus(t.Context(), &adminv1.GetClusterStatusRequest{})
	require.NoError(t, err)
	session := importer.NewFencedSession(c, layout)
	_, err = session.Commit(o.NewTimeoutContext(), client.NewTxn().Put(key, []byte("before")))
	require.NoError(t, err)

	o.applyToGroup(2, (*localcluster.Node).Restart)
	require.NoError(t, o.ApplyTopology(o.NewTimeoutContext(), 0, 2))
	_, err = session.Commit(o.NewTimeoutContext(), client.NewTxn().Put(key, []byte("after")))
	require.NoError(t, err)
	o.RequireCommit(c, client.NewTxn().IfValue(key, []byte("after")))

	_, err = o.RetryCommit(c, client.NewTxn().Put(txn.NewImportFenceKey(1), nil))
	require.ErrorIs(t, err, client.ErrNotCommitted)
	require.ErrorContains(t, err, "group 1, which has been removed")

	// A late batch tests the fence of the new group, which the first endpoint of the next import does not know.
	fenceKey := txn.NewImportFenceKey(2)
	late := client.NewTxn().IfVersion(fenceKey, o.RequireCommit(c, client.NewTxn().Put(fenceKey, nil)).Versions[0].After).Put(key, []byte("late"))
	path := t.TempDir() + "/rows.csv"
	require.NoError(t, os.WriteFile(path, []byte("key,value\n"+key+",latest\n"), 0o600))
	output, err := o.runCommand("import", path, "--endpoint", startOutdatedNode(t, initialStatus)+","+o.GetEndpoints(0)[0])
	require.NoError(t, err, output)
	result, err := o.RetryCommit(c, late)
	require.NoError(t, err)
	require.False(t, result.IsCommitted())
	o.RequireCommit(c, client.NewTxn().IfValue(key, []byte("latest")))
}
