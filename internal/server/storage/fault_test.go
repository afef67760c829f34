package storage

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/faultfs"
)

func TestWritesResumeAfterDiskFull(t *testing.T) {
	source, batches := openLoadedStorage(t, newTestOptions(vfs.NewMem()), 8, 100)
	fileSystem := faultfs.New(vfs.NewMem())
	storage := openTestStorage(t, newTestOptions(fileSystem))
	for _, operation := range []func() error{
		func() error { return storage.Log.Append(&state.LogWrite{Data: []byte("vote")}) },
		func() error { _, err := storage.Store.Apply(batches[0]); return err },
		storage.Store.Flush,
		func() error {
			return storage.Store.engine.Load().database.Compact(t.Context(), nil, []byte{0xff}, false)
		},
		func() error {
			_, err := receiveSnapshot(t, storage.Store, &testSource{store: source.Store})
			return err
		},
		func() error { _, err := storage.Store.InstallSnapshot(); return err },
	} {
		if storage.Store.GetDurableSlot() == 10 { // A second table gives the compaction work.
			applyBatch(t, storage.Store, batches[1])
			require.NoError(t, storage.Store.Flush())
		}
		fileSystem.SetFull(true)
		result := make(chan error, 1)
		go func() { result <- operation() }()
		require.Eventually(t, func() bool { return storage.disk.IsWriteBlocked() }, time.Minute, time.Millisecond)
		require.Empty(t, result)
		fileSystem.SetFull(false)
		require.NoError(t, <-result)
		require.Eventually(t, func() bool { return !storage.IsLowOnSpace() }, time.Minute, time.Millisecond)
	}
	newModel(batches...).requireEqual(t, storage.Store)
	chunks, err := storage.Log.ReadChunks()
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("vote")}, chunks)
}

func TestCloseReportsDiskFull(t *testing.T) {
	fileSystem := faultfs.New(vfs.NewMem())
	storage, _ := openLoadedStorage(t, newTestOptions(fileSystem), 1, 100)
	fileSystem.SetFull(true)
	require.ErrorIs(t, storage.Close(), syscall.ENOSPC)
}

func TestFailedSyncIsFatal(t *testing.T) {
	for name, operation := range map[string]func(*Storage) error{
		"log":   func(s *Storage) error { return s.Log.Append(&state.LogWrite{Data: []byte("vote")}) },
		"store": func(s *Storage) error { return s.Store.Flush() },
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := faultfs.New(vfs.NewMem())
			storage, _ := openLoadedStorage(t, newTestOptions(fileSystem), 1, 100)
			fileSystem.SetSyncFailing(true)
			require.ErrorIs(t, operation(storage), syscall.EIO)
			fileSystem.SetSyncFailing(false)
			require.ErrorIs(t, operation(storage), syscall.EIO)
			<-storage.Failed()
			require.ErrorContains(t, storage.Err(), "fsync /data/")
			require.Zero(t, storage.Store.GetDurableSlot())
		})
	}
}

func TestCorruptStoreFileIsFatal(t *testing.T) {
	for directory, suffix := range map[string]string{"/data/store/records": ".rec", testRowDirectory: rows.FileSuffix} {
		t.Run(suffix, func(t *testing.T) {
			fileSystem := vfs.NewMem()
			storage, _ := openLoadedStorage(t, newTestOptions(fileSystem), 3, 10_000)
			require.NoError(t, storage.Close())
			var damagedPath string
			for _, path := range storagetest.ListPaths(t, fileSystem, directory, suffix) {
				if info, err := fileSystem.Stat(path); err == nil && info.Size() > 30_000 {
					damagedPath = path
				}
			}
			storagetest.FlipBit(t, fileSystem, damagedPath, 20_000)

			storage, err := Open(testDirectory, newTestOptions(fileSystem))
			if err == nil { // The background scan of the keys may find the damage first.
				defer func() { _ = storage.Close() }()
				if err = storage.Store.ReadRecords(&state.RecordRead{Through: 30, MaxBytes: 1 << 30}); err == nil {
					err = storage.Store.Read(&state.ReadBatch{Ranges: getAccountRanges()})
				}
				require.Equal(t, err, storage.Err())
			}
			require.ErrorContains(t, err, damagedPath+" is corrupt")
		})
	}
}

func TestMissingRecordFileIsAnError(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	storage, _ := openLoadedStorage(t, options, 3, 100)
	require.NoError(t, storage.Close())
	path := storagetest.ListPaths(t, options.FS, "/data/store/records", ".rec")[0]
	require.NoError(t, options.FS.Remove(path))
	_, err := Open(testDirectory, options)
	require.ErrorContains(t, err, path)
}

func TestCorruptTableIsFatal(t *testing.T) {
	fileSystem := vfs.NewMem()
	storage := openTestStorage(t, newTestOptions(fileSystem))
	writeQueue(t, storage.Store, 0, 3000, 1)
	require.NoError(t, storage.Close())
	var damagedPath string
	for _, path := range storagetest.ListPaths(t, fileSystem, "/data/store/state", ".sst") {
		if info, err := fileSystem.Stat(path); err == nil && info.Size() > 30_000 {
			damagedPath = path
		}
	}
	storagetest.FlipBit(t, fileSystem, damagedPath, 20_000)
	storage, err := Open(testDirectory, newTestOptions(fileSystem))
	if err == nil { // The background scan of the keys may find the damage first.
		defer func() { _ = storage.Close() }()
		err = storage.Store.Read(&state.ReadBatch{Ranges: []state.RangeRead{{Prefix: "{queue}", MaxRows: 1 << 30, MaxBytes: 1 << 30}}})
		require.Equal(t, err, storage.Err())
	}
	require.ErrorContains(t, err, damagedPath+" is corrupt")
}
