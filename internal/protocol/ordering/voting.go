package ordering

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
)

const (
	// idleCloseSlots is the period at which empty slots close. All replicas use
	// the same multiples, so an idle group has one instance per period.
	idleCloseSlots = state.Slot(100 * time.Millisecond / state.SlotWidth)
	// maxUndecidedInstances stops a replica without a quorum from closing slots.
	maxUndecidedInstances = 2048
	// unsureWaitMargin is added to the expected delay of the last vote.
	unsureWaitMargin = 30 * time.Millisecond
	// maxUnsureWaitPhase bounds the growth of that wait.
	maxUnsureWaitPhase = 16
)

// castBallots closes the slots that are due and advances the undecided ones.
func (r *Replica) castBallots(mayClose bool) {
	if r.changed || r.context.Now >= r.log.unsureDeadline {
		r.changed, r.log.unsureDeadline = false, never
		r.advanceInstances()
	}
	if r.timeline.findIndexAfter(r.closed)-r.timeline.findIndexAfter(r.decided) > maxUndecidedInstances {
		return
	}
	if ended := r.context.GetClosableSlot(); mayClose && r.context.Synchronized {
		if len(r.bodies.getRange(r.closed, ended)) == 0 {
			ended -= ended % idleCloseSlots
		}
		r.closeSlots(r.closed, ended)
	}
	peerClosed := r.peerClosed
	slices.Sort(peerClosed[:])
	if majorityClosed := peerClosed[len(peerClosed)-r.quorums.majority]; majorityClosed > r.closed {
		r.context.Counters[protocol.SlotsClosedByMajority]++
		r.closeSlots(r.closed, majorityClosed)
	}
	// A peer is this far ahead only if a majority of clocks was, for a moment. It
	// would vote NO until that time, so the group and its clocks follow it.
	if highest := peerClosed[len(peerClosed)-1]; r.context.Synchronized && highest.GetEndTime() > r.context.ClusterTime+2*protocol.MaxClockLead {
		r.closeSlots(r.closed, highest)
	}
}

// scheduleBallots requests a wake-up for the next time that castBallots has work.
func (r *Replica) scheduleBallots() {
	if r.changed || r.context.Now >= r.log.unsureDeadline {
		r.context.WakeAtSlotEnd(0)
		return
	}
	r.context.WakeAt(r.log.unsureDeadline)
	next := (r.closed/idleCloseSlots + 1) * idleCloseSlots
	if sets := r.bodies.getRange(r.closed, next); len(sets) > 0 {
		next = sets[0].slot
	}
	r.context.WakeAtSlotEnd(next + state.GetEndedSlot(r.context.Peers.CloseDelay))
}

// closeSlots votes by arrival in the slots (after, through] that have no vote.
func (r *Replica) closeSlots(after, through state.Slot) {
	if through <= after {
		return
	}
	sets := r.bodies.getRange(after, through)
	for _, set := range sets {
		r.timeline.coverSlots(set.slot, set.slot, r.context.Now)
	}
	for _, in := range r.timeline.coverSlots(after+1, through, r.context.Now) {
		vote := wire.Ballot{Kind: wire.Vote, Phase: 1}
		if len(sets) > 0 && sets[0].slot == in.last {
			vote.IDs, sets = slices.Clone(sets[0].ids), sets[1:]
		}
		if !in.decided && in.ownPhase == 0 {
			r.castBallot(in, vote)
		}
	}
	r.closed = max(r.closed, through)
}

func (r *Replica) advanceInstances() {
	var in *instance
	hasBodies := func(ids []wire.AttemptID) bool {
		held := r.bodies.requireAttempts(in.last, ids)
		if !held {
			r.context.Counters[protocol.BodyWaits]++
		}
		return held
	}
	mayBeUnsure := func() bool { return r.hasVoteWaitEnded(in) }
	for _, in = range r.timeline.getAfter(r.decided) {
		if in.first > r.closed {
			break
		}
		ballot, ok := in.findNextBallot(r.quorums, hasBodies, mayBeUnsure)
		if !ok {
			continue
		}
		if ballot.Kind == wire.Vote {
			r.context.Counters[protocol.LaterPhaseVotes]++
		} else if len(ballot.Unsure) > 0 {
			r.context.Counters[protocol.UnsureConfirms]++
		}
		r.castBallot(in, ballot)
	}
}

// hasVoteWaitEnded reports whether no further vote of the instance's current
// phase is expected from a responsive replica. Otherwise it schedules a retry.
func (r *Replica) hasVoteWaitEnded(in *instance) bool {
	deadline := in.votedAt + time.Duration(min(in.ownPhase, maxUnsureWaitPhase))*(r.context.Peers.GetMaxRoundTrip()/2+unsureWaitMargin)
	index, _ := in.findPhase(in.ownPhase)
	for region, vote := range in.phases[index].votes[:r.quorums.total] {
		if vote == nil && r.context.Now < deadline && r.context.Peers.IsResponsive(r.context.GetGroupPeer(region)) {
			r.log.unsureDeadline = min(r.log.unsureDeadline, deadline)
			return false
		}
	}
	return true
}

// castBallot adds an own ballot, and the attempts that it votes for, to the next log write.
func (r *Replica) castBallot(in *instance, ballot wire.Ballot) {
	ballot.Replica, ballot.First, ballot.Last = r.context.Region, in.first, in.last
	in.markCast(&ballot)
	in.recordBallot(&pastBallot{generation: r.recovery.generation, Ballot: ballot})
	if ballot.Kind == wire.Vote {
		in.votedAt = r.context.Now
		if len(ballot.IDs) > 0 {
			set := r.bodies.getOrCreateSet(in.last)
			for _, id := range ballot.IDs {
				r.log.addBody(set.findBody(id))
			}
		}
	}
	r.log.ballots = appendBallot(r.log.ballots, ballot)
}
