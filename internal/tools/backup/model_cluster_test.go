package backup_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/tools/backup"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

const modelRegionCount, modelMaxGroupCount, modelShardCount = 3, 5, 12

// modelCluster is a cluster of mock nodes whose groups change, and which keep cuts and the state of a restore.
type modelCluster struct {
	members []*adminv1.Member // Of all groups that it can have.

	mutex  sync.Mutex
	nodes  []*modelNode
	slot   uint64
	groups []*adminv1.GroupStatus
	owners [modelShardCount]int
	// statuses holds the status after each change, any of which a node that is cut off may report.
	statuses         []*adminv1.ClusterStatus
	shardMapRevision uint64
	activeVersion    uint32
	isGroupZeroDown  bool
	// occupiedShard holds a client's key, unless it is -1.
	occupiedShard int
	// onCall, if not nil, runs with the mutex before each export and each AdvanceRestore.
	onCall func()
}

type modelNode struct {
	*mockReplica
	model *modelCluster
	name  string
	// Guarded by model.mutex.
	cuts       map[uint64]cluster.ShardSet
	restore    *adminv1.Restore
	hasExpired bool
}

func startModelCluster(t *testing.T, groupCount int) *modelCluster {
	layout := topology.Layout{RegionCount: modelRegionCount, GroupCount: modelMaxGroupCount, ShardCount: modelShardCount}
	m := &modelCluster{slot: 2, activeVersion: wire.MaxVersion, occupiedShard: -1}
	for id := range topology.NodeID(layout.NodeCount()) {
		node := &modelNode{mockReplica: &mockReplica{layout: layout, group: layout.GetGroup(id)}, model: m, name: fmt.Sprint("node", id), cuts: map[uint64]cluster.ShardSet{}}
		node.status.Store(new(adminv1.NodeStatus))
		m.nodes, m.members = append(m.nodes, node), append(m.members, &adminv1.Member{Name: node.name, Group: uint32(node.group), ClientAddress: startAdminServer(t, node)})
	}
	for range groupCount {
		m.groups = append(m.groups, &adminv1.GroupStatus{Phase: clusterv1.Group_ACTIVE})
	}
	for shard := range m.owners {
		m.owners[shard] = shard % groupCount
	}
	m.recordStatus()
	return m
}

func (m *modelCluster) runLocked(run func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	run()
}

func (m *modelCluster) recordStatus() {
	m.slot += 2
	status := &adminv1.ClusterStatus{
		ClusterId: "cluster", Regions: make([]string, modelRegionCount), GroupCount: uint32(len(m.groups)), ShardCount: modelShardCount, Groups: m.groups,
		ShardMap: &clusterv1.ShardMap{ShardCount: modelShardCount, InitialGroupCount: uint32(len(m.groups)), Revision: m.shardMapRevision},
	}
	if len(m.statuses) > 0 {
		status.ShardMap.InitialGroupCount = m.statuses[0].GroupCount
	}
	status.ShardMap.MovedShards = map[uint32]uint32{}
	for shard, owner := range m.owners {
		status.ShardMap.MovedShards[uint32(shard)] = uint32(owner)
	}
	status.Members = slices.DeleteFunc(slices.Clone(m.members), func(member *adminv1.Member) bool { return !m.hasGroup(int(member.Group)) })
	m.statuses = append(m.statuses, proto.CloneOf(status))
}

func (m *modelCluster) hasGroup(group int) bool {
	return group < len(m.groups) && m.groups[group].Phase != clusterv1.Group_REMOVED
}

func (m *modelCluster) listGroups(phase clusterv1.Group_Phase) (groups []int) {
	for id, group := range m.groups {
		if group.Phase == phase {
			groups = append(groups, id)
		}
	}
	return groups
}

// addGroup starts nodes that take their identity from group 0.
func (m *modelCluster) addGroup() {
	for _, node := range m.nodes[len(m.groups)*modelRegionCount:][:modelRegionCount] {
		node.restore, node.hasExpired = m.nodes[0].restore, m.nodes[0].hasExpired
	}
	m.groups = append(m.groups, &adminv1.GroupStatus{Phase: clusterv1.Group_JOINING})
	m.recordStatus()
}

// activateGroup also moves shards to group.
func (m *modelCluster) activateGroup(group int, shards ...int) {
	m.groups[group].Phase = clusterv1.Group_ACTIVE
	for _, shard := range shards {
		m.owners[shard] = group
		m.shardMapRevision++
	}
	m.recordStatus()
}

func (m *modelCluster) removeGroup(group int) {
	for shard, owner := range m.owners {
		if owner == group {
			m.owners[shard] = 0
		}
	}
	m.shardMapRevision++
	m.groups[group] = &adminv1.GroupStatus{Phase: clusterv1.Group_REMOVED, LastSlot: m.slot}
	m.recordStatus()
}

func (m *modelCluster) changeRandomly(random *rand.Rand) {
	active, joining := m.listGroups(clusterv1.Group_ACTIVE), m.listGroups(clusterv1.Group_JOINING)
	shards := random.Perm(modelShardCount)[:random.IntN(6)]
	switch kind := random.IntN(4); {
	case kind <= 1 && len(joining) > 0:
		m.activateGroup(joining[0], shards...)
	case kind <= 1 && len(m.groups) < modelMaxGroupCount:
		m.addGroup()
	case kind == 2 && len(active) > 1:
		m.removeGroup(active[1+random.IntN(len(active)-1)])
	default:
		m.activateGroup(active[random.IntN(len(active))], shards...)
	}
}

