package catchup

import (
	"slices"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// ReportQuery, from protocol.RoleExecution to the driver, finds in the records of an applied slot
// the reports that Peer has pulled. The driver calls ReadReports and returns it to that role.
type ReportQuery struct {
	Peer topology.NodeID
	Slot state.Slot
	IDs  []wire.AttemptID
	// MaxDeferredBytes is as in state.RecordRead. A slot's deferred attempts can exceed the memory.
	MaxDeferredBytes int

	// If the records may be deleted, Compacted is set and no attempt counts as excluded: a majority
	// of the requester's own group has resolved the slot, and the requester catches up from there.
	Compacted bool
	Reports   []wire.Report
}

// ReadReports fills in the query from the store of a replica of group.
func (q *ReportQuery) ReadReports(store RecordReader, layout topology.Layout, group int) error {
	read := state.RecordRead{After: max(q.Slot, 1) - 1, Through: q.Slot, MaxBytes: 1, MaxDeferredBytes: q.MaxDeferredBytes}
	for _, id := range q.IDs {
		read.DeferredKeys = append(read.DeferredKeys, wire.NewDeferredKey(wire.Ref{Slot: q.Slot, ID: id}))
	}
	slices.Sort(read.DeferredKeys)
	err := store.ReadRecords(&read)
	if q.Compacted = read.Compacted; err != nil || q.Compacted {
		return err
	}
	entries, err := DecodeRecords(ListRecords(&read), layout, group)
	if err != nil {
		return err
	}
	for _, id := range q.IDs {
		report, ref := txn.ExcludedReport, wire.Ref{Slot: q.Slot, ID: id}
		if isTruncatedBefore(&read, ref) {
			continue
		}
		if entry := entries.FindEntry(id); entry != nil {
			report = entry.FindReport(group)
		}
		if report != nil {
			q.Reports = append(q.Reports, wire.Report{Ref: ref, Group: group, Data: report})
		}
	}
	return nil
}
