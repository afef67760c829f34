package report

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/tools/bench/audit"
	"github.com/forestamp/forestamp/internal/tools/bench/load"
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
		Summary:       summary.Summarize(workload.NewDataset(description, 1, description.GetLayout(), ""), slices.Values(samples)),
		ServerCPUTime: 3 * time.Millisecond, ServerPeakRSSBytes: 5 << 20,
	}
	require.True(t, New(description, measurements).OK)
	measurements.Findings.AddViolation(audit.MoneyConserved, "the sum changed")
	result := New(description, measurements)
	require.Equal(t, "pause r0n1", result.SlowEpisodes[1].Event)
	require.Equal(t, summary.Breakdown{Total: 80, Headroom: 10, VoteWait: 10, Hedge: 50, Other: 10}, result.SlowEpisodes[1].Slowest)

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
	require.NotRegexp(t, `<script|NaN|ZgotmplZ|https?:`, output.String())
}
