package coordinator

import "github.com/forestamp/forestamp/internal/topology"

// Congestion shows only after a round trip, and a call that is admitted meanwhile cannot be withdrawn. So all coordinators
// together admit a burst only up to a budget for each group: half of Tuning.BaseWindow, plus the load that the group has sustained,
// which it thus completes within wire.LoadMemory. The rest waits until the completion rate widens the windows.

// updateBaseWindow returns the least window of a group that is not congested: Tuning.BaseWindow times the unused fraction of its budget,
// and at least an equal share of that budget. Sustained load uses none, so clients can move it between coordinators without a wait.
func (c *Coordinator) updateBaseWindow(group int) int {
	w, sustainedLoad := c.admission.groups[group], 0
	d := &w.demand
	if c.context.Now >= max(w.congestedUntil, w.queue.overloadedUntil) {
		sustainedLoad = int(d.sustainedGroupLoad)
	}
	budget, size := c.tuning.BaseWindow/2+sustainedLoad, 0
	load, isKnown := c.getGroupLoad(group)
	if burstLoad := max(int(load)-sustainedLoad, 0); isKnown {
		size, d.hasBurst = c.tuning.BaseWindow-c.tuning.BaseWindow*burstLoad/max(budget, 1), burstLoad > budget/2
	} else {
		size, d.hasBurst = budget/topology.MaxRegionCount, false // One region's part.
	}
	if len(w.queue.calls) > 0 { // The load decays while the windows are full, although its calls are still in flight.
		size = min(size, d.burstWindow)
	}
	d.burstWindow = size
	return max(size, budget/max(c.context.View.CoordinatorCount, topology.MaxRegionCount), minGroupWindow)
}

// limitBursts applies the loads of each new View, because a burst uses up a budget within one adjustInterval.
func (c *Coordinator) limitBursts() {
	if a := &c.admission; a.burstView != c.context.View {
		a.burstView = c.context.View
		for group, w := range a.groups {
			w.limit = min(w.limit, max(c.updateBaseWindow(group), w.measuredLimit))
		}
	}
}
