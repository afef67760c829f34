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

const (
	// maxParallelScans is the number of scans that a task reads at once, while it
	// holds its partitions. It determines the report of an oversized read.
	maxParallelScans = 8
	// A range read may skip any number of deleted keys, so it shares its batch with no other
	// read, and one partition gets only a few of the driver's workers.
	maxPartitionRangeReads = 4
)

// scanner limits the outstanding range reads.
type scanner struct {
	partitions map[uint64]*scanQueue
	// runnable holds the scans that wait only for one of protocol.MaxRangeReads.
	runnable  []*scan
	readCount int
}

// scanQueue holds the scans of one partition.
type scanQueue struct {
	startedCount int // Of those that are runnable or outstanding.
	waiting      []*scan
}

// scan merges rows of the store with the overlay. It starts when its task is granted
// the partition's queue, so the range cannot change, and its result does not
// depend on which writes the store has applied.
type scan struct {
	task          *task
	index         int // In task.scans.
	partition     uint64
	prefix, after string
	limit         int
	// maxBytes is the size at which the result ends, or a task that is not large abandons it.
	maxBytes int
	// overlayRows holds the overlay's keys in the range that are not merged yet,
	// in order and with deletions as version 0.
	overlayRows []txn.Row
	result      txn.ScanResult
	size        int
}

// advanceScans reports whether the scans of t, whose keys have readBytes of values, are complete.
// Most scans are small, so a task tries without the throttle, and starts again if it was wrong.
func (e *Executor) advanceScans(t *task, readBytes int) bool {
	program, finishedCount, size := &t.program, len(t.scans), 0
	for i := range t.scans {
		size += t.scans[i].GetSize()
	}
	if !t.isLarge && (t.isWaiting || readBytes+size >= e.getThrottledBytes()) {
		t.scans = nil
		e.throttleTask(t, readBytes+len(program.Scans)*txn.MaxScanBytes)
		return false
	}
	for i := 0; i < len(program.Scans) && size <= txn.MaxReadBytes && t.waitCount < maxParallelScans; i++ {
		if int(program.Scans[i].Participant) != program.Participant {
			continue
		}
		if finishedCount--; finishedCount >= 0 {
			continue
		}
		operation := &program.Scans[i]
		s := &scan{
			task: t, index: len(t.scans), partition: topology.HashPartition(operation.Prefix), prefix: operation.Prefix, after: operation.After,
			limit: cmp.Or(operation.Limit, txn.DefaultScanRows), maxBytes: largeReadBytes,
		}
		if t.isLarge {
			s.maxBytes = txn.MaxScanBytes
		}
		t.scans, t.waitCount = append(t.scans, txn.ScanResult{}), t.waitCount+1
		e.queueScan(s)
	}
	return t.waitCount == 0
}

func (e *Executor) queueScan(s *scan) {
	queue := e.scanner.partitions[s.partition]
	if queue == nil {
		queue = new(scanQueue)
		e.scanner.partitions[s.partition] = queue
	}
	if queue.startedCount == maxPartitionRangeReads {
		queue.waiting = append(queue.waiting, s)
		return
	}
	queue.startedCount++
	e.scanner.runnable = append(e.scanner.runnable, s)
}

// startScans issues the first range reads of the scans that may run.
func (e *Executor) startScans() {
	for r := &e.scanner; len(r.runnable) > 0 && r.readCount < protocol.MaxRangeReads; r.readCount++ {
		s := r.runnable[0]
		r.runnable[0], r.runnable = nil, r.runnable[1:]
		for _, candidate := range s.task.listEntries(s.partition) {
			if candidate.isWritten && candidate.space == state.DataSpace && candidate.key > s.after && strings.HasPrefix(candidate.key, s.prefix) {
				s.overlayRows = append(s.overlayRows, txn.Row{Key: candidate.key, Value: candidate.Value, Version: candidate.Version})
			}
		}
		slices.SortFunc(s.overlayRows, func(a, b txn.Row) int { return strings.Compare(a.Key, b.Key) })
		e.readRange(s)
	}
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

// readRange asks for as many further rows as the overlay may hide.
func (e *Executor) readRange(s *scan) {
	rowCount := s.limit - len(s.result.Rows) + 1
	for i := range s.overlayRows {
		if s.overlayRows[i].Version == 0 {
			rowCount++
		}
	}
	read := e.loader.freeReads.Get()
	read.scan, read.batch.Ranges = s, []state.RangeRead{{Prefix: s.prefix, After: s.after, MaxRows: rowCount, MaxBytes: s.maxBytes}}
	e.postRead(read)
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
	if read.More && s.size >= s.maxBytes && len(s.overlayRows) == 0 {
		s.result.More = true
	}
	if read.More && !s.result.More {
		e.context.Counters[protocol.ScanContinuations]++
		s.after = read.Rows[len(read.Rows)-1].Key
		e.readRange(s)
		return
	}
	for _, row := range s.overlayRows {
		s.addRow(row)
	}
	s.task.scans[s.index] = s.result
	e.finishScan(s)
}

func (e *Executor) finishScan(s *scan) {
	r := &e.scanner
	r.readCount--
	if queue := r.partitions[s.partition]; len(queue.waiting) > 0 {
		r.runnable, queue.waiting[0], queue.waiting = append(r.runnable, queue.waiting[0]), nil, queue.waiting[1:]
	} else if queue.startedCount--; queue.startedCount == 0 {
		delete(r.partitions, s.partition)
	}
	e.decrementWaitCount(s.task)
}

func (s *scan) addRow(row txn.Row) {
	switch {
	case row.Version == 0:
	case len(s.result.Rows) == s.limit || s.size >= s.maxBytes:
		s.result.More = true
	default:
		s.result.Rows = append(s.result.Rows, row)
		s.size += len(row.Key) + len(row.Value)
	}
}
