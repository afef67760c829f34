package feed_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/cluster"
	"github.com/forestamp/forestamp/internal/codec"
	"github.com/forestamp/forestamp/internal/format/apicodec"
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/feed"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
	clusterv1 "github.com/forestamp/forestamp/proto/forestamp/cluster/v1"
)

var layout = topology.Layout{RegionCount: 1, GroupCount: 1, ShardCount: 4000}

// testStore has applied slot 100, and returns all of its records to every read.
type testStore struct {
	records      []state.SlotRecord
	deferred     []state.Entry
	clusterState []byte
}

func (*testStore) GetAppliedSlot() state.Slot   { return 100 }
func (*testStore) GetCompactedSlot() state.Slot { return 0 }

func (s *testStore) ReadRecords(read *state.RecordRead) error {
	read.Records, read.Deferred = s.records, s.deferred
	return nil
}

func (s *testStore) Read(batch *state.ReadBatch) error {
	batch.Entries[0].Value, batch.Entries[0].Version = s.clusterState, uint64(len(s.clusterState))
	return nil
}

func (s *testStore) addRecord(slot state.Slot, entries ...wire.RecordEntry) {
	s.records = append(s.records, state.SlotRecord{Slot: slot, Data: wire.EncodeRecord(wire.MinVersion, entries...)})
}

func (s *testStore) addDeferred(slot state.Slot, version uint64, entry wire.RecordEntry) {
	key := wire.NewDeferredKey(wire.Ref{Slot: slot, ID: entry.ID})
	s.deferred = append(s.deferred, state.Entry{Key: key, Version: version, Value: wire.EncodeRecord(wire.MinVersion, entry)})
}

func (s *testStore) readPage(t *testing.T, group int) *feed.Page {
	page, err := feed.ReadChanges(s, feed.Request{}, layout, group)
	require.NoError(t, err)
	return page
}

// newEntry returns the entry of the home group, which is the first of groups.
func newEntry(id wire.AttemptID, groups []uint16, keys ...string) wire.RecordEntry {
	entry := wire.RecordEntry{ID: id, Groups: groups, StoredResult: []byte{1}, HomePartition: topology.HashPartition("home")}
	for _, key := range keys {
		entry.Writes = append(entry.Writes, wire.Write{Key: key, Value: []byte(key)})
	}
	return entry
}

func listKeys(transactions []feed.Transaction) (keys [][]string) {
	for index, transaction := range transactions {
		keys = append(keys, nil)
		for _, change := range transaction.Changes {
			keys[index] = append(keys[index], change.Key)
		}
	}
	return keys
}

func TestPageMergesDeferredAttemptsAndEndsBeforeAPendingOne(t *testing.T) {
	var store testStore
	store.addRecord(5, newEntry(2, []uint16{0}, "b"))
	store.addRecord(9, newEntry(1, []uint16{0}, "c"))
	store.addDeferred(5, state.DeferredResolved, newEntry(1, []uint16{0}, "a"))
	store.addDeferred(9, state.DeferredPending, wire.RecordEntry{ID: 2, Program: []byte{1}})
	merger := feed.NewMerger(feed.GetSlotEnd(0), feed.Selection{})
	transactions, err := merger.AddPage(store.readPage(t, 0))
	require.NoError(t, err)
	require.Equal(t, [][]string{{"a"}, {"b"}}, listKeys(transactions))
	require.Equal(t, feed.GetSlotEnd(8), merger.GetPosition())
}

func TestPageEndsBeforeASlotAboveMaxSlotBytes(t *testing.T) {
	var store testStore
	store.addRecord(5, newEntry(1, []uint16{0}, "a"))
	store.addRecord(9, newEntry(1, []uint16{0}, "b"))
	store.addDeferred(9, state.DeferredResolved, newEntry(2, []uint16{0}, "c"))
	page, err := feed.ReadChanges(&store, feed.Request{MaxSlotBytes: len(store.records[0].Data)}, layout, 0)
	require.NoError(t, err)
	require.Equal(t, &feed.Page{Through: 8, Slots: store.readPage(t, 0).Slots[:1], IsFull: true, IsNextSlotLarge: true, AppliedSlot: 100, GroupCount: 1}, page)
}

func TestRecordWithoutParticipantsIsCompacted(t *testing.T) {
	var store testStore
	store.addRecord(5, newEntry(1, nil, "a"))
	require.Equal(t, &feed.Page{AppliedSlot: 100, GroupCount: 1, IsCompacted: true}, store.readPage(t, 0))
}

