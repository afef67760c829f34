package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
)

func TestCopyIsVerifiedOnlyByAgreementOnEverySpan(t *testing.T) {
	bounds := []storage.SpanStart{{Shard: 0}, {Shard: 1}, {Shard: 1, Key: []byte("k")}, {Shard: 1, Key: []byte("t")}, {Shard: 0}}
	tracker, file := copyTracker{agreedSlots: make([]state.Slot, 2), lastCopiedSlot: 6}, &scrubFile{FirstSlot: 1, FirstCopiedSlot: 5}
	tracker.addAgreedSpans(10, bounds[:3])
	tracker.addAgreedSpans(11, bounds[3:])
	require.EqualValues(t, 5, tracker.getFirstCopiedSlot(file), "one span was skipped")

	tracker.addAgreedSpans(12, bounds[1:3])
	tracker.addAgreedSpans(13, bounds[2:])
	require.Equal(t, admin.NoCopiedSlot, tracker.getFirstCopiedSlot(file))

	tracker.lastCopiedSlot = 12
	require.EqualValues(t, 11, tracker.getFirstCopiedSlot(file), "a copy followed the comparison of shard 0")
	for _, firstSlot := range []state.Slot{0, 14} {
		require.Zero(t, tracker.getFirstCopiedSlot(&scrubFile{FirstSlot: firstSlot}), "a snapshot has replaced the compared store")
	}
}
