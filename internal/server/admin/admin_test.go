package admin

import (
	"fmt"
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

func TestCompareNamesOnlyTheGroupThatDiffers(t *testing.T) {
	newReplica := func(node string, group uint32, checksum uint64) ReplicaChecksum {
		return ReplicaChecksum{node, group, fmt.Sprint(checksum), Evidence{node, checksum, NoCopiedSlot}}
	}
	report := &ChecksumReport{Slot: 7, Replicas: []ReplicaChecksum{newReplica("a0", 0, 11), newReplica("b0", 0, 11), newReplica("a1", 1, 22), newReplica("b1", 1, 22)}}
	require.NoError(t, report.Compare())
	report.Replicas[3] = newReplica("b1", 1, 23)
	require.EqualError(t, report.Compare(), `replicas have different checksums at slot 7:
group 1, node a1: 22 (no majority shows which replica is correct)
group 1, node b1: 23 (no majority shows which replica is correct)`)
	report.Replicas = append(report.Replicas, newReplica("c1", 1, 22))
	require.EqualError(t, report.Compare(), `replicas have different checksums at slot 7:
group 1, node a1: 22
group 1, node b1: 23 (a majority contradicts it: stop it now, and rebuild it)
group 1, node c1: 22`)
	report.Replicas[4].evidence.FirstCopiedSlot = 7
	require.EqualError(t, report.Compare(), `replicas have different checksums at slot 7:
group 1, node a1: 22 (no majority shows which replica is correct)
group 1, node b1: 23 (no majority shows which replica is correct)
group 1, node c1: 22 (no majority shows which replica is correct; this one has copied from a peer, or a node of its region may have, so it does not count)`)
}

func TestChooseCutSlotIgnoresOneWrongClock(t *testing.T) {
	newStatus := func(clusterTime time.Duration) *adminv1.NodeStatus {
		return &adminv1.NodeStatus{ClusterId: "id", ClusterTimeNs: int64(clusterTime)}
	}
	require.Equal(t, state.GetEndedSlot(time.Minute+cutLead), ChooseCutSlot(newStatus(time.Minute), nil, newStatus(time.Hour), newStatus(time.Minute)))
}
