package execution

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// An optimistic read fails if one of its keys changes before its bound. The batch of that write arrives half a round trip or more before
// its slot is delivered, so the replica tells the coordinator then. That only shortens the delay; the second report decides.

const (
	// A cell of an arrivalSet holds a slot, and above it the low bits of a partition's hash.
	arrivalSlotBits = 42
	arrivalSlotMask = 1<<arrivalSlotBits - 1
	// A set has 1<<arrivalSetBits cells.
	arrivalSetBits = 2
	maxWatchCount  = 1 << 16
	// watchMargin is added to the delay of a bound. It covers the wait for the other groups' first reports, and a stall of ordering.
	watchMargin = 80 * time.Millisecond
)

type conflictWatch struct {
	// sets has as many cells as lastWrites. A write replaces the earliest one of its set, which has nearly always been delivered.
	sets []arrivalSet
	// watches is ordered by age, and numbered from expiredCount+1. lastWatches holds the number of each partition's last one.
	watches      []partitionWatch
	expiredCount int
	lastWatches  map[uint64]int
}

type arrivalSet [1 << arrivalSetBits]uint64

type partitionWatch struct {
	readID, hash uint64
	// A write between these slots is reported. The first is that of the read's report, and the second falls to that of the write.
	reportSlot, conflictSlot state.Slot
	until                    time.Duration
	coordinator              topology.NodeID
	previous                 int // The number of the partition's previous watch.
}

func (e *Executor) addArrivedWrites(writes protocol.ArrivedWrites) {
	l, w := &e.localReads, &e.localReads.conflicts
	if len(l.lastWrites.cells) == 0 {
		return
	}
	if w.sets == nil {
		w.sets = make([]arrivalSet, max(len(l.lastWrites.cells)>>arrivalSetBits, 1))
	}
	for _, write := range writes {
		cell, slot := l.findArrivalCell(write.Partition)
		*cell = write.Partition<<arrivalSlotBits | uint64(max(write.Slot, slot))
		for number := w.lastWatches[write.Partition]; number > w.expiredCount; {
			watch := &w.watches[number-w.expiredCount-1]
			if number = watch.previous; watch.reportSlot < write.Slot && write.Slot < watch.conflictSlot {
				e.reportConflict(watch, write.Slot)
			}
		}
	}
}

// reportConflict follows the arrival of a write for slot. A coordinator of version 5 does not compare that with its bound.
func (e *Executor) reportConflict(watch *partitionWatch, slot state.Slot) {
	answer := wire.ReadAnswer{ID: watch.readID, Status: wire.ReadConflict}
	if watch.conflictSlot = slot; e.context.View.GetActiveVersion() >= wire.Version6 {
		answer.Last = slot
	}
	e.sendReadAnswer(watch.coordinator, &answer)
}

// findArrivalCell returns the cell of the partition with hash and its slot, or else the cell to replace and 0.
func (l *localReads) findArrivalCell(hash uint64) (cell *uint64, slot state.Slot) {
	set := &l.conflicts.sets[hash>>l.lastWrites.shift>>arrivalSetBits]
	cell = &set[0]
	for i := range set {
		if difference := set[i] ^ hash<<arrivalSlotBits; difference <= arrivalSlotMask {
			return &set[i], state.Slot(difference)
		}
		if set[i]&arrivalSlotMask < *cell&arrivalSlotMask {
			cell = &set[i]
		}
	}
	return cell, 0
}

// findArrivedWrite returns the highest slot for which a write to the partition with hash is known to have arrived, or 0.
func (l *localReads) findArrivedWrite(hash uint64) (slot state.Slot) {
	if l.conflicts.sets != nil {
		_, slot = l.findArrivalCell(hash)
	}
	return slot
}

// watchConflicts follows the start of the first report of an optimistic read, and reports whether no conflict is known yet.
func (e *Executor) watchConflicts(r *localRead) bool {
	l, w, c := &e.localReads, &e.localReads.conflicts, e.context
	if slices.ContainsFunc(r.partitions, func(hash uint64) bool { return l.findArrivedWrite(hash) > r.slot }) {
		return false
	}
	if w.lastWatches == nil {
		w.lastWatches = map[uint64]int{}
	}
	delay := c.View.EstimateBoundDelay()
	lastSlot := state.GetEndedSlot(c.ClusterTime + delay)
	if c.View.GetActiveVersion() >= wire.Version6 {
		lastSlot = state.GetEndedSlot(c.ClusterTime + delay + watchMargin)
	}
	for _, hash := range r.partitions[:min(len(r.partitions), maxWatchCount-len(w.watches))] {
		w.watches = append(w.watches, partitionWatch{r.ID, hash, r.slot, lastSlot + 1, c.Now + delay + watchMargin, r.coordinator, w.lastWatches[hash]})
		w.lastWatches[hash] = w.expiredCount + len(w.watches)
	}
	return true
}

func (w *conflictWatch) expireWatches(now time.Duration) {
	for ; len(w.watches) > 0 && now >= w.watches[0].until; w.watches = w.watches[1:] {
		if w.expiredCount++; w.lastWatches[w.watches[0].hash] == w.expiredCount {
			delete(w.lastWatches, w.watches[0].hash)
		}
	}
}
