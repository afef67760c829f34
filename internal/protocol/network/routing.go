package network

import (
	"math/bits"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
)

const noColumn = -1

// chooseColumn returns the column with the healthiest relays towards the node to, other
// than excluded. Among equals it takes preferred. The local relay of avoided counts as slow.
func (n *Network) chooseColumn(to topology.NodeID, preferred, excluded, avoided int) (column int, health wire.Health) {
	c := n.context
	region, best, bestHealth := c.Layout.GetRegion(to), noColumn, wire.Silent+1
	if region != c.Region && !n.monitor.IsColumnIntact(c.Group, to) { // Of the others, only this route is known in full.
		preferred = c.Layout.GetGroup(to)
	}
	next := c.Group
	// The message may stand in for this group's replica in that region, which is not yet known to be slow.
	if preferred != c.Group && (region == c.Region || n.monitor.IsColumnIntact(preferred, to)) {
		next++
	}
	for i := -1; i < c.Layout.GroupCount && bestHealth != wire.Healthy; i++ {
		column = preferred
		if i >= 0 {
			column = (next + i) % c.Layout.GroupCount
		}
		if column == excluded || !c.Layout.IsGroupActive(column) && column != c.Group && column != c.Layout.GetGroup(to) {
			continue
		}
		worst := wire.Healthy
		for _, relay := range [...]topology.NodeID{c.GetLocalReplica(column), c.Layout.GetNode(region, column)} {
			if relay != c.Self && relay != to { // An end of the route is needed whatever its lag.
				worst = max(worst, c.View.Health[relay])
			}
		}
		if column == avoided && c.GetLocalReplica(column) != to {
			worst = max(worst, wire.Slow)
		}
		if region != c.Region && !n.monitor.IsColumnIntact(column, to) {
			worst = wire.Silent
		} else if group := c.Layout.GetGroup(to); region != c.Region && column != c.Group && column != group && n.monitor.NeedsDetour(group) {
			worst = max(worst, wire.Slow) // Its last link may be blocked too, so it does not replace a slow relay.
		}
		if worst < bestHealth {
			best, bestHealth = column, worst
		}
	}
	return best, bestHealth
}

// getPreferredColumn returns group, that of the receiver, because a message from afar often stands in for a node of the receiver's region.
// The requests of a read stand in for the local replica of group, whose stall would otherwise delay those to all regions.
func (n *Network) getPreferredColumn(group int, message wire.Message) int {
	switch message.(type) {
	case *wire.BoundRequest, *wire.ReadRequests:
		return n.context.Group
	}
	return group
}

// sendMessage sends to any other node. An urgent message takes two routes.
func (n *Network) sendMessage(to topology.NodeID, route protocol.Route, message wire.Message) {
	c := n.context
	region, group := c.Layout.GetRegion(to), c.Layout.GetGroup(to)
	column := noColumn
	if region != c.Region && group != c.Group && !n.monitor.UsesDirectLink(to) {
		column, _ = n.chooseColumn(to, n.getPreferredColumn(group, message), noColumn, noColumn)
	}
	if needsVerifiedPath(message) && n.isRouteBlocked(column, to) {
		isSent := n.sendOnVerifiedPath(to, wire.Forward{From: c.Self, Column: group, Group: group, Regions: 1 << region, Message: message})
		if isSent && route == protocol.RouteBulk { // Its bandwidth matters more than its latency.
			return
		}
	}
	if column == noColumn {
		n.outbox.addMessage(to, route, message)
		return
	}
	forward := wire.Forward{From: c.Self, Column: column, Group: group, Regions: 1 << region, Message: message}
	if n.startForward(&forward, route); route != protocol.RouteUrgent {
		return
	}
	if forward.Column, _ = n.chooseColumn(to, group, column, noColumn); forward.Column != noColumn {
		n.startForward(&forward, route)
	}
}

