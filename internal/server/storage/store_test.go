package storage

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/background"
	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/frame"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
)

// TestStoreMatchesModel uses values large enough to rotate and evict the row
// tables, and a record budget small enough to delete and reuse segments.
func TestStoreMatchesModel(t *testing.T) {
	for seed, maxValueBytes := range []int{20, 300, 20_000} {
		t.Run(fmt.Sprint(maxValueBytes), func(t *testing.T) {
			t.Parallel()
			random, expected := storagetest.NewRandom(uint64(seed)), newModel()
			options := newTestOptions(vfs.NewMem())
			options.RecordBytes, options.FlushInterval = 1<<20, 20*time.Millisecond
			storage := openTestStorage(t, options)
			compactedCount := 0
			for index := 1; index <= 400; index++ {
				batch := generateBatch(random, index, maxValueBytes)
				if index%97 == 0 {
					batch.Entries = append(batch.Entries, state.Entry{Key: "oversized", Value: storagetest.GenerateBytes(random, 2<<20), Version: uint64(index)})
				}
				applyBatch(t, storage.Store, batch)
				expected.applyBatch(batch)

				key := generateKey(random)
				for !strings.Contains(key, "}") {
					key = generateKey(random)
				}
				scan := state.RangeRead{
					Prefix:  key[:min(strings.Index(key, "}")+1+random.IntN(5), len(key))],
					MaxRows: 1 + random.IntN(30), MaxBytes: 1 + random.IntN(20*maxValueBytes),
				}
				scan.After = []string{"", key, generateKey(random)}[random.IntN(3)]
				read := state.ReadBatch{Ranges: []state.RangeRead{scan}}
				for variant := range 8 {
					other := scan
					other.Reverse, other.KeysOnly = variant&1 != 0, variant&2 != 0
					if variant&4 != 0 {
						other.After, other.Before = "", []string{key, scan.After}[index%2]
					}
					read.Ranges = append(read.Ranges, other)
				}
				requested := slices.Clone(read.Ranges)
				for range 30 {
					read.Entries = append(read.Entries, state.Entry{Key: generateKey(random)})
				}
				require.NoError(t, storage.Store.Read(&read))
				for i := range requested {
					require.Equal(t, expected.readRange(requested[i]), read.Ranges[i])
				}
				for _, entry := range read.Entries {
					require.Equal(t, expected.rows[entry.Key].Version, entry.Version)
					require.Equal(t, expected.rows[entry.Key].Value, entry.Value)
				}
				after := batch.AppliedSlot - state.Slot(random.IntN(min(10*index, 400)+1))
				through := min(after+state.Slot(random.IntN(50)), batch.AppliedSlot)
				if expected.requireRecords(t, storage.Store, state.RecordRead{After: after, Through: through, MaxBytes: random.IntN(200_000)}) {
					compactedCount++
				}
				if index%130 == 0 {
					require.NoError(t, storage.Close())
					storage = openTestStorage(t, options)
					expected.requireEqual(t, storage.Store)
				}
			}
			require.Positive(t, compactedCount)
			require.NoError(t, storage.Store.Flush())
			require.LessOrEqual(t, storage.GetMetrics().RecordBytes, options.RecordBytes)
		})
	}
}

// TestConcurrentReadsAreNeverStale races cache admission, eviction and flushes with writes.
func TestConcurrentReadsAreNeverStale(t *testing.T) {
	const keyCount, batchCount = 4000, 1500
	options := newTestOptions(vfs.NewMem())
	options.FlushInterval = 5 * time.Millisecond
	storage := openTestStorage(t, options)
	var versions [keyCount]atomic.Uint64
	var readers sync.WaitGroup
	for seed := range uint64(3) {
		readers.Go(func() {
			for random := storagetest.NewRandom(seed); storage.Store.GetAppliedSlot() < batchCount; {
				index := random.IntN(keyCount)
				minimum := versions[index].Load()
				read := state.ReadBatch{Entries: []state.Entry{{Key: fmt.Sprint(index)}}}
				err := storage.Store.Prefetch([]string{fmt.Sprint((index + 1) % keyCount)})
				if err == nil && !storage.Store.ReadCached(&read) {
					err = storage.Store.Read(&read)
				}
				if err != nil || read.Entries[0].Version < minimum {
					t.Errorf("key %d has version %d, expected at least %d; error %v", index, read.Entries[0].Version, minimum, err)
					return
				}
			}
		})
	}
	random := storagetest.NewRandom(9)
	value := storagetest.GenerateBytes(random, 4000)
	for slot := uint64(1); slot <= batchCount; slot++ {
		batch := &state.WriteBatch{AppliedSlot: state.Slot(slot)}
		first := random.IntN(keyCount - 10)
		for index := first; index < first+10; index++ {
			batch.Entries = append(batch.Entries, state.Entry{Key: fmt.Sprint(index), Value: value, Version: slot})
		}
		applyBatch(t, storage.Store, batch)
		for index := first; index < first+10; index++ {
			versions[index].Store(slot)
		}
	}
	readers.Wait()
	require.Positive(t, storage.GetMetrics().StateReadCount)
}

