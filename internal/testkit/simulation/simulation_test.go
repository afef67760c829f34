package simulation

import (
	"bytes"
	"flag"
	"regexp"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	seedCount      = flag.Uint64("seeds", 600, "number of seeds that TestFixedSeeds runs")
	failurePattern = flag.String("stop-at", "", "regular expression for the failure at which TestFixedSeeds stops")
)

func TestFixedSeeds(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	counters := map[string]uint64{}
	for _, kind := range faultKinds {
		counters["simulator_"+kind.name] = 0
	}
	for _, name := range []string{
		"partial_broadcast", "snapshot_installed", "quorum_trusted", "quorum_intact", "quorum_all",
		"retry", "hedge", "concurrent_duplicate", "trade_burst", "cut_written", "cut_withdrawn", "mailbox_full", "restart_in_outage", "commit_in_outage",
		"result", "no_effect", "unknown", "expired", "id_reused",
	} {
		counters["simulator_"+name] = 0
	}
	RunRange(1, *seedCount, runtime.GOMAXPROCS(0), func(report Report) bool {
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
	for name, count := range counters {
		if count == 0 {
			t.Errorf("no seed reaches the event %s", name)
		}
	}
}

func TestSameSeedGivesSameTrace(t *testing.T) {
	t.Parallel()
	traceHashes := map[uint64]bool{}
	for seed := range uint64(20) {
		var firstLog, secondLog bytes.Buffer
		first, second := Run(seed, Options{Log: &firstLog}), Run(seed, Options{Log: &secondLog})
		require.Equal(t, first, second)
		require.True(t, bytes.Equal(firstLog.Bytes(), secondLog.Bytes()), "seed %d gives different logs", seed)
		require.Equal(t, first, Run(seed, Options{}), "logging changes the run")
		traceHashes[first.TraceHash] = true
	}
	require.Greater(t, len(traceHashes), 15)
}

func TestScaleRunAnswersEveryTrade(t *testing.T) {
	idle, loaded, err := RunScale(3, 100, 500*time.Millisecond)
	require.NoError(t, err)
	require.Positive(t, loaded.TradeCount)
	require.Equal(t, loaded.TradeCount, loaded.ResultCount)
	require.Greater(t, loaded.BytesPerSecond, idle.BytesPerSecond)
}
