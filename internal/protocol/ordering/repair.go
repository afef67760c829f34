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
	// maxBroadcastBodyRequest is the largest number of batches that is requested
	// from all peers at once; more go to one peer at a time.
	maxBroadcastBodyRequest = 8

	// Batches are pushed only for recent slots, under a token bucket.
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
	roundTrip := r.context.View.GetMaxRoundTrip()
	if deadline := undecided[0].createdAt + roundTrip*3/2 + retryMargin; r.context.Now < deadline {
		r.context.WakeAt(deadline)
	} else if r.repair.resendTimer.Fire(r.context, roundTrip+retryMargin) {
		r.context.Counters[protocol.ResendRequests]++
		r.context.SendToGroupPeers(protocol.RoutePaced, &wire.ResendRequest{After: r.decided})
	}
}

// handleResendRequest sends the decisions and ballots that peer lacks. A peer
// below the floor needs slot records first.
func (r *Replica) handleResendRequest(peer topology.NodeID, request *wire.ResendRequest) {
	if request.After < r.timeline.floor || !r.isIncarnationDurable() {
		return
	}
	instances := r.timeline.getAfter(request.After)
	message := &wire.Consensus{Generation: r.membership.GetGeneration()}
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
	r.context.Send(peer, protocol.RoutePaced, message)
}

// pushBodies sends the batches that a peer's first vote lacks, which saves the
// peer a round trip if they were lost and not merely late.
func (r *Replica) pushBodies(vote *wire.Ballot) {
	oldest := state.GetEndedSlot(r.context.ClusterTime - maxPushAge)
	for _, set := range r.bodies.getRange(max(vote.First, oldest+1)-1, vote.Last) {
		for _, id := range subtractIDs(set.ids, vote.IDs) {
			batch := set.findBody(id).batch
			if batch.IsBulk {
				continue
			}
			if !r.repair.pushBudget.Take(r.context.Now, len(batch.Data), pushBytesPerSecond, pushBurstBytes) {
				return
			}
			r.context.Counters[protocol.BodiesPushed]++
			r.context.Send(r.context.GetGroupPeer(vote.Replica), protocol.RoutePaced, batch)
		}
	}
}

// requestBodies asks for the batches that a vote or a delivery waits for.
func (r *Replica) requestBodies() {
	r.bodies.incomplete = slices.DeleteFunc(r.bodies.incomplete, func(set *bodySet) bool { return len(set.missing) == 0 || set.slot <= r.getSettledSlot() })
	if len(r.bodies.incomplete) == 0 {
		return
	}
	interval := r.context.View.GetMaxRoundTrip() + retryMargin
	peers := r.context.AppendNearestReplicas(nil, r.context.Group, wire.Inactive)
	for _, set := range r.bodies.incomplete {
		// A replica that is not active takes records instead, and would ask for seconds of batches that no peer still has.
		isRecorded := r.context.View.Stage != wire.Active && set.slot <= r.context.View.GetPeerSlot()
		if isRecorded || !r.mayFetchBatches(set.slot) {
			continue
		}
		if set.requestCount == 0 || r.context.Now-set.requestedAt >= interval {
			r.context.Counters[protocol.BodyRequests]++
			request := &wire.BodyRequest{Slot: set.slot, IDs: slices.Clone(set.missing)}
			if len(set.missing) <= maxBroadcastBodyRequest || len(peers) == 0 { // A relay path may reach a silent peer.
				r.context.SendToGroupPeers(protocol.RoutePaced, request)
			} else {
				r.context.Send(peers[set.requestCount%len(peers)], protocol.RoutePaced, request)
			}
			set.requestedAt = r.context.Now
			set.requestCount++
		}
		r.context.WakeAt(set.requestedAt + interval)
	}
}

// handleBodyRequest sends the requested batches that this replica holds.
func (r *Replica) handleBodyRequest(peer topology.NodeID, request *wire.BodyRequest) {
	for _, id := range request.IDs {
		if batch := r.bodies.findBatch(wire.Ref{Slot: request.Slot, ID: id}); batch != nil && batch.IsBulk {
			r.context.Send(peer, protocol.RouteBulk, batch)
		} else if batch != nil {
			r.context.Send(peer, protocol.RoutePaced, batch)
		}
	}
}
