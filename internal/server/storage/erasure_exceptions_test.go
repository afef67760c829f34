package storage

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
)

// The peer applies the deletion, and the quarantined store only skips its slot.
func TestQuarantinedStoreErasesAValueThatItsGroupDeletesLater(t *testing.T) {
	test, peer, secret := newErasureTest(t), newErasureTest(t), storagetest.GenerateBytes(storagetest.NewRandom(1), 64)
	for _, replica := range []*erasureTest{test, peer} {
		replica.applyAfter(time.Second, state.WriteBatch{Entries: []state.Entry{{Key: "key", Value: secret, Version: 1}}})
	}
	peer.applyAfter(time.Second, state.WriteBatch{Entries: []state.Entry{{Key: "key"}}})
	const stepCount = 60
	quarantineSlot := test.storage.Store.GetAppliedSlot()
	for step := 1; step <= stepCount*5/4; step++ {
		peer.applyAfter(DefaultErasureBound/stepCount, state.WriteBatch{})
		if test.storage.Store.IsRowErasureDue(quarantineSlot) {
			require.NoError(t, (&testSource{store: peer.storage.Store}).useStream(t.Context(), test.storage.Store.DiscardSkippedStore))
		} else {
			test.skipSlots(peer)
		}
		switch step {
		case stepCount * 5 / 6:
			test.restartStorage()
			require.NotEmpty(t, storagetest.FindFiles(test.options.FS, testDirectory, secret), "the rows are still evidence")
		case stepCount:
			require.Empty(t, storagetest.FindFiles(test.options.FS, testDirectory, secret))
			test.restartStorage()
		}
	}
	require.Less(t, peer.getTime()-test.getTime(), DefaultErasureBound/8, "the vote log expires by the applied slot")
	installSnapshot(t, peer.storage.Store, test.storage.Store)
}

// Another group has no quorum, and may need the record.
func TestRecordIsErasedWhileAnotherGroupIsDown(t *testing.T) {
	test, secret := newErasureTest(t), storagetest.GenerateBytes(storagetest.NewRandom(1), 64)
	test.applyAfter(time.Second, state.WriteBatch{Records: []state.SlotRecord{{Data: secret}}})
	for store, step := test.storage.Store, 0; step < 9; step++ {
		applyBatch(t, store, &state.WriteBatch{AppliedSlot: store.GetAppliedSlot() + state.GetEndedSlot(DefaultErasureBound/8)})
		require.NoError(t, store.Flush())
	}
	require.Greater(t, test.getTime()-test.storage.GetMetrics().ErasedSlot.GetEndTime(), DefaultErasureBound, "ForestampErasureLate fires")
	var violation error
	if files := storagetest.FindFiles(test.options.FS, testDirectory, secret); len(files) > 0 {
		violation = fmt.Errorf("%v hold the value after the erasure bound", files)
	}
	knownbug.ExpectFailure(t, "erasure_exceptions", violation)
}
