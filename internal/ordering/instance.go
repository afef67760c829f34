package ordering

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/wire"
)

// unlistedID stands for every attempt that no ballot lists.
const unlistedID wire.AttemptID = 0

// quorums holds the quorum sizes of a group.
type quorums struct{ total, majority, fast int }

func newQuorums(replicaCount int) quorums {
	return quorums{total: replicaCount, majority: replicaCount/2 + 1, fast: (3*replicaCount + 3) / 4}
}

// phase holds the durable ballots of one phase, by replica; nil if not heard.
type phase struct {
	number                  int
	votes, confirms         [topology.MaxRegionCount]*wire.Ballot
	voteCount, confirmCount int
}

// tally counts the ballots of a phase for one attempt ID.
type tally struct{ yes, no, in, out int }

func containsID(ids []wire.AttemptID, id wire.AttemptID) bool {
	_, found := slices.BinarySearch(ids, id)
	return found
}

func (p *phase) add(ballot *wire.Ballot) {
	ballots, count := &p.votes, &p.voteCount
	if ballot.Kind == wire.Confirm {
		ballots, count = &p.confirms, &p.confirmCount
	}
	if ballots[ballot.Replica] == nil {
		ballots[ballot.Replica] = ballot
		*count++
	}
}

func (p *phase) countBallots(id wire.AttemptID) (t tally) {
	for replica, vote := range p.votes {
		if vote != nil && containsID(vote.IDs, id) {
			t.yes++
		}
		if confirm := p.confirms[replica]; confirm != nil && containsID(confirm.IDs, id) {
			t.in++
		} else if confirm != nil && !containsID(confirm.Unsure, id) {
			t.out++
		}
	}
	t.no = p.voteCount - t.yes
	return t
}

// mergeListedIDs returns the union of ids and all IDs that the phase lists.
func (p *phase) mergeListedIDs(ids []wire.AttemptID) []wire.AttemptID {
	for replica, vote := range p.votes {
		if vote != nil {
			ids = mergeIDs(ids, vote.IDs)
		}
		if confirm := p.confirms[replica]; confirm != nil {
			ids = mergeIDs(mergeIDs(ids, confirm.IDs), confirm.Unsure)
		}
	}
	return ids
}

// mergeIDs returns the union of two sorted sets without modifying either.
func mergeIDs(a, b []wire.AttemptID) []wire.AttemptID {
	if len(b) == 0 || slices.Equal(a, b) {
		return a
	}
	if len(a) == 0 {
		return b
	}
	union := slices.Concat(a, b)
	slices.Sort(union)
	return slices.Compact(union)
}

// instance is the consensus state of the slots first to last, which have
// received identical ballots; it spans more than one slot only while no ballot
// lists an ID. It runs one binary consensus per attempt ID, all in step.
//
// Phase 1 holds the votes, and phase n the confirms of term n: the acceptances of
// its leader's proposal. Safety within a generation: a first proposal agrees with
// every fast quorum that the votes permit, and a later leader repeats the latest
// proposal that a majority has reported. Timers affect only when a slot is decided.
type instance struct {
	first, last state.Slot
	phases      []phase // Of the current generation, ascending.

	// ownPhase is the phase of this replica's last ballot in the current generation,
	// or 0. It advances when a ballot is cast; phases gets it once it is durable.
	ownPhase     int
	ownConfirmed bool
	// proposal is a confirm of the highest known term of the current generation,
	// accepted this replica's last, and promised the highest in the term's promises.
	proposal, accepted, promised *wire.Ballot

	decided  bool
	decision []wire.AttemptID
	fastPath bool

	// lastVotes and lastConfirms hold this replica's latest ballots of any
	// generation and, during recovery, those in the peers' states.
	lastVotes, lastConfirms [topology.MaxRegionCount]*pastBallot

	createdAt, votedAt time.Duration
}

func (in *instance) findPhase(number int) (int, bool) {
	return slices.BinarySearchFunc(in.phases, number, func(p phase, number int) int { return p.number - number })
}

