package health

import (
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/topology"
)

// minDownTime exceeds a pause, and the search for a relay path around a blocked link.
const minDownTime = 3 * time.Second

// SetLowOnSpace reports whether this node's disk is full or nearly so.
func (m *Monitor) SetLowOnSpace(isLow bool) { m.isLowOnSpace = isLow }

// updateLowSpaceSlot marks the status of this node's group if every majority that can vote includes a replica that is
// low on space. A silent peer that was low when last heard still counts as low.
func (m *Monitor) updateLowSpaceSlot(status *wire.GroupStatus) {
	lowCount, downCount, maxMinorityCount := 0, 0, len(m.column)/2
	for region := range m.column {
		switch peer, isSelf := &m.column[region], region == m.context.Region; {
		case isSelf && m.isLowOnSpace || peer.heartbeat != nil && peer.heartbeat.IsLowOnSpace:
			lowCount++
		case !isSelf && m.isDown(m.context.GetGroupPeer(region)):
			downCount++
		}
	}
	if downCount > maxMinorityCount {
		m.isolatedAt = m.context.Now
	}
	if m.context.Now-m.isolatedAt < minDownTime { // Its links do not all return at once.
		downCount = 0
	}
	if lowCount+downCount > maxMinorityCount {
		status.LowSpaceSlot = status.Frontier
	}
}

// isDown reports whether neither this node nor any that it can ask reaches node.
func (m *Monitor) isDown(node topology.NodeID) bool {
	relay := m.getRelayPath(node)
	return m.context.Now-max(relay.reachedAt, relay.expiresAt, m.startedAt) >= minDownTime
}
