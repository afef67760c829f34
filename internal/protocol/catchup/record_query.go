package catchup

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// maxAnswerBytes bounds wire.RecordRequest.MaxBytes.
	maxAnswerBytes = 16 << 20
	// partBytes is the size at which a part of an answer accepts no further slot. The receiver
	// applies each part as it arrives, and takes it as a sign of progress.
	partBytes = 256 << 10
)

// RecordReader is the part of a store from which peers are served.
type RecordReader interface {
	GetAppliedSlot() state.Slot
	ReadRecords(read *state.RecordRead) error
}

// AnswerRequest returns the parts of the answer to a peer's request, in order. The driver sends
// each in a frame of its own, as protocol.RouteBulk.
func AnswerRequest(store RecordReader, request *wire.RecordRequest, layout topology.Layout, group int) ([]*wire.Records, error) {
	parts, err := readParts(store, request, layout, group)
	for _, part := range parts {
		part.GroupCount, part.IsForLog = layout.GroupCount, request.IsForLog
	}
	return parts, err
}

func readParts(store RecordReader, request *wire.RecordRequest, layout topology.Layout, group int) (parts []*wire.Records, _ error) {
	read := state.RecordRead{
		After: request.After, Through: min(request.Through, store.GetAppliedSlot()),
		MaxBytes: min(max(request.MaxBytes, 1), maxAnswerBytes), MaxDeferredBytes: maxAnswerBytes,
	}
	if read.After >= read.Through {
		return nil, nil
	}
	if request.AfterID != 0 {
		read.Through, read.DeferredAfter = read.After+1, wire.NewDeferredKey(wire.Ref{Slot: read.After + 1, ID: request.AfterID})
	}
	if err := store.ReadRecords(&read); err != nil {
		return nil, err
	}
	if read.Compacted {
		return []*wire.Records{{After: read.After, AfterID: request.AfterID, Compacted: true}}, nil
	}
	records := ListRecords(&read)
	// A read ends with the slot that fills it.
	last := sort.Search(len(records), func(i int) bool { return records[i].Slot >= read.Through })
	switch {
	case request.AfterID == 0 && !read.IsTruncated && getRecordsSize(records[last:]) <= maxAnswerBytes:
	case read.Through > read.After+1:
		records, read.Through = records[:last], read.Through-1
	default:
		entries, err := DecodeRecords(records, layout, group)
		if err != nil {
			return nil, err
		}
		entries = slices.DeleteFunc(entries, func(entry wire.RecordEntry) bool {
			return isTruncatedBefore(&read, wire.Ref{Slot: read.Through, ID: entry.ID})
		})
		return []*wire.Records{newFragment(getHighestVersion(records), read.Through, request.AfterID, entries, !read.IsTruncated)}, nil
	}
	for after := read.After; ; after = parts[len(parts)-1].Through {
		count, size := 0, 0
		for ; count < len(records) && (size < partBytes || records[count].Slot == records[count-1].Slot); count++ {
			size += getRecordsSize(records[count : count+1])
		}
		// A full part ends at its last record. It is then equal for any later read.Through, and the transport drops its copies.
		if count == len(records) && (size < partBytes || records[count-1].Slot >= read.Through) {
			return append(parts, &wire.Records{After: after, Through: read.Through, Records: records}), nil
		}
		parts, records = append(parts, &wire.Records{After: after, Through: records[count-1].Slot, Records: records[:count], More: true}), records[count:]
	}
}

// isTruncatedBefore reports whether a completed read may have omitted the entry of ref.
func isTruncatedBefore(read *state.RecordRead, ref wire.Ref) bool {
	return read.IsTruncated && wire.NewDeferredKey(ref) > read.Deferred[len(read.Deferred)-1].Key
}

// ListRecords returns the records and the deferred attempts of a completed read, by slot.
func ListRecords(read *state.RecordRead) []state.SlotRecord {
	records := append(read.Records, wire.ListDeferredRecords(read.Deferred)...)
	slices.SortStableFunc(records, func(a, b state.SlotRecord) int { return cmp.Compare(a.Slot, b.Slot) })
	return records
}

// Entries holds the entries of the records of one slot, by ascending ID.
type Entries []wire.RecordEntry

// DecodeRecords parses the records of one slot of group.
func DecodeRecords(records []state.SlotRecord, layout topology.Layout, group int) (entries Entries, err error) {
	for _, record := range records {
		if entries, err = wire.DecodeRecord(entries, record.Data, layout, group); err != nil {
			return nil, fmt.Errorf("record of slot %d: %w", record.Slot, err)
		}
	}
	if len(records) > 1 {
		slices.SortFunc(entries, func(a, b wire.RecordEntry) int { return cmp.Compare(a.ID, b.ID) })
	}
	return entries, nil
}

// FindEntry returns the entry of an attempt, or nil.
func (e Entries) FindEntry(id wire.AttemptID) *wire.RecordEntry {
	index, found := slices.BinarySearchFunc(e, id, func(entry wire.RecordEntry, id wire.AttemptID) int { return cmp.Compare(entry.ID, id) })
	if !found {
		return nil
	}
	return &e[index]
}
