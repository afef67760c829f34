package storage

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/server/storage/votelog"
	"github.com/forestamp/forestamp/internal/state"
)

// erasureTest is a store whose cluster time advances in steps, each after the eraser has done what is due.
type erasureTest struct {
	*testing.T
	options Options
	storage *Storage
}

func newErasureTest(t *testing.T) *erasureTest {
	test := &erasureTest{T: t, options: newTestOptions(vfs.NewMem())}
	test.options.RecordBytes, test.options.FlushInterval = 1<<20, time.Millisecond
	test.storage = openTestStorage(t, test.options)
	test.applyAfter(1000*DefaultErasureBound, state.WriteBatch{})
	return test
}

func (t *erasureTest) getTime() time.Duration { return t.storage.Store.GetAppliedSlot().GetEndTime() }

// applyAfter applies and flushes batch, with a request window of a quarter of the bound.
func (t *erasureTest) applyAfter(elapsed time.Duration, batch state.WriteBatch) {
	now := t.getTime() + elapsed
	batch.AppliedSlot, batch.RecordsNeededAfter = state.GetEndedSlot(now), t.storage.Store.GetAppliedSlot()
	batch.ResultsExpireBefore = getResultKey(int((now - DefaultErasureBound/4).Seconds()), 0)
	for index := range batch.Records {
		batch.Records[index].Slot = batch.AppliedSlot
	}
	applyBatch(t, t.storage.Store, &batch)
	require.NoError(t, t.storage.Store.Flush())
}

func (t *erasureTest) waitForEraser() {
	require.Eventually(t, func() bool {
		erasedSlot := state.Slot(t.storage.Store.engine.Load().tablesErasedSlot.Load())
		return t.getTime()-erasedSlot.GetEndTime() < t.storage.Store.options.getErasurePeriod()
	}, time.Minute, time.Millisecond)
}

func (t *erasureTest) restartStorage() {
	require.NoError(t, t.storage.Close())
	t.storage = openTestStorage(t, t.options)
}

// stayIdle advances by the bound, with a restart in the middle.
func (t *erasureTest) stayIdle() {
	const stepCount = 60
	for step := range stepCount {
		t.applyAfter(DefaultErasureBound/stepCount, state.WriteBatch{})
		t.waitForEraser()
		if step == stepCount/2 {
			t.restartStorage()
		}
	}
	t.storage.Store.engine.Load().database.TestOnlyWaitForCleaning()
}

func TestIdleStoreErasesValuesWithinTheBound(t *testing.T) {
	for _, valueBytes := range []int{64, 200_000} {
		t.Run(fmt.Sprint(valueBytes), func(t *testing.T) {
			test, random, secrets := newErasureTest(t), storagetest.NewRandom(1), map[string][]byte{}
			for _, name := range []string{"deleted", "overwritten", "result", "record", "deferred", "live"} {
				secrets[name] = storagetest.GenerateBytes(random, valueBytes)
			}
			// Among these rows one tombstone is too few for Pebble to compact a table by itself.
			var others state.WriteBatch
			for index := range 100 {
				others.Entries = append(others.Entries, state.Entry{Key: fmt.Sprint(index), Value: []byte("other"), Version: 1})
			}
			test.applyAfter(time.Second, others)
			test.applyAfter(time.Second, state.WriteBatch{Records: []state.SlotRecord{{Data: secrets["record"]}}, Entries: []state.Entry{
				{Key: "deleted", Value: secrets["deleted"], Version: 1},
				{Key: "overwritten", Value: secrets["overwritten"], Version: 1},
				{Key: "live", Value: secrets["live"], Version: 1},
				{Space: state.ResultSpace, Key: getResultKey(int(test.getTime().Seconds()), 1), Value: secrets["result"], Version: 1},
			}})
			// The view makes a compaction keep both versions, in a bottom table that nothing else overlaps.
			view := cutStore(t, test.storage.Store)
			test.applyAfter(time.Second, state.WriteBatch{Entries: []state.Entry{
				{Key: "deleted"}, {Key: "overwritten", Value: []byte("new"), Version: 2},
				newDeferredEntry(test.storage.Store.GetAppliedSlot()+1, "attempt", state.DeferredResolved, secrets["deferred"]),
			}})
			require.NoError(t, test.storage.Store.engine.Load().database.Compact(t.Context(), nil, []byte{0xff}, false))
			for name, secret := range secrets {
				require.NotEmpty(t, storagetest.FindFiles(test.options.FS, testDirectory, secret), name)
			}
			view.Close()

			test.stayIdle()
			for name, secret := range secrets {
				require.Equal(t, name == "live", len(storagetest.FindFiles(test.options.FS, testDirectory, secret)) > 0, name)
			}
			read := state.ReadBatch{Entries: []state.Entry{{Key: "deleted"}, {Key: "overwritten"}, {Key: "live"}}}
			require.NoError(t, test.storage.Store.Read(&read))
			require.Equal(t, []state.Entry{{Key: "deleted"}, {Key: "overwritten", Value: []byte("new"), Version: 2}, {Key: "live", Value: secrets["live"], Version: 1}}, read.Entries)
		})
	}
}