func waitForFilters(t testing.TB, store *Store) {
	require.Eventually(t, store.engine.Load().hasCountedGarbage.Load, 5*time.Minute, time.Millisecond)
}

func TestExpiredResultsAreDeleted(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	storage := openTestStorage(t, options)
	expired := state.Entry{Space: state.ResultSpace, Key: getResultKey(100, 0), Value: []byte("a"), Version: 1}
	retained := state.Entry{Space: state.ResultSpace, Key: getResultKey(200, 0), Value: []byte("b"), Version: 1}
	applyBatch(t, storage.Store, &state.WriteBatch{AppliedSlot: 1, Entries: []state.Entry{expired, retained}})
	require.NoError(t, storage.Store.Flush())
	applyBatch(t, storage.Store, &state.WriteBatch{AppliedSlot: 2, ResultsExpireBefore: retained.Key})
	require.NoError(t, storage.Close())
	read := state.ReadBatch{Entries: []state.Entry{expired, retained}}
	require.NoError(t, openTestStorage(t, options).Store.Read(&read))
	require.Equal(t, []state.Entry{{Space: state.ResultSpace, Key: expired.Key}, retained}, read.Entries)
}

func TestDurableSlotIsReported(t *testing.T) {
	for _, useSync := range []bool{false, true} {
		durable := make(chan state.Slot, 1)
		options := newTestOptions(vfs.NewMem())
		options.OnDurable = func(slot state.Slot) { durable <- slot }
		if !useSync {
			options.FlushInterval = time.Millisecond
		}
		store := openTestStorage(t, options).Store
		applyBatch(t, store, &state.WriteBatch{AppliedSlot: 7, Sync: useSync})
		require.Equal(t, state.Slot(7), <-durable)
		require.Equal(t, state.Slot(7), store.GetDurableSlot())
	}
}

func TestObsoleteRequestsDoNotPostponeThePeriodicFlush(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	options.FlushInterval = 4 * minFlushGap
	store := openTestStorage(t, options).Store
	applyBatch(t, store, &state.WriteBatch{AppliedSlot: 7})
	require.Eventually(t, func() bool {
		background.SendSignal(store.engine.Load().flushRequested)
		return store.GetDurableSlot() == 7
	}, time.Minute, time.Millisecond)
}

func TestViewIgnoresLaterBatches(t *testing.T) {
	random, expected := storagetest.NewRandom(1), newModel()
	storage := openTestStorage(t, newTestOptions(vfs.NewMem()))
	var view *View
	for index := 1; index <= 40; index++ {
		batch := generateBatch(random, index, 30_000)
		applyBatch(t, storage.Store, batch)
		if view == nil {
			expected.applyBatch(batch)
		}
		if index == 20 {
			view = cutStore(t, storage.Store)
		}
	}
	require.NoError(t, storage.Store.Flush())
	require.Equal(t, state.Slot(200), view.GetSlot())
	require.Equal(t, expected.getSortedRows(), readViewRows(t, view))

	require.NoError(t, storage.Close())
	_, err := view.ComputeChecksum(t.Context())
	require.ErrorIs(t, err, disk.ErrClosed)
	view.Close()
}

