package ordering

import (
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/catchup"
	"github.com/forestamp/forestamp/internal/state"
)

// Records are logged once execution has trailed a peer by more than minRecordLag for minRecordLagDuration.
const (
	minRecordLag         = state.Slot(2 * time.Second / state.SlotWidth)
	minRecordLagDuration = time.Second
)

// recordLog lets a replica vote while its execution is far behind, as during a snapshot, if its group needs it.
//
// The replica appends its peers' slot records to the vote log, and forgets the ballots and batches of their slots,
// as if its store had applied them. Each slot up to floor is thus in the own store, in the durable stores of a
// majority, or on record in the log, from which peers can fetch it if every store that had it is lost. Execution
// gets those slots from peers. journal/bugs/snapshot_copy_stops_majority.md has the alternatives.
type recordLog struct {
	// floor is that of the last durable chunk, and written that of the last chunk; see catchup.GetLogFloor.
	floor, written state.Slot
	// hadRecords is set if the last chunk was one of records. Those alternate with chunks of ballots.
	hadRecords bool

	fetcher *catchup.Fetcher // Nil unless records are needed.
	// after is the slot at which the fetcher's next part begins.
	after               state.Slot
	contradictedRegions protocol.ContradictedRegions

	executionSlot state.Slot // Progress.Delivered.
	caughtUpAt    time.Duration
}

// pollRecords requests the records above the floor while the replica is both active and far behind.
func (r *Replica) pollRecords() {
	c, l := r.context, &r.records
	if c.View.GetPeerSlot() <= l.executionSlot+minRecordLag {
		l.caughtUpAt = c.Now
	}
	if c.View.Stage != wire.Active || c.Now < l.caughtUpAt+minRecordLagDuration {
		l.fetcher = nil
		return
	}
	if after := max(l.written, r.durability.stored.Applied, c.View.GetMajorityDurableSlot(c.Group)); l.fetcher == nil || after > l.after {
		l.fetcher, l.after = catchup.NewLogFetcher(c), after
		l.fetcher.SetContradictedRegions(l.contradictedRegions)
	}
	l.fetcher.PollAfter(l.after)
}

// takeRecords returns the records for the next chunk, or nil unless those raise the floor.
func (r *Replica) takeRecords() *wire.Records {
	l := &r.records
	if l.fetcher == nil {
		return nil
	}
	records := l.fetcher.TakeParts(l.after)
	if l.after = records.Through; l.after <= max(l.written, r.durability.stored.Applied) {
		return nil
	}
	l.written = l.after
	return records
}

// getFloorMarker returns the message that repeats the floor in a chunk without records, or nil once the store has passed that.
func (r *Replica) getFloorMarker() *wire.Records {
	if floor := r.records.written; floor > r.durability.stored.Applied {
		return catchup.NewFloorMarker(floor)
	}
	return nil
}

// raiseLogFloor forgets the slots up to floor, which a durable chunk names.
func (r *Replica) raiseLogFloor(floor state.Slot) {
	if floor <= r.records.floor {
		return
	}
	r.records.floor = floor
	r.skipSlots(floor)
	r.discardInstances(floor)
	r.bodies.markConsumed(floor)
	r.bodies.discardSlots(floor)
	r.context.Post(protocol.RoleExecution, protocol.LogFloor(floor))
}
