package storage

import (
	"bytes"
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
)

// openStoreWithLanes returns a store whose next collection has maxCollectionLaneCount lanes.
func openStoreWithLanes(t *testing.T, options Options) *Store {
	options.collectionLaneCount, options.minGarbageBytes = maxCollectionLaneCount, 256<<10
	store := openTestStorage(t, options).Store
	waitUntil(store.engine.Load().hasCountedGarbage.Load)
	return store
}

// writeSpreadRows applies and flushes a row in a partition of its own for each of indexes, or its deletion if version is 0.
func writeSpreadRows(t *testing.T, store *Store, expected *model, indexes []int, version uint64, valueBytes int) {
	batch, random := &state.WriteBatch{}, storagetest.NewRandom(version)
	for _, index := range indexes {
		entry := state.Entry{Key: fmt.Sprint("spread/", index), Version: version}
		if version > 0 {
			entry.Value = storagetest.GenerateBytes(random, valueBytes)
		}
		batch.Entries = append(batch.Entries, entry)
	}
	applyBatch(t, store, batch)
	expected.applyBatch(batch)
	require.NoError(t, store.Flush())
}

// makeCollectionLate writes the rows at indexes, and two thirds of them again. Until the returned
// function has copied all files, a snapshot keeps the store's own collector from that garbage.
func makeCollectionLate(t *testing.T, store *Store, expected *model, indexes []int, valueBytes int) (collect func()) {
	writeSpreadRows(t, store, expected, indexes, 1, valueBytes)
	view, e := cutStore(t, store), store.engine.Load()
	view.isSnapshot.Store(true)
	require.NoError(t, store.Flush())
	writeSpreadRows(t, store, expected, indexes[len(indexes)/3:], 1, valueBytes)
	return func() {
		defer view.Close()
		var victims []*rows.File
		for _, usage := range e.rows.ListUsage() {
			victims = append(victims, usage.File)
		}
		_, err := e.runCollection(t.Context(), victims, purposeRowErasure)
		assert.NoError(t, err)
	}
}

func TestLanesCoverAllKeysInSimilarParts(t *testing.T) {
	const rowCount = 8000
	store := openStoreWithLanes(t, newTestOptions(vfs.NewMem()))
	writeSpreadRows(t, store, newModel(), storagetest.NewRandom(1).Perm(rowCount), 1, 10)
	e := store.engine.Load()
	lanes, err := e.createLanes(e.getLaneCount())
	require.NoError(t, err)
	require.Len(t, lanes, maxCollectionLaneCount)
	end := schema.DataKeys.Start
	for _, lane := range lanes {
		require.Equal(t, end, lane.keys.Start)
		iterator, err := e.newDataIterator(lane.keys)
		require.NoError(t, err)
		keyCount := 0
		for range rows.GetIteratorRows(iterator) {
			keyCount++
		}
		require.NoError(t, iterator.Close())
		require.InEpsilon(t, rowCount/maxCollectionLaneCount, keyCount, 0.2)
		end = lane.keys.End
	}
	require.Equal(t, schema.DataKeys.End, end)
}

// newCopyBlockingFS counts the reads of the rows that a collection copies, and blocks them until released is closed.
func newCopyBlockingFS() (_ vfs.FS, waitingCount *atomic.Int32, released chan struct{}) {
	waitingCount, released = new(atomic.Int32), make(chan struct{})
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && bytes.Contains(debug.Stack(), []byte("copyRows")) {
			waitingCount.Add(1)
			<-released
		}
		return nil
	})), waitingCount, released
}

func TestLanesTakeTurnsUnlessTheCollectionIsLate(t *testing.T) {
	fileSystem, waitingCount, released := newCopyBlockingFS()
	store := openStoreWithLanes(t, newTestOptions(fileSystem))
	writeSpreadRows(t, store, newModel(), storagetest.NewRandom(1).Perm(2000), 1, 300)
	var collector sync.WaitGroup
	collector.Go(func() { collectAllFiles(t, store) })
	waitUntil(func() bool { return waitingCount.Load() > 0 })
	assert.Never(t, func() bool { return waitingCount.Load() > 1 }, 300*time.Millisecond, time.Millisecond)
	close(released)
	collector.Wait()
}

// While one read of each lane waits for the disk, a flush replaces and deletes rows that the lanes have scanned.
func TestLanesWaitForTheDiskConcurrentlyAndYieldToAFlush(t *testing.T) {
	fileSystem, waitingCount, released := newCopyBlockingFS()
	store, expected, indexes := openStoreWithLanes(t, newTestOptions(fileSystem)), newModel(), storagetest.NewRandom(1).Perm(3000)
	var collector sync.WaitGroup
	collector.Go(makeCollectionLate(t, store, expected, indexes, 300))
	assert.Eventually(t, func() bool { return waitingCount.Load() == maxCollectionLaneCount }, 10*time.Second, time.Millisecond)
	writeSpreadRows(t, store, expected, indexes[:300], 2, 300)
	writeSpreadRows(t, store, expected, indexes[300:600], 0, 0)
	close(released)
	collector.Wait()
	require.NoError(t, store.engine.Load().rows.DeleteRetiredFiles())
	clearMemory(t, store)
	expected.requireEqual(t, store)
	view := cutStore(t, store)
	defer view.Close()
	require.Equal(t, expected.getSortedRows(), readViewRows(t, view))
}

// The rows take several steps in each lane, so the lanes also take turns and end at different times.
func TestLanesRaceWithFlushesAndRefreshes(t *testing.T) {
	t.Parallel()
	const rowCount = 3000
	options := newTestOptions(vfs.NewMem())
	options.ignoredFingerprintBitCount = 16
	store, expected, random := openStoreWithLanes(t, options), newModel(), storagetest.NewRandom(1)
	collectLate := makeCollectionLate(t, store, expected, random.Perm(rowCount), 4000)
	var passCount atomic.Int32
	var collector sync.WaitGroup
	collector.Go(func() {
		for _, collect := range []func(){collectLate, func() { collectAllFiles(t, store) }} {
			store.engine.Load().index.StaleCount.Add(1 << 30) // A refresh is due.
			collect()
			passCount.Add(1)
		}
	})
	for version := uint64(2); passCount.Load() < 2 && version < 200; version++ {
		writeSpreadRows(t, store, expected, random.Perm(rowCount)[:20], version*min(version%4, 1), 4000)
		time.Sleep(10 * time.Millisecond)
	}
	collector.Wait()
	require.NoError(t, store.engine.Load().rows.DeleteRetiredFiles())
	clearMemory(t, store)
	expected.requireEqual(t, store)
	view := cutStore(t, store)
	defer view.Close()
	require.Equal(t, expected.getSortedRows(), readViewRows(t, view))
}
