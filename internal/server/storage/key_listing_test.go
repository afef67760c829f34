package storage_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/placement"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

func newStoredResult(t *testing.T, id txn.RequestID, slot uint64) []byte {
	layout := protocoltest.NewLayout(1, 1)
	_, evaluation, err := protocoltest.NewPlan(layout, &txn.Request{ID: id, Operations: []txn.Operation{{Kind: txn.Delete, Key: "key"}}}).Evaluate(&txn.ReportInput{Keys: make([]txn.KeyState, 1)})
	require.NoError(t, err)
	return evaluation.EncodeStoredResult(txn.NewPosition(slot, 1))
}

func TestListingHasTheKeysOfItsShardsOnceTheSlotIsResolved(t *testing.T) {
	layout, shards := topology.Layout{ShardCount: 8}, []int{0, 3, 4, 7}
	opened, err := storage.Open(t.TempDir(), storage.Options{ShardCount: layout.ShardCount, FlushInterval: time.Hour})
	require.NoError(t, err)
	defer func() { require.NoError(t, opened.Close()) }()
	applyEntries := func(slot state.Slot, entries ...state.Entry) {
		_, err := opened.Store.Apply(&state.WriteBatch{AppliedSlot: slot, Entries: entries})
		require.NoError(t, err)
	}
	deferred := state.Entry{Space: state.DeferredSpace, Key: wire.NewDeferredKey(wire.Ref{Slot: 5, ID: 1}), Value: wire.EncodeRecord(wire.MinVersion), Version: state.DeferredPending}
	var entries []state.Entry
	var expected [2][]string
	for index := range 200 {
		key, id := fmt.Sprint("key", index), txn.NewRequestID(time.Unix(int64(index), 0), 0, 0) // The results span several periods.
		keys := [...]string{state.DataSpace: key, state.ResultSpace: string(txn.AppendResultKey(nil, id, topology.HashPartition(key)))}
		slot := uint64(8 + index%2)
		values := [...][]byte{[]byte("value"), newStoredResult(t, id, slot)}
		for space, key := range keys {
			entries = append(entries, state.Entry{Space: state.Space(space), Key: key, Value: values[space], Version: 1})
			if slices.Contains(shards, layout.GetShard(keys[0])) && (state.Space(space) == state.DataSpace || slot == 8) {
				expected[space] = append(expected[space], key)
			}
		}
		entries = append(entries, state.Entry{Key: topology.NewSystemKey(0, key), Version: 1})
	}
	requireNoPage := func(slot state.Slot) {
		page, err := opened.Store.ListKeys(&placement.KeyRequest{ResolvedSlot: slot, Shards: shards})
		require.NoError(t, err)
		require.Nil(t, page)
	}
	applyEntries(10, deferred)
	require.NoError(t, opened.Store.Flush())
	requireNoPage(8)
	deferred.Version = state.DeferredResolved
	applyEntries(10, append(entries, deferred)...)
	requireNoPage(11)

	for space := range expected {
		var listed []string
		for request := (placement.KeyRequest{ResolvedSlot: 8, Space: state.Space(space), Shards: shards, MaxCount: 7}); len(listed) == 0 || request.Start != ""; {
			page, err := opened.Store.ListKeys(&request)
			require.NoError(t, err)
			require.NotEmpty(t, page.Keys)
			require.LessOrEqual(t, len(page.Keys), request.MaxCount)
			for _, key := range page.Keys {
				listed = append(listed, key.Key)
				require.GreaterOrEqual(t, key.StoredBytes, len("value"))
			}
			request.Start = page.Next
		}
		require.ElementsMatch(t, expected[space], listed)
	}
}

// A listing that read gigabytes of results would exceed its timeout in every move.
func TestListingOfLargeResultsEndsItsPageEarly(t *testing.T) {
	const resultCount = 40
	opened, err := storage.Open(t.TempDir(), storage.Options{ShardCount: 1, FlushInterval: time.Hour})
	require.NoError(t, err)
	defer func() { require.NoError(t, opened.Close()) }()
	for index := range uint64(resultCount) {
		id := txn.NewRequestID(time.Unix(1, 0), index, 0)
		entry := state.Entry{Space: state.ResultSpace, Key: string(txn.AppendResultKey(nil, id, 0)), Value: append(newStoredResult(t, id, 1), make([]byte, 1<<20)...), Version: 1}
		_, err := opened.Store.Apply(&state.WriteBatch{AppliedSlot: state.Slot(1 + index), Entries: []state.Entry{entry}})
		require.NoError(t, err)
	}
	request := placement.KeyRequest{ResolvedSlot: resultCount, Space: state.ResultSpace, Shards: []int{0}, MaxCount: 1000}
	first, err := opened.Store.ListKeys(&request)
	require.NoError(t, err)
	require.NotEmpty(t, first.Next)
	request.Start = first.Next
	second, err := opened.Store.ListKeys(&request)
	require.NoError(t, err)
	require.Len(t, append(first.Keys, second.Keys...), resultCount)
}

// Two pages of ascending keys are written, and so mirrored, for each one that a move copies.
func TestListingEndsWhileAPartitionGainsKeys(t *testing.T) {
	for name, test := range map[string]struct{ pageKeyCount, valueBytes int }{"small values": {10, 5}, "large values": {50, 1 << 20}} {
		t.Run(name, func(t *testing.T) {
			opened, err := storage.Open(t.TempDir(), storage.Options{ShardCount: 1, FlushInterval: time.Hour})
			require.NoError(t, err)
			defer func() { require.NoError(t, opened.Close()) }()
			slot, value := state.Slot(0), make([]byte, test.valueBytes)
			appendKeys := func(prefix string, count int) (keys []string) {
				slot++
				for index := range count {
					keys = append(keys, fmt.Sprintf("{outbox}/%s/%03d/%03d", prefix, slot, index))
					entry := state.Entry{Key: keys[index], Value: value, Version: uint64(slot) << txn.VersionIndexBits}
					_, err := opened.Store.Apply(&state.WriteBatch{AppliedSlot: slot, Entries: []state.Entry{entry}})
					require.NoError(t, err)
				}
				require.NoError(t, opened.Store.Flush())
				return keys
			}
			expected, listed := slices.Concat(appendKeys("a", test.pageKeyCount), appendKeys("b", 1)), []string{}
			request := placement.KeyRequest{ResolvedSlot: slot, Shards: []int{0}, MaxCount: test.pageKeyCount}
			appendKeys("a", 2*test.pageKeyCount)
			for pageCount := 0; pageCount == 0 || request.Start != ""; pageCount++ {
				require.Less(t, pageCount, 20)
				page, err := opened.Store.ListKeys(&request)
				require.NoError(t, err)
				for _, key := range page.Keys {
					listed = append(listed, key.Key)
				}
				if request.Start = page.Next; len(page.Keys) == test.pageKeyCount {
					appendKeys("a", 2*test.pageKeyCount)
				}
			}
			require.Subset(t, listed, expected)
		})
	}
}
