package health

import (
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// detourDelay is how long the grid may lack paths to a group before others are tried. After a start
	// it is longer by startDelay, so that the node does not connect to every other.
	detourDelay = 200 * time.Millisecond
	startDelay  = time.Second
	// unreachableDelay is how long a group decides slots without a path to it before it is unreachable.
	unreachableDelay = 2 * time.Second
)

// groupPaths describes how this node reaches the replicas of one group.
type groupPaths struct {
	// sufficientAt is when the grid last reached a healthy majority.
	sufficientAt time.Duration
	// reachedTime is the cluster time at which paths of any kind last reached a majority.
	reachedTime      time.Duration
	unreachedRegions uint8
	direct           [topology.MaxRegionCount]directLink
	relays           [topology.MaxRegionCount]relayPath
	// relayedFrontier is the highest slot of any wire.Frontier for the group.
	relayedFrontier state.Slot
}

// directLink is what a node has last heard from one that is not its neighbor.
type directLink struct {
	probe   *wire.Probe
	heardAt time.Duration
}

// IsColumnIntact reports whether the links of the route through column to the node to, in another region,
// are responsive. Nothing is known of the last one unless column is the group of either end.
func (m *Monitor) IsColumnIntact(column int, to topology.NodeID) bool {
	c := m.context
	region, group := c.Layout.GetRegion(to), c.Layout.GetGroup(to)
	if column != c.Group {
		return m.isResponsive(&m.row[column]) && m.row[column].heartbeat.Health[region] != wire.Silent
	}
	return m.isResponsive(&m.column[region]) && (group == c.Group || m.column[region].heartbeat.Health[group] != wire.Silent)
}

// hasGridPath reports whether all links of some route of the grid to node are known to be responsive.
func (m *Monitor) hasGridPath(node topology.NodeID) bool {
	c := m.context
	if peer := m.findNeighbor(node); peer != nil {
		return node == c.Self || m.isResponsive(peer)
	}
	return m.IsColumnIntact(c.Group, node) || m.IsColumnIntact(c.Layout.GetGroup(node), node)
}

func (m *Monitor) getDirectLink(node topology.NodeID) *directLink {
	return &m.paths[m.context.Layout.GetGroup(node)].direct[m.context.Layout.GetRegion(node)]
}

// findProbe returns the last probe from node, or nil if there is no recent one.
func (m *Monitor) findProbe(node topology.NodeID) *wire.Probe {
	if link := m.getDirectLink(node); m.context.Now-link.heardAt < silenceTimeout {
		return link.probe
	}
	return nil
}

// UsesDirectLink reports whether node is reachable directly, and on no route of the grid.
func (m *Monitor) UsesDirectLink(node topology.NodeID) bool {
	probe := m.findProbe(node)
	return probe != nil && probe.HearsReceiver && !m.hasGridPath(node)
}

// HandleProbe records a probe.
func (m *Monitor) HandleProbe(from topology.NodeID, probe *wire.Probe) {
	*m.getDirectLink(from) = directLink{probe, m.context.Now}
	m.HandleFrontier(&wire.Frontier{Group: m.context.Layout.GetGroup(from), Slot: probe.Group.Frontier}) // The link may work in this direction only.
	m.clock.RaiseFloor(probe.Group.Frontier.GetEndTime())
}

// updatePaths adds what the direct links tell to view, and sets its UnreachableGroups.
func (m *Monitor) updatePaths(view *protocol.View) {
	c := m.context
	view.UnreachableGroups = nil
	for group := range m.paths {
		paths, gridCount := &m.paths[group], 0
		if paths.unreachedRegions = 0; m.exemptInactiveGroup(group) {
			continue
		}
		for region := range m.column {
			switch node := c.Layout.GetNode(region, group); {
			case m.hasGridPath(node):
				if view.Health[node] == wire.Healthy && node != c.Self {
					gridCount++
				}
			case m.UsesDirectLink(node):
				probe := m.findProbe(node)
				mergeStatus(&view.Groups[group], probe.Group)
				view.Health[node] = min(probe.Health, wire.Silent)
			default:
				paths.unreachedRegions |= 1 << region
				continue
			}
			paths.relays[region].reachedAt = c.Now
		}
		if gridCount > len(m.column)/2 || paths.unreachedRegions == 0 {
			paths.sufficientAt = c.Now
		}
		frontier := m.getKnownFrontier(view, group)
		// Relay paths carry no health or status, so they count only beside a replica that is reached without them.
		hasPaths := paths.unreachedRegions != 1<<len(m.column)-1 && !m.isMajority(m.GetRegionsWithoutPath(group))
		if hasPaths && !c.IsFrontierOverdue(view.Groups[group].Frontier) || c.IsFrontierOverdue(frontier) {
			paths.reachedTime = c.ClusterTime
		} else if frontier.GetEndTime() > paths.reachedTime+unreachableDelay {
			view.UnreachableGroups = append(view.UnreachableGroups, group)
		}
	}
}

// NeedsDetour reports whether the routes that are known in full have not reached a healthy majority of group for detourDelay.
func (m *Monitor) NeedsDetour(group int) bool {
	return m.context.Now-m.paths[group].sufficientAt > detourDelay
}

// GetUnreachedRegions returns, as a bit set, the replicas of group that must get this node's batches from their peers.
func (m *Monitor) GetUnreachedRegions(group int) uint8 {
	return m.paths[group].unreachedRegions
}

// sendProbes probes the direct links to the groups for which the grid does not suffice, and answers such probes.
func (m *Monitor) sendProbes(send SendFunc) {
	c := m.context
	if c.Now-m.probedAt < idleInterval {
		return
	}
	m.probedAt = c.Now
	m.sendFrontierRequests(send)
	m.sendPathRequests(send)
	for node := range topology.NodeID(c.Layout.NodeCount()) {
		isNeeded := m.NeedsDetour(c.Layout.GetGroup(node)) && m.findNeighbor(node) == nil && !m.hasGridPath(node)
		if received := m.findProbe(node); isNeeded || received != nil && received.NeedsAnswer {
			send(node, protocol.RouteUrgent, &wire.Probe{NeedsAnswer: isNeeded, HearsReceiver: received != nil, Health: c.View.Health[c.Self], Group: c.View.Groups[c.Group]})
		}
	}
}
