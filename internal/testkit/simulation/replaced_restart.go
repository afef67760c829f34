package simulation

import (
	"slices"
	"time"
)

// replacedRestartDelay is how long after the last fault an operator follows the warning of a replaced process.
const replacedRestartDelay = 10 * time.Second

// admissionOrderFaults can make the only process of a node precede the last admission of its replica, or seem to.
var admissionOrderFaults = []string{
	"replaced_process", "clock_drift", "group_clock_rate", inversionKind, "clock_step", monotonicStepKind, "large_clock_error",
}

// restartReplacedProcesses restarts the processes that still count themselves as replaced, as docs/operations.md
// advises, and repeats. Without one of admissionOrderFaults there must be none.
func (c *cluster) restartReplacedProcesses() {
	for _, h := range c.hosts {
		if h.process == nil || !h.process.node.GetStatus().Replaced {
			continue
		}
		if !slices.ContainsFunc(admissionOrderFaults, func(kind string) bool { return c.counters["simulator_"+kind] > 0 }) {
			c.failf("node %d counts itself as replaced, expected a second process or a clock fault before that", h.id)
		}
		c.countEvent("replaced_process_restarted")
		c.crashHost(h, 1)
		c.restartHost(h)
	}
	c.scheduleEvent(replacedRestartDelay, c.restartReplacedProcesses)
}
