package ordering

import (
	"slices"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/wire"
)

// Delivery is a run of slots whose possible attempts are known. Only the last
// may hold attempts.
type Delivery struct {
	Slot     state.Slot
	Attempts []*wire.Attempt // Ascending by ID. One without a Body has only Ref and Footprint; see DrainBodies.
	// Undecided lists the Attempts that may yet be excluded; see DrainDecisions.
	Undecided []wire.AttemptID
	Excluded  []*wire.Attempt // Held for these slots, but not in them.
	FastPath  bool
}

// findCandidates returns the IDs that are or may become included, and those of
// them that are undecided. ok is false while an unlisted ID may be included.
func (in *instance) findCandidates(q quorums) (candidates, undecided []wire.AttemptID, ok bool) {
	if in.decided {
		return in.decision, nil, true
	}
	if _, ok := in.findIDDecision(q, unlistedID); !ok {
		return nil, nil, false
	}
	var listed []wire.AttemptID
	for i := range in.phases {
		listed = in.phases[i].mergeListedIDs(listed)
	}
	for _, id := range listed {
		included, decided := in.findIDDecision(q, id)
		if included || !decided {
			candidates = append(candidates, id)
		}
		if !decided {
			undecided = append(undecided, id)
		}
	}
	return candidates, undecided, true
}

// sendFootprints sends the partitions of the attempts in the own first votes.
func (r *Replica) sendFootprints(ballots []wire.Ballot) {
	for i := range ballots {
		ballot := &ballots[i]
		if ballot.Kind != wire.Vote || ballot.Phase != 1 || len(ballot.IDs) == 0 || ballot.Last <= r.delivered {
			continue
		}
		set := r.bodies.getOrCreateSet(ballot.Last)
		message := &wire.Footprints{Slot: set.slot, IDs: make([]wire.AttemptID, 0, len(ballot.IDs)), Digests: make([]wire.PartitionDigest, 0, 3*len(ballot.IDs))}
		for _, id := range ballot.IDs {
			message.Add(set.find(id).attempt)
		}
		r.context.Outbox.SendToGroupPeers(message)
	}
}

// HandleFootprints keeps what the peer in region sent with its vote, if the slot
// is about to be delivered.
func (r *Replica) HandleFootprints(region int, message *wire.Footprints) {
	if message.Slot > r.released && message.Slot <= r.released+maxUndeliveredInstances {
		r.bodies.getOrCreateSet(message.Slot).footprints[region] = message
	}
}

// findAttempt returns the attempt id, or its footprint alone, or nil.
func (s *bodySet) findAttempt(id wire.AttemptID) *wire.Attempt {
	if held := s.find(id); held != nil {
		return held.attempt
	}
	for _, message := range s.footprints {
		if message == nil {
			continue
		}
		if footprint := message.FindFootprint(id); footprint != nil {
			return &wire.Attempt{Ref: wire.Ref{Slot: s.slot, ID: id}, Footprint: footprint}
		}
	}
	return nil
}

// Deliver returns the next slots, once the partitions of every attempt that they
// may include are known.
func (r *Replica) Deliver() (Delivery, bool) {
	next := r.timeline.getAfter(r.released)
	if len(next) == 0 {
		return Delivery{}, false
	}
	in := next[0]
	candidates, undecided, ok := in.findCandidates(r.quorums)
	if !ok {
		return Delivery{}, false
	}
	r.bodies.require(in.last, candidates)
	delivery := Delivery{Slot: in.last, Undecided: undecided, FastPath: in.fastPath}
	delivery.Attempts = make([]*wire.Attempt, len(candidates))
	for _, set := range r.bodies.getRange(r.released, in.last) {
		if set.slot == in.last && slices.Equal(set.ids, candidates) {
			for i := range set.bodies {
				delivery.Attempts[i] = set.bodies[i].attempt
			}
			break
		}
		for _, id := range subtractIDs(set.ids, candidates) {
			delivery.Excluded = append(delivery.Excluded, set.find(id).attempt)
		}
		for i, id := range candidates { // An instance with candidates has one slot.
			if delivery.Attempts[i] = set.findAttempt(id); delivery.Attempts[i] == nil {
				return Delivery{}, false
			}
		}
	}
	for _, attempt := range delivery.Attempts {
		if attempt.Body == nil {
			r.context.Counters[protocol.AttemptsDeliveredWithoutBody]++
			r.missing = append(r.missing, attempt.Ref)
		}
	}
	for _, id := range undecided {
		r.undecided = append(r.undecided, wire.Ref{Slot: in.last, ID: id})
	}
	r.context.Counters[protocol.AttemptsDeliveredUndecided] += uint64(len(undecided))
	r.released = in.last
	r.advanceDelivered()
	return delivery, true
}

// DrainDecisions calls handle for each attempt that was delivered as undecided
// and has been decided since.
func (r *Replica) DrainDecisions(handle func(ref wire.Ref, included bool)) {
	r.undecided = slices.DeleteFunc(r.undecided, func(ref wire.Ref) bool {
		in := r.timeline.getAfter(ref.Slot - 1)[0]
		included, decided := containsID(in.decision, ref.ID), in.decided
		if !decided {
			included, decided = in.findIDDecision(r.quorums, ref.ID)
		}
		if decided {
			handle(ref, included)
		}
		if decided && !included {
			r.missing = slices.DeleteFunc(r.missing, func(other wire.Ref) bool { return other == ref })
		}
		return decided
	})
	r.advanceDelivered()
}

// DrainBodies calls handle for each attempt that was delivered without its body
// and has arrived since.
func (r *Replica) DrainBodies(handle func(*wire.Attempt)) {
	r.missing = slices.DeleteFunc(r.missing, func(ref wire.Ref) bool {
		held := r.bodies.getOrCreateSet(ref.Slot).find(ref.ID)
		if held != nil {
			handle(held.attempt)
		}
		return held != nil
	})
	r.advanceDelivered()
}

// advanceDelivered passes the slots of which execution has the decision and all bodies.
func (r *Replica) advanceDelivered() {
	through := min(r.decided, r.released)
	if len(r.undecided) > 0 {
		through = min(through, r.undecided[0].Slot-1)
	}
	if len(r.missing) > 0 {
		through = min(through, r.missing[0].Slot-1)
	}
	if through > r.delivered {
		r.bodies.markDelivered(r.delivered, through)
		r.delivered = through
	}
}
