package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
)

const firstNeededSlot = 101

// openSourceWithNeededRecords returns a store with 1 MiB of rows, and recordMiB of records that another group needs.
func openSourceWithNeededRecords(t *testing.T, recordMiB int) *Store {
	source := openTestStorage(t, newTestOptions(vfs.NewMem())).Store
	applyBatch(t, source, newRowBatch(firstNeededSlot-1, 1))
	for index := range state.Slot(recordMiB) {
		record := state.SlotRecord{Slot: firstNeededSlot + index, Data: storagetest.GenerateBytes(storagetest.NewRandom(uint64(index)), 1<<20)}
		applyBatch(t, source, &state.WriteBatch{AppliedSlot: record.Slot, Records: []state.SlotRecord{record}})
	}
	return source
}

func TestSnapshotSpaceIncludesTheNeededRecords(t *testing.T) {
	source := &testSource{store: openSourceWithNeededRecords(t, 23)}
	target, _ := openOutdatedStorage(t)
	target.Store.SetRedundantSlot(outdatedSlot)
	_, err := receiveSnapshot(t, target.Store, source)
	require.ErrorIs(t, err, ErrInsufficientSpace)
	require.InDelta(t, 6<<20, target.Store.GetSnapshotProgress().MissingBytes, 2<<20)
	require.Less(t, source.readBytes.Load(), int64(1<<20))

	lastRecordSlot := source.store.GetAppliedSlot()
	applyBatch(t, source.store, &state.WriteBatch{AppliedSlot: lastRecordSlot + 1, RecordsNeededAfter: lastRecordSlot - 1})
	_, err = receiveSnapshot(t, target.Store, source)
	require.NoError(t, err)
	require.InDelta(t, 2<<20, target.Store.GetSnapshotProgress().CopiedBytes, 1<<19, "the earlier records of the last file do not count")
}

func TestSnapshotSpaceIncludesTheDeferredAttempts(t *testing.T) {
	source, batch := openSourceWithNeededRecords(t, 0), &state.WriteBatch{AppliedSlot: 2 * firstNeededSlot}
	for index := range state.Slot(23) {
		batch.Entries = append(batch.Entries, newDeferredEntry(firstNeededSlot+index, "attempt", state.DeferredPending, storagetest.GenerateBytes(storagetest.NewRandom(uint64(index)), 1<<20)))
	}
	applyBatch(t, source, batch)
	target, _ := openOutdatedStorage(t)
	target.Store.SetRedundantSlot(outdatedSlot)
	_, err := receiveSnapshot(t, target.Store, &testSource{store: source})
	require.ErrorIs(t, err, ErrInsufficientSpace)
	require.InDelta(t, 6<<20, target.Store.GetSnapshotProgress().MissingBytes, 2<<20)
}
