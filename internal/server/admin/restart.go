package admin

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/cluster"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// RestartLeaseTimeout bounds one update of a restart lease.
const RestartLeaseTimeout = 15 * time.Second

// AcquireRestartLease implements adminv1.AdminServer.
func (s *Service) AcquireRestartLease(ctx context.Context, request *adminv1.AcquireRestartLeaseRequest) (*adminv1.AcquireRestartLeaseResponse, error) {
	if request.GetLeaseS() == 0 {
		return nil, status.Error(codes.InvalidArgument, "lease_s is 0, expected at least 1")
	}
	ctx, cancel := context.WithTimeout(ctx, RestartLeaseTimeout)
	defer cancel()
	var decisionError error
	_, err := s.backend.GetClusterStore().UpdateState(ctx, func(state *cluster.State) error {
		current := s.backend.GetClusterStatus() // It must be collected after the read of state.
		var target *adminv1.Member
		if target, decisionError = FindMember(current, request.Node); decisionError == nil {
			decisionError = GrantRestartLease(state, current.Members, target, s.backend.GetClusterTime(), time.Duration(request.LeaseS)*time.Second)
		}
		return decisionError
	})
	if refusal, ok := errors.AsType[UnsafeRestartError](err); ok {
		return &adminv1.AcquireRestartLeaseResponse{Refusal: string(refusal)}, nil
	}
	if err != nil && decisionError == nil {
		return &adminv1.AcquireRestartLeaseResponse{Refusal: "group 0, which stores the restart leases, is unavailable: " + err.Error()}, nil
	}
	return &adminv1.AcquireRestartLeaseResponse{}, convertError(err)
}

// AcquireRestartLease makes that call to the first node of c. A refusal is an UnsafeRestartError.
func (c *ClusterClient) AcquireRestartLease(ctx context.Context, name string, duration time.Duration) error {
	response, err := c.clients[0].AcquireRestartLease(ctx, &adminv1.AcquireRestartLeaseRequest{Node: name, LeaseS: uint32(duration / time.Second)})
	if response.GetRefusal() != "" {
		return UnsafeRestartError(response.Refusal)
	}
	return c.describeError(0, err)
}

// WaitUntilRestartLeaseEnds polls each node until it is healthy and holds no restart lease, or ctx ends.
func (c *ClusterClient) WaitUntilRestartLeaseEnds(ctx context.Context) error {
	return c.waitForNodes(ctx, func(nodeStatus *adminv1.NodeStatus) error {
		if err := checkHealthy(nodeStatus); err != nil || nodeStatus.RestartLeaseHolder != nodeStatus.Name {
			return err
		}
		return errors.New("it still holds its restart lease")
	})
}
