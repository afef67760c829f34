package ordering

import (
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
)

// A process that started behind a partition, and was replaced there, has the log and the messages of one
// that starts on an old or empty disk after that replacement is gone. The second must complete the quorum
// of all replicas, and the first must not. Only the time of the start tells them apart.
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
	claimedIncarnation uint64
	wasReplacedAtClaim bool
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
		}
	}
}

// recordAdmission follows a claim. Every message and log header with
// the claim then has its slot, so a majority logs both before the rebuild ends.
func (r *Replica) recordAdmission() {
	c, a := r.context, &r.admissions
	a.slots[c.Region], a.claimedIncarnation = uint64(c.GetEndedSlot()), r.membership.owners[c.Region]
	a.wasReplacedAtClaim = r.membership.precedesOwner
}

// checkAdmissionOrder notes whether another process has claimed the ownership since this one started. It
// ignores a slot over MaxClockLead in the future, which is from a wrong clock and would outlast every restart.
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
	startTime := c.ClusterTime - (c.Now - a.startedAt) - max(c.View.GetMaxRoundTrip()/2-admissionMargin, 0)
	m.precedesOwner = a.slots[m.self] != 0 && (!c.View.Synchronized || startTime < claimTime && claimTime <= c.ClusterTime+protocol.MaxClockLead)
}
