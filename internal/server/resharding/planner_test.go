package resharding

import (
	"fmt"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/budget"
	"github.com/forestamp/forestamp/internal/server/config"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const gib = 1 << 30

func newFile(shardCount int, groups ...int) *config.Cluster {
	file := config.NewCluster()
	file.Regions, file.ShardCount = []string{"a", "b", "c"}, shardCount
	for _, group := range groups {
		for _, region := range file.Regions {
			name := fmt.Sprint(region, group)
			file.Nodes = append(file.Nodes, config.Node{Name: name, Region: region, Group: group, PeerAddress: name + ":1", ClientAddress: name + ":2", HTTPAddress: name + ":3"})
		}
	}
	return file
}

// newTestPlanner returns the planner and the state of two healthy groups whose stores take 300 GiB of 1,000.
func newTestPlanner(t *testing.T, file *config.Cluster, newAvailableBytes int64) (*planner, *cluster.State) {
	document, err := toml.Marshal(file)
	require.NoError(t, err)
	current, target := newFile(file.ShardCount, 0, 1), &adminv1.TargetTopology{ClusterFile: string(document)}
	for _, n := range newFile(0, 2).Nodes {
		target.NewNodes = append(target.NewNodes, &adminv1.TargetTopology_NewNode{Name: n.Name, DiskBytes: 1000 * gib, AvailableBytes: newAvailableBytes})
	}
	p, err := newPlanner(current, target)
	require.NoError(t, err)
	state := cluster.NewFirstState(current.GetLayout())
	p.status = &adminv1.ClusterStatus{Regions: current.Regions, Members: admin.ListMembers(current), Groups: admin.DescribeGroups(state)}
	for _, member := range p.status.Members {
		member.Status = &adminv1.NodeStatus{ClusterId: "id", Ready: true, StoreBytes: 300 * gib, DiskBytes: 1000 * gib, AvailableBytes: 700 * gib}
	}
	return p, state
}

func TestPlanEstimatesItsTransfersAndChecksDiskSpace(t *testing.T) {
	p, state := newTestPlanner(t, newFile(12, 0, 1, 2), 310*gib)
	plan, err := p.applyTarget(state)
	require.NoError(t, err)
	require.Empty(t, plan.Obstacles)
	require.Len(t, plan.Transfers, 2)
	require.EqualValues(t, 100*gib, plan.Transfers[1].EstimatedBytes)
	require.EqualValues(t, 200*1024/DefaultRateMiB, plan.EstimatedDurationS)
	require.Equal(t, plan.EstimatedDurationS, admin.DescribeTopology(state, 0).EstimatedRemainingS)

	p, state = newTestPlanner(t, newFile(12, 0, 1, 2), 300*gib)
	plan, err = p.applyTarget(state)
	require.NoError(t, err)
	require.Len(t, plan.Obstacles, 3)
	require.Contains(t, plan.Obstacles[0], "node a2 has 307200 MiB of free disk space")

	p, state = newTestPlanner(t, newFile(12, 0), 0)
	p.status.Members[1].Status.AvailableBytes = 400 * gib
	plan, err = p.applyTarget(state)
	require.NoError(t, err)
	require.Len(t, plan.Obstacles, 1)
	require.Contains(t, plan.Obstacles[0], "node b0 has 409600 MiB")
}

func TestPlanNeedsAHealthyMajorityOfEachGroupAndTheNoncesOfNewNodes(t *testing.T) {
	for downCount, expected := range [][]string{nil, nil, {"group 1 has 1 healthy replicas, and needs 2"}} {
		p, state := newTestPlanner(t, newFile(12, 0), 0)
		for _, member := range p.status.Members[3:][:downCount] {
			member.Status = nil
		}
		plan, err := p.applyTarget(state)
		require.NoError(t, err)
		require.Equal(t, expected, plan.Obstacles)
	}
	p, state := newTestPlanner(t, newFile(12, 0, 1, 2), 900*gib)
	p.needsNonces, p.target.NewNodes[0].Nonce, p.target.NewNodes[2].Nonce = true, new(uint64(7)), new(uint64(0))
	plan, err := p.applyTarget(state)
	require.NoError(t, err)
	require.Equal(t, []string{"the new node b2 is not running at b2:2 with an empty data directory"}, plan.Obstacles)
	require.EqualValues(t, 7, state.Groups[2].Nodes[0].Nonce)
}

// The attempts that wait for a stopped group make the replicas of the other groups lag.
func TestHealthProblemNamesTheUnreachableGroupBeforeALaggingOne(t *testing.T) {
	p, _ := newTestPlanner(t, newFile(12, 0), 0)
	for _, member := range p.status.Members {
		if member.Status.ExecutionLagMs = 60_000; member.Group == 1 {
			member.Status = nil
		}
	}
	require.Equal(t, "group 1 has 0 healthy replicas, and needs 2", findHealthProblem(p.status, []int{0, 1}, nil))
	require.Equal(t, "group 0 has 0 healthy replicas, and needs 2", findHealthProblem(p.status, []int{0}, nil))
}

func TestPlanWhoseShardMapWouldOutgrowTheStateIsRefused(t *testing.T) {
	p, state := newTestPlanner(t, newFile(120_000, 0, 1, 2), 900*gib)
	_, err := p.applyTarget(state)
	require.ErrorContains(t, err, "with 40000 moved shards the cluster state would need")
}

func TestGroupThatTheTargetOmitsIsStoredWithItsCurrentAddresses(t *testing.T) {
	p, state := newTestPlanner(t, newFile(12, 0, 1), 0)
	require.NoError(t, p.recordNodes(state))
	p, _ = newTestPlanner(t, newFile(12, 0, 2), 900*gib)
	const edited topology.NodeID = 3
	p.current.Nodes[edited].PeerAddress = "edited:1"
	plan, err := p.applyTarget(state)
	require.NoError(t, err)
	require.Empty(t, plan.Obstacles)
	require.Equal(t, "edited:1", p.file.MergeState(state, 6).Nodes[edited].PeerAddress)
}

func TestStateOverridesOnlyTheAddressesThatItHasReplaced(t *testing.T) {
	moved := newFile(12, 0, 2)
	moved.Nodes[1].PeerAddress = "moved:1"
	p, state := newTestPlanner(t, moved, 900*gib)
	p.status.Members[1].Status = nil
	plan, err := p.applyTarget(state)
	require.NoError(t, err)
	require.Equal(t, []string{"b0"}, plan.ReaddressedNodes)

	file := newFile(12, 0, 1)
	file.Nodes[2].PeerAddress = "edited:1"
	var addresses []string
	for _, n := range file.MergeState(state, 0).ListNodes() {
		addresses = append(addresses, n.PeerAddress)
	}
	require.Equal(t, []string{"a0:1", "moved:1", "edited:1", "a1:1", "b1:1", "c1:1", "a2:1", "b2:1", "c2:1"}, addresses)
	require.Equal(t, "b0:1", file.MergeState(state, 1).Nodes[1].PeerAddress, "a node listens on the addresses of its own file")
}

func TestBothAddressesOfAMovedNodeAreCandidates(t *testing.T) {
	moved := newFile(12, 0, 1)
	moved.Nodes[1].PeerAddress = "moved:1"
	p, state := newTestPlanner(t, moved, 0)
	_, err := p.applyTarget(state)
	require.NoError(t, err)
	require.Empty(t, moved.ListAddressConflicts(state, 0))

	file := newFile(12, 0, 1)
	require.Equal(t, []config.AddressConflict{{ID: 1, Preferred: moved.Nodes[1], Alternative: file.Nodes[1]}}, file.ListAddressConflicts(state, 0))
	require.Empty(t, file.ListAddressConflicts(state, 1))
	state.Groups[0].Nodes[1].FormerAddresses = nil // As after an `apply` through a node that had the target as its file.
	require.Equal(t, []config.AddressConflict{{ID: 1, Preferred: file.Nodes[1], Alternative: moved.Nodes[1]}}, file.ListAddressConflicts(state, 0))
}

func TestPlanChecksTheOpenFileLimitsOnlyIfItAddsGroups(t *testing.T) {
	const limit = 230
	_, err := budget.SplitDescriptors(limit, topology.Layout{RegionCount: 3, GroupCount: 2})
	require.NoError(t, err)
	for expectedCount, file := range []*config.Cluster{newFile(12, 0), newFile(12, 0, 1, 2)} {
		p, state := newTestPlanner(t, file, 900*gib)
		p.status.Members[1].Status.OpenFileLimit = limit
		plan, err := p.applyTarget(state)
		require.NoError(t, err)
		require.Len(t, plan.Obstacles, expectedCount)
		for _, obstacle := range plan.Obstacles {
			require.Contains(t, obstacle, fmt.Sprintf("node b0: the limit on open files is %d, but storage and 8 peers", limit))
		}
	}
}

func TestOnlyTheFullDiskOfADestinationIsAnObstacle(t *testing.T) {
	for file, expected := range map[*config.Cluster][]string{newFile(12, 0, 1, 2): nil, newFile(12, 0): {"the disk of node a0 is full"}} {
		p, state := newTestPlanner(t, file, 900*gib)
		for _, member := range p.status.Members {
			member.Status.DiskFull, member.Status.Voting = true, true
		}
		plan, err := p.applyTarget(state)
		require.NoError(t, err)
		require.Equal(t, expected, plan.Obstacles)
	}
}

func TestTargetThatOnlyMovesNodesResumesNoCanceledChange(t *testing.T) {
	moved := newFile(12, 0, 1)
	moved.Nodes[1].PeerAddress = "moved:1"
	for file, isResumed := range map[*config.Cluster]bool{moved: false, newFile(12, 0, 1): true} {
		p, state := newTestPlanner(t, file, 0)
		p.status.Members[1].Status, state.ShardMap.MovedShards = nil, map[uint32]uint32{1: 0, 3: 0}
		plan, err := p.applyTarget(state)
		require.NoError(t, err)
		require.Empty(t, plan.Obstacles)
		require.Equal(t, isResumed, cluster.IsChangeUnfinished(state))
	}
}
