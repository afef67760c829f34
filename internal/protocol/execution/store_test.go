package execution_test

import (
	"maps"
	"math"
	"slices"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// store implements the requests of package state in memory.
type store struct {
	spaces                     [3]map[string]txn.Row // By state.Space.
	records                    []state.SlotRecord
	appliedSlot, compactedSlot state.Slot
	recordsNeededAfter         state.Slot
	keepsSteps                 bool
}

func (s store) cloneStore() store {
	for space := range s.spaces {
		s.spaces[space] = maps.Clone(s.spaces[space])
	}
	s.records = slices.Clone(s.records)
	return s
}

func (s *store) applyBatch(batch *state.WriteBatch) {
	for _, entry := range batch.Entries {
		s.spaces[entry.Space][entry.Key] = txn.Row{Key: entry.Key, Value: entry.Value, Version: entry.Version}
		if entry.Version == 0 {
			delete(s.spaces[entry.Space], entry.Key)
		}
	}
	maps.DeleteFunc(s.spaces[state.ResultSpace], func(key string, _ txn.Row) bool { return key < batch.ResultsExpireBefore })
	s.records, s.appliedSlot, s.recordsNeededAfter = append(s.records, batch.Clone().Records...), batch.AppliedSlot, batch.RecordsNeededAfter
}

// listDeferred returns the deferred entries of the slots in (after, through].
func (s *store) listDeferred(after, through state.Slot) (entries []state.Entry) {
	rows, _ := scanRows(s.spaces[state.DeferredSpace], state.RangeRead{After: wire.NewDeferredKey(wire.Ref{Slot: after + 1}), MaxRows: math.MaxInt})
	for _, row := range rows {
		if row.Key < wire.NewDeferredKey(wire.Ref{Slot: through + 1}) {
			entries = append(entries, state.Entry{Space: state.DeferredSpace, Key: row.Key, Value: row.Value, Version: row.Version})
		}
	}
	return entries
}

// listPending omits the steps of every second entry, unless keepsSteps.
func (s *store) listPending() []state.Entry {
	pending := slices.DeleteFunc(s.listDeferred(0, s.appliedSlot), func(entry state.Entry) bool { return entry.Version != state.DeferredPending })
	for i := 1; i < len(pending) && !s.keepsSteps; i += 2 {
		pending[i] = wire.OmitSteps(pending[i])
	}
	return pending
}

// hasResolved reports whether the store holds the effects of an attempt.
func (s *store) hasResolved(ref wire.Ref) bool {
	return ref.Slot <= s.appliedSlot && s.spaces[state.DeferredSpace][wire.NewDeferredKey(ref)].Version != state.DeferredPending
}

// fillRead omits every value of the maximum size, and some others, where it may.
func (s *store) fillRead(batch *state.ReadBatch) (loadedBytes int) {
	for i, entry := range batch.Entries {
		row := s.spaces[entry.Space][entry.Key]
		batch.Entries[i].Value, batch.Entries[i].Version = row.Value, row.Version
		if entry.MayOmit && (len(row.Value) == txn.MaxValueBytes || (batch.ID+uint64(i))%4 == 0) {
			batch.Entries[i].Value, batch.Entries[i].OmittedBytes = nil, int32(len(row.Value))
		}
		loadedBytes += len(batch.Entries[i].Value)
	}
	for i := range batch.Ranges {
		read, byteCount := &batch.Ranges[i], 0
		read.Rows, read.More = scanRows(s.spaces[state.DataSpace], *read)
		for count, row := range read.Rows {
			if byteCount >= read.MaxBytes {
				read.Rows, read.More = read.Rows[:count], true
				break
			}
			byteCount += len(row.Key) + len(row.Value)
		}
	}
	return loadedBytes
}

// recordReader is the catchup.RecordReader of a store.
type recordReader struct {
	*store
	maxCount int
}

func (r recordReader) GetAppliedSlot() state.Slot { return r.appliedSlot }

func (r recordReader) ReadRecords(read *state.RecordRead) error {
	r.fillRecordRead(read, r.maxCount)
	return nil
}

// fillRecordRead answers with at most maxCount records. For a pull, maxCount deferred entries
// stand for MaxDeferredBytes.
func (s *store) fillRecordRead(read *state.RecordRead, maxCount int) {
	if read.Compacted = read.After < s.compactedSlot; read.Compacted {
		return
	}
	for _, record := range s.records {
		if record.Slot > read.After && record.Slot <= read.Through {
			if read.Records = append(read.Records, record); len(read.Records) == maxCount {
				read.Through = record.Slot
			}
		}
	}
	if read.Deferred = s.listDeferred(read.After, read.Through); len(read.DeferredKeys) > 0 {
		read.Deferred = slices.DeleteFunc(read.Deferred, func(entry state.Entry) bool { return !slices.Contains(read.DeferredKeys, entry.Key) })
		read.Deferred, read.IsTruncated = read.Deferred[:min(len(read.Deferred), maxCount)], len(read.Deferred) > maxCount
		return
	}
	read.Deferred = slices.DeleteFunc(read.Deferred, func(entry state.Entry) bool { return entry.Key <= read.DeferredAfter })
	for index, byteCount := 0, 0; index < len(read.Deferred)-1; index++ {
		if byteCount += len(read.Deferred[index].Value); byteCount >= read.MaxDeferredBytes && read.MaxDeferredBytes > 0 {
			read.Deferred, read.IsTruncated = read.Deferred[:index+1], true
			read.Through = wire.ListDeferredRecords(read.Deferred)[index].Slot
			read.Records = slices.DeleteFunc(read.Records, func(record state.SlotRecord) bool { return record.Slot > read.Through })
		}
	}
}
