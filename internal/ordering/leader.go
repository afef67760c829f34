package ordering

import (
	"math/bits"
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/wire"
)

const (
	// A leader is replaced after leaderSilenceTimeout without a frame, or if a slot
	// with a majority of votes stays undecided for leaderStallTimeout plus three
	// round trips.
	leaderSilenceTimeout = protocol.GroupHeartbeatInterval + 50*time.Millisecond
	leaderStallTimeout   = 300 * time.Millisecond
	// promiseInterval is the period at which a promise is repeated until the
	// leader of its term proposes.
	promiseInterval = 200 * time.Millisecond
)

// leadership is the Multi-Paxos state of the slow path. Terms count from 1 in
// each generation, and a restart creates a generation, so none of it is logged.
type leadership struct {
	term      int // The replica accepts no proposal of a lower term.
	startedAt time.Duration
	// established is set once the term has a majority of promises. Term 1 needs none.
	established  bool
	promisers    uint // Bit set of regions; only at the leader.
	promiseTimer protocol.Timer
}

// getLeader returns the region that leads term. Groups start at different regions.
func (r *Replica) getLeader(term int) int { return (r.context.Group + term - 1) % r.quorums.total }

func (r *Replica) enterTerm(term int) {
	r.leadership = leadership{term: term, startedAt: r.context.Now, established: term == 1, promisers: 1 << r.context.Region}
	r.changed = true
	for _, in := range r.timeline.getAfter(r.decided) {
		in.promised = nil
	}
}

// observeProposal follows the term of a confirm, which proves that term established.
func (r *Replica) observeProposal(term int) {
	if term > r.leadership.term {
		r.enterTerm(term)
	}
	if term == r.leadership.term {
		r.leadership.established = true
	}
}

// pollLeadership replaces a failed leader and sends the promise that is due.
func (r *Replica) pollLeadership() {
	if !r.recovery.voting {
		return
	}
	if r.isLeaderSuspected() {
		term := r.leadership.term + 1
		for r.isReplicaSilent(r.getLeader(term)) {
			term++
		}
		r.context.Counters[protocol.LeaderTakeovers]++
		r.enterTerm(term)
	}
	if r.leadership.established || !r.leadership.promiseTimer.Fire(r.context, promiseInterval) {
		return
	}
	for region := range r.quorums.total {
		if region != r.context.Region {
			r.context.Outbox.Send(r.context.GetGroupPeer(region), r.buildPromise(region))
		}
	}
}

func (r *Replica) isReplicaSilent(region int) bool {
	return r.context.Peers.IsSilentFor(r.context.GetGroupPeer(region), leaderSilenceTimeout)
}

// isLeaderSuspected reports whether the oldest undecided slot waits for a leader
// that has timed out, while this replica hears a majority.
func (r *Replica) isLeaderSuspected() bool {
	undecided := r.timeline.getAfter(r.decided)
	if len(undecided) == 0 || undecided[0].ownPhase == 0 || undecided[0].getVotes(r.quorums) == nil {
		return false
	}
	heardCount := 0
	for region := range r.quorums.total {
		if !r.isReplicaSilent(region) {
			heardCount++
		}
	}
	deadline := max(undecided[0].votedAt, r.leadership.startedAt) + leaderStallTimeout + 3*r.context.Peers.GetMaxRoundTrip()
	return heardCount >= r.quorums.majority && (r.isReplicaSilent(r.getLeader(r.leadership.term)) || r.context.Now >= deadline)
}

// buildPromise returns the promise for region. Only the leader gets its ballots.
func (r *Replica) buildPromise(region int) *wire.Promise {
	promise := &wire.Promise{Term: r.leadership.term, Consensus: wire.Consensus{Generation: r.recovery.generation}}
	if region != r.getLeader(promise.Term) {
		return promise
	}
	promise.Floor = max(r.timeline.floor, min(r.decided, r.context.Peers.Nodes[r.context.GetGroupPeer(region)].Progress.Delivered))
	for _, in := range r.timeline.getAfter(promise.Floor) {
		if in.decided {
			promise.Ballots = appendBallot(promise.Ballots, in.getDecisionBallot())
		} else if in.accepted != nil {
			promise.Ballots = appendBallot(promise.Ballots, in.restrict(in.accepted))
		}
	}
	return promise
}

// HandlePromise joins the term of the peer in region. The leader counts a promise
// only if it has decided the slots that the promise omits.
func (r *Replica) HandlePromise(region int, promise *wire.Promise) {
	r.mergeGeneration(promise.Generation)
	if promise.Generation != r.recovery.generation || promise.Term < r.leadership.term {
		return
	}
	if promise.Term > r.leadership.term {
		r.enterTerm(promise.Term)
	}
	if r.getLeader(promise.Term) != r.context.Region || r.leadership.established || promise.Floor > r.decided {
		return
	}
	for i := range promise.Ballots {
		ballot := &promise.Ballots[i]
		if ballot.Kind == wire.Decision {
			r.learnDecision(ballot)
			continue
		}
		for _, in := range r.coverUndecided(ballot) {
			in.promised = getLaterBallot(in.promised, ballot)
		}
	}
	r.leadership.promisers |= 1 << region
	r.leadership.established, r.changed = bits.OnesCount(r.leadership.promisers) >= r.quorums.majority, true
}

// findAcceptedIDs returns the value that this replica may accept for in, in the
// current term: the leader's proposal, which the leader itself chooses here.
func (r *Replica) findAcceptedIDs(in *instance) (ids []wire.AttemptID, ok bool) {
	term := r.leadership.term
	switch {
	case in.decided || in.ownPhase == 0 || in.ownConfirmed && in.ownPhase == term:
		return nil, false
	case in.proposal != nil && in.proposal.Phase == term:
		return in.proposal.IDs, true
	case r.getLeader(term) != r.context.Region || !r.leadership.established:
		return nil, false
	case in.promised != nil || in.accepted != nil:
		return getLaterBallot(in.promised, in.accepted).IDs, true
	}
	votes := in.getVotes(r.quorums)
	if votes == nil {
		return nil, false
	}
	ids, provisional := votes.chooseProposal(r.quorums)
	return ids, !provisional || r.hasVoteWaitEnded(in, votes)
}
