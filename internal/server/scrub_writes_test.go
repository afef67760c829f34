package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
)

func TestPassVerifiesACopyOnlyIfTheWritesDuringItWereEqual(t *testing.T) {
	trackers, file := make([]copyTracker, 3), &scrubFile{FirstSlot: 1, FirstCopiedSlot: 5}
	for index := range trackers {
		trackers[index].agreedSlots, trackers[index].lastCopiedSlot = make([]state.Slot, 2), 5
	}
	// runRound applies a record on each replica, lets them agree on shard, and returns the first one's copied slot.
	runRound := func(slot state.Slot, shard int, records ...string) state.Slot {
		round := scrubRound{slot, len(trackers), make([]scrubAnswer, len(trackers))}
		for index := range trackers {
			getChecksum := trackers[index].requestRecordChecksum(slot)
			trackers[index].writes.addBatch(&state.WriteBatch{AppliedSlot: slot, Cut: true, Records: []state.SlotRecord{{Slot: slot, Data: []byte(records[index])}}})
			round.answers[index].Records = getChecksum()
		}
		for index := range trackers {
			trackers[index].addRound(file, slot, []storage.SpanStart{{Shard: shard}, {Shard: 1 - shard}}, round.hasEqualRecords())
		}
		return trackers[0].getFirstCopiedSlot(file)
	}
	require.EqualValues(t, 5, runRound(10, 1, "a", "b", "c"))
	require.EqualValues(t, 11, runRound(20, 0, "900", "900", "100"), "a differing value moved to shard 1")
	require.Equal(t, admin.NoCopiedSlot, runRound(30, 1, "d", "d", "d"))

	trackers[2].writes = writeTracker{}
	require.EqualValues(t, 31, runRound(40, 0, "e", "e", "e"), "a restarted replica does not know its earlier writes")
	require.Equal(t, admin.NoCopiedSlot, runRound(50, 1, "f", "f", "f"))
}

func TestRecordChecksumCoversDeferredWrites(t *testing.T) {
	computeSum := func(pending, effects string) uint64 {
		var writes writeTracker
		for version, value := range map[uint64]string{state.DeferredPending: pending, state.DeferredResolved: effects} {
			writes.addBatch(&state.WriteBatch{Entries: []state.Entry{{Space: state.DeferredSpace, Value: []byte(value), Version: version}}})
		}
		return writes.sum
	}
	require.NotEqual(t, computeSum("move", "100"), computeSum("move", "900"))
	require.Equal(t, computeSum("move", "100"), computeSum("move, with a report", "100"))
}
