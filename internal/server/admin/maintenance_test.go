package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

func TestDiagnoseClusterShowsCatchUpAndEachMismatchOnce(t *testing.T) {
	cluster := &adminv1.ClusterStatus{ClusterId: "id", Regions: []string{"a", "b", "c"}, GroupCount: 1}
	for index, progress := range []*adminv1.CatchUpProgress{
		{SnapshotBytes: 1000 << 20, CopiedBytes: 375 << 20, RemainingS: 2772.4}, {LagS: 2463, RemainingS: 0.2}, {LagS: 6},
	} {
		cluster.Members = append(cluster.Members, &adminv1.Member{Name: cluster.Regions[index], Status: &adminv1.NodeStatus{
			ClusterId: "id", Voting: true, Rebuilding: true, CatchUp: progress,
			ShardMismatches: []*adminv1.ShardMismatch{{Shard: 17, Replicas: []string{"b"}, HasMajority: true}},
		}})
	}
	DiagnoseCluster(cluster)
	require.Equal(t, []string{
		"shard 17 of group 0 is corrupt: the checksum on b is not that of a majority of the replicas",
		"node a is rebuilding: copied 37% of a snapshot of 1000 MiB, about 46m12s left",
		"node b is rebuilding: 41m3s behind, about 1s left",
		"node c is rebuilding: 6s behind",
	}, cluster.Problems)
}

func TestRebuildIsAdvisedOnlyWithinTheLimitOnLostWrites(t *testing.T) {
	cluster := &adminv1.ClusterStatus{Regions: []string{"a", "b", "c"}, Members: []*adminv1.Member{
		{Name: "a", Status: &adminv1.NodeStatus{Quarantine: &adminv1.ShardMismatch{Shard: 17}}},
		{Name: "b", Status: &adminv1.NodeStatus{Voting: true}},
		{Name: "c", Status: &adminv1.NodeStatus{Voting: true}},
	}}
	require.Contains(t, describeRepair(cluster, cluster.Members[0]), "shard 17. Stop it, move its data directory away")
	for _, status := range []*adminv1.NodeStatus{{Voting: true, Rebuilding: true}, nil} {
		cluster.Members[2].Status = status
		require.Contains(t, describeRepair(cluster, cluster.Members[0]), "only if 2 other replicas of group 0 have kept their disks; that is not confirmed for c")
	}
}

func TestQuarantineHidesNoMismatchWithoutAMajority(t *testing.T) {
	mismatch := &adminv1.ShardMismatch{Shard: 3, Replicas: []string{"a", "b", "c"}}
	cluster := &adminv1.ClusterStatus{Regions: []string{"a", "b", "c"}, Members: []*adminv1.Member{
		{Name: "a", Status: &adminv1.NodeStatus{Quarantine: &adminv1.ShardMismatch{Shard: 17}}},
		{Name: "b", Status: &adminv1.NodeStatus{Voting: true, ShardMismatches: []*adminv1.ShardMismatch{mismatch}}},
		{Name: "c", Status: &adminv1.NodeStatus{Voting: true}},
	}}
	require.Len(t, diagnoseShards(cluster), 1)
	require.Contains(t, describeRepair(cluster, cluster.Members[0]), "Keep its data directory until the other replicas have compared shard 3")
	mismatch.Replicas = []string{"b", "c"}
	require.Contains(t, describeRepair(cluster, cluster.Members[0]), "move its data directory away")
}
