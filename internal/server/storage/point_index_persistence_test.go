package storage

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/index"
	"github.com/forestamp/forestamp/internal/server/storage/indexlog"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
)

const testIndexDirectory = "/data/store/index"

// newPersistingOptions returns options with which an index of any size is persisted.
func newPersistingOptions(fileSystem vfs.FS) Options {
	options := newTestOptions(fileSystem)
	options.indexLogLimits = indexlog.Limits{MinUpdateBytes: 256 << 20, MinBytesPerSecond: 1 << 40}
	return options
}

func writeIndexCheckpoint(t testing.TB, store *Store) {
	e := store.engine.Load()
	<-e.index.Built()
	require.NoError(t, e.writeCheckpoint(t.Context()))
}

// wasIndexLoaded waits until the point index is complete, and reports whether no build was needed.
func wasIndexLoaded(store *Store) bool {
	x := store.engine.Load().index
	<-x.Built()
	return x.GetBuiltShardCount() == 0
}

// relocateAllRows runs a collection that refreshes the index and moves every row.
func relocateAllRows(t testing.TB, store *Store) {
	e := store.engine.Load()
	_, err := e.finishRowFiles()
	require.NoError(t, err)
	var victims []*rows.File
	for _, usage := range e.rows.ListUsage() {
		victims = append(victims, usage.File)
	}
	_, err = e.runCollection(t.Context(), victims, purposeKeyErasure)
	require.NoError(t, err)
	require.NoError(t, e.rows.DeleteRetiredFiles())
}

// requireEveryKey reads each key that batches have ever written, deleted ones too, before a range read can cache it.
func requireEveryKey(t testing.TB, store *Store, batches []*state.WriteBatch) {
	expected := newModel(batches[:store.GetAppliedSlot()/10]...)
	for _, batch := range batches {
		var read state.ReadBatch
		for _, entry := range batch.Entries {
			if entry.Space == state.DataSpace {
				read.Entries = append(read.Entries, state.Entry{Key: entry.Key})
			}
		}
		require.NoError(t, store.Read(&read))
		for _, entry := range read.Entries {
			if row := expected.rows[entry.Key]; row.Version != entry.Version || !bytes.Equal(row.Value, entry.Value) {
				t.Fatalf("key %q has version %d, expected %d", entry.Key, entry.Version, row.Version)
			}
		}
	}
}

func TestPersistedIndexSurvivesCrashAtEveryWrite(t *testing.T) {
	t.Parallel()
	for _, ignoredBitCount := range []int{0, 22} {
		recorder, random := storagetest.NewCrashRecorder(), storagetest.NewRandom(uint64(ignoredBitCount))
		recorder.SetEnabled(false)
		options := newPersistingOptions(recorder)
		options.ignoredFingerprintBitCount = ignoredBitCount
		store := openTestStorage(t, options).Store
		recorder.SetEnabled(true)
		var batches []*state.WriteBatch
		loadedCount := 0
		for step := 1; step <= 7; step++ {
			batches = append(batches, generateBatch(random, step, 600))
			batches[step-1].Records = nil
			applyBatch(t, store, batches[step-1])
			require.NoError(t, store.Flush())
			switch step {
			case 2, 5:
				writeIndexCheckpoint(t, store)
				recorder.Confirmed.Store(1)
			case 3, 6:
				relocateAllRows(t, store)
			}
			recorder.VisitImages(func(fileSystem vfs.FS, hasCheckpoint int64) {
				options.FS = fileSystem
				recovered := openTestStorage(t, options)
				isLoaded := wasIndexLoaded(recovered.Store)
				require.True(t, isLoaded || hasCheckpoint == 0, "step %d", step)
				requireEveryKey(t, recovered.Store, batches)
				if isLoaded {
					loadedCount++
				}
				// Another history continues the files, over those of the ingestion that the crash has lost.
				if isLoaded && loadedCount%5 == 0 {
					count := int(recovered.Store.GetAppliedSlot() / 10)
					fork := append(batches[:count:count], generateBatch(storagetest.NewRandom(99), count+1, 600))
					applyBatch(t, recovered.Store, fork[count])
					require.NoError(t, recovered.Close())
					recovered = openTestStorage(t, options)
					require.True(t, wasIndexLoaded(recovered.Store))
					requireEveryKey(t, recovered.Store, append(fork, batches...))
				}
				require.NoError(t, recovered.Close())
			})
		}
		require.Greater(t, loadedCount, 300)
	}
}

