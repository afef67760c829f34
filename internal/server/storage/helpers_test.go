package storage

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

const testDirectory = "/data"

var testLayout = topology.Layout{ShardCount: topology.DefaultShardCount}

func newTestOptions(fileSystem vfs.FS) Options {
	return Options{FS: fileSystem, MemoryBytes: MinMemoryBytes, FlushInterval: time.Hour, Logger: slog.New(slog.DiscardHandler), clock: new(testClock)}
}

// testClock runs ahead of the system's by an offset.
type testClock struct{ offset atomic.Int64 }

func (c *testClock) Now() time.Time { return time.Now().Add(time.Duration(c.offset.Load())) }

// advanceClock brings the timeouts of the leases and the transfer of store closer by duration.
func advanceClock(store *Store, duration time.Duration) {
	store.options.clock.(*testClock).offset.Add(int64(duration))
}

func openTestStorage(t testing.TB, options Options) *Storage {
	t.Helper()
	storage, err := Open(testDirectory, options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = storage.Close() })
	return storage
}

func getResultKey(second int, suffix uint64) string {
	id := txn.NewRequestID(time.Unix(int64(second), 0), 0, suffix<<2)
	return string(binary.LittleEndian.AppendUint64(id[:], (suffix+uint64(second))*0x9e3779b97f4a7c15))
}

func applyBatch(t testing.TB, store *Store, batch *state.WriteBatch) {
	t.Helper()
	view, err := store.Apply(batch)
	require.NoError(t, err)
	require.Nil(t, view)
}

// cutStore returns a view at the applied slot.
func cutStore(t testing.TB, store *Store) *View {
	t.Helper()
	view, err := store.Apply(&state.WriteBatch{AppliedSlot: store.GetAppliedSlot(), Cut: true})
	require.NoError(t, err)
	return view
}

func readViewRows(t testing.TB, view *View) (all []txn.Row) {
	t.Helper()
	require.NoError(t, view.VisitRows(t.Context(), func(rows []txn.Row) error {
		all = append(all, rows...)
		return nil
	}))
	return all
}

const accountCount, plainKeyCount = 10, 50

// getAccountRanges returns reads of all keys with a hash tag that generateKey can return.
func getAccountRanges() (ranges []state.RangeRead) {
	for account := range accountCount {
		ranges = append(ranges, state.RangeRead{Prefix: fmt.Sprintf("account/with/long/prefix/{%d}", account), MaxRows: 1 << 30, MaxBytes: 1 << 30})
	}
	return ranges
}

func generateKey(random *rand.Rand) string {
	if random.IntN(8) == 0 {
		return fmt.Sprintf("plain/%d", random.IntN(plainKeyCount))
	}
	return fmt.Sprintf("account/with/long/prefix/{%d}/%s", random.IntN(accountCount), []string{"a", "a\xff", "b"}[random.IntN(3)]+fmt.Sprint(random.IntN(20)))
}

// generateBatch returns the batch for slot 10*index, with values of up to maxValueBytes.
func generateBatch(random *rand.Rand, index, maxValueBytes int) *state.WriteBatch {
	batch := &state.WriteBatch{
		AppliedSlot: state.Slot(10 * index), RecordsNeededAfter: state.Slot(10 * max(index-3, 0)),
		ResultsExpireBefore: getResultKey(10*max(index-4, 0), 0), EffectSum: state.EffectSum{Origin: 1, Total: math.MaxUint64 - uint64(index), OpenWindow: 2},
	}
	used := map[string]bool{}
	for range random.IntN(40) {
		entry := state.Entry{Key: generateKey(random)}
		if random.IntN(4) > 0 {
			entry.Version, entry.Value = uint64(index), storagetest.GenerateBytes(random, 1+random.IntN(maxValueBytes))
		}
		if !used[entry.Key] {
			used[entry.Key], batch.Entries = true, append(batch.Entries, entry)
		}
	}
	batch.Entries = append(batch.Entries, state.Entry{Space: state.ResultSpace, Key: getResultKey(10*index, 1), Value: []byte("result"), Version: 1})
	for slot := batch.AppliedSlot - 9; slot <= batch.AppliedSlot; slot++ {
		if random.IntN(2) == 0 {
			batch.Records = append(batch.Records, state.SlotRecord{Slot: slot, Data: storagetest.GenerateBytes(random, 1+random.IntN(20_000))})
		}
	}
	return batch
}

