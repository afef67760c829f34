package admin

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

// gateTimeout bounds each call that reads or writes the gates.
const gateTimeout = 25 * time.Second

// ReadGates implements adminv1.AdminServer.
func (s *Service) ReadGates(ctx context.Context, _ *adminv1.ReadGatesRequest) (*adminv1.ReadGatesResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, gateTimeout)
	defer cancel()
	versions, err := s.backend.GetClusterStore().ReadGateVersions(ctx)
	return &adminv1.ReadGatesResponse{GateVersions: versions}, convertError(err)
}

// SetFrozen implements adminv1.AdminServer.
func (s *Service) SetFrozen(ctx context.Context, request *adminv1.SetFrozenRequest) (*adminv1.SetFrozenResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, gateTimeout)
	defer cancel()
	return &adminv1.SetFrozenResponse{}, convertError(s.backend.GetClusterStore().SetFrozen(ctx, request.GetGateVersions(), request.GetFrozen()))
}

// ChangeFreeze freezes or unfreezes the cluster. mayHaveEffect is false if it has failed before any write.
// The gates are read in a call of their own, so that no call of this command can overwrite the effect of a later command.
func (c *Client) ChangeFreeze(ctx context.Context, isFrozen bool) (mayHaveEffect bool, err error) {
	gates, err := c.ReadGates(ctx, &adminv1.ReadGatesRequest{})
	if err != nil {
		return false, err
	}
	_, err = c.SetFrozen(ctx, &adminv1.SetFrozenRequest{Frozen: isFrozen, GateVersions: gates.GateVersions})
	return true, err
}

// ListFrozenGroups returns the groups that are frozen according to their replica with the latest gate. One that is joining follows group 0.
func ListFrozenGroups(cluster *adminv1.ClusterStatus) (groups []string) {
	latest := make([]*adminv1.NodeStatus, cluster.GroupCount)
	for _, member := range cluster.Members {
		if member.Status.GetGateVersion() > latest[member.Group].GetGateVersion() {
			latest[member.Group] = member.Status
		}
	}
	for group, status := range latest {
		if group < len(cluster.Groups) && cluster.Groups[group].Phase == clusterv1.Group_JOINING {
			status = latest[0]
		}
		if status.GetFrozen() {
			groups = append(groups, strconv.Itoa(group))
		}
	}
	return groups
}

// addFreezeSummary returns the summary of cluster, which states first whether that is frozen.
func addFreezeSummary(cluster *adminv1.ClusterStatus) string {
	text := "The cluster is frozen: it serves reads, and refuses writes until `forestamp unfreeze`."
	switch groups := ListFrozenGroups(cluster); {
	case len(groups) == 0:
		return cluster.Summary
	case len(groups) < len(ListServingGroups(cluster)):
		text = fmt.Sprintf("Writes to %s are refused by a freeze.", formatGroups(groups))
	}
	if cluster.Availability == adminv1.Availability_AVAILABILITY_FULL {
		return text
	}
	return text + " Apart from that: " + cluster.Summary
}

// diagnoseFreeze reports a freeze or an unfreeze that has reached only some groups.
func diagnoseFreeze(cluster *adminv1.ClusterStatus) []*adminv1.Finding {
	frozen := ListFrozenGroups(cluster)
	for _, member := range cluster.Members {
		if len(frozen) > 0 && member.Status.GetVoting() && !slices.Contains(frozen, strconv.Itoa(int(member.Group))) {
			return []*adminv1.Finding{newFault(nil, "the freeze holds only in %s; run `forestamp freeze` or `forestamp unfreeze` again", formatGroups(frozen))}
		}
	}
	return nil
}
