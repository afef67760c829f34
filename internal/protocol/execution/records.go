package execution

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	maxOutstandingRecordReads = 4096
	// maxRecordAnswerBytes bounds wire.RecordRequest.MaxBytes.
	maxRecordAnswerBytes = 16 << 20
	// maxRecordsBytes is the size of the records that fit in a frame.
	maxRecordsBytes = wire.MaxFrameBytes - 1<<20
)

// recordServer answers peers from the slot records in the store.
type recordServer struct {
	readCount   uint64
	outstanding map[uint64]recordQuery
	keys        map[recordKey]bool // Of outstanding.
}

type recordKey struct {
	peer   topology.NodeID
	after  state.Slot
	isPull bool
}

// recordQuery is the purpose of a RecordRead: a pull, or else a RecordRequest.
type recordQuery struct {
	peer topology.NodeID
	pull *wire.Pull
}

// readRecords ignores the repetition of a query that is outstanding.
func (e *Executor) readRecords(query recordQuery, read *state.RecordRead) {
	r, key := &e.records, recordKey{query.peer, read.After, query.pull != nil}
	if len(r.outstanding) < maxOutstandingRecordReads && !r.keys[key] {
		r.readCount++
		read.ID, r.outstanding[r.readCount], r.keys[key] = r.readCount, query, true
		e.context.Post(protocol.RoleDriver, read)
	}
}

// readPulledRecords starts to answer a pull. A slot's deferred attempts can exceed the memory.
func (e *Executor) readPulledRecords(peer topology.NodeID, pull *wire.Pull) {
	read := &state.RecordRead{After: max(pull.Slot, 1) - 1, Through: pull.Slot, MaxBytes: 1, MaxDeferredBytes: 2 * maxUnsentBytes}
	for _, id := range pull.IDs {
		read.DeferredKeys = append(read.DeferredKeys, wire.NewDeferredKey(wire.Ref{Slot: pull.Slot, ID: id}))
	}
	slices.Sort(read.DeferredKeys)
	e.readRecords(recordQuery{peer: peer, pull: pull}, read)
}

// handleRecordRequest starts to serve a peer that catches up.
func (e *Executor) handleRecordRequest(peer topology.NodeID, request *wire.RecordRequest) {
	if through := min(request.Through, e.writer.applied); request.After < through && e.context.Layout.GetGroup(peer) == e.context.Group {
		e.readRecords(recordQuery{peer: peer}, &state.RecordRead{
			After: request.After, Through: through, MaxBytes: min(max(request.MaxBytes, 1), maxRecordAnswerBytes), MaxDeferredBytes: 2 * maxRecordAnswerBytes,
		})
	}
}

// completeRecordRead sends the answer for which read was issued.
func (e *Executor) completeRecordRead(read *state.RecordRead) {
	query := e.records.outstanding[read.ID]
	delete(e.records.outstanding, read.ID)
	delete(e.records.keys, recordKey{query.peer, read.After, query.pull != nil})
	records := append(read.Records, wire.ListDeferredRecords(read.Deferred)...)
	slices.SortStableFunc(records, func(a, b state.SlotRecord) int { return cmp.Compare(a.Slot, b.Slot) })
	if query.pull != nil {
		e.answerPull(query, read, records)
		return
	}
	message := &wire.Records{After: read.After, Through: read.Through, Compacted: read.Compacted, Records: records}
	// Only a snapshot can carry a slot that does not fit in a frame.
	if read.IsTruncated || getRecordsSize(records) > maxRecordsBytes {
		message = &wire.Records{After: read.After, Compacted: true}
	}
	e.context.Send(query.peer, protocol.RouteBulk, message)
}

func getRecordsSize(records []state.SlotRecord) (size int) {
	for _, record := range records {
		size += len(record.Data) + 16
	}
	return size
}

// answerPull sends reports from a slot's records. If they may be deleted it sends nothing,
// never "excluded": a majority of the requester's own group has resolved the slot, and the
// requester catches up from there.
func (e *Executor) answerPull(query recordQuery, read *state.RecordRead, records []state.SlotRecord) {
	if read.Compacted {
		e.context.Counters[protocol.PullsCompacted]++
		return
	}
	e.context.Counters[protocol.PullsFromRecords]++
	entries := e.decodeRecords(records)
	var reports []byte
	for _, id := range query.pull.IDs {
		report, ref := txn.ExcludedReport, wire.Ref{Slot: query.pull.Slot, ID: id}
		if read.IsTruncated && wire.NewDeferredKey(ref) > read.Deferred[len(read.Deferred)-1].Key {
			continue
		}
		if entry := findRecordEntry(entries, id); entry != nil {
			report = entry.FindReport(e.context.Group)
		}
		if report != nil {
			reports = e.appendPulledReport(query.peer, reports, ref, report)
		}
	}
	e.sendPulledReports(query.peer, reports)
}

// decodeRecords returns the entries of the records of one slot, by ascending ID. Checksums
// protect records on disk and in transit, so only a defect can make one malformed.
func (e *Executor) decodeRecords(records []state.SlotRecord) (entries []wire.RecordEntry) {
	for _, record := range records {
		var err error
		if entries, err = wire.DecodeRecord(entries, record.Data, e.context.Layout, e.context.Group); err != nil {
			panic(fmt.Sprintf("record of slot %d is malformed: %v", record.Slot, err))
		}
	}
	if len(records) > 1 {
		slices.SortFunc(entries, func(a, b wire.RecordEntry) int { return cmp.Compare(a.ID, b.ID) })
	}
	return entries
}

func findRecordEntry(entries []wire.RecordEntry, id wire.AttemptID) *wire.RecordEntry {
	index, found := slices.BinarySearchFunc(entries, id, func(entry wire.RecordEntry, id wire.AttemptID) int { return cmp.Compare(entry.ID, id) })
	if !found {
		return nil
	}
	return &entries[index]
}
