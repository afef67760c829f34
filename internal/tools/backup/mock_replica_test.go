package backup_test

import (
	"cmp"
	"context"
	"errors"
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

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/tools/backup"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const (
	mockKeyCount = 20
	correctValue = "correct"
	// maxRequestBytes is a node's limit for the message of an admin call.
	maxRequestBytes = 64 << 10
)

var (
	errCutNotHeld  = errors.New("the cut is not held")
	errUnreachable = status.Error(codes.Unavailable, "stopped")
)

// mockReplica holds mockKeyCount keys, of which it exports those of the requested shards.
type mockReplica struct {
	adminv1.UnimplementedAdminServer
	adminv1.UnimplementedTopologyServer
	layout topology.Layout
	group  int
	// clusterStatus is the current one. While it is nil, the replica cannot read the cluster state.
	clusterStatus atomic.Pointer[adminv1.ClusterStatus]
	status        atomic.Pointer[adminv1.NodeStatus] // Nil once the node has stopped.
	blocksReads   atomic.Bool
	readSlot      atomic.Uint64
	beforeHoldCut atomic.Pointer[func(*adminv1.HoldCutRequest) error]
	beforeExport  atomic.Pointer[func() error] // Runs for rows and for digests.
	afterRows     atomic.Pointer[func()]       // Runs in the first export of rows.
	onRelease     atomic.Pointer[func()]       // Runs when the cut is released.

	shardOffset    atomic.Uint32                     // Is added to the shard whose rows the replica reads.
	disputedShard  atomic.Pointer[uint32]            // Of the cut.
	alteredValues  atomic.Pointer[map[string]string] // By key.
	ownedShards    atomic.Pointer[cluster.ShardSet]  // Of the cut.
	rowExportCount atomic.Int64
	// omitsAppliedRequests ends an export of rows before its last message.
	omitsAppliedRequests atomic.Bool
}

func (r *mockReplica) GetNodeStatus(context.Context, *adminv1.GetNodeStatusRequest) (*adminv1.NodeStatus, error) {
	if current := r.status.Load(); current != nil {
		return current, nil
	}
	return nil, errUnreachable
}

func (r *mockReplica) reportMismatch(mismatch *adminv1.ShardMismatch) {
	current := newMockStatus(r.status.Load().Name)
	current.ShardMismatches = []*adminv1.ShardMismatch{mismatch}
	r.status.Store(current)
}

func newMockStatus(name string) *adminv1.NodeStatus {
	return &adminv1.NodeStatus{Name: name, ClusterId: "cluster", Ready: true, Versions: &adminv1.Versions{Active: wire.MaxVersion}, FirstCopiedSlot: uint64(admin.NoCopiedSlot)}
}

func (r *mockReplica) failExports(err error) { r.beforeExport.Store(new(func() error { return err })) }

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
	initialShards := cluster.NewShardSet(r.layout.ShardCount, func(shard int) bool { return r.layout.GetShardGroup(shard) == r.group })
	return &adminv1.HoldCutResponse{OwnedShards: *cmp.Or(r.ownedShards.Load(), &initialShards)}, nil
}

func (r *mockReplica) GetClusterStatus(context.Context, *adminv1.GetClusterStatusRequest) (*adminv1.ClusterStatus, error) {
	if current := r.clusterStatus.Load(); current != nil {
		return current, nil
	}
	return nil, errUnreachable
}

func (r *mockReplica) GetTopologyStatus(ctx context.Context, _ *adminv1.GetTopologyStatusRequest) (*adminv1.TopologyStatus, error) {
	current, err := r.GetClusterStatus(ctx, nil)
	return &adminv1.TopologyStatus{Groups: current.GetGroups()}, err
}

func (r *mockReplica) listRows(shard uint32) (rows []*adminv1.Row) {
	alteredValues := *cmp.Or(r.alteredValues.Load(), new(map[string]string))
	for index := range mockKeyCount {
		if key := fmt.Sprint("key", index); uint32(r.layout.GetShard(key)) == shard+r.shardOffset.Load() {
			rows = append(rows, &adminv1.Row{Key: []byte(key), Value: []byte(cmp.Or(alteredValues[key], correctValue))})
		}
	}
	return rows
}

func (r *mockReplica) Export(request *adminv1.ExportRequest, stream adminv1.Admin_ExportServer) (err error) {
	if callback := r.beforeExport.Load(); callback != nil {
		if err := (*callback)(); err != nil {
			return err
		}
	}
	if r.status.Load() == nil {
		return errUnreachable
	}
	if request.HeldShards == nil { // The caller only checks whether the replica is empty.
		return stream.Send(&adminv1.ExportResponse{Rows: r.listRows(uint32(r.layout.GetShard("key0")))})
	}
	for _, shard := range request.HeldShards.Shards {
		rows, hasher, disputed := r.listRows(shard), admin.NewShardHasher(), r.disputedShard.Load()
		end := &adminv1.ShardEnd{Shard: shard, IsDisputed: disputed != nil && *disputed == shard}
		if request.HeldShards.IsDigestOnly {
			for _, row := range rows {
				hasher.AddRow(txn.Row{Key: string(row.Key), Value: row.Value})
			}
			rows, end.Digest = nil, hasher.GetDigest()
		}
		err = cmp.Or(err, stream.Send(&adminv1.ExportResponse{Rows: rows}), stream.Send(&adminv1.ExportResponse{ShardEnd: end}))
	}
	if err != nil || request.HeldShards.IsDigestOnly || r.omitsAppliedRequests.Load() {
		return err
	}
	r.rowExportCount.Add(1)
	if callback := r.afterRows.Swap(nil); callback != nil {
		(*callback)()
	}
	return stream.Send(&adminv1.ExportResponse{AppliedRequests: &adminv1.RequestSet{BeforeMs: 1}})
}

// startAdminServer serves service until the test ends, and returns its address.
func startAdminServer(t *testing.T, service adminv1.AdminServer) string {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer(grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second}), grpc.MaxRecvMsgSize(maxRequestBytes))
	adminv1.RegisterAdminServer(server, service)
	if topologyService, isOffered := service.(adminv1.TopologyServer); isOffered {
		adminv1.RegisterTopologyServer(server, topologyService)
	}
	go func() { _ = server.Serve(listener) }() // The callers report any failure.
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func startMockCluster(t *testing.T, groupCount int) (backup.Cluster, []*mockReplica) {
	return startMockLayout(t, topology.Layout{RegionCount: 3, GroupCount: groupCount, ShardCount: 12})
}

func startMockLayout(t *testing.T, layout topology.Layout) (cluster backup.Cluster, replicas []*mockReplica) {
	cluster.Status = &adminv1.ClusterStatus{ClusterId: "cluster", GroupCount: uint32(layout.GroupCount), ShardCount: uint32(layout.ShardCount), Regions: make([]string, layout.RegionCount)}
	for id := range topology.NodeID(layout.NodeCount()) {
		replica := &mockReplica{layout: layout, group: layout.GetGroup(id)}
		replica.clusterStatus.Store(cluster.Status)
		member := &adminv1.Member{Name: fmt.Sprintf("node%d", id), Group: uint32(layout.GetGroup(id)), ClientAddress: startAdminServer(t, replica)}
		replica.status.Store(newMockStatus(member.Name))
		cluster.Status.Members, replicas = append(cluster.Status.Members, member), append(replicas, replica)
	}
	return cluster, replicas
}
