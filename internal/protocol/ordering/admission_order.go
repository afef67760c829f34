package ordering

import (
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
)

// A process that started behind a partition, and was replaced there, has the log and the messages of one
// that starts on an old or empty disk after that replacement is gone. The second must complete the quorum
// of all replicas, and the first must not. Only the time of the start tells them apart.
//
// A claim takes the later of cluster time and the wall clock, and a start the earlier. Either
// clock thus excludes the first process, whatever the error of the other.
//
// This comparison only removes a process from that quorum, so a wrong clock admits none that the rules
// of membership exclude. If it removes one wrongly, a restart of that process corrects it.

const (
	// admissionMargin covers the error of cluster time that a process corrects by slewing. A claim
	// counts as later than a start only if it is so by this much.
	admissionMargin = 250 * time.Millisecond
	// minClaimUptime makes a claim count as later than every start before the claimant's own, despite
	// admissionMargin and such an error in each of the two processes.
	minClaimUptime = 3 * admissionMargin
)

// admissionOrder relates this process to the others of its replica in time.
type admissionOrder struct {
	slots wire.Generation // See wire.LogHeader.Admissions.
	// These are the fields of the Standing.
	startedAt          time.Duration
	startWallTime      time.Duration
	claimedIncarnation uint64
	wasReplacedAtClaim bool
	hasLearnedOwner    bool
}

// mayClaimOwnership reports whether a claim would have a usable slot, or is not needed.
func (r *Replica) mayClaimOwnership() bool {
	c := r.context
	if r.membership.isTrusted || r.membership.isOwner() {
		return true
	}
	if earliest := r.admissions.startedAt + minClaimUptime; c.Now < earliest && r.quorums.total > 1 {
		c.WakeAt(earliest)
		return false
	}
	return c.IsClockConfirmed()
}

// mergeAdmissions adopts the slots of the later owners of a peer's message, before those are merged.
// The maximum of the slots would let one from a wrong clock hide all later claims.
func (r *Replica) mergeAdmissions(owners, slots wire.Generation) {
	for region, owner := range owners {
		if owner > r.membership.owners[region] {
			r.admissions.slots[region] = slots[region]
			r.admissions.hasLearnedOwner = r.admissions.hasLearnedOwner || region == r.context.Region
		}
	}
}

// recordAdmission follows a claim. Every message and log header with
// the claim then has its slot, so a majority logs both before the rebuild ends.
func (r *Replica) recordAdmission() {
	c, a := r.context, &r.admissions
	slot := c.GetEndedSlot()
	// A clock that measures no majority keeps its offset, however far behind. The peers' times
	// are then a lower bound, which may date from the start of this process.
	if reached := max(r.decided, r.announcer.peerDecided, state.GetEndedSlot(c.View.ConfirmedTime)); reached > state.GetEndedSlot(c.ClusterTime+admissionMargin) {
		slot = reached + state.Slot(minClaimUptime/state.SlotWidth)
	}
	a.slots[c.Region], a.claimedIncarnation = uint64(max(slot, state.GetEndedSlot(c.Now+c.View.WallOffset))), r.membership.owners[c.Region]
	a.wasReplacedAtClaim = r.membership.precedesOwner
}

// checkAdmissionOrder notes whether another process has claimed the ownership since this one started. A
// claim that the log held at the start precedes it whatever its slot, so no wrong slot outlasts a restart.
//
// An own claim is ordered by its incarnation and not by its time, because the fence or the states
// behind it can be arbitrarily old. It does not readmit a replaced process, because no peer may have heard it.
func (r *Replica) checkAdmissionOrder() {
	c, m, a := r.context, &r.membership, &r.admissions
	if owner := m.owners[m.self]; a.claimedIncarnation != 0 && owner >= a.claimedIncarnation {
		m.precedesOwner = owner > a.claimedIncarnation || a.wasReplacedAtClaim
		return
	}
	claimTime := state.Slot(a.slots[m.self]).GetEndTime() - admissionMargin
	// One-way delay makes cluster time wrong by up to half of a round trip.
	delayError := max(c.View.GetMaxRoundTrip(), c.View.ClockRoundTrip) / 2
	startTime := min(a.startWallTime, c.ClusterTime-(c.Now-a.startedAt)-max(delayError-admissionMargin, 0))
	m.precedesOwner = a.hasLearnedOwner && a.slots[m.self] != 0 && (!c.View.Synchronized || startTime < claimTime)
}
