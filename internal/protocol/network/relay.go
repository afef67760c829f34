package network

import (
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
)

// If its route is blocked, a message that a call depends on also takes a path whose links are all
// responsive. The route is still used, because it may work in one direction, and the path may be stale.

// needsVerifiedPath reports whether a call can depend on message. Pulls repair the loss of other reports.
func needsVerifiedPath(message wire.Message) bool {
	switch message := message.(type) {
	case *wire.Pull, *wire.Results, *wire.LateNotice, *wire.BulkAck, *wire.Consensus, *wire.ResendRequest, *wire.BodyRequest, *wire.Batch,
		*wire.Announcement, *wire.State, *wire.BoundRequest, *wire.ReadBound, *wire.ReadRequests, *wire.ReadAnswers:
		return true
	case *wire.Reports:
		return message.Route == wire.RoutePulled
	}
	return false
}

// isRouteBlocked reports whether a link of the route through column to the node to is known not to
// be responsive. With noColumn, the route is the direct link.
func (n *Network) isRouteBlocked(column int, to topology.NodeID) bool {
	if column == noColumn {
		return !n.monitor.IsLinkResponsive(to)
	}
	return !n.monitor.IsColumnIntact(column, to)
}

// sendOnVerifiedPath sends forward, which is addressed to the node to alone, and reports whether there is a path.
func (n *Network) sendOnVerifiedPath(to topology.NodeID, forward wire.Forward) bool {
	path := n.monitor.FindPath(to)
	if path != nil {
		n.sendNextHop(path, &forward)
	}
	return path != nil
}

func (n *Network) sendNextHop(path wire.Path, forward *wire.Forward) {
	route := n.chooseRoute(forward.Message, n.context.Layout.GetRegion(path[0]), protocol.RoutePaced)
	switch {
	case path[0] == n.context.Self:
		n.context.Counters[protocol.MalformedFrames]++
	case len(path) == 1:
		n.outbox.addForward(path[0], route, forward)
	default:
		n.outbox.addMessage(path[0], route, &wire.Relay{Path: path[1:], Forward: *forward})
	}
}
