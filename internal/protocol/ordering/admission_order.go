package ordering

import (
	"cmp"
	"math"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// A process that started behind a partition, and was replaced there, has the log and the messages of one
// that starts on an old or empty disk after that replacement is gone. The second must complete the quorum
// of all replicas, and the first must not. Only the time of the start tells them apart.
//
// Either of two comparisons excludes the first process:
//
//   - Its uptime exceeds the age of the owner: the time since another replica first heard its
//     claim. Both are durations, so no offset of any clock matters, and network delay only lowers the age.
//   - It started before the claim. A claim takes the later of the wall clock and cluster time, and a start the
//     earlier. This covers clocks that have since stopped or stepped.
//
// They only remove a process from that quorum, so a wrong clock admits none that the rules of
// membership exclude. If they remove one wrongly, a restart of that process corrects it.

const (
	// admissionMargin covers the difference of two correct wall clocks, and the usual delay of two messages.
	// A claim counts as later than a start only if it is so by this much.
	admissionMargin = 250 * time.Millisecond
	// minClaimUptime makes a claim count as later than every start before the claimant's own, despite
	// admissionMargin and such an error in each of the two processes.
	minClaimUptime = 3 * admissionMargin
	// clusterTimeMargin covers the error that one-way delay causes in cluster time.
	clusterTimeMargin = protocol.MaxClockLead
	// renewalMargin dates a renewal back, so that one in flight does not exclude the next process of its node.
	renewalMargin = 2 * time.Second
	// maxOwnerAge keeps the sum of an age and a downtime from overflowing.
	maxOwnerAge = 100 * 365 * 24 * time.Hour
)

// admissionOrder relates this process to the others of its replica in time.
type admissionOrder struct {
	slots wire.Generation // See wire.Admissions.
	// ownerTimes holds, by region, a monotonic time by which its owner had made or last renewed its claim.
	ownerTimes [topology.MaxRegionCount]time.Duration
	// maxRenewalSlot bounds the renewals of the own claim once the rebuild has ended.
	maxRenewalSlot uint64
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

// buildAdmissions describes the current owners for a message or a log header.
func (r *Replica) buildAdmissions() wire.Admissions {
	admissions := wire.Admissions{Slots: r.admissions.slots}
	for region, owner := range r.membership.owners {
		if owner != 0 {
			admissions.Ages[region] = max(r.context.Now-r.admissions.ownerTimes[region], 0)
		}
	}
	return admissions
}

// replayAdmissions adopts those of a log header. Only the wall clock can tell the time since it was written.
func (r *Replica) replayAdmissions(header *wire.LogHeader) {
	c, a := r.context, &r.admissions
	a.slots = header.Admissions.Slots
	downtime := max(c.GetWallTime()-header.WallTime, 0)
	for region, age := range header.Admissions.Ages {
		a.ownerTimes[region] = c.Now - min(age, maxOwnerAge) - min(downtime, maxOwnerAge)
	}
}

// mergeAdmissions adopts those of a message from the peer in sender, before its owners are merged.
// The maximum of the slots would let one from a wrong clock hide all later claims.
func (r *Replica) mergeAdmissions(sender int, owners wire.Generation, admissions *wire.Admissions) {
	a, known, now := &r.admissions, &r.membership, r.context.GetInputTime()
	for region, owner := range owners {
		order := cmp.Or(cmp.Compare(owner, known.owners[region]), cmp.Compare(admissions.Slots[region], a.slots[region]))
		if owner > known.owners[region] {
			a.slots[region], a.ownerTimes[region] = admissions.Slots[region], now
			a.hasLearnedOwner = a.hasLearnedOwner || region == r.context.Region
		} else if order > 0 { // A renewal may have waited for any time, but the difference of two slots is a duration.
			elapsed := time.Duration(admissions.Slots[region]-a.slots[region]) * state.SlotWidth
			a.slots[region], a.ownerTimes[region] = admissions.Slots[region], min(a.ownerTimes[region]+elapsed, now)
		}
		// The clocks of the claimant's node give the slot, so they must not also give the age.
		if order >= 0 && region != sender {
			a.ownerTimes[region] = min(a.ownerTimes[region], now-min(admissions.Ages[region], maxOwnerAge))
		}
	}
}

// recordAdmission follows a claim. Every message and log header with
// the claim then has its slot, so a majority logs both before the rebuild ends.
func (r *Replica) recordAdmission() {
	c, a := r.context, &r.admissions
	a.slots[c.Region] = r.getClaimSlot(0)
	a.claimedIncarnation, a.wasReplacedAtClaim = r.membership.owners[c.Region], r.membership.precedesOwner
}

func (r *Replica) getClaimSlot(age time.Duration) uint64 {
	return uint64(state.GetEndedSlot(max(r.context.GetWallTime(), r.context.ClusterTime-clusterTimeMargin) - age))
}

// renewClaim dates the own claim anew until it counts as later than every start before the end of the
// rebuild, which can be any time after the claim. Peers subtract the rise of its slot from its age.
func (r *Replica) renewClaim() {
	self, a := r.context.Region, &r.admissions
	if r.IsRebuilding() {
		a.maxRenewalSlot = math.MaxUint64
	} else {
		a.maxRenewalSlot = min(a.maxRenewalSlot, r.getClaimSlot(-minClaimUptime))
	}
	if r.membership.isOwner() {
		a.slots[self] = max(a.slots[self], min(r.getClaimSlot(renewalMargin), a.maxRenewalSlot))
	}
}

// hasUnloggedRenewal reports whether a renewed claim needs a log write of its own, because no ballot has caused one.
func (r *Replica) hasUnloggedRenewal() bool {
	return r.admissions.slots != r.log.writtenSlots && r.context.Now-r.log.writtenAt > admissionMargin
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
	uptime := c.Now - a.startedAt
	// The monotonic clock omits the time for which the machine was suspended.
	isOlderThanOwner := max(uptime, c.GetWallTime()-a.startWallTime) > c.Now-a.ownerTimes[m.self]+admissionMargin
	startTime := min(a.startWallTime, c.ClusterTime-uptime+clusterTimeMargin)
	precedesClaim := startTime < state.Slot(a.slots[m.self]).GetEndTime()-admissionMargin
	m.precedesOwner = a.hasLearnedOwner && (!c.View.Synchronized || isOlderThanOwner || precedesClaim)
}
