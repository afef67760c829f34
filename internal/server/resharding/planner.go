package resharding

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/budget"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/server/storage/space"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

const (
	// DefaultRateMiB is the default of adminv1.TargetTopology.RateMibPerS.
	DefaultRateMiB = 128
	// A destination needs neededSpacePercent of the bytes that it receives, for their compactions and records.
	neededSpacePercent = 150
	// reservedStateBytes of the cluster state are for the leases and an open move.
	reservedStateBytes = 24 << 10
)

// planner turns a target into an update of the cluster state. It does no I/O.
type planner struct {
	current, file *config.Cluster // The nodes in effect, and those of the target.
	target        *adminv1.TargetTopology
	status        *adminv1.ClusterStatus
	needsNonces   bool

	plan *adminv1.TopologyPlan
}

// newPlanner returns an error if the target's file is invalid, or contradicts what init has fixed.
func newPlanner(current *config.Cluster, target *adminv1.TargetTopology) (*planner, error) {
	file, err := config.Parse([]byte(target.GetClusterFile()))
	if err != nil {
		return nil, err
	}
	for _, setting := range [][3]any{
		{"regions", file.Regions, current.Regions}, {"shard_count", file.ShardCount, current.ShardCount},
		{"request_window_s", file.RequestWindowSeconds, current.RequestWindowSeconds},
	} {
		if fmt.Sprint(setting[1]) != fmt.Sprint(setting[2]) {
			return nil, fmt.Errorf("%s is %v, but init has fixed it at %v", setting[:]...)
		}
	}
	if (file.TLSDirectory == "") != (current.TLSDirectory == "") {
		return nil, fmt.Errorf("tls_directory is %q, but %q on the running nodes; all nodes or none use TLS", file.TLSDirectory, current.TLSDirectory)
	}
	return &planner{current: current, file: file, target: target}, nil
}

// applyTarget modifies state, and describes that. After an error or with an obstacle, state must be discarded.
func (p *planner) applyTarget(state *cluster.State) (*adminv1.TopologyPlan, error) {
	previous, isRepeated := state.TopologyChange, cluster.IsChangeUnfinished(state)
	p.plan = new(adminv1.TopologyPlan)
	if err := cluster.StartChange(state, p.file.ListGroups()); err != nil {
		return nil, err
	}
	if err := p.recordNodes(state); err != nil {
		return nil, err
	}
	change := state.TopologyChange
	// A target that only moves nodes does not resume a canceled change: its groups lack those replicas.
	if !isRepeated && len(p.plan.ReaddressedNodes) > 0 && len(change.GetAddedGroups())+len(change.GetRemovedGroups()) == 0 {
		state.TopologyChange, change = previous, previous
	}
	if !isRepeated && change == previous {
		return p.plan, nil
	}
	change.RateMibPerS = cmp.Or(p.target.RateMibPerS, change.RateMibPerS, DefaultRateMiB)
	p.plan.AddedGroups, p.plan.RemovedGroups, p.plan.RateMibPerS = change.AddedGroups, change.RemovedGroups, change.RateMibPerS
	totalBytes, incomingBytes := p.addTransfers(state)
	p.plan.EstimatedDurationS = slices.Max(incomingBytes) / (uint64(change.RateMibPerS) << 20)
	if !isRepeated {
		if err := checkFinalSize(state); err != nil {
			return nil, err
		}
		change.ShardBytes = totalBytes / uint64(max(change.ShardCount, 1))
		p.checkSpace(incomingBytes)
		p.checkOpenFileLimits(state)
		groups := cluster.ListGroupsInPhase(state, clusterv1.Group_ACTIVE, clusterv1.Group_DRAINING)
		if problem := findHealthProblem(p.status, groups, listDestinations(state)); problem != "" {
			p.addObstacle("%s", problem)
		}
	}
	return p.plan, nil
}

// checkFinalSize returns an error if the change of state would stop because its shard map outgrows the cluster state.
func checkFinalSize(state *cluster.State) error {
	final := proto.CloneOf(state)
	if final.ShardMap.MovedShards == nil {
		final.ShardMap.MovedShards = map[uint32]uint32{}
	}
	for _, move := range cluster.PlanMoves(state) {
		final.ShardMap.MovedShards[uint32(move.Shard)] = uint32(move.Destination)
	}
	if size := proto.Size(final) + reservedStateBytes; size > cluster.MaxStateBytes {
		return fmt.Errorf("with %d moved shards the cluster state would need %d bytes, and the limit is %d; migrate to a new cluster instead",
			len(final.ShardMap.MovedShards), size, cluster.MaxStateBytes)
	}
	return nil
}

