package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
)

func (t *erasureTest) skipSlots(peer *erasureTest) {
	require.NoError(t, (&testSource{store: peer.storage.Store}).useStream(t.Context(), t.storage.Store.SkipSlots))
}

// The store of a quarantined replica receives no further batch.
func TestStoreWithoutFurtherBatchesErasesValues(t *testing.T) {
	test, peer, random, secrets := newErasureTest(t), newErasureTest(t), storagetest.NewRandom(1), map[string][]byte{}
	for _, name := range []string{"deleted", "result", "record", "deferred", "live"} {
		secrets[name] = storagetest.GenerateBytes(random, 64)
	}
	test.applyAfter(time.Second, state.WriteBatch{Records: []state.SlotRecord{{Data: secrets["record"]}}, Entries: []state.Entry{
		{Key: "deleted", Value: secrets["deleted"], Version: 1},
		{Key: "live", Value: secrets["live"], Version: 1},
		{Space: state.ResultSpace, Key: getResultKey(int(test.getTime().Seconds()), 1), Value: secrets["result"], Version: 1},
	}})
	_, err := SnapshotSource{UseStream: (&testSource{store: test.storage.Store}).useStream}.RequestManifest(t.Context(), 0)
	require.NoError(t, err, "a lease holds the deleted value")
	test.applyAfter(time.Second, state.WriteBatch{Entries: []state.Entry{
		{Key: "deleted"}, newDeferredEntry(test.storage.Store.GetAppliedSlot()+1, "attempt", state.DeferredPending, secrets["deferred"]),
	}})
	for name, secret := range secrets {
		require.NotEmpty(t, storagetest.FindFiles(test.options.FS, testDirectory, secret), name)
	}

	const stepCount = 60
	for step := range stepCount {
		peer.applyAfter(DefaultErasureBound/stepCount, state.WriteBatch{})
		test.skipSlots(peer)
		test.waitForEraser()
		if step == stepCount/2 {
			test.restartStorage()
		}
	}
	test.storage.Store.engine.Load().database.TestOnlyWaitForCleaning()
	for name, secret := range secrets {
		require.Equal(t, name == "live", len(storagetest.FindFiles(test.options.FS, testDirectory, secret)) > 0, name)
	}
	entries := []state.Entry{{Key: "live"}}
	require.NoError(t, test.storage.Store.ReadEvidence(entries))
	require.Equal(t, secrets["live"], entries[0].Value)
	require.Less(t, peer.getTime()-test.storage.GetMetrics().ErasedSlot.GetEndTime(), DefaultErasureBound*3/4)
}

func TestStoreSkipsOnlyResolvedSlotsAndThenNeedsASnapshot(t *testing.T) {
	test, peer := newErasureTest(t), newErasureTest(t)
	test.applyAfter(time.Second, state.WriteBatch{Entries: []state.Entry{{Key: "key", Value: []byte("old"), Version: 1}}})
	require.NoError(t, test.storage.Log.Append(&state.LogWrite{Data: []byte("vote")}))
	appliedSlot := test.storage.Store.GetAppliedSlot()
	peer.applyAfter(time.Hour, state.WriteBatch{Entries: []state.Entry{{Key: "key", Value: []byte("new"), Version: 2}}})
	peer.applyAfter(DefaultErasureBound, state.WriteBatch{})
	test.skipSlots(peer)
	require.Equal(t, appliedSlot, test.storage.Store.GetAppliedSlot(), "a majority has resolved only the first hour")
	require.False(t, test.storage.Store.IsDiscarded())

	resolvedSlot := peer.storage.Store.GetAppliedSlot()
	peer.applyAfter(time.Hour, state.WriteBatch{})
	test.skipSlots(peer)
	requireDiscarded(t, test.storage, resolvedSlot-1)
	test.restartStorage()
	requireDiscarded(t, test.storage, resolvedSlot-1)
	require.True(t, test.storage.Store.IsRedundant(resolvedSlot-1), "a snapshot may take the space of the rows")

	installSnapshot(t, peer.storage.Store, test.storage.Store)
	read := state.ReadBatch{Entries: []state.Entry{{Key: "key"}}}
	require.NoError(t, test.storage.Store.Read(&read))
	require.Equal(t, "new", string(read.Entries[0].Value))
}
