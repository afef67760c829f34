package importer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/testkit/knownbug"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

var errCrash = errors.New("crash")

// resumableLoad is one run of an import with a checkpoint file.
type resumableLoad struct {
	path    string
	layout  topology.Layout
	options ReceiptOptions
}

func newResumableLoad(t *testing.T, layout topology.Layout) resumableLoad {
	return resumableLoad{path: filepath.Join(t.TempDir(), "checkpoint"), layout: layout, options: ReceiptOptions{IsSupported: true}}
}

func (l resumableLoad) loadRecords(ctx context.Context, committer Committer, records ...Record) error {
	checkpoint, err := OpenCheckpoint(l.path, "cluster", "")
	if err != nil {
		return err
	}
	session := NewFencedSession(committer, l.layout)
	receipts, err := ReadReceipts(ctx, session, checkpoint, l.options)
	if err == nil {
		source := &generatedSource{recordCount: len(records), getRecord: func(index int) Record { return records[index] }}
		_, err = Load(ctx, source, checkpoint, Options{Committer: session, Receipts: receipts, Layout: l.layout})
	}
	return err
}

// loseBatchResults commits each batch, and reports a crash instead of its result.
func loseBatchResults(committer Committer) Committer {
	return CommitterFunc(func(ctx context.Context, transaction *client.Txn) (*client.Result, error) {
		result, err := committer.Commit(ctx, transaction)
		if err == nil && len(transaction.Conditions) > 0 {
			return nil, errCrash
		}
		return result, err
	})
}

func TestResumedLoadKeepsAnUpdateOfALoadedKey(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 1, GroupCount: 2})
	c, err := client.New(GetClientOptions(client.Options{Endpoints: cluster.GetEndpoints(0)}))
	require.NoError(t, err)
	defer c.Close()
	load, records := newResumableLoad(t, cluster.GetLayout()), []Record{{"{a}balance", []byte("100")}, {"{a}item", nil}, {"{b}balance", []byte("7")}}
	require.ErrorIs(t, load.loadRecords(t.Context(), loseBatchResults(c), records[:2]...), errCrash)
	cluster.RequireCommit(c, client.NewTxn().Add("{a}balance", 5).Move("{a}item", "{b}item"))

	require.NoError(t, load.loadRecords(t.Context(), c, records...))
	cluster.RequireCommit(c, client.NewTxn().IfValue("{a}balance", []byte("105")).IfAbsent("{a}item").IfValue("{b}balance", []byte("7")))
	receiptKey := txn.NewImportReceiptKey(load.layout.GetKeyGroup("{a}"), openTestCheckpoint(t, load.path).ReceiptID, 0)
	require.False(t, cluster.RequireCommit(c, client.NewTxn().Get(receiptKey)).Operations[0].Found)
}

// Attempts time out or expire, and apply up to a minute later. Each run but the last is killed, and the next has another layout.
func TestKilledLoadsWriteEachRecordOnceAndInOrder(t *testing.T) {
	const recordCount, keyCount, runCount = 3000, 1100, 4
	records, expected := make([]Record, recordCount), map[string][]string{}
	for index := range records {
		key, value := fmt.Sprint("key", index%keyCount), fmt.Sprintf("%1024d", index)
		records[index], expected[key] = Record{key, []byte(value)}, append(expected[key], value)
	}
	for seed := range uint64(15) {
		synctest.Test(t, func(t *testing.T) {
			store, random, load := newModelStore(), rand.New(rand.NewPCG(seed, 1)), newResumableLoad(t, testLayout)
			var randomMutex sync.Mutex
			drawDuration := func(limit time.Duration) time.Duration {
				randomMutex.Lock()
				defer randomMutex.Unlock()
				return time.Duration(random.Int64N(int64(limit)))
			}
			var background sync.WaitGroup
			connectStore := func(isKilled *atomic.Bool) Committer {
				return CommitterFunc(func(ctx context.Context, transaction *client.Txn) (*client.Result, error) {
					if isKilled.Load() {
						return nil, errCrash
					}
					sent := store.assignID(transaction)
					switch delay := drawDuration(time.Second); {
					case delay < 100*time.Millisecond && len(sent.Conditions) > 0:
						_, _ = store.Commit(ctx, sent) // Its result is lost, and expires.
						return nil, &client.Error{Code: client.CodeExpired, OutcomeUnknown: true, Delivery: client.Delivery{RequestID: sent.ID}}
					case delay < 800*time.Millisecond || len(sent.Conditions) == 0:
						defer time.Sleep(delay)
						return store.Commit(ctx, sent)
					}
					background.Go(func() {
						time.Sleep(drawDuration(10 * time.Second))
						_, _ = store.Commit(ctx, sent) // Nobody receives the result.
					})
					time.Sleep(2 * maxAttemptLatency)
					return nil, &client.Error{Code: client.CodeUnknown, OutcomeUnknown: true, Delivery: client.Delivery{RequestID: sent.ID}}
				})
			}
			for run := range runCount - 1 {
				var isKilled atomic.Bool
				killed := load
				background.Go(func() { _ = killed.loadRecords(t.Context(), connectStore(&isKilled), records...) }) // It may have finished.
				time.Sleep(drawDuration(6*time.Second) + time.Nanosecond)
				isKilled.Store(true)
				data, err := os.ReadFile(load.path)
				require.NoError(t, err)
				load.path, load.layout.ShardCount = fmt.Sprint(load.path, run), load.layout.ShardCount+1
				require.NoError(t, os.WriteFile(load.path, data, 0o600))
			}
			require.NoError(t, load.loadRecords(t.Context(), connectStore(new(atomic.Bool)), records...), "seed %d", seed)
			background.Wait()
			maps.DeleteFunc(store.writtenValues, func(key string, _ []string) bool { return topology.IsSystemKey(key) })
			assert.True(t, maps.EqualFunc(expected, store.writtenValues, slices.Equal), "seed %d", seed)
		})
	}
}

