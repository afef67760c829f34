// Package propagation spreads the cluster state from the replicas of group 0 to every node.
//
// Each heartbeat carries its sender's epoch, and a node that hears of a later one fetches the state from that
// neighbor. Only committed states travel, so any node is as good a source as group 0. A node that restarts
// from an old disk has an earlier state until it hears of this one; nothing may rely on a cached state being current.
package propagation

import (
	"time"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
)

// requestMargin is added to the longest round trip before a request is repeated.
const requestMargin = 100 * time.Millisecond

// Propagator is a part of protocol.RoleNetwork. It maintains View.ClusterState and View.Layout, which the next published View then has.
type Propagator struct {
	context *protocol.Context
	send    func(to topology.NodeID, route protocol.Route, message wire.Message)
	// No request leaves before repeatAt, so that one state is not fetched from all neighbors.
	repeatAt time.Duration
}

// New returns a Propagator that calls send for each message to a neighbor.
func New(context *protocol.Context, send func(to topology.NodeID, route protocol.Route, message wire.Message)) *Propagator {
	return &Propagator{context: context, send: send, repeatAt: context.Now}
}

func (p *Propagator) getEpoch() uint64 { return p.context.View.ClusterState.GetEpoch() }

// HandleHeartbeat requests the state of a neighbor that is ahead.
func (p *Propagator) HandleHeartbeat(from topology.NodeID, heartbeat *wire.Heartbeat) {
	if c := p.context; heartbeat.ClusterEpoch > p.getEpoch() && heartbeat.HearsReceiver && c.Now >= p.repeatAt {
		p.repeatAt = c.Now + c.View.GetMaxRoundTrip() + requestMargin
		p.send(from, protocol.RoutePaced, &wire.ClusterStateRequest{Epoch: p.getEpoch()})
	}
}

// HandleRequest answers a neighbor that is behind.
func (p *Propagator) HandleRequest(from topology.NodeID, request *wire.ClusterStateRequest) {
	if request.Epoch >= p.getEpoch() {
		return
	}
	if data, err := cluster.EncodeState(p.context.View.ClusterState); err == nil { // Only a later release can store a state above the limit.
		p.send(from, protocol.RoutePaced, &wire.ClusterState{Data: data})
	}
}

// AdoptState accepts an encoded state from a neighbor or from this node's execution, unless it is outdated.
// It reports whether that has changed the context's layout.
func (p *Propagator) AdoptState(data []byte) bool {
	state, err := cluster.DecodeState(data)
	if err != nil {
		p.context.Counters[protocol.MalformedFrames]++
	}
	if state.GetEpoch() <= p.getEpoch() {
		return false
	}
	c, previous := p.context, p.context.Layout
	c.Layout = cluster.GetLayout(state, previous)
	c.View = c.View.WithLayout(c.Layout)
	c.View.ClusterState, p.repeatAt = state, c.Now
	return c.Layout != previous
}
