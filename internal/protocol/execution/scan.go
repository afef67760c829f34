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
	loader *loader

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
	task      *task
	index     int // In task.scans.
	partition uint64
	// ProgramScan has the part of the range that is not merged yet, and no default for Limit.
	txn.ProgramScan
	// maxBytes is the size at which the result ends, or a task that is not large abandons it.
	maxBytes int
	// overlayRows holds the overlay's keys in the range that are not merged yet,
	// in the scan's order and with deletions as version 0.
	overlayRows    []txn.Row
	result         txn.ScanResult
	rowCount, size int
}

func newScan(ranged txn.ProgramScan, maxBytes int) scan {
	if !ranged.IsCount {
		ranged.Limit = cmp.Or(ranged.Limit, txn.DefaultScanRows)
	}
	return scan{partition: topology.HashPartition(ranged.Prefix), ProgramScan: ranged, maxBytes: maxBytes}
}

// advanceScans reports whether the scans of t, whose keys have readBytes of values, are complete.
// Most scans are small, so a task tries without the throttle, and starts again if it was wrong.
func (e *Executor) advanceScans(t *task, readBytes int) bool {
	program, finishedCount, size := &t.program, len(t.scans), t.program.MeasureScans(t.scans)
	if !t.isLarge && (t.isWaiting || readBytes+size >= e.accounts.getThrottledBytes()) {
		t.scans = nil
		e.throttle.throttleTask(t, readBytes+len(program.Scans)*txn.MaxScanBytes)
		return false
	}
	for i := 0; i < len(program.Scans) && size <= txn.MaxReadBytes && t.waitCount < maxParallelScans; i++ {
		if int(program.Scans[i].Participant) != program.Participant {
			continue
		}
		if finishedCount--; finishedCount >= 0 {
			continue
		}
		s := newScan(program.Scans[i], largeReadBytes)
		if s.task, s.index = t, len(t.scans); t.isLarge {
			s.maxBytes = txn.MaxScanBytes
		}
		t.scans, t.waitCount = append(t.scans, txn.ScanResult{}), t.waitCount+1
		e.scanner.queueScan(&s)
	}
	return t.waitCount == 0
}

func (r *scanner) queueScan(s *scan) {
	queue := r.partitions[s.partition]
	if queue == nil {
		queue = new(scanQueue)
		r.partitions[s.partition] = queue
	}
	if queue.startedCount == maxPartitionRangeReads {
		queue.waiting = append(queue.waiting, s)
		return
	}
	queue.startedCount++
	r.runnable = append(r.runnable, s)
}

// startScans issues the first range reads of the scans that may run.
func (r *scanner) startScans() {
	for ; len(r.runnable) > 0 && r.readCount < protocol.MaxRangeReads; r.readCount++ {
		s := r.runnable[0]
		r.runnable[0], r.runnable = nil, r.runnable[1:]
		s.addOverlayEntries(s.task.findFirstEntry(s.partition))
		r.readRange(s)
	}
}

// addOverlayEntries sets overlayRows from the list of a partition's entries.
func (s *scan) addOverlayEntries(first *entry) {
	for candidate := first; candidate != nil; candidate = candidate.next {
		if candidate.isWritten && candidate.space == state.DataSpace && s.containsKey(candidate.key) {
			s.overlayRows = append(s.overlayRows, txn.Row{Key: candidate.key, Value: candidate.Value, Version: candidate.Version})
		}
	}
	slices.SortFunc(s.overlayRows, func(a, b txn.Row) int { return s.compareKeys(a.Key, b.Key) })
}

// findFirstEntry returns the first entry of one of the task's partitions. If it is the only user, the
// store is current.
func (t *task) findFirstEntry(hash uint64) *entry {
	for i := range t.links {
		if link := &t.links[i]; link.hash == hash && link.partition != nil {
			return link.partition.firstEntry
		}
	}
	return nil
}

func (r *scanner) readRange(s *scan) {
	read := newPendingRead()
	read.scan, read.batch.Ranges = s, []state.RangeRead{s.buildRangeRead()}
	r.loader.postRead(read)
}

// buildRangeRead asks for as many further rows as the overlay may hide.
func (s *scan) buildRangeRead() state.RangeRead {
	rowCount := s.Limit - s.rowCount + 1
	for i := range s.overlayRows {
		if s.overlayRows[i].Version == 0 {
			rowCount++
		}
	}
	return state.RangeRead{Prefix: s.Prefix, After: s.After, Before: s.Before, Reverse: s.Reverse, KeysOnly: s.KeysOnly, MaxRows: rowCount, MaxBytes: s.maxBytes}
}

// continueScan follows a completed range read.
func (e *Executor) continueScan(s *scan, read *state.RangeRead) {
	if !s.mergeRows(read) {
		e.context.Counters[protocol.ScanContinuations]++
		e.scanner.readRange(s)
		return
	}
	s.task.scans[s.index] = s.result
	e.finishScan(s)
}

// mergeRows adds the rows of a completed range read, and reports whether the result is complete.
func (s *scan) mergeRows(read *state.RangeRead) bool {
	for _, row := range read.Rows {
		isReplaced := false
		for len(s.overlayRows) > 0 && s.compareKeys(s.overlayRows[0].Key, row.Key) <= 0 {
			isReplaced = s.overlayRows[0].Key == row.Key
			s.takeOverlayRow()
		}
		if !isReplaced {
			s.addRow(row)
		}
	}
	if read.More && s.size >= s.maxBytes && len(s.overlayRows) == 0 {
		s.result.More = true
	}
	if read.More && !s.result.More {
		if lastKey := read.Rows[len(read.Rows)-1].Key; s.Reverse {
			s.Before = lastKey
		} else {
			s.After = lastKey
		}
		return false
	}
	for len(s.overlayRows) > 0 && !s.result.More {
		s.takeOverlayRow()
	}
	return true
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

func (s *scan) containsKey(key string) bool {
	return key > s.After && (s.Before == "" || key < s.Before) && strings.HasPrefix(key, s.Prefix)
}

// compareKeys is negative if the scan returns a before b.
func (s *scan) compareKeys(a, b string) int {
	if s.Reverse {
		return strings.Compare(b, a)
	}
	return strings.Compare(a, b)
}

func (s *scan) takeOverlayRow() {
	if row := s.overlayRows[0]; row.Version != 0 && s.KeysOnly {
		s.addRow(txn.Row{Key: row.Key})
	} else if row.Version != 0 {
		s.addRow(row)
	}
	s.overlayRows = s.overlayRows[1:]
}

func (s *scan) addRow(row txn.Row) {
	if s.rowCount == s.Limit || s.size >= s.maxBytes {
		s.result.More = true
	} else if s.rowCount++; !s.IsCount {
		s.result.Rows = append(s.result.Rows, row)
		s.size += len(row.Key) + len(row.Value)
	}
}
