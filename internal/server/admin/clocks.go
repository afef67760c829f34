package admin

import (
	"time"

	"github.com/forestamp/forestamp/internal/protocol/clock"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// diagnoseClocks returns a finding for the first group whose nodes refuse conditions on time, because its wall
// clocks that are far from cluster time leave no majority. Any other wrong clock has no effect.
func diagnoseClocks(cluster *adminv1.ClusterStatus) []*adminv1.Finding {
	agreeingCounts, distantCounts := make([]int, cluster.GroupCount), make([]int, cluster.GroupCount)
	lastDistant, majority := make([]*adminv1.Member, cluster.GroupCount), len(cluster.Regions)/2+1
	for _, member := range cluster.Members {
		switch {
		case !member.Status.GetClockSynchronized():
		case getClockOffset(member).Abs() <= clock.MaxWallDistance:
			agreeingCounts[member.Group]++
		default:
			distantCounts[member.Group]++
			lastDistant[member.Group] = member
		}
	}
	for group, member := range lastDistant {
		if agreeingCounts[group] >= majority || agreeingCounts[group]+distantCounts[group] < majority {
			continue
		}
		subject, clusterTime := "a majority of the wall clocks", time.Unix(0, member.Status.ClusterTimeNs).UTC()
		if distantCounts[group] < majority {
			subject = "a wall clock that is needed for a majority"
		}
		const layout = "2006-01-02T15:04:05.999Z07:00"
		return []*adminv1.Finding{newFault(nil, "cluster time %s is over %v from %s of group %d, which refuses conditions on time; node %s reads %s",
			clusterTime.Format(layout), clock.MaxWallDistance, subject, group, member.Name, clusterTime.Add(-getClockOffset(member)).Format(layout))}
	}
	return nil
}

func getClockOffset(member *adminv1.Member) time.Duration {
	return time.Duration(member.Status.ClockOffsetMs) * time.Millisecond
}
