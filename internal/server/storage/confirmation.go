package storage

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/lsm"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/state"
)

// Nothing in a store of format 3 or earlier names its cluster. Such a store is unconfirmed until a peer's store shows the
// same history: a row with the same version, which is a time and a position in a slot, or the record of an attempt with the same slot and ID, which has a random part.
// Records are compared decoded, because a replica that replays its log writes the current format for slots that its peers hold in an earlier one.
// The stores need not be at one slot, so no replica has to run for that. Only a match decides anything.

const (
	sampledRowCount = 32
	// The sampled records are those of the last sampledBlockCount blocks, up to sampledRecordCount.
	sampledBlockCount  = 8
	sampledRecordCount = 256
)

var errStoreUnconfirmed = errors.New("no peer has yet confirmed that the store belongs to this cluster")

// Sample is what a peer needs to tell whether its store has the same history.
type Sample struct {
	IsConfirmed bool       `json:"is_confirmed"`
	DurableSlot state.Slot `json:"durable_slot"`
	// IsEmpty is set if the store has no row and no stored result at DurableSlot. It had none up to EmptyThrough.
	IsEmpty      bool       `json:"is_empty"`
	EmptyThrough state.Slot `json:"empty_through"`

	Rows     []SampledRow `json:"rows"`
	Attempts []wire.Ref   `json:"attempts"` // The first of each record, in order.
}

// SampledRow describes an existing row.
type SampledRow struct {
	Key     []byte `json:"key"`
	Version uint64 `json:"version"`
	Hash    uint64 `json:"hash"`
}

// IsEmptinessConfirmed reports whether the store of s is empty, and that of peer shows this to be right.
func (s *Sample) IsEmptinessConfirmed(peer *Sample) bool {
	// The peer may be behind, because it cannot advance before this replica votes.
	return s.IsEmpty && (peer.IsEmpty || peer.EmptyThrough >= s.DurableSlot)
}

func (s *Store) getUnconfirmedPath() string {
	return s.disk.PathJoin(s.directory, disk.UnconfirmedFileName)
}

// CheckIsConfirmed reports whether the store is known to belong to its data directory. No replica may run on it until then.
// An operator can confirm it by deleting a file.
func (s *Store) CheckIsConfirmed() (bool, error) {
	if !s.isConfirmed.Load() {
		isUnconfirmed, err := s.disk.CheckExists(s.getUnconfirmedPath())
		if err != nil || isUnconfirmed && !s.IsDiscarded() { // Nothing of a discarded store is served.
			return false, err
		}
		if err := s.ConfirmStore(); err != nil {
			return false, err
		}
	}
	return true, nil
}

// ConfirmStore durably records that the store belongs to its data directory.
func (s *Store) ConfirmStore() error {
	err := cmp.Or(s.disk.RemoveAll(s.getUnconfirmedPath()), s.disk.SyncDirectory(s.directory))
	s.isConfirmed.Store(err == nil)
	return err
}

// RecordDecoder decodes a slot record of the store's group.
type RecordDecoder func(data []byte) ([]wire.RecordEntry, error)

// TakeSample draws other rows with each call.
func (s *Store) TakeSample(decode RecordDecoder) (sample Sample, err error) {
	if sample.IsConfirmed, err = s.CheckIsConfirmed(); err != nil {
		return sample, err
	}
	err = s.useEngine(func(e *engine) error {
		sample.DurableSlot = state.Slot(e.durableSlot.Load())
		sample.EmptyThrough = e.records.GetUnrecordedSlot(sample.DurableSlot)
		hasEntries, err := lsm.CheckKeysExist(e.database.DB, schema.ReplicatedKeys.Start, schema.ReplicatedKeys.End)
		sample.IsEmpty = !hasEntries
		return s.disk.RecordFailure(cmp.Or(err, e.sampleRows(&sample), e.sampleRecords(&sample, decode)))
	})
	return sample, err
}

// sampleRows takes the first row from each of several random shards on.
func (e *engine) sampleRows(sample *Sample) error {
	iterator, err := e.newDataIterator(schema.DataKeys)
	if err != nil {
		return err
	}
	var entries []state.Entry
	for range sampledRowCount {
		if iterator.SeekGE(schema.GetShardStart(rand.IntN(e.keys.ShardCount))) || iterator.Error() == nil && iterator.First() {
			entries = append(entries, state.Entry{Key: string(schema.GetEntryKey(iterator.Key()))})
		}
	}
	if err := iterator.Close(); err != nil {
		return err
	}
	_, err = e.readEntries(entries)
	for _, entry := range entries {
		if entry.Version != 0 {
			sample.Rows = append(sample.Rows, SampledRow{[]byte(entry.Key), entry.Version, xxhash.Sum64(entry.Value)})
		}
	}
	return err
}

func (e *engine) sampleRecords(sample *Sample, decode RecordDecoder) error {
	after, err := e.records.FindLastBlocks(sampledBlockCount)
	if err != nil {
		return err
	}
	return e.visitRecords(after, math.MaxUint64, decode, func(slot state.Slot, entries []wire.RecordEntry) {
		sample.Attempts = append(sample.Attempts[max(len(sample.Attempts)+1-sampledRecordCount, 0):], wire.Ref{Slot: slot, ID: entries[0].ID})
	})
}

// visitRecords visits the first retained records in (after, through] that have an entry, up to a bound on their size.
func (e *engine) visitRecords(after, through state.Slot, decode RecordDecoder, visit func(state.Slot, []wire.RecordEntry)) error {
	const maxBytes = 4 << 20
	read := state.RecordRead{After: max(after, e.records.GetCompactedSlot()), Through: through, MaxBytes: maxBytes}
	err := e.records.ReadRecords(&read)
	for _, record := range read.Records {
		// A record of another cluster need not decode.
		if entries, err := decode(record.Data); err == nil && len(entries) > 0 {
			visit(record.Slot, entries)
		}
	}
	return err
}

// MatchSample reports whether the store has a row or a record of a peer's sample.
func (s *Store) MatchSample(sample *Sample, decode RecordDecoder) (isMatch bool, err error) {
	err = s.useEngine(func(e *engine) error {
		entries := make([]state.Entry, min(len(sample.Rows), sampledRowCount))
		for i := range entries {
			entries[i].Key = string(sample.Rows[i].Key)
		}
		_, err := e.readEntries(entries)
		for i, entry := range entries {
			isMatch = isMatch || entry.Version != 0 && entry.Version == sample.Rows[i].Version && xxhash.Sum64(entry.Value) == sample.Rows[i].Hash
		}
		if attempts := sample.Attempts; err == nil && len(attempts) > 0 {
			err = e.visitRecords(attempts[0].Slot-1, attempts[len(attempts)-1].Slot, decode, func(slot state.Slot, entries []wire.RecordEntry) {
				isMatch = isMatch || slices.ContainsFunc(entries, func(entry wire.RecordEntry) bool {
					return slices.Contains(attempts, wire.Ref{Slot: slot, ID: entry.ID})
				})
			})
		}
		return s.disk.RecordFailure(err)
	})
	return isMatch && err == nil, err
}
