package storage

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/indexlog"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/faultfs"
)

// injectPowerLoss returns a wrapper of base, and a channel that receives the disk after a power loss at its writeCount-th write.
func injectPowerLoss(base *vfs.MemFS, writeCount int, random *rand.Rand) (vfs.FS, <-chan *vfs.MemFS) {
	var mutex sync.Mutex
	images, config := make(chan *vfs.MemFS, 1), vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: storagetest.NewRandom(random.Uint64())}
	return errorfs.Wrap(storagetest.SerializedFS{FS: base, Mutex: &mutex}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mutex.Lock()
			defer mutex.Unlock()
			if writeCount--; writeCount == 0 {
				images <- base.CrashClone(config)
			}
		}
		return nil
	})), images
}

// startMaintenance repeats checkpoints, erasure passes and the shrinking of tables concurrently, until stop is called.
func startMaintenance(t *testing.T, e *engine) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	for _, runTask := range []func(){
		func() { _ = e.writeCheckpoint(t.Context()) }, // A refresh may void it.
		func() { assert.NoError(t, migratedEngine{e}.ShrinkTables(t.Context(), schema.DataKeys)) },
		func() {
			numberLimit, err := e.finishRowFiles()
			assert.NoError(t, err)
			assert.NoError(t, e.eraseRows(t.Context(), numberLimit, 1))
		},
	} {
		workers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				runTask()
			}
		})
	}
	return func() {
		cancel()
		workers.Wait()
	}
}

// Each start continues from the previous power loss, and the index's tables grow meanwhile.
func TestPersistedIndexSurvivesPowerLossesDuringConcurrentMaintenance(t *testing.T) {
	t.Parallel()
	const roundCount, batchKeyCount, keyLimit = 10, 1500, 20_000
	for _, ignoredBitCount := range []int{0, 12} {
		t.Run(fmt.Sprint("ignoredBitCount=", ignoredBitCount), func(t *testing.T) {
			random, base := storagetest.NewRandom(uint64(ignoredBitCount)), vfs.NewCrashableMem()
			openStorage := func(fileSystem vfs.FS) *Storage {
				options := newPersistingOptions(fileSystem)
				options.ignoredFingerprintBitCount, options.FlushInterval = ignoredBitCount, 10*time.Millisecond
				storage, err := Open(testDirectory, options)
				require.NoError(t, err)
				return storage
			}
			storage := openStorage(base)
			writeIndexCheckpoint(t, storage.Store)
			require.NoError(t, storage.Close())
			var batches []*state.WriteBatch
			loadedCount := 0
			for range roundCount {
				fileSystem, images := injectPowerLoss(base, 200+random.IntN(600), random)
				storage := openStorage(fileSystem)
				if wasIndexLoaded(storage.Store) {
					loadedCount++
				}
				requireEveryKey(t, storage.Store, batches)
				batches = batches[:storage.Store.GetAppliedSlot()/10]
				stopMaintenance := startMaintenance(t, storage.Store.engine.Load())
				for len(images) == 0 {
					batches = append(batches, generateUniformBatch(len(batches)+1, 1+random.IntN(batchKeyCount), keyLimit))
					applyBatch(t, storage.Store, batches[len(batches)-1])
					require.NoError(t, storage.Store.Flush())
				}
				stopMaintenance()
				require.NoError(t, storage.Close())
				base = <-images
			}
			t.Logf("%d of %d starts loaded the index, after %d batches", loadedCount, roundCount, len(batches))
			require.Greater(t, loadedCount, roundCount/2)
		})
	}
}

func TestIndexFilesOfADiscardedFullStoreDoNotMatchItsSuccessor(t *testing.T) {
	t.Parallel()
	source, batches := openLoadedStorage(t, newTestOptions(vfs.NewMem()), 6, 100)
	fileSystem, err := faultfs.NewLimited(vfs.NewMem(), testDirectory, 64<<20)
	require.NoError(t, err)
	options := newPersistingOptions(fileSystem)
	target := openTestStorage(t, options)
	writeIndexCheckpoint(t, target.Store)
	require.NoError(t, target.Log.Append(&state.LogWrite{Data: []byte("vote"), MaxSlot: 100}))
	outdated := generateUniformBatch(1, 200, 400)
	applyBatch(t, target.Store, outdated)
	require.NoError(t, target.Store.Flush())
	files := readIndexFiles(t, fileSystem)
	require.Contains(t, files, testIndexDirectory+"/"+indexlog.CheckpointFileName)

	require.NoError(t, fileSystem.FillDisk(testDirectory))
	require.NoError(t, target.Store.DiscardStore(outdated.AppliedSlot))
	removeFillers(t, fileSystem)
	// The space monitor deletes the index files until a write that waited for space has made its next attempt.
	e := target.Store.engine.Load()
	<-e.index.Built()
	require.EventuallyWithT(t, func(c *assert.CollectT) { assert.NoError(c, e.writeCheckpoint(t.Context())) }, time.Minute, 10*time.Millisecond)
	require.NoError(t, target.Close())
	target = openTestStorage(t, options)
	requireDiscarded(t, target, outdated.AppliedSlot)
	installSnapshot(t, source.Store, target.Store)
	writeIndexCheckpoint(t, target.Store) // At the sequence number of the discarded one.
	require.NoError(t, target.Close())

	files.writeFiles(t, fileSystem)
	target = openTestStorage(t, options)
	require.False(t, wasIndexLoaded(target.Store))
	requireEveryKey(t, target.Store, append(batches, outdated))
}
