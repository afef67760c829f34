package simulation

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/topology"
)

// quorum is a smallest set of a group's replicas with which the protocol must
// make progress.
type quorum struct {
	members []*host
	// reserves complete a majority of trusted replicas if one of them loses its trust.
	reserves []*host
}

// runQuorumPhase connects only one quorum of each group, and requires a commit
// on all groups.
func (c *cluster) runQuorumPhase() {
	var quorums []quorum
	var members []*host
	isConnected := topology.ExtendSlice(make([]bool, len(c.hosts)), c.getMaxHostCount(), true)
	for group := range c.layout.GroupCount {
		if c.topology.isRemoved(group) {
			continue
		}
		drawn := c.drawQuorum(group)
		quorums, members = append(quorums, drawn), append(members, drawn.members...)
		c.connectHosts(drawn.members, isConnected)
	}
	c.network.blockLinks(func(from, to topology.NodeID) bool { return !isConnected[from] || !isConnected[to] })
	for _, drawn := range quorums {
		c.watchIncarnations(drawn, drawn.countPermittedBumps(), isConnected)
	}
	c.requireCommit("with a quorum", drawElement(c.scheduler, members...))
}

func (c *cluster) connectHosts(hosts []*host, isConnected []bool) {
	for _, h := range hosts {
		c.logf("quorum phase: node %d is a member", h.id)
		isConnected[h.id] = true
		c.restartHost(h)
	}
}

// countPermittedBumps returns how often the members that once lost writes have
// learned of a higher incarnation of themselves. No other replica can have one.
func (q quorum) countPermittedBumps() (bumpCount uint64) {
	for _, h := range q.members {
		if h.hasEverLostWrites && h.process != nil {
			bumpCount += h.process.node.GetStatus().Counters["incarnation_bumps"]
		}
	}
	return bumpCount
}

// watchIncarnations connects the reserves of q once its count of permitted bumps
// exceeds bumpCount. Such a bump counts as a restart.
func (c *cluster) watchIncarnations(q quorum, bumpCount uint64, isConnected []bool) {
	c.scheduleEvent(time.Second, func() {
		switch {
		case len(q.reserves) == 0, len(c.network.linkFaults) == 0: // Without link faults, the phase has ended.
		case q.countPermittedBumps() <= bumpCount:
			c.watchIncarnations(q, bumpCount, isConnected)
		default:
			c.countEvent("quorum_widened")
			c.connectHosts(q.reserves, isConnected)
		}
	})
}

// drawQuorum returns a majority of trusted replicas; failing that, one more
// than a majority of replicas; failing that, all. A replica that lost writes
// and is not rebuilt counts as failed, so only the last case includes one.
func (c *cluster) drawQuorum(group int) quorum {
	replicas := c.getReplicas(group)
	var intact, trusted []*host
	for _, region := range c.Perm(len(replicas)) {
		h := replicas[region]
		if c.updateLoss(h); h.loss != noLoss {
			continue
		}
		intact = append(intact, h)
		if h.process != nil && h.process.node.GetStatus().Trusted {
			trusted = append(trusted, h)
		}
	}
	switch majority := len(replicas)/2 + 1; {
	case len(trusted) >= majority:
		c.countEvent("quorum_trusted")
		members := trusted[:majority]
		isMember := func(h *host) bool { return slices.Contains(members, h) }
		if len(intact) > majority {
			return quorum{members, slices.DeleteFunc(intact, isMember)[:1]}
		}
		return quorum{members, slices.DeleteFunc(slices.Clone(replicas), isMember)}
	case len(intact) > majority:
		c.countEvent("quorum_intact")
		return quorum{members: intact[:majority+1]}
	}
	c.countEvent("quorum_all")
	return quorum{members: replicas}
}
