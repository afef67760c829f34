package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/state"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

func TestDiagnoseClusterListsEachProblemOnce(t *testing.T) {
	cluster := &adminv1.ClusterStatus{
		ClusterId: "id", Regions: []string{"a", "b", "c"}, GroupCount: 1, Reporter: "a0",
		Members: []*adminv1.Member{
			{Name: "a0", Status: &adminv1.NodeStatus{ClusterId: "id", Ready: true, Voting: true,
				Links: []*adminv1.Link{{Peer: "b0"}, {Peer: "c0"}}}},
			{Name: "b0", Status: &adminv1.NodeStatus{ClusterId: "id", DecisionLagMs: 5000,
				Links: []*adminv1.Link{{Peer: "a0", Responsive: true}}}},
			{Name: "c0", Error: "connection refused"},
		},
	}
	DiagnoseCluster(cluster)
	require.Equal(t, []string{
		"group 0 has 1 voting replicas that a0 reaches, and needs 2",
		"node a0 has broken links to b0",
		"node b0 is lagging",
		"node c0 is unreachable from a0: connection refused",
	}, cluster.Problems)
	require.Equal(t, StateHealthy, cluster.Members[0].State)
}

func TestChooseCutSlotIgnoresOneWrongClock(t *testing.T) {
	newStatus := func(clusterTime time.Duration) *adminv1.NodeStatus {
		return &adminv1.NodeStatus{ClusterId: "id", ClusterTimeNs: int64(clusterTime)}
	}
	require.Equal(t, state.GetEndedSlot(time.Minute+cutLead), ChooseCutSlot(newStatus(time.Minute), nil, newStatus(time.Hour), newStatus(time.Minute)))
}
