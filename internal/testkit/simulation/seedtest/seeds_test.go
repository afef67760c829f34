package seedtest

import (
	"bytes"
	"flag"
	"regexp"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/testkit/simulation"
)

var (
	seedCount      = flag.Uint64("seeds", 600, "number of seeds that TestFixedSeeds runs")
	failurePattern = flag.String("stop-at", "", "regular expression for the failure at which a range of seeds stops")
)

func TestSeedsThatDiscardStores(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	var discardCount, skipCount, erasureCount uint64
	simulation.RunRange(simulation.FirstDiscardSeed, *seedCount/6, runtime.GOMAXPROCS(0), func(report simulation.Report) bool {
		if report.Err != nil {
			t.Error(report.Err)
		}
		discardCount, skipCount = discardCount+report.Counters["simulator_store_discarded"], skipCount+report.Counters["simulator_slots_skipped"]
		erasureCount += report.Counters["simulator_store_discarded_for_erasure"]
		return true
	})
	if discardCount == 0 || skipCount == 0 || erasureCount == 0 {
		t.Errorf("%d stores were discarded, %d of them for erasure, and %d skipped slots, expected some of each", discardCount, erasureCount, skipCount)
	}
}

func TestFixedSeeds(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	counters := map[string]uint64{}
	for _, kind := range simulation.ListFaultKinds() {
		counters["simulator_"+kind] = 0
	}
	for _, name := range []string{
		"partial_broadcast", "snapshot_installed", "quorum_trusted", "quorum_intact", "quorum_all",
		"retry", "hedge", "concurrent_duplicate", "trade_burst", "cut_written", "cut_withdrawn", "mailbox_full", "restart_in_outage", "commit_in_outage",
		"result", "no_effect", "unknown", "expired", "id_reused",
	} {
		counters["simulator_"+name] = 0
	}
	simulation.RunRange(1, *seedCount, runtime.GOMAXPROCS(0), func(report simulation.Report) bool {
		if report.Err != nil {
			t.Error(report.Err)
		}
		for name, count := range report.Counters {
			counters[name] += count
		}
		return report.Err == nil || !regexp.MustCompile(*failurePattern).MatchString(report.Err.Error())
	})
	if t.Failed() {
		return
	}
	delete(counters, "attempts_refused") // Required by the seeds with an administrator.
	delete(counters, "wrong_owners")     // Required by TestSeedsThatMoveShards.
	delete(counters, "read_mismatches")  // It fails a seed.
	for name, count := range counters {
		if count == 0 {
			t.Errorf("no seed reaches the event %s", name)
		}
	}
}

// The other tests have these seeds too. This is the one that -short runs.
func TestFirstSeedsOfEachRange(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	for firstSeed, count := range map[uint64]uint64{
		1: 30, simulation.FirstDiscardSeed: 3, simulation.FirstAdministratorSeed: 3, simulation.FirstRangeSeed: 3, simulation.FirstMoveSeed: 2,
		simulation.FirstTopologySeed: 1, simulation.FirstReplacementSeed: 6, simulation.FirstAvailabilitySeed: 2,
	} {
		simulation.RunRange(firstSeed, count, runtime.GOMAXPROCS(0), func(report simulation.Report) bool {
			return assert.NoError(t, report.Err)
		})
	}
}

func TestSameSeedGivesSameTrace(t *testing.T) {
	t.Parallel()
	traceHashes := map[uint64]bool{}
	for seed := range uint64(20) {
		var firstLog, secondLog bytes.Buffer
		first, second := simulation.Run(seed, simulation.Options{Log: &firstLog}), simulation.Run(seed, simulation.Options{Log: &secondLog})
		require.Equal(t, first, second)
		require.True(t, bytes.Equal(firstLog.Bytes(), secondLog.Bytes()), "seed %d gives different logs", seed)
		require.Equal(t, first, simulation.Run(seed, simulation.Options{}), "logging changes the run")
		traceHashes[first.TraceHash] = true
	}
	require.Greater(t, len(traceHashes), 15)
}
