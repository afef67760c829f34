package simulation

import (
	"slices"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// runOutagePhase takes the majority of one group away under load, and requires the other
// groups to commit meanwhile, also after they restart. The outage may last into the fault phase.
func (c *cluster) runOutagePhase() {
	failed, endTime := c.IntN(c.layout.GroupCount), c.now+c.profile.OutageDuration
	c.runClients(endTime)
	c.startTradeBurst()
	c.runFor(c.drawLogUniform(millisecond, 300*millisecond))
	endOutage := c.startGroupOutage(failed)
	for c.now < endTime {
		c.runFor(c.drawUniform(0, c.profile.OutageDuration/2))
		group := (failed + 1 + c.IntN(c.layout.GroupCount-1)) % c.layout.GroupCount
		replicas := c.getReplicas(group)
		for _, h := range drawElement(c.scheduler, nil, replicas[:1], replicas) {
			c.countEvent("restart_in_outage")
			c.crashHost(h, 0.3)
			c.scheduleEvent(c.drawLogUniform(millisecond, 300*millisecond), func() { c.restartHost(h) })
		}
		c.runFor(300 * millisecond)
		// The attempts that wait for the failed group may fill a smaller queue.
		if !slices.ContainsFunc(replicas, func(h *host) bool { return h.process.queueBytes < protocol.DefaultQueueBytes }) {
			c.requireGroupCommit(group)
		}
	}
	if c.drawBool(0.5) {
		endOutage()
	}
}

// startGroupOutage crashes or isolates at least a majority of the replicas of group.
func (c *cluster) startGroupOutage(group int) (end func()) {
	var failed []topology.NodeID
	for _, region := range c.Perm(c.layout.RegionCount)[:drawElement(c.scheduler, c.layout.RegionCount/2+1, c.layout.RegionCount)] {
		failed = append(failed, c.layout.GetNode(region, group))
	}
	c.logf("outage of nodes %v", failed)
	if c.drawBool(0.5) {
		return c.network.blockLinks(func(from, to topology.NodeID) bool {
			return slices.Contains(failed, from) || slices.Contains(failed, to)
		})
	}
	for _, id := range failed {
		c.crashHost(c.hosts[id], 0.3)
	}
	return func() {
		for _, id := range failed {
			c.restartHost(c.hosts[id])
		}
	}
}

func (c *cluster) requireGroupCommit(group int) {
	c.countEvent("commit_in_outage")
	increment := txn.Request{Operations: []txn.Operation{{Kind: txn.Add, Key: c.getGroupKey(group), Delta: 1}}}
	if h := drawElement(c.scheduler, c.getReplicas(group)...); c.commitWithRetries(increment, h, progressTimeout, true) == nil {
		c.failf("no progress: expected a commit on group %d through node %d within %v while another group is down", group, h.id, progressTimeout)
	}
}
