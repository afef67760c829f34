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
const admissionMargin = state.Slot(500 * time.Millisecond / state.SlotWidth)

// admissionOrder relates this process to the others of its replica in time.
type admissionOrder struct {
	slots wire.Generation // See wire.LogHeader.Admissions.
	// admittedAt is the monotonic time at which the process started or last became trusted.
	admittedAt time.Duration
}

// trackAdmissions publishes the own admission, and notes whether another process was admitted after it.
// No published slot is undecided, so a clock that was ahead for a moment cannot exclude all later processes.
func (r *Replica) trackAdmissions() {
	c, m, a := r.context, &r.membership, &r.admissions
	ownSlot := state.GetEndedSlot(c.ClusterTime - (c.Now - a.admittedAt))
	if m.isTrusted {
		a.slots[m.self] = max(a.slots[m.self], uint64(min(ownSlot, r.decided)))
	}
	m.precedesOwner = a.slots[m.self] != 0 && (!c.View.Synchronized || state.Slot(a.slots[m.self]) > ownSlot+admissionMargin)
}
