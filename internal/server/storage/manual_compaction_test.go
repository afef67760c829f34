package storage

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/state"
)

// compactionHookFS calls onCreate before a compaction creates a table.
type compactionHookFS struct {
	vfs.FS
	onCreate func()
}

func (f *compactionHookFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == disk.CompactionWriteCategory {
		f.onCreate()
	}
	return f.FS.Create(path, category)
}

// overwriteUntil flushes one overwrite after another, each a step of cluster time later, until isDone.
func overwriteUntil(t *testing.T, store *Store, step time.Duration, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !isDone(); {
		require.True(t, time.Now().Before(deadline), "timeout")
		overwriteAfter(t, store, step)
	}
}

// startErasurePass requires an earlier flush.
func startErasurePass(t *testing.T, store *Store) {
	require.Eventually(t, func() bool { return store.engine.Load().tablesErasedSlot.Load() > 0 }, time.Minute, time.Millisecond)
	overwriteAfter(t, store, DefaultErasureBound)
}

func overwriteAfter(t *testing.T, store *Store, elapsed time.Duration) {
	slot := state.GetEndedSlot(store.GetAppliedSlot().GetEndTime() + elapsed)
	applyBatch(t, store, &state.WriteBatch{AppliedSlot: slot, Entries: []state.Entry{{Key: "key", Value: []byte("value"), Version: uint64(slot)}}})
	require.NoError(t, store.Flush())
}

func TestErasureFinishesWhileAutomaticCompactionsAreAlwaysDue(t *testing.T) {
	t.Parallel()
	// Each automatic compaction is due before the previous one ends.
	options := newTestOptions(&compactionHookFS{vfs.NewMem(), func() { time.Sleep(100 * time.Millisecond) }})
	options.FlushInterval, options.ErasureBound = time.Millisecond, time.Second
	store := openTestStorage(t, options).Store
	overwriteAfter(t, store, time.Minute)
	e := store.engine.Load()
	overwriteUntil(t, store, 10*time.Millisecond, func() bool { return e.database.Metrics().Compact.Count > 3 })
	overwrittenSlot := uint64(store.GetAppliedSlot())
	overwriteUntil(t, store, 10*time.Millisecond, func() bool { return e.tablesErasedSlot.Load() >= overwrittenSlot })
}

func TestCompactionRateRisesWhileErasureWaits(t *testing.T) {
	t.Parallel()
	var hasStarted atomic.Bool
	store := openTestStorage(t, newTestOptions(&compactionHookFS{vfs.NewMem(), func() {
		hasStarted.Store(true)
		<-t.Context().Done()
	}})).Store
	e := store.engine.Load()
	overwriteAfter(t, store, DefaultErasureBound)
	overwriteUntil(t, store, time.Second, hasStarted.Load)
	startErasurePass(t, store)
	require.Eventually(t, func() bool { return e.database.GetCompactionRate() >= startupBytesPerSecond }, time.Minute, time.Millisecond)
}

func TestCompactionWithoutSpaceDelaysNeitherCloseNorCollection(t *testing.T) {
	for _, name := range []string{"erasure", "conversion"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var hasFilled atomic.Bool
			disk := &adjustableSpaceFS{FS: vfs.NewMem()}
			if disk.availableBytes.Store(1 << 30); name == "conversion" {
				writeInlineStore(t, disk, 40)
			}
			options := newTestOptions(&compactionHookFS{disk, func() {
				if !hasFilled.Load() {
					disk.availableBytes.Store(1 << 20)
					hasFilled.Store(true)
				}
			}})
			storage := openTestStorage(t, options)
			defer disk.availableBytes.Store(1 << 30)
			if name == "erasure" {
				overwriteAfter(t, storage.Store, DefaultErasureBound)
				startErasurePass(t, storage.Store)
			}
			require.Eventually(t, hasFilled.Load, time.Minute, time.Millisecond)
			result := make(chan error, 1)
			go func() {
				if _, err := storage.Store.engine.Load().collectGarbage(t.Context(), nil); err != nil {
					result <- err
				} else {
					result <- storage.Close()
				}
			}()
			require.Eventually(t, func() bool { return len(result) > 0 }, time.Minute, time.Millisecond)
			require.NoError(t, <-result)

			disk.availableBytes.Store(1 << 30)
			store := openTestStorage(t, options).Store
			overwrittenSlot := uint64(store.GetAppliedSlot())
			overwriteUntil(t, store, DefaultErasureBound, func() bool { return store.engine.Load().tablesErasedSlot.Load() >= overwrittenSlot })
		})
	}
}
