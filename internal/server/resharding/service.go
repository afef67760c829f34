package resharding

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/placement"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/state"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// updateTimeout bounds one read or update of a system row.
const updateTimeout = 10 * time.Second

// Backend is the rest of the node.
type Backend interface {
	GetClusterID() string
	GetClusterStore() *cluster.Store
	GetClusterTime() time.Duration
	GetNodeStatus() *adminv1.NodeStatus
	GetClusterStatus() *adminv1.ClusterStatus
	// GetView returns the latest view, or nil before the first.
	GetView() *protocol.View
	// GetResolvedSlot returns a slot that a majority of every active group has durably resolved.
	GetResolvedSlot() state.Slot
	// MoveShards returns once goal is reached and no move is open. It calls onProgress on the caller's goroutine.
	MoveShards(ctx context.Context, goal placement.Goal, onProgress func(placement.Progress)) error
}

// Service implements adminv1.TopologyServer.
type Service struct {
	adminv1.UnimplementedTopologyServer
	host        *host.Host
	backend     Backend
	copiedBytes prometheus.Counter
}

// NewService returns the Service of one node.
func NewService(h *host.Host, backend Backend) *Service {
	s := &Service{host: h, backend: backend, copiedBytes: prometheus.NewCounter(prometheus.CounterOpts{
		Name: "forestamp_topology_copied_bytes_total", Help: "Bytes of one replica that the moves which this node has carried out have copied.",
	})}
	h.Metrics.Registry.MustRegister(s.copiedBytes)
	return s
}

// Register adds the Service to server.
func (s *Service) Register(server *grpc.Server) {
	const maxTargetBytes = 4 << 20 // 1 KiB of the cluster file for each of topology.MaxNodeCount nodes.
	server.RegisterService(api.RaiseRequestLimit(adminv1.Topology_ServiceDesc, maxTargetBytes, "PlanTopology", "ApplyTopology"), s)
}

// updateState returns a gRPC error: FailedPrecondition for one of update, which has then changed nothing.
func (s *Service) updateState(ctx context.Context, update func(*cluster.State) error) (*cluster.State, error) {
	if s.backend.GetClusterID() == "" {
		return nil, status.Errorf(codes.Unavailable, "node %s belongs to no cluster yet", s.host.Name)
	}
	ctx, cancel := context.WithTimeout(ctx, updateTimeout)
	defer cancel()
	var refusal error
	next, err := s.backend.GetClusterStore().UpdateState(ctx, func(next *cluster.State) error {
		if refusal = update(next); refusal == nil {
			_, refusal = cluster.EncodeState(next)
		}
		return refusal
	})
	switch {
	case refusal != nil:
		return nil, status.Error(codes.FailedPrecondition, refusal.Error())
	case err != nil:
		return nil, status.Errorf(codes.Unavailable, "the cluster state, in group 0, is not available: %v", err)
	}
	return next, nil
}

func (s *Service) updateAndDescribe(ctx context.Context, update func(*cluster.State) error) (*adminv1.TopologyStatus, error) {
	next, err := s.updateState(ctx, update)
	if err != nil {
		return nil, err
	}
	return admin.DescribeTopology(next, s.backend.GetClusterTime()), nil
}

// PlanTopology implements adminv1.TopologyServer.
func (s *Service) PlanTopology(ctx context.Context, request *adminv1.PlanTopologyRequest) (plan *adminv1.TopologyPlan, err error) {
	p, err := s.newPlanner(request.GetTarget())
	if err == nil {
		_, err = s.updateState(ctx, func(current *cluster.State) (err error) {
			plan, err = p.applyTarget(proto.CloneOf(current))
			return err
		})
	}
	return plan, err
}

// ApplyTopology implements adminv1.TopologyServer.
func (s *Service) ApplyTopology(ctx context.Context, request *adminv1.ApplyTopologyRequest) (*adminv1.TopologyStatus, error) {
	p, err := s.newPlanner(request.GetTarget())
	if err != nil {
		return nil, err
	}
	p.needsNonces = true
	return s.updateAndDescribe(ctx, func(next *cluster.State) error {
		plan, err := p.applyTarget(next)
		if len(plan.GetObstacles()) > 0 {
			return errors.New(strings.Join(plan.Obstacles, "\n"))
		}
		return err
	})
}

func (s *Service) newPlanner(target *adminv1.TargetTopology) (*planner, error) {
	p, err := newPlanner(s.host.GetCluster(), target)
	if err != nil {
		return nil, status.Error(codes.FailedPrecondition, fmt.Sprint("the target's cluster file: ", err))
	}
	p.status = s.backend.GetClusterStatus()
	return p, nil
}

// GetTopologyStatus implements adminv1.TopologyServer.
func (s *Service) GetTopologyStatus(ctx context.Context, _ *adminv1.GetTopologyStatusRequest) (*adminv1.TopologyStatus, error) {
	return s.updateAndDescribe(ctx, func(*cluster.State) error { return nil })
}

// PauseTopology implements adminv1.TopologyServer.
func (s *Service) PauseTopology(ctx context.Context, _ *adminv1.PauseTopologyRequest) (*adminv1.TopologyStatus, error) {
	return s.updateAndDescribe(ctx, func(next *cluster.State) error { return cluster.SetChangePaused(next, true) })
}

// ResumeTopology implements adminv1.TopologyServer.
func (s *Service) ResumeTopology(ctx context.Context, _ *adminv1.ResumeTopologyRequest) (*adminv1.TopologyStatus, error) {
	return s.updateAndDescribe(ctx, func(next *cluster.State) error { return cluster.SetChangePaused(next, false) })
}

// CancelTopology implements adminv1.TopologyServer.
func (s *Service) CancelTopology(ctx context.Context, _ *adminv1.CancelTopologyRequest) (*adminv1.TopologyStatus, error) {
	return s.updateAndDescribe(ctx, cluster.CancelChange)
}
