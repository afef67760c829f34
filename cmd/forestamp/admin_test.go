package main

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

type scriptedAdminNode struct {
	adminv1.UnimplementedAdminServer
	clusterID string
}

func (n scriptedAdminNode) GetNodeStatus(context.Context, *adminv1.GetNodeStatusRequest) (*adminv1.NodeStatus, error) {
	return &adminv1.NodeStatus{ClusterId: n.clusterID}, nil
}

func (n scriptedAdminNode) GetClusterStatus(context.Context, *adminv1.GetClusterStatusRequest) (*adminv1.ClusterStatus, error) {
	return &adminv1.ClusterStatus{ClusterId: n.clusterID}, nil
}

func startAdminNodes(t *testing.T, clusterIDs ...string) *connectFlags {
	flags := new(connectFlags)
	for _, clusterID := range clusterIDs {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := grpc.NewServer()
		adminv1.RegisterAdminServer(server, scriptedAdminNode{clusterID: clusterID})
		go func() { _ = server.Serve(listener) }() // The callers report any failure.
		t.Cleanup(server.Stop)
		flags.endpoints = append(flags.endpoints, listener.Addr().String())
	}
	return flags
}

func TestAdminCommandsRefuseEndpointsOfTwoClusters(t *testing.T) {
	cluster, err := startAdminNodes(t, "first", "", "first").getClusterStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, "first", cluster.ClusterId)

	mixed := startAdminNodes(t, "first", "second")
	require.EventuallyWithT(t, func(collector *assert.CollectT) { // A loaded host can exceed clusterIDTimeout.
		_, err := mixed.getClusterStatus(t.Context())
		require.ErrorContains(collector, err, mixed.endpoints[1]+" is in cluster second")
	}, 30*time.Second, time.Millisecond)
}
