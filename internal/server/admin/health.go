package admin

import (
	"fmt"
	"strings"

	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// The states of a node, in order of precedence.
const (
	StateUnreachable   = "unreachable"
	StateUninitialized = "uninitialized"
	StateQuarantined   = "quarantined"
	StateDiskFull      = "disk-full"
	StateDraining      = "draining"
	StateRebuilding    = "rebuilding"
	StateLagging       = "lagging"
	StateRestoring     = "restoring"
	StateUnavailable   = "unavailable"
	StateHealthy       = "healthy"
)

// maxLagMilliseconds is the lag above which a replica has StateLagging.
const maxLagMilliseconds = 2000

// GetState classifies a node by its status, which is nil if it did not answer.
func GetState(status *adminv1.NodeStatus) string {
	switch {
	case status == nil:
		return StateUnreachable
	case status.ClusterId == "":
		return StateUninitialized
	case status.Quarantine != nil:
		return StateQuarantined
	case status.DiskFull:
		return StateDiskFull
	case status.Draining:
		return StateDraining
	case status.Rebuilding || status.ReceivingSnapshot:
		return StateRebuilding
	case status.DecisionLagMs+status.ExecutionLagMs > maxLagMilliseconds:
		return StateLagging
	case IsRestoring(status.Restore) && status.Voting:
		return StateRestoring
	case !status.Ready:
		return StateUnavailable
	}
	return StateHealthy
}

// DiagnoseCluster sets the state of each member and the list of problems.
func DiagnoseCluster(cluster *adminv1.ClusterStatus) {
	addProblem := func(format string, arguments ...any) {
		cluster.Problems = append(cluster.Problems, fmt.Sprintf(format, arguments...))
	}
	answered := map[string]bool{}
	voterCounts := make([]int, cluster.GroupCount)
	for _, member := range cluster.Members {
		member.State = GetState(member.Status)
		answered[member.Name] = member.Status != nil && member.State != StateQuarantined
		if member.Status.GetVoting() {
			voterCounts[member.Group]++
		}
	}
	if cluster.ClusterId == "" {
		addProblem("node %s belongs to no cluster yet: run `forestamp init` for a new cluster, or check that it reaches its peers", cluster.Reporter)
		return
	}
	for group, voterCount := range voterCounts {
		if majority := len(cluster.Regions)/2 + 1; voterCount < majority {
			addProblem("group %d has %d voting replicas that %s reaches, and needs %d", group, voterCount, cluster.Reporter, majority)
		}
	}
	cluster.Problems = append(cluster.Problems, diagnoseRestore(cluster)...)
	cluster.Problems = append(cluster.Problems, diagnoseClocks(cluster)...)
	cluster.Problems = append(cluster.Problems, diagnoseShards(cluster)...)
	for _, member := range cluster.Members {
		if member.State == StateUnreachable {
			addProblem("node %s is unreachable from %s: %s", member.Name, cluster.Reporter, member.Error)
		} else if member.State == StateQuarantined {
			addProblem("node %s is quarantined: %s", member.Name, describeRepair(cluster, member))
		} else if member.State != StateHealthy && member.State != StateRestoring {
			addProblem("node %s is %s%s", member.Name, member.State, describeCatchUp(member.Status.CatchUp))
		}
		var silentPeers []string
		for _, link := range member.Status.GetLinks() {
			if !link.Responsive && answered[link.Peer] {
				silentPeers = append(silentPeers, link.Peer)
			}
		}
		if len(silentPeers) > 0 {
			addProblem("node %s has broken links to %s", member.Name, strings.Join(silentPeers, ", "))
		}
	}
}
