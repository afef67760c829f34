package storage

import (
	"io"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/storage/space"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/faultfs"
)

var pendingAttempt = state.Entry{Space: state.DeferredSpace, Key: wire.NewDeferredKey(wire.Ref{Slot: 1, ID: 1}), Value: []byte("attempt"), Version: state.DeferredPending}

// unlockedFS lets a test open a directory again after a failed Close, which only an exit unlocks.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func newRecordBatch(slot state.Slot) *state.WriteBatch {
	return &state.WriteBatch{
		AppliedSlot: slot, Entries: []state.Entry{{Key: "key", Value: []byte("value"), Version: uint64(slot)}},
		Records: []state.SlotRecord{{Slot: slot, Data: storagetest.GenerateBytes(storagetest.NewRandom(uint64(slot)), 1<<20)}},
	}
}

// openFullStorage returns a store on a full disk, with a pending attempt in slot 1 and needed records up to slot 20.
func openFullStorage(t *testing.T) (*Storage, *faultfs.Limited, *vfs.MemFS) {
	base := vfs.NewCrashableMem()
	disk, err := faultfs.NewLimited(base, testDirectory, 32<<20)
	require.NoError(t, err)
	storage := openTestStorage(t, newTestOptions(unlockedFS{disk}))
	require.NoError(t, storage.Log.Append(&state.LogWrite{Data: []byte("vote"), MaxSlot: 100}))
	applyBatch(t, storage.Store, &state.WriteBatch{AppliedSlot: 1, Entries: []state.Entry{pendingAttempt}})
	for slot := state.Slot(2); slot <= 20; slot++ {
		batch := newRecordBatch(slot)
		if slot == 20 { // The last file stays unfinished.
			batch.Records[0].Data = []byte("record")
		}
		applyBatch(t, storage.Store, batch)
		require.NoError(t, storage.Store.Flush())
	}
	require.NoError(t, disk.FillDisk(testDirectory))
	return storage, disk, base
}

func requirePendingAttempt(t *testing.T, store *Store) {
	t.Helper()
	pending, err := store.ReadPendingAttempts()
	require.NoError(t, err)
	require.Equal(t, []state.Entry{pendingAttempt}, pending)
}

func TestFullDiskDeletesRecordsOnceNoOtherGroupNeedsThem(t *testing.T) {
	storage, _, base := openFullStorage(t)
	storage.Store.engine.Load().flushMutex.Lock() // The next record makes a flush due, which must not precede the crash.
	defer storage.Store.engine.Load().flushMutex.Unlock()
	result := make(chan error, 1)
	go func() {
		_, err := storage.Store.Apply(newRecordBatch(21))
		result <- err
	}()
	require.Eventually(t, func() bool { return storage.disk.IsWriteBlocked() }, time.Minute, time.Millisecond)
	require.NoError(t, storage.checkSpace())
	require.False(t, isCompacted(t, storage.Store, 0))
	require.Empty(t, result)

	storage.SetPulledRecordsBound(10)
	require.NoError(t, <-result)
	require.True(t, isCompacted(t, storage.Store, 0))
	require.False(t, isCompacted(t, storage.Store, 10))

	// The metadata of this image still needs the deleted records.
	require.NoError(t, storage.disk.SyncDirectory(testRecordDirectory))
	recovered := openTestStorage(t, newTestOptions(base.CrashClone(vfs.CrashCloneCfg{}))).Store
	require.True(t, isCompacted(t, recovered, 0))
	require.False(t, isCompacted(t, recovered, 10))
	applyBatch(t, recovered, newRecordBatch(21))
	require.NoError(t, recovered.Flush())
	requirePendingAttempt(t, recovered)

	rebuilt := openTestStorage(t, newTestOptions(vfs.NewMem())).Store
	_, err := receiveSnapshot(t, rebuilt, &testSource{store: recovered})
	require.NoError(t, err)
	_, err = rebuilt.InstallSnapshot()
	require.NoError(t, err)
	requirePendingAttempt(t, rebuilt)
	require.False(t, isCompacted(t, rebuilt, 10))
}

func TestStorageOpensRepeatedlyOnFullDisk(t *testing.T) {
	storage, disk, _ := openFullStorage(t)
	for range 20 {
		_ = storage.Close()
		require.NoError(t, disk.FillDisk(testDirectory))
		storage = openTestStorage(t, newTestOptions(unlockedFS{disk}))
		read := state.ReadBatch{Entries: []state.Entry{{Key: "key"}}}
		require.NoError(t, storage.Store.Read(&read))
		require.EqualValues(t, 20, read.Entries[0].Version)
	}
	storage.SetPulledRecordsBound(math.MaxUint64)
	applyBatch(t, storage.Store, newRecordBatch(21))
	require.NoError(t, storage.Store.Flush())
}

// The write buffer never fills, and the flush interval is an hour.
func TestOverwritesOfOneKeyDoNotFillTheDisk(t *testing.T) {
	disk, err := faultfs.NewLimited(vfs.NewMem(), testDirectory, 32<<20)
	require.NoError(t, err)
	storage := openTestStorage(t, newTestOptions(unlockedFS{disk}))
	defer time.AfterFunc(2*time.Minute, storage.CancelSpaceWaits).Stop()
	for slot := state.Slot(1); slot <= 40; slot++ {
		batch := newRecordBatch(slot)
		batch.RecordsNeededAfter = slot
		storage.Log.Truncate(storage.Store.GetDurableSlot())
		require.NoError(t, storage.Log.Append(&state.LogWrite{Data: batch.Records[0].Data, MaxSlot: slot}))
		applyBatch(t, storage.Store, batch)
	}
}

func TestScrubFileIsDurableOnFullDisk(t *testing.T) {
	storage, disk, base := openFullStorage(t)
	defer time.AfterFunc(30*time.Second, storage.CancelSpaceWaits).Stop()
	for seed := range uint64(3) {
		expected := storagetest.GenerateBytes(storagetest.NewRandom(seed), 20<<10)
		require.NoError(t, disk.FillDisk(testDirectory))
		require.NoError(t, storage.WriteScrubFile(expected))
		actual, err := openTestStorage(t, newTestOptions(base.CrashClone(vfs.CrashCloneCfg{}))).ReadScrubFile()
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestSnapshotIsReleasedOnlyWhenAWriteBlocks(t *testing.T) {
	fileSystem := faultfs.New(vfs.NewMem())
	storage, _ := openLoadedStorage(t, newTestOptions(fileSystem), 4, 100)
	_, err := receiveSnapshot(t, openTestStorage(t, newTestOptions(vfs.NewMem())).Store, &testSource{store: storage.Store})
	require.NoError(t, err)
	e := storage.Store.engine.Load()
	storage.disk.Space.UpdateState(space.Sample{TotalBytes: 1 << 30}, 0)
	e.leases.ExpireLeases()
	require.True(t, e.hasViewBefore(math.MaxUint64))

	fileSystem.SetFull(true)
	defer fileSystem.SetFull(false)
	result := make(chan error, 1)
	go func() { result <- storage.Log.Append(&state.LogWrite{Data: []byte("vote")}) }()
	require.Eventually(t, func() bool { return !e.hasViewBefore(math.MaxUint64) }, 30*time.Second, time.Millisecond)
	fileSystem.SetFull(false)
	require.NoError(t, <-result)
}
