package storage

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/storage/inventory"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
)

func requireConfirmation(t *testing.T, store *Store, expected bool) {
	t.Helper()
	isConfirmed, err := store.CheckIsConfirmed()
	require.NoError(t, err)
	require.Equal(t, expected, isConfirmed)
}

// Whatever the point of a crash, the markers that the first start writes confirm nothing.
func TestUnmarkedStoreStaysUnconfirmedAfterCrashAtEveryWrite(t *testing.T) {
	t.Parallel()
	for _, keepsMarkers := range []bool{false, true} { // An inventory without an ID adopts that of any store.
		recorder := storagetest.NewCrashRecorder()
		recorder.SetEnabled(false)
		storage, _ := openLoadedStorage(t, newTestOptions(recorder), 2, 100)
		requireConfirmation(t, storage.Store, true)
		require.NoError(t, errors.Join(storage.WriteIdentity([]byte("node")), storage.Close()))
		for path := range maps.Keys(readTree(t, recorder, testDirectory)) {
			if path == "/data/INVENTORY" || !keepsMarkers && strings.Contains(path, inventory.StoreMarkerPrefix) {
				require.NoError(t, errors.Join(recorder.Remove(path), storage.disk.SyncDirectory(recorder.PathDir(path))))
			}
		}
		recorder.SetEnabled(true)
		storage = openTestStorage(t, newTestOptions(recorder))
		require.NoError(t, storage.WriteIdentity([]byte("node")))
		recorder.SetEnabled(false)
		require.Greater(t, checkImages(t, recorder, func(recovered *Storage, _ int64) { requireConfirmation(t, recovered.Store, false) }), 10)
		require.ErrorIs(t, storage.Store.ServeSnapshot(t.Context(), 0, nil, nil), errStoreUnconfirmed)

		require.NoError(t, errors.Join(storage.Store.ConfirmStore(), storage.Close()))
		requireConfirmation(t, openTestStorage(t, newTestOptions(recorder)).Store, true)
	}
}

// history describes a store in which each slot from first through last overwrites all rows.
type history struct {
	cluster      string
	first, last  state.Slot
	idleUntil    state.Slot
	hasNoRecords bool
	recordFormat byte
}

// decodeTestRecord decodes a format number, followed by a cluster's name, from which it derives the ID of one attempt.
func decodeTestRecord(data []byte) ([]wire.RecordEntry, error) {
	return []wire.RecordEntry{{ID: wire.AttemptID(data[1])}}, nil
}

func (h history) openStore(t *testing.T) *Store {
	store := openTestStorage(t, newTestOptions(vfs.NewMem())).Store
	for slot := h.first; slot > 0 && slot <= h.last; slot++ {
		batch := &state.WriteBatch{AppliedSlot: slot}
		for index := range 3 {
			batch.Entries = append(batch.Entries, state.Entry{Key: fmt.Sprint("key", index), Value: []byte(h.cluster), Version: uint64(slot)})
		}
		if !h.hasNoRecords {
			batch.Records = []state.SlotRecord{{Slot: slot, Data: append([]byte{h.recordFormat}, strings.Repeat(h.cluster, 5000)...)}}
		}
		applyBatch(t, store, batch)
	}
	applyBatch(t, store, &state.WriteBatch{AppliedSlot: max(h.last, h.idleUntil)})
	require.NoError(t, store.Flush())
	return store
}

func TestSamplesMatchOnlyStoresWithTheSameHistory(t *testing.T) {
	for name, test := range map[string]struct {
		own, peer history
		expected  bool
	}{
		"behind, and all rows overwritten": {history{cluster: "a", first: 1, last: 100}, history{cluster: "a", first: 1, last: 900}, true},
		"ahead, and all rows overwritten":  {history{cluster: "a", first: 1, last: 900}, history{cluster: "a", first: 1, last: 100}, true},
		"records of two formats":           {history{cluster: "a", first: 1, last: 100, recordFormat: 3}, history{cluster: "a", first: 1, last: 900, recordFormat: 5}, true},
		"no records":                       {history{cluster: "a", first: 1, last: 5, hasNoRecords: true}, history{cluster: "a", first: 1, last: 5, idleUntil: 99}, true},
		"both empty":                       {history{idleUntil: 7}, history{idleUntil: 9}, true},
		"empty before the first write":     {history{idleUntil: 7}, history{cluster: "a", first: 8, last: 9}, true},
		"other cluster at the same slots":  {history{cluster: "b", first: 1, last: 100}, history{cluster: "a", first: 1, last: 100}, false},
		"same rows at other slots":         {history{cluster: "a", first: 1, last: 5}, history{cluster: "a", first: 6, last: 9}, false},
		"empty after the first write":      {history{idleUntil: 8}, history{cluster: "a", first: 8, last: 9}, false},
		"rows in an empty cluster":         {history{cluster: "b", first: 8, last: 9}, history{idleUntil: 7}, false},
		"empty, and the peer is behind":    {history{idleUntil: 9}, history{idleUntil: 7}, true},
	} {
		own, peer := test.own.openStore(t), test.peer.openStore(t)
		ownSample, ownErr := own.TakeSample(decodeTestRecord)
		peerSample, peerErr := peer.TakeSample(decodeTestRecord)
		hasPeerRows, matchErr := own.MatchSample(&peerSample, decodeTestRecord)
		hasOwnRows, err := peer.MatchSample(&ownSample, decodeTestRecord)
		require.NoError(t, errors.Join(ownErr, peerErr, matchErr, err))
		require.Equal(t, test.expected, hasPeerRows || hasOwnRows || ownSample.IsEmptinessConfirmed(&peerSample), name)
	}
}

func TestEmptyStoreOfAnotherClusterMatchesNoPeer(t *testing.T) {
	foreignSample, foreignErr := history{cluster: "b", idleUntil: 9}.openStore(t).TakeSample(decodeTestRecord)
	peerSample, err := history{cluster: "a", idleUntil: 7}.openStore(t).TakeSample(decodeTestRecord) // Its first write, in slot 8, was not flushed.
	require.NoError(t, errors.Join(foreignErr, err))
	var violation error
	if foreignSample.IsEmptinessConfirmed(&peerSample) {
		violation = errors.New("the peer confirms a store that has skipped the write in slot 8")
	}
	knownbug.ExpectFailure(t, "unmarked_foreign_store_accepted", violation)
}
