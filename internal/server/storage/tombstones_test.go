package storage

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/state"
)

func getQueueKey(index int) string { return fmt.Sprintf("{queue}/%07d", index) }

// writeQueue writes the keys in [start, end), or deletes them if version is 0.
func writeQueue(t testing.TB, store *Store, start, end int, version uint64) {
	batch := &state.WriteBatch{}
	for index := start; index < end; index++ {
		batch.Entries = append(batch.Entries, state.Entry{Key: getQueueKey(index), Value: []byte("a queued message"), Version: version})
	}
	applyBatch(t, store, batch)
}

func readQueueKeys(t testing.TB, store *Store, maxRows int) (keys []string) {
	read := state.ReadBatch{Ranges: []state.RangeRead{{Prefix: "{queue}/", MaxRows: maxRows, MaxBytes: 1 << 30}}}
	require.NoError(t, store.Read(&read))
	for _, r := range read.Ranges[0].Rows {
		keys = append(keys, r.Key)
	}
	return keys
}

// compactionBlockingFS lets no compaction write before released is closed.
type compactionBlockingFS struct {
	vfs.FS
	released <-chan struct{}
}

func (f compactionBlockingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == disk.CompactionWriteCategory {
		<-f.released
	}
	return f.FS.Create(path, category)
}

func TestRangeReadsStopPassingTombstones(t *testing.T) {
	const survivor, head, end = 3000, 9000, 10_000
	// A compaction would also let reads skip the tombstones.
	blocked, releaseCompactions := context.WithCancel(t.Context())
	defer releaseCompactions()
	options := newTestOptions(compactionBlockingFS{vfs.NewMem(), blocked.Done()})
	storage := openTestStorage(t, options)
	store := storage.Store
	writeQueue(t, store, 0, end, 1)
	view := cutStore(t, store)
	writeQueue(t, store, 0, survivor, 0)
	writeQueue(t, store, survivor+1, head, 0)
	require.NoError(t, store.Flush())
	writeQueue(t, store, 5, 6, 2) // Unflushed, in a gap.
	expected := []string{getQueueKey(5), getQueueKey(survivor), getQueueKey(head)}

	countSteps := func() int {
		iterator, err := store.engine.Load().database.NewIter(&pebble.IterOptions{LowerBound: []byte{schema.DataPrefix}})
		require.NoError(t, err)
		defer func() { require.NoError(t, iterator.Close()) }()
		require.True(t, iterator.First() && iterator.Next())
		return getStepCount(iterator)
	}
	require.GreaterOrEqual(t, countSteps(), head)
	require.Equal(t, expected, readQueueKeys(t, store, 3))
	require.Eventually(t, func() bool { return countSteps() < 10 }, time.Minute, time.Millisecond)
	require.Equal(t, expected, readQueueKeys(t, store, 3))
	require.Len(t, readViewRows(t, view), end)

	releaseCompactions()
	require.NoError(t, storage.Close())
	require.Len(t, readQueueKeys(t, openTestStorage(t, options).Store, end), 2+end-head)
}

func TestReverseRangeReadsStopPassingTombstones(t *testing.T) {
	const tail, end = 1000, 10_000
	blocked, releaseCompactions := context.WithCancel(t.Context())
	defer releaseCompactions()
	store := openTestStorage(t, newTestOptions(compactionBlockingFS{vfs.NewMem(), blocked.Done()})).Store
	writeQueue(t, store, 0, end, 1)
	require.NoError(t, store.Flush())
	writeQueue(t, store, tail, end, 0)
	require.NoError(t, store.Flush())
	countSteps := func() int {
		iterator, err := store.engine.Load().database.NewIter(&pebble.IterOptions{LowerBound: []byte{schema.DataPrefix}, UpperBound: []byte{schema.DataPrefix + 1}})
		require.NoError(t, err)
		defer func() { require.NoError(t, iterator.Close()) }()
		require.True(t, iterator.Last())
		return iterator.Stats().ReverseStepCount[pebble.InternalIterCall]
	}
	require.GreaterOrEqual(t, countSteps(), end-tail)
	read := state.ReadBatch{Ranges: []state.RangeRead{{Prefix: "{queue}/", Reverse: true, MaxRows: 1, MaxBytes: 1 << 30}}}
	require.NoError(t, store.Read(&read))
	require.Equal(t, getQueueKey(tail-1), read.Ranges[0].Rows[0].Key)
	require.Eventually(t, func() bool { return countSteps() < 10 }, time.Minute, time.Millisecond)
	require.Len(t, readQueueKeys(t, store, end), tail)
}

func TestSlowRangeReadCausesFlush(t *testing.T) {
	store := openTestStorage(t, newTestOptions(vfs.NewMem())).Store
	writeQueue(t, store, 0, 2*maxUnflushedRangeRows, 1)
	applyBatch(t, store, &state.WriteBatch{AppliedSlot: 1})
	require.Equal(t, []string{getQueueKey(0)}, readQueueKeys(t, store, 1))
	require.Eventually(t, func() bool { return store.GetDurableSlot() == 1 }, time.Minute, time.Millisecond)
}

// Keys are written into the gaps while those are being deleted.
func TestGapDeletionLosesNoKey(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	options.FlushInterval = time.Millisecond
	store := openTestStorage(t, options).Store
	var expected []string
	for round := range 100 {
		start := 1000 * round
		writeQueue(t, store, start, start+1000, 1)
		require.NoError(t, store.Flush())
		writeQueue(t, store, start, start+1000, 0)
		require.NoError(t, store.Flush())
		require.Equal(t, expected, readQueueKeys(t, store, 1000))
		writeQueue(t, store, start+500, start+501, 2)
		expected = append(expected, getQueueKey(start+500))
	}
	require.NoError(t, store.Flush())
	require.Equal(t, expected, readQueueKeys(t, store, 1000))
}

// BenchmarkQueue reports the time of a scan for the head of a partition of a million
// entries, from which a thousand are deleted every 20 ms. Run it with -benchtime 1x.
func BenchmarkQueue(b *testing.B) {
	const entryCount, deletedCount = 1_000_000, 1000
	storage, err := Open(b.TempDir(), Options{})
	require.NoError(b, err)
	defer func() { require.NoError(b, storage.Close()) }()
	for start := 0; start < entryCount; start += deletedCount {
		writeQueue(b, storage.Store, start, start+deletedCount, 1)
	}
	require.NoError(b, storage.Store.Flush())
	var durations []time.Duration
	for head := 0; head < entryCount; head += deletedCount {
		start := time.Now()
		require.Equal(b, []string{getQueueKey(head)}, readQueueKeys(b, storage.Store, 1))
		durations = append(durations, time.Since(start))
		writeQueue(b, storage.Store, head, head+deletedCount, 0)
		time.Sleep(20 * time.Millisecond)
	}
	b.ReportMetric(getQuantileMilliseconds(durations, 0.5), "p50-ms")
	b.ReportMetric(getQuantileMilliseconds(durations, 0.99), "p99-ms")
}