// generateUniformBatch writes and deletes keyCount of the first keyLimit keys, of which every third has a large row.
func generateUniformBatch(step, keyCount, keyLimit int) *state.WriteBatch {
	random, batch := storagetest.NewRandom(uint64(step)), &state.WriteBatch{AppliedSlot: state.Slot(10 * step)}
	for _, key := range random.Perm(keyLimit)[:keyCount] {
		entry := state.Entry{Key: fmt.Sprint("key/", key)}
		if random.IntN(5) > 0 {
			entry.Version, entry.Value = uint64(step), storagetest.GenerateBytes(random, []int{4, 4, 300}[key%3])
		}
		batch.Entries = append(batch.Entries, entry)
	}
	return batch
}

// Flushes and refreshes run between the parts of each checkpoint of an index that overflows.
func TestCheckpointDuringWritesLosesNoKey(t *testing.T) {
	t.Parallel()
	var onWrite atomic.Pointer[func()]
	options := newPersistingOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if callback := onWrite.Load(); callback != nil && operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, indexlog.CheckpointFileName) {
			(*callback)()
		}
		return nil
	})))
	storage := openTestStorage(t, options)
	var batches []*state.WriteBatch
	flushBatch := func(keyCount int) {
		batches = append(batches, generateUniformBatch(len(batches)+1, keyCount, 700_000))
		applyBatch(t, storage.Store, batches[len(batches)-1])
		require.NoError(t, storage.Store.Flush())
	}
	e := storage.Store.engine.Load()
	e.checkpointMutex.Lock() // Only this goroutine writes checkpoints.
	unlockCheckpoints := sync.OnceFunc(e.checkpointMutex.Unlock)
	defer unlockCheckpoints()
	for e.index.GetErasureRefreshCount() == 1 {
		flushBatch(50_000)
	}
	require.NoError(t, e.activateIndexLog())
	writeCheckpoint := func(callback func()) error {
		onWrite.Store(&callback)
		defer onWrite.Store(nil)
		return e.indexLog.WriteCheckpoint(t.Context(), e.index, func() indexlog.Position {
			e.flushMutex.Lock()
			defer e.flushMutex.Unlock()
			return e.indexPosition
		})
	}
	e.collectionMutex.Lock()
	batchCount := len(batches)
	err := writeCheckpoint(func() { flushBatch(3000) })
	e.collectionMutex.Unlock()
	require.NoError(t, err)
	require.Greater(t, len(batches), batchCount+5)
	isRefreshed := false
	require.ErrorIs(t, writeCheckpoint(func() {
		if !isRefreshed {
			isRefreshed = true
			_, err := e.runCollection(t.Context(), nil, purposeKeyErasure)
			require.NoError(t, err)
		}
	}), indexlog.ErrImageVoided)
	flushBatch(3000)
	unlockCheckpoints()
	require.NoError(t, storage.Close())
	storage = openTestStorage(t, options)
	require.True(t, wasIndexLoaded(storage.Store))
	requireEveryKey(t, storage.Store, batches)
}

func readTestFile(t testing.TB, fileSystem vfs.FS, path string) []byte {
	file, err := fileSystem.Open(path)
	require.NoError(t, err)
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	return data
}

// indexFiles holds the contents of the files of a point index by their paths.
type indexFiles map[string][]byte

func readIndexFiles(t testing.TB, fileSystem vfs.FS) indexFiles {
	files := indexFiles{}
	names, _ := fileSystem.List(testIndexDirectory)
	for _, name := range names {
		files[testIndexDirectory+"/"+name] = readTestFile(t, fileSystem, testIndexDirectory+"/"+name)
	}
	return files
}

