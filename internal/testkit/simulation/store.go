package simulation

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// store is the content of a replica's state store as of one WriteBatch.
type store struct {
	spaces         [2]map[string]state.Entry // By state.Space.
	records        []state.SlotRecord
	appliedSlot    state.Slot
	compactedSlot  state.Slot // Records up to this slot may have been deleted.
	lastRecordSlot state.Slot // Of the last record ever written.
	dataChecksum   uint64
}

// storeUpdate is a WriteBatch and the deletions that the store performs with it.
type storeUpdate struct {
	batch          state.WriteBatch
	compactThrough state.Slot
	deletesResults bool
}

func newStore() *store {
	return &store{spaces: [2]map[string]state.Entry{{}, {}}}
}

func (s *store) cloneStore() *store {
	clone := *s
	clone.spaces = [2]map[string]state.Entry{maps.Clone(s.spaces[0]), maps.Clone(s.spaces[1])}
	clone.records = slices.Clone(s.records)
	return &clone
}

func hashEntry(entry state.Entry) uint64 {
	if entry.Version == 0 {
		return 0
	}
	data := binary.BigEndian.AppendUint64(make([]byte, 0, 64), entry.Version)
	data = binary.AppendUvarint(data, uint64(len(entry.Key)))
	return xxhash.Sum64(append(append(data, entry.Key...), entry.Value...))
}

func (s *store) applyUpdate(update *storeUpdate) {
	batch := &update.batch
	for _, entry := range batch.Entries {
		space := s.spaces[entry.Space]
		if entry.Space == state.DataSpace {
			s.dataChecksum ^= hashEntry(space[entry.Key]) ^ hashEntry(entry)
		}
		if entry.Version == 0 {
			delete(space, entry.Key)
		} else {
			space[entry.Key] = entry
		}
	}
	if update.deletesResults {
		maps.DeleteFunc(s.spaces[state.ResultSpace], func(key string, _ state.Entry) bool {
			return key < batch.ResultsExpireBefore
		})
	}
	if len(batch.Records) > 0 {
		s.records = append(s.records, batch.Records...)
		s.lastRecordSlot = batch.Records[len(batch.Records)-1].Slot
	}
	s.appliedSlot = batch.AppliedSlot
	s.compactedSlot = max(s.compactedSlot, update.compactThrough)
	s.records = s.getRecordsAfter(s.compactedSlot)
}

func (s *store) getRecordsAfter(slot state.Slot) []state.SlotRecord {
	return s.records[sort.Search(len(s.records), func(i int) bool { return s.records[i].Slot > slot }):]
}

func (s *store) readEntries(entries []state.Entry) {
	for i := range entries {
		stored := s.spaces[entries[i].Space][entries[i].Key]
		entries[i].Value, entries[i].Version = bytes.Clone(stored.Value), stored.Version
	}
}

func (s *store) readRanges(reads []state.RangeRead) {
	for i := range reads {
		s.readRange(&reads[i])
	}
}

func (s *store) readRange(read *state.RangeRead) {
	var keys []string
	for key := range s.spaces[state.DataSpace] {
		if strings.HasPrefix(key, read.Prefix) && key > read.After {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	byteCount := 0
	for _, key := range keys {
		if len(read.Rows) >= read.MaxRows || byteCount >= read.MaxBytes {
			read.More = true
			return
		}
		entry := s.spaces[state.DataSpace][key]
		read.Rows = append(read.Rows, txn.Row{Key: key, Value: bytes.Clone(entry.Value), Version: entry.Version})
		byteCount += len(key) + len(entry.Value)
	}
}

func (s *store) readRecords(read *state.RecordRead) {
	if read.After < s.compactedSlot {
		read.Compacted = true
		return
	}
	byteCount := 0
	for _, record := range s.getRecordsAfter(read.After) {
		if record.Slot > read.Through {
			return
		}
		read.Records = append(read.Records, record)
		if byteCount += len(record.Data); byteCount >= read.MaxBytes {
			read.Through = record.Slot
			return
		}
	}
}
