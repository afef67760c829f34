package health

import "github.com/forestamp/forestamp/internal/format/wire"

// SetLowOnSpace reports whether this node's disk is full or nearly so.
func (m *Monitor) SetLowOnSpace(isLow bool) { m.isLowOnSpace = isLow }

// updateLowSpaceSlot marks the status of this node's group if no majority of it has disk space. A silent peer counts as it last reported.
func (m *Monitor) updateLowSpaceSlot(status *wire.GroupStatus) {
	lowCount := 0
	for region := range m.column {
		if peer := &m.column[region]; region == m.context.Region && m.isLowOnSpace || peer.heartbeat != nil && peer.heartbeat.IsLowOnSpace {
			lowCount++
		}
	}
	if lowCount > len(m.column)/2 {
		status.LowSpaceSlot = status.Frontier
	}
}