// broadcastBatch sends batch to every replica of group on two routes that share no
// relay, so that neither a relay's stall nor the jitter of one link makes it late. The
// second route begins with a single local frame, which leaves first. A pause of this
// node therefore cannot leave some replicas with the batch and others without.
//
// A batch that is already too late is dropped: while it was undecided, it would block its partitions.
func (n *Network) broadcastBatch(from topology.NodeID, group int, batch *wire.Batch) {
	c := n.context
	if n.dropLateBatch(from, batch, n.monitor.GetLongestDelay()) {
		return
	}
	rate := n.tuning.SecondRouteBytesPerSecond
	hasSecondRoute := c.Layout.RegionCount > 1 && n.secondRouteBudget.Take(c.Now, len(batch.Data), rate, rate/16)
	onwardRegions, usesVerifiedPaths := n.monitor.GetUnreachedRegions(group), batch.IsRetry || n.monitor.NeedsRelayPaths(group)
	if n.monitor.NeedsRelayPaths(group) {
		onwardRegions = n.monitor.GetRegionsWithoutPath(group)
	}
	newForward := func(column, region int) wire.Forward {
		return wire.Forward{
			From: from, Column: column, Group: group, Regions: 1 << region, Message: batch,
			OnwardRegions: onwardRegions, NeedsSilent: batch.IsRetry || n.monitor.NeedsDetour(group),
		}
	}
	var buffer [2 * topology.MaxRegionCount]wire.Forward
	// Only a healthy second route makes it harmless to pause with the batch in a buffer.
	forwards, ownRoute := buffer[:0], protocol.RouteLazy
	overdueColumn, preferred := n.localRelays.getOverdueColumn(c.Now), c.Group
	if hasSecondRoute && n.avoidsOwnColumn(batch) {
		preferred = c.Layout.GetGroup(c.Layout.GetStandby(c.Self))
	}
	addRoute := func(column, region int) {
		for i := range forwards {
			if forwards[i].Column == column {
				forwards[i].Regions |= 1 << region
				return
			}
		}
		forwards = append(forwards, newForward(column, region))
	}
	sendDirectly := func(region int) {
		forward := newForward(group, region)
		n.outbox.addForward(c.Layout.GetNode(region, group), protocol.RouteUrgent, &forward)
	}
	for region := range c.Layout.RegionCount {
		to, first := c.Layout.GetNode(region, group), c.Group
		if n.monitor.UsesDirectLink(to) {
			sendDirectly(region)
			continue
		}
		if region != c.Region || preferred != c.Group {
			first, _ = n.chooseColumn(to, preferred, noColumn, overdueColumn)
		}
		addRoute(first, region)
		if usesVerifiedPaths && region != c.Region && n.isRouteBlocked(first, to) {
			n.sendOnVerifiedPath(to, newForward(group, region))
		}
		second, health := n.chooseColumn(to, preferred, first, overdueColumn)
		// With few groups, one node that is down and one that is slow leave no punctual relay. While a group
		// has no spare replica, each batch that is late at one takes the slow path.
		if hasSecondRoute && health != wire.Healthy && region != c.Region && group != c.Group && c.View.Health[to] < wire.Inactive {
			sendDirectly(region)
		}
		if hasSecondRoute && second != noColumn && (to != c.Self || first != c.Group) {
			addRoute(second, region)
		}
		if to != c.Self && (!hasSecondRoute || health != wire.Healthy) {
			ownRoute = protocol.RouteUrgent
		}
	}
	for i := range forwards {
		if forwards[i].Column == c.Group {
			n.distributeForward(&forwards[i], ownRoute, 0)
		} else {
			n.startForward(&forwards[i], protocol.RouteUrgent)
			n.watchForward(&forwards[i])
		}
	}
}

