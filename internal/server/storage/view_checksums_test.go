package storage

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/internal/state"
)

// computePassChecksums returns the spans of all shards, from rounds of 2 MiB, after the large shard's rows and changes.
func computePassChecksums(t *testing.T, changes ...state.Entry) (spans []SpanChecksum) {
	store, random, batch := openTestStorage(t, newTestOptions(vfs.NewMem())).Store, newRandom(1), &state.WriteBatch{AppliedSlot: 1}
	for index := range 500 {
		batch.Entries = append(batch.Entries,
			state.Entry{Key: fmt.Sprintf("{large}/%03d", index), Value: generateBytes(random, 10_000), Version: 1},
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

// countFlushes applies two minutes of batches, with a cut every 5 s if hasCuts. Time is simulated.
func countFlushes(t *testing.T, batchBytes int, hasCuts bool) (flushCount int) {
	synctest.Test(t, func(t *testing.T) {
		const batchCount, batchInterval, batchesPerCut = 1200, 100 * time.Millisecond, 50
		options := newTestOptions(vfs.NewMem())
		options.FlushInterval, options.OnDurable = DefaultFlushInterval, func(state.Slot) { flushCount++ }
		storage, value := openTestStorage(t, options), make([]byte, batchBytes)
		var readers errgroup.Group
		for slot := range state.Slot(batchCount) {
			time.Sleep(batchInterval)
			view, err := storage.Store.Apply(&state.WriteBatch{
				AppliedSlot: slot + 1, Cut: hasCuts && slot%batchesPerCut == 0, Entries: []state.Entry{{Key: fmt.Sprint(slot % 100), Value: value, Version: 1}}})
			require.NoError(t, err)
			if view != nil {
				readers.Go(func() error {
					defer view.Close()
					_, _, err := view.ComputeSpanChecksums(t.Context(), SpanStart{}, 1<<20, time.Second)
					return err
				})
			}
		}
		require.NoError(t, errors.Join(readers.Wait(), storage.Close()))
	})
	return flushCount
}

func TestFrequentCutsAddNoPeriodicFlush(t *testing.T) {
	require.InEpsilon(t, countFlushes(t, 10, false), countFlushes(t, 10, true), 0.15)
}

// Here a full write buffer starts the flushes. A cut shortens one, by half on average.
func TestCutAddsLessThanOneFlushUnderLoad(t *testing.T) {
	const cutCount = 24
	withoutCuts, withCuts := countFlushes(t, 80_000, false), countFlushes(t, 80_000, true)
	require.Less(t, withCuts, withoutCuts+cutCount*3/4)
}
