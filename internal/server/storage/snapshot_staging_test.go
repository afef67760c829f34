package storage

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/state"
)

func TestCopyOfOnePartitionResumesAfterCrashWithoutUnreferencedRows(t *testing.T) {
	const rowCount, valueBytes = 1200, 10_000
	batch, random := &state.WriteBatch{AppliedSlot: 10}, newRandom(1)
	for index := range rowCount {
		batch.Entries = append(batch.Entries, state.Entry{Key: fmt.Sprint("{ledger}/", index), Value: generateBytes(random, valueBytes), Version: 1})
	}
	source := &testSource{store: openTestStorage(t, newTestOptions(vfs.NewMem())).Store, endOffset: rowCount * valueBytes * 3 / 4}
	applyBatch(t, source.store, batch)
	options := newTestOptions(vfs.NewMem())
	target := openTestStorage(t, options)
	_, err := receiveSnapshot(t, target.Store, source)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)

	// A crash leaves rows that are synced and not ingested.
	rowDirectory := target.Store.getIncomingPath(rowDirectoryName)
	rows, err := openRowFiles(target.disk, rowDirectory, target.Store.options)
	require.NoError(t, err)
	writer := newRowWriter(rows)
	_, err = writer.appendRow(keyCodec{1}.appendKey(nil, state.DataSpace, "key"), generateBytes(random, 3<<20))
	require.NoError(t, err)
	require.NoError(t, writer.syncRows())
	require.NoError(t, writer.closeFiles())
	require.NoError(t, target.Close())

	target, source = openTestStorage(t, options), &testSource{store: source.store}
	_, err = receiveSnapshot(t, target.Store, source)
	require.NoError(t, err)
	require.InEpsilon(t, rowCount*valueBytes, target.disk.measureTree(rowDirectory), 0.05)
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
	paths := listPaths(t, options.FS, target.Store.getIncomingPath(rowDirectoryName), rowFileSuffix)
	require.NoError(t, options.FS.Remove(paths[len(paths)-1]))

	target = openTestStorage(t, options)
	_, err = receiveSnapshot(t, target.Store, &testSource{store: source.store})
	require.NoError(t, err)
	requireInstallation(t, target.Store, newModel(batch))
}
