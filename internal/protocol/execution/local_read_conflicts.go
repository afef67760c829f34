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
	// A cell of conflictWatch.cells holds a slot, and above it the low bits of a partition's hash.
	arrivalSlotBits = 42
	maxWatchedCount = 1 << 16
	// watchMargin is added to the time in which a bound request reaches a majority.
	watchMargin = 8 * time.Millisecond
)

type conflictWatch struct {
	// cells is indexed like lastWrites.cells. A write replaces that of another partition.
	cells   []uint64
	watched []watchedPartition
}

type watchedPartition struct {
	readID, hash uint64
	slot         state.Slot
	until        time.Duration
	coordinator  topology.NodeID
}

func (l *localReads) addArrivedWrites(writes protocol.ArrivedWrites) {
	if l.conflicts.cells == nil {
		l.conflicts.cells = make([]uint64, len(l.lastWrites.cells))
	}
	if len(l.conflicts.cells) == 0 {
		l.conflicts.cells = nil
		return
	}
	for _, write := range writes {
		l.conflicts.cells[write.Partition>>l.lastWrites.shift] = write.Partition<<arrivalSlotBits | uint64(max(write.Slot, l.findArrivedWrite(write.Partition)))
	}
}

// findArrivedWrite returns the highest slot for which a write to the partition with hash is known to have arrived, or 0.
func (l *localReads) findArrivedWrite(hash uint64) state.Slot {
	if l.conflicts.cells == nil {
		return 0
	}
	if slot := l.conflicts.cells[hash>>l.lastWrites.shift] ^ hash<<arrivalSlotBits; slot < 1<<arrivalSlotBits {
		return state.Slot(slot)
	}
	return 0
}

// watchConflicts follows the start of the first report of an optimistic read, and reports whether no conflict is known yet.
func (e *Executor) watchConflicts(r *localRead) bool {
	l, view := &e.localReads, e.context.View
	if slices.ContainsFunc(r.partitions, func(hash uint64) bool { return l.findArrivedWrite(hash) > r.slot }) {
		return false
	}
	until := e.context.Now + watchMargin
	if index := e.context.Layout.RegionCount/2 - 1; index >= 0 && index < len(view.NearestRegions) {
		until += view.RoundTrips[view.NearestRegions[index]] / 2
	}
	for _, hash := range r.partitions[:min(len(r.partitions), maxWatchedCount-len(l.conflicts.watched))] {
		l.conflicts.watched = append(l.conflicts.watched, watchedPartition{r.ID, hash, r.slot, until, r.coordinator})
	}
	return true
}

func (e *Executor) reportConflicts() {
	l := &e.localReads
	l.conflicts.watched = slices.DeleteFunc(l.conflicts.watched, func(watched watchedPartition) bool {
		hasConflict := l.findArrivedWrite(watched.hash) > watched.slot
		if hasConflict {
			e.sendReadAnswer(watched.coordinator, &wire.ReadAnswer{ID: watched.readID, Status: wire.ReadConflict})
		}
		return hasConflict || e.context.Now >= watched.until
	})
}
