package health

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// congestionLifetime outlasts the longest period at which execution repeats its list.
	congestionLifetime = 2 * time.Second
	// firstListTimeout also covers the time until a restarted group has a median. An empty list is relayed only after a blocked one, so none may come.
	firstListTimeout = congestionLifetime + time.Second
)

// HandleCongestion records the list of a neighbor, or of this node's own execution.
func (m *Monitor) HandleCongestion(from topology.NodeID, congestion *wire.Congestion) {
	peer := m.findNeighbor(from)
	if congestion.IsRelayed {
		if !m.lacksLocalList(m.context.View, congestion.Group) {
			return
		}
		peer = &m.row[congestion.Group]
		peer.hasNewRelayedList = peer.hasNewRelayedList || m.context.Layout.GetRegion(from) != m.context.Region
	}
	if peer != nil {
		m.recordList(peer, congestion)
		m.congestionChanged = m.congestionChanged || from == m.context.Self
	}
}

func (m *Monitor) recordList(peer *neighbor, list *wire.Congestion) {
	peer.congestion, peer.congestionUntil, peer.relayedRegions = list, m.context.Now+congestionLifetime, 0
	if slices.ContainsFunc(list.Partitions, m.isBlockedPartition) {
		peer.relayUntil = peer.congestionUntil
	}
}

func (m *Monitor) hasCurrentList(peer *neighbor) bool {
	return peer.congestion != nil && m.context.Now < peer.congestionUntil
}

func (m *Monitor) getCongestion(peer *neighbor) *wire.Congestion {
	if !m.hasCurrentList(peer) || len(peer.congestion.Partitions) == 0 {
		return nil
	}
	return peer.congestion
}

// lacksLocalList reports whether the local replica of group sends its region no list, because it is
// not active or hears too few active peers for a median.
func (m *Monitor) lacksLocalList(view *protocol.View, group int) bool {
	if view.Health[m.context.GetLocalReplica(group)] >= wire.Inactive {
		return true
	}
	if group != m.context.Group {
		return len(m.row[group].heartbeat.GroupsWithoutList) > 0
	}
	activeCount := 1
	for region := range m.column {
		if m.isActive(&m.column[region]) {
			activeCount++
		}
	}
	return !m.isRepresentative(activeCount)
}

// sendCongestion passes on a new list of this node: to its group as it is, and to its
// region with each delay replaced by the median of the replicas'. A queue that is long
// in one region only is served by the others, and no reason to refuse anything.
func (m *Monitor) sendCongestion(send SendFunc) {
	for group := range m.row {
		m.relayBlockedPartitions(group, send)
		m.forwardRelayedList(group, send)
	}
	c := m.context
	if c.View.Stage != wire.Active {
		return
	}
	self := &m.column[c.Region]
	if m.congestionChanged {
		m.congestionChanged, m.isLocalListDue = false, true
		for region := range m.column {
			if region != c.Region {
				send(c.GetGroupPeer(region), protocol.RouteLazy, self.congestion)
			}
		}
	}
	if m.isLocalListDue && m.hasCurrentList(self) && !m.lacksLocalList(c.View, c.Group) {
		m.isLocalListDue = false
		m.sendLocalList(self.congestion, send)
	}
}

// sendLocalList sends the medians for the partitions of own. While a group is blocked, every replica
// sends a list, so a peer whose list has not arrived does not count.
func (m *Monitor) sendLocalList(own *wire.Congestion, send SendFunc) {
	c := m.context
	agreed, isOutage := new(wire.Congestion), c.HasBlockedGroup()
	for _, entry := range own.Partitions {
		var buffer [topology.MaxRegionCount]time.Duration
		delays := append(buffer[:0], entry.Delay)
		for region := range m.column {
			if peer := &m.column[region]; m.isActive(peer) && (!isOutage || m.hasCurrentList(peer)) {
				delays = append(delays, m.getCongestion(peer).FindDelay(entry.Partition))
			}
		}
		if entry.Delay = getLowerMedian(delays); entry.Delay > 0 {
			agreed.Partitions = append(agreed.Partitions, entry)
		}
	}
	for group := range m.row {
		if group != c.Group {
			send(c.GetLocalReplica(group), protocol.RouteLazy, agreed)
		}
	}
	m.recordList(&m.row[c.Group], agreed)
}