func TestResumedLoadRefusesInputThatDiffersFromItsReceipts(t *testing.T) {
	store, load := newModelStore(), newResumableLoad(t, testLayout)
	records := []Record{{"{a}1", nil}, {"{a}2", nil}}
	require.ErrorIs(t, load.loadRecords(t.Context(), loseBatchResults(store), records...), errCrash)
	for _, changed := range [][]Record{records[:1], {records[0], {"{a}3", nil}}} {
		require.ErrorContains(t, load.loadRecords(t.Context(), store, changed...), "the first 2 records differ")
	}
	require.NoError(t, load.loadRecords(t.Context(), store, records...))
	require.Len(t, store.writtenValues["{a}2"], 1)
}

func TestRefusedResumptionChangesNeitherTheCheckpointNorTheCluster(t *testing.T) {
	store, load := newModelStore(), newResumableLoad(t, testLayout)
	lostKey := "lost"
	for testLayout.GetKeyGroup(lostKey) == testLayout.GetKeyGroup("{a}") {
		lostKey += "x"
	}
	records := []Record{{"{a}1", nil}, {lostKey, make([]byte, maxBatchBytes)}, {"{a}2", nil}, {"{a}3", nil}}
	synctest.Test(t, func(t *testing.T) {
		require.ErrorIs(t, load.loadRecords(t.Context(), CommitterFunc(func(ctx context.Context, transaction *client.Txn) (*client.Result, error) {
			if slices.ContainsFunc(transaction.Operations, func(operation client.Operation) bool { return operation.Key == lostKey }) {
				time.Sleep(time.Second)
				return nil, errCrash
			}
			return loseBatchResults(store).Commit(ctx, transaction)
		}), records...), errCrash)
	})
	require.Contains(t, store.rows, "{a}3")
	expected := openTestCheckpoint(t, load.path)
	for index := range records {
		changed := slices.Clone(records)
		changed[index].Value = append([]byte("changed"), changed[index].Value...)
		for _, input := range [][]Record{changed, changed[:index+1], records[:index]} {
			require.ErrorContains(t, load.loadRecords(t.Context(), store, input...), "the first 4 records differ")
			require.Equal(t, expected, openTestCheckpoint(t, load.path))
			require.NotContains(t, store.rows, lostKey)
		}
	}
	require.NoError(t, load.loadRecords(t.Context(), store, records...))
	for _, record := range records {
		require.Len(t, store.writtenValues[record.Key], 1, record.Key)
	}
}

func TestResumedLoadWithoutReceiptsRewritesNothingByDefault(t *testing.T) {
	before := topology.Layout{RegionCount: 1, GroupCount: 2, ShardCount: 2}
	record := Record{Key: "key"}
	for before.GetKeyGroup(record.Key) != 1 {
		record.Key += "x"
	}
	for name, isSupported := range map[string]bool{"version 5": false, "removed group": true} {
		for _, isInterrupted := range []bool{false, true} {
			store, load := newModelStore(), newResumableLoad(t, before)
			if load.options.IsSupported = isSupported; isInterrupted {
				require.ErrorIs(t, load.loadRecords(t.Context(), loseBatchResults(store), record), errCrash, name)
			} else {
				require.NoError(t, load.loadRecords(t.Context(), store, record), name)
			}
			if isSupported {
				load.layout = before.WithChanges(2, []topology.GroupPhase{topology.Active, topology.Removed}, map[uint32]uint32{1: 0})
			}
			if load.options.AllowsRewrite = false; isInterrupted {
				require.ErrorIs(t, load.loadRecords(t.Context(), store, record), ErrUncertainRecords, name)
				require.Len(t, store.writtenValues[record.Key], 1, name)
				load.options.AllowsRewrite = true
			}
			require.NoError(t, load.loadRecords(t.Context(), store, record, Record{Key: "next"}), name)
			require.Contains(t, store.rows, "next", name)
			require.Equal(t, isSupported, openTestCheckpoint(t, load.path).ReceiptID != 0, name)
		}
	}
}

func TestRunningLoadRepeatsNoAppliedBatchBeforeVersion6(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, load := newModelStore(), newResumableLoad(t, testLayout)
		load.options.IsSupported = false
		require.NoError(t, load.loadRecords(t.Context(), CommitterFunc(func(ctx context.Context, transaction *client.Txn) (*client.Result, error) {
			sent := store.assignID(transaction)
			result, err := store.Commit(ctx, sent)
			if len(store.writtenValues["key"]) == 1 {
				return nil, &client.Error{Code: client.CodeExpired, OutcomeUnknown: true, Delivery: client.Delivery{RequestID: sent.ID}}
			}
			return result, err
		}), Record{Key: "key"}))
		var violation error
		if count := len(store.writtenValues["key"]); count > 1 {
			violation = fmt.Errorf("the record is written %d times", count)
		}
		knownbug.ExpectFailure(t, "resumed_import_overwrites_update", violation)
	})
}
