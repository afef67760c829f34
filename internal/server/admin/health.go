package admin

import (
	"fmt"
	"slices"
	"strings"
	"time"

	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// The states of a node, in order of precedence.
const (
	StateUnreachable   = "unreachable"
	StateUninitialized = "uninitialized"
	StateRemoved       = "removed"
	StateQuarantined   = "quarantined"
	StateRebuilding    = "rebuilding"
	StateDiskFull      = "disk-full"
	StateDiskStalled   = "disk-stalled"
	StateDraining      = "draining"
	StateLagging       = "lagging"
	StateStoreStalled  = "store-stalled"
	StateRestoring     = "restoring"
	StateIndexing      = "indexing"
	StateUnavailable   = "unavailable"
	StateSlow          = "slow" // Only of a Member: GetState gives such a node StateHealthy, since it serves.
	StateHealthy       = "healthy"
)

// MaxLag is the lag above which a replica has StateLagging.
const MaxLag = 2 * time.Second

const maxLagMilliseconds = float64(MaxLag / time.Millisecond)

// GetState classifies a node by its status, which is nil if it did not answer.
func GetState(status *adminv1.NodeStatus) string {
	switch {
	case status == nil:
		return StateUnreachable
	case status.ClusterId == "":
		return StateUninitialized
	case status.Removed:
		return StateRemoved
	case status.Quarantine != nil:
		return StateQuarantined
	case status.Rebuilding || status.ReceivingSnapshot:
		return StateRebuilding
	case getBlockingState(status) != "":
		return getBlockingState(status)
	case status.DecisionLagMs+status.ExecutionLagMs > maxLagMilliseconds:
		return StateLagging
	case status.StoreStalled:
		return StateStoreStalled
	case IsRestoring(status.Restore) && status.Voting:
		return StateRestoring
	case status.IndexedShare != nil && status.Voting:
		return StateIndexing
	case !status.Ready:
		return StateUnavailable
	}
	return StateHealthy
}

// getBlockingState returns the state that keeps a node from serving however far it has caught up, or "".
func getBlockingState(status *adminv1.NodeStatus) string {
	switch {
	case status.DiskFull:
		return StateDiskFull
	case status.DiskStalled:
		return StateDiskStalled
	case status.Draining:
		return StateDraining
	}
	return ""
}

// DescribeState returns the result of GetState, after StateRebuilding the state that it hides, and after StateIndexing the progress.
func DescribeState(status *adminv1.NodeStatus) string {
	state := GetState(status)
	if state == StateRebuilding && getBlockingState(status) != "" {
		return state + " and " + getBlockingState(status)
	}
	if state == StateIndexing {
		return fmt.Sprintf("%s (%d%% done)", state, int(100*status.GetIndexedShare()))
	}
	return state
}

// DiagnoseCluster sets the state of each member, the availability, the findings and the problems.
func DiagnoseCluster(cluster *adminv1.ClusterStatus) {
	for _, member := range cluster.Members {
		if member.State = GetState(member.Status); member.State == StateHealthy && member.Status.Slowness.GetIsSlow() {
			member.State = StateSlow
		}
	}
	cluster.Availability, cluster.Summary = summarizeAvailability(cluster)
	cluster.Summary = addFreezeSummary(cluster)
	if cluster.ClusterId == "" {
		cluster.Findings = []*adminv1.Finding{newFault(nil,
			"node %s belongs to no cluster yet: run `forestamp init` for a new cluster, or check that it reaches its peers", cluster.Reporter)}
	} else if IsReporterRemoved(cluster) {
		cluster.Findings = []*adminv1.Finding{newFault(nil, "node %s belongs to a removed group: ask another node, and see `forestamp topology status` before you stop this one", cluster.Reporter)}
	} else {
		cluster.Findings = slices.Concat(diagnoseQuorums(cluster), diagnoseAttestations(cluster), diagnoseRestore(cluster), diagnoseFreeze(cluster), diagnoseClocks(cluster), diagnoseShards(cluster),
			diagnoseFailedWrites(cluster), diagnoseMembers(cluster), diagnoseScrubTimeouts(cluster), diagnoseAddresses(cluster), diagnoseSettings(cluster))
	}
	cluster.Problems = Selection{}.listProblems(cluster.Findings)
}

// newFault returns a finding that concerns nodes, or the whole cluster if that is empty.
func newFault(nodes []string, format string, arguments ...any) *adminv1.Finding {
	return &adminv1.Finding{Kind: adminv1.Finding_KIND_FAULT, Text: fmt.Sprintf(format, arguments...), Nodes: nodes}
}

// listReplicas returns the names of the members of group whose status, which may be nil, matches.
func listReplicas(cluster *adminv1.ClusterStatus, group uint32, matches func(*adminv1.NodeStatus) bool) (names []string) {
	for _, member := range cluster.Members {
		if member.Group == group && matches(member.Status) {
			names = append(names, member.Name)
		}
	}
	return names
}

func matchAnyStatus(*adminv1.NodeStatus) bool { return true }

func diagnoseQuorums(cluster *adminv1.ClusterStatus) (findings []*adminv1.Finding) {
	for _, group := range ListGroups(cluster) {
		if voterCount, majority := len(listReplicas(cluster, group, (*adminv1.NodeStatus).GetVoting)), len(cluster.Regions)/2+1; voterCount < majority {
			findings = append(findings, newFault(listReplicas(cluster, group, matchAnyStatus),
				"group %d has %d voting replicas that %s reaches, and needs %d", group, voterCount, cluster.Reporter, majority))
		}
	}
	return findings
}

func diagnoseMembers(cluster *adminv1.ClusterStatus) (findings []*adminv1.Finding) {
	statuses := map[string]*adminv1.NodeStatus{}
	for _, member := range cluster.Members {
		statuses[member.Name] = member.Status
	}
	for _, member := range cluster.Members {
		switch nodes := []string{member.Name}; member.State {
		case StateHealthy, StateRestoring:
		case StateUnreachable:
			findings = append(findings, newFault(nodes, "node %s is unreachable from %s: %s", member.Name, cluster.Reporter, member.Error))
		case StateQuarantined:
			findings = append(findings, newFault(nodes, "node %s is quarantined: %s", member.Name, describeRepair(cluster, member)))
		case StateSlow:
			findings = append(findings, &adminv1.Finding{Kind: adminv1.Finding_KIND_SLOW, Nodes: nodes, Text: fmt.Sprintf(
				"node %s is slow: its process could not run for %.0f%% of the last 10 s, and its execution trailed its peers for another %.0f%%",
				member.Name, 100*member.Status.Slowness.StalledShare, 100*member.Status.Slowness.TrailingShare)})
		default:
			findings = append(findings, newFault(nodes, "node %s is %s%s", member.Name, DescribeState(member.Status), describeCatchUp(member.Status.CatchUp)))
		}
		if finding := diagnoseLinks(member, statuses); finding != nil {
			findings = append(findings, finding)
		}
	}
	return findings
}

// diagnoseLinks returns a finding about the running peers that member does not hear, or nil. If only
// one end of a link is ready, as while the other starts, the link concerns only the other.
func diagnoseLinks(member *adminv1.Member, statuses map[string]*adminv1.NodeStatus) *adminv1.Finding {
	var silentPeers, nodes []string
	for _, link := range member.Status.GetLinks() {
		peer := statuses[link.Peer]
		if link.Responsive || peer == nil || peer.Quarantine != nil {
			continue
		}
		silentPeers = append(silentPeers, link.Peer)
		if peer.Ready || !member.Status.Ready {
			nodes = append(nodes, member.Name)
		}
		if member.Status.Ready || !peer.Ready {
			nodes = append(nodes, link.Peer)
		}
	}
	if len(silentPeers) == 0 {
		return nil
	}
	slices.Sort(nodes)
	return newFault(slices.Compact(nodes), "node %s has broken links to %s", member.Name, strings.Join(silentPeers, ", "))
}