func (p *planner) addObstacle(format string, arguments ...any) {
	p.plan.Obstacles = append(p.plan.Obstacles, fmt.Sprintf(format, arguments...))
}

// recordNodes gives each group of state its nodes, with the target's addresses.
func (p *planner) recordNodes(state *cluster.State) error {
	layout, owners := p.current.GetLayout(), map[string]string{}
	for _, id := range cluster.ListGroups(state) {
		group := state.Groups[id]
		for region := range layout.RegionCount {
			current, target := getNode(p.current, region, id), getNode(p.file, region, id)
			if region == len(group.Nodes) {
				n, err := p.newNode(group.Phase, current, target)
				if err != nil {
					return err
				}
				group.Nodes = append(group.Nodes, n)
			}
			n := group.Nodes[region]
			if target.Name != "" && target.Name != n.Name {
				return fmt.Errorf("the target's node of group %d in region %s is %q, expected %q: a node keeps its name, and a new group needs a new ID", id, target.Region, target.Name, n.Name)
			} else if target.Name != "" {
				p.changeAddresses(n, current, target)
			} else if current.Name == n.Name { // A node whose file omits the group has only these addresses.
				p.changeAddresses(n, current, current)
			}
			for _, unique := range []string{n.Name, n.Addresses.Peer, n.Addresses.Client, n.Addresses.Http} {
				if owner := owners[unique]; owner != "" {
					return fmt.Errorf("node %s of group %d has the name or address %q, which %s keeps until its group is removed", n.Name, id, unique, owner)
				}
				owners[unique] = fmt.Sprintf("node %s of group %d", n.Name, id)
			}
		}
	}
	return nil
}

func getNode(file *config.Cluster, region, group int) config.Node {
	if id := file.GetLayout().GetNode(region, group); int(id) < len(file.Nodes) {
		return file.Nodes[id]
	}
	return config.Node{Region: file.Regions[region], Group: group}
}

// newNode returns the entry of a node that the state lacks: one of init, or of a group that the target adds.
func (p *planner) newNode(phase clusterv1.Group_Phase, current, target config.Node) (*clusterv1.Node, error) {
	if phase != clusterv1.Group_JOINING {
		if current = cmp.Or(current, target); current.Name == "" {
			return nil, fmt.Errorf("the cluster file of node %s lacks group %d; use a node whose file has every group until the first change", p.status.Reporter, current.Group)
		}
		return &clusterv1.Node{Name: current.Name, Addresses: current.EncodeAddresses()}, nil
	}
	reported := p.findNewNode(target.Name)
	if reported == nil || p.needsNonces && reported.Nonce == nil {
		p.addObstacle("the new node %s is not running at %s with an empty data directory", target.Name, target.ClientAddress)
	}
	return &clusterv1.Node{Name: target.Name, Addresses: target.EncodeAddresses(), Nonce: reported.GetNonce()}, nil
}

func (p *planner) findNewNode(name string) *adminv1.TargetTopology_NewNode {
	if index := slices.IndexFunc(p.target.NewNodes, func(n *adminv1.TargetTopology_NewNode) bool { return n.Name == name }); index >= 0 {
		return p.target.NewNodes[index]
	}
	return nil
}

// changeAddresses gives n the addresses of target. A running node would thereby be cut off, so that is an obstacle.
func (p *planner) changeAddresses(n *clusterv1.Node, current, target config.Node) {
	formerAddresses := append(n.FormerAddresses, n.Addresses)
	if n.Addresses = target.EncodeAddresses(); current.Name != "" && !proto.Equal(current.EncodeAddresses(), n.Addresses) {
		formerAddresses, p.plan.ReaddressedNodes = append(formerAddresses, current.EncodeAddresses()), append(p.plan.ReaddressedNodes, n.Name)
		if member, _ := admin.FindMember(p.status, n.Name); member.GetStatus() != nil {
			p.addObstacle("node %s gets other addresses, but still runs at %s; stop it first", n.Name, current.PeerAddress)
		}
	}
	n.FormerAddresses = nil
	for _, former := range formerAddresses {
		if isEqual := func(other *clusterv1.Node_Addresses) bool { return proto.Equal(former, other) }; !isEqual(n.Addresses) && !slices.ContainsFunc(n.FormerAddresses, isEqual) {
			n.FormerAddresses = append(n.FormerAddresses, former)
		}
	}
}

