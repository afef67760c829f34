package execution

import (
	"cmp"
	"slices"
	"strings"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// maxParallelScans is the number of scans that a task reads at once, while it
// holds its partitions. It determines the report of an oversized read.
const maxParallelScans = 8

// scan merges rows of the store with the overlay. It starts when its task is granted
// the partition's queue, so the range cannot change, and its result does not
// depend on which writes the store has applied.
type scan struct {
	task   *task
	index  int // In task.scans.
	prefix string
	limit  int
	// overlayRows holds the overlay's keys in the range that are not merged yet,
	// in order and with deletions as version 0.
	overlayRows []txn.Row
	result      txn.ScanResult
	size        int
}

// advanceScans reports whether the scans of t, whose keys have readBytes of values, are complete.
func (e *Executor) advanceScans(t *task, readBytes int) bool {
	if !t.isLarge {
		e.throttleTask(t, readBytes+largeReadBytes)
		return false
	}
	return !e.startNextScans(t)
}

// startNextScans starts the task's next local scans, and reports whether there is any.
func (e *Executor) startNextScans(t *task) bool {
	program, finishedCount, size := &t.program, len(t.scans), 0
	for i := range t.scans {
		size += t.scans[i].GetSize()
	}
	for i := 0; i < len(program.Scans) && size <= txn.MaxReadBytes && t.waitCount < maxParallelScans; i++ {
		if int(program.Scans[i].Participant) != program.Participant {
			continue
		}
		if finishedCount--; finishedCount >= 0 {
			continue
		}
		operation := &program.Scans[i]
		s := &scan{task: t, index: len(t.scans), prefix: operation.Prefix, limit: cmp.Or(operation.Limit, txn.DefaultScanRows)}
		for _, candidate := range t.listEntries(topology.HashPartition(s.prefix)) {
			if candidate.loaded && candidate.omittedBytes == 0 && candidate.space == state.DataSpace && candidate.key > operation.After && strings.HasPrefix(candidate.key, s.prefix) {
				s.overlayRows = append(s.overlayRows, txn.Row{Key: candidate.key, Value: candidate.Value, Version: candidate.Version})
			}
		}
		slices.SortFunc(s.overlayRows, func(a, b txn.Row) int { return strings.Compare(a.Key, b.Key) })
		e.readRange(s, operation.After)
		t.scans = append(t.scans, txn.ScanResult{})
		t.waitCount++
	}
	return t.waitCount > 0
}

// listEntries returns the entries of one of the task's partitions. If it is the only user, the
// store is current.
func (t *task) listEntries(hash uint64) []*entry {
	for i := range t.links {
		if link := &t.links[i]; link.hash == hash && link.partition != nil {
			return link.partition.entries
		}
	}
	return nil
}

func (e *Executor) readRange(s *scan, after string) {
	read := e.getNextRead()
	read.scans = append(read.scans, s)
	read.batch.Ranges = append(read.batch.Ranges, state.RangeRead{
		Prefix: s.prefix, After: after, MaxRows: s.limit - len(s.result.Rows) + 1, MaxBytes: 2 * txn.MaxScanBytes,
	})
}

// continueScan merges the rows of a completed range read.
func (e *Executor) continueScan(s *scan, read *state.RangeRead) {
	for _, row := range read.Rows {
		for len(s.overlayRows) > 0 && s.overlayRows[0].Key <= row.Key {
			if s.overlayRows[0].Key == row.Key {
				row.Version = 0
			}
			s.addRow(s.overlayRows[0])
			s.overlayRows = s.overlayRows[1:]
		}
		s.addRow(row)
	}
	if read.More && !s.result.More {
		e.context.Counters[protocol.ScanContinuations]++
		e.readRange(s, read.Rows[len(read.Rows)-1].Key)
		return
	}
	for _, row := range s.overlayRows {
		s.addRow(row)
	}
	s.task.scans[s.index] = s.result
	e.decrementWaitCount(s.task)
}

func (s *scan) addRow(row txn.Row) {
	switch {
	case row.Version == 0:
	case len(s.result.Rows) == s.limit || s.size >= txn.MaxScanBytes:
		s.result.More = true
	default:
		s.result.Rows = append(s.result.Rows, row)
		s.size += len(row.Key) + len(row.Value)
	}
}
