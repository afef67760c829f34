package health

import (
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// Heartbeats carry the progress of a group only to the groups that have a link to it. A node that hears of none
// asks its peers, which ask theirs. It thus takes a group for failed only if every node that it can reach does.
// The answers affect only View.UnreachableGroups: for its requests and attempts, the group remains blocked.

// getKnownFrontier returns the highest slot that group is known to have delivered, from any source.
func (m *Monitor) getKnownFrontier(view *protocol.View, group int) state.Slot {
	return max(view.Groups[group].Frontier, m.paths[group].relayedFrontier)
}

// sendFrontierRequests asks every peer that is heard about the groups that are blocked and lack paths.
func (m *Monitor) sendFrontierRequests(send SendFunc) {
	c := m.context
	var groups []int
	for group := range m.paths {
		if group != c.Group && c.IsGroupBlocked(group) && m.NeedsDetour(group) {
			groups = append(groups, group)
		}
	}
	if len(groups) == 0 {
		return
	}
	for node := range topology.NodeID(c.Layout.NodeCount()) {
		if peer := m.findNeighbor(node); peer != nil && m.isHeard(peer) || m.findProbe(node) != nil {
			send(node, protocol.RouteLazy, &wire.FrontierRequest{Groups: groups})
		}
	}
}

// HandleFrontierRequest answers for the requested groups that make progress.
func (m *Monitor) HandleFrontierRequest(from topology.NodeID, request *wire.FrontierRequest, send SendFunc) {
	for _, group := range request.Groups {
		if group >= m.context.Layout.GroupCount {
			continue
		}
		if slot := m.getKnownFrontier(m.context.View, group); !m.context.IsFrontierOverdue(slot) {
			send(from, protocol.RouteLazy, &wire.Frontier{Group: group, Slot: slot})
		}
	}
}

// HandleFrontier records an answer to a wire.FrontierRequest.
func (m *Monitor) HandleFrontier(frontier *wire.Frontier) {
	paths := &m.paths[frontier.Group]
	paths.relayedFrontier = max(paths.relayedFrontier, frontier.Slot)
}