// dropLateBatch reports whether batch has less than minHeadroom left, and then tells its coordinator from.
func (n *Network) dropLateBatch(from topology.NodeID, batch *wire.Batch, minHeadroom time.Duration) bool {
	c := n.context
	headroom := batch.Slot.GetEndTime() - c.ClusterTime
	if headroom >= minHeadroom {
		return false
	}
	notice := &wire.LateNotice{Ref: batch.Ref, Lateness: c.View.Headroom - headroom, IsDropped: true}
	if from == c.Self {
		c.Post(protocol.RoleCoordinator, notice)
	} else {
		n.sendMessage(from, protocol.RouteUrgent, notice)
	}
	return true
}

// chooseRoute returns the route of a hop towards region. A batch that may be lazy is so only
// while it is early for its slot there, as it is in all but the farthest regions.
func (n *Network) chooseRoute(message wire.Message, region int, route protocol.Route) protocol.Route {
	c := n.context
	batch, isBatch := message.(*wire.Batch)
	switch {
	case isBatch && batch.IsBulk:
		return protocol.RouteBulk
	case isBatch && route == protocol.RouteLazy && c.View.Synchronized &&
		batch.Slot.GetEndTime()-c.ClusterTime-n.monitor.GetHeadroom(region) >= n.tuning.LazySlack:
		return protocol.RouteLazy
	case region == c.Region:
		return protocol.RoutePaced
	case isBatch:
		return protocol.RouteUrgent
	}
	return route
}

func (n *Network) startForward(forward *wire.Forward, route protocol.Route) {
	if forward.Column == n.context.Group {
		n.distributeForward(forward, route, 0)
	} else {
		n.outbox.addForward(n.context.GetLocalReplica(forward.Column), route, forward)
	}
}

func (n *Network) relayMessage(forward *wire.Forward, size int32) {
	c := n.context
	switch batch, isBatch := forward.Message.(*wire.Batch); {
	case isBatch && forward.Regions == 0:
		n.acceptHandover(forward.From, forward.Group, batch)
	case forward.Column == c.Group:
		route := protocol.RoutePaced
		if isBatch {
			route = protocol.RouteLazy
		}
		n.distributeForward(forward, route, size)
	case forward.Group == c.Group && forward.Regions == 1<<c.Region:
		n.deliverForward(forward, size)
	}
}

func (n *Network) deliverForward(forward *wire.Forward, size int32) {
	c := n.context
	n.deliverMessage(forward.From, forward.Message, size)
	for region := range c.Layout.RegionCount {
		if forward.OnwardRegions>>region&1 != 0 && (forward.NeedsSilent || c.View.Health[c.GetGroupPeer(region)] != wire.Silent) {
			onward := wire.Forward{From: forward.From, Column: forward.Group, Group: forward.Group, Regions: 1 << region, Message: forward.Message}
			// A replica can vote although it hears only another unreached one. Among a majority, the copies would multiply.
			if forward.NeedsSilent && bits.OnesCount8(forward.OnwardRegions) <= c.Layout.RegionCount/2 {
				onward.OnwardRegions, onward.NeedsSilent = forward.OnwardRegions&^onward.Regions, true
			}
			n.distributeForward(&onward, protocol.RouteUrgent, size)
		}
	}
}

// distributeForward passes on a message whose column is this node's group.
func (n *Network) distributeForward(forward *wire.Forward, route protocol.Route, size int32) {
	c, single := n.context, *forward
	for region := range c.Layout.RegionCount {
		if single.Regions = forward.Regions & (1 << region); single.Regions == 0 {
			continue
		}
		switch {
		case region != c.Region:
			n.outbox.addForward(c.GetGroupPeer(region), n.chooseRoute(forward.Message, region, route), &single)
		case forward.Group != c.Group:
			to := c.GetLocalReplica(forward.Group)
			n.outbox.addForward(to, n.chooseRoute(forward.Message, region, route), &single)
			if n.isRouteBlocked(noColumn, to) && needsVerifiedPath(forward.Message) { // The sender may not know of this link.
				n.sendOnVerifiedPath(to, single)
			}
		default:
			n.deliverForward(forward, size)
			continue
		}
		if forward.From != c.Self {
			c.Counters[protocol.MessagesForwarded]++
		}
	}
}
