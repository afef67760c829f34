package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/state"
)

func TestFlushIsSpreadEvenlyUnlessSomethingWaits(t *testing.T) {
	const largeBytes, rowBytes, jobNumber = 64 << 20, 1 << 10, 100
	for name, test := range map[string]struct {
		totalBytes int
		// change runs every 100 ms.
		change           func(*engine)
		expectedDuration time.Duration
	}{
		"large":   {largeBytes, func(*engine) {}, DefaultFlushInterval / 2},
		"small":   {minFlushBytesPerSecond / 2, func(*engine) {}, time.Second / 2},
		"awaited": {largeBytes, func(e *engine) { e.endPacing(jobNumber + 1) }, 100 * time.Millisecond},
		"filling": {largeBytes, func(e *engine) { e.memory.AddUnflushedBytes(e.memory.GetFlushBytes() * 3 / 20) }, time.Second},
	} {
		options := newTestOptions(vfs.NewMem())
		options.FlushInterval = DefaultFlushInterval
		e := openTestStorage(t, options).Store.engine.Load()
		synctest.Test(t, func(t *testing.T) {
			start, pacer := time.Now(), e.newFlushPacer(&flushJob{number: jobNumber}, test.totalBytes)
			var halfDuration time.Duration
			go func() {
				for ticks := time.Tick(100 * time.Millisecond); ; {
					select {
					case <-ticks:
						test.change(e)
					case <-t.Context().Done():
						return
					}
				}
			}()
			for writtenBytes := rowBytes; writtenBytes <= test.totalBytes; writtenBytes += rowBytes {
				if pacer.addRow(rowBytes); writtenBytes == test.totalBytes/2 {
					halfDuration = time.Since(start)
				}
			}
			require.InEpsilon(t, test.expectedDuration, time.Since(start), 0.15, name)
			if name != "awaited" {
				require.InEpsilon(t, test.expectedDuration/2, halfDuration, 0.25, name)
			}
		})
	}
}

// Each scrub round cuts on all replicas of a group at once.
func TestCutEndsThePacingOfEarlierFlushesOnlyOnceItIsAwaited(t *testing.T) {
	store := openTestStorage(t, newTestOptions(vfs.NewMem())).Store
	first, second := cutStore(t, store), cutStore(t, store)
	defer first.Close()
	defer second.Close()
	require.False(t, first.engine.isJobAwaited(first.job))
	applyBatch(t, store, &state.WriteBatch{AppliedSlot: 1, Sync: true})
	require.True(t, first.engine.isJobAwaited(first.job))
	require.True(t, second.engine.isJobAwaited(second.job))
}