// model is the reference implementation of a store.
type model struct {
	last    state.WriteBatch
	rows    map[string]txn.Row
	results map[string]state.Entry
	records []state.SlotRecord
}

func newModel(batches ...*state.WriteBatch) *model {
	m := &model{rows: map[string]txn.Row{}, results: map[string]state.Entry{}}
	for _, batch := range batches {
		m.applyBatch(batch)
	}
	return m
}

func (m *model) applyBatch(batch *state.WriteBatch) {
	m.last, m.records = *batch, append(m.records, batch.Records...)
	for _, entry := range batch.Entries {
		switch {
		case entry.Space == state.ResultSpace:
			m.results[entry.Key] = entry
		case entry.Version == 0:
			delete(m.rows, entry.Key)
		default:
			m.rows[entry.Key] = txn.Row{Key: entry.Key, Value: entry.Value, Version: entry.Version}
		}
	}
	maps.DeleteFunc(m.results, func(key string, _ state.Entry) bool { return key < batch.ResultsExpireBefore })
}

func (m *model) getSortedRows() []txn.Row {
	return slices.SortedFunc(maps.Values(m.rows), func(a, b txn.Row) int {
		return cmp.Or(cmp.Compare(testLayout.GetShard(a.Key), testLayout.GetShard(b.Key)), strings.Compare(a.Key, b.Key))
	})
}

func (m *model) readRange(read state.RangeRead) state.RangeRead {
	byteCount, sorted := 0, m.getSortedRows()
	if read.Reverse {
		slices.Reverse(sorted)
	}
	for _, r := range sorted {
		if !strings.HasPrefix(r.Key, read.Prefix) || r.Key <= read.After || read.Before != "" && r.Key >= read.Before {
			continue
		}
		if read.KeysOnly {
			r = txn.Row{Key: r.Key}
		}
		if read.More = len(read.Rows) >= read.MaxRows || byteCount >= read.MaxBytes; read.More {
			break
		}
		read.Rows, byteCount = append(read.Rows, r), byteCount+len(r.Key)+len(r.Value)
	}
	return read
}

func (m *model) readRecords(read state.RecordRead) state.RecordRead {
	byteCount := 0
	for _, record := range m.records {
		if record.Slot > read.After && record.Slot <= read.Through {
			read.Records = append(read.Records, record)
			if byteCount += len(record.Data); byteCount >= read.MaxBytes {
				read.Through = record.Slot
			}
		}
	}
	return read
}

// requireRecords accepts Compacted only where the model permits a deletion, and reports whether it was set.
func (m *model) requireRecords(t testing.TB, store *Store, request state.RecordRead) bool {
	t.Helper()
	read := request
	require.NoError(t, store.ReadRecords(&read))
	if read.Compacted {
		require.Less(t, request.After, m.last.RecordsNeededAfter)
	} else {
		require.Equal(t, m.readRecords(request), read)
	}
	return read.Compacted
}

// requireEqual compares the slot, the sum of effects, the rows, the unexpired results and the records.
func (m *model) requireEqual(t testing.TB, store *Store) {
	t.Helper()
	effectSum, sumErr := store.GetEffectSum()
	require.NoError(t, sumErr)
	require.Equal(t, m.last.EffectSum, effectSum)
	require.Equal(t, m.last.AppliedSlot, store.GetAppliedSlot())
	batch := state.ReadBatch{Ranges: getAccountRanges()}
	expected := slices.Collect(maps.Values(m.results))
	for _, r := range m.rows {
		expected = append(expected, state.Entry{Key: r.Key, Value: r.Value, Version: r.Version})
	}
	for _, entry := range expected {
		batch.Entries = append(batch.Entries, state.Entry{Space: entry.Space, Key: entry.Key})
	}
	require.NoError(t, store.Read(&batch))
	require.Equal(t, expected, batch.Entries)
	for i, read := range getAccountRanges() {
		require.Equal(t, m.readRange(read), batch.Ranges[i])
	}
	for index := range plainKeyCount {
		read := state.ReadBatch{Entries: []state.Entry{{Key: fmt.Sprintf("plain/%d", index)}}}
		require.NoError(t, store.Read(&read))
		require.Equal(t, m.rows[read.Entries[0].Key].Version, read.Entries[0].Version)
	}
	for after := state.Slot(0); m.requireRecords(t, store, state.RecordRead{After: after, Through: m.last.AppliedSlot, MaxBytes: 1 << 30}); {
		after++
	}
}
