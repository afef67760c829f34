package server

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
	s := &Server{}
	s.metrics = newMetrics(s)
	s.metrics.recentLatency.startedAt += time.Hour // No interval ends during the test.
	for range 3 {                                  // A write, its hedge and a read.
		s.metrics.recordReply(&txn.Reply{Result: &txn.Result{}}, time.Second)
	}
	s.observeClientLatency(time.Second, false)
	s.observeClientLatency(time.Second, true)
	s.observeClientLatency(apicodec.NoResultLatency, false)
	require.EqualValues(t, 1, s.metrics.recentLatency.resultCount.Load())
}
