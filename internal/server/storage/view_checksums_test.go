package storage

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/server/storage/rows"
	"github.com/forestamp/forestamp/internal/server/storage/storagetest"
	"github.com/forestamp/forestamp/internal/state"
)

// computePassChecksums returns the spans of all shards, from rounds of 2 MiB, after the large shard's rows and changes.
func computePassChecksums(t *testing.T, changes ...state.Entry) (spans []SpanChecksum) {
	store, random, batch := openTestStorage(t, newTestOptions(vfs.NewMem())).Store, storagetest.NewRandom(1), &state.WriteBatch{AppliedSlot: 1}
	for index := range 500 {
		batch.Entries = append(batch.Entries,
			state.Entry{Key: fmt.Sprintf("{large}/%03d", index), Value: storagetest.GenerateBytes(random, 10_000), Version: 1},
			state.Entry{Key: fmt.Sprint(index), Value: []byte("small"), Version: 1})
	}
	applyBatch(t, store, batch)
	applyBatch(t, store, &state.WriteBatch{AppliedSlot: 2, Entries: changes})
	view := cutStore(t, store)
	defer view.Close()
	require.NoError(t, store.Flush())
	for start := (SpanStart{}); ; {
		round, next, err := view.ComputeSpanChecksums(t.Context(), start, 2<<20, time.Millisecond)
		require.NoError(t, err)
		if spans = append(spans, round...); next.Shard < start.Shard {
			return spans
		}
		start = next
	}
}

func TestSpanChecksumsLocateEveryKindOfDifference(t *testing.T) {
	reference := computePassChecksums(t)
	require.Equal(t, reference, computePassChecksums(t))
	for _, change := range []state.Entry{
		{Key: "7", Value: []byte("smell"), Version: 1}, {Key: "7", Value: []byte("small"), Version: 2}, {Key: "7"},
		{Key: "extra", Version: 1}, {Key: "{large}/400"}, {Key: "{large}/499x", Version: 1},
		{Key: "{large}/104x", Version: 1}, // Between the first two spans of the shard.
	} {
		var differingShards []int
		for _, span := range computePassChecksums(t, change) {
			if slices.ContainsFunc(reference, func(other SpanChecksum) bool {
				return other.Shard == span.Shard && string(other.Key) == string(span.Key) && other.Checksum != span.Checksum
			}) {
				differingShards = append(differingShards, span.Shard)
			}
		}
		require.Equal(t, []int{testLayout.GetShard(change.Key)}, slices.Compact(differingShards), change.Key)
	}
}

func TestSpanChecksumsKeepTheirProgressAtADeadline(t *testing.T) {
	store, batch := openTestStorage(t, newTestOptions(vfs.NewMem())).Store, &state.WriteBatch{AppliedSlot: 1}
	for index := range 30 {
		batch.Entries = append(batch.Entries, state.Entry{Key: fmt.Sprintf("{large}/%02d", index), Value: make([]byte, spanBytes/10), Version: 1})
	}
	applyBatch(t, store, batch)
	view := cutStore(t, store)
	defer view.Close()
	require.NoError(t, store.Flush())
	// The wait after the first span fails at once, because it would end after the deadline.
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	start := SpanStart{Shard: testLayout.GetShard("{large}")}
	spans, next, err := view.ComputeSpanChecksums(ctx, start, 3*spanBytes, time.Hour)
	require.Error(t, err)
	require.Len(t, spans, 1)
	require.Equal(t, "{large}/10", string(next.Key))

	rows, err := view.ComputeRowChecksums(start)
	require.NoError(t, err)
	require.Len(t, rows, 10)
	require.Equal(t, RowChecksum{[]byte("{large}/00"), 1, ComputeRowChecksum(1, batch.Entries[0].Value)}, rows[0])
}

func TestCutAndItsChecksumsRequestNoFlush(t *testing.T) {
	store := openTestStorage(t, newTestOptions(vfs.NewMem())).Store
	view, err := store.Apply(&state.WriteBatch{AppliedSlot: 1, Cut: true})
	require.NoError(t, err)
	defer view.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 4*minFlushGap)
	defer cancel()
	_, _, err = view.ComputeSpanChecksums(ctx, SpanStart{}, 1<<20, time.Millisecond)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Zero(t, store.GetDurableSlot())
	require.False(t, view.engine.isJobAwaited(view.job), "the flush must stay paced")
}

// A full write buffer starts the flushes, and each ends before the next batch.
func TestCutMovesTheEndOfAFlushAndAddsNone(t *testing.T) {
	var durableSlots []state.Slot
	options := newTestOptions(vfs.NewMem())
	options.OnDurable = func(slot state.Slot) { durableSlots = append(durableSlots, slot) }
	storage := openTestStorage(t, options)
	memory := storage.Store.engine.Load().memory
	for slot := state.Slot(1); slot <= 30; slot++ {
		view, err := storage.Store.Apply(&state.WriteBatch{AppliedSlot: slot, Cut: slot == 15, Entries: []state.Entry{
			{Key: fmt.Sprint(slot), Value: make([]byte, memory.GetFlushBytes()/10), Version: 1}}})
		require.NoError(t, err)
		if view != nil {
			view.Close()
		}
		require.Eventually(t, func() bool { return !memory.IsFlushDue() }, time.Minute, time.Millisecond)
	}
	require.NoError(t, storage.Close())
	period := durableSlots[0]
	require.Equal(t, []state.Slot{period, 15, 15 + period, 30}, durableSlots)
}

// On a disk with a long latency, the number of reads determines how far a round gets.
func TestSpanOfAdjacentRowsCostsOneRead(t *testing.T) {
	var readCount atomic.Int64
	options := newTestOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, rows.FileSuffix) {
			readCount.Add(1)
		}
		return nil
	})))
	store, random, batch := openTestStorage(t, options).Store, storagetest.NewRandom(1), &state.WriteBatch{AppliedSlot: 1}
	for index := range 15 {
		batch.Entries = append(batch.Entries, state.Entry{Key: fmt.Sprintf("{large}/%02d", index), Value: storagetest.GenerateBytes(random, spanBytes/16), Version: 1})
	}
	applyBatch(t, store, batch)
	view := cutStore(t, store)
	defer view.Close()
	require.NoError(t, store.Flush())
	readCount.Store(0)
	rows, err := view.ComputeRowChecksums(SpanStart{Shard: testLayout.GetShard("{large}")})
	require.NoError(t, err)
	require.Len(t, rows, 15)
	require.EqualValues(t, 1, readCount.Load())
}
