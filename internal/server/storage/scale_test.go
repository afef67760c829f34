package storage

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/snapshot"
	"github.com/forestamp/forestamp/internal/server/storage/space"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
)

// All sizes that decide the number of files are divided by scaleDivisor, so 256 MiB of rows have those of 4 TiB.
const scaleDivisor, scaledRowBytes = 16384, (4 << 40) / scaleDivisor

func newScaledOptions(fileSystem vfs.FS) Options {
	options, sizes := newTestOptions(fileSystem), snapshot.DefaultSizes
	options.SnapshotBytesPerSecond, options.MemoryBytes = 1<<40, 128<<20
	options.minGarbageBytes, options.maxRowFileBytes = defaultMinGarbageBytes/scaleDivisor, space.MaxRowFileBytes/scaleDivisor
	options.snapshotSizes = snapshot.Sizes{
		ChunkBytes: int(sizes.PartBytes / scaleDivisor), MinRangeBytes: sizes.MinRangeBytes / scaleDivisor,
		PartBytes: sizes.PartBytes / scaleDivisor, TableBytes: sizes.TableBytes / scaleDivisor,
	}
	return options
}

// openScaledSource returns a store of balances and items.
func openScaledSource(t testing.TB, options Options) *Store {
	const itemBytes = 4000
	store, random := openTestStorage(t, options).Store, storagetest.NewRandom(1)
	for account := range scaledRowBytes / itemBytes {
		applyBatch(t, store, &state.WriteBatch{AppliedSlot: 1, Entries: []state.Entry{
			{Key: fmt.Sprintf("{%d}/balance", account), Value: []byte("100"), Version: 1},
			{Key: fmt.Sprintf("{%d}/item", account), Value: storagetest.GenerateBytes(random, itemBytes), Version: 1},
		}})
	}
	require.NoError(t, store.Flush())
	return store
}

func countFiles(t testing.TB, fileSystem vfs.FS) (rowFileCount, tableCount int) {
	return len(storagetest.ListPaths(t, fileSystem, testRowDirectory, rows.FileSuffix)), len(storagetest.ListPaths(t, fileSystem, "/data/store/state", disk.TableSuffix))
}

func TestCopyOfFourTerabytesHasFewFilesAndIdlesWithFewOperations(t *testing.T) {
	t.Parallel()
	sourceOptions := newScaledOptions(vfs.NewMem())
	source := openScaledSource(t, sourceOptions)
	var operationCount atomic.Int64
	options := newScaledOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
		operationCount.Add(1)
		return nil
	})))
	target := openTestStorage(t, options).Store
	installSnapshot(t, source, target)

	sourceRowFileCount, sourceTableCount := countFiles(t, sourceOptions.FS)
	rowFileCount, tableCount := countFiles(t, options.FS)
	t.Logf("the source has %d row files and %d tables, the copy %d and %d", sourceRowFileCount, sourceTableCount, rowFileCount, tableCount)
	require.GreaterOrEqual(t, rowFileCount, 4000)
	require.LessOrEqual(t, rowFileCount+tableCount, (sourceRowFileCount+sourceTableCount)*3/2)
	var checksums [2]uint64
	for index, store := range []*Store{source, target} {
		view := cutStore(t, store)
		checksum, err := view.ComputeChecksum(t.Context())
		require.NoError(t, err)
		view.Close()
		checksums[index] = checksum
	}
	require.Equal(t, checksums[0], checksums[1])

	// The work of a start ends. A check of every file in each second would never fall below the bound.
	require.Eventually(t, func() bool {
		const intervalCount = 3
		before := operationCount.Load()
		time.Sleep(intervalCount * fileCheckInterval)
		return operationCount.Load()-before < 2*intervalCount*maxCheckedFileCount
	}, 2*time.Minute, time.Millisecond)
}

