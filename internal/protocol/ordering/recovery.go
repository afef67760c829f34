package ordering

import (
	"cmp"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
)

const (
	// stateInterval is the period at which a replica that does not vote asks for states.
	stateInterval = 250 * time.Millisecond
	// untrustedRecoveryDelay is how long a replica waits for a trusted majority
	// before it accepts the weaker quorum of complete disks.
	untrustedRecoveryDelay = 2 * time.Second
	// adoptionRetryInterval limits retries of an adoption that lacks batches.
	adoptionRetryInterval = 20 * time.Millisecond
)

// recovery is the exchange of states from which a participant takes its first votes in a
// generation. They include a majority with no lost write, or a peer that already votes. That
// majority intersects every quorum of an older generation, so the first votes repeat whatever
// was or may yet be decided there.
type recovery struct {
	changedAt      time.Duration // When the generation began.
	isLoggingVotes bool          // The first votes are not durable yet.

	stateTimer, adoptionTimer protocol.Timer
}

// pastBallot is a vote or confirm with its generation.
type pastBallot struct {
	generation wire.Generation
	wire.Ballot
}

func (b *pastBallot) compareOrder(other *pastBallot) int {
	return cmp.Or(b.generation.Compare(other.generation), cmp.Compare(b.Phase, other.Phase))
}

// recordBallot keeps ballot if it is the latest of its kind from its replica.
func (in *instance) recordBallot(ballot *pastBallot) {
	last := &in.lastVotes[ballot.Replica]
	if ballot.Kind == wire.Confirm {
		last = &in.lastConfirms[ballot.Replica]
	}
	if *last == nil || ballot.compareOrder(*last) > 0 {
		*last = ballot
	}
}

// enterGeneration forgets the ballots of other replicas. Quorums count those of one generation only.
func (r *Replica) enterGeneration() {
	r.context.Counters[protocol.GenerationChanges]++
	r.recovery.changedAt, r.recovery.stateTimer = r.context.Now, protocol.Timer{}
	clear(r.peerClosed[:])
	self := r.context.Region
	for _, in := range r.timeline.getAfter(r.decided) {
		vote, confirm := in.lastVotes[self], in.lastConfirms[self]
		clear(in.lastVotes[:])
		clear(in.lastConfirms[:])
		in.lastVotes[self], in.lastConfirms[self] = vote, confirm
		in.phases, in.ownPhase, in.ownConfirmed = nil, 0, false
	}
}

func (r *Replica) requestStates() {
	if !r.membership.IsAdopting() || !r.isPromiseDurable() || !r.recovery.stateTimer.Fire(r.context, stateInterval) {
		return
	}
	for region := range r.quorums.total {
		if peer := r.context.GetGroupPeer(region); region != r.context.Region {
			r.context.Send(peer, protocol.RoutePaced, r.buildState(r.context.View.Peers[region].Applied))
		}
	}
}

// buildState returns the state for a peer that has the slots up to peerDecided.
func (r *Replica) buildState(peerDecided state.Slot) *wire.State {
	message := r.membership.BuildState()
	message.Floor, message.Decided, message.HighestDurable = max(r.timeline.floor, min(r.decided, peerDecided)), r.decided, r.durability.highest
	add := func(generation wire.Generation, ballot wire.Ballot) {
		if count := len(message.History); count == 0 || message.History[count-1].Generation != generation {
			message.History = append(message.History, wire.Consensus{Generation: generation})
		}
		batch := &message.History[len(message.History)-1]
		batch.Ballots = appendBallot(batch.Ballots, ballot)
	}
	for _, in := range r.timeline.getAfter(message.Floor) {
		if in.decided {
			add(wire.Generation{}, in.getDecisionBallot())
		}
		for _, ballot := range [...]*pastBallot{in.lastVotes[r.context.Region], in.lastConfirms[r.context.Region]} {
			if ballot != nil {
				add(ballot.generation, in.restrictBallot(&ballot.Ballot))
			}
		}
	}
	return &message
}

// handleState processes the state of the peer in region. A state that omits
// slots which this replica has not decided is useless until it has caught up.
func (r *Replica) handleState(region int, message *wire.State) {
	m := &r.membership
	m.MergeState(message)
	r.followMembership()
	r.durability.highest = max(r.durability.highest, message.HighestDurable)
	switch {
	case m.IsVoting():
		if message.NeedsReply && message.Decided >= r.timeline.floor && r.isPromiseDurable() {
			r.context.Send(r.context.GetGroupPeer(region), protocol.RoutePaced, r.buildState(message.Decided))
		}
	case m.IsAdopting() && message.Floor <= r.decided && m.AddState(region, message):
		for i := range message.History {
			r.importHistory(&message.History[i])
		}
		r.recovery.adoptionTimer = protocol.Timer{}
	}
}

