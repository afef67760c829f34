package backup_test

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/tools/backup"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// mockReplica exports the keys of exportedGroup, with its own name as their value.
type mockReplica struct {
	adminv1.UnimplementedAdminServer
	layout        topology.Layout
	exportedGroup atomic.Int64
	status        atomic.Pointer[adminv1.NodeStatus] // Nil once the node has stopped.
	blocksReads   atomic.Bool
	readSlot      atomic.Uint64
	beforeExport  atomic.Pointer[func() error]
	afterRows     atomic.Pointer[func()] // Runs in the first export.
	onRelease     atomic.Pointer[func()] // Runs when the cut is released.

	onFailedProbe  atomic.Pointer[func()]
	beforeHoldCut  atomic.Pointer[func(*adminv1.HoldCutRequest) error]
	disputedShards atomic.Pointer[[]uint32] // Of the cut.
	exportedValue  atomic.Pointer[string]   // If not nil, it replaces the name.
}

func (r *mockReplica) GetNodeStatus(context.Context, *adminv1.GetNodeStatusRequest) (*adminv1.NodeStatus, error) {
	if current := r.status.Load(); current != nil {
		return current, nil
	}
	if callback := r.onFailedProbe.Load(); callback != nil {
		(*callback)()
	}
	return nil, status.Error(codes.Unavailable, "stopped")
}

func (r *mockReplica) updateStatus(update *adminv1.NodeStatus) {
	merged := proto.CloneOf(r.status.Load())
	proto.Merge(merged, update)
	r.status.Store(merged)
}

func (r *mockReplica) GetReadSlot(ctx context.Context, _ *adminv1.GetReadSlotRequest) (*adminv1.GetReadSlotResponse, error) {
	if r.blocksReads.Load() {
		<-ctx.Done()
	}
	return &adminv1.GetReadSlotResponse{Slot: max(r.readSlot.Load(), 2)}, ctx.Err()
}

func (r *mockReplica) HoldCut(_ context.Context, request *adminv1.HoldCutRequest) (*adminv1.HoldCutResponse, error) {
	if callback := r.beforeHoldCut.Load(); callback != nil {
		if err := (*callback)(request); err != nil {
			return nil, err
		}
	}
	if callback := r.onRelease.Load(); callback != nil && request.LeaseS == 0 {
		(*callback)()
	}
	return &adminv1.HoldCutResponse{}, nil
}

func (r *mockReplica) Export(_ *adminv1.ExportRequest, stream adminv1.Admin_ExportServer) error {
	if callback := r.beforeExport.Load(); callback != nil {
		if err := (*callback)(); err != nil {
			return err
		}
	}
	self, batch := r.status.Load(), new(adminv1.ExportResponse)
	if self == nil {
		return status.Error(codes.Unavailable, "stopped")
	}
	for index := range 20 {
		if key := fmt.Sprint("key", index); int64(r.layout.GetKeyGroup(key)) == r.exportedGroup.Load() {
			batch.Rows = append(batch.Rows, &adminv1.Row{Key: []byte(key), Value: []byte(*cmp.Or(r.exportedValue.Load(), &self.Name))})
		}
	}
	if err := stream.Send(batch); err != nil {
		return err
	}
	if callback := r.afterRows.Swap(nil); callback != nil {
		(*callback)()
	}
	last := &adminv1.ExportResponse{AppliedRequests: &adminv1.RequestSet{BeforeMs: 1}, StoreFirstSlot: self.StoreFirstSlot}
	if shards := r.disputedShards.Load(); shards != nil {
		last.DisputedShards = *shards
	}
	return stream.Send(last)
}

func startMockCluster(t *testing.T, groupCount int) (cluster backup.Cluster, replicas []*mockReplica) {
	layout := topology.Layout{RegionCount: 3, GroupCount: groupCount, ShardCount: 12}
	cluster.Status = &adminv1.ClusterStatus{ClusterId: "cluster", GroupCount: uint32(groupCount), ShardCount: uint32(layout.ShardCount), Regions: []string{"a", "b", "c"}}
	for id := range topology.NodeID(layout.NodeCount()) {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		member := &adminv1.Member{Name: fmt.Sprintf("node%d", id), Group: uint32(layout.GetGroup(id)), ClientAddress: listener.Addr().String()}
		server, replica := grpc.NewServer(grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second})), &mockReplica{layout: layout}
		replica.exportedGroup.Store(int64(member.Group))
		replica.status.Store(&adminv1.NodeStatus{Name: member.Name, ClusterId: "cluster", Ready: true, StoreFirstSlot: 1})
		adminv1.RegisterAdminServer(server, replica)
		go func() { _ = server.Serve(listener) }() // The callers report any failure.
		t.Cleanup(server.Stop)
		cluster.Status.Members, replicas = append(cluster.Status.Members, member), append(replicas, replica)
	}
	return cluster, replicas
}
