package server

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const (
	latencyIntervalCount = 10
	latencyInterval      = time.Second
	maxRecordedLatency   = time.Minute
)

// latencyWindow summarizes the latency of recent results. Only the coordinator's steps use it.
type latencyWindow struct {
	histogram *hdrhistogram.WindowedHistogram // In microseconds.
	starts    []time.Duration                 // Of the intervals in histogram, oldest first.
	summary   *adminv1.Latency
}

func newLatencyWindow() *latencyWindow {
	return &latencyWindow{
		histogram: hdrhistogram.NewWindowed(latencyIntervalCount, 1, maxRecordedLatency.Microseconds(), 2),
		starts:    []time.Duration{0},
		summary:   &adminv1.Latency{},
	}
}

func (w *latencyWindow) recordLatency(latency time.Duration) {
	_ = w.histogram.Current.RecordValue(min(latency, maxRecordedLatency).Microseconds()) // Fails only out of range.
}

// getSummary returns the summary as of the end of the last interval.
func (w *latencyWindow) getSummary(now time.Duration) *adminv1.Latency {
	if now-w.starts[len(w.starts)-1] < latencyInterval {
		return w.summary
	}
	merged := w.histogram.Merge()
	getPercentile := func(percentile float64) float64 { return float64(merged.ValueAtPercentile(percentile)) / 1000 }
	w.summary = &adminv1.Latency{
		ResultsPerS: float64(merged.TotalCount()) / (now - w.starts[0]).Seconds(),
		P50Ms:       getPercentile(50), P99Ms: getPercentile(99), P9999Ms: getPercentile(99.99),
	}
	w.histogram.Rotate()
	w.starts = append(w.starts[max(len(w.starts)+1-latencyIntervalCount, 0):], now)
	return w.summary
}
