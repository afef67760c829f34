package coordinator

import (
	"math"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/topology"
)

// The coordinators divide the memory of a group. Each has an equal share, or its fraction of the group's
// load if that is more. None exceeds a fifth by its load, which is the share of one coordinator per region.

// minGroupLoad keeps the few calls of an idle cluster from claiming a large share.
const minGroupLoad = 32

// sustainedLoadMemory is several times the delay after which a burst shows as congestion.
const sustainedLoadMemory = 1500 * time.Millisecond

// demand measures this coordinator's part of a group's wire.GroupStatus.Load.
type demand struct {
	load float64
	// history holds load at the last adjustments. The replicas have seen the calls of the oldest.
	history [3]float64
	// sustainedGroupLoad is the mean of the group's whole load over sustainedLoadMemory.
	sustainedGroupLoad float64
	// burstWindow is the part of Tuning.BaseWindow that bursts have left. hasBurst is set while they use half of the group's budget.
	burstWindow int
	hasBurst    bool
}

// getGroupLoad returns the load of group, which only a healthy local replica announces in time.
func (c *Coordinator) getGroupLoad(group int) (load int64, isKnown bool) {
	return c.context.View.Groups[group].Load, c.context.View.Health[c.context.GetLocalReplica(group)] == wire.Healthy
}

// updateDemand runs once per adjustInterval, or at the next call of an idle coordinator, which thus takes the load that it finds for sustained.
func (c *Coordinator) updateDemand(group int, elapsed time.Duration) {
	d := &c.admission.groups[group].demand
	d.load *= math.Exp(-float64(elapsed) / float64(wire.LoadMemory))
	d.history = [3]float64{d.load, d.history[0], d.history[1]}
	if load, isKnown := c.getGroupLoad(group); isKnown {
		d.sustainedGroupLoad += (float64(load) - d.sustainedGroupLoad) * (1 - math.Exp(-float64(elapsed)/float64(sustainedLoadMemory)))
	}
}

// getShareCount returns the number of equal parts of group's memory of which this coordinator may use one.
func (c *Coordinator) getShareCount(group int) int {
	view, history := c.context.View, &c.admission.groups[group].demand.history
	count, ownLoad := max(view.CoordinatorCount, 1), min(history[0], history[2])
	groupLoad, isKnown := c.getGroupLoad(group)
	if ownLoad < 1 || !isKnown {
		return count
	}
	return min(count, max(int(float64(groupLoad+minGroupLoad)/ownLoad), topology.MaxRegionCount))
}
