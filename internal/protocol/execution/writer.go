package execution

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// writeInterval is the period over which writes to one key are coalesced. An
	// idle store only advances its applied slot, every idleWriteInterval.
	writeInterval     = 16 * time.Millisecond
	idleWriteInterval = time.Second
	// maxBatchSize ends a batch early, by the measure of Executor.backlogSize.
	maxBatchSize = 16 << 20
	// The memory of a batch up to maxReusedBatchSize is kept for a later one.
	maxReusedBatchSize = 8 << 20
	// taskRetention keeps the answers of applied slots for pulls, which otherwise read the disk.
	taskRetention = state.Slot(500 * time.Millisecond / state.SlotWidth)
)

// writer collects executed slots into batches for the store. Tasks resolve out
// of slot order, so a batch takes each task's own writes and not the overlay's
// current values.
type writer struct {
	collected, applied, durable state.Slot

	next, outstanding *pendingWrite
	batchNumber       uint64 // Of next.
	emittedAt         time.Duration
	freeWrites        []*pendingWrite

	cuts          []state.Slot // Ascending, above collected.
	syncSlot      state.Slot   // If not 0, the first batch that covers it is synced.
	recordEntries []wire.RecordEntry
}

// pendingWrite is a WriteBatch with the entries that it pins.
type pendingWrite struct {
	batch   state.WriteBatch
	entries []*entry
	size    int
	// recordData is the buffer of the last of batch.Records.
	recordData []byte
}

func (p *pendingWrite) addRecord(slot state.Slot, entries []wire.RecordEntry) {
	const maxDoubledBytes = 2 << 20
	if size := wire.GetRecordSize(entries); cap(p.recordData)-len(p.recordData) < size {
		p.recordData = make([]byte, 0, max(size, min(2*cap(p.recordData), maxDoubledBytes)))
	}
	start := len(p.recordData)
	p.recordData = wire.AppendRecord(p.recordData, entries)
	p.batch.Records = append(p.batch.Records, state.SlotRecord{Slot: slot, Data: slices.Clip(p.recordData[start:])})
}

// removeContents empties the batch and keeps its memory.
func (p *pendingWrite) removeContents() {
	clear(p.batch.Entries)
	clear(p.batch.Records)
	clear(p.entries)
	*p = pendingWrite{
		batch:   state.WriteBatch{Entries: p.batch.Entries[:0], Records: p.batch.Records[:0]},
		entries: p.entries[:0], recordData: p.recordData[:0],
	}
}

// RequestCut makes a later batch end exactly at slot, unless slot has passed.
func (e *Executor) RequestCut(slot state.Slot) bool {
	if slot <= e.writer.collected {
		return false
	}
	if index, found := slices.BinarySearch(e.writer.cuts, slot); !found {
		e.writer.cuts = slices.Insert(e.writer.cuts, index, slot)
	}
	return true
}

// RequestSync asks the store to make slot durable as soon as it is applied.
func (e *Executor) RequestSync(slot state.Slot) { e.writer.syncSlot = slot }

// SetDurableSlot reports that the store would recover to at least slot.
func (e *Executor) SetDurableSlot(slot state.Slot) { e.writer.durable = max(e.writer.durable, slot) }

// collectSlots moves executed slots into the next batch, up to a cut.
func (e *Executor) collectSlots() {
	w := &e.writer
	if w.collected == e.executed || w.next != nil && (w.next.batch.Cut || w.next.size >= maxBatchSize) {
		return
	}
	if w.next == nil {
		w.next = takeFree(&w.freeWrites)
	}
	through := e.executed
	if len(w.cuts) > 0 {
		through = min(through, w.cuts[0])
	}
	for _, s := range e.slots.getRange(w.collected, through) {
		if e.collectSlot(s); w.next.size >= maxBatchSize {
			through = s.slot
			break
		}
	}
	w.collected, w.next.batch.AppliedSlot = through, through
	if len(w.cuts) > 0 && w.cuts[0] == through {
		w.next.batch.Cut, w.cuts = true, w.cuts[1:]
	}
}

// collectSlot adds the writes and the record of s to the next batch. The record
// omits reads: a group that pulls one later gets "excluded", which has the same
// effect on its state, and by then every group has emitted its real report.
func (e *Executor) collectSlot(s *slotState) {
	w, next := &e.writer, e.writer.next
	entries := w.recordEntries[:0]
	for index, t := range s.tasks {
		prefetchTasks(getPrefetchGroup(s.tasks, index), false)
		if !t.plan.ReadOnly {
			entries = append(entries, wire.RecordEntry{Attempt: t.attempt})
			if len(t.reports) > 1 {
				entries[len(entries)-1].Reports = t.reports
			}
		}
		for i := range t.keys {
			key := &t.keys[i]
			if !key.written {
				continue
			}
			if key.entry.batchNumber != w.batchNumber {
				key.entry.batchNumber, key.entry.batchIndex = w.batchNumber, len(next.entries)
				key.entry.pinCount++
				next.entries = append(next.entries, key.entry)
				next.batch.Entries = append(next.batch.Entries, state.Entry{Space: key.entry.space, Key: key.entry.key})
			}
			written := &next.batch.Entries[key.entry.batchIndex]
			written.Value, written.Version = key.after.Value, key.after.Version
		}
	}
	if len(entries) > 0 {
		next.addRecord(s.slot, entries)
	}
	clear(entries)
	w.recordEntries = entries
	for _, t := range s.tasks {
		e.releaseTask(t)
	}
	s.tasks = nil
	next.size += s.size
}

func (e *Executor) emitWrite() *state.WriteBatch {
	w := &e.writer
	if e.collectSlots(); w.next == nil || w.outstanding != nil {
		return nil
	}
	batch := &w.next.batch
	batch.Sync = w.syncSlot != 0 && batch.AppliedSlot >= w.syncSlot
	deadline := w.emittedAt + writeInterval
	if w.next.size == 0 {
		deadline = w.emittedAt + idleWriteInterval
	}
	if e.context.Now < deadline && !batch.Cut && !batch.Sync && w.next.size < maxBatchSize {
		e.context.WakeAt(deadline)
		return nil
	}
	if batch.Sync {
		w.syncSlot = 0
	}
	const timestampBytes = 6
	oldest := txn.NewRequestID(time.Unix(0, int64(max(0, batch.AppliedSlot.GetEndTime()-e.context.RequestWindow))), 0, 0)
	batch.ResultsExpireBefore = string(oldest[:timestampBytes])
	batch.RecordsNeededAfter = batch.AppliedSlot
	for _, group := range e.context.Peers.Groups {
		batch.RecordsNeededAfter = min(batch.RecordsNeededAfter, group.MajorityDurable)
	}
	w.outstanding, w.next, w.emittedAt = w.next, nil, e.context.Now
	w.batchNumber++
	return batch
}

// CompleteWrite reports that the last batch is visible to reads, and reuses it.
func (e *Executor) CompleteWrite() {
	write := e.writer.outstanding
	for i, written := range write.entries {
		e.overlay.prefetchPinned(getPrefetchGroup(write.entries, i))
		e.overlay.unpinEntry(written)
	}
	e.writer.outstanding, e.writer.applied = nil, write.batch.AppliedSlot
	e.backlogSize -= write.size
	e.discardAnswers()
	if write.size <= maxReusedBatchSize {
		write.removeContents()
		e.writer.freeWrites = append(e.writer.freeWrites, write)
	}
}
