package ordering

import (
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/topology"
)

// ballotTimeout is how long an active replica may cast no timely ballot before it is one of protocol.NonVoters.
const ballotTimeout = 1500 * time.Millisecond

// voterTracker finds the replicas that are active but do not vote, as with a blocked log, or while another
// process of their node keeps outranking them. Their heartbeats do not show that.
type voterTracker struct {
	// votingAt is, by region, when a ballot last arrived in time, or the replica was last not known to be active.
	votingAt  [topology.MaxRegionCount]time.Duration
	nonVoters protocol.NonVoters
}

// trackVoter notes a durable ballot of the current generation, even one that is too far ahead to count.
func (r *Replica) trackVoter(ballot *wire.Ballot) {
	if !r.context.IsFrontierOverdue(ballot.Last) {
		r.voters.votingAt[ballot.Replica] = r.context.Now
	}
}

func (r *Replica) reportNonVoters() {
	c, v := r.context, &r.voters
	var nonVoters protocol.NonVoters
	for region := range r.quorums.total {
		if c.View.Health[c.GetGroupPeer(region)] >= wire.Inactive {
			v.votingAt[region] = c.Now
		} else if c.Now-v.votingAt[region] > ballotTimeout {
			nonVoters |= 1 << region
		}
	}
	if nonVoters != v.nonVoters {
		v.nonVoters = nonVoters
		c.Post(protocol.RoleNetwork, nonVoters)
	}
}
