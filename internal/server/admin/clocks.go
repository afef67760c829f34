package admin

import (
	"time"

	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// maxClockOffset is the distance between cluster time and a wall clock that counts as a fault.
const maxClockOffset = time.Minute

// diagnoseClocks returns a finding for the first group in which a majority of the
// wall clocks is far from cluster time. A minority has no effect on cluster time.
func diagnoseClocks(cluster *adminv1.ClusterStatus) []*adminv1.Finding {
	faultCounts := make([]int, cluster.GroupCount)
	for _, member := range cluster.Members {
		offset := time.Duration(member.Status.GetClockOffsetMs()) * time.Millisecond
		if !member.Status.GetClockSynchronized() || offset.Abs() <= maxClockOffset {
			continue
		}
		if faultCounts[member.Group]++; faultCounts[member.Group] > len(cluster.Regions)/2 {
			clusterTime := time.Unix(0, member.Status.ClusterTimeNs).UTC()
			return []*adminv1.Finding{newFault(nil, "cluster time %s is over %v from a majority of the wall clocks of group %d; node %s reads %s",
				clusterTime.Format(time.RFC3339), maxClockOffset, member.Group, member.Name, clusterTime.Add(-offset).Format(time.RFC3339))}
		}
	}
	return nil
}
