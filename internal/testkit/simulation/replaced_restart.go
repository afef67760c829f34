package simulation

import (
	"slices"
	"time"
)

// replacedRestartDelay is how long after the last fault an operator follows the warning of a replaced process.
const replacedRestartDelay = 10 * time.Second

// clockFaultKinds can make the only process of a node seem to precede the last admission of its replica.
var clockFaultKinds = []string{"clock_drift", "group_clock_rate", inversionKind, "clock_step", monotonicStepKind, "large_clock_error"}

// restartReplacedProcesses restarts the processes that count themselves as replaced while no majority of their group
// votes, as docs/operations.md advises, and repeats. Only a clock fault or a second process of that node may cause that.
func (c *cluster) restartReplacedProcesses() {
	for _, h := range c.hosts {
		voters := slices.DeleteFunc(slices.Clone(c.getReplicas(c.layout.GetGroup(h.id))), func(peer *host) bool {
			return peer.process == nil || !peer.process.node.GetStatus().Voting
		})
		if h.process == nil || !h.process.node.GetStatus().Replaced || len(voters) > c.layout.RegionCount/2 {
			continue
		}
		if !h.hadTwoProcesses && !slices.ContainsFunc(clockFaultKinds, func(kind string) bool { return c.counters["simulator_"+kind] > 0 }) {
			c.failf("node %d counts itself as replaced, expected a second process or a clock fault before that", h.id)
		}
		c.countEvent("replaced_process_restarted")
		c.crashHost(h, 1)
		c.restartHost(h)
	}
	c.scheduleEvent(replacedRestartDelay, c.restartReplacedProcesses)
}
