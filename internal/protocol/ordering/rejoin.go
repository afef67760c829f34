package ordering

import (
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/membership"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// announceInterval is the period of wire.Announcement.
	announceInterval = 100 * time.Millisecond
	// maxStalledIntervals is the number of those periods in which a learner may hear its peers, and
	// none of them decide a slot, before it starts a generation.
	maxStalledIntervals = 10
	// From its second change of incarnation on, a process starts no generation for a delay that doubles between these bounds.
	// An old or empty disk explains one change. More show that another process of its node runs: that one would supersede
	// the incarnation before its first vote, so the generation would only interrupt the peers.
	minGenerationDelay = time.Second
	maxGenerationDelay = 8 * time.Second
	// maxFenceLead is how long a learner is prepared to wait for its fence. Only a majority of
	// clocks that was wrong for a moment reserves slots that far ahead.
	maxFenceLead = state.Slot(10 * time.Second / state.SlotWidth)
)

// announcer holds the timing of a membership: when it is announced, and when a learner stops waiting.
type announcer struct {
	timer protocol.Timer
	// followed is the part of the membership to which the rest of the replica has been adjusted.
	followed membership.Promise

	// isHeard marks the peers that have announced themselves in the current period.
	isHeard              [topology.MaxRegionCount]bool
	peerDecided          state.Slot
	stalledIntervalCount int

	generationDelay, nextGenerationAt time.Duration
}

// delayGeneration follows each change of the own incarnation.
func (a *announcer) delayGeneration(now time.Duration) {
	a.nextGenerationAt = now + a.generationDelay
	a.generationDelay = min(max(2*a.generationDelay, minGenerationDelay), maxGenerationDelay)
}

// IsVoting reports whether the replica votes in its current generation.
func (r *Replica) IsVoting() bool { return r.membership.IsVoting() }

// GetMembership describes the process and its disk to an operator.
func (r *Replica) GetMembership() membership.Report { return r.membership.BuildReport(r.log.durable) }

// isPromiseDurable reports whether the replica, if it restarted with its disk
// intact, would know the current incarnations and stay out of older generations.
func (r *Replica) isPromiseDurable() bool { return r.log.durable == r.membership.GetPromise() }

// isIncarnationDurable reports whether peers may learn the own incarnation. One
// that a crash erased could outrank the next and, arriving late, restart it.
func (r *Replica) isIncarnationDurable() bool {
	return r.log.durable.GetHeader().Incarnations[r.context.Region] == r.membership.GetPromise().GetHeader().Incarnations[r.context.Region]
}

// followMembership must follow every call that may change the generation, the own incarnation or an owner.
func (r *Replica) followMembership() {
	promise, followed := r.membership.GetPromise(), &r.announcer.followed
	if promise == *followed {
		return
	}
	current, previous := promise.GetHeader(), followed.GetHeader()
	if self := r.context.Region; current.Incarnations[self] != previous.Incarnations[self] {
		r.context.Counters[protocol.IncarnationBumps]++
		r.recovery.isLoggingVotes, r.durability.isRebuilt = false, false
		r.announcer.delayGeneration(r.context.Now)
	} else if current.Incarnations != previous.Incarnations {
		r.context.Counters[protocol.PeerRestarts]++
	}
	// A claim waits for announcements, and invalidates the earlier state of its replica. So does an attestation.
	if current.Owners != previous.Owners || current.Attested != previous.Attested {
		r.announcer.timer, r.recovery.stateTimer = protocol.Timer{}, protocol.Timer{}
	}
	if promise.GetGeneration() != followed.GetGeneration() {
		r.announcer.timer, r.announcer.isHeard = protocol.Timer{}, [topology.MaxRegionCount]bool{}
		r.enterGeneration()
	}
	*followed = promise
}

func (r *Replica) handleAnnouncement(region int, message *wire.Announcement) {
	isCurrent, a := r.membership.AddAnnouncement(region, message), &r.announcer
	r.followMembership()
	r.durability.highest = max(r.durability.highest, message.HighestDurable)
	if isCurrent { // It may confirm the own claim.
		r.recovery.adoptionTimer = protocol.Timer{}
	}
	if a.isHeard[region] = a.isHeard[region] || isCurrent; message.Decided > a.peerDecided {
		a.peerDecided, a.stalledIntervalCount = message.Decided, 0
	}
}

// pollMembership makes a learner a participant, once it has caught up or the group needs it, and
// reserves the slots that are due soon.
func (r *Replica) pollMembership() {
	m := &r.membership
	m.ClaimWithFence()
	if fence, wasTrusted := m.GetFence(), m.IsTrusted(); (r.context.View.Stage == wire.Active || m.IsParticipant()) && m.CompleteRejoin(r.decided) {
		if r.context.Counters[protocol.Rejoins]++; !wasTrusted {
			r.startRebuild(fence)
		}
	}
	if !m.IsParticipant() && r.context.Now >= r.announcer.nextGenerationAt && r.isGenerationNeeded() {
		m.StartGeneration()
	}
	r.followMembership()
	if m.IsParticipant() {
		m.ReserveSlots(max(r.timeline.getEnd(), r.getClosableSlot()) + r.tuning.ReservedSlots)
	}
}

// isGenerationNeeded reports whether the group cannot decide the slots up to a fence without this learner.
func (r *Replica) isGenerationNeeded() bool {
	m, a := &r.membership, &r.announcer
	possibleVoterCount := r.quorums.total - 1
	for region, isHeard := range a.isHeard {
		if isHeard && !m.IsPeerVoting(region) {
			possibleVoterCount--
		}
	}
	return possibleVoterCount < r.quorums.majority || a.stalledIntervalCount > maxStalledIntervals || m.GetFence() > a.peerDecided+maxFenceLead
}

func (r *Replica) announceMembership() {
	a := &r.announcer
	if !r.isPromiseDurable() || !a.timer.Fire(r.context, announceInterval) {
		return
	}
	if a.isHeard != [topology.MaxRegionCount]bool{} {
		a.stalledIntervalCount++
		clear(a.isHeard[:])
	}
	message := r.membership.BuildAnnouncement()
	message.Decided, message.Durable = r.decided, r.updateMajorityDurable()
	message.HighestDurable = r.durability.highest
	r.context.SendToGroupPeers(protocol.RoutePaced, &message)
}