func TestOnlyInternalReadersGetInstallsResultsAndSystemRows(t *testing.T) {
	var store testStore
	install, systemKey := newEntry(1, []uint16{0}, "installed"), topology.NewSystemKey(0, "row")
	install.IsInstall, install.Writes[0].Version = true, 7
	store.addRecord(5, install, newEntry(2, []uint16{0}), newEntry(3, []uint16{0}, systemKey), newEntry(4, []uint16{0}, "a", systemKey, "b"))
	page := store.readPage(t, 0)
	require.Len(t, page.Slots[0].Entries, 4)
	transactions, err := feed.NewMerger(feed.GetSlotEnd(0), feed.Selection{}).AddPage(page)
	require.NoError(t, err)
	require.Equal(t, [][]string{{"a", "b"}}, listKeys(transactions))
}

func TestMergerWaitsForTheGroupsOfTheStoredClusterState(t *testing.T) {
	var first, added testStore
	var err error
	first.clusterState, err = cluster.EncodeState(cluster.NewFirstState(topology.Layout{GroupCount: 2, ShardCount: 4000}))
	require.NoError(t, err)
	first.addRecord(7, newEntry(1, []uint16{0, 1}, "c"))
	added.addRecord(6, newEntry(1, []uint16{1}, "a"))
	mergePages := func() ([]feed.Transaction, error) {
		merger := feed.NewMerger(txn.NewPosition(1, 1), feed.Selection{})
		transactions, err := merger.AddPage(first.readPage(t, 0))
		require.NoError(t, err)
		require.Empty(t, transactions)
		return merger.AddPage(added.readPage(t, 1))
	}
	_, err = mergePages()
	require.ErrorContains(t, err, "expected one of each of the groups [0 1]")

	added.addRecord(7, wire.RecordEntry{ID: 1, Groups: []uint16{0, 1}, Writes: []wire.Write{{Key: "b", Deleted: true}}})
	transactions, err := mergePages()
	require.NoError(t, err)
	require.Equal(t, [][]string{{"a"}, {"b", "c"}}, listKeys(transactions))
}

func TestMergerPassesAnAttemptWithTheFenceOfAJoiningGroup(t *testing.T) {
	for _, phase := range []clusterv1.Group_Phase{clusterv1.Group_JOINING, clusterv1.Group_REMOVED} {
		known := cluster.NewFirstState(layout)
		known.Groups = append(known.Groups, &clusterv1.Group{Phase: phase})
		var store testStore
		var err error
		store.clusterState, err = cluster.EncodeState(known)
		require.NoError(t, err)
		store.addRecord(7, newEntry(1, []uint16{0, 1}, "a"), wire.RecordEntry{ID: 2, Groups: []uint16{1, 0}, Writes: []wire.Write{{Key: "b"}}})
		merger := feed.NewMerger(feed.GetSlotEnd(0), feed.Selection{})
		transactions, err := merger.AddPage(store.readPage(t, 0))
		if final := feed.GetFinalPage(known, 1, 0); final != nil {
			transactions, err = merger.AddPage(final)
		}
		require.NoError(t, err)
		require.Equal(t, [][]string{{"a"}, {"b"}}, listKeys(transactions))
		_, err = apicodec.ParseRequestID(transactions[1].RequestID.String())
		require.NoError(t, err)
	}
}

func TestPageNamesARebuildOnlyFromVersion6(t *testing.T) {
	for _, version := range []int{wire.MinVersion, wire.Version6} {
		var encoder codec.Coder
		(&feed.Page{IsRebuilt: true}).Code(&encoder, version)
		page, decoder := new(feed.Page), codec.NewDecoder(encoder.Data)
		page.Code(&decoder, 0)
		require.NoError(t, decoder.Finish())
		require.Equal(t, version == wire.Version6, page.IsRebuilt)
	}
}

func TestPatternsMatchKeysAndTheirShards(t *testing.T) {
	for pattern, keys := range map[string]map[string]bool{
		"{*}/balance": {"{a}/balance": true, "{a/b}/balance": true, "{a}/balances": false},
		"{a}/*":       {"{a}/": true, "{a}/b/c": true, "{ab}/": false},
		"{a*":         {"{ab}": true, "{a": true, "a": false},
		"ab*ba":       {"abba": true, "aba": false},
		"a*b*b":       {"abb": true, "ab": false},
		"a?":          {"a?": true, "ab": false, "a?b": false},
	} {
		patterns, err := feed.ParsePatterns([]string{pattern})
		require.NoError(t, err)
		for key, expected := range keys {
			require.Equal(t, expected, patterns.MatchKey(key), "%s %s", pattern, key)
			require.True(t, !expected || patterns.MatchShard(layout, layout.GetShard(key)), "%s %s", pattern, key)
		}
	}
}
