// Package admin implements the admin gRPC service and the operations that call
// it on many nodes: init, readiness and checksum comparison.
package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/protocol/membership"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// Backend is the server behind a Service. Its methods are safe for concurrent use.
type Backend interface {
	// PrepareInit returns the process nonce if the node is empty and matches proposal.
	PrepareInit(proposal *adminv1.StoredIdentity) (uint64, error)
	// AdoptIdentity stores identity unless the node has it, and fails if it has another.
	AdoptIdentity(identity *adminv1.Identity) error
	// GetExpiredRequests returns that field of the identity, which must not be modified.
	GetExpiredRequests() *adminv1.RequestSet
	// ExpireRequests durably adds to that field, unless the node is not in cluster clusterID.
	ExpireRequests(clusterID string, requests *adminv1.RequestSet) error
	// AdvanceRestore performs that RPC.
	AdvanceRestore(request *adminv1.AdvanceRestoreRequest) (*adminv1.AdvanceRestoreResponse, error)
	// GetClusterStore returns the access to the cluster state through this node.
	GetClusterStore() *cluster.Store
	// FinalizeUpgrade performs that RPC.
	FinalizeUpgrade() (*adminv1.FinalizeUpgradeResponse, error)
	GetNodeStatus() *adminv1.NodeStatus
	// GetClusterStatus returns a status that is no older than the call.
	GetClusterStatus() *adminv1.ClusterStatus
	GetClusterTime() time.Duration
	// GetGroup returns the node's group, and the layout of the latest cluster state that it knows.
	GetGroup() (group int, layout topology.Layout)
	// Drain refuses new calls and waits until none is in flight.
	Drain(ctx context.Context) error
	CancelDrain()
	// Attest returns once statement is durable, or reports that the data directory is complete.
	Attest(ctx context.Context, statement membership.Attestation) (isComplete bool, err error)
	// GetReadSlot returns the slot of a new read in this node's group.
	GetReadSlot(ctx context.Context) (state.Slot, error)
	// PrioritizeShards performs that RPC.
	PrioritizeShards(shards []uint32) error
	// CutState calls onAccepted once the replica is certain to stop at slot, and
	// later returns the state as of slot. The caller must close the View.
	CutState(ctx context.Context, slot state.Slot, onAccepted func()) (*storage.View, error)
}

// Service implements adminv1.AdminServer.
type Service struct {
	adminv1.UnimplementedAdminServer
	backend Backend
	cuts    heldCuts
	// ServeChanges performs the ReadChanges RPC.
	ServeChanges func(*adminv1.ReadChangesRequest, adminv1.Admin_ReadChangesServer) error
}

// NewService returns the Service of backend.
func NewService(backend Backend) *Service {
	return &Service{backend: backend, cuts: heldCuts{bySlot: map[state.Slot]*heldCut{}}}
}

// Register adds the Service to server.
func (s *Service) Register(server *grpc.Server) { adminv1.RegisterAdminServer(server, s) }

// ReadChanges implements adminv1.AdminServer.
func (s *Service) ReadChanges(request *adminv1.ReadChangesRequest, stream adminv1.Admin_ReadChangesServer) error {
	return s.ServeChanges(request, stream)
}

// PrepareInit implements adminv1.AdminServer.
func (s *Service) PrepareInit(_ context.Context, request *adminv1.PrepareInitRequest) (*adminv1.PrepareInitResponse, error) {
	nonce, err := s.backend.PrepareInit(request.GetProposal())
	return &adminv1.PrepareInitResponse{Nonce: nonce}, convertError(err)
}

// Init implements adminv1.AdminServer.
func (s *Service) Init(_ context.Context, request *adminv1.InitRequest) (*adminv1.InitResponse, error) {
	return &adminv1.InitResponse{}, convertError(s.backend.AdoptIdentity(request.GetIdentity()))
}

