package faulttest

import (
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/tools/emulation"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
)

// ApplyToNodes runs action on each of the nodes, in order.
func (l *TradeLoad) ApplyToNodes(action func(*localcluster.Node) error, nodes ...topology.NodeID) {
	l.T.Helper()
	for _, node := range nodes {
		require.NoError(l.T, action(l.GetNode(node)))
	}
}

func (l *TradeLoad) SetDiskFull(full bool, nodes ...topology.NodeID) {
	l.T.Helper()
	l.ApplyToNodes(func(node *localcluster.Node) error { return node.SetDiskFull(full) }, nodes...)
	for i := 0; full && i < len(nodes); i++ {
		l.WaitUntil("a write that fails for lack of space", func() bool { return l.GetMetric(nodes[i], "forestamp_disk_full") == 1 })
	}
}

// AddPartition blocks the traffic between two sets of regions and returns the
// function that unblocks it.
func (l *TradeLoad) AddPartition(from, to []int, oneWay bool) (removePartition func()) {
	require.NoError(l.T, l.UpdateEmulation(func(settings *emulation.Settings) { settings.Network.AddPartition(from, to, oneWay) }))
	return func() {
		require.NoError(l.T, l.UpdateEmulation(func(settings *emulation.Settings) { settings.Network.RemovePartition(from, to, oneWay) }))
	}
}

// ListReplicas returns the replicas of group in the last replicaCount regions.
func (l *TradeLoad) ListReplicas(group, replicaCount int) (replicas []topology.NodeID) {
	layout := l.GetLayout()
	for region := layout.RegionCount - replicaCount; region < layout.RegionCount; region++ {
		replicas = append(replicas, layout.GetNode(region, group))
	}
	return replicas
}
