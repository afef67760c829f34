package storage

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/storage/records"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
)

// outageTest writes one record of BlockBytes per step.
type outageTest struct {
	*testing.T
	options Options
	storage *Storage
}

const (
	outageStep         = time.Hour
	retentionStepCount = 8
)

func newOutageTest(t *testing.T, configure func(*Options)) *outageTest {
	test := &outageTest{T: t, options: newTestOptions(vfs.NewMem())}
	test.options.GetActiveVersion = func() int { return wire.Version6 }
	test.options.FlushInterval = time.Millisecond
	configure(&test.options)
	test.storage = openTestStorage(t, test.options)
	for range 2 * retentionStepCount {
		test.runStep(false)
	}
	return test
}

// runStep leaves RecordsNeededAfter as it is if isOtherGroupDown.
func (t *outageTest) runStep(isOtherGroupDown bool) {
	store := t.storage.Store
	advanceClock(store, outageStep)
	slot := store.GetAppliedSlot() + state.GetEndedSlot(outageStep)
	batch := &state.WriteBatch{AppliedSlot: slot, Records: []state.SlotRecord{{Slot: slot, Data: storagetest.GenerateBytes(storagetest.NewRandom(1), records.BlockBytes)}}}
	if !isOtherGroupDown {
		batch.RecordsNeededAfter = slot - 1
	}
	applyBatch(t, store, batch)
	require.NoError(t, store.Flush())
}

func (t *outageTest) restartStorage() {
	require.NoError(t, t.storage.Close())
	t.storage = openTestStorage(t, t.options)
}

func (t *outageTest) getRetainedAge() time.Duration {
	return records.GetSlotAge(t.storage.GetMetrics().CompactedSlot, t.storage.Store.GetAppliedSlot())
}

// The consumer trails by half of the retention, waits for four retentions, and then reads twice as fast as the group writes.
func TestRecordsOutlastAnOutageUntilTheFeedHasReadThem(t *testing.T) {
	const outageStepCount = 4 * retentionStepCount
	limitAge := func(options *Options) { options.RecordAge = retentionStepCount * outageStep }
	limitSize := func(options *Options) {
		options.RecordAge, options.RecordBytes = DefaultErasureBound, retentionStepCount*records.BlockBytes
	}
	stopOtherGroup := func(test *outageTest) {
		for range outageStepCount {
			test.runStep(true)
		}
	}
	stopOwnGroup := func(test *outageTest) {
		advanceClock(test.storage.Store, outageStepCount*outageStep)
		test.restartStorage()
		applyBatch(test, test.storage.Store, &state.WriteBatch{AppliedSlot: test.storage.Store.GetAppliedSlot() + state.GetEndedSlot(outageStepCount*outageStep)})
		require.NoError(test, test.storage.Store.Flush())
	}
	for name, variant := range map[string]struct {
		configure func(*Options)
		runOutage func(*outageTest)
	}{"age": {limitAge, stopOtherGroup}, "size": {limitSize, stopOtherGroup}, "own group": {limitAge, stopOwnGroup}} {
		t.Run(name, func(t *testing.T) {
			test := newOutageTest(t, variant.configure)
			consumedSlot := test.storage.Store.GetAppliedSlot() - state.GetEndedSlot(retentionStepCount/2*outageStep)
			variant.runOutage(test)
			for step := range 4*outageStepCount + 2*retentionStepCount {
				if test.runStep(false); step == 1 {
					test.restartStorage()
				}
				require.False(t, isCompacted(t, test.storage.Store, consumedSlot), "step %d after the outage", step)
				consumedSlot = min(consumedSlot+state.GetEndedSlot(2*outageStep), test.storage.Store.GetAppliedSlot())
			}
			require.LessOrEqual(t, test.getRetainedAge(), (retentionStepCount+3)*outageStep, "the usual retention applies again")
		})
	}
}

func TestOutageKeepsNoRecordBeyondAQuarterOfTheErasureBound(t *testing.T) {
	const quarter = 2 * retentionStepCount * outageStep
	test := newOutageTest(t, func(options *Options) {
		options.RecordAge, options.ErasureBound = retentionStepCount*outageStep, 4*quarter
	})
	for range 4 * retentionStepCount {
		test.runStep(true)
	}
	for range 2 { // The second flush awaits the deletions after the first.
		test.runStep(false)
	}
	require.InDelta(t, quarter, test.getRetainedAge(), float64(3*outageStep))
}
