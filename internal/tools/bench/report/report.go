package report

import (
	"encoding/json"
	"io"
	"runtime"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/tools/bench/audit"
	"github.com/forestamp/forestamp/internal/tools/bench/load"
	"github.com/forestamp/forestamp/internal/tools/bench/monitor"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/tools/bench/summary"
)

// FormatVersion is the version of the JSON report.
const FormatVersion = 1

// Measurements is everything that the runs of a scenario produce.
type Measurements struct {
	Summary  *summary.Summary
	Findings audit.Findings
	// CheckedCallCount is the number of calls in the checked histories.
	CheckedCallCount int
	// PartialCheckCount is the sum of history.Report.PartialCheckCount.
	PartialCheckCount int
	// OmittedDuration is the part of the measured load that aborts prevented, summed over the runs.
	OmittedDuration time.Duration
	// GeneratorCPUTime covers time 0 to the end of the load.
	GeneratorCPUTime time.Duration
	// HostCPUTime is the busy time of the cores of the affinity mask in the same period, or 0 if it is not measured.
	HostCPUTime time.Duration
	// GeneratorCount is the number of load machines that drove an existing cluster, or else 0.
	GeneratorCount int
	// Servers is indexed by topology.NodeID, and nil if the servers were not observed.
	Servers []monitor.Observation
}

// Report is the result of a benchmark. The package comment describes its fields.
type Report struct {
	FormatVersion   int       `json:"format_version"`
	Scenario        string    `json:"scenario"`
	Seed            uint64    `json:"seed"`
	CreatedAt       time.Time `json:"created_at"`
	Duration        float64   `json:"duration_s"` // The mean over the runs.
	PlannedDuration float64   `json:"planned_duration_s"`
	RepeatCount     int       `json:"repeat_count"`
	GeneratorCount  int       `json:"generator_count,omitempty"`

	OK                bool                  `json:"ok"`
	InvariantsOK      bool                  `json:"invariants_ok"`
	Invariants        []audit.Invariant     `json:"invariants"`
	CheckedCallCount  int                   `json:"checked_call_count"`
	PartialCheckCount int                   `json:"partial_check_count"`
	Checks            []summary.CheckResult `json:"checks"`
	LatencyChecked    bool                  `json:"latency_checked"`

	CompletedPerSecond   float64  `json:"completed_per_s"`
	ServerCPUPerTrade    *float64 `json:"server_cpu_us_per_trade"`
	ServerPeakRSSMiB     *float64 `json:"server_peak_rss_mib"`
	GeneratorCPUPerTrade float64  `json:"generator_cpu_us_per_trade"`
	FastPathFraction     float64  `json:"fast_path_fraction"`
	RestampedFraction    float64  `json:"restamped_fraction"`
	RemoteResultFraction float64  `json:"remote_result_fraction"`
	GeneratorLateness    Lateness `json:"generator_lateness"`
	Host                 *Host    `json:"host,omitempty"`

	Regions     []Region   `json:"regions"`
	LostRegions []int      `json:"lost_regions,omitempty"`
	Trades      Statistics `json:"trades"`
	Reads       Statistics `json:"reads"`

	Breakdowns     []BreakdownRow    `json:"breakdowns"`
	LateCauses     []CauseRow        `json:"late_causes"`
	SlowestCauses  []CauseRow        `json:"slowest_causes"`
	PerTrade       *Costs            `json:"per_trade,omitempty"`
	Servers        []Server          `json:"servers,omitempty"`
	SlowEpisodes   []Episode         `json:"slow_episodes"`
	FailedEpisodes []FailedEpisode   `json:"failed_episodes"`
	ServerCounters map[string]uint64 `json:"server_counters"`
	Events         []Event           `json:"events"`
	Seconds        []Second          `json:"seconds"`
	SlowestTrades  []SlowTrade       `json:"slowest_trades"`

	summary *summary.Summary
}

