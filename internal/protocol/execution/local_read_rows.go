package execution

import (
	"slices"
	"sort"
	"strings"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// One write may leave thousands of rows in the overlay, and one read may have a thousand scans. So the scans
// of a read share one sorted copy of a partition's rows, and other reads share a large one until the next write.

const (
	rowMemoryBytes    = 48
	minSharedRowCount = 32
)

// writtenRows holds the rows of a partition that the store may lack, with deletions as version 0. They are never modified.
type writtenRows struct {
	ascending, descending []txn.Row // The latter is built at its first use.
}

func compareRows(a, b txn.Row) int { return strings.Compare(a.Key, b.Key) }

// setOverlayRows gives the scans of r in the partition with hash their ranges of the result of getRows, which it calls at most once.
func (r *localRead) setOverlayRows(hash uint64, getRows func() *writtenRows) {
	var written *writtenRows
	for i := range r.scans {
		if s := &r.scans[i]; s.partition == hash {
			if written == nil {
				written = getRows()
			}
			s.overlayRows = written.selectRange(s)
		}
	}
}

// copyWrittenRows returns the rows of the partition with hash. It charges a new copy to r.
func (e *Executor) copyWrittenRows(r *localRead, hash uint64) *writtenRows {
	l, users := &e.localReads, e.overlay.getLane(hash).partitions.findValue(hash)
	if shared := l.writtenRows[hash]; shared != nil {
		return shared
	}
	var rows []txn.Row
	if users.partition != nil {
		for found := users.partition.firstEntry; found != nil; found = found.next {
			if found.isWritten && found.space == state.DataSpace {
				rows = append(rows, txn.Row{Key: found.key, Value: found.Value, Version: found.Version})
			}
		}
	} else if users.soleLink != nil {
		t := users.soleLink.task
		for i := range t.keys {
			if key := &t.keys[i]; key.written && key.space == state.DataSpace && t.links[key.link].hash == hash {
				rows = append(rows, txn.Row{Key: key.key, Value: key.own.Value, Version: key.own.Version})
			}
		}
	}
	slices.SortFunc(rows, compareRows)
	written := &writtenRows{ascending: rows}
	if len(rows) >= minSharedRowCount {
		l.writtenRows[hash] = written
	}
	l.size, r.size = l.size+rowMemoryBytes*len(rows), r.size+rowMemoryBytes*len(rows)
	return written
}

// selectRange returns the rows in the range of s, in its order.
func (w *writtenRows) selectRange(s *scan) []txn.Row {
	rows := w.ascending
	start := sort.Search(len(rows), func(i int) bool { return rows[i].Key > s.After && rows[i].Key >= s.Prefix })
	end := start + sort.Search(len(rows)-start, func(i int) bool { return !s.containsKey(rows[start+i].Key) })
	if !s.Reverse {
		return rows[start:end]
	}
	if w.descending == nil {
		w.descending = slices.Clone(rows)
		slices.Reverse(w.descending)
	}
	return w.descending[len(rows)-end : len(rows)-start]
}
