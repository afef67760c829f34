package admin

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// listHealthyMembers returns two groups of three replicas.
func listHealthyMembers() (members []*adminv1.Member) {
	for id := range 6 {
		members = append(members, &adminv1.Member{Name: fmt.Sprintf("r%dn%d", id%3, id/3), Region: fmt.Sprint("r", id%3), Group: uint32(id / 3),
			Status: &adminv1.NodeStatus{ClusterId: "id", Ready: true, Voting: true}})
	}
	return members
}

func TestUnhealthyReplicaBlocksOnlyTheRestartOfItsPeers(t *testing.T) {
	for expected, injectFault := range map[string]func(*adminv1.Member){
		"is unreachable":            func(m *adminv1.Member) { m.Status = nil },
		"is rebuilding":             func(m *adminv1.Member) { m.Status.Rebuilding = true },
		"is draining":               func(m *adminv1.Member) { m.Status.Draining = true },
		"is lagging":                func(m *adminv1.Member) { m.Status.ExecutionLagMs = 3000 },
		"is catching up: 9s behind": func(m *adminv1.Member) { m.Status.CatchUp = &adminv1.CatchUpProgress{LagS: 9} },
		"has a broken link to r2n0": func(m *adminv1.Member) { m.Status.Links = []*adminv1.Link{{Peer: "r2n0"}} },
		"is rebuilding: copied 50% of a snapshot of 2 MiB": func(m *adminv1.Member) {
			m.Status.ReceivingSnapshot, m.Status.CatchUp = true, &adminv1.CatchUpProgress{SnapshotBytes: 2 << 20, CopiedBytes: 1 << 20}
		},
	} {
		members := listHealthyMembers()
		injectFault(members[1])
		expectedError := UnsafeRestartError("node r1n0 of group 0 " + expected)
		require.Equal(t, expectedError, GrantRestartLease(new(cluster.State), members, members[0], 0, time.Minute))
		require.Equal(t, expectedError, CheckGroupRestartable(members[:3]))
		require.NoError(t, GrantRestartLease(new(cluster.State), members, members[1], 0, time.Minute))
		require.NoError(t, GrantRestartLease(new(cluster.State), members, members[3], 0, time.Minute))
	}
}

func TestRestartLeaseCoversAGroupAndARegion(t *testing.T) {
	members, state := listHealthyMembers(), new(cluster.State)
	grantLease := func(id int, now time.Duration) error { // As in Store.UpdateState, a refusal discards the change.
		next, _, err := cluster.PrepareUpdate(state, 0, func(next *cluster.State) error {
			return GrantRestartLease(next, members, members[id], now, time.Minute)
		})
		if err == nil {
			state = next
		}
		return err
	}
	state = cluster.NewFirstState(topology.Layout{RegionCount: 3, GroupCount: 2, ShardCount: 4})
	require.NoError(t, grantLease(0, 0))
	require.ErrorContains(t, grantLease(1, time.Second), "r0n0 holds the restart lease of group 0 until it is healthy again, for at most 59s")
	require.ErrorContains(t, grantLease(3, 0), "r0n0 holds the restart lease of region r0")
	require.NoError(t, grantLease(4, 0))
	require.NoError(t, grantLease(0, 0))

	members[0].Status.Draining = true
	require.ErrorContains(t, grantLease(2, time.Hour), "r0n0 of group 0 is draining", "the lease has expired")
	members[0].Status.Draining = false
	ReleaseRestartLease(state, members[2])
	require.Equal(t, "r0n0", GetRestartLeaseHolder(state, 0, 0))
	ReleaseRestartLease(state, members[0])
	require.NoError(t, grantLease(2, 0))
}