// The secret is at the end of an oversized file, which no later use of that file overwrites.
func TestReusedRecordFileIsErasedWithinTheBound(t *testing.T) {
	test, random := newErasureTest(t), storagetest.NewRandom(1)
	secret := storagetest.GenerateBytes(random, 64)
	test.applyAfter(time.Second, state.WriteBatch{Records: []state.SlotRecord{{Data: append(storagetest.GenerateBytes(random, 500_000), secret...)}}})
	deletedAt, wasReused := test.getTime(), false
	for test.getTime() < deletedAt+DefaultErasureBound*3/4 {
		test.applyAfter(DefaultErasureBound/200, state.WriteBatch{Records: []state.SlotRecord{{Data: storagetest.GenerateBytes(random, 70_000)}}})
		if !wasReused && isCompacted(t, test.storage.Store, state.GetEndedSlot(deletedAt)) {
			wasReused = len(storagetest.FindFiles(test.options.FS, testDirectory, secret)) > 0
		}
	}
	require.True(t, wasReused)
	require.Empty(t, storagetest.FindFiles(test.options.FS, testDirectory, secret))
}

func TestOpenViewDelaysErasureAndShowsInTheMetric(t *testing.T) {
	test, secret := newErasureTest(t), storagetest.GenerateBytes(storagetest.NewRandom(1), 64)
	test.applyAfter(time.Second, state.WriteBatch{Entries: []state.Entry{{Key: "key", Value: secret, Version: 1}}})
	view := cutStore(t, test.storage.Store)
	require.Eventually(t, func() bool { return test.storage.GetMetrics().ErasedSlot > 0 }, time.Minute, time.Millisecond)
	test.applyAfter(time.Second, state.WriteBatch{Entries: []state.Entry{{Key: "key"}}})
	deletedSlot := test.storage.Store.GetAppliedSlot()
	test.applyAfter(DefaultErasureBound, state.WriteBatch{})
	require.Never(t, func() bool { return test.storage.GetMetrics().ErasedSlot >= deletedSlot }, 200*time.Millisecond, 10*time.Millisecond)
	require.Equal(t, secret, readViewRows(t, view)[0].Value)
	view.Close()
	test.applyAfter(time.Second, state.WriteBatch{})
	require.Eventually(t, func() bool { return test.storage.GetMetrics().ErasedSlot >= deletedSlot }, time.Minute, time.Millisecond)
	test.storage.Store.engine.Load().database.TestOnlyWaitForCleaning()
	require.Empty(t, storagetest.FindFiles(test.options.FS, testDirectory, secret))
}

// The later chunks are too small to overwrite the secret, however often they reuse its segment.
func TestVoteLogErasesDeletedChunks(t *testing.T) {
	t.Parallel()
	options, secret := newTestOptions(vfs.NewMem()), storagetest.GenerateBytes(storagetest.NewRandom(1), 64)
	options.ErasureBound = time.Second
	log := openTestStorage(t, options).Log
	require.NoError(t, log.Append(&state.LogWrite{Data: append(storagetest.GenerateBytes(storagetest.NewRandom(2), 2*votelog.MinLogSegmentBytes), secret...), MaxSlot: 1}))
	require.NotEmpty(t, storagetest.FindFiles(options.FS, testDirectory, secret))
	slot := state.Slot(1)
	require.Eventually(t, func() bool {
		log.Truncate(slot)
		slot++
		return log.Append(&state.LogWrite{Data: binary.AppendUvarint(nil, uint64(slot)), MaxSlot: slot}) == nil && len(storagetest.FindFiles(options.FS, testDirectory, secret)) == 0
	}, time.Minute, 20*time.Millisecond)
	chunks, err := log.ReadChunks()
	require.NoError(t, err)
	require.Equal(t, [][]byte{binary.AppendUvarint(nil, uint64(slot))}, chunks)
}

func TestLossOfTheErasureFileStartsAPass(t *testing.T) {
	test, secret := newErasureTest(t), storagetest.GenerateBytes(storagetest.NewRandom(1), 64)
	test.applyAfter(time.Second, state.WriteBatch{Entries: []state.Entry{{Key: "key", Value: secret, Version: 1}, {Key: "live", Value: []byte("value"), Version: 1}}})
	test.applyAfter(time.Second, state.WriteBatch{Entries: []state.Entry{{Key: "key"}}})
	deletedSlot := test.storage.Store.GetAppliedSlot()
	test.waitForEraser()
	require.NoError(t, test.storage.Close())
	require.NoError(t, test.options.FS.Remove("/data/store/"+disk.ErasureFileName))
	test.storage = openTestStorage(t, test.options)
	require.Eventually(t, func() bool { return test.storage.GetMetrics().ErasedSlot >= deletedSlot }, time.Minute, time.Millisecond)
	require.Empty(t, storagetest.FindFiles(test.options.FS, testDirectory, secret))
}

func TestErasureBoundCoversAStoredResultAndTwoPeriods(t *testing.T) {
	for _, bound := range []time.Duration{2 * time.Minute, 5 * time.Minute, DefaultErasureBound} {
		options := Options{ErasureBound: bound}
		require.NoError(t, options.applyDefaults())
		maxRequestWindow := bound / 4
		require.LessOrEqual(t, maxRequestWindow+options.getResultRemovalDelay()+2*options.getErasurePeriod(), bound)
	}
}
