package storage

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
)

// Another group is down for two retentions, which stops RecordsNeededAfter and the change feed at slot 0.
func TestRecordsOutlastTheOutageOfAnotherGroupUntilTheFeedHasReadThem(t *testing.T) {
	store := openTestStorage(t, newTestOptions(vfs.NewMem())).Store
	for range 16 {
		slot := store.GetAppliedSlot() + state.GetEndedSlot(DefaultRecordAge/8)
		applyBatch(t, store, &state.WriteBatch{AppliedSlot: slot, Records: []state.SlotRecord{{Slot: slot, Data: []byte("record")}}})
		require.NoError(t, store.Flush())
		require.False(t, isCompacted(t, store, 0))
	}
	for range 2 { // The second flush awaits the deletions after the first.
		applyRecord(t, store, time.Second, []byte("record"))
	}
	var violation error
	if isCompacted(t, store, 0) {
		violation = errors.New("the records of the outage are deleted 2 s after its end")
	}
	knownbug.ExpectFailure(t, "outage_expires_feed_token", violation)
}
