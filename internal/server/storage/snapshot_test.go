package storage

import (
	"io"
	"net"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/state"
)

func openLoadedStorage(t *testing.T, options Options, batchCount, maxValueBytes int) (*Storage, []*state.WriteBatch) {
	storage, random := openTestStorage(t, options), newRandom(5)
	var batches []*state.WriteBatch
	for index := 1; index <= batchCount; index++ {
		batches = append(batches, generateBatch(random, index, maxValueBytes))
		applyBatch(t, storage.Store, batches[index-1])
		if index%4 == 0 {
			require.NoError(t, storage.Store.Flush())
		}
	}
	return storage, batches
}

func installSnapshot(t *testing.T, source, target *Store) {
	t.Helper()
	slot, err := transferSnapshot(t, source, target, nil)
	require.NoError(t, err)
	installed, err := target.InstallSnapshot()
	require.NoError(t, err)
	require.True(t, installed)
	require.Equal(t, slot, target.GetDurableSlot())
}

// faultyConnection counts the bytes read, and ends or damages the stream at an offset.
type faultyConnection struct {
	net.Conn
	readBytes, endOffset, damagedOffset int
}

func (c *faultyConnection) wrapConnection(connection net.Conn) net.Conn {
	c.Conn = connection
	return c
}

func (c *faultyConnection) Read(buffer []byte) (int, error) {
	if c.endOffset > 0 && c.readBytes >= c.endOffset {
		return 0, io.ErrUnexpectedEOF
	}
	count, err := c.Conn.Read(buffer)
	if index := c.damagedOffset - c.readBytes; c.damagedOffset > 0 && index >= 0 && index < count {
		buffer[index] ^= 1
	}
	c.readBytes += count
	return count, err
}

func TestSnapshotResumesWhileSourceAdvances(t *testing.T) {
	sourceOptions, targetOptions := newTestOptions(vfs.NewMem()), newTestOptions(vfs.NewMem())
	sourceOptions.RecordBytes = 1
	source, batches := openLoadedStorage(t, sourceOptions, 18, 20_000)
	var complete faultyConnection
	_, err := transferSnapshot(t, source.Store, openTestStorage(t, newTestOptions(vfs.NewMem())).Store, complete.wrapConnection)
	require.NoError(t, err)

	target := openTestStorage(t, targetOptions)
	_, err = transferSnapshot(t, source.Store, target.Store, (&faultyConnection{endOffset: complete.readBytes * 3 / 4}).wrapConnection)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	_, err = target.Store.InstallSnapshot()
	require.ErrorContains(t, err, "incomplete")
	require.NoError(t, target.Close())

	random, current := newRandom(6), newModel(batches...)
	for index := 19; index <= 30; index++ {
		batch := generateBatch(random, index, 100)
		applyBatch(t, source.Store, batch)
		current.applyBatch(batch)
		require.NoError(t, source.Store.Flush())
	}

	target = openTestStorage(t, targetOptions)
	view := cutStore(t, target.Store)
	var resumed faultyConnection
	slot, err := transferSnapshot(t, source.Store, target.Store, resumed.wrapConnection)
	require.NoError(t, err)
	require.Equal(t, state.Slot(180), slot)
	require.Less(t, resumed.readBytes, complete.readBytes*3/4)
	installed, err := target.Store.InstallSnapshot()
	require.NoError(t, err)
	require.True(t, installed)
	newModel(batches...).requireEqual(t, target.Store)
	_, err = view.ComputeChecksum(t.Context())
	require.ErrorIs(t, err, errStoreReplaced)

	compacted := current.requireRecords(t, source.Store, state.RecordRead{After: slot, Through: 300, MaxBytes: 1 << 30})
	require.False(t, compacted, "the source keeps the records that follow its snapshot")
}

func TestDamagedSnapshotChunkIsRejected(t *testing.T) {
	source, batches := openLoadedStorage(t, newTestOptions(vfs.NewMem()), 8, 20_000)
	target := openTestStorage(t, newTestOptions(vfs.NewMem()))
	_, err := transferSnapshot(t, source.Store, target.Store, (&faultyConnection{damagedOffset: 100_000}).wrapConnection)
	require.ErrorIs(t, err, errFrameChecksum)
	installSnapshot(t, source.Store, target.Store)
	newModel(batches...).requireEqual(t, target.Store)
}

func TestOlderSnapshotIsNotInstalled(t *testing.T) {
	source, _ := openLoadedStorage(t, newTestOptions(vfs.NewMem()), 2, 100)
	target, batches := openLoadedStorage(t, newTestOptions(vfs.NewMem()), 3, 100)
	_, err := transferSnapshot(t, source.Store, target.Store, nil)
	require.NoError(t, err)
	installed, err := target.Store.InstallSnapshot()
	require.NoError(t, err)
	require.False(t, installed)
	require.Equal(t, state.Slot(30), target.Store.GetDurableSlot())
	newModel(batches...).requireEqual(t, target.Store)
}

func TestOvertakenCopyIsRemovedAtStart(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	source, _ := openLoadedStorage(t, newTestOptions(vfs.NewMem()), 2, 100)
	target, _ := openLoadedStorage(t, options, 3, 100)
	_, err := transferSnapshot(t, source.Store, target.Store, nil)
	require.NoError(t, err)
	require.NoError(t, target.Close())
	require.Len(t, listPaths(t, options.FS, testDirectory, incomingDirectoryName), 1)
	openTestStorage(t, options)
	require.Empty(t, listPaths(t, options.FS, testDirectory, incomingDirectoryName))
}

func TestManifestRejectsPathsOutsideTheStore(t *testing.T) {
	for _, file := range []snapshotFile{{"state", "../IDENTITY", 1}, {"..", "IDENTITY", 1}, {"state", "..", 1}, {"state", "a", -1}} {
		require.Error(t, (&snapshotManifest{Files: []snapshotFile{file}}).validateFiles())
	}
}
