package admin

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/topology"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

// AddGroups describes the groups and the shard map of state in status, and its change at cluster time now.
func AddGroups(status *adminv1.ClusterStatus, state *cluster.State, now time.Duration) {
	status.GroupCount, status.ShardMap = max(status.GroupCount, uint32(len(state.Groups))), state.ShardMap
	status.Topology = DescribeTopology(state, now)
	status.Groups, status.Topology.Groups = status.Topology.Groups, nil
}

// DescribeGroups returns the status of each group of state, by ID.
func DescribeGroups(state *cluster.State) (groups []*adminv1.GroupStatus) {
	for id, count := range cluster.CountShards(state) {
		groups = append(groups, &adminv1.GroupStatus{Phase: state.Groups[id].Phase, ShardCount: uint32(count), LastSlot: state.Groups[id].LastSlot})
	}
	return groups
}

// GetLayout returns the layout that the reporter of status knows.
func GetLayout(status *adminv1.ClusterStatus) topology.Layout {
	layout := topology.Layout{RegionCount: len(status.Regions), GroupCount: int(status.GroupCount), ShardCount: int(status.ShardCount)}
	if status.ShardMap == nil {
		return layout
	}
	state := &cluster.State{ShardMap: status.ShardMap}
	for _, group := range status.Groups {
		state.Groups = append(state.Groups, &clusterv1.Group{Phase: group.Phase})
	}
	return cluster.GetLayout(state, layout)
}

// ListGroups returns the IDs of the groups of status that are not removed.
func ListGroups(status *adminv1.ClusterStatus) []uint32 {
	return listGroupsExcept(status, clusterv1.Group_REMOVED)
}

// IsReporterRemoved reports whether status is from a node whose group has been removed.
func IsReporterRemoved(status *adminv1.ClusterStatus) bool {
	reporter, _ := FindMember(status, status.Reporter)
	return reporter.GetStatus().GetRemoved()
}

// ListServingGroups omits from ListGroups those on which no call can depend yet.
func ListServingGroups(status *adminv1.ClusterStatus) []uint32 {
	return listGroupsExcept(status, clusterv1.Group_JOINING, clusterv1.Group_REMOVED)
}

func listGroupsExcept(status *adminv1.ClusterStatus, phases ...clusterv1.Group_Phase) (ids []uint32) {
	for id := range status.GroupCount {
		if int(id) >= len(status.Groups) || !slices.Contains(phases, status.Groups[id].Phase) {
			ids = append(ids, id)
		}
	}
	return ids
}