// GetNodeStatus implements adminv1.AdminServer.
func (s *Service) GetNodeStatus(context.Context, *adminv1.GetNodeStatusRequest) (*adminv1.NodeStatus, error) {
	return s.backend.GetNodeStatus(), nil
}

// GetClusterStatus implements adminv1.AdminServer.
func (s *Service) GetClusterStatus(context.Context, *adminv1.GetClusterStatusRequest) (*adminv1.ClusterStatus, error) {
	return s.backend.GetClusterStatus(), nil
}

// Drain implements adminv1.AdminServer.
func (s *Service) Drain(ctx context.Context, request *adminv1.DrainRequest) (*adminv1.DrainResponse, error) {
	if request.GetCancel() {
		s.backend.CancelDrain()
		return &adminv1.DrainResponse{}, nil
	}
	return &adminv1.DrainResponse{}, convertError(s.backend.Drain(ctx))
}

// ComputeChecksum implements adminv1.AdminServer.
func (s *Service) ComputeChecksum(ctx context.Context, request *adminv1.ComputeChecksumRequest) (*adminv1.ComputeChecksumResponse, error) {
	cutContext, cancel := context.WithTimeoutCause(ctx, CutTimeout, fmt.Errorf(`the node has not stored slot %d within %v; see "forestamp status"`, request.GetSlot(), CutTimeout))
	defer cancel()
	view, err := s.backend.CutState(cutContext, state.Slot(request.GetSlot()), func() {})
	if err == nil {
		defer view.Close()
		err = view.WaitForFlush(cutContext)
	}
	if err != nil {
		return nil, convertError(cmp.Or(context.Cause(cutContext), err))
	}
	_, layout := s.backend.GetGroup()
	if request.FirstShard >= uint32(layout.ShardCount) {
		return nil, status.Errorf(codes.InvalidArgument, "first_shard is %d, but the cluster has %d shards", request.FirstShard, layout.ShardCount)
	}
	var deadline time.Time
	if request.DurationMs > 0 {
		deadline = time.Now().Add(time.Duration(request.DurationMs) * time.Millisecond)
	}
	checksums, err := view.ComputeShardChecksums(ctx, int(request.FirstShard), layout.ShardCount, deadline)
	return &adminv1.ComputeChecksumResponse{
		Checksum: storage.SumChecksums(checksums), ShardChecksums: checksums, HasMore: int(request.FirstShard)+len(checksums) < layout.ShardCount,
	}, convertError(err)
}

// PrioritizeShards implements adminv1.AdminServer.
func (s *Service) PrioritizeShards(_ context.Context, request *adminv1.PrioritizeShardsRequest) (*adminv1.PrioritizeShardsResponse, error) {
	return &adminv1.PrioritizeShardsResponse{}, convertError(s.backend.PrioritizeShards(request.GetShards()))
}

// GetReadSlot implements adminv1.AdminServer.
func (s *Service) GetReadSlot(ctx context.Context, _ *adminv1.GetReadSlotRequest) (*adminv1.GetReadSlotResponse, error) {
	slot, err := s.backend.GetReadSlot(ctx)
	return &adminv1.GetReadSlotResponse{Slot: uint64(slot)}, convertError(err)
}

// ExpireRequests implements adminv1.AdminServer.
func (s *Service) ExpireRequests(_ context.Context, request *adminv1.ExpireRequestsRequest) (*adminv1.ExpireRequestsResponse, error) {
	previous := s.backend.GetExpiredRequests()
	err := s.backend.ExpireRequests(request.GetClusterId(), request.GetRequests())
	current := s.backend.GetExpiredRequests()
	return &adminv1.ExpireRequestsResponse{BeforeMs: current.GetBeforeMs(), IsChanged: !proto.Equal(previous, current)}, convertError(err)
}

func convertError(err error) error {
	if err == nil || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return status.FromContextError(err).Err()
	}
	return status.Error(codes.FailedPrecondition, err.Error())
}
