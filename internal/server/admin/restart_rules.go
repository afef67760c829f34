package admin

import (
	"fmt"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/cluster"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// This file decides, without I/O, whether a node may stop.
//
// A node's restart lease covers its group and its region. It is granted by one update of the cluster state, on statuses
// that were collected after that state was read. A peer that may stop therefore either has a lease in that state, or makes the
// update fail, or has outlasted its lease and shows as draining or down. No expiry, and so no clock, lets two replicas stop.

// UnsafeRestartError gives the reason for which a node must not stop now.
type UnsafeRestartError string

func (e UnsafeRestartError) Error() string { return string(e) }

func newUnsafeRestartError(format string, arguments ...any) error {
	return UnsafeRestartError(fmt.Sprintf(format, arguments...))
}

func getGroupScope(group uint32) string { return fmt.Sprint("restart/group/", group) }

func getRegionScope(region string) string { return "restart/region/" + region }

// FindMember returns the member that has name.
func FindMember(status *adminv1.ClusterStatus, name string) (*adminv1.Member, error) {
	index := slices.IndexFunc(status.Members, func(member *adminv1.Member) bool { return member.Name == name })
	if index < 0 {
		return nil, fmt.Errorf("the cluster has no node with name %q", name)
	}
	return status.Members[index], nil
}

// GetRestartLeaseHolder returns the name of the replica of group that holds a restart lease, or "".
func GetRestartLeaseHolder(state *cluster.State, group uint32, now time.Duration) string {
	return cluster.FindLease(state, getGroupScope(group), now).GetHolder()
}

// GrantRestartLease gives target the lease in state, or renews it. The health of target itself does not matter.
func GrantRestartLease(state *cluster.State, members []*adminv1.Member, target *adminv1.Member, now, duration time.Duration) error {
	for _, scope := range []struct{ name, description string }{
		{getGroupScope(target.Group), fmt.Sprint("group ", target.Group)}, {getRegionScope(target.Region), "region " + target.Region},
	} {
		if cluster.AcquireLease(state, scope.name, target.Name, now, duration) != nil {
			held := cluster.FindLease(state, scope.name, now)
			return newUnsafeRestartError("node %s holds the restart lease of %s until it is healthy again, for at most %v",
				held.Holder, scope.description, (time.Duration(held.ExpiresAtNs) - now).Round(time.Second))
		}
	}
	return checkReplicas(slices.DeleteFunc(slices.Clone(members), func(member *adminv1.Member) bool {
		return member.Group != target.Group || member.Name == target.Name
	}))
}

// ReleaseRestartLease deletes the lease of holder from state, if it has one.
func ReleaseRestartLease(state *cluster.State, holder *adminv1.Member) {
	cluster.ReleaseLease(state, getGroupScope(holder.Group), holder.Name)
	cluster.ReleaseLease(state, getRegionScope(holder.Region), holder.Name)
}

// CheckGroupRestartable returns an error unless any one of replicas, which are all of a group, could stop.
func CheckGroupRestartable(replicas []*adminv1.Member) error {
	if err := checkReplicas(replicas); err != nil {
		return err
	}
	for _, replica := range replicas {
		if holder := replica.Status.RestartLeaseHolder; holder != "" {
			return newUnsafeRestartError("node %s holds the restart lease of group %d", holder, replica.Group)
		}
	}
	return nil
}

// IsFullyRecovered reports whether a node, whose status may be nil, is healthy and has nothing to catch up on.
func IsFullyRecovered(status *adminv1.NodeStatus) bool {
	return GetState(status) == StateHealthy && status.CatchUp == nil
}

// checkReplicas returns an error unless replicas are recovered and hear each other.
func checkReplicas(replicas []*adminv1.Member) error {
	for _, replica := range replicas {
		if !IsFullyRecovered(replica.Status) {
			state := DescribeState(replica.Status)
			if state == StateHealthy {
				state = "catching up"
			}
			return newUnsafeRestartError("node %s of group %d is %s%s", replica.Name, replica.Group, state, describeCatchUp(replica.Status.GetCatchUp()))
		}
	}
	for _, replica := range replicas {
		for _, link := range replica.Status.Links {
			if !link.Responsive && slices.ContainsFunc(replicas, func(peer *adminv1.Member) bool { return peer.Name == link.Peer }) {
				return newUnsafeRestartError("node %s of group %d has a broken link to %s", replica.Name, replica.Group, link.Peer)
			}
		}
	}
	return nil
}

// SelectLeaseCoordinator returns the member through which to request the lease of target, if possible one of its region.
func SelectLeaseCoordinator(status *adminv1.ClusterStatus, target *adminv1.Member) (*adminv1.Member, error) {
	if voters, majority := listReplicas(status, 0, (*adminv1.NodeStatus).GetVoting), len(status.Regions)/2+1; len(voters) < majority {
		return nil, newUnsafeRestartError("group 0, which stores the restart leases, is unavailable: it has %d voting replicas that %s reaches, and needs %d",
			len(voters), status.Reporter, majority)
	}
	getRank := func(member *adminv1.Member) (rank int) {
		for _, isPreferred := range []bool{member.Status.GetVoting(), member.Status.GetReady(), member.Region == target.Region, member.Name == status.Reporter} {
			if rank *= 2; isPreferred {
				rank++
			}
		}
		return rank
	}
	return slices.MaxFunc(status.Members, func(a, b *adminv1.Member) int { return getRank(a) - getRank(b) }), nil
}
