package bench

import (
	"context"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/tools/bench/audit"
	"github.com/forestamp/forestamp/internal/tools/bench/bulk"
	"github.com/forestamp/forestamp/internal/tools/bench/load"
	"github.com/forestamp/forestamp/internal/tools/bench/report"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/tools/bench/summary"
	"github.com/forestamp/forestamp/internal/tools/bench/workload"
	"github.com/forestamp/forestamp/internal/tools/clienttxn"
	"github.com/forestamp/forestamp/internal/tools/history"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// memoryStore is a serial store in which a test can plant faults.
type memoryStore struct {
	mutex        sync.Mutex
	keys         map[string]txn.KeyState
	version      uint64
	tradeCount   int
	refusesReads bool
	// fault replaces the execution of every seventh trade.
	fault func(s *memoryStore, request *txn.Request) (*client.Result, error)
}

func (s *memoryStore) CommitAsync(transaction *client.Txn, callback func(*client.Result, error)) {
	callback(s.commitRequest(clienttxn.GetRequest(transaction)))
}

func (s *memoryStore) commitRequest(request *txn.Request) (*client.Result, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.refusesReads && request.IsReadOnly() {
		return nil, &client.Error{Code: client.CodeOverloaded}
	}
	if len(request.Conditions) > 0 {
		if s.tradeCount++; s.fault != nil && s.tradeCount%7 == 0 {
			return s.fault(s, request)
		}
	}
	return s.executeRequest(request, func(string) bool { return true })
}

// executeRequest applies the writes of request for which isApplied holds.
func (s *memoryStore) executeRequest(request *txn.Request, isApplied func(key string) bool) (*client.Result, error) {
	var plan txn.Plan
	new(txn.Planner).BuildPlan(&plan, request, topology.Layout{RegionCount: 1, GroupCount: 1, ShardCount: 1})
	s.version++
	input := txn.ReportInput{WriteVersion: s.version}
	for _, use := range plan.Keys {
		input.Keys = append(input.Keys, s.keys[use.Key])
	}
	var sortedKeys []string
	if len(plan.Scans) > 0 {
		sortedKeys = slices.Sorted(maps.Keys(s.keys))
	}
	for _, use := range plan.Scans {
		operation, scan := plan.Operations[use.Operation], txn.ScanResult{}
		for _, key := range sortedKeys {
			if strings.HasPrefix(key, use.Key) && key > operation.Target {
				if scan.More = len(scan.Rows) == operation.Limit; !scan.More {
					scan.Rows = append(scan.Rows, txn.Row{Key: key, Value: s.keys[key].Value, Version: s.keys[key].Version})
				}
			}
		}
		input.Scans = append(input.Scans, scan)
	}
	result, evaluation, err := plan.Evaluate(&input)
	if err != nil {
		return nil, err
	}
	for i, use := range plan.Keys {
		if evaluation.Written[i] && isApplied(use.Key) {
			if s.keys[use.Key] = evaluation.After[i]; evaluation.After[i].Version == 0 {
				delete(s.keys, use.Key)
			}
		}
	}
	return clienttxn.NewResult(result, client.Delivery{}), nil
}

// runOnMemoryStore runs the small scenario without waiting for its arrival times.
func runOnMemoryStore(t *testing.T, store *memoryStore, configure ...func(*Driver)) *report.Report {
	return runLoadOnMemoryStore(t, store, func(driver *Driver) { driver.GenerateLoad(t.Context(), time.Now().Add(-time.Minute)) }, configure...)
}

func runLoadOnMemoryStore(t *testing.T, store *memoryStore, generateLoad func(*Driver), configure ...func(*Driver)) *report.Report {
	description, err := scenario.ReadFile("testdata/small.toml")
	require.NoError(t, err)
	description.Client.Timeout = 1
	timeline := &load.Timeline{Origin: time.Now(), Recorder: history.NewRecorder(history.Source{})}
	committers := []load.Committer{store, store, store}
	driver := &Driver{
		Config: load.Config{
			Dataset: workload.NewDataset(description, 1, description.GetLayout(), ""), Share: workload.Share{Count: 1},
			Fractions: []float64{1, 1, 1}, Committers: committers, Timeline: timeline,
		},
		Session: bulk.NewSession(committers, timeline), Progress: NewProgress(io.Discard),
	}
	for _, edit := range configure {
		edit(driver)
	}
	require.NoError(t, driver.LoadData(t.Context()))
	require.NoError(t, driver.BeginRun(t.Context()))
	generateLoad(driver)
	measurements := &report.Measurements{Summary: summary.New(description)}
	driver.Conclude(t.Context(), []*Contribution{driver.GetContribution()}, measurements)
	measurements.Findings.Merge(driver.CheckReceipts(t.Context())...)
	result, err := timeline.Recorder.Check(history.Options{AllowInitialData: driver.ReusesData})
	AddHistoryResult(measurements, result, err)
	return report.New(description, measurements)
}

func TestCorrectStorePassesAndLatenessCounts(t *testing.T) {
	result := runOnMemoryStore(t, &memoryStore{keys: map[string]txn.KeyState{}})
	require.True(t, result.OK, "%+v %+v", result.Invariants, result.Checks)
	require.InEpsilon(t, 800, result.Trades.Count, 0.15)
	require.Positive(t, result.Trades.RejectedCount)
	require.Greater(t, result.GeneratorLateness.P50, 55_000.0)
	require.Equal(t, result.Trades.Count, result.Trades.LateCount, "latency runs from the scheduled arrival")
}

func TestAbortedRunReportsItsMeasuredDuration(t *testing.T) {
	result := runLoadOnMemoryStore(t, &memoryStore{keys: map[string]txn.KeyState{}}, func(driver *Driver) {
		ctx, abort := context.WithCancel(t.Context())
		abort()
		driver.GenerateLoad(ctx, time.Now().Add(time.Hour))
	})
	require.Zero(t, result.Duration)
	require.NoError(t, result.WriteJSON(io.Discard))
	var page strings.Builder
	require.NoError(t, result.WriteHTML(&page))
	require.Contains(t, page.String(), "aborted: 0.0 of 4 s were measured")
}

func TestAuditDetectsPlantedFaults(t *testing.T) {
	type fault = func(*memoryStore, *txn.Request) (*client.Result, error)
	applyAll := func(string) bool { return true }
	omitWrites := func(isOmitted func(request *txn.Request, key string) bool) fault {
		return func(s *memoryStore, request *txn.Request) (*client.Result, error) {
			return s.executeRequest(request, func(key string) bool { return !isOmitted(request, key) })
		}
	}
	for name, test := range map[string]struct {
		fault    fault
		expected []string // Invariants that must fail; if there are none, all must hold.
	}{
		"unknown outcomes": {fault: func(s *memoryStore, request *txn.Request) (*client.Result, error) {
			_, _ = s.executeRequest(request, func(string) bool { return s.tradeCount%2 == 0 })
			return nil, &client.Error{OutcomeUnknown: true}
		}},
		"lost commit":   {omitWrites(func(*txn.Request, string) bool { return true }), []string{audit.CommitsPresent, audit.Serializable}},
		"lost receipt":  {omitWrites(func(_ *txn.Request, key string) bool { return strings.HasPrefix(key, "{r") }), []string{audit.CommitsPresent}},
		"lost debit":    {omitWrites(func(r *txn.Request, key string) bool { return key == r.Operations[0].Key }), []string{audit.MoneyConserved}},
		"copied item":   {omitWrites(func(r *txn.Request, key string) bool { return key == r.Operations[2].Key }), []string{audit.SingleOwner}},
		"vanished item": {omitWrites(func(r *txn.Request, key string) bool { return key == r.Operations[2].Target }), []string{audit.SingleOwner}},
		"payment applied twice": {func(s *memoryStore, request *txn.Request) (*client.Result, error) {
			_, _ = s.executeRequest(&txn.Request{Conditions: request.Conditions, Operations: request.Operations[:2]}, applyAll)
			return s.executeRequest(request, applyAll)
		}, []string{audit.AppliedOnce}},
		"refused but applied": {func(s *memoryStore, request *txn.Request) (*client.Result, error) {
			_, _ = s.executeRequest(request, applyAll)
			return nil, &client.Error{Code: client.CodeOverloaded}
		}, []string{audit.AppliedOnce, audit.Serializable}},
		"overdraft": {func(s *memoryStore, request *txn.Request) (*client.Result, error) {
			_, _ = s.executeRequest(&txn.Request{Operations: []txn.Operation{{Kind: txn.Add, Key: request.Operations[0].Key, Delta: -1e6}}}, applyAll)
			return s.executeRequest(request, applyAll)
		}, []string{audit.NonNegative}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := runOnMemoryStore(t, &memoryStore{keys: map[string]txn.KeyState{}, fault: test.fault})
			var failed []string
			for _, invariant := range result.Invariants {
				if !invariant.OK {
					failed = append(failed, invariant.Name)
				}
			}
			require.Subset(t, failed, test.expected)
			require.Equal(t, test.expected == nil, result.InvariantsOK, "%+v", result.Invariants)

			var page strings.Builder
			require.NoError(t, result.WriteHTML(&page))
			beforeTables, _, _ := strings.Cut(page.String(), "<h2>")
			for _, name := range failed {
				require.Contains(t, beforeTables, "“"+name+"” is violated")
			}
		})
	}
}

func TestReadAfterLostCommitIsReportedWithoutTheHistory(t *testing.T) {
	result := runOnMemoryStore(t, &memoryStore{keys: map[string]txn.KeyState{}, fault: func(s *memoryStore, request *txn.Request) (*client.Result, error) {
		return s.executeRequest(request, func(string) bool { return false })
	}})
	require.Contains(t, result.Invariants[0].Examples[0], "missed trade")
}

func TestRefusedOrSkippedFinalReadIsNotVerifiedAndFails(t *testing.T) {
	for reason, configure := range map[string]func(*Driver){
		"the final read of the accounts failed": func(d *Driver) { d.Session.SetStallTimeout(0) },
		"skipped on request":                    func(d *Driver) { d.SkipVerification = true },
	} {
		result := runOnMemoryStore(t, &memoryStore{keys: map[string]txn.KeyState{}, refusesReads: true}, configure)
		require.False(t, result.InvariantsOK)
		for _, invariant := range result.Invariants {
			require.Zero(t, invariant.ViolationCount, invariant.Name)
		}
		var text strings.Builder
		require.NoError(t, result.WriteText(&text))
		require.Regexp(t, "FAIL +"+audit.CommitsPresent+": not verified: "+reason, text.String())
	}
}
