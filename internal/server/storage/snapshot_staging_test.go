package storage

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/space"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
)

func TestCopyOfOnePartitionResumesAfterCrashWithoutUnreferencedRows(t *testing.T) {
	const rowCount, valueBytes = 1200, 10_000
	batch, random := &state.WriteBatch{AppliedSlot: 10}, storagetest.NewRandom(1)
	for index := range rowCount {
		batch.Entries = append(batch.Entries, state.Entry{Key: fmt.Sprint("{ledger}/", index), Value: storagetest.GenerateBytes(random, valueBytes), Version: 1})
	}
	source := &testSource{store: openTestStorage(t, newTestOptions(vfs.NewMem())).Store, endOffset: rowCount * valueBytes * 3 / 4}
	applyBatch(t, source.store, batch)
	options := newTestOptions(vfs.NewMem())
	target := openTestStorage(t, options)
	_, err := receiveSnapshot(t, target.Store, source)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)

	// A crash leaves rows that are synced and not ingested.
	rowDirectory := "/data/incoming/rows"
	files, err := rows.Open(target.disk, rowDirectory, target.Store.options.getRowOptions(space.Sample{}))
	require.NoError(t, err)
	writer := rows.NewWriter(files)
	_, err = writer.AppendRow(schema.KeyCodec{ShardCount: 1}.AppendKey(nil, state.DataSpace, "key"), storagetest.GenerateBytes(random, 3<<20))
	require.NoError(t, err)
	require.NoError(t, writer.SyncRows())
	require.NoError(t, writer.CloseFiles())
	require.NoError(t, target.Close())

	target, source = openTestStorage(t, options), &testSource{store: source.store}
	_, err = receiveSnapshot(t, target.Store, source)
	require.NoError(t, err)
	require.InEpsilon(t, rowCount*valueBytes, target.disk.MeasureTree(rowDirectory), 0.05)
	require.Less(t, source.readBytes.Load(), int64(rowCount*valueBytes/2))
	requireInstallation(t, target.Store, newModel(batch))
}

func TestSnapshotStreamsFitTheMemoryBudget(t *testing.T) {
	sources, expected := openReplicas(t, 1)
	options := newTestOptions(vfs.NewMem())
	options.MemoryBytes, options.SnapshotBytesPerSecond = 64<<20, 1<<30
	target := openTestStorage(t, options).Store
	var openCount atomic.Int64
	var openCounts sync.Map
	useStream := func(ctx context.Context, use func(io.ReadWriter) error) error {
		openCounts.Store(openCount.Add(1), true)
		defer openCount.Add(-1)
		return sources[0].useStream(ctx, use)
	}
	_, err := target.ReceiveSnapshot(t.Context(), []SnapshotSource{{UseStream: useStream}}, nil)
	require.NoError(t, err)
	for count := range openCounts.Range {
		require.LessOrEqual(t, count, int64(3))
	}
	requireInstallation(t, target, expected)
}

func TestCopyThatHasLostARowFileStartsAgain(t *testing.T) {
	batch := newRowBatch(10, 12)
	source := &testSource{store: openTestStorage(t, newTestOptions(vfs.NewMem())).Store, endOffset: 9 << 20}
	applyBatch(t, source.store, batch)
	options := newTestOptions(vfs.NewMem())
	target := openTestStorage(t, options)
	_, err := receiveSnapshot(t, target.Store, source)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.NoError(t, target.Close())
	paths := storagetest.ListPaths(t, options.FS, "/data/incoming/rows", rows.FileSuffix)
	require.NoError(t, options.FS.Remove(paths[len(paths)-1]))

	target = openTestStorage(t, options)
	_, err = receiveSnapshot(t, target.Store, &testSource{store: source.store})
	require.NoError(t, err)
	requireInstallation(t, target.Store, newModel(batch))
}

func TestReceivingASnapshotStaysWithinItsOpenFiles(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("reads /proc")
	}
	sources, expected := openReplicas(t, 1)
	options, directory := newTestOptions(nil), t.TempDir()
	options.OpenTableCount = MinOpenTableCount
	target, err := Open(directory, options)
	require.NoError(t, err)
	defer func() { require.NoError(t, target.Close()) }()
	maxFileCount := 0
	sources[0].beforeRead = func(int64) {
		descriptors, _ := filepath.Glob("/proc/self/fd/*")
		fileCount := 0
		for _, descriptor := range descriptors {
			if path, _ := os.Readlink(descriptor); strings.HasPrefix(path, filepath.Join(directory, disk.IncomingDirectoryName)) {
				fileCount++
			}
		}
		maxFileCount = max(maxFileCount, fileCount)
	}
	sources[0].endOffset = 8 << 20 // The second call reads every table that the first has copied.
	_, err = receiveSnapshot(t, target.Store, sources...)
	require.Error(t, err)
	sources[0].endOffset = 0
	_, err = receiveSnapshot(t, target.Store, sources...)
	require.NoError(t, err)
	require.Positive(t, maxFileCount)
	require.LessOrEqual(t, maxFileCount, GetSnapshotFileCount(options.OpenTableCount, len(sources))+len(sources))
	requireInstallation(t, target.Store, expected)
}
