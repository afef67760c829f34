package storage

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

func newDeferredEntry(slot state.Slot, suffix string, version uint64, value []byte) state.Entry {
	return state.Entry{Space: state.DeferredSpace, Key: string(binary.BigEndian.AppendUint64(nil, uint64(slot))) + suffix, Value: value, Version: version}
}

func TestRecordReadsIncludeDeferredEntries(t *testing.T) {
	random, options := storagetest.NewRandom(1), newTestOptions(vfs.NewMem())
	storage := openTestStorage(t, options)
	records, entries := map[state.Slot]state.SlotRecord{}, map[string]state.Entry{}
	for slot := state.Slot(1); slot <= 200; slot++ {
		batch := &state.WriteBatch{AppliedSlot: slot}
		if random.IntN(2) == 0 {
			records[slot] = state.SlotRecord{Slot: slot, Data: storagetest.GenerateBytes(random, 1+random.IntN(100))}
			batch.Records = append(batch.Records, records[slot])
		}
		for index := range random.IntN(3) {
			entry := newDeferredEntry(slot-state.Slot(random.IntN(min(int(slot), 9))), fmt.Sprint(index), 1+random.Uint64N(2), storagetest.GenerateBytes(random, 1+random.IntN(100)))
			entries[entry.Key], batch.Entries = entry, append(batch.Entries, entry)
		}
		applyBatch(t, storage.Store, batch)
		if slot%7 == 0 {
			require.NoError(t, storage.Store.Flush())
		}
		if slot%90 == 0 {
			require.NoError(t, storage.Close())
			storage = openTestStorage(t, options)
		}

		read := state.RecordRead{After: state.Slot(random.IntN(int(slot))), Through: slot, MaxBytes: 1 + random.IntN(2000)}
		expected, byteCount, keys := read, 0, slices.Sorted(maps.Keys(entries))
		for next := read.After + 1; next <= expected.Through; next++ {
			if record, exists := records[next]; exists {
				expected.Records, byteCount = append(expected.Records, record), byteCount+len(record.Data)
			}
			for _, key := range keys {
				if schema.GetDeferredSlot(key) == next {
					expected.Deferred, byteCount = append(expected.Deferred, entries[key]), byteCount+len(entries[key].Value)
				}
			}
			if byteCount >= read.MaxBytes {
				expected.Through = next
			}
		}
		require.NoError(t, storage.Store.ReadRecords(&read))
		if len(read.Records) == 0 {
			read.Records = nil
		}
		require.Equal(t, expected, read)

		var expectedPending []state.Entry
		for _, key := range keys {
			pointRead := state.ReadBatch{Entries: []state.Entry{{Space: state.DeferredSpace, Key: key}}}
			require.False(t, storage.Store.ReadCached(&pointRead))
			require.NoError(t, storage.Store.Read(&pointRead))
			require.Equal(t, entries[key], pointRead.Entries[0])
			if entries[key].Version == state.DeferredPending {
				expectedPending = append(expectedPending, entries[key])
			}
		}
		pending, err := storage.Store.ReadPendingAttempts()
		require.NoError(t, err)
		require.Equal(t, expectedPending, pending)
	}
}

func TestDeferredEntriesAreCopiedAndDeletedWithRecords(t *testing.T) {
	random, options := storagetest.NewRandom(1), newTestOptions(vfs.NewMem())
	options.RecordBytes = 1
	source := openTestStorage(t, options).Store
	computeChecksum := func() uint64 {
		view := cutStore(t, source)
		defer view.Close()
		checksum, err := view.ComputeChecksum(t.Context())
		require.NoError(t, err)
		return checksum
	}
	emptyChecksum := computeChecksum()
	var entries []state.Entry
	for slot := state.Slot(1); slot <= 8; slot++ {
		entries = append(entries, newDeferredEntry(slot, "attempt", state.DeferredPending, storagetest.GenerateBytes(random, 3<<20)))
		applyBatch(t, source, &state.WriteBatch{
			AppliedSlot: slot, RecordsNeededAfter: min(slot-1, 4), Entries: entries[slot-1:],
			Records: []state.SlotRecord{{Slot: slot, Data: storagetest.GenerateBytes(random, 1<<20)}},
		})
		require.NoError(t, source.Flush())
	}
	require.Equal(t, emptyChecksum, computeChecksum())

	var storedSlots []state.Slot
	require.NoError(t, source.engine.Load().visitDeferred(0, 8, nil, func(entry state.Entry) bool {
		storedSlots = append(storedSlots, schema.GetDeferredSlot(entry.Key))
		return true
	}))
	require.Equal(t, []state.Slot{5, 6, 7, 8}, storedSlots)

	target := openTestStorage(t, newTestOptions(vfs.NewMem())).Store
	installSnapshot(t, source, target)
	pending, err := target.ReadPendingAttempts()
	require.NoError(t, err)
	require.Equal(t, entries[4:], pending)
}