// addTransfers adds the moves of state to the plan, and returns their size, in all and by destination.
func (p *planner) addTransfers(state *cluster.State) (totalBytes uint64, incomingBytes []uint64) {
	storeBytes, shardCounts := make([]uint64, len(state.Groups)), cluster.CountShards(state)
	for _, member := range p.status.Members {
		if int(member.Group) < len(storeBytes) {
			storeBytes[member.Group] = max(storeBytes[member.Group], uint64(member.Status.GetStoreBytes()))
		}
	}
	incomingBytes = make([]uint64, len(state.Groups))
	transfers := map[[2]int]*adminv1.TopologyPlan_Transfer{}
	for _, move := range cluster.PlanMoves(state) {
		pair, byteCount := [2]int{move.Source, move.Destination}, storeBytes[move.Source]/uint64(shardCounts[move.Source])
		if transfers[pair] == nil {
			transfers[pair] = &adminv1.TopologyPlan_Transfer{SourceGroup: uint32(move.Source), DestinationGroup: uint32(move.Destination)}
			p.plan.Transfers = append(p.plan.Transfers, transfers[pair])
		}
		transfers[pair].ShardCount++
		transfers[pair].EstimatedBytes += byteCount
		totalBytes, incomingBytes[move.Destination] = totalBytes+byteCount, incomingBytes[move.Destination]+byteCount
	}
	slices.SortFunc(p.plan.Transfers, func(a, b *adminv1.TopologyPlan_Transfer) int {
		return cmp.Or(cmp.Compare(a.SourceGroup, b.SourceGroup), cmp.Compare(a.DestinationGroup, b.DestinationGroup))
	})
	return totalBytes, incomingBytes
}

// checkSpace adds an obstacle for each node that has reported too little space for the incomingBytes of its group.
func (p *planner) checkSpace(incomingBytes []uint64) {
	for _, n := range p.file.ListNodes() {
		member, _ := admin.FindMember(p.status, n.Name)
		disk := space.Sample{TotalBytes: member.GetStatus().GetDiskBytes(), AvailableBytes: member.GetStatus().GetAvailableBytes()}
		if reported := p.findNewNode(n.Name); reported != nil {
			disk = space.Sample{TotalBytes: reported.DiskBytes, AvailableBytes: reported.AvailableBytes}
		}
		missingBytes := int64(incomingBytes[n.Group])*neededSpacePercent/100 - disk.GetRoom(space.NewData)
		if incomingBytes[n.Group] > 0 && missingBytes > 0 {
			p.addObstacle("node %s has %d MiB of free disk space, expected at least %d MiB for the %d MiB that it would receive",
				n.Name, disk.AvailableBytes>>20, (disk.AvailableBytes+missingBytes)>>20, incomingBytes[n.Group]>>20)
		}
	}
}

// checkOpenFileLimits adds an obstacle for each node whose limit on open files is too low for the peers that state adds.
func (p *planner) checkOpenFileLimits(state *cluster.State) {
	layout := topology.Layout{RegionCount: len(p.file.Regions), GroupCount: len(cluster.ListGroups(state))}
	for _, member := range p.status.Members {
		if limit := member.Status.GetOpenFileLimit(); limit > 0 && len(p.plan.AddedGroups) > 0 {
			if _, err := budget.SplitDescriptors(int(limit), layout); err != nil {
				p.addObstacle("node %s: %v", member.Name, err)
			}
		}
	}
}

// listDestinations returns the groups that have yet to receive shards in the change of state.
func listDestinations(state *cluster.State) (destinations []int) {
	for _, move := range cluster.PlanMoves(state) {
		destinations = append(destinations, move.Destination)
	}
	slices.Sort(destinations)
	return slices.Compact(destinations)
}

// findHealthProblem returns why no shard should move among groups, or "". A move must survive the loss of any
// minority, so it waits only for a majority, for a full disk in destinations, and for a restore.
func findHealthProblem(status *adminv1.ClusterStatus, groups, destinations []int) string {
	healthyCounts, unreachableCounts := map[int]int{}, map[int]int{}
	for _, member := range status.Members {
		switch {
		case member.Status == nil:
			unreachableCounts[int(member.Group)]++
		case admin.IsRestoring(member.Status.GetRestore()):
			return "a restore is unfinished"
		case member.Status.GetDiskFull() && slices.Contains(destinations, int(member.Group)):
			return fmt.Sprintf("the disk of node %s is full", member.Name)
		case admin.GetState(member.Status) == admin.StateHealthy, admin.GetState(member.Status) == admin.StateDiskFull && member.Status.Voting:
			healthyCounts[int(member.Group)]++
		}
	}
	// A stopped group makes the others lag, so it is named first.
	for _, group := range slices.SortedStableFunc(slices.Values(groups), func(a, b int) int { return unreachableCounts[b] - unreachableCounts[a] }) {
		if majority := len(status.Regions)/2 + 1; healthyCounts[group] < majority {
			return fmt.Sprintf("group %d has %d healthy replicas, and needs %d", group, healthyCounts[group], majority)
		}
	}
	return ""
}
