package health

import (
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// AdoptLayout follows a change of the context's layout. It publishes the view at once, because the other roles must
// have the layout before any message that needs it. Frames within the region are then paced at localInterval.
func (m *Monitor) AdoptLayout(localInterval time.Duration) {
	m.localInterval = localInterval
	m.extendToLayout()
	m.emitView(protocol.RouteUrgent)
}

func (m *Monitor) extendToLayout() {
	layout, past := m.context.Layout, m.context.Now-time.Second
	m.row = topology.ExtendSlice(m.row, layout.GroupCount, neighbor{slowUntil: past})
	m.paths = topology.ExtendSlice(m.paths, layout.GroupCount, groupPaths{sufficientAt: m.context.Now + startDelay})
	m.decisions = topology.ExtendSlice(m.decisions, layout.GroupCount, decisionHistory{})
	m.demand.senders = topology.ExtendSlice(m.demand.senders, layout.NodeCount(), sender{activeUntil: past})
	for region := range m.column {
		if peer := &m.column[region]; peer.heartbeat != nil {
			peer.heartbeat = resizeHeartbeat(peer.heartbeat, layout.GroupCount)
		}
	}
}

// isForeignRemoved reports whether group is removed, and not that of this node.
func (m *Monitor) isForeignRemoved(group int) bool {
	return group != m.context.Group && m.context.Layout.IsGroupRemoved(group)
}

// exemptInactiveGroup makes the paths to another group that is not active count as sufficient, so that
// none is searched for, and reports whether group is one.
func (m *Monitor) exemptInactiveGroup(group int) bool {
	c, paths := m.context, &m.paths[group]
	if group == c.Group || c.Layout.IsGroupActive(group) {
		return false
	}
	paths.sufficientAt, paths.reachedTime = c.Now, c.ClusterTime
	for region := range paths.relays {
		paths.relays[region].reachedAt = c.Now
	}
	return true
}

// SetStateSlot reports the protocol.Progress.StateSlot of this node's execution.
func (m *Monitor) SetStateSlot(slot state.Slot) { m.stateSlot = max(m.stateSlot, slot) }

// updateStateSlot also takes the StateSlot of each neighbor whose cluster state is not later than that of view.
func (m *Monitor) updateStateSlot(view *protocol.View) {
	view.StateSlot = max(view.StateSlot, m.stateSlot)
	for _, peers := range [...][]neighbor{m.row, m.column} {
		for i := range peers {
			if heartbeat := peers[i].heartbeat; heartbeat != nil && heartbeat.ClusterEpoch <= view.ClusterState.GetEpoch() {
				view.StateSlot = max(view.StateSlot, heartbeat.StateSlot)
			}
		}
	}
}
