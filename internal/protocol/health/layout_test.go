package health_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/topology"
)

func TestNodeWithAnOutdatedStateDoesNotRaiseItsRecordsBound(t *testing.T) {
	g := protocoltest.StartGrid(t, 3, 1)
	outdated, grown := g.GetNode(0, 0), cluster.NewFirstState(g.Layout)
	require.NoError(t, cluster.StartChange(grown, []int{0, 1}))
	grown.Epoch++
	data, err := cluster.EncodeState(grown)
	require.NoError(t, err)
	// The node hears its peers, but its requests for their state are lost. The added nodes do not run.
	g.BlockLinks(func(from, to topology.NodeID) bool { return from == outdated.Self || int(to) >= len(g.Nodes) })
	for _, n := range g.Nodes[1:] {
		n.HandleInput(protocol.Envelope{Body: protocol.CommittedState(data)})
		n.HandleInput(protocol.Envelope{Body: protocol.MajorityDurable(7)})
		n.HandleInput(protocol.Envelope{Body: &protocol.Progress{StateSlot: 7}})
	}
	g.RunFor(time.Second)
	require.Equal(t, 1, outdated.Layout.GroupCount)
	require.Zero(t, outdated.View.GetPulledRecordsBound(0))

	g.BlockLinks(func(_, to topology.NodeID) bool { return int(to) >= len(g.Nodes) })
	g.RunUntil("the later state", 2*time.Second, func() bool { return outdated.View.StateSlot == 7 })
	require.Zero(t, outdated.View.GetPulledRecordsBound(0), "the joining group does not count for the deletion of records")
	require.False(t, outdated.HasBlockedGroup(), "the joining group counts as an outage")
}