// Statistics describes a set of requests.
type Statistics struct {
	Count             int64          `json:"count"`
	LateCount         int64          `json:"late_count"`
	P50Ratio          summary.Number `json:"p50_ratio"`
	P99Ratio          summary.Number `json:"p99_ratio"`
	P999Ratio         summary.Number `json:"p999_ratio"`
	P9999Ratio        summary.Number `json:"p9999_ratio"`
	MaxRatio          summary.Number `json:"max_ratio"`
	CommittedCount    int64          `json:"committed_count"`
	RejectedCount     int64          `json:"rejected_count"`
	RefusedCount      int64          `json:"refused_count"`
	UnavailableCount  int64          `json:"unavailable_count"`
	UnknownCount      int64          `json:"unknown_count"`
	NotSentCount      int64          `json:"not_sent_count"`
	HedgedCount       int64          `json:"hedged_count"`
	RetriedCount      int64          `json:"retried_count"`
	RestampedCount    int64          `json:"restamped_count"`
	RemoteResultCount int64          `json:"remote_result_count"`
	FastPathCount     int64          `json:"fast_path_count"`
}

// GetFailedCount returns the number of requests without a final result.
func (s Statistics) GetFailedCount() int64 { return s.Count - s.CommittedCount - s.RejectedCount }

// Region describes the trades of one region's clients.
type Region struct {
	Region      int     `json:"region"`
	FarthestRTT float64 `json:"farthest_rtt_ms"`
	Statistics
	Reads Statistics `json:"reads"`
}

// Lateness describes the time from scheduled arrivals to their submission.
type Lateness struct {
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P9999 float64 `json:"p9999_ms"`
	Max   float64 `json:"max_ms"`
}

// Host describes the mean CPU use of a host that runs the servers and the
// generator. A high OtherCores shows that the run did not have it to itself.
type Host struct {
	CoreCount  int     `json:"core_count"`
	BusyCores  float64 `json:"busy_cores"`
	OtherCores float64 `json:"other_cores"`
}

// Event is one occurrence of a scenario event. End is the end of the run if it is permanent.
type Event struct {
	Label string  `json:"label"`
	Start float64 `json:"start_s"`
	End   float64 `json:"end_s"`
}

func newStatistics(tally *summary.Tally) Statistics {
	ratios := tally.Ratios.GetQuantiles(0.5, 0.99, 0.999, 0.9999, 1)
	return Statistics{
		Count: tally.Ratios.Count, LateCount: tally.LateCount,
		P50Ratio: summary.Number(ratios[0]), P99Ratio: summary.Number(ratios[1]), P999Ratio: summary.Number(ratios[2]),
		P9999Ratio: summary.Number(ratios[3]), MaxRatio: summary.Number(ratios[4]),
		CommittedCount: tally.Outcomes[load.Committed], RejectedCount: tally.Outcomes[load.Rejected],
		RefusedCount: tally.Outcomes[load.Refused], UnavailableCount: tally.Outcomes[load.Unavailable],
		UnknownCount: tally.Outcomes[load.Unknown], NotSentCount: tally.Outcomes[load.NotSent],
		HedgedCount: tally.HedgedCount, RetriedCount: tally.RetriedCount,
		RestampedCount: tally.RestampedCount, RemoteResultCount: tally.RemoteCount, FastPathCount: tally.FastPathCount,
	}
}

func convertToMilliseconds(duration time.Duration) float64 { return float64(duration) / 1e6 }

