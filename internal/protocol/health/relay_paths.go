package health

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
)

// This file is a path-vector protocol for the nodes that neither the grid nor a direct link reaches. A node
// asks its peers for their paths to those, and they ask theirs. Nobody answers for a node that is down.

const (
	// pathRequestDelay exceeds the time in which all nodes notice a crash, so that none offers a stale path.
	pathRequestDelay    = 800 * time.Millisecond
	pathRequestInterval = 2 * idleInterval
	relayPathTimeout    = 3 * pathRequestInterval
)

// relayPath is the best path to one node that a peer has offered.
type relayPath struct {
	path      wire.Path
	expiresAt time.Duration
	// reachedAt is when the grid or a direct link last reached the node.
	reachedAt time.Duration
	// groupPathExpiresAt is the expiry of the last offered path that stays within this node's group.
	groupPathExpiresAt time.Duration
}

func (m *Monitor) getRelayPath(node topology.NodeID) *relayPath {
	return &m.paths[m.context.Layout.GetGroup(node)].relays[m.context.Layout.GetRegion(node)]
}

// FindPath returns a path to another node on which every link is responsive, or nil. It must not be modified.
func (m *Monitor) FindPath(node topology.NodeID) wire.Path {
	c := m.context
	switch hasGridPath := m.hasGridPath(node); {
	case hasGridPath && m.findNeighbor(node) != nil, m.UsesDirectLink(node):
		return wire.Path{node}
	case hasGridPath && m.IsColumnIntact(c.Group, node):
		return wire.Path{c.GetGroupPeer(c.Layout.GetRegion(node)), node}
	case hasGridPath:
		return wire.Path{c.GetLocalReplica(c.Layout.GetGroup(node)), node}
	case c.Now < m.getRelayPath(node).expiresAt:
		return m.getRelayPath(node).path
	}
	return nil
}

// IsLinkResponsive reports whether frames pass in both directions between this node and node.
func (m *Monitor) IsLinkResponsive(node topology.NodeID) bool {
	if peer := m.findNeighbor(node); peer != nil {
		return m.isResponsive(peer)
	}
	probe := m.findProbe(node)
	return probe != nil && probe.HearsReceiver
}

// NeedsRelayPaths reports whether the grid and the direct links reach no majority of group.
func (m *Monitor) NeedsRelayPaths(group int) bool {
	return m.isMajority(m.paths[group].unreachedRegions)
}

// GetRegionsWithoutPath returns the subset of GetUnreachedRegions that has no relay path either. Only a path of
// half the maximum length counts, so that the reached replicas of two groups have paths to each other, for their reports.
func (m *Monitor) GetRegionsWithoutPath(group int) uint8 {
	regions := m.paths[group].unreachedRegions
	for region := range m.column {
		if relay := &m.paths[group].relays[region]; m.context.Now < relay.expiresAt && len(relay.path) <= wire.MaxPathLength/2 {
			regions &^= 1 << region
		}
	}
	return regions
}

func (m *Monitor) isMajority(regions uint8) bool { return bits.OnesCount8(regions) > len(m.column)/2 }

// countRemoteHops returns the number of hops of path between regions.
func (m *Monitor) countRemoteHops(path wire.Path) (hopCount int) {
	region := m.context.Region
	for _, node := range path {
		if next := m.context.Layout.GetRegion(node); next != region {
			region, hopCount = next, hopCount+1
		}
	}
	return hopCount
}

// getRelayDelay returns the headroom that a batch needs on relay paths, beyond that of one hop between regions.
func (m *Monitor) getRelayDelay(view *protocol.View) time.Duration {
	hopCount := 1
	for group := range m.paths {
		if !m.NeedsRelayPaths(group) || m.context.IsGroupBlocked(group) || slices.Contains(view.UnreachableGroups, group) {
			continue
		}
		for region := range m.column {
			hopCount = max(hopCount, m.countRemoteHops(m.FindPath(m.context.Layout.GetNode(region, group))))
		}
	}
	return time.Duration(hopCount-1) * view.GetMaxRoundTrip() / 2
}

// sendPathRequests asks every responsive peer about the nodes that have been unreached for pathRequestDelay.
func (m *Monitor) sendPathRequests(send SendFunc) {
	c := m.context
	if c.Now-m.pathsRequestedAt < pathRequestInterval {
		return
	}
	m.pathsRequestedAt = c.Now
	request := &wire.PathRequest{Regions: make([]uint8, len(m.paths))}
	for group := range m.paths {
		for region := range m.column {
			if c.Now-max(m.paths[group].relays[region].reachedAt, m.startedAt) >= pathRequestDelay {
				request.Regions[group] |= 1 << region
			}
		}
	}
	if slices.Max(request.Regions) == 0 {
		return
	}
	for node := range topology.NodeID(c.Layout.NodeCount()) {
		if m.IsLinkResponsive(node) {
			send(node, protocol.RouteLazy, request)
		}
	}
}

// HandlePathRequest answers for the requested nodes to which this node has a path that avoids from.
func (m *Monitor) HandlePathRequest(from topology.NodeID, request *wire.PathRequest, send SendFunc) {
	c := m.context
	for group, regions := range request.Regions[:min(len(request.Regions), c.Layout.GroupCount)] {
		for region := range m.column {
			node := c.Layout.GetNode(region, group)
			if regions>>region&1 == 0 || node == c.Self {
				continue
			}
			if path := m.FindPath(node); path != nil && len(path) < wire.MaxPathLength && !slices.Contains(path, from) {
				send(from, protocol.RouteLazy, &wire.PathResponse{Path: path})
			}
		}
	}
}

// HandlePathResponse adopts the path through from if it renews or replaces one through from, or is shorter than the current one.
func (m *Monitor) HandlePathResponse(from topology.NodeID, response *wire.PathResponse) {
	path := append(wire.Path{from}, response.Path...)
	current := m.getRelayPath(path[len(path)-1])
	if !slices.ContainsFunc(path, func(node topology.NodeID) bool { return m.context.Layout.GetGroup(node) != m.context.Group }) {
		current.groupPathExpiresAt = m.context.Now + relayPathTimeout
	}
	if m.context.Now >= current.expiresAt || current.path[0] == from ||
		cmp.Or(len(path)-len(current.path), m.countRemoteHops(path)-m.countRemoteHops(current.path)) < 0 {
		current.path, current.expiresAt = path, m.context.Now+relayPathTimeout
	}
}
