// Package metrics holds the counters and histograms that the parts of a server update.
package metrics

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/forestamp/forestamp/internal/format/apicodec"
	"github.com/forestamp/forestamp/internal/server/hrtimer"
	"github.com/forestamp/forestamp/internal/txn"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const Prefix = "forestamp_"

var errorCodeLabels = map[txn.ErrorCode]string{
	txn.CodeInvalid: "invalid", txn.CodeOverloaded: "overloaded", txn.CodeUnavailable: "unavailable",
	txn.CodeIDReused: "id_reused", txn.CodeUnknown: "unknown", txn.CodeExpired: "expired", txn.CodeFrozen: "frozen", txn.CodeTooStale: "too_stale",
}

// Set holds what the server itself measures. Package monitoring exports the rest.
type Set struct {
	Registry      *prometheus.Registry
	recentLatency *latencyWindow

	requestSeconds, clientSeconds, clientReadSeconds, LogSyncSeconds prometheus.Histogram
	StepSeconds                                                      *prometheus.HistogramVec

	committedResults, failedResults, fastPathResults, restampedResults prometheus.Counter
	ErrorCounts                                                        map[txn.ErrorCode]prometheus.Counter
	DroppedFrames, InstalledSnapshots, UnverifiedSnapshots             prometheus.Counter
}

// NewSet returns a Set with its own Registry.
func NewSet() *Set {
	m := &Set{Registry: prometheus.NewRegistry(), recentLatency: newLatencyWindow(hrtimer.Now()), ErrorCounts: map[txn.ErrorCode]prometheus.Counter{}}
	m.Registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(m.Registry)
	newHistogram := func(name, help string, buckets []float64) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: Prefix + name, Help: help, Buckets: buckets})
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: Prefix + name, Help: help})
	}
	newCounters := func(name, help, label string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: Prefix + name, Help: help}, []string{label})
	}
	m.requestSeconds = newHistogram("request_duration_seconds", "Time from a call's arrival at this coordinator to its result.", listLatencyBuckets())
	m.clientSeconds = newHistogram("client_latency_seconds", "Latency of writes as clients report it, with retries and hedges; over an hour without a result. "+
		"For other clients, the time that this node took.", listLatencyBuckets())
	m.clientReadSeconds = newHistogram("client_read_latency_seconds", "As client_latency_seconds, for read-only requests.", listLatencyBuckets())
	m.LogSyncSeconds = newHistogram("log_sync_duration_seconds", "Time to append and sync one chunk of the vote log.", prometheus.ExponentialBuckets(125e-6, 2, 16))
	m.StepSeconds = factory.NewHistogramVec(prometheus.HistogramOpts{Name: Prefix + "loop_iteration_duration_seconds",
		Help: "Duration of one step of a role. The rate of the sum is the role's utilization.", Buckets: prometheus.ExponentialBuckets(125e-6, 2, 12)}, []string{"role"})

	results := newCounters("results_total", "Calls that ended with a result.", "outcome")
	m.committedResults, m.failedResults = results.WithLabelValues("committed"), results.WithLabelValues("condition_failed")
	m.fastPathResults = newCounter("fast_path_results_total", "Results whose slot was decided by a fast quorum.")
	m.restampedResults = newCounter("restamped_results_total", "Results that needed more than one timestamp.")
	errorCounts := newCounters("call_errors_total", "Calls that ended without a result. Refusals have code overloaded or unavailable.", "code")
	for code, label := range errorCodeLabels {
		m.ErrorCounts[code] = errorCounts.WithLabelValues(label)
	}
	discarded := newCounters("discarded_frames_total", "Received frames and messages that did not fit in a role's queue.", "reason")
	m.DroppedFrames = discarded.WithLabelValues("not_queued")
	m.InstalledSnapshots = newCounter("installed_snapshots_total", "Snapshots that replaced this replica's store.")
	m.UnverifiedSnapshots = newCounter("unverified_snapshots_total", "Installed snapshots with rows that no second peer confirmed.")
	return m
}

// listLatencyBuckets returns bounds from 2 ms to 16 s that are 9% apart, which
// is then the largest error of any quantile, p99.99 included.
func listLatencyBuckets() []float64 {
	bounds := prometheus.ExponentialBuckets(0.002, math.Exp2(1.0/8), 13*8+1)
	for index, bound := range bounds {
		bounds[index] = math.Round(bound*1e5) / 1e5
	}
	return bounds
}

func (m *Set) ObserveClientLatency(latency time.Duration, isReadOnly bool) {
	if isReadOnly {
		m.clientReadSeconds.Observe(latency.Seconds())
		return
	}
	m.clientSeconds.Observe(latency.Seconds())
	m.recentLatency.recordLatency(latency, hrtimer.Now())
	if latency < apicodec.NoResultLatency {
		m.recentLatency.resultCount.Add(1)
	} else {
		m.recentLatency.failureCount.Add(1)
	}
}

// RecordReply runs in the coordinator role.
func (m *Set) RecordReply(reply *txn.Reply, latency time.Duration) {
	if reply.Err != nil {
		m.ErrorCounts[reply.Err.Code].Inc()
		return
	}
	m.requestSeconds.Observe(latency.Seconds())
	if reply.Result.IsCommitted() {
		m.committedResults.Inc()
	} else {
		m.failedResults.Inc()
	}
	if reply.Trace.FastPath {
		m.fastPathResults.Inc()
	}
	if reply.Trace.AttemptCount > 1 {
		m.restampedResults.Inc()
	}
}

// GetRecentLatency returns a summary that is at most a second old. It must be called at least that often.
func (m *Set) GetRecentLatency() *adminv1.Latency { return m.recentLatency.getSummary(hrtimer.Now()) }