func TestChecksumDependsOnlyOnEntries(t *testing.T) {
	computeChecksum := func(flushPeriod int, alter func(*state.WriteBatch)) uint64 {
		random := storagetest.NewRandom(1)
		store := openTestStorage(t, newTestOptions(vfs.NewMem())).Store
		for index := 1; index <= 12; index++ {
			batch := generateBatch(random, index, 100)
			if index == 12 {
				batch.Entries = append([]state.Entry{{Key: "key", Value: []byte("value"), Version: 1}}, batch.Entries...)
				alter(batch)
			}
			applyBatch(t, store, batch)
			if index%flushPeriod == 0 {
				require.NoError(t, store.Flush())
			}
		}
		view := cutStore(t, store)
		defer view.Close()
		checksum, err := view.ComputeChecksum(t.Context())
		require.NoError(t, err)
		return checksum
	}
	expected := computeChecksum(100, func(*state.WriteBatch) {})
	require.Equal(t, expected, computeChecksum(1, func(*state.WriteBatch) {}))
	require.NotEqual(t, expected, computeChecksum(100, func(b *state.WriteBatch) { b.Entries[0].Value[0]++ }))
	require.NotEqual(t, expected, computeChecksum(100, func(b *state.WriteBatch) { b.Entries[0].Version++ }))
	require.NotEqual(t, expected, computeChecksum(100, func(b *state.WriteBatch) { b.Entries[len(b.Entries)-1].Value[0]++ }))
}

func TestDirectoryIsLocked(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	storage := openTestStorage(t, options)
	_, err := Open(testDirectory, options)
	require.ErrorIs(t, err, ErrDirectoryInUse)
	require.NoError(t, storage.Close())
	openTestStorage(t, options)
}

func TestIdentityIsDurableAndChecksummed(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	storage := openTestStorage(t, newTestOptions(fileSystem))
	identity, err := storage.ReadIdentity()
	require.NoError(t, err)
	require.Nil(t, identity)
	require.NoError(t, storage.WriteIdentity([]byte("cluster")))

	fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
	storage = openTestStorage(t, newTestOptions(fileSystem))
	identity, err = storage.ReadIdentity()
	require.NoError(t, err)
	require.Equal(t, "cluster", string(identity))

	storagetest.FlipBit(t, fileSystem, "/data/IDENTITY", frame.HeaderBytes)
	_, err = storage.ReadIdentity()
	require.ErrorContains(t, err, "/data/IDENTITY is corrupt")
	storagetest.FlipBit(t, fileSystem, "/data/IDENTITY", int64(len(frame.Magic)))
	_, err = storage.ReadIdentity()
	require.ErrorContains(t, err, "format version 17, expected 1")
}

func TestReadOmitsOnlyOptionalValuesBeyondItsBudget(t *testing.T) {
	options, value := newTestOptions(vfs.NewMem()), storagetest.GenerateBytes(storagetest.NewRandom(1), state.MaxOptionalBytes*2/3)
	storage := openTestStorage(t, options)
	applyBatch(t, storage.Store, &state.WriteBatch{AppliedSlot: 1, Entries: []state.Entry{
		{Key: "a", Value: value, Version: 1}, {Key: "b", Value: value, Version: 2}, {Key: "c", Value: value, Version: 3},
	}})
	for _, source := range []string{"row cache", "Pebble"} {
		read := state.ReadBatch{Entries: []state.Entry{{Key: "a", MayOmit: true}, {Key: "b", MayOmit: true}, {Key: "c"}}}
		require.NoError(t, storage.Store.Read(&read))
		expected := []state.Entry{
			{Key: "a", MayOmit: true, Value: value, Version: 1}, {Key: "b", MayOmit: true, Value: value, Version: 2}, {Key: "c", Value: value, Version: 3},
		}
		omitted := &expected[1]
		if source == "Pebble" && read.Entries[0].OmittedBytes > 0 { // The order of the loads depends on whether the point index is built.
			omitted = &expected[0]
		}
		omitted.Value, omitted.OmittedBytes = nil, int32(len(value))
		require.Equal(t, expected, read.Entries, source)
		require.NoError(t, storage.Close())
		storage = openTestStorage(t, options)
	}
}

// Each flush overlaps only the one before it, so level 0 gains sublevels but no depth.
func TestLoadInKeyOrderNeverBlocksFlushes(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	options.FlushInterval = 2 * time.Millisecond
	storage := openTestStorage(t, options)
	e := storage.Store.engine.Load()
	finished := make(chan error, 1)
	go func() {
		var err error
		for index := 0; index < 120 && err == nil; index++ {
			entries := []state.Entry{{Key: fmt.Sprintf("{a}%04d", 2*index), Version: 1}, {Key: fmt.Sprintf("{a}%04d", 2*index+3), Version: 1}}
			if _, err = storage.Store.Apply(&state.WriteBatch{Entries: entries}); err == nil {
				err = e.flushBatches()
			}
		}
		finished <- err
	}()
	select {
	case err := <-finished:
		require.NoError(t, err)
	case <-time.After(time.Minute):
		t.Fatalf("flushes are blocked at %d sublevels", e.database.Metrics().Levels[0].Sublevels)
	}
}
