package faulttest

import (
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/emulation"
	"github.com/forestamp/forestamp/internal/testkit/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
)

// applyToNodes runs action on each of the nodes, in order.
func (l *tradeLoad) applyToNodes(action func(*localcluster.Node) error, nodes ...topology.NodeID) {
	l.T.Helper()
	for _, node := range nodes {
		require.NoError(l.T, action(l.GetNode(node)))
	}
}

func (l *tradeLoad) setDiskFull(full bool, nodes ...topology.NodeID) {
	l.T.Helper()
	l.applyToNodes(func(node *localcluster.Node) error { return node.SetDiskFull(full) }, nodes...)
	for i := 0; full && i < len(nodes); i++ {
		l.WaitUntil("a write that fails for lack of space", func() bool { return l.GetMetric(nodes[i], "forestamp_disk_full") == 1 })
	}
}

// addPartition blocks the traffic between two sets of regions and returns the
// function that unblocks it.
func (l *tradeLoad) addPartition(from, to []int, oneWay bool) (removePartition func()) {
	require.NoError(l.T, l.UpdateEmulation(func(settings *emulation.Settings) { settings.Network.AddPartition(from, to, oneWay) }))
	return func() {
		require.NoError(l.T, l.UpdateEmulation(func(settings *emulation.Settings) { settings.Network.RemovePartition(from, to, oneWay) }))
	}
}