// importHistory records the ballots of a peer's state or of the own log.
func (r *Replica) importHistory(history *wire.Consensus) {
	for i := range history.Ballots {
		ballot := &history.Ballots[i]
		if ballot.Kind == wire.Decision {
			r.learnDecision(ballot)
			continue
		}
		past := &pastBallot{generation: history.Generation, Ballot: *ballot}
		for _, in := range r.coverUndecided(ballot) {
			if !in.decided {
				in.recordBallot(past)
			}
		}
	}
}

// adoptVotes casts the first votes of the generation, if some quorum of states
// yields votes whose batches are all held. Trying each quorum matters: the
// only holders of a batch may have failed since they sent their states.
func (r *Replica) adoptVotes() {
	m, recovery := &r.membership, &r.recovery
	if !m.IsAdopting() || !r.isPromiseDurable() || !recovery.adoptionTimer.Fire(r.context, adoptionRetryInterval) {
		return
	}
	allMembers := uint(1)<<r.quorums.total - 1
	for members := allMembers; members > 0; members-- {
		isTrusted, ok := m.CheckQuorum(members)
		isEarly := !isTrusted && members != allMembers && r.context.Now-recovery.changedAt < untrustedRecoveryDelay
		if !ok || isEarly {
			continue
		}
		isOwner := m.ClaimOwnership()
		if r.followMembership(); !isOwner || !r.castAdoptedVotes(members) {
			continue
		}
		if isTrusted {
			r.context.Counters[protocol.RecoveriesTrusted]++
		} else {
			r.context.Counters[protocol.RecoveriesUntrusted]++
		}
		if !m.IsTrusted() {
			r.startRebuild(r.findLastAdoptedSlot())
		}
		m.StartVoting()
		r.confirmed = max(r.confirmed, r.findLastAdoptedSlot()) // An earlier incarnation may have confirmed those.
		recovery.isLoggingVotes, r.changed, r.announcer.timer = true, true, protocol.Timer{}
		return
	}
}

// findLastAdoptedSlot returns the highest slot that is decided or has a vote from castAdoptedVotes.
// Every quorum of an older generation includes one of the members, so no lost ballot counts in a later slot.
// The timeline may end far beyond it, at the vote of a replica whose clock was ahead.
func (r *Replica) findLastAdoptedSlot() state.Slot {
	last := max(r.decided, r.closed)
	for _, in := range r.timeline.getAfter(last) {
		if in.decided {
			last = in.last
		}
	}
	return last
}

func (r *Replica) castAdoptedVotes(members uint) bool {
	type adoption struct {
		in  *instance
		ids []wire.AttemptID
	}
	var adoptions []adoption
	held, horizon := true, r.membership.GetHorizon()
	for _, in := range r.timeline.getAfter(r.decided) {
		if ids, ok := in.findAdoptedVote(members); ok {
			if in.last > horizon {
				return false
			}
			adoptions = append(adoptions, adoption{in, ids})
			held = r.bodies.requireBatches(in.last, ids) && held
		}
	}
	if !held {
		r.context.Counters[protocol.BodyWaits]++
		return false
	}
	r.closed = r.decided
	for _, a := range adoptions {
		r.castBallot(a.in, wire.Ballot{Kind: wire.Vote, Phase: 1, IDs: a.ids})
	}
	if len(adoptions) > 0 {
		r.closeSlots(r.decided, adoptions[len(adoptions)-1].in.last)
	}
	return true
}

// findAdoptedVote returns the first vote of a new generation, if a member has
// cast a ballot: of the members' highest generation and phase, an IN or OUT,
// otherwise the majority of the votes.
func (in *instance) findAdoptedVote(members uint) (ids []wire.AttemptID, ok bool) {
	var highest *pastBallot
	var ballots phase
	for region := range in.lastVotes {
		for _, ballot := range [...]*pastBallot{in.lastVotes[region], in.lastConfirms[region]} {
			if ballot == nil || members>>region&1 == 0 {
				continue
			}
			if highest == nil || ballot.compareOrder(highest) > 0 {
				highest, ballots = ballot, phase{}
			}
			if ballot.compareOrder(highest) == 0 {
				ballots.addBallot(&ballot.Ballot)
			}
		}
	}
	for _, id := range ballots.mergeListedIDs(nil) {
		if t := ballots.countBallots(id); t.in > 0 || t.out == 0 && t.yes > t.no {
			ids = append(ids, id)
		}
	}
	return ids, highest != nil
}
