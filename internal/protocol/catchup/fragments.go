package catchup

import (
	"slices"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
)

// A slot above maxAnswerBytes travels in fragments, each with the entries of a range of attempt IDs.
// Every replica has an entry for every write, so the fragments of one slot may come from different peers.

// newFragment returns the first of the entries of slot that follow afterID. isComplete is set if no
// entry follows them all.
func newFragment(version int, slot state.Slot, afterID wire.AttemptID, entries Entries, isComplete bool) *wire.Records {
	encoder := wire.RecordEncoder{Version: version}
	var data []byte
	fragment := &wire.Records{After: slot - 1, AfterID: afterID, Through: slot - 1}
	for ; len(entries) > 0 && len(data) < maxAnswerBytes/2; entries = entries[1:] {
		if entries[0].ID > afterID {
			fragment.ThroughID, data = entries[0].ID, encoder.AppendEntry(data, &entries[0])
		}
	}
	if isComplete && len(entries) == 0 {
		fragment.Through, fragment.ThroughID = slot, 0
	}
	if data == nil {
		data = wire.EncodeRecord(version)
	}
	fragment.Records = []state.SlotRecord{{Slot: slot, Data: data}}
	return fragment
}

// joinFragments returns part together with the earlier fragments of its slot, or nil if more follow.
func (f *fetch) joinFragments(part *wire.Records) *wire.Records {
	if part.AfterID == 0 && part.ThroughID == 0 {
		return part
	}
	if f.afterID, f.fragments = part.ThroughID, slices.Concat(f.fragments, part.Records); f.afterID != 0 {
		return nil
	}
	joined := &wire.Records{After: part.After, Through: part.Through, Records: f.fragments, GroupCount: part.GroupCount}
	f.fragments = nil
	return joined
}

// getHighestVersion returns the version that can hold the entries of all records, which have been decoded.
func getHighestVersion(records []state.SlotRecord) (version int) {
	for _, record := range records {
		version = max(version, int(record.Data[0]))
	}
	return version
}