// addBallot counts a durable vote or confirm of the current generation.
func (in *instance) addBallot(ballot *wire.Ballot) {
	index, found := in.findPhase(ballot.Phase)
	if !found {
		in.phases = slices.Insert(in.phases, index, phase{number: ballot.Phase})
	}
	in.phases[index].add(ballot)
	if ballot.Kind == wire.Confirm {
		in.proposal = getLaterBallot(in.proposal, ballot)
	}
}

// getLaterBallot returns the ballot of the higher phase. Either may be nil.
func getLaterBallot(a, b *wire.Ballot) *wire.Ballot {
	if a == nil || b != nil && b.Phase > a.Phase {
		return b
	}
	return a
}

// findDecision returns the attempts in the slot, if the ballots decide every ID.
func (in *instance) findDecision(q quorums) (decision []wire.AttemptID, ok bool) {
	if _, ok := in.findIDDecision(q, unlistedID); !ok {
		return nil, false
	}
	var listed []wire.AttemptID
	for i := range in.phases {
		listed = in.phases[i].mergeListedIDs(listed)
	}
	decision = make([]wire.AttemptID, 0, len(listed))
	for _, id := range listed {
		included, ok := in.findIDDecision(q, id)
		if !ok {
			return nil, false
		}
		if included {
			decision = append(decision, id)
		}
	}
	return decision, true
}

func (in *instance) findIDDecision(q quorums, id wire.AttemptID) (included, ok bool) {
	for i := range in.phases {
		t := in.phases[i].countBallots(id)
		if t.yes >= q.fast || t.in >= q.majority {
			return true, true
		}
		if t.no >= q.fast || t.out >= q.majority {
			return false, true
		}
	}
	return false, false
}

// getVotes returns the first phase if it holds a majority of votes, else nil.
func (in *instance) getVotes(q quorums) *phase {
	if index, found := in.findPhase(1); found && in.phases[index].voteCount >= q.majority {
		return &in.phases[index]
	}
	return nil
}

// chooseProposal returns, given a majority of votes, the IDs that have a majority
// of YES or may have a fast quorum of it. provisional is set if a further vote
// may add an ID.
func (p *phase) chooseProposal(q quorums) (ids []wire.AttemptID, provisional bool) {
	listed := p.mergeListedIDs(nil)
	ids = make([]wire.AttemptID, 0, len(listed))
	for _, id := range listed {
		if t := p.countBallots(id); t.yes >= q.majority || t.no <= q.total-q.fast {
			ids = append(ids, id)
		} else if t.no < q.majority {
			provisional = true
		}
	}
	return ids, provisional
}

// markCast records that this replica has cast ballot, which is not yet durable.
func (in *instance) markCast(ballot *wire.Ballot) {
	in.ownPhase, in.ownConfirmed = ballot.Phase, ballot.Kind == wire.Confirm
	if in.ownConfirmed {
		in.accepted = ballot
	}
}

// setDecision records the decision and releases the ballots.
func (in *instance) setDecision(q quorums, decision []wire.AttemptID) {
	equalCount := 0
	if index, found := in.findPhase(1); found {
		for _, vote := range in.phases[index].votes {
			if vote != nil && slices.Equal(vote.IDs, decision) {
				equalCount++
			}
		}
	}
	*in = instance{first: in.first, last: in.last, decided: true, decision: decision, fastPath: equalCount >= q.fast}
}

func (in *instance) getDecisionBallot() wire.Ballot {
	return wire.Ballot{Kind: wire.Decision, First: in.first, Last: in.last, IDs: in.decision}
}

// restrict returns a copy of ballot that names only the instance's slots.
func (in *instance) restrict(ballot *wire.Ballot) wire.Ballot {
	restricted := *ballot
	restricted.First, restricted.Last = in.first, in.last
	return restricted
}

// appendBallot appends ballot, or extends the last element if both make the
// same empty statement about adjacent slots.
func appendBallot(ballots []wire.Ballot, ballot wire.Ballot) []wire.Ballot {
	if len(ballots) > 0 {
		last := &ballots[len(ballots)-1]
		if last.Last+1 == ballot.First && last.Kind == ballot.Kind && last.Replica == ballot.Replica && last.Phase == ballot.Phase &&
			len(last.IDs)+len(last.Unsure)+len(ballot.IDs)+len(ballot.Unsure) == 0 {
			last.Last = ballot.Last
			return ballots
		}
	}
	return append(ballots, ballot)
}
