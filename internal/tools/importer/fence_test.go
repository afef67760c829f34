package importer

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/testkit/localclustertest"
	"github.com/forestamp/forestamp/internal/tools/localcluster"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

func loadRecords(ctx context.Context, committer Committer, layout topology.Layout, records ...Record) error {
	source := &generatedSource{recordCount: len(records), getRecord: func(index int) Record { return records[index] }}
	_, err := Load(ctx, source, new(Checkpoint), Options{Committer: NewFencedSession(committer, layout), Layout: layout})
	return err
}

// The loads share no file, so they stand for a resumed one as well as for one on another host.
func TestBatchOfAnEndedImportCannotApplyAfterALaterImport(t *testing.T) {
	cluster := localclustertest.StartParallel(t, localcluster.Options{RegionCount: 1, GroupCount: 2})
	c, err := client.New(GetClientOptions(client.Options{Endpoints: cluster.GetEndpoints(0)}))
	require.NoError(t, err)
	defer c.Close()
	for key, isDelayed := range map[string]bool{"delayed": true, "applied": false} {
		var unanswered *client.Txn
		require.ErrorContains(t, loadRecords(t.Context(), CommitterFunc(func(ctx context.Context, transaction *client.Txn) (*client.Result, error) {
			if transaction.Operations[0].Key != key {
				return c.Commit(ctx, transaction)
			}
			unanswered = transaction
			return nil, errors.New("crash")
		}), cluster.GetLayout(), Record{key, []byte("earlier")}), "crash")
		unanswered.ID, err = c.NewRequestID(t.Context())
		require.NoError(t, err)
		if !isDelayed {
			cluster.RequireCommit(c, unanswered)
		}

		require.NoError(t, loadRecords(t.Context(), c, cluster.GetLayout(), Record{key, []byte("later")}))
		result, err := cluster.RetryCommit(c, unanswered)
		require.NoError(t, err)
		require.Equal(t, !isDelayed, result.IsCommitted())
		cluster.RequireCommit(c, client.NewTxn().IfValue(key, []byte("later")))
	}

	// Another load overwrites the fence while the batch of a running one is on its way.
	runOtherLoad := sync.OnceFunc(func() { assert.NoError(t, loadRecords(t.Context(), c, cluster.GetLayout(), Record{"{a}other", nil})) })
	attemptCount := 0
	require.NoError(t, loadRecords(t.Context(), CommitterFunc(func(ctx context.Context, transaction *client.Txn) (*client.Result, error) {
		if transaction.Operations[0].Key == "{a}running" {
			attemptCount++
			runOtherLoad()
		}
		return c.Commit(ctx, transaction)
	}), cluster.GetLayout(), Record{"{a}running", nil}))
	require.Equal(t, 2, attemptCount)
	cluster.RequireCommit(c, client.NewTxn().IfExists("{a}running").IfExists("{a}other"))
}

// modelStore applies each request ID at most once, and checks the conditions on versions.
type modelStore struct {
	mutex         sync.Mutex
	rows          map[string]client.Row
	results       map[client.RequestID]*client.Result
	lastVersion   uint64
	lastID        uint64
	writtenValues map[string][]string // By key, oldest first.
}

func newModelStore() *modelStore {
	return &modelStore{rows: map[string]client.Row{}, results: map[client.RequestID]*client.Result{}, writtenValues: map[string][]string{}}
}

// assignID returns a copy of transaction that has an ID.
func (s *modelStore) assignID(transaction *client.Txn) *client.Txn {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sent := &client.Txn{ID: transaction.ID, Conditions: slices.Clone(transaction.Conditions), Operations: slices.Clone(transaction.Operations)}
	if s.lastID++; sent.ID == (client.RequestID{}) {
		copy(sent.ID[:], fmt.Sprint(s.lastID))
	}
	return sent
}

func (s *modelStore) Commit(_ context.Context, transaction *client.Txn) (*client.Result, error) {
	transaction = s.assignID(transaction)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if result := s.results[transaction.ID]; result != nil {
		return result, nil
	}
	result, firstKey := new(client.Result), transaction.Operations[0].Key
	for _, condition := range transaction.Conditions {
		if firstKey = condition.Key; s.rows[firstKey].Version != condition.Version {
			result.Failure = client.FailureCondition
		}
	}
	for index := 0; index < len(transaction.Operations) && result.IsCommitted(); index++ {
		switch operation := transaction.Operations[index]; operation.Kind {
		case client.OperationGet:
			result.Operations = append(result.Operations, client.OperationResult{Value: s.rows[operation.Key].Value})
		case client.OperationDelete:
			delete(s.rows, operation.Key)
		default:
			s.lastVersion++
			s.rows[operation.Key] = client.Row{Value: operation.Value, Version: s.lastVersion}
			s.writtenValues[operation.Key] = append(s.writtenValues[operation.Key], string(operation.Value))
		}
	}
	result.Versions, s.results[transaction.ID] = []client.KeyVersion{{Key: firstKey, After: s.rows[firstKey].Version}}, result
	return result, nil
}

