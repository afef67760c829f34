package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/server/admin"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// RefreshStatus replaces c.Status, which is from one node's cache and may be hours old, with one whose groups are
// no older than the call. It asks all replicas of group 0, which is never removed, and takes the first answer.
func (c *Cluster) RefreshStatus(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	type answer struct {
		status *adminv1.ClusterStatus
		err    error
	}
	previous, replicas := *c, c.listReplicas(0)
	answers := make(chan answer, len(replicas))
	for _, replica := range replicas {
		go func() {
			current, err := previous.readCurrentStatus(ctx, replica)
			if err != nil {
				err = fmt.Errorf("node %s: %s", replica.Name, status.Convert(err).Message())
			}
			answers <- answer{current, err}
		}()
	}
	var failures []error
	for range replicas {
		received := <-answers
		if received.err == nil {
			c.Status = received.status
			return nil
		}
		failures = append(failures, received.err)
	}
	return fmt.Errorf("no replica of group 0 can read the current groups of the cluster:\n%w", errors.Join(failures...))
}

// readCurrentStatus makes a strict read of the cluster state through replica. The result keeps the Reporter of c.Status.
func (c Cluster) readCurrentStatus(ctx context.Context, replica *adminv1.Member) (*adminv1.ClusterStatus, error) {
	client, err := admin.DialMember(c.Status.ClusterId, replica, c.TLS)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	latest, err := client.GetTopologyStatus(ctx, &adminv1.GetTopologyStatusRequest{})
	if err != nil {
		return nil, err
	}
	current := proto.CloneOf(c.Status)
	for !hasSamePhases(current.Groups, latest.Groups) || !listsAllGroups(current) { // A node updates its members after its cluster state.
		if current, err = client.GetClusterStatus(ctx, &adminv1.GetClusterStatusRequest{}); err != nil {
			return nil, err
		}
		if latest, err = client.GetTopologyStatus(ctx, &adminv1.GetTopologyStatusRequest{}); err != nil {
			return nil, err
		}
	}
	current.Reporter, current.Groups, current.Topology = c.Status.Reporter, latest.Groups, latest
	return current, nil
}

func hasSamePhases(first, second []*adminv1.GroupStatus) bool {
	return slices.EqualFunc(first, second, func(a, b *adminv1.GroupStatus) bool { return a.Phase == b.Phase })
}

// listsAllGroups reports whether the members of cluster are those of its groups that are not removed.
func listsAllGroups(cluster *adminv1.ClusterStatus) bool {
	var groups []uint32
	for _, member := range cluster.Members {
		groups = append(groups, member.Group)
	}
	return slices.Equal(slices.Compact(groups), admin.ListGroups(cluster))
}
