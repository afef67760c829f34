package backup_test

import (
	"context"
	"net"
	"os/exec"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/forestamp/forestamp/internal/testkit/localcluster/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/backup"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// lateQuarantineServer is a replica that is quarantined when its cut is released.
type lateQuarantineServer struct {
	adminv1.UnimplementedAdminServer
	isQuarantined atomic.Bool
}

func (s *lateQuarantineServer) HoldCut(_ context.Context, request *adminv1.HoldCutRequest) (*adminv1.HoldCutResponse, error) {
	if request.LeaseS == 0 {
		s.isQuarantined.Store(true)
	}
	return &adminv1.HoldCutResponse{}, nil
}

func (s *lateQuarantineServer) GetNodeStatus(context.Context, *adminv1.GetNodeStatusRequest) (*adminv1.NodeStatus, error) {
	status := &adminv1.NodeStatus{Name: "source", ClusterId: "cluster"}
	if s.isQuarantined.Load() {
		status.Quarantine = &adminv1.ShardMismatch{}
	}
	return status, nil
}

func (s *lateQuarantineServer) Export(_ *adminv1.ExportRequest, stream adminv1.Admin_ExportServer) error {
	if err := stream.Send(&adminv1.ExportResponse{Rows: []*adminv1.Row{{Key: []byte("balance"), Value: []byte("900")}}}); err != nil {
		return err
	}
	return stream.Send(&adminv1.ExportResponse{AppliedRequests: &adminv1.RequestSet{BeforeMs: 1}})
}

func TestBackupFailsIfASourceIsQuarantinedAfterItsGroupFinishes(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	adminv1.RegisterAdminServer(server, &lateQuarantineServer{})
	go func() { _ = server.Serve(listener) }() // Create reports any failure.
	defer server.Stop()

	cluster := backup.Cluster{Status: &adminv1.ClusterStatus{
		ClusterId: "cluster", GroupCount: 1, ShardCount: 1, Regions: []string{"region"},
		Members: []*adminv1.Member{{Name: "source", ClientAddress: listener.Addr().String()}},
	}}
	directory := t.TempDir()
	_, err = cluster.Create(t.Context(), directory, backup.Options{Slot: 2})
	require.ErrorContains(t, err, "is now quarantined")
	output, err := exec.CommandContext(t.Context(), localclustertest.BuildBinary(t), "restore", "--verify-only", directory).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "group 0 is absent or unfinished")
}
