package storage

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/index"
	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/schema"
	"github.com/forestamp/forestamp/internal/server/storage/snapshot"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
)

func TestFirstCommitOfACollectionLooksUpOnlyTheKeysChangedDuringIt(t *testing.T) {
	store := openTestStorage(t, newTestOptions(vfs.NewMem())).Store
	earlier := &state.WriteBatch{AppliedSlot: 1}
	for index := range 1000 {
		earlier.Entries = append(earlier.Entries, state.Entry{Key: fmt.Sprint("key", index), Value: []byte("old"), Version: 1})
	}
	applyBatch(t, store, earlier)
	require.NoError(t, store.Flush())
	e := store.engine.Load()
	<-e.index.Built()
	e.collectionMutex.Lock()
	defer e.collectionMutex.Unlock()
	c := &collection{engine: e, usages: map[uint64]*rows.Usage{}}
	for _, usage := range e.rows.ListUsage() {
		c.usages[usage.File.Number], usage.IsVictim = usage, true
	}
	lanes, err := e.createLanes(1)
	require.NoError(t, err)
	_, err = c.advanceLanes(lanes, false)
	require.NoError(t, err)
	require.Len(t, lanes[0].batch.addresses, len(earlier.Entries))

	later := &state.WriteBatch{AppliedSlot: 2, Entries: []state.Entry{{Key: "key7", Value: []byte("new"), Version: 2}}}
	applyBatch(t, store, later)
	require.NoError(t, store.Flush())
	lanes[0].keys.Start = []byte{schema.DataPrefix, 0xff}
	_, err = c.advanceLanes(lanes, false) // A further step must keep the filter.
	require.NoError(t, err)
	var changedKeys []string
	require.NoError(t, snapshot.VisitChunkRows(lanes[0].batch.rows, func(key, _ []byte) error {
		if e.changedKeys.MayContain(key) {
			changedKeys = append(changedKeys, string(schema.GetEntryKey(key)))
		}
		return nil
	}))
	require.NoError(t, e.commitRelocations())
	require.Equal(t, []string{"key7"}, changedKeys)
	newModel(earlier, later).requireEqual(t, store)
}

func TestCollectionCommitsEarlyOnlyIfTheFilterIsFull(t *testing.T) {
	// Only a step that follows a commit clears the filter. The rows take three steps, and reach no other bound of a commit.
	for changedCount, expectedCount := range map[int64]int64{index.MaxChangedKeyCount - 1: index.MaxChangedKeyCount - 1, index.MaxChangedKeyCount: 0} {
		fileSystem, signals := newPausingFS(vfs.NewMem(), "copyRows")
		store := openTestStorage(t, newTestOptions(fileSystem)).Store
		e := store.engine.Load()
		waitUntil(e.hasCountedGarbage.Load) // The first collection would clear the filter too.
		overwriteRows(t, store, storagetest.NewRandom(1).Perm(5000))
		go func() {
			<-signals
			e.changedKeys.KeyCount.Store(changedCount)
			signals <- struct{}{}
		}()
		collectAllFiles(t, store)
		require.Equal(t, expectedCount, e.changedKeys.KeyCount.Load())
		require.Len(t, readQueueKeys(t, store, 6000), 5000)
	}
}