func TestSnapshotNeverLowersTheResolvedSlot(t *testing.T) {
	const sourcePendingSlot = 5
	openWithPending := func(appliedSlot, pendingSlot state.Slot) *Store {
		store, batch := openTestStorage(t, newTestOptions(vfs.NewMem())).Store, &state.WriteBatch{AppliedSlot: appliedSlot}
		if pendingSlot > 0 {
			batch.Entries = []state.Entry{newDeferredEntry(pendingSlot, "attempt", state.DeferredPending, []byte("program"))}
		}
		applyBatch(t, store, batch)
		return store
	}
	source := openWithPending(10, sourcePendingSlot)
	for _, test := range []struct {
		appliedSlot, pendingSlot state.Slot
		isInstalled              bool
	}{{4, 0, true}, {5, 0, false}, {8, 5, true}, {8, 6, false}} {
		target := openWithPending(test.appliedSlot, test.pendingSlot)
		_, err := receiveSnapshot(t, target, &testSource{store: source})
		require.NoError(t, err)
		isInstalled, err := target.InstallSnapshot()
		require.NoError(t, err)
		require.Equal(t, test.isInstalled, isInstalled, "%+v", test)
		require.Zero(t, target.GetSnapshotProgress())
	}
}

func TestTruncatedRecordReadContinuesAfterItsLastEntry(t *testing.T) {
	storage, batch := openTestStorage(t, newTestOptions(vfs.NewMem())), &state.WriteBatch{AppliedSlot: 2}
	for index := range 5 {
		batch.Entries = append(batch.Entries, newDeferredEntry(1, fmt.Sprint(index), state.DeferredResolved, make([]byte, 10)))
	}
	expected := slices.Clone(batch.Entries)
	applyBatch(t, storage.Store, batch)
	var entries []state.Entry
	for lastKey := ""; len(entries) < len(expected); lastKey = entries[len(entries)-1].Key {
		read := state.RecordRead{Through: 2, MaxBytes: 20, MaxDeferredBytes: 20, DeferredAfter: lastKey}
		require.NoError(t, storage.Store.ReadRecords(&read))
		entries = append(entries, read.Deferred...)
		require.Equal(t, len(entries) < len(expected), read.IsTruncated)
		require.Equal(t, read.IsTruncated, read.Through == 1)
	}
	require.Equal(t, expected, entries)
}

func TestPendingAttemptsAreReadWithinBoundedMemory(t *testing.T) {
	const attemptCount = 24
	layout, storage := protocoltest.NewLayout(1, 1), openTestStorage(t, newTestOptions(vfs.NewMem()))
	put := txn.Operation{Kind: txn.Put, Key: "key", Value: storagetest.GenerateBytes(storagetest.NewRandom(1), txn.MaxValueBytes)}
	program := protocoltest.NewPlan(layout, &txn.Request{Operations: []txn.Operation{put}}).AppendProgram(nil, 0)
	value := wire.EncodeRecord(wire.MinVersion, wire.RecordEntry{ID: 7, VersionIndex: 3, Program: program})
	for slot := state.Slot(1); slot <= attemptCount; slot++ {
		applyBatch(t, storage.Store, &state.WriteBatch{AppliedSlot: slot, Entries: []state.Entry{newDeferredEntry(slot, "7", state.DeferredPending, value)}})
	}
	pending, err := storage.Store.ReadPendingAttempts()
	require.NoError(t, err)
	require.Equal(t, attemptCount, len(pending)) //nolint:testifylint // Len would print the values.
	byteCount := 0
	for _, stored := range pending {
		kept := &wire.RecordEntry{ID: 7, VersionIndex: 3, Program: program[:len(program)-int(stored.OmittedBytes)]}
		require.Equal(t, wire.EncodeRecord(wire.MinVersion, *kept), stored.Value)
		byteCount += cap(stored.Value)
	}
	require.Less(t, byteCount, maxCompletePendingBytes)
}