// BenchmarkIdleCopy measures the CPU time of an idle store with the files of 4 TiB. Run it with -benchtime 1x.
func BenchmarkIdleCopy(b *testing.B) {
	options := newScaledOptions(nil)
	options.FlushInterval = DefaultFlushInterval
	target, err := Open(b.TempDir(), options)
	require.NoError(b, err)
	defer func() { require.NoError(b, target.Close()) }()
	source := openScaledSource(b, newScaledOptions(vfs.NewMem()))
	installSnapshot(b, source, target.Store)
	require.NoError(b, source.close())
	waitForFilters(b, target.Store)
	time.Sleep(5 * time.Second)
	start, startCPU := time.Now(), getCPUTime(b, unix.CLOCK_PROCESS_CPUTIME_ID)
	for range 30 {
		applyBatch(b, target.Store, &state.WriteBatch{AppliedSlot: target.Store.GetAppliedSlot() + 500})
		target.GetMetrics()
		time.Sleep(time.Second)
	}
	b.ReportMetric(100*float64(getCPUTime(b, unix.CLOCK_PROCESS_CPUTIME_ID)-startCPU)/float64(time.Since(start)), "cpu-percent")
}

func TestDeletionOfOneOfManyFilesIsFatal(t *testing.T) {
	t.Parallel()
	options := newScaledOptions(vfs.NewMem())
	options.maxRowFileBytes = rows.PageBytes
	storage, batch := openTestStorage(t, options), &state.WriteBatch{AppliedSlot: 1}
	for index := range 2 * maxCheckedFileCount {
		batch.Entries = append(batch.Entries, state.Entry{Key: fmt.Sprint(index), Value: storagetest.GenerateBytes(storagetest.NewRandom(1), rows.PageBytes), Version: 1})
	}
	applyBatch(t, storage.Store, batch)
	require.NoError(t, storage.Store.Flush())
	waitForFilters(t, storage.Store)
	paths := storagetest.ListPaths(t, options.FS, testRowDirectory, rows.FileSuffix)
	require.GreaterOrEqual(t, len(paths), 2*maxCheckedFileCount)
	require.NoError(t, options.FS.Remove(paths[len(paths)-1]))
	require.Eventually(t, func() bool { return storage.Err() != nil }, time.Minute, time.Millisecond)
	require.ErrorContains(t, storage.Err(), paths[len(paths)-1])
}

// The store is one range, whose first step is far larger than what the link carries between two failures.
func TestCopyOnAFailingLinkTakesSmallerStepsAndKeepsLittleGarbage(t *testing.T) {
	t.Parallel()
	const rowCount, valueBytes, connectionBytes = 2400, 4000, 1_200_000
	batch, random := &state.WriteBatch{AppliedSlot: 10}, storagetest.NewRandom(1)
	for index := range rowCount {
		batch.Entries = append(batch.Entries, state.Entry{Key: fmt.Sprint("{ledger}/", index), Value: storagetest.GenerateBytes(random, valueBytes), Version: 1})
	}
	var stores [2]*Store
	for index := range stores {
		options := newTestOptions(vfs.NewMem())
		options.snapshotSizes = snapshot.Sizes{ChunkBytes: 16 << 10, MinRangeBytes: 8 << 20, PartBytes: 256 << 10, TableBytes: 1 << 20}
		stores[index] = openTestStorage(t, options).Store
	}
	applyBatch(t, stores[0], batch)
	source := SnapshotSource{UseStream: func(ctx context.Context, use func(io.ReadWriter) error) error {
		return (&testSource{store: stores[0], endOffset: connectionBytes}).useStream(ctx, use)
	}}
	for callCount := 1; ; callCount++ {
		if _, err := stores[1].ReceiveSnapshot(t.Context(), []SnapshotSource{source}, nil); err == nil {
			break
		}
		require.Less(t, callCount, 40)
	}
	requireInstallation(t, stores[1], newModel(batch))
	require.Less(t, stores[1].engine.Load().rows.GetTotalBytes(), int64(rowCount*valueBytes*3/2))
}
