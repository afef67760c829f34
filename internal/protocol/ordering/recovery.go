package ordering

import (
	"cmp"
	"math/bits"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// announceInterval is the period at which a replica tells its peers its generation.
	announceInterval = 100 * time.Millisecond
	// stateInterval is the period at which a replica that does not vote asks for states.
	stateInterval = 250 * time.Millisecond
	// untrustedRecoveryDelay is how long a replica waits for a trusted majority
	// before it accepts the weaker quorum of complete disks.
	untrustedRecoveryDelay = 2 * time.Second
	// adoptionRetryInterval limits retries of an adoption that lacks batches.
	adoptionRetryInterval = 20 * time.Millisecond
	// incarnationRandomBits is the width of the random part below the counter.
	incarnationRandomBits = 36
)

// recovery tracks the generation and the right to vote in it.
//
// A restarted replica cannot know whether its disk is current, so every start
// creates a generation. Its replicas stop casting ballots in older generations,
// exchange states, and take their first votes from states that include a
// majority with no lost write. That majority intersects every quorum of an older
// generation, so the first votes repeat whatever was or may yet be decided there.
type recovery struct {
	generation, previous wire.Generation
	changedAt            time.Duration
	states               [topology.MaxRegionCount]*wire.State // Of this generation, without History.

	voting   bool
	adopting bool // The first votes of a generation are not durable yet.
	trusted  bool // The process holds all that its earlier incarnations ever cast.
	complete bool // See wire.LogHeader.

	stateTimer, adoptionTimer, announceTimer protocol.Timer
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

// IsVoting reports whether the replica votes in its current generation.
func (r *Replica) IsVoting() bool { return r.recovery.voting }

// startIncarnation enters generation with an own incarnation above the one in it.
func (r *Replica) startIncarnation(generation wire.Generation) {
	counter := generation[r.context.Region]>>incarnationRandomBits + 1
	generation[r.context.Region] = counter<<incarnationRandomBits | r.random.Uint64N(1<<incarnationRandomBits)
	r.recovery.trusted, r.recovery.adopting, r.durability.isRebuilt = false, false, false
	r.enterGeneration(generation)
}

func (r *Replica) mergeGeneration(other wire.Generation) {
	merged := r.recovery.generation.Merge(other)
	if merged[r.context.Region] != r.recovery.generation[r.context.Region] {
		r.context.Counters[protocol.IncarnationBumps]++
		r.startIncarnation(merged)
	} else if merged != r.recovery.generation {
		r.enterGeneration(merged)
	}
}

func (r *Replica) enterGeneration(generation wire.Generation) {
	r.context.Counters[protocol.GenerationChanges]++
	recovery := &r.recovery
	recovery.previous, recovery.generation, recovery.changedAt, recovery.voting = recovery.generation, generation, r.context.Now, false
	recovery.stateTimer = protocol.Timer{}
	clear(recovery.states[:])
	clear(r.peerClosed[:])
	clear(r.durability.announced[:])
	self := r.context.Region
	for _, in := range r.timeline.getAfter(r.decided) {
		vote, confirm := in.lastVotes[self], in.lastConfirms[self]
		clear(in.lastVotes[:])
		clear(in.lastConfirms[:])
		in.lastVotes[self], in.lastConfirms[self] = vote, confirm
		in.previousPhases, in.phases, in.ownPhase, in.ownConfirmed = in.phases, nil, 0, false
	}
}

// isPromiseDurable reports whether the replica, if it restarted with its disk
// intact, would stay out of the generations below the current one.
func (r *Replica) isPromiseDurable() bool { return r.log.durable.Generation == r.recovery.generation }

// isIncarnationDurable reports whether peers may learn the own incarnation. One
// that a crash erased could outrank the next and, arriving late, restart it.
func (r *Replica) isIncarnationDurable() bool {
	return r.log.durable.Generation[r.context.Region] == r.recovery.generation[r.context.Region]
}

func (r *Replica) pollRecovery() {
	r.trackRebuild()
	if r.isIncarnationDurable() && r.recovery.announceTimer.Fire(r.context, announceInterval) {
		announcement := &wire.Announcement{Generation: r.recovery.generation}
		if r.recovery.trusted {
			announcement.Durable = r.durability.stored.Resolved
		}
		r.context.SendToGroupPeers(protocol.RoutePaced, announcement)
		r.handleAnnouncement(r.context.Region, announcement)
	}
	if !r.recovery.voting && r.isPromiseDurable() && r.recovery.stateTimer.Fire(r.context, stateInterval) {
		r.broadcastState()
	}
}

func (r *Replica) handleAnnouncement(region int, message *wire.Announcement) {
	if r.mergeGeneration(message.Generation); message.Generation == r.recovery.generation {
		r.countDurableSlot(region, message.Durable)
	}
}

func (r *Replica) broadcastState() {
	for region := range r.quorums.total {
		if peer := r.context.GetGroupPeer(region); region != r.context.Region {
			r.context.Send(peer, protocol.RoutePaced, r.buildState(r.context.View.Peers[region].Applied))
		}
	}
}

// buildState returns the state for a peer that has the slots up to peerDecided.
func (r *Replica) buildState(peerDecided state.Slot) *wire.State {
	message := &wire.State{
		Generation: r.recovery.generation, Trusted: r.recovery.trusted, Complete: r.log.durable.Complete,
		NeedsReply: !r.recovery.voting, Floor: max(r.timeline.floor, min(r.decided, peerDecided)), Decided: r.decided,
		HighestDurable: r.durability.highest,
	}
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
	return message
}

// handleState processes the state of the peer in region. A state that omits
// slots which this replica has not decided is useless until it has caught up.
func (r *Replica) handleState(region int, message *wire.State) {
	r.mergeGeneration(message.Generation)
	recovery := &r.recovery
	r.durability.highest = max(r.durability.highest, message.HighestDurable)
	switch {
	case message.Generation != recovery.generation:
	case recovery.voting:
		if message.NeedsReply && message.Decided >= r.timeline.floor {
			r.context.Send(r.context.GetGroupPeer(region), protocol.RoutePaced, r.buildState(message.Decided))
		}
	case message.Floor <= r.decided:
		for i := range message.History {
			r.importHistory(&message.History[i])
		}
		recovery.states[region] = &wire.State{Trusted: message.Trusted, Complete: message.Complete, NeedsReply: message.NeedsReply}
		recovery.adoptionTimer = protocol.Timer{}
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
	recovery := &r.recovery
	if !r.isPromiseDurable() || !recovery.adoptionTimer.Fire(r.context, adoptionRetryInterval) {
		return
	}
	recovery.states[r.context.Region] = &wire.State{Trusted: recovery.trusted, Complete: r.log.durable.Complete, NeedsReply: true}
	for members := uint(1)<<r.quorums.total - 1; members > 0; members-- {
		trusted, ok := r.checkQuorum(members)
		if !ok || !r.castAdoptedVotes(members) {
			continue
		}
		if trusted {
			r.context.Counters[protocol.RecoveriesTrusted]++
		} else {
			r.context.Counters[protocol.RecoveriesUntrusted]++
		}
		if !recovery.trusted {
			r.startRebuild(r.timeline.getEnd())
		}
		recovery.voting, recovery.adopting, r.changed = true, true, true
		return
	}
}

// checkQuorum reports whether the states of the regions in the bit set members
// include a majority with no lost write, given that at most a minority has lost
// writes and at most one of those has a disk that claims to be complete.
func (r *Replica) checkQuorum(members uint) (trusted, ok bool) {
	trustedCount, completeCount := 0, 0
	for region, message := range r.recovery.states[:r.quorums.total] {
		if members>>region&1 == 0 {
			continue
		}
		if message == nil {
			return false, false
		}
		if !message.NeedsReply { // The peer's votes already follow from such a quorum.
			trustedCount = r.quorums.total
		}
		if message.Trusted {
			trustedCount++
		}
		if message.Trusted || message.Complete {
			completeCount++
		}
	}
	if members>>r.context.Region&1 == 0 {
		return false, false
	}
	if trustedCount >= r.quorums.majority {
		return true, true
	}
	if bits.OnesCount(members) == r.quorums.total {
		return false, completeCount >= r.quorums.majority
	}
	return false, completeCount > r.quorums.majority && r.context.Now-r.recovery.changedAt >= untrustedRecoveryDelay
}

func (r *Replica) castAdoptedVotes(members uint) bool {
	type adoption struct {
		in  *instance
		ids []wire.AttemptID
	}
	var adoptions []adoption
	held := true
	for _, in := range r.timeline.getAfter(r.decided) {
		if ids, ok := in.findAdoptedVote(members); ok {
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

// completeAdoption runs after a log write became durable.
func (r *Replica) completeAdoption() {
	recovery := &r.recovery
	if !recovery.adopting {
		return
	}
	recovery.adopting = false
	if !recovery.trusted {
		recovery.trusted = true
		if r.isPromiseDurable() {
			r.broadcastState()
		}
	}
}
