package report

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/tools/bench/audit"
	"github.com/forestamp/forestamp/internal/tools/bench/load"
	"github.com/forestamp/forestamp/internal/tools/bench/monitor"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/tools/bench/summary"
	"github.com/forestamp/forestamp/internal/tools/bench/workload"
)

func TestReportFormats(t *testing.T) {
	description, err := scenario.ReadFile("../testdata/small.toml")
	require.NoError(t, err)
	description.Checks = []scenario.Check{{Basis: "<script>", Window: scenario.Window{0, 4}, Regions: []int{0}, MaxP50Ratio: new(1.0)}}
	description.Events = []scenario.Event{{Kind: scenario.EventPause, At: 2, Duration: new(scenario.Milliseconds(300)), Targets: []string{"r0n1"}}}
	samples := []*load.Sample{
		{Latency: 20_000, Outcome: load.Committed, FastPath: true},
		{Latency: 20_000, Outcome: load.Rejected},
		{Scheduled: 2100 * time.Millisecond, Latency: 80_000, Headroom: 10_000, VoteWait: 10_000, HedgeDelay: 50_000, Outcome: load.Committed},
		{Outcome: load.Unknown},
	}
	measurements := &Measurements{
		Summary: summary.Summarize(workload.NewDataset(description, 1, description.GetLayout(), ""), slices.Values(samples)),
		Servers: []monitor.Observation{monitor.NewObservation("first", 0, 0, 4)},
	}
	server := &measurements.Servers[0]
	server.PeakRSSBytes, server.Metrics[monitor.CPUMetric], server.Metrics[monitor.DiskBytesMetric] = 5<<20, 0.003, 600
	server.Seconds[2] = monitor.Samples{Count: 2, ExecutionLag: monitor.Gauge{Sum: 80, Max: 70}, Counters: map[string]uint64{"pulls": 6}}
	require.True(t, New(description, measurements).OK)
	measurements.Findings.AddViolation(audit.MoneyConserved, "the sum changed")
	result := New(description, measurements)
	require.Equal(t, "pause r0n1", result.SlowEpisodes[1].Event)
	require.Equal(t, summary.Breakdown{Total: 80, Headroom: 10, VoteWait: 10, Hedge: 50, Other: 10}, result.SlowEpisodes[1].Slowest)

	require.Equal(t, []string{"no_result", "hedged"}, []string{result.LateCauses[0].Cause, result.LateCauses[1].Cause})
	require.Equal(t, map[string]int64{"hedged": 1}, result.Seconds[2].LateCounts)
	require.Equal(t, map[int]map[string]int64{0: {"hedged": 1}}, result.Seconds[2].RegionLateCounts)
	require.Equal(t, Peak{"first", 70}, result.Seconds[2].MaxExecutionLag)
	require.Equal(t, Gauge{Mean: 40, Max: 70}, result.Servers[0].ExecutionLag)
	require.Equal(t, 1.0, result.Servers[0].Late.Coordinator)
	require.Equal(t, &Costs{DiskBytes: 200, Counters: map[string]float64{"pulls": 2}}, result.PerTrade)

	var output bytes.Buffer
	var fields map[string]any
	require.NoError(t, result.WriteJSON(&output))
	require.NoError(t, json.Unmarshal(output.Bytes(), &fields))
	require.Subset(t, fields, map[string]any{
		"invariants_ok": false, "completed_per_s": 0.75, "server_cpu_us_per_trade": 1000.0,
		"server_peak_rss_mib": 5.0, "fast_path_fraction": 1.0 / 3, "restamped_fraction": 0.0,
	})
	require.Subset(t, fields["regions"].([]any)[0], map[string]any{"count": 4.0, "late_count": 2.0, "p50_ratio": 1.0, "p9999_ratio": 1e308})

	output.Reset()
	require.NoError(t, result.WriteText(&output))
	require.Regexp(t, `FAIL +money is conserved: 1 violations\n +the sum changed`, output.String())

	output.Reset()
	require.NoError(t, result.WriteHTML(&output))
	require.Contains(t, output.String(), "&lt;script&gt;")
	for _, expected := range []string{"pause r0n1", "4.00 at 2.10 s", "contract: p99.99 at most 2.5"} {
		require.Contains(t, output.String(), ">"+expected+"</text>")
	}
	require.NotContains(t, output.String(), "Disturbance")
	require.NotRegexp(t, `<script|NaN|ZgotmplZ|https?:`, output.String())

	output.Reset()
	result.Host = &Host{CoreCount: 32, BusyCores: 20, OtherCores: 9}
	require.NoError(t, result.WriteHTML(&output))
	beforeTables, _, _ := strings.Cut(output.String(), "<h2>")
	require.Regexp(t, `(?s)FAIL</span>.*“money is conserved” is violated.*Other work used 9.0 of`, beforeTables)
}

func TestPeakIsLabeledWithTheTimeOfItsSlowestTrade(t *testing.T) {
	description, err := scenario.ReadFile("../testdata/small.toml")
	require.NoError(t, err)
	samples := []*load.Sample{{Scheduled: 1500 * time.Millisecond, Latency: 70_000}, {Scheduled: 2 * time.Second, Latency: 80_000}, {Latency: 20_000}, {Latency: 20_000}, {Latency: 20_000}}
	for _, sample := range samples {
		sample.Outcome = load.Committed
	}
	result := New(description, &Measurements{Summary: summary.Summarize(workload.NewDataset(description, 1, description.GetLayout(), ""), slices.Values(samples))})
	require.Equal(t, 1.5, result.SlowEpisodes[1].Start)
	bars := result.getBars()
	require.Equal(t, "peak at 2.00 s", bars[len(bars)-1].Label)
}

func TestReportShowsItsDateAndTheTradesWithoutAResult(t *testing.T) {
	description, err := scenario.ReadFile("../testdata/small.toml")
	require.NoError(t, err)
	description.Checks = description.Checks[:1]
	description.Checks[0].Regions, description.Checks[0].MaxP9999Ratio = []int{0}, new(2.5)
	samples := []*load.Sample{{Scheduled: time.Second, Latency: 700_000, Outcome: load.Committed}, {Scheduled: time.Second, Outcome: load.Refused}}
	result := New(description, &Measurements{Summary: summary.Summarize(workload.NewDataset(description, 1, description.GetLayout(), ""), slices.Values(samples))})
	var page strings.Builder
	require.NoError(t, result.WriteHTML(&page))
	require.Contains(t, page.String(), "1 of 2 requests have no result")
	require.WithinDuration(t, time.Now(), result.CreatedAt, time.Hour)
	require.Contains(t, page.String(), result.CreatedAt.Format(time.DateTime))

	chart := result.getTimeChart()
	peak, bar := chart.Labels[len(chart.Labels)-1], chart.Bands[len(chart.Bands)-1]
	require.Contains(t, peak.Text, "at 1.00 s")
	require.GreaterOrEqual(t, peak.Y-laneHeight, bar.Y+bar.Height, "the label of the peak must not hide the bar")
}
