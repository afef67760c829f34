package backup_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// denyingReplica treats its caller as one without the role admin.
type denyingReplica struct {
	*mockReplica
	denialCount *atomic.Int32
}

func (r denyingReplica) GetReadSlot(context.Context, *adminv1.GetReadSlotRequest) (*adminv1.GetReadSlotResponse, error) {
	r.denialCount.Add(1)
	return nil, status.Error(codes.PermissionDenied, "the call needs the role admin")
}

func TestDeniedPermissionIsNotRetried(t *testing.T) {
	cluster, replicas := startMockCluster(t, 1)
	var denialCount atomic.Int32
	for index, replica := range replicas {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := grpc.NewServer()
		adminv1.RegisterAdminServer(server, denyingReplica{replica, &denialCount})
		go func() { _ = server.Serve(listener) }() // PrepareCut reports any failure.
		t.Cleanup(server.Stop)
		cluster.Status.Members[index].ClientAddress = listener.Addr().String()
	}
	_, err := cluster.PrepareCut(t.Context(), time.Minute)
	require.ErrorContains(t, err, "the call needs the role admin")
	require.EqualValues(t, 1, denialCount.Load())
}
