package ordering

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// unlistedID stands for every batch that no ballot lists.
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
	// absentRegions is the union of those of the votes.
	absentRegions uint8
}

// tally counts the ballots of a phase for one batch ID.
type tally struct{ yes, no, in, out int }

func containsID(ids []wire.AttemptID, id wire.AttemptID) bool {
	_, found := slices.BinarySearch(ids, id)
	return found
}

func (p *phase) addBallot(ballot *wire.Ballot) {
	ballots, count := &p.votes, &p.voteCount
	if ballot.Kind == wire.Confirm {
		ballots, count = &p.confirms, &p.confirmCount
	}
	if ballots[ballot.Replica] == nil {
		ballots[ballot.Replica] = ballot
		*count++
		p.absentRegions |= ballot.AbsentRegions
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
// lists an ID. It runs one binary consensus per batch ID, all in step.
//
// Safety within a generation: IN needs a compatible majority of YES, and OUT needs votes that rule one
// out (absence.go), so a phase cannot hold both. After a majority of equal confirms, every voter of the next
// phase has seen one. After a fast quorum of YES, which includes such a majority, a majority of votes holds at
// most total-fast NO, and after a fast quorum of NO it holds more. So every vote
// of a later phase equals the decision. Timers affect only when it is reached.
type instance struct {
	first, last state.Slot
	phases      []phase // Of the current generation, ascending.

	// ownPhase is the phase of this replica's last vote in the current generation,
	// or 0. It advances when a ballot is cast; phases gets it once it is durable.
	ownPhase     int
	ownConfirmed bool

	decided  bool
	decision []wire.AttemptID
	fastPath bool
	// candidates holds the IDs with which the instance was delivered before its decision.
	candidates []wire.AttemptID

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
	in.phases[index].addBallot(ballot)
}

// findCandidates returns the batches that are in the slot or may yet be, if the ballots
// exclude every other ID, and whether they also decide each candidate. The ballots that
// exclude unlistedID exclude any ID that they do not list, however late it appears.
func (in *instance) findCandidates(q quorums) (candidates []wire.AttemptID, isBounded, isDecided bool) {
	if _, ok := in.findIDDecision(q, unlistedID); !ok {
		return nil, false, false
	}
	var listed []wire.AttemptID
	for i := range in.phases {
		listed = in.phases[i].mergeListedIDs(listed)
	}
	candidates, isDecided = make([]wire.AttemptID, 0, len(listed)), true
	for _, id := range listed {
		included, ok := in.findIDDecision(q, id)
		if included || !ok {
			candidates = append(candidates, id)
		}
		isDecided = isDecided && ok
	}
	return candidates, true, isDecided
}

// findDecision returns the batches in the slot, if the ballots decide every ID.
func (in *instance) findDecision(q quorums) (decision []wire.AttemptID, ok bool) {
	decision, _, ok = in.findCandidates(q)
	return decision, ok
}

func (in *instance) findIDDecision(q quorums, id wire.AttemptID) (included, ok bool) {
	if in.decided {
		return containsID(in.decision, id), true
	}
	for i := range in.phases {
		t := in.phases[i].countBallots(id)
		if t.yes >= q.fast && in.phases[i].hasYesMajority(q, id, t) || t.in >= q.majority {
			return true, true
		}
		if t.no >= q.fast || t.out >= q.majority {
			return false, true
		}
	}
	return false, false
}

// findNextBallot returns the ballot that this replica may cast next, if any,
// with Kind, Phase and the ID lists set. hasBodies reports whether the replica
// holds the given batches, without which it must not vote YES. mayBeUnsure
// reports whether the wait for further votes has ended.
func (in *instance) findNextBallot(q quorums, hasBodies func([]wire.AttemptID) bool, mayBeUnsure func() bool) (wire.Ballot, bool) {
	if in.decided || in.ownPhase == 0 {
		return wire.Ballot{}, false
	}
	for i := len(in.phases) - 1; i >= 0 && in.phases[i].number > in.ownPhase; i-- {
		for _, vote := range in.phases[i].votes {
			if vote != nil && hasBodies(vote.IDs) {
				return wire.Ballot{Kind: wire.Vote, Phase: vote.Phase, IDs: vote.IDs}, true
			}
		}
	}
	index, found := in.findPhase(in.ownPhase)
	if !found {
		return wire.Ballot{}, false
	}
	current := &in.phases[index]
	if !in.ownConfirmed && current.voteCount >= q.majority {
		confirm := current.buildConfirm(q)
		return confirm, len(confirm.Unsure) == 0 || current.voteCount == q.total || mayBeUnsure()
	}
	if current.confirmCount >= q.majority && current.voteCount >= q.majority {
		vote := current.buildNextVote(q)
		return vote, hasBodies(vote.IDs)
	}
	return wire.Ballot{}, false
}

func (p *phase) buildConfirm(q quorums) wire.Ballot {
	listed := p.mergeListedIDs(nil)
	confirm := wire.Ballot{Kind: wire.Confirm, Phase: p.number, IDs: make([]wire.AttemptID, 0, len(listed))}
	for _, id := range listed {
		if t := p.countBallots(id); p.hasYesMajority(q, id, t) || t.in > 0 {
			confirm.IDs = append(confirm.IDs, id)
		} else if !p.isYesMajorityImpossible(q, id, t) && t.out == 0 {
			confirm.Unsure = append(confirm.Unsure, id)
		}
	}
	return confirm
}

func (p *phase) buildNextVote(q quorums) wire.Ballot {
	vote := wire.Ballot{Kind: wire.Vote, Phase: p.number + 1}
	for _, id := range p.mergeListedIDs(nil) {
		if t := p.countBallots(id); t.in > 0 || t.out == 0 && t.no <= q.total-q.fast {
			vote.IDs = append(vote.IDs, id)
		}
	}
	return vote
}

// markCast records that this replica has cast ballot, which is not yet durable.
func (in *instance) markCast(ballot *wire.Ballot) {
	in.ownPhase, in.ownConfirmed = ballot.Phase, ballot.Kind == wire.Confirm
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

// restrictBallot returns a copy of ballot that names only the instance's slots.
func (in *instance) restrictBallot(ballot *wire.Ballot) wire.Ballot {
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
	if ballots == nil { // A vote and a confirm, each for a slot and the empty ones before it.
		ballots = make([]wire.Ballot, 0, 4)
	}
	return append(ballots, ballot)
}
