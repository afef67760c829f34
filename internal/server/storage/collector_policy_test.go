package storage

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/state"
)

func waitForRowBytesBelow(t *testing.T, store *Store, maxBytes int) {
	t.Helper()
	require.Eventually(t, func() bool { return store.engine.Load().rows.totalBytes.Load() < int64(maxBytes) }, time.Minute, time.Millisecond)
}

func TestRowsThatCrossNoPageBoundaryAreCollected(t *testing.T) {
	const liveBytes = 2 << 20
	for _, rowBytes := range []int{rowPayloadBytes / 18, rowPayloadBytes / 3, rowPayloadBytes} {
		t.Run(fmt.Sprint(rowBytes), func(t *testing.T) {
			t.Parallel()
			options, random := newCollectingOptions(vfs.NewMem()), newRandom(1)
			options.FlushInterval = time.Millisecond
			store, keyCount := openTestStorage(t, options).Store, liveBytes/rowBytes
			waitForFilters(t, store)
			writeRows := func(rowCount int, version uint64) {
				const headerBytes, versionBytes = 3, 1
				batch := &state.WriteBatch{}
				for _, index := range random.Perm(keyCount)[:rowCount] {
					entry := state.Entry{Key: getQueueKey(index), Version: version}
					if version > 0 {
						entry.Value = generateBytes(random, rowBytes-headerBytes-versionBytes-len(entry.Key))
					}
					batch.Entries = append(batch.Entries, entry)
				}
				applyBatch(t, store, batch)
				require.NoError(t, store.Flush())
			}
			writeRows(keyCount, 1)
			for range 8 {
				writeRows(keyCount/2, 1)
			}
			waitForRowBytesBelow(t, store, liveBytes*3/2)
			writeRows(keyCount, 0)
			waitForRowBytesBelow(t, store, liveBytes/2)
		})
	}
}

func TestSmallStoreKeepsLittleGarbage(t *testing.T) {
	t.Parallel()
	options := newTestOptions(vfs.NewMem())
	options.FlushInterval = time.Millisecond
	store := openTestStorage(t, options).Store
	for range 30 {
		overwriteRows(t, store, newRandom(1).Perm(1000))
	}
	waitForRowBytesBelow(t, store, 16<<20)
}

func TestCopiesOfRowsAreNoLargerThanTheOriginals(t *testing.T) {
	t.Parallel()
	storage, random := openTestStorage(t, newTestOptions(vfs.NewMem())), newRandom(1)
	// Two flushes write the compressible and the incompressible rows, which alternate in key order.
	for parity, value := range [][]byte{bytes.Repeat([]byte("text"), 1000), generateBytes(random, 300)} {
		batch := &state.WriteBatch{AppliedSlot: state.Slot(parity + 1)}
		for index := range 200 {
			batch.Entries = append(batch.Entries, state.Entry{Key: getQueueKey(2*index + parity), Value: value, Version: 1})
		}
		applyBatch(t, storage.Store, batch)
		require.NoError(t, storage.Store.Flush())
	}
	maxBytes := storage.GetMetrics().RowBytes
	rebuilt := openTestStorage(t, newTestOptions(vfs.NewMem()))
	installSnapshot(t, storage.Store, rebuilt.Store)
	require.LessOrEqual(t, rebuilt.GetMetrics().RowBytes, maxBytes)
	collectAllFiles(t, storage.Store)
	require.Positive(t, storage.GetMetrics().CollectedBytes)
	require.LessOrEqual(t, storage.GetMetrics().CollectedBytes, maxBytes)
}

func TestDiskThatIsLowOnSpaceHasRoomToCopyItsLargestRowFile(t *testing.T) {
	for totalBytes := int64(1 << 30); totalBytes <= 64<<40; totalBytes *= 2 {
		space := diskSpace{totalBytes: totalBytes}
		space.availableBytes = space.getLowSpaceBytes() * 3 / 4 // Writes in flight and deletions have taken the rest.
		files := &rowFiles{minFileBytes: new(Options).getMinGarbageBytes(space) / 32}
		files.totalBytes.Store(totalBytes - space.availableBytes)
		fileBytes := int64(files.getMaxPageCount()) * rowPageBytes
		for _, rowBytes := range []int64{32, 4000} {
			victim := &fileUsage{totalBytes: fileBytes, garbageBytes: fileBytes / 20, tally: rowTally{rowCount: fileBytes / rowBytes, rowBytes: fileBytes}}
			c := &collection{victims: []*fileUsage{victim}}
			assert.Positive(t, c.limitVictims(space), "disk of %d GiB, rows of %d bytes", totalBytes>>30, rowBytes)
		}
	}
}
