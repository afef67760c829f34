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
	// recordChunkBytes is the size of one answer to a RecordRequest.
	recordChunkBytes = 4 << 20
)

// recordServer answers peers from the slot records in the store.
type recordServer struct {
	readCount   uint64
	outstanding map[uint64]recordQuery
	output      []*state.RecordRead
}

// recordQuery is the purpose of a RecordRead: a pull, or else a RecordRequest.
type recordQuery struct {
	peer topology.NodeID
	pull *wire.Pull
}

func (e *Executor) readRecords(query recordQuery, after, through state.Slot) {
	r := &e.records
	if len(r.outstanding) >= maxOutstandingRecordReads {
		return
	}
	r.readCount++
	r.outstanding[r.readCount] = query
	r.output = append(r.output, &state.RecordRead{ID: r.readCount, After: after, Through: through, MaxBytes: recordChunkBytes})
}

// HandleRecordRequest starts to serve a peer that catches up.
func (e *Executor) HandleRecordRequest(peer topology.NodeID, request *wire.RecordRequest) {
	if request.After < e.writer.applied {
		e.readRecords(recordQuery{peer: peer}, request.After, e.writer.applied)
	}
}

// CompleteRecordRead sends the answer for which read was issued.
func (e *Executor) CompleteRecordRead(read *state.RecordRead) {
	query := e.records.outstanding[read.ID]
	delete(e.records.outstanding, read.ID)
	if query.pull != nil {
		e.answerPull(query, read)
		return
	}
	message := &wire.Records{After: read.After, Through: read.Through, Compacted: read.Compacted, Records: read.Records}
	// Only a snapshot can carry a slot that does not fit in a frame.
	if last := len(read.Records) - 1; last >= 0 && len(read.Records[last].Data) > wire.MaxFrameBytes-2*recordChunkBytes {
		message = &wire.Records{After: read.After, Compacted: true}
	}
	e.context.Outbox.SendBulk(query.peer, message)
}

// answerPull sends reports from a slot record. If the record may be deleted it
// sends nothing, never "excluded": a majority of the requester's own group has
// applied the slot, and the requester catches up from there.
func (e *Executor) answerPull(query recordQuery, read *state.RecordRead) {
	if read.Compacted {
		e.context.Counters[protocol.PullsCompacted]++
		return
	}
	e.context.Counters[protocol.PullsFromRecords]++
	var entries []wire.RecordEntry
	if len(read.Records) > 0 {
		var err error
		if entries, err = wire.DecodeRecord(read.Records[0].Data, e.context.Layout); err != nil {
			panic(fmt.Sprintf("record of slot %d is malformed: %v", query.pull.Slot, err))
		}
	}
	var plan txn.Plan
	for _, id := range query.pull.IDs {
		report := txn.ExcludedReport
		if entry := findRecordEntry(entries, id); entry != nil && entry.Reports != nil {
			decodePlan(&plan, entry.Attempt, e.context.Layout)
			report = entry.Reports[plan.GetParticipant(e.context.Group)]
		}
		e.sendReport(query.peer, wire.Ref{Slot: query.pull.Slot, ID: id}, report)
	}
}

func findRecordEntry(entries []wire.RecordEntry, id wire.AttemptID) *wire.RecordEntry {
	index, found := slices.BinarySearchFunc(entries, id, func(entry wire.RecordEntry, id wire.AttemptID) int {
		return cmp.Compare(entry.Attempt.ID, id)
	})
	if !found {
		return nil
	}
	return &entries[index]
}
