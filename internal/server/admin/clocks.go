package admin

import (
	"time"

	"github.com/forestamp/forestamp/internal/protocol/clock"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// maxClockOffset is the distance between cluster time and a wall clock that counts as a fault.
const maxClockOffset = time.Minute

// diagnoseClocks returns a finding for the first group in which a majority of the
// wall clocks is far from cluster time, or else that of diagnoseUnconfirmedTime. A minority has no effect on cluster time.
func diagnoseClocks(cluster *adminv1.ClusterStatus) []*adminv1.Finding {
	faultCounts := make([]int, cluster.GroupCount)
	for _, member := range cluster.Members {
		offset := getClockOffset(member)
		if !member.Status.GetClockSynchronized() || offset.Abs() <= maxClockOffset {
			continue
		}
		if faultCounts[member.Group]++; faultCounts[member.Group] > len(cluster.Regions)/2 {
			clusterTime := time.Unix(0, member.Status.ClusterTimeNs).UTC()
			return []*adminv1.Finding{newFault(nil, "cluster time %s is over %v from a majority of the wall clocks of group %d; node %s reads %s",
				clusterTime.Format(time.RFC3339), maxClockOffset, member.Group, member.Name, clusterTime.Add(-offset).Format(time.RFC3339))}
		}
	}
	return diagnoseUnconfirmedTime(cluster)
}

// diagnoseUnconfirmedTime returns a finding for the first group that refuses conditions on time, because too few of its running nodes' wall clocks agree.
func diagnoseUnconfirmedTime(cluster *adminv1.ClusterStatus) []*adminv1.Finding {
	agreeingCounts, distantMembers := make([]int, cluster.GroupCount), make([][]*adminv1.Member, cluster.GroupCount)
	for _, member := range cluster.Members {
		switch {
		case !member.Status.GetClockSynchronized():
		case getClockOffset(member).Abs() <= clock.MaxWallDistance:
			agreeingCounts[member.Group]++
		default:
			distantMembers[member.Group] = append(distantMembers[member.Group], member)
		}
	}
	for group, distant := range distantMembers {
		if majority := len(cluster.Regions)/2 + 1; agreeingCounts[group] < majority && agreeingCounts[group]+len(distant) >= majority {
			return []*adminv1.Finding{newFault(nil, "group %d refuses conditions on time: %d of its wall clocks are within %v of cluster time, and it needs %d; that of node %s is %v away",
				group, agreeingCounts[group], clock.MaxWallDistance, majority, distant[0].Name, getClockOffset(distant[0]).Abs())}
		}
	}
	return nil
}

func getClockOffset(member *adminv1.Member) time.Duration {
	return time.Duration(member.Status.GetClockOffsetMs()) * time.Millisecond
}
