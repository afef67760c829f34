package ordering

import (
	"math/bits"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// maxBatchLead bounds how far in the future an accepted batch may be.
	maxBatchLead = 10 * time.Second
	// prefetchInterval is the period over which keys to prefetch are collected.
	prefetchInterval  = 8 * time.Millisecond
	maxReusedKeyCount = 1 << 14
	// A replica that trails by more than maxPrefetchLag will get the batch's effects from records. The
	// rest of its catch-up takes about a second, in which the prefetches warm its caches.
	maxPrefetchLag = state.Slot(8 * time.Second / state.SlotWidth)
	// maxSlotSize keeps the attempts of one slot below the 2^20 that a version can number, whatever the memory.
	maxSlotSize = 128 << 20
	// maxExemptCount is the number of instances that execution needs next, and that of the first undecided ones, whose
	// missing batches are fetched at the memory limit. After that many, the recordLog frees the memory.
	maxExemptCount = 16
)

// arrivals holds the state of accepting batches.
type arrivals struct {
	program txn.Program // Scratch.
	// keys holds the keys of the batches since firstKeyAt.
	keys       []string
	firstKeyAt time.Duration
	// exemptSlots holds, in ascending order, the slots above bodyStore.consumed that were exempt from the memory limit as the first undecided.
	exemptSlots []state.Slot
}

// getMaxHeldSize bounds the memory of the batches that execution has not queued. Beyond
// it only batches that a vote or a delivery needs are accepted.
func (r *Replica) getMaxHeldSize() int { return r.context.GetQueueBytes(protocol.HeldBatchShare) }

// handleBatch holds a batch until its slot is decided.
func (r *Replica) handleBatch(from topology.NodeID, batch *wire.Batch) {
	c := r.context
	if batch.IsBulk && from == batch.ID.GetCoordinator() {
		c.Send(from, protocol.RoutePaced, &wire.BulkAck{Ref: batch.Ref, LoadPercent: r.getBulkLoadPercent()})
	}
	isSettled := batch.Slot <= r.getSettledSlot()
	if r.bodies.findBatch(batch.Ref) != nil || !isSettled && !r.makeRoom(batch) {
		return
	}
	if r.bodies.heldSize > r.getMaxHeldSize()/8 { // It will wait, and would keep the other groups' batches of its frame alive.
		own := *batch
		own.Data, batch = slices.Clone(batch.Data), &own
	}
	if len(r.arrivals.keys) == 0 {
		r.arrivals.firstKeyAt = c.Now
	}
	earlierKeyCount := len(r.arrivals.keys)
	collectKeys := func(program *txn.Program) {
		if isSettled || program.ReadOnly && wire.OmitsReadValues(batch.ResultRegions, c.Region) {
			return
		}
		r.arrivedWrites.addProgram(program, batch.Slot, c.Now)
		for i := range program.Keys {
			if program.IsLocal(i) && !program.Keys[i].IsResult {
				r.arrivals.keys = append(r.arrivals.keys, program.Keys[i].Key)
			}
		}
	}
	batch, err := batch.Validate(c.Layout, c.Group, &r.arrivals.program, collectKeys)
	if err != nil {
		c.Counters[protocol.InvalidBatches]++
		return
	}
	if !isSettled {
		r.bodies.addBatch(r.bodies.getOrCreateSet(batch.Slot), batch, false)
		r.bulk.recordBatch(c, batch, len(r.arrivals.keys)-earlierKeyCount)
	}
	if batch.Slot <= r.delivered {
		c.Post(protocol.RoleExecution, protocol.UnlistedBatch{Batch: batch})
	}
	if batch.Slot <= r.closed {
		c.Counters[protocol.LateBatches]++
		if r.changed = true; from == batch.ID.GetCoordinator() && !batch.IsBulk && c.View.Stage == wire.Active {
			lateness := c.ClusterTime - c.View.CloseDelay - batch.Slot.GetEndTime()
			isDecisive := r.quorums.total-bits.OnesCount8(r.getAbsentRegions()) == r.quorums.majority
			c.Send(from, protocol.RoutePaced, &wire.LateNotice{Ref: batch.Ref, Lateness: lateness, Closed: r.closed, IsDecisive: isDecisive})
		}
	}
}

