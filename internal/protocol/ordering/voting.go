package ordering

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
)

const (
	// confirmDelay is how long after a log write the next one waits for a slot to close,
	// so that under load confirms and later votes share the first votes' fsync.
	confirmDelay = 5 * time.Millisecond
	// maxUndecidedInstances stops a replica without a quorum from closing slots.
	maxUndecidedInstances = 2048
	// unsureWaitMargin is added to the expected delay of the last vote.
	unsureWaitMargin = 30 * time.Millisecond
	// maxVoterStall exceeds nearly all stalls of a shared machine. A longer one is probably a pause.
	maxVoterStall = 75 * time.Millisecond
	// maxUnsureWaitPhase bounds the growth of the wait for votes.
	maxUnsureWaitPhase = 16
	// From relayedVoteWaitPhase on, a replica waits for every vote, since peers relay those that it does not
	// receive itself. Replicas that count different subsets of the votes could otherwise disagree in every phase.
	relayedVoteWaitPhase = 3
	// readCloseSlots is the period at which empty slots close up to Replica.readSlot. It is that of a busy group's batches.
	readCloseSlots state.Slot = 2
	// inputLagTolerance covers the usual gaps between frames, and is less than the margin of a batch.
	inputLagTolerance = 6 * time.Millisecond
	// maxInputDelay keeps a replica voting whose input is lost, or whose clock has stepped.
	maxInputDelay = 300 * time.Millisecond
)

// getInputDelay returns by how much a stall of this node's input postpones the closing of slots. A NO for the batches
// that the stall holds back would make their decision no sooner than a missing vote, and two such votes exclude them.
func (r *Replica) getInputDelay() time.Duration {
	if r.watermark == 0 {
		return 0
	}
	lag := r.context.Now - time.Duration(r.watermark)
	return min(max(lag-inputLagTolerance, 0), maxInputDelay)
}

// getClosableSlot returns the highest slot that the clock closes now.
func (r *Replica) getClosableSlot() state.Slot {
	view := r.context.View
	if !r.context.IsClockConfirmed() {
		return r.closed
	}
	ended := state.GetEndedSlot(r.context.ClusterTime - view.CloseDelay - r.getInputDelay())
	if len(r.bodies.getRange(r.closed, ended)) == 0 {
		ended = max(ended-ended%protocol.IdleCloseSlots, min(ended-ended%readCloseSlots, r.readSlot))
	}
	return ended
}

// getNextMultiple returns the first multiple of period above after.
func getNextMultiple(after, period state.Slot) state.Slot { return (after/period + 1) * period }

// getNextSlot returns the first slot above after that has a batch or closes when idle.
func (r *Replica) getNextSlot(after state.Slot) state.Slot {
	next := getNextMultiple(after, protocol.IdleCloseSlots)
	if sets := r.bodies.getRange(after, next); len(sets) > 0 {
		return sets[0].slot
	}
	return next
}

// castBallots closes the slots that are due and advances the undecided ones.
func (r *Replica) castBallots() {
	closable := min(r.getClosableSlot(), r.membership.GetHorizon())
	if closable <= r.closed && r.context.Now < r.log.writtenAt+confirmDelay {
		return
	}
	if r.changed || r.context.Now >= r.log.unsureDeadline {
		r.changed, r.log.unsureDeadline = false, protocol.Never
		r.advanceInstances()
	}
	if r.timeline.findIndexAfter(r.closed)-r.timeline.findIndexAfter(r.decided) > maxUndecidedInstances {
		return
	}
	// Its NO for every batch would outvote a slower peer's YES. It is active as soon as its group needs it.
	if r.context.View.Stage != wire.Active && r.bodies.heldSize > r.getMaxHeldSize() {
		return
	}
	r.closeSlots(r.closed, closable)
	peerClosed := r.peerClosed
	slices.Sort(peerClosed[:])
	if majorityClosed := peerClosed[len(peerClosed)-r.quorums.majority]; majorityClosed > r.closed {
		r.context.Counters[protocol.SlotsClosedByMajority]++
		r.closeSlots(r.closed, majorityClosed)
	}
	// A peer is this far ahead only if a majority of clocks was, for a moment. It
	// would vote NO until that time, so the group and its clocks follow it.
	if highest := peerClosed[len(peerClosed)-1]; r.context.View.Synchronized && highest.GetEndTime() > r.context.ClusterTime+2*protocol.MaxClockLead {
		r.closeSlots(r.closed, highest)
	}
}

// scheduleBallots requests a wake-up for the next time that castBallots has work.
func (r *Replica) scheduleBallots() {
	c := r.context
	if r.changed {
		c.WakeAt(r.log.writtenAt + confirmDelay)
	} else {
		c.WakeAt(max(r.log.unsureDeadline, r.log.writtenAt+confirmDelay))
	}
	next := r.getNextSlot(r.closed)
	if r.readSlot > r.closed {
		next = min(next, getNextMultiple(r.closed, readCloseSlots))
	}
	// A time that has passed means that the replica may not close slots now.
	if closeTime := next.GetEndTime() + c.View.CloseDelay; closeTime > c.ClusterTime {
		c.WakeAtClusterTime(closeTime)
	} else {
		c.WakeAt(c.Now + confirmDelay)
	}
}

// closeSlots votes by arrival in the slots (after, through] that have no vote, up to the horizon.
func (r *Replica) closeSlots(after, through state.Slot) {
	if through = min(through, r.membership.GetHorizon()); through <= after {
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
		if len(vote.IDs) > 0 {
			vote.AbsentRegions = r.getAbsentRegions()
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
		held := r.bodies.requireBatches(in.last, ids)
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
		} else if in.phases[0].excludesSplitVote(r.quorums, &ballot) {
			r.context.Counters[protocol.SplitVotesExcluded]++
		}
		r.castBallot(in, ballot)
	}
}

// hasVoteWaitEnded reports whether no further vote of the instance's current phase is expected.
// Otherwise it schedules a retry. A slow replica may be paused, so it gets the shortest wait.
func (r *Replica) hasVoteWaitEnded(in *instance) bool {
	view := r.context.View
	index, _ := in.findPhase(in.ownPhase)
	for region, vote := range in.phases[index].votes[:r.quorums.total] {
		health := view.Health[r.context.GetGroupPeer(region)]
		// A further phase costs a round trip, so a stall of the voter is awaited for half of one.
		stallWait := view.RoundTrips[region]/2 + min(max(view.GetMaxRoundTrip()/2, unsureWaitMargin), maxVoterStall)
		wait := max(time.Duration(min(in.ownPhase, maxUnsureWaitPhase))*(view.GetMaxRoundTrip()/2+unsureWaitMargin), stallWait)
		switch {
		case in.ownPhase >= relayedVoteWaitPhase:
		case health >= wire.Inactive || !r.membership.IsPeerVoting(region):
			continue
		case health == wire.Slow:
			wait = stallWait
		}
		if deadline := in.votedAt + wait; vote == nil && r.context.Now < deadline {
			r.log.unsureDeadline = min(r.log.unsureDeadline, deadline)
			return false
		}
	}
	return true
}

// castBallot adds an own ballot, and the batches that it votes for, to the next log write.
func (r *Replica) castBallot(in *instance, ballot wire.Ballot) {
	ballot.Replica, ballot.First, ballot.Last = r.context.Region, in.first, in.last
	if in.markCast(&ballot); ballot.Kind == wire.Confirm {
		r.confirmed = max(r.confirmed, in.last)
	}
	in.recordBallot(&pastBallot{generation: r.membership.GetGeneration(), Ballot: ballot})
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
