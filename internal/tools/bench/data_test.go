package bench

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/tools/bench/audit"
	"github.com/forestamp/forestamp/internal/txn"
)

func TestReusedDataKeepsItsInvariantsChecked(t *testing.T) {
	store := &memoryStore{keys: map[string]txn.KeyState{}}
	var driver *Driver
	var log strings.Builder
	reuseData := func(d *Driver) {
		log.Reset()
		driver, d.ReusesData, d.Progress = d, true, NewProgress(&log)
	}
	requirePass := func(expectedLog string) {
		result := runOnMemoryStore(t, store, reuseData)
		require.True(t, result.InvariantsOK, "%+v", result.Invariants)
		require.Contains(t, log.String(), expectedLog)
	}
	requirePass("loading")

	store.fault = func(s *memoryStore, request *txn.Request) (*client.Result, error) {
		_, _ = s.executeRequest(request, func(string) bool { return s.tradeCount%2 == 0 })
		return nil, &client.Error{Code: client.CodeUnknown, OutcomeUnknown: true}
	}
	runOnMemoryStore(t, store, reuseData, func(d *Driver) { d.SkipVerification = true })
	store.fault = nil
	requirePass("this is run 3")
	require.NotRegexp(t, "loading|reading all accounts", log.String())

	require.NoError(t, driver.BeginRun(t.Context())) // As by a run that is then killed.
	requirePass("reading all accounts")

	keys := slices.Sorted(maps.Keys(store.keys))
	delete(store.keys, keys[slices.IndexFunc(keys, func(key string) bool { return strings.Contains(key, "}/i/") })])
	require.False(t, runOnMemoryStore(t, store, reuseData).InvariantsOK, "an item was lost between two runs")
	require.NoError(t, driver.BeginRun(t.Context()))
	require.ErrorContains(t, driver.LoadData(t.Context()), audit.SingleOwner)
}
