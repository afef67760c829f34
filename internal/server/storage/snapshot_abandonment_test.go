package storage

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/snapshot"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
)

// applyNeededRecord applies a record of 1 MiB at slot, and flushes it. Other groups need the records after neededAfter.
func applyNeededRecord(t *testing.T, store *Store, slot, neededAfter state.Slot) {
	record := state.SlotRecord{Slot: slot, Data: storagetest.GenerateBytes(storagetest.NewRandom(uint64(slot)), 1<<20)}
	applyBatch(t, store, &state.WriteBatch{AppliedSlot: slot, Records: []state.SlotRecord{record}, RecordsNeededAfter: neededAfter})
	require.NoError(t, store.Flush())
}

// openSourcesThatFailInTheRecords returns equal stores with 1 MiB of rows and 4 MiB of needed records, whose streams fail after 3 MiB.
func openSourcesThatFailInTheRecords(t *testing.T, sourceCount int) (sources []*testSource) {
	for range sourceCount {
		options := newTestOptions(vfs.NewMem())
		options.RecordBytes, options.SnapshotBytesPerSecond = 1, 1<<30
		store := openTestStorage(t, options).Store
		applyBatch(t, store, newRowBatch(firstNeededSlot-1, 1))
		for index := range state.Slot(4) {
			applyNeededRecord(t, store, firstNeededSlot+index, firstNeededSlot-1)
		}
		sources = append(sources, &testSource{store: store, endOffset: 3 << 20})
	}
	return sources
}

func TestSourceReleasesASnapshotWhoseRecordsItHasDeleted(t *testing.T) {
	source := openSourcesThatFailInTheRecords(t, 1)[0]
	_, err := receiveSnapshot(t, openTestStorage(t, newTestOptions(vfs.NewMem())).Store, source)
	require.Error(t, err)
	e, slot := source.store.engine.Load(), source.store.GetAppliedSlot()+1
	applyNeededRecord(t, source.store, slot, slot)
	e.leases.ExpireLeases()
	require.True(t, e.hasViewBefore(math.MaxUint64), "the lease keeps the records")

	// A nearly full disk ignores the lease's pin.
	metadata, err := source.store.getAppliedMetadata()
	require.NoError(t, err)
	require.NoError(t, e.records.ApplyBounds(&metadata, math.MaxUint64))
	require.True(t, isCompacted(t, source.store, firstNeededSlot-1))
	e.leases.ExpireLeases()
	require.False(t, e.hasViewBefore(math.MaxUint64))
}

func TestCopyWhoseRecordsNoSourceDeliversStartsAgain(t *testing.T) {
	sources := openSourcesThatFailInTheRecords(t, 2)
	target := openTestStorage(t, newTestOptions(vfs.NewMem())).Store
	_, err := receiveSnapshot(t, target, sources...)
	require.Error(t, err)

	// Until the next cut, the streams carry the answers for the complete ranges, but no chunk of records.
	for _, source := range sources {
		source.readBytes.Store(source.endOffset - 512<<10)
		source.beforeCut = func() { source.readBytes.Store(math.MinInt64 / 2) }
	}
	advanceClock(target, snapshot.LeaseTimeout)
	_, err = receiveSnapshot(t, target, sources...)
	require.NoError(t, err)
}
