package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

func TestDiagnoseClusterReportsClusterTimeFarFromAMajority(t *testing.T) {
	cluster := &adminv1.ClusterStatus{ClusterId: "id", Regions: []string{"a", "b", "c"}, GroupCount: 1}
	for _, name := range []string{"a0", "b0", "c0"} {
		cluster.Members = append(cluster.Members, &adminv1.Member{Name: name, Status: &adminv1.NodeStatus{
			ClusterId: "id", Ready: true, Voting: true, ClockSynchronized: true,
			ClusterTimeNs: time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC).UnixNano(), ClockOffsetMs: 250,
		}})
	}
	cluster.Members[0].Status.ClockOffsetMs = 3_600_000
	DiagnoseCluster(cluster)
	require.Empty(t, cluster.Problems)

	cluster.Members[2].Status.ClockOffsetMs = -3_600_000
	DiagnoseCluster(cluster)
	require.Equal(t, []string{
		"cluster time 2030-01-01T12:00:00Z is over 1m0s from a majority of the wall clocks of group 0; node c0 reads 2030-01-01T13:00:00Z",
	}, cluster.Problems)

	cluster.Members[0].Status.ClockSynchronized, cluster.Members[2].Status.ClockOffsetMs = false, 300
	DiagnoseCluster(cluster)
	require.Contains(t, cluster.Problems, "group 0 refuses conditions on time: 1 of its wall clocks are within 250ms of cluster time, and it needs 2; that of node c0 is 300ms away")
}
