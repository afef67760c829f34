// Package ordering decides, without a leader, which attempts are in each slot
// of one replica group, and restores a replica's right to vote after a restart.
package ordering

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// maxAttemptLead bounds how far in the future an accepted attempt may be.
	maxAttemptLead = 10 * time.Second
	// maxUndeliveredInstances bounds the timeline of a replica that is far behind.
	// Beyond it only ballots for the next maxUndeliveredInstances slots count.
	maxUndeliveredInstances = 8192

	// Delivered slots stay in memory for peers that are slightly behind.
	decisionRetention = state.Slot(2 * time.Second / state.SlotWidth)
	bodyRetention     = state.Slot(400 * time.Millisecond / state.SlotWidth)
)

// Replica is the ordering state machine of one node.
//
// Slots pass three marks, floor <= delivered <= decided. A replica sends and
// counts its own ballots only after the log write that holds them is durable.
type Replica struct {
	context *protocol.Context
	quorums quorums
	random  *rand.Rand

	timeline timeline
	bodies   bodyStore
	// All slots up to decided are decided; those up to delivered have been passed
	// to execution; this replica has voted or has the decision up to closed.
	decided, delivered, closed state.Slot
	peerClosed                 [topology.MaxRegionCount]state.Slot

	// changed is set when an input may permit a new ballot.
	changed      bool
	newDecisions []wire.Ballot

	log      voteLog
	recovery recovery
	repair   repair
}

// Delivery is a decided run of slots. Only the last may hold attempts.
type Delivery struct {
	Slot     state.Slot
	Attempts []*wire.Attempt // Ascending by ID.
	Excluded []*wire.Attempt // Held for these slots, but not in them.
	FastPath bool
}

// NewReplica returns a replica that resumes after the applied slot from the
// chunks of its log. trusted states that the log has lost no write.
func NewReplica(context *protocol.Context, random *rand.Rand, chunks [][]byte, applied state.Slot, trusted bool) (*Replica, error) {
	r := &Replica{
		context: context, quorums: newQuorums(context.Layout.RegionCount), random: random,
		timeline: timeline{floor: applied}, decided: applied, delivered: applied, closed: applied,
	}
	for i, chunk := range chunks {
		if err := r.replayChunk(chunk); err != nil {
			return nil, fmt.Errorf("vote log chunk %d: %w", i, err)
		}
	}
	r.newDecisions, r.log.decisions = nil, nil
	r.startIncarnation(r.recovery.generation)
	if trusted {
		r.recovery.trusted, r.recovery.complete, r.recovery.rebuilt = true, true, true
	}
	return r, nil
}

// GetDecidedSlot returns the slot up to which every slot is decided.
func (r *Replica) GetDecidedSlot() state.Slot { return r.decided }

// getMaxUndeliveredSize bounds the memory of undelivered attempts. Beyond it only
// attempts that a vote or a delivery needs are accepted.
func (r *Replica) getMaxUndeliveredSize() int { return r.context.QueueBytes / 4 }

// HandleAttempt holds an attempt until its slot is decided, and reports whether
// it was stored.
func (r *Replica) HandleAttempt(attempt *wire.Attempt) bool {
	if attempt.Slot <= r.delivered {
		return false
	}
	overLimit := r.bodies.undeliveredSize > r.getMaxUndeliveredSize() || attempt.Slot.GetEndTime() > r.context.ClusterTime+maxAttemptLead
	if !r.context.Synchronized { // The lead is unknown, so these may be held for hours.
		overLimit = r.bodies.undeliveredSize > r.getMaxUndeliveredSize()/8
	}
	if overLimit {
		sets := r.bodies.getRange(attempt.Slot-1, attempt.Slot)
		if len(sets) == 0 || !containsID(sets[0].missing, attempt.ID) {
			return false
		}
	}
	if !r.bodies.addAttempt(r.bodies.getOrCreateSet(attempt.Slot), attempt, false) {
		return false
	}
	if attempt.Slot <= r.closed {
		r.context.Counters[protocol.LateAttempts]++
		r.changed = true
	}
	return true
}

// HandleConsensus processes ballots from the peer in region.
func (r *Replica) HandleConsensus(region int, message *wire.Consensus) {
	r.mergeGeneration(message.Generation)
	current := message.Generation == r.recovery.generation
	for i := range message.Ballots {
		ballot := &message.Ballots[i]
		if ballot.First > r.delivered+maxUndeliveredInstances && len(r.timeline.getAfter(r.delivered)) > maxUndeliveredInstances {
			continue
		}
		if ballot.Kind == wire.Decision {
			r.learnDecision(ballot)
		} else if current {
			r.countBallot(ballot)
			if ballot.Kind == wire.Vote && ballot.Phase == 1 && ballot.Replica == region {
				r.pushBodies(ballot)
			}
		}
	}
}

// coverUndecided returns the instances of the ballot's slots above decided.
func (r *Replica) coverUndecided(ballot *wire.Ballot) []*instance {
	return r.timeline.coverSlots(max(ballot.First, r.decided+1), ballot.Last, r.context.Now)
}

