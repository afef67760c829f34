package storage

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/tools/faultfs"
)

// The tables take 24 of 36 MiB, so their compaction never fits. One value is inline in a table, and one is written after the first pass.
func TestValuesAreErasedWithoutRoomForACompaction(t *testing.T) {
	t.Parallel()
	base := vfs.NewMem()
	inlineRow := writeInlineTables(t, base, 24).getSortedRows()[6000]
	disk, err := faultfs.NewLimited(base, testDirectory, 36<<20)
	require.NoError(t, err)
	test := &erasureTest{T: t, options: newTestOptions(unlockedFS{disk})}
	test.options.RecordBytes, test.options.FlushInterval = 1<<20, 10*time.Millisecond
	test.storage = openTestStorage(t, test.options)
	test.applyAfter(1000*DefaultErasureBound, state.WriteBatch{})
	requireErasure := func(key string, secret []byte) {
		require.NotEmpty(t, storagetest.FindFiles(base, testDirectory, secret))
		test.applyAfter(time.Second, state.WriteBatch{Entries: []state.Entry{{Key: key}}})
		test.applyAfter(DefaultErasureBound/2, state.WriteBatch{})
		for deadline := time.Now().Add(time.Minute); len(storagetest.FindFiles(base, testDirectory, secret)) > 0; time.Sleep(100 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "the value of key %q remains", key)
			test.applyAfter(time.Second, state.WriteBatch{})
		}
	}
	requireErasure(inlineRow.Key, inlineRow.Value)
	secret := storagetest.GenerateBytes(storagetest.NewRandom(7), 64)
	test.applyAfter(time.Second, state.WriteBatch{Entries: []state.Entry{{Key: "deleted", Value: secret, Version: 1}, {Key: "live", Value: []byte("value"), Version: 1}}})
	requireErasure("deleted", secret)
}

// newErasureTestWithoutCompactions opens the store in base on a disk with under 6 MiB free. Flushes fit, but no compaction starts.
func newErasureTestWithoutCompactions(t *testing.T, base vfs.FS) *erasureTest {
	fileSystem, err := faultfs.NewLimited(base, testDirectory, 128<<20)
	require.NoError(t, err)
	filler, err := fileSystem.Create("/filler", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, filler.Preallocate(0, disk.New(fileSystem, nil).MeasureSpace(testDirectory).AvailableBytes-6<<20))
	test := &erasureTest{T: t, options: newTestOptions(unlockedFS{fileSystem})}
	test.options.FlushInterval = 10 * time.Millisecond
	test.storage = openTestStorage(t, test.options)
	test.applyAfter(1000*DefaultErasureBound, state.WriteBatch{})
	require.ErrorIs(t, test.storage.disk.CheckCompactionSpace(testDirectory), disk.ErrNoCompactionSpace)
	return test
}

func TestRowFilesAreErasedWhileNoCompactionStarts(t *testing.T) {
	t.Parallel()
	base := vfs.NewMem()
	test := newErasureTestWithoutCompactions(t, base)
	for index := range uint64(2) { // The first pass never finishes.
		secret := storagetest.GenerateBytes(storagetest.NewRandom(index), 64)
		test.applyAfter(time.Second, state.WriteBatch{Entries: []state.Entry{{Key: "deleted", Value: secret, Version: 1}, {Key: fmt.Sprint(index), Value: []byte("live"), Version: 1}}})
		require.NotEmpty(t, storagetest.FindFiles(base, testDirectory, secret))
		test.applyAfter(DefaultErasureBound/2, state.WriteBatch{Entries: []state.Entry{{Key: "deleted"}}})
		for deadline := time.Now().Add(time.Minute); len(storagetest.FindFiles(base, testDirectory, secret)) > 0; time.Sleep(100 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "value %d remains", index)
			test.applyAfter(time.Second, state.WriteBatch{})
		}
	}
}

// The first file takes half of the free space, so its copy never fits.
func TestRowFileWithoutRoomForItsCopyDelaysNoLaterErasure(t *testing.T) {
	t.Parallel()
	base := vfs.NewMem()
	test := newErasureTestWithoutCompactions(t, base)
	test.options.minGarbageBytes = 256 << 20 // A row file then has 8 MiB.
	test.waitForEraser()                     // Without its file, the next start would begin a pass.
	require.NoError(t, test.storage.Close())
	test.storage = openTestStorage(t, test.options)
	large := newRowBatch(0, 3)
	test.applyAfter(time.Second, *large)
	test.applyAfter(DefaultErasureBound/2, state.WriteBatch{Entries: []state.Entry{{Key: large.Entries[0].Key}}})
	require.Eventually(t, func() bool {
		var progress erasureProgress
		body, err := test.storage.disk.ReadFrameFile("/data/store/" + disk.ErasureFileName)
		return err == nil && json.Unmarshal(body, &progress) == nil && progress.RowFileLimit > 0
	}, time.Minute, time.Millisecond)

	secret := storagetest.GenerateBytes(storagetest.NewRandom(7), 64)
	test.applyAfter(time.Second, state.WriteBatch{Entries: []state.Entry{{Key: "deleted", Value: secret, Version: 1}, {Key: "live", Value: []byte("value"), Version: 1}}})
	require.NotEmpty(t, storagetest.FindFiles(base, testDirectory, secret))
	test.applyAfter(DefaultErasureBound/2, state.WriteBatch{Entries: []state.Entry{{Key: "deleted"}}})
	require.Eventually(t, func() bool { return len(storagetest.FindFiles(base, testDirectory, secret)) == 0 }, time.Minute, 50*time.Millisecond)
}

func TestInlineValueIsErasedWhileNoCompactionStarts(t *testing.T) {
	t.Parallel()
	base := vfs.NewMem()
	inlineRow := writeInlineTables(t, base, 2).getSortedRows()[100]
	test := newErasureTestWithoutCompactions(t, base)
	test.applyAfter(time.Second, state.WriteBatch{Entries: []state.Entry{{Key: inlineRow.Key}}})
	for range 8 {
		test.applyAfter(DefaultErasureBound/4, state.WriteBatch{})
	}
	require.Greater(t, test.getTime()-test.storage.GetMetrics().ErasedSlot.GetEndTime(), DefaultErasureBound, "ForestampErasureLate fires")
	var violation error
	if paths := storagetest.FindFiles(base, testDirectory, inlineRow.Value); len(paths) > 0 {
		violation = fmt.Errorf("the deleted value is in %v after twice the erasure bound", paths)
	}
	knownbug.ExpectFailure(t, "erasure_without_space", violation)
}
