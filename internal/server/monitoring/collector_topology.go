package monitoring

import (
	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/server/admin"
)

// collectTopology exports the latest change of the topology, as of the cluster state that the node knows.
func (c statusCollector) collectTopology(writer metricWriter) {
	m := c.monitor
	state := m.sources.Replica.GetClusterStore().GetCachedState()
	status, shardCount := admin.DescribeTopology(state, 0), uint32(0)
	if group := m.Layout.GetGroup(m.Self); group < len(status.Groups) {
		shardCount = status.Groups[group].ShardCount
	}
	writer.writeGauge("group_shards", "Shards that this node's group owns.", float64(shardCount), nil)
	writer.writeFlag("topology_change_unfinished", "A change of the topology is running, paused or being canceled.", cluster.IsChangeUnfinished(state), nil)
	writer.writeFlag("topology_change_waiting", "The change of the topology does not advance. The status names the reason.", status.Change.GetWaitReason() != "", nil)
	writer.writeGauge("topology_planned_shards", "Shards that the latest change of the topology had to move.", float64(status.Change.GetShardCount()), nil)
	writer.writeGauge("topology_moved_shards", "Those of them that have moved.", float64(status.MovedShardCount), nil)
}