// countBallot adds a durable vote or confirm of the current generation.
func (r *Replica) countBallot(ballot *wire.Ballot) {
	r.peerClosed[ballot.Replica] = max(r.peerClosed[ballot.Replica], ballot.Last)
	if len(ballot.IDs) > 0 && ballot.Last > max(r.closed, r.decided) {
		r.bodies.getOrCreateSet(ballot.Last)
	}
	for _, in := range r.coverUndecided(ballot) {
		if in.decided {
			continue
		}
		in.addBallot(ballot)
		r.changed = true
		if decision, ok := in.findDecision(r.quorums); ok {
			r.decideInstance(in, decision)
			if len(decision) > 0 && in.fastPath {
				r.context.Counters[protocol.SlotsDecidedFast]++
			} else if len(decision) > 0 {
				r.context.Counters[protocol.SlotsDecidedSlow]++
			}
		}
	}
	r.advanceDecided()
}

// checkDecision returns an error if ballot is a decision that contradicts a retained one.
func (r *Replica) checkDecision(ballot *wire.Ballot) error {
	for _, in := range r.timeline.getAfter(ballot.First - 1) {
		if ballot.Kind != wire.Decision || in.first > ballot.Last {
			break
		}
		if in.decided && !slices.Equal(in.decision, ballot.IDs) {
			return fmt.Errorf("slot %d has two decisions: %v and %v", max(in.first, ballot.First), in.decision, ballot.IDs)
		}
	}
	return nil
}

func (r *Replica) learnDecision(ballot *wire.Ballot) {
	if err := r.checkDecision(ballot); err != nil {
		panic(err)
	}
	for _, in := range r.coverUndecided(ballot) {
		if !in.decided {
			r.decideInstance(in, ballot.IDs)
			r.context.Counters[protocol.SlotsDecidedByPeer]++
		}
	}
	r.advanceDecided()
}

func (r *Replica) decideInstance(in *instance, decision []wire.AttemptID) {
	in.setDecision(r.quorums, decision)
	r.bodies.requireAttempts(in.last, decision)
	r.newDecisions = appendBallot(r.newDecisions, in.getDecisionBallot())
	r.log.addDecision(in.getDecisionBallot())
}

func (r *Replica) advanceDecided() {
	for _, in := range r.timeline.getAfter(r.decided) {
		if !in.decided {
			break
		}
		r.decided = in.last
	}
	r.closed = max(r.closed, r.decided)
}

// Deliver returns the next decided slots, once all their attempts are held.
func (r *Replica) Deliver() (Delivery, bool) {
	if r.delivered == r.decided {
		return Delivery{}, false
	}
	in := r.timeline.getAfter(r.delivered)[0]
	if !r.bodies.requireAttempts(in.last, in.decision) {
		return Delivery{}, false
	}
	delivery := Delivery{Slot: in.last, FastPath: in.fastPath}
	delivery.Attempts = make([]*wire.Attempt, 0, len(in.decision))
	for _, set := range r.bodies.getRange(r.delivered, in.last) {
		for i, id := range set.ids {
			if count := len(delivery.Attempts); count < len(in.decision) && in.decision[count] == id {
				delivery.Attempts = append(delivery.Attempts, set.bodies[i].attempt)
			} else {
				delivery.Excluded = append(delivery.Excluded, set.bodies[i].attempt)
			}
		}
	}
	r.bodies.markDelivered(r.delivered, in.last)
	r.delivered = in.last
	return delivery, true
}

// Skip records that execution has obtained the slots up to slot from a peer's
// records, so they need no decision and no delivery.
func (r *Replica) Skip(slot state.Slot) {
	if slot <= r.delivered {
		return
	}
	r.bodies.markDelivered(r.delivered, slot)
	r.timeline.raiseFloor(slot)
	r.delivered, r.decided, r.changed = slot, max(r.decided, slot), true
	r.advanceDecided()
}

// Release frees delivered slots that the store has applied and that peers are
// unlikely to ask for; they get older ones from slot records.
func (r *Replica) Release(applied state.Slot) {
	r.timeline.raiseFloor(min(applied, max(r.delivered, decisionRetention)-decisionRetention))
	r.bodies.discardSlots(min(applied, max(r.delivered, bodyRetention)-bodyRetention))
}

// Flush sends what is due and returns the next log write, if any. Slots close
// by the clock only if mayClose is set.
func (r *Replica) Flush(mayClose bool) *state.LogWrite {
	if len(r.newDecisions) > 0 {
		message := &wire.Consensus{Ballots: r.newDecisions} // Decisions hold in every generation.
		for region := range r.quorums.total {
			if region != r.context.Region {
				r.context.Outbox.SendBatched(r.context.GetGroupPeer(region), message)
			}
		}
		r.newDecisions = r.newDecisions[:0]
	}
	r.pollRecovery()
	write := r.writeLog(mayClose)
	r.requestResend()
	r.requestBodies()
	return write
}
