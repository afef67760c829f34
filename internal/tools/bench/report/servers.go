package report

import (
	"fmt"
	"maps"
	"slices"

	"github.com/forestamp/forestamp/internal/tools/bench/monitor"
	"github.com/forestamp/forestamp/internal/tools/bench/summary"
	"github.com/forestamp/forestamp/internal/topology"
)

// Server describes one server during the load.
type Server struct {
	Name       string  `json:"name"`
	Region     int     `json:"region"`
	Group      int     `json:"group"`
	CPUCores   float64 `json:"cpu_cores"`
	PeakRSSMiB float64 `json:"peak_rss_mib"`

	DecisionLag     Gauge   `json:"decision_lag_ms"`
	ExecutionLag    Gauge   `json:"execution_lag_ms"`
	Headroom        Gauge   `json:"headroom_ms"`
	MeanLogSync     float64 `json:"mean_log_sync_ms"`
	UnansweredCount int     `json:"unanswered_status_count"`

	// CoordinatedShare is the fraction of all trades that were sent to it first.
	CoordinatedShare float64 `json:"coordinated_share"`
	Late             Shares  `json:"late"`
	Slowest          Shares  `json:"slowest"`

	Counters map[string]uint64  `json:"counters"`
	Metrics  map[string]float64 `json:"metrics"`
}

// Gauge describes the samples of a value.
type Gauge struct {
	Mean float64 `json:"mean"`
	Max  float64 `json:"max"`
}

func newGauge(samples monitor.Gauge, count int) Gauge {
	return Gauge{samples.Sum / float64(max(count, 1)), samples.Max}
}

func (g Gauge) String() string { return fmt.Sprintf("%.0f/%.0f", g.Mean, g.Max) }

// Shares holds the fractions of a set of trades that involved a server; see summary.Involvement.
type Shares struct {
	Coordinator float64 `json:"coordinator_share"`
	Participant float64 `json:"participant_share"`
}

func newShares(counts summary.Involvement, tradeCount int64) Shares {
	divisor := float64(max(tradeCount, 1))
	return Shares{float64(counts.CoordinatedCount) / divisor, float64(counts.ParticipantCount) / divisor}
}

func (s Shares) String() string {
	return fmt.Sprintf("%.1f/%.1f", 100*s.Coordinator, 100*s.Participant)
}

// Costs holds sums over all servers, per completed trade.
type Costs struct {
	FrameCount       float64            `json:"frames"`
	PeerBytes        float64            `json:"peer_bytes"`
	CrossRegionBytes float64            `json:"cross_region_bytes"`
	AllocationCount  float64            `json:"allocations"`
	AllocatedBytes   float64            `json:"allocated_bytes"`
	DiskBytes        float64            `json:"disk_bytes"`
	Counters         map[string]float64 `json:"counters"`
}

func (r *Report) addServers(observations []monitor.Observation, completedCount int64) {
	if observations == nil {
		return
	}
	slowest := r.getSlowestTrades()
	var slowestInvolvements summary.Involvements
	for _, trade := range slowest {
		slowestInvolvements.AddTrade(&trade.Sample, trade.Groups, len(r.Regions))
	}
	var all monitor.Samples
	metrics, divisor := map[string]float64{}, float64(max(completedCount, 1))
	for id, o := range observations {
		var samples monitor.Samples
		for index := range o.Seconds {
			samples.Merge(&o.Seconds[index])
		}
		all.Merge(&samples)
		for name, increase := range o.Metrics {
			metrics[name] += increase / divisor
		}
		node := topology.NodeID(id)
		r.Servers = append(r.Servers, Server{
			Name: o.Name, Region: o.Region, Group: o.Group, PeakRSSMiB: float64(o.PeakRSSBytes) / (1 << 20),
			CPUCores:    o.Metrics[monitor.CPUMetric] / r.getMeasuredSeconds(),
			DecisionLag: newGauge(samples.DecisionLag, samples.Count), ExecutionLag: newGauge(samples.ExecutionLag, samples.Count),
			Headroom: newGauge(samples.Headroom, samples.Count), UnansweredCount: samples.UnansweredCount,
			MeanLogSync:      1000 * o.Metrics[monitor.LogSyncMetric+"_sum"] / max(o.Metrics[monitor.LogSyncMetric+"_count"], 1),
			CoordinatedShare: newShares(r.summary.Involvements.Get(node), r.Trades.Count).Coordinator,
			Late:             newShares(r.summary.LateInvolvements.Get(node), r.Trades.LateCount),
			Slowest:          newShares(slowestInvolvements.Get(node), int64(len(slowest))),
			Counters:         samples.Counters, Metrics: o.Metrics,
		})
	}
	slices.SortStableFunc(r.Servers, func(a, b Server) int { return a.Region - b.Region })
	r.ServerCounters, r.PerTrade = all.Counters, &Costs{
		FrameCount: metrics[monitor.SentFramesMetric], PeerBytes: metrics[monitor.SentBytesMetric], DiskBytes: metrics[monitor.DiskBytesMetric],
		CrossRegionBytes: metrics[monitor.CrossRegionBytesMetric],
		AllocationCount:  metrics[monitor.AllocationMetric], AllocatedBytes: metrics[monitor.AllocatedBytesMetric], Counters: map[string]float64{},
	}
	for name, count := range all.Counters {
		r.PerTrade.Counters[name] = float64(count) / divisor
	}
}

func (r *Report) getServerTable() *table {
	t := newTable("Servers: times are mean/max in ms; late and slowest 0.01% are its share in % as coordinator/participant",
		"server", "cores", "RSS MiB", "decision lag", "execution lag", "headroom", "fsync", "unanswered", "coordinated %", "late", "slowest")
	for _, s := range r.Servers {
		t.addRow(s.Name, fmt.Sprintf("%.2f", s.CPUCores), int(s.PeakRSSMiB), s.DecisionLag, s.ExecutionLag, s.Headroom,
			fmt.Sprintf("%.1f", s.MeanLogSync), s.UnansweredCount, fmt.Sprintf("%.1f", 100*s.CoordinatedShare), s.Late, s.Slowest)
	}
	return t
}

// countersPerRow keeps the table of counters short.
const countersPerRow = 3

func (r *Report) getCounterTable() *table {
	t := &table{Title: "Protocol counters of all servers: total, per trade"}
	for names := range slices.Chunk(slices.Sorted(maps.Keys(r.ServerCounters)), countersPerRow) {
		var cells []any
		for _, name := range names {
			cells = append(cells, name, r.ServerCounters[name], fmt.Sprintf("%.3g", r.PerTrade.Counters[name]))
		}
		t.addRow(cells...)
	}
	return t
}
