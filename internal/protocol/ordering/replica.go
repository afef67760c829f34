package ordering

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/membership"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// maxUndeliveredInstances bounds the timeline of a replica that is far behind.
	// Beyond it only ballots for the next maxUndeliveredInstances slots count.
	maxUndeliveredInstances = 8192
)

// Tuning holds the constants of the role. None affects safety.
type Tuning struct {
	// ReservedSlots is how far ahead of its clock a replica reserves slots. Votes are late unless
	// that covers the delay and the period of announcements, and a rejoin takes at least as long.
	ReservedSlots state.Slot
}

// DefaultTuning is the Tuning of a server.
var DefaultTuning = Tuning{ReservedSlots: state.Slot(time.Second / state.SlotWidth)}

// Replica is the ordering state machine of one node.
//
// A replica sends and counts its own ballots only after the log write that holds
// them is durable.
type Replica struct {
	context *protocol.Context
	quorums quorums
	tuning  Tuning

	timeline timeline
	bodies   bodyStore
	// All slots up to decided are decided; those up to delivered have been passed
	// to execution, some perhaps undecided; this replica has voted or has the decision
	// up to closed.
	decided, delivered, closed state.Slot
	confirmed                  state.Slot // See wire.ReadBound.
	peerClosed                 [topology.MaxRegionCount]state.Slot

	// changed is set when an input may permit a new ballot.
	changed      bool
	newDecisions []wire.Ballot
	// undecided holds the delivered candidates that still lack their Decision.
	undecided []*wire.Batch

	arrivals      arrivals
	log           voteLog
	records       recordLog
	membership    membership.Machine
	announcer     announcer
	voters        voterTracker
	recovery      recovery
	repair        repair
	durability    durability
	arrivedWrites arrivedWrites
	readSlot      state.Slot // Strict reads may wait for the slots up to it.
	bulk          bulkLoad
	watermark     protocol.InputWatermark
}

// NewReplica returns a replica that resumes after the applied slot from the
// chunks of its log. isTrusted states that they lack no write of the incarnations that they name.
// A process knows that only if it took part in init, or its previous Replica was not rebuilding.
func NewReplica(context *protocol.Context, tuning Tuning, random *rand.Rand, chunks [][]byte, applied state.Slot, isTrusted bool) (*Replica, error) {
	startMembership := membership.New
	if isTrusted {
		startMembership = membership.NewTrusted
	}
	return newReplica(context, tuning, random, chunks, applied, startMembership, durability{isRebuilt: isTrusted})
}

// NewRebuildingReplica is NewReplica for a process whose previous Replica returned target from GetResumableRebuild.
func NewRebuildingReplica(context *protocol.Context, tuning Tuning, random *rand.Rand, chunks [][]byte, applied state.Slot, target protocol.SyncRequest) (*Replica, error) {
	return newReplica(context, tuning, random, chunks, applied, membership.NewRebuilding, durability{target: target})
}

func newReplica(
	context *protocol.Context, tuning Tuning, random *rand.Rand, chunks [][]byte, applied state.Slot,
	startMembership func(self, regionCount int, logged membership.Promise, random uint64) membership.Machine, rebuild durability,
) (*Replica, error) {
	r := &Replica{
		context: context, quorums: newQuorums(context.Layout.RegionCount), tuning: tuning,
		timeline: timeline{floor: applied}, bodies: bodyStore{consumed: applied}, decided: applied, delivered: applied, closed: applied,
		records: recordLog{executionSlot: applied, caughtUpAt: context.Now}, durability: rebuild,
	}
	var logged membership.Promise
	for i, chunk := range chunks {
		if err := r.replayChunk(chunk, &logged); err != nil {
			return nil, fmt.Errorf("vote log chunk %d: %w", i, err)
		}
	}
	r.newDecisions, r.log.decisions, r.durability.stored.Applied = nil, nil, applied
	r.raiseLogFloor(r.records.written)
	r.membership = startMembership(context.Region, r.quorums.total, logged, random.Uint64())
	for region := range r.voters.votingAt {
		r.voters.votingAt[region] = context.Now
	}
	r.announcer.followed = r.membership.GetPromise()
	return r, nil
}

// GetDecidedSlot returns the slot up to which every slot is decided.
func (r *Replica) GetDecidedSlot() state.Slot { return r.decided }

// HandleInput accepts a message, the completion of a log write, execution's progress or a membership.Attestation.
func (r *Replica) HandleInput(input *protocol.Envelope) {
	switch body := input.Body.(type) {
	case *wire.Batch:
		r.handleBatch(input.Peer, body)
	case *state.LogWrite:
		r.log.encoder.ReuseChunk(body.Data)
		r.completeLogWrite()
	case *protocol.Progress:
		r.handleProgress(body)
		r.bulk.recordProgress(r.context, &body.Progress)
	case *wire.BoundRequest:
		r.handleBoundRequest(input.Peer, body)
	case protocol.InputWatermark:
		r.watermark = body
	case protocol.ContradictedRegions:
		r.records.contradictedRegions, r.records.fetcher = body, nil
	case membership.Attestation:
		r.membership.Attest(body)
	case wire.Message:
		if r.context.Layout.GetGroup(input.Peer) == r.context.Group {
			r.handleGroupMessage(input.Peer, body)
		}
	}
}

func (r *Replica) handleGroupMessage(from topology.NodeID, message wire.Message) {
	switch region := r.context.Layout.GetRegion(from); message := message.(type) {
	case *wire.Consensus:
		r.handleConsensus(region, message)
	case *wire.Announcement:
		r.handleAnnouncement(region, message)
	case *wire.State:
		r.handleState(region, message)
	case *wire.ResendRequest:
		r.handleResendRequest(from, message)
	case *wire.BodyRequest:
		r.handleBodyRequest(from, message)
	case *wire.Records:
		if r.records.fetcher != nil {
			r.records.fetcher.HandleRecords(from, message)
		}
	}
}

// handleConsensus processes ballots from the peer in region.
func (r *Replica) handleConsensus(region int, message *wire.Consensus) {
	r.membership.MergeGeneration(message.Generation)
	r.followMembership()
	current := message.Generation == r.membership.GetGeneration()
	for i := range message.Ballots {
		ballot := &message.Ballots[i]
		if current && ballot.Kind != wire.Decision {
			r.trackVoter(ballot)
		}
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
		r.announceSplitVote(in, ballot)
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
	if unlisted := subtractIDs(decision, in.candidates); in.last <= r.delivered && len(unlisted) > 0 {
		panic(fmt.Sprintf("slot %d includes batches %v that its delivery did not list", in.last, unlisted))
	}
	in.setDecision(r.quorums, decision)
	r.bodies.requireBatches(in.last, decision)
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

// Flush emits what is due: deliveries, messages and the next log write.
func (r *Replica) Flush() {
	r.pollMembership()
	r.trackRebuild()
	r.reportNonVoters()
	r.announceMembership()
	r.requestStates()
	r.pollRecords()
	r.writeLog()
	r.deliverSlots()
	if len(r.newDecisions) > 0 { // Decisions hold in every generation.
		r.context.SendToGroupPeers(protocol.RouteLazy, &wire.Consensus{Ballots: r.newDecisions})
		r.context.PostLazily(protocol.RoleNetwork, protocol.UndecidedSlot(r.getNextSlot(r.decided)))
		r.newDecisions = nil
	}
	r.requestResend()
	r.requestBodies()
	r.emitPrefetch()
	r.emitArrivedWrites()
}
