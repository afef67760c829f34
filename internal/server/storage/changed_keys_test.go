package storage

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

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
	<-e.memory.index.built
	e.collectionMutex.Lock()
	defer e.collectionMutex.Unlock()
	c := &collection{engine: e, usages: map[uint64]*fileUsage{}}
	for _, usage := range e.rows.listUsage() {
		c.usages[usage.file.number], usage.isVictim = usage, true
	}
	_, _, err := c.scanKeys(dataKeys.Start, false)
	require.NoError(t, err)
	_, err = e.relocator.copyRows()
	require.NoError(t, err)
	require.Len(t, e.relocator.addresses, len(earlier.Entries))

	later := &state.WriteBatch{AppliedSlot: 2, Entries: []state.Entry{{Key: "key7", Value: []byte("new"), Version: 2}}}
	applyBatch(t, store, later)
	require.NoError(t, store.Flush())
	_, _, err = c.scanKeys([]byte{dataPrefix, 0xff}, false) // A further step must keep the filter.
	require.NoError(t, err)
	var changedKeys []string
	require.NoError(t, visitChunkRows(e.relocator.rows, func(key, _ []byte) error {
		if e.changedKeys.mayContain(key) {
			changedKeys = append(changedKeys, string(getEntryKey(key)))
		}
		return nil
	}))
	require.NoError(t, e.commitRelocations())
	require.Equal(t, []string{"key7"}, changedKeys)
	newModel(earlier, later).requireEqual(t, store)
}