func (f indexFiles) writeFiles(t testing.TB, fileSystem vfs.FS) {
	require.NoError(t, fileSystem.MkdirAll(testIndexDirectory, 0o700))
	for path, data := range f {
		file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(bytes.Clone(data))
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
}

func TestIndexFilesThatDoNotMatchTheStoreAreNotLoaded(t *testing.T) {
	t.Parallel()
	cloneFS := func(fileSystem *vfs.MemFS) *vfs.MemFS {
		return fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: storagetest.NewRandom(1)})
	}
	// extendHistory returns a copy of a data directory after one further batch.
	extendHistory := func(fileSystem *vfs.MemFS, batch *state.WriteBatch, finish func(*Store)) *vfs.MemFS {
		fileSystem = cloneFS(fileSystem)
		storage := openTestStorage(t, newPersistingOptions(fileSystem))
		applyBatch(t, storage.Store, batch)
		require.NoError(t, storage.Store.Flush())
		finish(storage.Store)
		require.NoError(t, storage.Close())
		return fileSystem
	}
	doNothing, writeCheckpoint := func(*Store) {}, func(store *Store) { writeIndexCheckpoint(t, store) }
	batches := []*state.WriteBatch{generateUniformBatch(1, 200, 400), generateUniformBatch(2, 200, 400), generateUniformBatch(3, 200, 400)}
	forkedBatch := generateUniformBatch(3, 150, 300)
	first := extendHistory(vfs.NewCrashableMem(), batches[0], writeCheckpoint)
	second := extendHistory(first, batches[1], doNothing)
	third := extendHistory(second, batches[2], doNothing)
	checkStart := func(name string, base *vfs.MemFS, expectsLoad bool, modify func(*Options)) {
		options := newPersistingOptions(cloneFS(base))
		modify(&options)
		storage := openTestStorage(t, options)
		require.Equal(t, expectsLoad, wasIndexLoaded(storage.Store), name)
		requireEveryKey(t, storage.Store, batches)
		require.NoError(t, storage.Close())
	}
	useFilesOf := func(other vfs.FS) func(*Options) {
		return func(options *Options) {
			require.NoError(t, options.FS.RemoveAll(testIndexDirectory))
			readIndexFiles(t, other).writeFiles(t, options.FS)
		}
	}
	checkStart("intact", third, true, func(*Options) {})
	checkStart("later updates", second, true, useFilesOf(third))
	checkStart("earlier files", third, false, useFilesOf(second))
	checkStart("later checkpoint", second, false, useFilesOf(extendHistory(second, batches[2], writeCheckpoint)))
	checkStart("updates of a copy", third, false, useFilesOf(extendHistory(second, forkedBatch, doNothing)))
	checkStart("checkpoint of a copy", third, false, useFilesOf(extendHistory(second, forkedBatch, writeCheckpoint)))
	checkStart("files from before a relocation", extendHistory(third, &state.WriteBatch{AppliedSlot: 30}, func(store *Store) { relocateAllRows(t, store) }), false, useFilesOf(third))
	withoutLog := extendHistory(second, &state.WriteBatch{AppliedSlot: 20}, func(store *Store) {
		store.engine.Load().indexLog.DeleteFiles(io.EOF)
		applyBatch(t, store, batches[2])
	})
	checkStart("files from before an unlogged flush", withoutLog, false, useFilesOf(second))
	checkStart("other budget", third, false, func(options *Options) { options.MemoryBytes *= 2 })
	checkStart("short erasure bound", third, false, func(options *Options) { options.ErasureBound = time.Hour })
	files := readIndexFiles(t, third)
	require.Len(t, files, 3)
	for path, data := range files {
		checkStart("without "+path, third, false, func(options *Options) { require.NoError(t, options.FS.Remove(path)) })
		checkStart("truncated "+path, third, false, func(options *Options) { indexFiles{path: data[:len(data)/2]}.writeFiles(t, options.FS) })
		for offset := len(data) - 1; offset >= 0; offset -= len(data) / 12 {
			damaged := bytes.Clone(data)
			damaged[offset] ^= 1 << (offset % 8)
			checkStart(fmt.Sprint(path, " at offset ", offset), third, false, func(options *Options) { indexFiles{path: damaged}.writeFiles(t, options.FS) })
		}
	}
}

