package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

func TestNoStateOfARunningReplicaHidesItsRebuild(t *testing.T) {
	for hidden, status := range map[string]*adminv1.NodeStatus{
		StateDraining: {Draining: true}, StateDiskFull: {DiskFull: true, DiskStalled: true}, StateDiskStalled: {DiskStalled: true},
	} {
		status.ClusterId = "id"
		require.Equal(t, hidden, DescribeState(status))
		status.Rebuilding = true
		require.Equal(t, StateRebuilding, GetState(status))
		require.Equal(t, "rebuilding and "+hidden, DescribeState(status))
	}
}

func TestRepeatedScrubTimeoutsAreAProblem(t *testing.T) {
	cluster := newHealthyStatus()
	cluster.Members[0].Status.ScrubTimeoutCount, cluster.Members[1].Status.ScrubTimeoutCount = 2, 3
	require.Equal(t, []string{"node b0 is not compared with its group: its last 3 scrub rounds timed out. Check its disk"}, listSelectedProblems(t, cluster, Selection{}))
}

func TestCommitsContinueOnlyWhileANodeAdmitsRequests(t *testing.T) {
	cluster := newHealthyStatus()
	for _, member := range cluster.Members {
		DiagnoseCluster(cluster)
		require.Equal(t, adminv1.Availability_AVAILABILITY_FULL, cluster.Availability)
		member.Status.Ready, member.Status.Draining = false, true
	}
	DiagnoseCluster(cluster)
	require.Equal(t, adminv1.Availability_AVAILABILITY_NONE, cluster.Availability)
	require.Contains(t, cluster.Summary, "none of them admits requests")
}

func TestSummaryStatesNoOutageOfAnUnreachableMajority(t *testing.T) {
	cluster := newHealthyStatus()
	for _, member := range cluster.Members[7:] {
		member.Status = nil
	}
	DiagnoseCluster(cluster)
	require.Equal(t, adminv1.Availability_AVAILABILITY_PARTIAL, cluster.Availability)
	require.Regexp(t, "^Nothing commits in group 1 through a0. Unknown whether commits continue in group 1 through other nodes: .* also blocks its partitions in the other groups", cluster.Summary)

	cluster.Members[6].Status.Links = []*adminv1.Link{{Peer: cluster.Members[7].Name, Responsive: true}}
	DiagnoseCluster(cluster)
	require.Regexp(t, "^Unknown whether commits continue in group 1", cluster.Summary, "a relay may carry the calls of a0")

	cluster.Members[4].Status, cluster.Members[6].Status.Links[0].Peer = nil, cluster.Members[4].Name
	DiagnoseCluster(cluster)
	require.Regexp(t, "^Unknown whether commits continue in group 1", cluster.Summary, "so may a path through another group")
}

func TestOverloadOfHealthyNodesIsAProblem(t *testing.T) {
	cluster := newHealthyStatus()
	cluster.Members[0].Status.Latency = &adminv1.Latency{ResultsPerS: 10_000, FailuresPerS: 90}
	cluster.Members[1].Status.Latency = &adminv1.Latency{FailuresPerS: 0.5}
	require.Empty(t, listSelectedProblems(t, cluster, Selection{}))

	cluster.Members[2].Status.Latency = &adminv1.Latency{ResultsPerS: 4000, FailuresPerS: 6000}
	require.Equal(t, []string{"60% of the writes of the last 10 s through c0 were refused or timed out, 6000 per second"}, listSelectedProblems(t, cluster, Selection{}))
	require.Empty(t, listSelectedProblems(t, cluster, Selection{AllowSlow: true}))
	require.Empty(t, listSelectedProblems(t, cluster, Selection{Groups: []int{1}}))
	DiagnoseCluster(cluster)
	require.Contains(t, cluster.Summary, "but writes have been refused")
}