func (r *Replica) hasRoom(batch *wire.Batch) bool {
	isWithinLimits := r.bodies.heldSize <= r.getMaxHeldSize() && batch.Slot.GetEndTime() <= r.context.ClusterTime+maxBatchLead
	if !r.context.View.Synchronized { // The lead is unknown, so these may be held for hours.
		isWithinLimits = r.bodies.heldSize <= r.getMaxHeldSize()/8
	}
	set := r.bodies.findSet(batch.Slot)
	if isWithinLimits && (set == nil || set.size <= maxSlotSize) {
		return true
	}
	return set != nil && containsID(set.missing, batch.ID) && r.mayFetchBatches(batch.Slot)
}

// mayFetchBatches reports whether there is memory for the missing batches of slot. At the
// limit, only those are fetched that execution or the first undecided slot needs next, or that recovery needs. Recovery
// casts no vote in a decided slot, and lasts for the whole catch-up of a replica whose peers keep deciding.
func (r *Replica) mayFetchBatches(slot state.Slot) bool {
	if r.bodies.heldSize <= r.getMaxHeldSize() || r.membership.IsAdopting() && !r.isSlotDecided(slot) {
		return true
	}
	next := r.timeline.getAfter(min(r.getSettledSlot(), r.bodies.consumed))
	return len(next) < maxExemptCount || slot <= next[maxExemptCount-1].last || r.exemptFirstUndecided(slot)
}

// exemptFirstUndecided reports whether slot is the first undecided one and within maxExemptCount. A bare majority may need this replica's YES for it.
func (r *Replica) exemptFirstUndecided(slot state.Slot) bool {
	a := &r.arrivals
	if slot != r.decided+1 || r.context.View.Stage != wire.Active {
		return false
	}
	a.exemptSlots = slices.DeleteFunc(a.exemptSlots, func(exempt state.Slot) bool { return exempt <= r.bodies.consumed })
	if !slices.Contains(a.exemptSlots, slot) && len(a.exemptSlots) < maxExemptCount {
		a.exemptSlots = append(a.exemptSlots, slot)
	}
	return slices.Contains(a.exemptSlots, slot)
}

// isSlotDecided reports whether slot is known to be decided, even if an earlier one is not.
func (r *Replica) isSlotDecided(slot state.Slot) bool {
	instances := r.timeline.getAfter(slot - 1)
	return slot <= r.decided || len(instances) > 0 && instances[0].decided
}

// emitPrefetch lets the store read the keys of held batches while their slots are decided.
func (r *Replica) emitPrefetch() {
	a := &r.arrivals
	switch {
	case len(a.keys) == 0:
	case r.context.View.GetPeerSlot() > r.records.executionSlot+maxPrefetchLag:
		clear(a.keys)
		a.keys = a.keys[:0]
	case r.context.Now < a.firstKeyAt+prefetchInterval:
		r.context.WakeAt(a.firstKeyAt + prefetchInterval)
	default:
		r.context.Post(protocol.RoleDriver, &protocol.Prefetch{Keys: slices.Clone(a.keys)})
		if clear(a.keys); cap(a.keys) > maxReusedKeyCount {
			a.keys = nil
		}
		a.keys = a.keys[:0]
	}
}

// makeRoom reports whether batch may be held, if necessary after evicting the batches beyond maxBatchLead. Those were
// accepted while the clock was ahead, and would occupy the memory until their slots. No ballot known to this replica
// covers a slot after the timeline, so evicting a batch of such a slot is equivalent to the loss of its message.
func (r *Replica) makeRoom(batch *wire.Batch) bool {
	if r.hasRoom(batch) {
		return true
	}
	if !r.context.View.Synchronized {
		return false
	}
	lastSlot := max(state.GetEndedSlot(r.context.ClusterTime+maxBatchLead), r.timeline.getEnd(), r.bodies.consumed)
	r.bodies.evictSlotsAfter(lastSlot)
	return r.hasRoom(batch)
}