// Attempts time out and apply up to a minute later. Each load but the last is interrupted, and the next starts at once, beside a load of other keys.
func TestLastLoadPrevailsOverAllDelayedAttempts(t *testing.T) {
	const keyCount, loadCount = 300, 3
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			store, random := newModelStore(), rand.New(rand.NewPCG(seed, 1))
			var randomMutex sync.Mutex
			drawDuration := func(limit time.Duration) time.Duration {
				randomMutex.Lock()
				defer randomMutex.Unlock()
				return time.Duration(random.Int64N(int64(limit)))
			}
			var background sync.WaitGroup
			network := CommitterFunc(func(ctx context.Context, transaction *client.Txn) (*client.Result, error) {
				sent := store.assignID(transaction)
				if delay := drawDuration(time.Second); delay < 700*time.Millisecond {
					time.Sleep(delay)
					return store.Commit(ctx, sent)
				}
				background.Go(func() {
					time.Sleep(drawDuration(time.Minute))
					_, _ = store.Commit(ctx, sent) // Nobody receives the result.
				})
				time.Sleep(2 * maxAttemptLatency)
				return nil, &client.Error{Code: client.CodeUnknown, OutcomeUnknown: true, Delivery: client.Delivery{RequestID: sent.ID}}
			})
			generateRecords := func(prefix string, value byte) (records []Record) {
				for index := range 3 * keyCount {
					records = append(records, Record{fmt.Sprint(prefix, index%keyCount), slices.Repeat([]byte{value, byte(index / keyCount)}, 1<<10)})
				}
				return records
			}
			background.Go(func() {
				assert.NoError(t, loadRecords(t.Context(), network, testLayout, generateRecords("other", 0)...), "seed %d", seed)
			})
			for load := range byte(loadCount - 1) {
				ctx, interrupt := context.WithCancel(t.Context())
				background.Go(func() { _ = loadRecords(ctx, network, testLayout, generateRecords("key", load)...) }) // It may have finished.
				time.Sleep(drawDuration(10 * time.Second))
				interrupt()
			}
			require.NoError(t, loadRecords(t.Context(), network, testLayout, generateRecords("key", loadCount)...), "seed %d", seed)
			background.Wait()
			for index := range keyCount {
				require.Equal(t, []byte{loadCount, 2}, store.rows[fmt.Sprint("key", index)].Value[:2], "seed %d", seed)
				require.Equal(t, []byte{0, 2}, store.rows[fmt.Sprint("other", index)].Value[:2], "seed %d", seed)
			}
		})
	}
}

func TestInterruptedLoadSendsNoBatchWithAVersionThatItLearnsLater(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	store := newModelStore()
	runLaterLoad := sync.OnceFunc(func() { assert.NoError(t, loadRecords(t.Context(), store, testLayout, Record{"key", []byte("later")})) })
	require.ErrorIs(t, loadRecords(ctx, CommitterFunc(func(ctx context.Context, transaction *client.Txn) (*client.Result, error) {
		interrupt()
		runLaterLoad()
		return store.Commit(ctx, transaction)
	}), testLayout, Record{"key", []byte("earlier")}), context.Canceled)
	require.Equal(t, "later", string(store.rows["key"].Value))
}

