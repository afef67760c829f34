package coordinator

import (
	"slices"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
)

// HandleLayout extends the state by group to the context's layout.
func (c *Coordinator) HandleLayout() {
	a, groupCount := &c.admission, c.context.Layout.GroupCount
	for len(a.groups) < groupCount {
		a.groups = append(a.groups, &window{limit: max(c.tuning.BaseWindow, minGroupWindow), refusal: errGroupOverloaded, demand: demand{burstWindow: c.tuning.BaseWindow}})
		a.deletions = append(a.deletions, &deletionBudget{window: window{limit: noLimit, refusal: errDeletionsLimited}})
	}
	a.reservations.reservedBytes = topology.ExtendSlice(a.reservations.reservedBytes, groupCount, 0)
	a.congestion = topology.ExtendSlice(slices.Clip(a.congestion), groupCount, protocol.UnknownCongestion) // It may be that of a View.
	a.frontiers = topology.ExtendSlice(a.frontiers, groupCount, frontierSample{})
	a.outage.overdueBytes = topology.ExtendSlice(a.outage.overdueBytes, groupCount, 0)
	c.localReads.limits = topology.ExtendSlice(c.localReads.limits, groupCount, readLimit{})
	c.stamper.shares = topology.ExtendSlice(c.stamper.shares, groupCount, share{})
}

// isEveryNodePresent reports whether every node of an active group is healthy or slow.
func (c *Coordinator) isEveryNodePresent() bool {
	layout := c.context.Layout
	for node, health := range c.context.View.Health {
		if health > wire.Slow && layout.IsGroupActive(layout.GetGroup(topology.NodeID(node))) {
			return false
		}
	}
	return true
}
