package execution

import (
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// lastWrites bounds the slot of the last resolved write of each partition. A bound that is too high only narrows the
// slots at which a read can be served.
type lastWrites struct {
	cells []writeCell // By the high bits of a partition's hash.
	shift int
	floor state.Slot // The applied slot at the start.
}

// writeCell holds the last write to the partition with hash. otherSlot bounds all earlier writes to the partitions of the cell.
type writeCell struct {
	hash            uint64
	slot, otherSlot state.Slot
}

// allocateCells precedes the first write or read.
func (w *lastWrites) allocateCells(context *protocol.Context) {
	const queueBytesPerCell = 2048
	if w.cells == nil {
		indexBits := bits.Len(uint(context.QueueBytes / queueBytesPerCell / 2))
		w.cells, w.shift = make([]writeCell, 1<<indexBits), 64-indexBits
	}
}

// recordWrite follows the resolution of t, which may have changed its partitions.
func (l *localReads) recordWrite(t *task) {
	l.writeCount++
	for index := range t.links {
		hash := t.links[index].hash
		cell := &l.lastWrites.cells[hash>>l.lastWrites.shift]
		if cell.hash != hash {
			cell.hash, cell.otherSlot = hash, max(cell.otherSlot, cell.slot)
		}
		if cell.slot = max(cell.slot, t.Slot); len(l.writtenRows) > 0 {
			delete(l.writtenRows, hash)
		}
	}
}

// findLastWrite returns a slot above which no resolved write, and no change of the gate or of an owner, affects the partition with hash.
func (e *Executor) findLastWrite(hash uint64) state.Slot {
	w := &e.localReads.lastWrites
	cell := &w.cells[hash>>w.shift]
	slot := cell.otherSlot
	if cell.hash == hash {
		slot = cell.slot
	}
	return max(slot, w.floor, e.getSystemChangeSlot())
}

// getSystemChangeSlot returns the slot of the last change of the gate or of the shards. Before it, another group may have deleted a key.
func (e *Executor) getSystemChangeSlot() state.Slot {
	rows := &e.systemRows
	return max(getVersionSlot(max(rows.gateVersion, rows.ownershipVersion)), rows.schedule.GetPhaseStart(e.delivered))
}

// findEarlierSlot returns the slot at which r is served instead of slot, if it can be. That is its minimum if it is exact, or if it checks
// an optimistic report, which a write above its bound must not fail. Otherwise it is the slot before the overdue writes to its partitions.
// Such a write may stay unresolved for as long as another group is down, or the region is isolated.
func (e *Executor) findEarlierSlot(r *localRead, slot state.Slot) state.Slot {
	if r.IsExact || r.IsOptimistic && r.KnownSlot != 0 {
		return r.MinSlot
	}
	for i := 0; i < len(r.partitions) && slot > r.MinSlot && !r.IsOptimistic; i++ {
		if t := e.overlay.findFirstWrite(r.partitions[i]); t != nil && e.context.Now-t.slot.deliveredAt >= overdueWriteDelay {
			slot = min(slot, t.Slot-1)
		}
	}
	return slot
}

// rewindLocalRead moves r to the slot of findEarlierSlot if it can, and returns the rows that have changed since.
func (e *Executor) rewindLocalRead(r *localRead) (priorRows map[uint64][]txn.Row) {
	earlier := e.findEarlierSlot(r, r.slot)
	if r.rewoundAt = 0; earlier == r.slot || earlier < r.MinSlot {
		return nil
	}
	if slices.ContainsFunc(r.partitions, func(hash uint64) bool { return e.findLastWrite(hash) > earlier }) {
		var ok bool
		if priorRows, r.rewoundWrite, ok = e.findPriorRows(r, earlier); !ok {
			return nil
		}
		r.rewoundAt = e.localReads.writeCount + 1
	}
	r.slot = earlier
	return priorRows
}

func (link *queueLink) isUnresolvedWrite() bool {
	return link.task.stage != stageResolved && !link.readOnly && !link.task.program.ReadOnly
}

// findFirstWrite returns the first unresolved write, or its stub, in the queue of the partition with hash, or nil.
func (o *overlay) findFirstWrite(hash uint64) *task {
	users := o.getLane(hash).partitions.findValue(hash)
	link := users.soleLink
	if users.partition != nil {
		link = users.partition.head
	}
	for ; link != nil; link = link.next {
		if link.isUnresolvedWrite() {
			return link.task
		}
	}
	return nil
}

// findUnresolvedWrite returns the link of the last write up to slot in the queue of the partition with hash, or nil.
func (o *overlay) findUnresolvedWrite(hash uint64, slot state.Slot) *queueLink {
	users := o.getLane(hash).partitions.findValue(hash)
	link := users.soleLink
	if users.partition != nil {
		link = users.partition.tail
	}
	for ; link != nil; link = link.previous {
		if link.task.Slot <= slot && link.isUnresolvedWrite() {
			return link
		}
	}
	return nil
}

// capturePartition gives r the states in the partition with hash that the store may lack.
func (e *Executor) capturePartition(r *localRead, hash uint64) {
	lane := e.overlay.getLane(hash)
	users := lane.partitions.findValue(hash)
	if users == (partitionUsers{}) {
		return
	}
	for i := range r.keys {
		if key := &r.keys[i]; key.partition == hash {
			r.states[i], key.isKnown = lane.findWrittenState(users, key.Key)
		}
	}
	r.setOverlayRows(hash, func() *writtenRows { return e.copyWrittenRows(r, hash) })
}

// findWrittenState returns the state of a key in the partition of users, if a resolved task has written it.
func (o *overlayLane) findWrittenState(users partitionUsers, key string) (_ txn.KeyState, isWritten bool) {
	if users.partition == nil {
		for i, keys := 0, users.soleLink.task.keys; i < len(keys); i++ {
			if keys[i].written && keys[i].space == state.DataSpace && keys[i].key == key {
				return keys[i].own.KeyState, true
			}
		}
		return txn.KeyState{}, false
	}
	for found := o.entries.findValue(maphash.String(keySeed, key)); found != nil; found = found.nextWithHash {
		if found.isWritten && found.space == state.DataSpace && found.key == key {
			return found.KeyState, true
		}
	}
	return txn.KeyState{}, false
}

// cancelCaptures answers r, which may no longer wait for unresolved writes.
func (e *Executor) cancelCaptures(r *localRead, status wire.ReadStatus) {
	l, resolved := &e.localReads, r.slot
	for _, ref := range r.awaited {
		remaining := slices.DeleteFunc(l.captures[ref], func(waiter capture) bool {
			if waiter.read == r {
				resolved = min(resolved, ref.Slot-1)
			}
			return waiter.read == r
		})
		if l.captures[ref] = remaining; len(remaining) == 0 {
			delete(l.captures, ref)
		}
	}
	if status == wire.ReadConflict { // It ends the request, so the coordinator must not ignore it.
		resolved = 0
	}
	e.finishLocalRead(r, &wire.ReadAnswer{Status: status, Last: resolved})
}
