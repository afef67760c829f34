package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
)

func TestStoreIsDiscardedForErasureOnlyAtARedundantSlotThatIsFarAhead(t *testing.T) {
	test, secret := newErasureTest(t), storagetest.GenerateBytes(storagetest.NewRandom(1), 64)
	test.applyAfter(time.Second, state.WriteBatch{Records: []state.SlotRecord{{Data: secret}}, Entries: []state.Entry{{Key: "key", Value: secret, Version: 1}}})
	require.NoError(t, test.storage.Log.Append(&state.LogWrite{Data: []byte("vote")}))
	require.NotEmpty(t, storagetest.FindFiles(test.options.FS, testDirectory, secret))
	for range 2 { // The vote log needs further steps after the first discard.
		store := test.storage.Store
		require.Zero(t, store.GetErasureDiscardSlot())
		store.SetRedundantSlot(state.GetEndedSlot(test.getTime() + DefaultErasureBound/20))
		require.Zero(t, store.GetErasureDiscardSlot())

		redundantSlot := state.GetEndedSlot(test.getTime() + DefaultErasureBound/12)
		store.SetRedundantSlot(redundantSlot)
		require.Equal(t, redundantSlot, store.GetErasureDiscardSlot())
		require.NoError(t, store.DiscardStore(redundantSlot))
		require.Empty(t, storagetest.FindFiles(test.options.FS, testDirectory, secret))
		test.restartStorage()
		requireDiscarded(t, test.storage, redundantSlot)
	}
}
