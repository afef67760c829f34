package ordering

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// retryMargin is added to the round trip before a request is repeated.
	retryMargin = 50 * time.Millisecond
	// The answer to a ResendRequest ends at either bound; the second is 256 KiB.
	maxResendInstances = 1024
	maxResendIDs       = 32 << 10
	// maxBroadcastBodyRequest is the largest number of attempts that is requested
	// from all peers at once; more go to one peer at a time.
	maxBroadcastBodyRequest = 8

	// Attempts are pushed only for recent slots, under a token bucket.
	maxPushAge         = 400 * time.Millisecond
	pushBurstBytes     = 256 << 10
	pushBytesPerSecond = 1 << 20
)

// repair holds the state of retransmission after lost or late messages.
type repair struct {
	resendTimer protocol.Timer
	pushBudget  protocol.TokenBucket
}

// requestResend asks all peers for their ballots while a slot is overdue. They
// relay one another's too, so a partial partition still decides.
func (r *Replica) requestResend() {
	undecided := r.timeline.getAfter(r.decided)
	if len(undecided) == 0 {
		return
	}
	roundTrip := r.context.Peers.GetMaxRoundTrip()
	if deadline := undecided[0].createdAt + roundTrip*3/2 + retryMargin; r.context.Now < deadline {
		r.context.WakeAt(deadline)
	} else if r.repair.resendTimer.Fire(r.context, roundTrip+retryMargin) {
		r.context.Counters[protocol.ResendRequests]++
		r.context.Outbox.SendToGroupPeers(&wire.ResendRequest{After: r.decided})
	}
}

// HandleResendRequest sends the decisions and ballots that peer lacks. A peer
// below the floor needs slot records first.
func (r *Replica) HandleResendRequest(peer topology.NodeID, request *wire.ResendRequest) {
	if request.After < r.timeline.floor || !r.isIncarnationDurable() {
		return
	}
	instances := r.timeline.getAfter(request.After)
	message := &wire.Consensus{Generation: r.recovery.generation}
	idCount := 0
	for _, in := range instances[:min(len(instances), maxResendInstances)] {
		if idCount >= maxResendIDs {
			break
		}
		if in.decided {
			idCount += len(in.decision)
			message.Ballots = appendBallot(message.Ballots, in.getDecisionBallot())
		}
		for i := range in.phases {
			for _, ballot := range slices.Concat(in.phases[i].votes[:], in.phases[i].confirms[:]) {
				if ballot != nil {
					idCount += len(ballot.IDs) + len(ballot.Unsure)
					message.Ballots = append(message.Ballots, in.restrictBallot(ballot))
				}
			}
		}
	}
	r.context.Outbox.Send(peer, message)
}

// pushBodies sends the attempts that a peer's first vote lacks, which saves the
// peer a round trip if they were lost and not merely late.
func (r *Replica) pushBodies(vote *wire.Ballot) {
	oldest := state.GetEndedSlot(r.context.ClusterTime - maxPushAge)
	for _, set := range r.bodies.getRange(max(vote.First, oldest+1)-1, vote.Last) {
		for _, id := range subtractIDs(set.ids, vote.IDs) {
			attempt := set.findBody(id).attempt
			if !r.repair.pushBudget.Take(r.context.Now, len(attempt.Body), pushBytesPerSecond, pushBurstBytes) {
				return
			}
			r.context.Counters[protocol.BodiesPushed]++
			r.context.Outbox.Send(r.context.GetGroupPeer(vote.Replica), attempt)
		}
	}
}

// requestBodies asks for the attempts that a vote or a delivery waits for.
func (r *Replica) requestBodies() {
	r.bodies.incomplete = slices.DeleteFunc(r.bodies.incomplete, func(set *bodySet) bool { return len(set.missing) == 0 })
	if len(r.bodies.incomplete) == 0 {
		return
	}
	interval := r.context.Peers.GetMaxRoundTrip() + retryMargin
	regions := r.context.Peers.AppendNearestRegions(nil)
	// At the memory limit, only the attempts that block progress are fetched.
	limit := state.Slot(1<<63 - 1)
	if next := r.timeline.getAfter(r.delivered); r.bodies.undeliveredSize > r.getMaxUndeliveredSize() && len(next) > 0 && r.recovery.voting {
		limit = next[min(len(next), 16)-1].last
	}
	for _, set := range r.bodies.incomplete {
		if len(regions) == 0 || set.slot > limit {
			continue
		}
		if set.requestCount == 0 || r.context.Now-set.requestedAt >= interval {
			r.context.Counters[protocol.BodyRequests]++
			request := &wire.BodyRequest{Slot: set.slot, IDs: set.missing}
			if len(set.missing) <= maxBroadcastBodyRequest {
				r.context.Outbox.SendToGroupPeers(request)
			} else {
				r.context.Outbox.Send(r.context.GetGroupPeer(regions[set.requestCount%len(regions)]), request)
			}
			set.requestedAt = r.context.Now
			set.requestCount++
		}
		r.context.WakeAt(set.requestedAt + interval)
	}
}

// HandleBodyRequest sends the requested attempts that this replica holds.
func (r *Replica) HandleBodyRequest(peer topology.NodeID, request *wire.BodyRequest) {
	for _, set := range r.bodies.getRange(max(request.Slot, 1)-1, request.Slot) {
		for _, id := range request.IDs {
			if body := set.findBody(id); body != nil {
				r.context.Outbox.Send(peer, body.attempt)
			}
		}
	}
}