func (m *Monitor) isBlockedPartition(entry wire.PartitionDelay) bool {
	return entry.Delay > m.context.View.GetBlockedLag() && entry.Partition != wire.WholeGroup
}

// relayBlockedPartitions passes a list of group that has blocked partitions to the group peers whose
// local replica of group sends none. They would otherwise keep admitting requests for those partitions,
// until the memory of group is full. The lists that follow it are passed on too, and end the refusals.
// Every peer that gets the list does so, because it does not know which others reach the receiver.
func (m *Monitor) relayBlockedPartitions(group int, send SendFunc) {
	c, source := m.context, &m.row[group]
	if source.congestion == nil || c.Now >= source.relayUntil || source.congestion.IsRelayed || m.lacksLocalList(c.View, group) {
		return
	}
	for region := range m.column {
		if peer := &m.column[region]; source.relayedRegions>>region&1 == 0 && m.isResponsive(peer) && slices.Contains(peer.heartbeat.GroupsWithoutList, group) {
			source.relayedRegions |= 1 << region
			send(c.GetGroupPeer(region), protocol.RouteLazy, &wire.Congestion{Partitions: source.congestion.Partitions, IsRelayed: true, Group: group})
		}
	}
}

// forwardRelayedList passes a list of group from another region to the local replicas whose
// own group is blocked or has no local list. They may have no peer left to relay it.
func (m *Monitor) forwardRelayedList(group int, send SendFunc) {
	c, source := m.context, &m.row[group]
	if !source.hasNewRelayedList {
		return
	}
	source.hasNewRelayedList = false
	for receiver := range m.row {
		if source.congestion.IsRelayed && m.isHeard(&m.row[receiver]) && (c.IsGroupBlocked(receiver) || m.lacksLocalList(c.View, receiver)) {
			send(c.GetLocalReplica(receiver), protocol.RouteLazy, source.congestion)
		}
	}
}

// dropOverduePartitions reduces the list of a replica that no longer updates it to the blocked partitions.
// The delay of any other is a sample, which a coordinator would take for a lasting queue.
func (m *Monitor) dropOverduePartitions(peer *neighbor) {
	isOverdue := func(entry wire.PartitionDelay) bool { return !m.isBlockedPartition(entry) }
	if list := m.getCongestion(peer); list != nil && slices.ContainsFunc(list.Partitions, isOverdue) {
		reduced := *list
		reduced.Partitions, peer.congestion = slices.DeleteFunc(slices.Clone(list.Partitions), isOverdue), &reduced
	}
}

func (m *Monitor) updateCongestion(view *protocol.View) {
	for group := range m.row {
		source := &m.row[group]
		if m.lacksLocalList(view, group) {
			m.dropOverduePartitions(source)
		} else if m.hasCurrentList(source) && source.congestion.IsRelayed && !m.context.HasBlockedGroup() {
			// The relay has ended, and outside an outage the local replica sends no empty list to replace this one.
			source.congestionUntil, source.hasNewRelayedList = m.context.Now, false
		}
		if len(m.row) > 1 && (view.Stage == wire.Joining || !view.Connected || m.context.IsGroupBlocked(group)) {
			source.listDeadline = m.context.Now + firstListTimeout
		}
		current := m.getCongestion(source)
		if !m.hasCurrentList(source) && m.context.Now < source.listDeadline {
			current = protocol.UnknownCongestion
		}
		if current != view.Congestion[group] {
			view.Congestion = slices.Clone(view.Congestion)
			view.Congestion[group] = current
		}
	}
}
