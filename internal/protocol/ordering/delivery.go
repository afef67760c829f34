package ordering

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
)

// A slot is delivered as soon as its candidates are known, with those that are undecided
// marked as such. Execution queues them all, so an undecided batch holds back exactly the
// attempts that conflict with it, and neither its slot nor its group.

// Delivered slots stay in memory for peers that are slightly behind.
const (
	decisionRetention = state.Slot(2 * time.Second / state.SlotWidth)
	bodyRetention     = state.Slot(400 * time.Millisecond / state.SlotWidth)
)

// getSettledSlot returns the slot up to which the replica needs no further batch.
func (r *Replica) getSettledSlot() state.Slot { return min(r.decided, r.delivered) }

// deliverDecisions passes on the new decisions of delivered candidates.
func (r *Replica) deliverDecisions() {
	r.undecided = slices.DeleteFunc(r.undecided, func(batch *wire.Batch) bool {
		included, ok := r.timeline.getAfter(batch.Slot - 1)[0].findIDDecision(r.quorums, batch.ID)
		if ok {
			r.context.Post(protocol.RoleExecution, protocol.Decision{Batch: batch, Included: included})
		}
		return ok
	})
}

// discardInstances forgets the instances up to floor, which are on record. Execution first gets the decisions
// that they hold, and takes the outcome of their other candidates from the records.
func (r *Replica) discardInstances(floor state.Slot) {
	r.deliverDecisions()
	r.undecided = slices.DeleteFunc(r.undecided, func(batch *wire.Batch) bool { return batch.Slot <= floor })
	r.timeline.raiseFloor(floor)
}

func (r *Replica) deliverSlots() {
	r.deliverDecisions()
	for _, in := range r.timeline.getAfter(r.delivered) {
		if !r.deliverInstance(in) {
			break
		}
	}
}

// deliverInstance delivers the slots of in if its candidates are known and held.
func (r *Replica) deliverInstance(in *instance) bool {
	candidates, isBounded := in.decision, in.decided
	if !in.decided {
		candidates, isBounded, _ = in.findCandidates(r.quorums)
	}
	if !isBounded || !r.bodies.requireBatches(in.last, candidates) {
		return false
	}
	delivery := &protocol.Delivery{
		Slot: in.last, Batches: make([]protocol.Candidate, len(candidates)), Next: r.getNextSlot(in.last),
		FastPath: in.fastPath, SyncDuration: r.log.syncDuration, PostedAt: r.context.Now,
	}
	for i, id := range candidates {
		batch := r.bodies.findBatch(wire.Ref{Slot: in.last, ID: id})
		if batch.Legacy && !in.decided {
			return false
		}
		_, isDecided := in.findIDDecision(r.quorums, id)
		delivery.Batches[i] = protocol.Candidate{Batch: batch, Undecided: !isDecided}
	}
	for _, candidate := range delivery.Batches {
		if candidate.Undecided {
			r.undecided = append(r.undecided, candidate.Batch)
		}
	}
	if !in.decided {
		r.context.Counters[protocol.SlotsDeliveredUndecided]++
		in.candidates = candidates
	}
	r.context.Post(protocol.RoleExecution, delivery)
	for _, set := range r.bodies.getRange(r.delivered, in.last) {
		for _, id := range subtractIDs(set.ids, candidates) {
			r.context.Post(protocol.RoleExecution, protocol.UnlistedBatch{Batch: set.findBody(id).batch})
		}
	}
	r.delivered = in.last
	return true
}

// handleProgress skips the slots that execution has obtained from a peer's records, which
// need no decision and no delivery. It frees the applied slots that peers are unlikely to
// ask for; they get older ones from slot records.
func (r *Replica) handleProgress(progress *protocol.Progress) {
	r.skipSlots(progress.Recorded)
	r.records.executionSlot = progress.Delivered
	settled := r.getSettledSlot()
	r.bodies.markConsumed(progress.Delivered)
	r.discardInstances(min(progress.Applied, max(settled, decisionRetention)-decisionRetention))
	r.bodies.discardSlots(min(progress.Applied, max(settled, bodyRetention)-bodyRetention))
	r.durability.stored = protocol.SyncRequest{Applied: progress.Synced, Resolved: progress.Durable}
	r.durability.highest = max(r.durability.highest, progress.Durable)
}

// skipSlots ends consensus and delivery for the slots up to slot, which are on record.
func (r *Replica) skipSlots(slot state.Slot) {
	if slot > r.getSettledSlot() {
		r.discardInstances(slot)
		r.delivered, r.decided, r.changed = max(r.delivered, slot), max(r.decided, slot), true
		r.advanceDecided()
	}
}
