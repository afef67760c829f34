package storage

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/space"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/txn"
)

// writeLevel0Table writes rows to a closed store of format 2 again, as one table.
func writeLevel0Table(t *testing.T, fileSystem vfs.FS, rows []txn.Row) {
	useDatabase(t, fileSystem, func(database *pebble.DB) {
		batch := database.NewBatch()
		for _, row := range rows {
			require.NoError(t, batch.Set(schema.KeyCodec{ShardCount: 4000}.AppendKey(nil, state.DataSpace, row.Key), schema.AppendValue(nil, row.Version, row.Value), nil))
		}
		require.NoError(t, batch.Commit(pebble.NoSync))
	})
}

func getDatabaseFileBytes(storage *Storage) int64 {
	return storage.disk.MeasureTree(storage.disk.PathJoin(testDirectory, disk.StoreDirectoryName, disk.DatabaseDirectoryName))
}

// The first and the last range have one row each in the table of level 0, which keeps its whole file.
func TestShrinkerFreesAFileThatSpansRangesWithoutGarbage(t *testing.T) {
	t.Parallel()
	fileSystem := &adjustableSpaceFS{FS: vfs.NewMem()}
	fileSystem.availableBytes.Store(45 << 20)
	expected := writeInlineTables(t, fileSystem.FS, 8)
	rows := expected.getSortedRows()
	writeLevel0Table(t, fileSystem.FS, slices.Concat(rows[:1], rows[1000:3000], rows[len(rows)-1:]))
	storage := openTestStorage(t, newTestOptions(fileSystem))
	require.Eventually(t, func() bool { return getDatabaseFileBytes(storage) < 9<<20 }, 30*time.Second, 10*time.Millisecond)
	expected.requireEqual(t, storage.Store)
}

// largeIndexFS reports a disk that is low on space under 3 MiB, and lacks the space to convert inline values.
type largeIndexFS struct{ vfs.FS }

func (largeIndexFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 15 << 20, AvailBytes: 5 << 20}, nil
}

// The garbage is 4% of each range. As on a large disk, that is more than the floor of compactions.
func TestWaitingFlushMakesTheShrinkerFreeEvenlySpreadGarbage(t *testing.T) {
	t.Parallel()
	base := vfs.NewMem()
	expected := writeInlineTables(t, base, 24)
	var rows []txn.Row
	for period := range slices.Chunk(expected.getSortedRows(), 25) {
		rows = append(rows, period[0])
	}
	writeLevel0Table(t, base, rows)
	storage := openTestStorage(t, newTestOptions(largeIndexFS{base}))
	fileBytes := getDatabaseFileBytes(storage)
	require.NoError(t, storage.Store.engine.Load().reserveSpace(space.Relocation, 5<<20))
	require.Eventually(t, func() bool { return getDatabaseFileBytes(storage) < fileBytes-800<<10 }, 30*time.Second, 10*time.Millisecond)
	expected.requireEqual(t, storage.Store)
}

func TestFlushRequiresTheReleaseOfAViewThatStopsTheShrinker(t *testing.T) {
	t.Parallel()
	fileSystem := &adjustableSpaceFS{FS: vfs.NewMem()}
	storage, view, expected := openShrinkableStorage(t, fileSystem)
	defer view.Close()
	e, tableBytes := storage.Store.engine.Load(), getTableBytes(storage.Store)
	e.viewMutex.Lock()
	view.pinnedAt = view.pinnedAt.Add(-longViewAge)
	e.viewMutex.Unlock()
	fileSystem.availableBytes.Store(15 << 20)
	deleteRows(t, storage.Store, expected, 2)
	require.False(t, view.IsReleaseRequired())

	fileSystem.availableBytes.Store(8 << 20)
	applyBatch(t, storage.Store, &state.WriteBatch{AppliedSlot: storage.Store.GetAppliedSlot(), Entries: []state.Entry{{Key: "absent"}}})
	result := make(chan error, 1)
	go func() { result <- storage.Store.Flush() }()
	require.Eventually(t, func() bool { return view.IsReleaseRequired() || len(result) > 0 }, time.Minute, time.Millisecond)
	require.Empty(t, result)
	view.Close()
	require.NoError(t, <-result)
	require.Less(t, getTableBytes(storage.Store), tableBytes*2/3)
}

// The iterator stands for a compaction that began before the tables were replaced.
func TestFlushWaitsForTheSpaceOfReplacedTables(t *testing.T) {
	t.Parallel()
	fileSystem := &adjustableSpaceFS{FS: vfs.NewMem()}
	storage, view, expected := openShrinkableStorage(t, fileSystem)
	view.Close()
	e := storage.Store.engine.Load()
	iterator, err := e.newDataIterator(schema.DataKeys)
	require.NoError(t, err)
	closeIterator := sync.OnceValue(iterator.Close)
	defer func() { require.NoError(t, closeIterator()) }()
	deleteRows(t, storage.Store, expected, 2)
	require.Eventually(t, func() bool { return e.database.Metrics().Table.ZombieCount > 0 }, time.Minute, time.Millisecond)

	fileSystem.availableBytes.Store(15 << 20)
	applyBatch(t, storage.Store, &state.WriteBatch{AppliedSlot: storage.Store.GetAppliedSlot(), Entries: []state.Entry{{Key: "absent"}}})
	result := make(chan error, 1)
	go func() { result <- storage.Store.Flush() }()
	require.Never(t, func() bool { return len(result) > 0 }, 4*collectionCheckInterval, time.Millisecond)
	require.NoError(t, closeIterator())
	require.NoError(t, <-result)
}

func TestCompactionsRunWhileTheShrinkerWaitsForAView(t *testing.T) {
	t.Parallel()
	storage, view, expected := openShrinkableStorage(t, &adjustableSpaceFS{FS: vfs.NewMem()})
	defer view.Close()
	e := storage.Store.engine.Load()
	deleteRows(t, storage.Store, expected, 2)
	waitUntilShrinkerWaits(t, e)
	require.NoError(t, e.rewriteTables(t.Context(), schema.DataKeys, time.Now()))
}

// waitUntilShrinkerWaits returns once shrinkRange has been running at 100 consecutive polls.
func waitUntilShrinkerWaits(t *testing.T, e *engine) {
	pollCount := 0
	require.Eventually(t, func() bool {
		if pollCount++; e.shrinkMutex.TryLock() {
			e.shrinkMutex.Unlock()
			pollCount = 0
		}
		return pollCount >= 100
	}, time.Minute, time.Millisecond)
}
