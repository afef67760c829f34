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
// This comparison only removes a process from that quorum, so a wrong clock admits none that the rules
// of membership exclude. If it removes one wrongly, a restart of that process corrects it.

// admissionMargin covers the difference between two nodes' cluster times.
const admissionMargin = state.Slot(100 * time.Millisecond / state.SlotWidth)

// admissionOrder relates this process to the others of its replica in time.
type admissionOrder struct {
	slots wire.Generation // See wire.LogHeader.Admissions.
	// startedAt and claimedIncarnation are those of the Standing.
	startedAt          time.Duration
	claimedIncarnation uint64
}

// mayClaimOwnership reports whether a claim would have a slot, or is not needed.
func (r *Replica) mayClaimOwnership() bool {
	return r.context.View.Synchronized || r.membership.isTrusted || r.membership.isOwner()
}

// recordAdmission follows a claim. Every message and log header with
// the claim then has its slot, so a majority logs both before the rebuild ends.
func (r *Replica) recordAdmission() {
	c, a := r.context, &r.admissions
	a.slots[c.Region], a.claimedIncarnation = max(a.slots[c.Region], uint64(c.GetEndedSlot())), r.membership.owners[c.Region]
}

// checkAdmissionOrder notes whether another process has claimed the ownership since this one started. It
// ignores a slot in the future, which is from a wrong clock and would outlast every restart.
//
// An own claim is ordered by its incarnation and not by its time, because the fence or the states
// behind it can be arbitrarily old.
func (r *Replica) checkAdmissionOrder() {
	c, m, a := r.context, &r.membership, &r.admissions
	if owner := m.owners[m.self]; a.claimedIncarnation != 0 && owner >= a.claimedIncarnation {
		m.precedesOwner = owner > a.claimedIncarnation
		return
	}
	claimedSlot := max(state.Slot(a.slots[m.self]), admissionMargin) - admissionMargin
	ownSlot := state.GetEndedSlot(c.ClusterTime - (c.Now - a.startedAt))
	m.precedesOwner = claimedSlot != 0 && (!c.View.Synchronized || ownSlot < claimedSlot && claimedSlot <= c.GetEndedSlot())
}
