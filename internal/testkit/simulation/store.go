package simulation

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// store is the content of a replica's state store as of one WriteBatch.
type store struct {
	spaces              [3]map[string]state.Entry // By state.Space.
	records             []state.SlotRecord
	appliedSlot         state.Slot
	effectSum           state.EffectSum
	compactedSlot       state.Slot // Records up to this slot may have been deleted.
	pending             []wire.Ref // The keys with state.DeferredPending, ascending.
	dataChecksum        uint64
	resultsExpireBefore string
	isDiscarded         bool // See node.Disk.
}

// storeUpdate is a WriteBatch and the deletions that the store performs with it.
type storeUpdate struct {
	batch          state.WriteBatch
	compactThrough state.Slot
	deletesResults bool
}

func newStore() *store {
	return &store{spaces: [3]map[string]state.Entry{{}, {}, {}}}
}

func (s *store) cloneStore() *store {
	clone := *s
	for space := range s.spaces {
		clone.spaces[space] = maps.Clone(s.spaces[space])
	}
	clone.records, clone.pending = slices.Clone(s.records), slices.Clone(s.pending)
	return &clone
}

func hashEntry(entry state.Entry) uint64 {
	if entry.Version == 0 {
		return 0
	}
	data := binary.BigEndian.AppendUint64(make([]byte, 0, 64), entry.Version)
	data = binary.BigEndian.AppendUint64(data, xxhash.Sum64(entry.Value))
	return xxhash.Sum64(append(data, entry.Key...))
}

func (s *store) applyUpdate(update *storeUpdate) {
	batch := &update.batch
	for _, entry := range batch.Entries {
		space := s.spaces[entry.Space]
		if entry.Space == state.DataSpace {
			s.dataChecksum ^= hashEntry(space[entry.Key]) ^ hashEntry(entry)
		}
		if entry.Space == state.DeferredSpace {
			s.setPending(parseDeferredKey(entry.Key), entry.Version == state.DeferredPending)
		}
		if entry.Version == 0 {
			delete(space, entry.Key)
		} else {
			space[entry.Key] = entry
		}
	}
	if update.deletesResults && batch.ResultsExpireBefore > s.resultsExpireBefore {
		s.resultsExpireBefore = batch.ResultsExpireBefore
		maps.DeleteFunc(s.spaces[state.ResultSpace], func(key string, _ state.Entry) bool {
			return key < batch.ResultsExpireBefore
		})
	}
	s.records, s.appliedSlot, s.effectSum = append(s.records, batch.Records...), batch.AppliedSlot, batch.EffectSum
	if update.compactThrough > s.compactedSlot {
		s.compactedSlot, s.records = update.compactThrough, s.getRecordsAfter(update.compactThrough)
		maps.DeleteFunc(s.spaces[state.DeferredSpace], func(key string, _ state.Entry) bool { return parseDeferredKey(key).Slot <= s.compactedSlot })
	}
}

func parseDeferredKey(key string) wire.Ref {
	return wire.Ref{Slot: state.Slot(binary.BigEndian.Uint64([]byte(key))), ID: wire.AttemptID(binary.BigEndian.Uint64([]byte(key[8:])))}
}

func (s *store) setPending(ref wire.Ref, isPending bool) {
	if index, found := slices.BinarySearchFunc(s.pending, ref, wire.Ref.Compare); isPending && !found {
		s.pending = slices.Insert(s.pending, index, ref)
	} else if !isPending && found {
		s.pending = slices.Delete(s.pending, index, index+1)
	}
}

// getResolvedSlot returns the highest applied slot up to which no attempt is pending.
func (s *store) getResolvedSlot() state.Slot {
	if len(s.pending) > 0 {
		return s.pending[0].Slot - 1
	}
	return s.appliedSlot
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
		if strings.HasPrefix(key, read.Prefix) && key > read.After && (read.Before == "" || key < read.Before) {
			keys = append(keys, key)
		}
	}
	if slices.Sort(keys); read.Reverse {
		slices.Reverse(keys)
	}
	byteCount := 0
	for _, key := range keys {
		if len(read.Rows) >= read.MaxRows || byteCount >= read.MaxBytes {
			read.More = true
			return
		}
		entry := s.spaces[state.DataSpace][key]
		if read.KeysOnly {
			entry = state.Entry{}
		}
		read.Rows = append(read.Rows, txn.Row{Key: key, Value: bytes.Clone(entry.Value), Version: entry.Version})
		byteCount += len(key) + len(entry.Value)
	}
}

func (s *store) readRecords(read *state.RecordRead) {
	if read.After < s.compactedSlot {
		read.Compacted = true
		return
	}
	type slotSize struct {
		slot state.Slot
		size int
	}
	var sizes []slotSize
	for _, record := range s.getRecordsAfter(read.After) {
		if record.Slot > read.Through {
			break
		}
		read.Records, sizes = append(read.Records, record), append(sizes, slotSize{record.Slot, len(record.Data)})
	}
	for key, entry := range s.spaces[state.DeferredSpace] {
		if slot := parseDeferredKey(key).Slot; slot > read.After && slot <= read.Through {
			read.Deferred, sizes = append(read.Deferred, entry), append(sizes, slotSize{slot, len(entry.Value)})
		}
	}
	slices.SortFunc(read.Deferred, func(a, b state.Entry) int { return strings.Compare(a.Key, b.Key) })
	slices.SortFunc(sizes, func(a, b slotSize) int { return cmp.Compare(a.slot, b.slot) })
	byteCount := 0
	for _, element := range sizes {
		if byteCount += element.size; byteCount >= read.MaxBytes {
			read.Through = element.slot
			break
		}
	}
	read.Records = slices.DeleteFunc(read.Records, func(record state.SlotRecord) bool { return record.Slot > read.Through })
	read.Deferred = slices.DeleteFunc(read.Deferred, func(entry state.Entry) bool { return parseDeferredKey(entry.Key).Slot > read.Through })
}
