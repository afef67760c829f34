package metrics

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const (
	// The window holds latencyIntervalCount complete intervals and the current one.
	latencyIntervalCount = 10
	latencyInterval      = time.Second
	maxRecordedLatency   = time.Minute
)

// latencyWindow summarizes recent results. It is safe for concurrent use.
type latencyWindow struct {
	startedAt                 time.Duration
	resultCount, failureCount atomic.Int64 // Of the current interval.

	mutex                       sync.Mutex
	histogram                   *hdrhistogram.WindowedHistogram // In microseconds.
	resultCounts, failureCounts [latencyIntervalCount]int64     // By interval index, modulo the length.
	intervalIndex               int64                           // Of the current interval, from startedAt.
	summary                     *adminv1.Latency                // Nil until it is requested in the current interval.
}

func newLatencyWindow(now time.Duration) *latencyWindow {
	return &latencyWindow{startedAt: now, histogram: hdrhistogram.NewWindowed(latencyIntervalCount+1, 1, maxRecordedLatency.Microseconds(), 2)}
}

// advanceWindow also expires the intervals in which the process did not run.
func (w *latencyWindow) advanceWindow(now time.Duration) {
	index := int64((now - w.startedAt) / latencyInterval)
	for w.intervalIndex = max(w.intervalIndex, index-latencyIntervalCount-1); w.intervalIndex < index; w.intervalIndex++ {
		w.resultCounts[w.intervalIndex%latencyIntervalCount], w.summary = w.resultCount.Swap(0), nil
		w.failureCounts[w.intervalIndex%latencyIntervalCount] = w.failureCount.Swap(0)
		w.histogram.Rotate()
	}
}

func (w *latencyWindow) recordLatency(latency, now time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.advanceWindow(now)
	_ = w.histogram.Current.RecordValue(min(latency, maxRecordedLatency).Microseconds()) // Fails only out of range.
}

// getSummary returns a summary that is at most one interval old. It must be called at least that often.
func (w *latencyWindow) getSummary(now time.Duration) *adminv1.Latency {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.advanceWindow(now); w.summary == nil {
		merged := w.histogram.Merge()
		getPercentile := func(percentile float64) float64 { return float64(merged.ValueAtPercentile(percentile)) / 1000 }
		getRate := func(counts [latencyIntervalCount]int64) (rate float64) {
			for _, count := range counts {
				rate += float64(count)
			}
			return rate / (float64(min(max(w.intervalIndex, 1), latencyIntervalCount)) * latencyInterval.Seconds())
		}
		w.summary = &adminv1.Latency{
			ResultsPerS: getRate(w.resultCounts), FailuresPerS: getRate(w.failureCounts),
			P50Ms: getPercentile(50), P99Ms: getPercentile(99), P9999Ms: getPercentile(99.99),
		}
	}
	return w.summary
}