// getCluster returns what a command learns from an endpoint that has missed the last missedCount changes.
func (m *modelCluster) getCluster(missedCount int) (c backup.Cluster) {
	m.runLocked(func() { c.Status = m.statuses[max(len(m.statuses)-1-missedCount, 0)] })
	return c
}

// countNodes returns the number of current nodes that isCounted accepts.
func (m *modelCluster) countNodes(isCounted func(*modelNode) bool) (nodeCount int) {
	m.runLocked(func() {
		for _, node := range m.nodes {
			if m.hasGroup(node.group) && isCounted(node) {
				nodeCount++
			}
		}
	})
	return nodeCount
}

func (n *modelNode) GetNodeStatus(context.Context, *adminv1.GetNodeStatusRequest) (status *adminv1.NodeStatus, _ error) {
	n.model.runLocked(func() {
		status = newMockStatus(n.name)
		status.Restore, status.Versions.Active = n.restore, n.model.activeVersion
	})
	return status, nil
}

func (n *modelNode) GetClusterStatus(context.Context, *adminv1.GetClusterStatusRequest) (*adminv1.ClusterStatus, error) {
	return n.model.getCluster(0).Status, nil
}

func (n *modelNode) GetTopologyStatus(context.Context, *adminv1.GetTopologyStatusRequest) (status *adminv1.TopologyStatus, err error) {
	n.model.runLocked(func() {
		if status = (&adminv1.TopologyStatus{Groups: n.model.statuses[len(n.model.statuses)-1].Groups}); n.model.isGroupZeroDown {
			err = errUnreachable
		}
	})
	return status, err
}

func (n *modelNode) GetReadSlot(context.Context, *adminv1.GetReadSlotRequest) (response *adminv1.GetReadSlotResponse, _ error) {
	n.model.runLocked(func() { response = &adminv1.GetReadSlotResponse{Slot: n.model.slot} })
	return response, nil
}

func (n *modelNode) HoldCut(_ context.Context, request *adminv1.HoldCutRequest) (*adminv1.HoldCutResponse, error) {
	m := n.model
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if request.IsNew {
		m.slot = max(m.slot, request.Slot)
		n.cuts[request.Slot] = cluster.NewShardSet(modelShardCount, func(shard int) bool { return m.owners[shard] == n.group })
	}
	owned, isHeld := n.cuts[request.Slot]
	if !isHeld || !m.hasGroup(n.group) {
		return nil, errCutNotHeld
	} else if request.LeaseS == 0 {
		delete(n.cuts, request.Slot)
	}
	return &adminv1.HoldCutResponse{OwnedShards: owned}, nil
}

func (n *modelNode) Export(request *adminv1.ExportRequest, stream adminv1.Admin_ExportServer) error {
	var isServed, hasClientKey bool
	n.model.runLocked(func() {
		if n.model.onCall != nil {
			n.model.onCall()
		}
		owned, isHeld := n.cuts[request.Slot]
		isServed = isHeld && n.model.hasGroup(n.group) && !slices.ContainsFunc(request.HeldShards.GetShards(), func(shard uint32) bool { return !owned.HasShard(int(shard)) })
		hasClientKey = n.model.occupiedShard >= 0 && n.model.owners[n.model.occupiedShard] == n.group
	})
	switch {
	case request.HeldShards == nil && hasClientKey:
		return stream.Send(&adminv1.ExportResponse{Rows: []*adminv1.Row{{Key: []byte("client")}}})
	case request.HeldShards == nil:
		return nil
	case !isServed:
		return errCutNotHeld
	}
	return n.mockReplica.Export(request, stream)
}

func (n *modelNode) AdvanceRestore(_ context.Context, request *adminv1.AdvanceRestoreRequest) (response *adminv1.AdvanceRestoreResponse, _ error) {
	n.model.runLocked(func() {
		if n.model.onCall != nil {
			n.model.onCall()
		}
		previous := n.restore
		if admin.CanAdvanceRestore(previous, request.Restore) {
			n.restore = admin.MergeRestores(previous, request.Restore)
		}
		response = &adminv1.AdvanceRestoreResponse{Previous: previous, Current: n.restore}
	})
	return response, nil
}

func (*modelNode) FenceCalls(context.Context, *adminv1.FenceCallsRequest) (*adminv1.FenceCallsResponse, error) {
	return new(adminv1.FenceCallsResponse), nil
}

func (n *modelNode) ExpireRequests(context.Context, *adminv1.ExpireRequestsRequest) (response *adminv1.ExpireRequestsResponse, _ error) {
	n.model.runLocked(func() { response, n.hasExpired = &adminv1.ExpireRequestsResponse{IsChanged: !n.hasExpired}, true })
	return response, nil
}

func isNodeOpen(node *modelNode) bool { return !admin.IsRestoring(node.restore) }

func isNodeClosed(node *modelNode) bool { return admin.IsRestoring(node.restore) }
