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

// lastWrites bounds the slot of the last queued write of each partition. A bound that is too high only makes a read
// start again. It costs the attempts nothing until the first local read.
type lastWrites struct {
	cells []writeCell // By the high bits of a partition's hash.
	shift int
	floor state.Slot // The last slot before it was tracked.
}

// writeCell holds the last write to the partition with hash. otherSlot bounds all earlier writes to the partitions of the cell.
type writeCell struct {
	hash            uint64
	slot, otherSlot state.Slot
}

func (w *lastWrites) startTracking(context *protocol.Context, delivered state.Slot) {
	const queueBytesPerCell = 2048
	if w.cells == nil {
		indexBits := bits.Len(uint(context.QueueBytes / queueBytesPerCell / 2))
		w.cells, w.shift, w.floor = make([]writeCell, 1<<indexBits), 64-indexBits, delivered
	}
}

func (w *lastWrites) addTasks(tasks []*task) {
	for i := 0; w.cells != nil && i < len(tasks); i++ {
		for t, index := tasks[i], 0; !t.program.ReadOnly && index < len(t.links); index++ {
			hash := t.links[index].hash
			cell := &w.cells[hash>>w.shift]
			if cell.hash != hash {
				cell.hash, cell.otherSlot = hash, max(cell.otherSlot, cell.slot)
			}
			cell.slot = max(cell.slot, t.Slot)
		}
	}
}

// findLastWrite returns a slot above which no queued write, and no change of the gate or of an owner, affects the partition with hash.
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

// findUnresolvedWrite returns the link of the last write up to slot in the queue of the partition with hash, or nil.
func (o *overlay) findUnresolvedWrite(hash uint64, slot state.Slot) *queueLink {
	users := o.getLane(hash).partitions.findValue(hash)
	link := users.soleLink
	if users.partition != nil {
		link = users.partition.tail
	}
	for ; link != nil; link = link.previous {
		if t := link.task; t.Slot <= slot && t.stage != stageResolved && !link.readOnly && !t.program.ReadOnly {
			return link
		}
	}
	return nil
}

// capturePartition gives r the states in the partition with hash that the store may lack.
func (o *overlay) capturePartition(r *localRead, hash uint64) {
	lane := o.getLane(hash)
	users := lane.partitions.findValue(hash)
	if users == (partitionUsers{}) {
		return
	}
	for i := range r.keys {
		if key := &r.keys[i]; key.partition == hash {
			r.states[i], key.isKnown = lane.findWrittenState(users, key.Key)
		}
	}
	for i := range r.scans {
		s := &r.scans[i]
		if s.partition != hash {
			continue
		}
		if users.partition != nil {
			s.addOverlayEntries(users.partition.firstEntry)
			continue
		}
		for _, key := range users.soleLink.task.keys {
			if key.written && key.space == state.DataSpace && s.containsKey(key.key) {
				s.overlayRows = append(s.overlayRows, txn.Row{Key: key.key, Value: key.own.Value, Version: key.own.Version})
			}
		}
		s.sortOverlayRows()
	}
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
	e.finishLocalRead(r, &wire.ReadAnswer{Status: status, Last: resolved})
}
