package server

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/forestamp/forestamp/internal/format/apicodec"
	"github.com/forestamp/forestamp/internal/server/hrtimer"
	"github.com/forestamp/forestamp/internal/txn"
)

const metricPrefix = "forestamp_"

var errorCodeLabels = map[txn.ErrorCode]string{
	txn.CodeInvalid: "invalid", txn.CodeOverloaded: "overloaded", txn.CodeUnavailable: "unavailable",
	txn.CodeIDReused: "id_reused", txn.CodeUnknown: "unknown", txn.CodeExpired: "expired",
}

// metrics holds what the server itself measures. statusCollector exports the rest.
type metrics struct {
	registry      *prometheus.Registry
	recentLatency *latencyWindow

	requestSeconds, clientSeconds, clientReadSeconds, logSyncSeconds prometheus.Histogram
	stepSeconds                                                      *prometheus.HistogramVec

	committedResults, failedResults, fastPathResults, restampedResults prometheus.Counter
	errorCounts                                                        map[txn.ErrorCode]prometheus.Counter
	droppedFrames, installedSnapshots                                  prometheus.Counter
}

func newMetrics(s *Server) *metrics {
	m := &metrics{registry: prometheus.NewRegistry(), recentLatency: newLatencyWindow(hrtimer.Now()), errorCounts: map[txn.ErrorCode]prometheus.Counter{}}
	m.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), statusCollector{s})
	factory := promauto.With(m.registry)
	newHistogram := func(name, help string, buckets []float64) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: metricPrefix + name, Help: help, Buckets: buckets})
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	newCounters := func(name, help, label string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + name, Help: help}, []string{label})
	}
	m.requestSeconds = newHistogram("request_duration_seconds", "Time from a call's arrival at this coordinator to its result.", listLatencyBuckets())
	m.clientSeconds = newHistogram("client_latency_seconds", "Latency of writes as clients report it, with retries and hedges; over an hour without a result. "+
		"For other clients, the time that this node took.", listLatencyBuckets())
	m.clientReadSeconds = newHistogram("client_read_latency_seconds", "As client_latency_seconds, for read-only requests.", listLatencyBuckets())
	m.logSyncSeconds = newHistogram("log_sync_duration_seconds", "Time to append and sync one chunk of the vote log.", prometheus.ExponentialBuckets(125e-6, 2, 16))
	m.stepSeconds = factory.NewHistogramVec(prometheus.HistogramOpts{Name: metricPrefix + "loop_iteration_duration_seconds",
		Help: "Duration of one step of a role. The rate of the sum is the role's utilization.", Buckets: prometheus.ExponentialBuckets(125e-6, 2, 12)}, []string{"role"})

	results := newCounters("results_total", "Calls that ended with a result.", "outcome")
	m.committedResults, m.failedResults = results.WithLabelValues("committed"), results.WithLabelValues("condition_failed")
	m.fastPathResults = newCounter("fast_path_results_total", "Results whose slot was decided by a fast quorum.")
	m.restampedResults = newCounter("restamped_results_total", "Results that needed more than one timestamp.")
	errorCounts := newCounters("call_errors_total", "Calls that ended without a result. Refusals have code overloaded or unavailable.", "code")
	for code, label := range errorCodeLabels {
		m.errorCounts[code] = errorCounts.WithLabelValues(label)
	}
	discarded := newCounters("discarded_frames_total", "Received frames and messages that did not fit in a role's queue.", "reason")
	m.droppedFrames = discarded.WithLabelValues("not_queued")
	m.installedSnapshots = newCounter("installed_snapshots_total", "Snapshots that replaced this replica's store.")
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

func (s *Server) observeClientLatency(latency time.Duration, isReadOnly bool) {
	if isReadOnly {
		s.metrics.clientReadSeconds.Observe(latency.Seconds())
		return
	}
	s.metrics.clientSeconds.Observe(latency.Seconds())
	s.metrics.recentLatency.recordLatency(latency, hrtimer.Now())
	if latency < apicodec.NoResultLatency {
		s.metrics.recentLatency.resultCount.Add(1)
	}
}

// recordReply runs in the coordinator role.
func (m *metrics) recordReply(reply *txn.Reply, latency time.Duration) {
	if reply.Err != nil {
		m.errorCounts[reply.Err.Code].Inc()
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
