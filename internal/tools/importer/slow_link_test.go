package importer

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/txn"
)

// newSharedLink returns a committer whose concurrent attempts divide bytesPerSecond, and end after attemptTimeout.
func newSharedLink(bytesPerSecond int) CommitterFunc {
	const stepsPerSecond = 20
	var attemptCount atomic.Int64
	return func(_ context.Context, transaction *client.Txn) (*client.Result, error) {
		attemptCount.Add(1)
		defer attemptCount.Add(-1)
		unsentBytes := 0
		for index := range transaction.Operations {
			unsentBytes += len(transaction.Operations[index].Value)
		}
		for startedAt := time.Now(); unsentBytes > 0; {
			if time.Since(startedAt) >= attemptTimeout {
				return nil, &client.Error{Code: client.CodeUnavailable}
			}
			time.Sleep(time.Second / stepsPerSecond)
			unsentBytes -= bytesPerSecond / stepsPerSecond / int(attemptCount.Load())
		}
		return &client.Result{}, nil
	}
}

// newMockSession returns a session whose batches go to link, and whose fences no other load changes.
func newMockSession(link Committer) *FencedSession {
	var version atomic.Uint64
	return NewFencedSession(CommitterFunc(func(ctx context.Context, transaction *client.Txn) (*client.Result, error) {
		if len(transaction.Conditions) == 0 {
			return &client.Result{Versions: []client.KeyVersion{{After: version.Add(1)}}}, nil
		}
		return link.Commit(ctx, transaction)
	}), testLayout)
}

func TestLoadRunsAtTheRateOfASlowLink(t *testing.T) {
	const recordCount = 40
	for _, link := range []struct{ valueBytes, bytesPerSecond int }{{txn.MaxValueBytes, 250_000}, {txn.MaxValueBytes, 1_250_000}, {maxBatchBytes, 64_000}} {
		t.Run(fmt.Sprint(link), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				source := &generatedSource{recordCount: recordCount, getRecord: func(index int) Record { return newGroupRecord(0, index, link.valueBytes) }}
				checkpoint, startedAt := openTestCheckpoint(t, filepath.Join(t.TempDir(), "checkpoint")), time.Now()
				_, err := Load(t.Context(), source, checkpoint, Options{Committer: newMockSession(newSharedLink(link.bytesPerSecond)), Layout: testLayout})
				require.NoError(t, err)
				require.InEpsilon(t, recordCount*link.valueBytes/link.bytesPerSecond, time.Since(startedAt).Seconds(), 0.25)
			})
		})
	}
}

func TestLoadOfSmallRecordsFinishesOnALinkTooSlowForAFullBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &generatedSource{recordCount: 5000, getRecord: func(index int) Record { return newGroupRecord(0, index, 200) }}
		_, err := Load(t.Context(), source, new(Checkpoint), Options{Committer: newMockSession(newSharedLink(16_000)), Layout: testLayout})
		require.NoError(t, err)
	})
}

func TestQueuedBatchesDoNotCommitLongAfterARefusedOne(t *testing.T) {
	for _, refusalDuration := range []time.Duration{time.Millisecond, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			var isFirstCommitted atomic.Bool
			var lateCount atomic.Int64
			link, startedAt, value := newSharedLink(1_250_000), time.Now(), make([]byte, maxBatchBytes)
			session := newMockSession(CommitterFunc(func(ctx context.Context, transaction *client.Txn) (*client.Result, error) {
				if transaction.Operations[0].Key == "0" {
					if time.Since(startedAt) < refusalDuration {
						return nil, &client.Error{Code: client.CodeOverloaded}
					}
					defer isFirstCommitted.Store(true)
				} else if !isFirstCommitted.Load() && time.Since(startedAt) > maxCheckpointLag {
					lateCount.Add(1)
				}
				return link(ctx, transaction)
			}))
			var workers sync.WaitGroup
			for index := range DefaultConcurrency {
				workers.Go(func() {
					_, err := session.Commit(t.Context(), client.NewTxn().Put(fmt.Sprint(index), value))
					assert.NoError(t, err)
				})
				synctest.Wait()
			}
			workers.Wait()
			require.Zero(t, lateCount.Load())
		})
	}
}

func TestLoadBoundsTheBytesOfLargeBatchesInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var inFlightBytes atomic.Int64
		committer := CommitterFunc(func(context.Context, *client.Txn) (*client.Result, error) {
			defer inFlightBytes.Add(-txn.MaxValueBytes)
			if byteCount := int(inFlightBytes.Add(txn.MaxValueBytes)); byteCount > testLayout.GroupCount*DefaultConcurrency*maxBatchBytes {
				return nil, fmt.Errorf("%d bytes are in flight", byteCount)
			}
			time.Sleep(time.Millisecond)
			return &client.Result{}, nil
		})
		value := make([]byte, txn.MaxValueBytes)
		source := &generatedSource{recordCount: 1000, getRecord: func(index int) Record { return Record{fmt.Sprint(index), value} }}
		_, err := Load(t.Context(), source, new(Checkpoint), Options{Committer: committer, Layout: testLayout})
		require.NoError(t, err)
	})
}

func TestBatchThatTimesOutIsDividedOnlyOnceItCannotApply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, link := newModelStore(), newSharedLink(16_000)
		var unanswered []*client.Txn
		var records []Record
		for _, value := range []string{"earlier", "later"} {
			for index := range txn.MaxOperationCount {
				records = append(records, Record{fmt.Sprint("{a}", index), fmt.Appendf(nil, "%-200s", value)})
			}
		}
		require.NoError(t, loadRecords(t.Context(), CommitterFunc(func(ctx context.Context, transaction *client.Txn) (*client.Result, error) {
			sent := store.assignID(transaction)
			if _, err := link(ctx, sent); err != nil {
				unanswered = append(unanswered, sent)
				return nil, &client.Error{Code: client.CodeUnknown, OutcomeUnknown: true, Delivery: client.Delivery{RequestID: sent.ID}}
			}
			return store.Commit(ctx, sent)
		}), testLayout, records...))
		require.NotEmpty(t, unanswered)
		for _, transaction := range unanswered {
			result, err := store.Commit(t.Context(), transaction)
			require.NoError(t, err)
			require.False(t, result.IsCommitted())
		}
		for _, record := range records[txn.MaxOperationCount:] {
			require.Equal(t, record.Value, store.rows[record.Key].Value)
		}
	})
}

func TestLoadFinishesIfItsLinkTurnsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fastBatchCount, batchCount = 500, 600
		fast, slow, value := newSharedLink(1<<30), newSharedLink(16_000), make([]byte, 16<<10)
		var attemptCount atomic.Int64
		session := newMockSession(CommitterFunc(func(ctx context.Context, transaction *client.Txn) (*client.Result, error) {
			if attemptCount.Add(1) <= fastBatchCount {
				return fast(ctx, transaction)
			}
			return slow(ctx, transaction)
		}))
		source := &generatedSource{recordCount: batchCount * maxBatchBytes / len(value), getRecord: func(index int) Record { return Record{fmt.Sprint("{a}", index), value} }}
		_, err := Load(t.Context(), source, new(Checkpoint), Options{Committer: session, Layout: testLayout})
		require.NoError(t, err)
	})
}
