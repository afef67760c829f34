package admin

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// newClusterFile returns a cluster of the nodes a0 to e0 and a1 to e1.
func newClusterFile() *config.Cluster {
	file := config.NewCluster()
	file.Regions = []string{"a", "b", "c", "d", "e"}
	for group := range 2 {
		for _, region := range file.Regions {
			name := fmt.Sprint(region, group)
			file.Nodes = append(file.Nodes, config.Node{Name: name, Region: region, Group: group, PeerAddress: name + ":7500", ClientAddress: name + ":7400"})
		}
	}
	return file
}

func newHealthyStatus() *adminv1.ClusterStatus {
	file := newClusterFile()
	cluster := &adminv1.ClusterStatus{ClusterId: "id", Regions: file.Regions, GroupCount: 2, Reporter: "a0", Members: ListMembers(file)}
	for id, member := range cluster.Members {
		member.Status = &adminv1.NodeStatus{
			ClusterId: "id", Version: "v1", Ready: true, Voting: true, Configuration: DescribeConfiguration(file, topology.NodeID(id)),
		}
	}
	return cluster
}

func listSelectedProblems(t *testing.T, cluster *adminv1.ClusterStatus, selection Selection) []string {
	cluster = proto.CloneOf(cluster)
	DiagnoseCluster(cluster)
	require.NoError(t, selection.FilterStatus(cluster))
	return cluster.Problems
}

func TestSelectionCountsOnlyItsNodesAndTheWholeCluster(t *testing.T) {
	cluster := newHealthyStatus()
	a0, a1 := cluster.Members[0].Status, cluster.Members[5].Status
	a1.Ready, a0.Links, a1.Links = false, []*adminv1.Link{{Peer: "a1"}}, []*adminv1.Link{{Peer: "a0"}}
	for _, selection := range []Selection{{Groups: []int{0}}, {Nodes: []string{"a0", "b1"}}, {Regions: []string{"b"}}} {
		require.Empty(t, listSelectedProblems(t, cluster, selection))
	}
	for _, selection := range []Selection{{}, {Groups: []int{1}}, {Groups: []int{0}, Nodes: []string{"a1"}}, {Regions: []string{"a"}}} {
		require.Len(t, listSelectedProblems(t, cluster, selection), 3)
	}
	a1.Ready, a0.Links = true, nil
	require.Equal(t, []string{"node a1 has broken links to a0"}, listSelectedProblems(t, cluster, Selection{Groups: []int{0}}))
	cluster.ClusterId = ""
	require.NotEmpty(t, listSelectedProblems(t, cluster, Selection{Nodes: []string{"e1"}}))
}

func TestSelectionRefusesUnknownNames(t *testing.T) {
	for expected, selection := range map[string]Selection{
		`no node "a2"`: {Nodes: []string{"a0", "a2"}}, `no region "f"`: {Regions: []string{"f"}}, "no group 2": {Groups: []int{2}}, "no group -1": {Groups: []int{-1}},
	} {
		require.ErrorContains(t, selection.FilterStatus(newHealthyStatus()), expected)
	}
}

func TestDifferencesAreNamedAndDoNotStopARollingUpgrade(t *testing.T) {
	cluster := newHealthyStatus()
	cluster.Members[0].Status.Version, cluster.Members[6].Status.Version = "v2", "v2"
	cluster.Members[2].Status.Configuration.Settings["memory_budget_mib"] = "2048"
	require.Empty(t, listSelectedProblems(t, cluster, Selection{}))
	require.Equal(t, []string{
		"the version is v2 on a0, b1; v1 on b0, c0, d0, e0, a1, c1, d1, e1",
		"memory_budget_mib is 2048 on c0; 1024 on a0, b0, d0, e0, a1, b1, c1, d1 and 1 more",
	}, listSelectedProblems(t, cluster, Selection{RequireUniform: true}))
}

func TestOutdatedAddressesAreNamedEvenOnMostNodes(t *testing.T) {
	cluster, file := newHealthyStatus(), newClusterFile()
	file.Nodes[0].ClientAddress = "moved:7400"
	for id := range topology.NodeID(9) {
		cluster.Members[id].Status.Configuration = DescribeConfiguration(file, id)
		problems := listSelectedProblems(t, cluster, Selection{})
		require.Len(t, problems, 9-int(id))
		require.Contains(t, problems[0], "node "+file.Nodes[id+1].Name+" has outdated addresses")
	}
	cluster.Members[0].Status = nil
	require.Contains(t, listSelectedProblems(t, cluster, Selection{Groups: []int{1}})[0], "node e1 has other addresses in its cluster file than most nodes")
}

func TestSummarySaysWhetherCommitsContinue(t *testing.T) {
	cluster := newHealthyStatus()
	requireSummary := func(expected adminv1.Availability, expectedText string) {
		t.Helper()
		DiagnoseCluster(cluster)
		require.Equal(t, expected, cluster.Availability)
		require.Contains(t, cluster.Summary, expectedText)
	}
	cluster.Members[5].Status = nil
	requireSummary(adminv1.Availability_AVAILABILITY_FULL, "Commits continue in every group")
	cluster.Members[6].Status.DiskFull = true
	requireSummary(adminv1.Availability_AVAILABILITY_AT_RISK, "one more failure would stop group 1")
	cluster.Members[7].Status.DecisionLagMs = 5000
	requireSummary(adminv1.Availability_AVAILABILITY_PARTIAL, "stopped for the keys of group 1")
	cluster.Members[1].Status, cluster.Members[2].Status, cluster.Members[3].Status = nil, nil, nil
	requireSummary(adminv1.Availability_AVAILABILITY_NONE, "Commits have stopped")
}

func TestSummarySaysThatAFullMajorityServesReadsAndDeletions(t *testing.T) {
	cluster := newHealthyStatus()
	for _, member := range cluster.Members[2:8] {
		member.Status.DiskFull = true
	}
	DiagnoseCluster(cluster)
	require.Equal(t, adminv1.Availability_AVAILABILITY_NONE, cluster.Availability)
	require.Contains(t, cluster.Summary, "Only reads and deletions continue in groups 0, 1,")
	for _, member := range cluster.Members[2:5] {
		member.Status.DecisionLagMs = 5000
	}
	DiagnoseCluster(cluster)
	require.Contains(t, cluster.Summary, "Only reads and deletions continue in group 1,")
	for _, member := range cluster.Members {
		member.Status.Draining = true
	}
	DiagnoseCluster(cluster)
	require.NotContains(t, cluster.Summary, "continue")
}