func TestInterruptedLoadWaitsBrieflyForItsAttempts(t *testing.T) {
	for latency, expectedCount := range map[time.Duration]int64{maxInterruptionDelay / 2: 1, attemptTimeout: 0} {
		synctest.Test(t, func(t *testing.T) {
			ctx, interrupt := context.WithCancel(t.Context())
			defer interrupt()
			session := newMockSession(CommitterFunc(func(ctx context.Context, _ *client.Txn) (*client.Result, error) {
				interrupt()
				select {
				case <-time.After(latency):
					return &client.Result{}, nil
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			}))
			source := &generatedSource{recordCount: 1, getRecord: func(int) Record { return Record{Key: "key"} }}
			recordCount, _ := Load(ctx, source, new(Checkpoint), Options{Committer: session, Layout: testLayout})
			require.Equal(t, expectedCount, recordCount)
		})
	}
}

func TestLoadOverwritesOnlyTheFencesOfGroupsThatItWrites(t *testing.T) {
	store := newModelStore()
	require.NoError(t, loadRecords(t.Context(), store, testLayout, newGroupRecord(1, 0, 1)))
	require.Len(t, store.rows, 2)
	require.Contains(t, store.rows, txn.NewImportFenceKey(1))
}

func TestLateBatchCannotApplyAfterItsShardHasMoved(t *testing.T) {
	store, before := newModelStore(), topology.Layout{RegionCount: 1, GroupCount: 2, ShardCount: 2}
	var late *client.Txn
	require.Error(t, loadRecords(t.Context(), CommitterFunc(func(ctx context.Context, transaction *client.Txn) (*client.Result, error) {
		if transaction.Operations[0].Key != "key" {
			return store.Commit(ctx, transaction)
		}
		late = transaction
		return nil, errors.New("crash")
	}), before, Record{"key", []byte("earlier")}))

	shard := uint32(before.GetShard("key"))
	session := NewFencedSession(store, before.WithChanges(2, []topology.GroupPhase{topology.Active, topology.Active}, map[uint32]uint32{shard: 1 - shard}))
	session.FencesAllGroups = true
	_, err := session.Commit(t.Context(), client.NewTxn().Put("key", []byte("later")))
	require.NoError(t, err)
	result, err := store.Commit(t.Context(), late)
	require.NoError(t, err)
	require.False(t, result.IsCommitted())
}

// Group 1 is removed after each number of calls in turn. A later load, which lacks that group and has a new one, must still stop the batch.
func TestSessionReplacesTheFenceOfARemovedGroup(t *testing.T) {
	before := topology.Layout{RegionCount: 1, GroupCount: 2, ShardCount: 2}
	after := before.WithChanges(2, []topology.GroupPhase{topology.Active, topology.Removed, topology.Active}, map[uint32]uint32{1: 2})
	key := "key"
	for before.GetKeyGroup(key) != 1 {
		key += "x"
	}
	for _, fencesAllGroups := range []bool{false, true} {
		for callsBeforeRemoval := range 2 {
			store, groupCallCount := newModelStore(), 0
			var late *client.Txn
			session := NewFencedSession(CommitterFunc(func(ctx context.Context, transaction *client.Txn) (*client.Result, error) {
				fenceKey := transaction.Operations[0].Key
				if len(transaction.Conditions) > 0 {
					fenceKey = transaction.Conditions[0].Key
				}
				if fenceKey == txn.NewImportFenceKey(1) {
					if groupCallCount++; groupCallCount > callsBeforeRemoval {
						return nil, &client.Error{Code: client.CodeInvalid, Message: txn.NewRemovedGroupError(1).Message}
					}
				} else if len(transaction.Conditions) > 0 {
					late = transaction
					return nil, errors.New("crash")
				}
				return store.Commit(ctx, transaction)
			}), before)
			session.FencesAllGroups = fencesAllGroups
			_, err := session.Commit(t.Context(), client.NewTxn().Put(key, []byte("earlier")))
			require.EqualError(t, err, "crash")
			require.Greater(t, groupCallCount, callsBeforeRemoval)

			session = NewFencedSession(store, after)
			session.FencesAllGroups = true
			_, err = session.Commit(t.Context(), client.NewTxn().Put(key, []byte("later")))
			require.NoError(t, err)
			require.Contains(t, store.rows, txn.NewImportFenceKey(2))
			result, err := store.Commit(t.Context(), late)
			require.NoError(t, err)
			require.False(t, result.IsCommitted())
		}
	}
}

func TestSessionReplacesOnlyAnExpiredRequestID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sentIDs []client.RequestID
		codes := []client.ErrorCode{client.CodeUnknown, client.CodeOverloaded, client.CodeExpired, client.CodeUnknown}
		_, err := newMockSession(CommitterFunc(func(_ context.Context, transaction *client.Txn) (*client.Result, error) {
			if sentIDs = append(sentIDs, transaction.ID); len(sentIDs) > len(codes) {
				return &client.Result{}, nil
			}
			code := codes[len(sentIDs)-1]
			return nil, &client.Error{Code: code, OutcomeUnknown: code == client.CodeUnknown, Delivery: client.Delivery{RequestID: client.RequestID{byte(len(sentIDs))}}}
		})).Commit(t.Context(), client.NewTxn().Put("key", nil))
		require.NoError(t, err)
		require.Equal(t, []client.RequestID{{}, {1}, {1}, {}, {4}}, sentIDs)
	})
}

func TestFencedSessionFailsAfterTheStallTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*defaultStallTimeout)
		defer cancel()
		startedAt, refusal := time.Now(), &client.Error{Code: client.CodeUnavailable}
		_, err := newMockSession(CommitterFunc(func(context.Context, *client.Txn) (*client.Result, error) {
			return nil, refusal
		})).Commit(ctx, client.NewTxn().Put("key", nil))
		require.ErrorIs(t, err, refusal)
		require.InDelta(t, defaultStallTimeout, time.Since(startedAt), float64(time.Second))
	})
}