// New returns the report of the scenario's runs.
func New(description *scenario.Scenario, measurements *Measurements) *Report {
	s := measurements.Summary
	r := &Report{
		FormatVersion: FormatVersion, Scenario: description.Name, Seed: description.Seed, CreatedAt: time.Now().UTC().Truncate(time.Second),
		PlannedDuration: float64(description.Duration), RepeatCount: description.RepeatCount, GeneratorCount: measurements.GeneratorCount,
		Invariants: measurements.Findings.GetInvariants(), CheckedCallCount: measurements.CheckedCallCount, PartialCheckCount: measurements.PartialCheckCount,
		Checks:      s.EvaluateChecks(description),
		LostRegions: slices.Compact(slices.Sorted(slices.Values(s.LostRegions))), Events: []Event{}, summary: s,
	}
	r.Duration = max(r.PlannedDuration-measurements.OmittedDuration.Seconds()/float64(r.RepeatCount), 0)
	r.LatencyChecked = slices.ContainsFunc(description.Checks, func(check scenario.Check) bool {
		return check.MaxP50Ratio != nil || check.MaxP9999Ratio != nil || check.Deadline != nil
	})
	r.InvariantsOK = !slices.ContainsFunc(r.Invariants, func(invariant audit.Invariant) bool { return !invariant.OK })
	r.OK = r.InvariantsOK && !slices.ContainsFunc(r.Checks, func(check summary.CheckResult) bool { return !check.OK })

	var trades, reads summary.Tally
	rtts := description.GetRTTTimeline()
	for region := range s.Trades {
		trades.Merge(&s.Trades[region])
		reads.Merge(&s.Reads[region])
		rtt := convertToMilliseconds(rtts.GetFarthestRTT(region, -scenario.WarmUp, -scenario.WarmUp))
		r.Regions = append(r.Regions, Region{region, rtt, newStatistics(&s.Trades[region]), newStatistics(&s.Reads[region])})
	}
	r.Trades, r.Reads = newStatistics(&trades), newStatistics(&reads)
	r.setRates(&trades, measurements)
	lateness := s.Lateness.GetQuantiles(0.5, 0.99, 0.9999, 1)
	r.GeneratorLateness = Lateness{lateness[0], lateness[1], lateness[2], lateness[3]}
	r.addSeconds(measurements.Servers)
	end := min(r.PlannedDuration, r.getMeasuredSeconds()) // No run lasted longer.
	for _, occurrence := range description.GetOccurrences() {
		if start := occurrence.Start.Seconds(); start <= end {
			r.Events = append(r.Events, Event{occurrence.Label, start, min(occurrence.End.Seconds(), end)})
		}
	}
	r.addSlowTrades(trades.GetCompletedCount())
	r.addCauses()
	r.addServers(measurements.Servers, trades.GetCompletedCount())
	return r
}

// getMeasuredSeconds returns the divisor of all rates. It is positive even after an abort during the warm-up.
func (r *Report) getMeasuredSeconds() float64 {
	return max(r.Duration*float64(r.RepeatCount), time.Millisecond.Seconds())
}

func (r *Report) setRates(trades *summary.Tally, measurements *Measurements) {
	seconds := r.getMeasuredSeconds()
	r.CompletedPerSecond = float64(trades.GetCompletedCount()) / seconds
	divisor := float64(max(trades.GetCompletedCount(), 1))
	r.FastPathFraction = float64(trades.FastPathCount) / divisor
	r.RestampedFraction = float64(trades.RestampedCount) / divisor
	r.RemoteResultFraction = float64(trades.RemoteCount) / divisor
	r.GeneratorCPUPerTrade = float64(measurements.GeneratorCPUTime.Microseconds()) / divisor
	var serverCPUSeconds float64
	var peakRSSBytes int64
	for _, server := range measurements.Servers {
		serverCPUSeconds, peakRSSBytes = serverCPUSeconds+server.Metrics[monitor.CPUMetric], max(peakRSSBytes, server.PeakRSSBytes)
	}
	if measurements.HostCPUTime > 0 && r.Duration > 0 {
		other := max((measurements.HostCPUTime-measurements.GeneratorCPUTime).Seconds()-serverCPUSeconds, 0)
		r.Host = &Host{runtime.NumCPU(), measurements.HostCPUTime.Seconds() / seconds, other / seconds}
	}
	if peakRSSBytes > 0 {
		r.ServerCPUPerTrade = new(serverCPUSeconds * 1e6 / divisor)
		r.ServerPeakRSSMiB = new(float64(peakRSSBytes) / (1 << 20))
	}
}

// SetNotVerified fails the report's invariant called name, and so the report.
func (r *Report) SetNotVerified(name, reason string) {
	var findings audit.Findings
	findings.Merge(r.Invariants...)
	findings.SetNotVerified(name, "%s", reason)
	r.Invariants, r.InvariantsOK, r.OK = findings.GetInvariants(), false, false
}

// WriteJSON writes the report as JSON.
func (r *Report) WriteJSON(output io.Writer) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(r)
}
