package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
)

func TestCopyIsVerifiedOnlyOnceAllGroupsWereEqualAtOneSlot(t *testing.T) {
	tracker, file := copyTracker{agreedSlots: make([]state.Slot, 2), lastCopiedSlot: 5}, &scrubFile{FirstSlot: 1, FirstCopiedSlot: 5}
	for index, round := range []struct {
		hasEqualRecords bool
		otherEqualSlots slotRange
		expected        state.Slot
		reason          string
	}{
		{false, slotRange{}, 5, "the pass is incomplete"},
		{true, slotRange{}, 11, "the other group differs"},
		{true, slotRange{2, 19}, 21, "the value left during the first pass"},
		{true, slotRange{2, 20}, admin.NoCopiedSlot, "both groups were equal at slot 20"},
		{false, slotRange{45, 45}, 41, "the value returned before slot 45"},
		{true, slotRange{45, 55}, 51, "the value left again after slot 55"},
		{true, slotRange{45, 65}, admin.NoCopiedSlot, "both groups were equal at slot 60"},
	} {
		slot, shard := state.Slot(10*index+10), index%2
		tracker.adoptCopies(file, slot, []copyStatus{{FirstCopiedSlot: admin.NoCopiedSlot, EqualSlots: round.otherEqualSlots}})
		tracker.addRound(file, slot, []storage.SpanStart{{Shard: shard}, {Shard: 1 - shard}}, round.hasEqualRecords)
		require.Equal(t, round.expected, tracker.getFirstCopiedSlot(file), round.reason)
	}
}
