package admin

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

func summarizeAvailability(cluster *adminv1.ClusterStatus) (adminv1.Availability, string) {
	// A replica that is cut off still votes, so it counts only while it decides slots.
	isDeciding := func(status *adminv1.NodeStatus) bool {
		return status.GetVoting() && status.DecisionLagMs <= maxLagMilliseconds
	}
	isWorking := func(status *adminv1.NodeStatus) bool { return isDeciding(status) && !status.DiskFull }
	mayAdmitRequests := func(member *adminv1.Member) bool { return isDeciding(member.Status) && !member.Status.Draining }
	isUnreachable := func(status *adminv1.NodeStatus) bool { return status == nil }
	// A replica whose execution is stalled keeps voting. It shows a lag, or stops admitting requests.
	isExecuting := func(status *adminv1.NodeStatus) bool {
		return (status.GetReady() || status.GetDraining()) && status.ExecutionLagMs <= maxLagMilliseconds
	}
	var unreachableGroups, stoppedGroups, fullGroups, stalledGroups, groupsAtRisk []string
	groups := ListServingGroups(cluster)
	for _, group := range groups {
		switch count, majority := len(listReplicas(cluster, group, isWorking)), len(cluster.Regions)/2+1; {
		case len(listReplicas(cluster, group, isUnreachable)) >= majority: // They may commit beyond a partition.
			unreachableGroups = append(unreachableGroups, strconv.Itoa(int(group)))
		case count < majority:
			stoppedGroups = append(stoppedGroups, strconv.Itoa(int(group)))
			if len(listReplicas(cluster, group, isDeciding)) >= majority && slices.ContainsFunc(cluster.Members, mayAdmitRequests) {
				fullGroups = append(fullGroups, strconv.Itoa(int(group)))
			}
		case len(listReplicas(cluster, group, isExecuting)) == 0:
			stalledGroups = append(stalledGroups, strconv.Itoa(int(group)))
		case count == majority && count < len(cluster.Regions):
			groupsAtRisk = append(groupsAtRisk, strconv.Itoa(int(group)))
		}
	}
	switch outageCount := len(unreachableGroups) + len(stoppedGroups); {
	case cluster.ClusterId == "":
		return adminv1.Availability_AVAILABILITY_NONE, fmt.Sprintf("Nothing commits through %s, which belongs to no cluster yet.", cluster.Reporter)
	case len(diagnoseRestore(cluster)) > 0:
		return adminv1.Availability_AVAILABILITY_NONE, "Clients are refused until the restore is complete."
	case len(stoppedGroups) == len(groups):
		return adminv1.Availability_AVAILABILITY_NONE, fmt.Sprintf("Commits have stopped: %s reaches no working majority of any group.", cluster.Reporter) +
			describeFullGroups(fullGroups)
	case outageCount == len(groups):
		return adminv1.Availability_AVAILABILITY_NONE, describeOutages(cluster, stoppedGroups, unreachableGroups) + describeFullGroups(fullGroups)
	case !slices.ContainsFunc(cluster.Members, func(member *adminv1.Member) bool { return member.Status.GetReady() }):
		return adminv1.Availability_AVAILABILITY_NONE, fmt.Sprintf("Nothing commits through the nodes that %s reaches: none of them admits requests.", cluster.Reporter)
	case outageCount > 0:
		return adminv1.Availability_AVAILABILITY_PARTIAL, describeOutages(cluster, stoppedGroups, unreachableGroups) + describeFullGroups(fullGroups) +
			" A transaction that was in flight to a stopped group also blocks its partitions in the other groups." + describeStalledGroups(" ", stalledGroups)
	case len(stalledGroups) > 0:
		return adminv1.Availability_AVAILABILITY_PARTIAL, describeStalledGroups("", stalledGroups)
	case len(groupsAtRisk) > 0:
		return adminv1.Availability_AVAILABILITY_AT_RISK, fmt.Sprintf("Commits continue, but one more failure would stop %s.", formatGroups(groupsAtRisk))
	case len(diagnoseFailedWrites(cluster)) > 0:
		return adminv1.Availability_AVAILABILITY_FULL, "Commits continue in every group, but writes have been refused or have timed out in the last 10 s."
	}
	return adminv1.Availability_AVAILABILITY_FULL, "Commits continue in every group."
}

func describeOutages(cluster *adminv1.ClusterStatus, stoppedGroups, unreachableGroups []string) string {
	var sentences []string
	reporter := cluster.Reporter
	if len(stoppedGroups) > 0 {
		sentences = append(sentences, fmt.Sprintf("Commits have stopped for the keys of %s, of which %s reaches no working majority.", formatGroups(stoppedGroups), reporter))
	}
	if len(unreachableGroups) > 0 && !mayRelayCalls(cluster) {
		sentences = append(sentences, fmt.Sprintf("Nothing commits in %s through %s.", formatGroups(unreachableGroups), reporter))
	}
	if len(unreachableGroups) > 0 {
		sentences = append(sentences, fmt.Sprintf("Unknown whether commits continue in %s through other nodes: a majority of the replicas is down, or %s is cut off from it.",
			formatGroups(unreachableGroups), reporter))
	}
	return strings.Join(sentences, " ")
}

// mayRelayCalls reports whether a node that the reporter reaches hears one that the reporter does not. Any such path can carry a transaction.
func mayRelayCalls(cluster *adminv1.ClusterStatus) bool {
	return slices.ContainsFunc(cluster.Members, func(member *adminv1.Member) bool {
		return slices.ContainsFunc(member.Status.GetLinks(), func(link *adminv1.Link) bool {
			peer, _ := FindMember(cluster, link.Peer)
			return link.Responsive && peer != nil && peer.Status == nil
		})
	})
}

func describeStalledGroups(prefix string, groups []string) string {
	if len(groups) == 0 {
		return ""
	}
	return fmt.Sprintf("%sCommits are delayed or have stopped for the keys of %s: a majority votes, but no replica keeps up with execution.", prefix, formatGroups(groups))
}

func describeFullGroups(groups []string) string {
	if len(groups) == 0 {
		return ""
	}
	return fmt.Sprintf(" Only reads and deletions continue in %s, for lack of disk space.", formatGroups(groups))
}

func formatGroups(groups []string) string {
	if len(groups) == 1 {
		return "group " + groups[0]
	}
	return "groups " + formatNames(groups)
}
