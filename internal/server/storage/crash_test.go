package storage

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
)

// checkImages opens and checks the images that recorder has taken so far, and returns their count.
func checkImages(t *testing.T, recorder *storagetest.CrashRecorder, check func(recovered *Storage, confirmed int64)) int {
	return recorder.VisitImages(func(fileSystem vfs.FS, confirmed int64) {
		recovered, err := Open(testDirectory, newTestOptions(fileSystem))
		require.NoError(t, err)
		check(recovered, confirmed)
		require.NoError(t, recovered.Close())
	})
}

func TestStoreSurvivesCrashAtEveryWrite(t *testing.T) {
	t.Parallel()
	recorder, random := storagetest.NewCrashRecorder(), storagetest.NewRandom(3)
	options := newTestOptions(recorder)
	options.RecordBytes = 1
	options.OnDurable = func(slot state.Slot) { recorder.Confirmed.Store(int64(slot)) }
	store := openTestStorage(t, options).Store
	var batches []*state.WriteBatch
	imageCount := 0
	for index := 1; index <= 16; index++ {
		batches = append(batches, generateBatch(random, index, 100))
		applyBatch(t, store, batches[index-1])
		if index%2 == 0 {
			require.NoError(t, store.Flush())
		}
		imageCount += checkImages(t, recorder, func(recovered *Storage, confirmed int64) {
			slot := recovered.Store.GetAppliedSlot()
			require.GreaterOrEqual(t, int64(slot), confirmed)
			expected := newModel(batches[:slot/10]...)
			expected.requireEqual(t, recovered.Store)
			// The lost slots may be applied again in different batches.
			next := generateBatch(storagetest.NewRandom(4), int(slot/10)+1, 100)
			applyBatch(t, recovered.Store, next)
			expected.applyBatch(next)
			expected.requireEqual(t, recovered.Store)
		})
	}
	require.Greater(t, imageCount, 200)
}

func TestSnapshotSurvivesCrashAtEveryWrite(t *testing.T) {
	t.Parallel()
	source, batches := openLoadedStorage(t, newTestOptions(vfs.NewMem()), 6, 100)
	recorder := storagetest.NewCrashRecorder()
	recorder.SetEnabled(false)
	target := openTestStorage(t, newTestOptions(recorder))
	applyBatch(t, target.Store, batches[0])
	require.NoError(t, target.Store.Flush())
	recorder.SetEnabled(true)

	installSnapshot(t, source.Store, target.Store)
	recorder.Confirmed.Store(60)
	require.NoError(t, target.WriteIdentity(nil))
	var slots []state.Slot
	checkImages(t, recorder, func(recovered *Storage, confirmed int64) {
		slot := recovered.Store.GetAppliedSlot()
		slots = append(slots, slot)
		require.GreaterOrEqual(t, int64(slot), confirmed)
		newModel(batches[:slot/10]...).requireEqual(t, recovered.Store)
		if slot == 10 {
			installSnapshot(t, source.Store, recovered.Store)
			newModel(batches...).requireEqual(t, recovered.Store)
		}
	})
	slices.Sort(slots)
	require.Equal(t, []state.Slot{10, 60}, slices.Compact(slots))
}
