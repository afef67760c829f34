package metrics

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/apicodec"
	"github.com/forestamp/forestamp/internal/txn"
)

func TestLatencyWindowExpiresWhileTheProcessIsSuspended(t *testing.T) {
	window := newLatencyWindow(0)
	for range 3 {
		window.recordLatency(200*time.Millisecond, time.Hour)
		window.resultCount.Add(1)
	}
	summary := window.getSummary(time.Hour + 2*time.Second)
	require.InDelta(t, 0.3, summary.ResultsPerS, 1e-9)
	require.InEpsilon(t, 200, summary.P9999Ms, 0.01)

	window.recordLatency(200*time.Millisecond, time.Hour+2*time.Second)
	window.resultCount.Add(1)
	summary = window.getSummary(time.Hour + 27*time.Second)
	require.Zero(t, summary.ResultsPerS)
	require.Zero(t, summary.P9999Ms)
}

func TestResultRateCountsEachAnsweredWriteOnce(t *testing.T) {
	m := NewSet()
	m.recentLatency.startedAt += time.Hour // No interval ends during the test.
	for range 3 {                          // A write, its hedge and a read.
		m.RecordReply(&txn.Reply{Result: &txn.Result{}}, time.Second)
	}
	m.ObserveClientLatency(time.Second, false)
	m.ObserveClientLatency(time.Second, true)
	m.ObserveClientLatency(apicodec.NoResultLatency, false)
	require.EqualValues(t, 1, m.recentLatency.resultCount.Load())
	require.EqualValues(t, 1, m.recentLatency.getSummary(m.recentLatency.startedAt+time.Second).FailuresPerS)
}

func TestLatencyWindowResolvesAndForgetsTheTail(t *testing.T) {
	window := newLatencyWindow(0)
	for range 99_980 {
		window.recordLatency(100*time.Millisecond, 0)
	}
	for range 20 {
		window.recordLatency(400*time.Millisecond, 0)
	}
	window.resultCount.Add(100_000)
	summary := window.getSummary(latencyInterval)
	require.InEpsilon(t, 100, summary.P99Ms, 0.01)
	require.InEpsilon(t, 400, summary.P9999Ms, 0.01)
	require.InEpsilon(t, 100_000, summary.ResultsPerS, 0.01)
	for interval := range time.Duration(latencyIntervalCount) {
		window.recordLatency(time.Millisecond, (interval+1)*latencyInterval)
		window.resultCount.Add(1)
		summary = window.getSummary((interval + 2) * latencyInterval)
	}
	require.InEpsilon(t, 1, summary.P9999Ms, 0.01)
	require.InEpsilon(t, 1, summary.ResultsPerS, 0.01)
}
