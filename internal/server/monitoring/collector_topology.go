package monitoring

import (
	"slices"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/server/admin"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// collectTopology exports the latest change of the topology, as of the cluster state that the node knows.
func (c statusCollector) collectTopology(writer metricWriter) {
	m := c.monitor
	state := m.sources.Replica.GetClusterStore().GetCachedState()
	status, shardCount := admin.DescribeTopology(state, 0), uint32(0)
	if group := m.Layout.GetGroup(m.Self); group < len(status.Groups) {
		shardCount = status.Groups[group].ShardCount
	}
	servingGroups := admin.ListServingGroups(&adminv1.ClusterStatus{GroupCount: uint32(len(status.Groups)), Groups: status.Groups})
	if m.sources.Identity.GetClusterID() == "" {
		servingGroups = nil // The cluster file of an empty node may list groups that have not been added yet.
	}
	writer.writeGauge("cluster_groups", "Replica groups on which calls can depend: those that are neither joining nor removed.", float64(len(servingGroups)), nil)
	writer.writeFlag("group_serving", "This node's group is one of those.", slices.Contains(servingGroups, uint32(m.Layout.GetGroup(m.Self))) && !m.IsRemoved(), nil)
	writer.writeGauge("group_shards", "Shards that this node's group owns.", float64(shardCount), nil)
	writer.writeFlag("topology_change_unfinished", "A change of the topology is running, paused or being canceled.", cluster.IsChangeUnfinished(state), nil)
	writer.writeFlag("topology_change_waiting", "The change of the topology does not advance. The status names the reason.", status.Change.GetWaitReason() != "", nil)
	writer.writeGauge("topology_planned_shards", "Shards that the latest change of the topology had to move.", float64(status.Change.GetShardCount()), nil)
	writer.writeGauge("topology_moved_shards", "Those of them that have moved.", float64(status.MovedShardCount), nil)
}
