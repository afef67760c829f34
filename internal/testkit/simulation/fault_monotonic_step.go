package simulation

import (
	"slices"
	"time"
)

const monotonicStepKind = "monotonic_step"

// stepMonotonicClock advances the monotonic clock of h, which makes its timers fire.
func (c *cluster) stepMonotonicClock(h *host, step time.Duration) {
	c.logf("the monotonic clock of node %d steps by %v", h.id, step)
	h.clock.stepMonotonic(c.now, step)
	for role := 0; h.process != nil && role < len(h.process.runners); role++ {
		h.process.scheduleHandover(&h.process.runners[role])
	}
}

func (f *faultInjector) injectMonotonicStep(h *host) bool {
	if region := f.profile.WrongClockRegion; region >= 0 {
		h = f.hosts[f.layout.GetNode(region, f.layout.GetGroup(h.id))]
	}
	f.stepMonotonicClock(h, f.drawLogUniform(50*millisecond, 2*time.Hour))
	return true
}

// checkDecidedTime requires that the clocks of one region have not taken the decided slots ahead of true time.
func (c *cluster) checkDecidedTime() {
	const maxLead = 10 * time.Second
	if !c.profile.UsesClusterTime && slices.ContainsFunc(c.ledgers, func(l *ledger) bool { return l.appliedSlot.GetEndTime() > startTime+c.now+maxLead }) {
		c.failf("cluster time moved: a decided slot is over %v ahead of true time, although only region %d had wrong clocks", maxLead, c.profile.WrongClockRegion)
	}
}
