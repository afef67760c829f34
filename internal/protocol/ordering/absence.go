package ordering

import (
	"math/bits"
	"slices"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
)

// While a replica is absent, a split vote has no majority on either side, because the missing vote may be YES. So a
// first vote names the replicas that its sender finds absent, and a set of YES votes is compatible only if none of
// them names the replica of another. IN and the fast path need a compatible majority of YES. If the voters agree on
// who is absent, their votes thus either contain one or rule it out, whatever the others vote, and nobody is UNSURE.
//
// The names are part of the vote, which is cast once per slot and generation, so any names are safe: wrong ones cost
// a phase, or exclude a batch that some replica found late. TestExhaustiveAbsentRegions checks all of them.

// getAbsentRegions returns the bit set of the peers whose ballots are overdue even for a relayed route, or 0 if they are no minority.
func (r *Replica) getAbsentRegions() (regions uint8) {
	maxLag := state.Slot((r.context.View.GetMaxRoundTrip() + unsureWaitMargin) / state.SlotWidth)
	for region, closed := range r.peerClosed[:r.quorums.total] {
		if region != r.context.Region && r.getNextSlot(closed)+maxLag < r.closed {
			regions |= 1 << region
		}
	}
	if r.quorums.total-bits.OnesCount8(regions) < r.quorums.majority {
		return 0
	}
	return regions
}

// announceSplitVote follows the counting of ballot. If that is a NO which rules out a batch of this region, the coordinator
// is told at once. The late replica's own notice waits for the batch, and the decision for another hop.
func (r *Replica) announceSplitVote(in *instance, ballot *wire.Ballot) {
	c, first := r.context, &in.phases[0]
	own := first.votes[c.Region]
	if ballot.Kind != wire.Vote || ballot.Phase != 1 || own == nil || own.AbsentRegions == 0 {
		return
	}
	for _, id := range subtractIDs(own.IDs, ballot.IDs) {
		batch := r.bodies.findBatch(wire.Ref{Slot: in.last, ID: id})
		if c.Layout.GetRegion(id.GetCoordinator()) == c.Region && batch != nil && !batch.IsBulk && first.isYesMajorityImpossible(r.quorums, id, first.countBallots(id)) {
			c.Send(id.GetCoordinator(), protocol.RoutePaced, &wire.LateNotice{Ref: batch.Ref, Closed: r.closed, IsDecisive: true})
		}
	}
}

// hasYesMajority reports whether the votes for id, whose tally is t, include a compatible majority of YES.
func (p *phase) hasYesMajority(q quorums, id wire.AttemptID, t tally) bool {
	if p.absentRegions == 0 || t.yes < q.majority {
		return t.yes >= q.majority
	}
	yesRegions, _ := p.getVoteRegions(q, id)
	return p.hasCompatibleMajority(q, yesRegions)
}

// isYesMajorityImpossible reports whether no further vote can give id, whose tally is t, a compatible majority of YES.
// It is false without a NO, because the unanimous first votes of a new generation may repeat a decision.
func (p *phase) isYesMajorityImpossible(q quorums, id wire.AttemptID, t tally) bool {
	if p.absentRegions == 0 || t.no == 0 {
		return t.no >= q.majority
	}
	yesRegions, unheardRegions := p.getVoteRegions(q, id)
	return !p.hasCompatibleMajority(q, yesRegions|unheardRegions)
}

// getVoteRegions returns the bit sets of the replicas that have voted YES for id, and of those without a vote.
func (p *phase) getVoteRegions(q quorums, id wire.AttemptID) (yesRegions, unheardRegions uint8) {
	for region, vote := range p.votes[:q.total] {
		if vote == nil {
			unheardRegions |= 1 << region
		} else if containsID(vote.IDs, id) {
			yesRegions |= 1 << region
		}
	}
	return yesRegions, unheardRegions
}

// hasCompatibleMajority reports whether the bit set regions includes a majority in which no known vote names a member.
func (p *phase) hasCompatibleMajority(q quorums, regions uint8) bool {
	for members := regions; members != 0; members = (members - 1) & regions {
		var absentRegions uint8
		for region, vote := range p.votes {
			if vote != nil && members>>region&1 != 0 {
				absentRegions |= vote.AbsentRegions
			}
		}
		if bits.OnesCount8(members) >= q.majority && members&absentRegions == 0 {
			return true
		}
	}
	return false
}

// excludesSplitVote reports whether confirm, which has no UNSURE, excludes an ID of p only because of absent regions.
func (p *phase) excludesSplitVote(q quorums, confirm *wire.Ballot) bool {
	return p.absentRegions != 0 && confirm.Phase == p.number && slices.ContainsFunc(subtractIDs(p.mergeListedIDs(nil), confirm.IDs), func(id wire.AttemptID) bool {
		t := p.countBallots(id)
		return t.no < q.majority && t.out == 0
	})
}