func TestSnapshotReplacesThePersistedIndex(t *testing.T) {
	t.Parallel()
	source, batches := openLoadedStorage(t, newPersistingOptions(vfs.NewMem()), 6, 100)
	writeIndexCheckpoint(t, source.Store)
	options := newPersistingOptions(vfs.NewMem())
	target := openTestStorage(t, options)
	applyBatch(t, target.Store, batches[0])
	writeIndexCheckpoint(t, target.Store)
	installSnapshot(t, source.Store, target.Store)
	require.NoError(t, target.Close())
	readIndexFiles(t, source.disk).writeFiles(t, options.FS)
	target = openTestStorage(t, options)
	require.False(t, wasIndexLoaded(target.Store))
	requireEveryKey(t, target.Store, batches)
}

// usageFS reports a disk of 100 GiB with availableBytes.
type usageFS struct {
	vfs.FS
	availableBytes *atomic.Uint64
}

func (f usageFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: f.availableBytes.Load()}, nil
}

func TestIndexFilesYieldToAFillingDiskAndToErrors(t *testing.T) {
	t.Parallel()
	var availableBytes atomic.Uint64
	var isFailing atomic.Bool
	availableBytes.Store(50 << 30)
	options := newPersistingOptions(usageFS{errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, indexlog.UpdateFileSuffix) {
			return syscall.EDQUOT
		}
		return nil
	})), &availableBytes})
	storage := openTestStorage(t, options)
	waitForCheckpoint := func(shouldExist bool) {
		require.Eventually(t, func() bool {
			_, err := options.FS.Stat(testIndexDirectory + "/" + indexlog.CheckpointFileName)
			return (err == nil) == shouldExist
		}, 2*time.Minute, time.Millisecond)
	}
	waitForCheckpoint(true)
	storage.Store.engine.Load().checkpointMutex.Lock()
	availableBytes.Store(2 << 30)
	waitForCheckpoint(false)
	storage.Store.engine.Load().checkpointMutex.Unlock()
	require.False(t, storage.IsLowOnSpace())
	availableBytes.Store(50 << 30)
	waitForCheckpoint(true)

	isFailing.Store(true)
	batch := generateUniformBatch(1, 200, 400)
	applyBatch(t, storage.Store, batch)
	require.NoError(t, storage.Close())
	storage = openTestStorage(t, options)
	requireEveryKey(t, storage.Store, []*state.WriteBatch{batch})
}

func TestErasurePassRemovesDeletedKeysFromIndexFiles(t *testing.T) {
	t.Parallel()
	const key = "deleted"
	options := newPersistingOptions(vfs.NewMem())
	storage := openTestStorage(t, options)
	writeIndexCheckpoint(t, storage.Store)
	for _, entry := range []state.Entry{{Key: key, Version: 1, Value: []byte("a")}, {Key: key}} {
		applyBatch(t, storage.Store, &state.WriteBatch{AppliedSlot: 1, Entries: []state.Entry{entry}})
		require.NoError(t, storage.Store.Flush())
	}
	hasDigest := func() (isFound bool) {
		for _, data := range readIndexFiles(t, options.FS) {
			isFound = isFound || bytes.Contains(data, binary.LittleEndian.AppendUint64(nil, uint64(index.ComputeDigest(key))))
		}
		return isFound
	}
	require.True(t, hasDigest())
	e := storage.Store.engine.Load()
	numberLimit, err := e.finishRowFiles()
	require.NoError(t, err)
	require.NoError(t, e.eraseRows(t.Context(), numberLimit, 1))
	require.NoError(t, storage.Close())
	require.False(t, hasDigest())
	storage = openTestStorage(t, options)
	require.True(t, wasIndexLoaded(storage.Store))
	require.False(t, storage.Store.engine.Load().index.MayContain(index.ComputeDigest(key)))
}
