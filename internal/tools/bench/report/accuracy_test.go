package report

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/tools/bench/load"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/tools/bench/summary"
	"github.com/forestamp/forestamp/internal/tools/bench/workload"
)

// renderOutage reports one slow trade at 1 s, and a trade without a result in regions 0 and 2 at 3 s.
func renderOutage(t *testing.T, checks ...scenario.Check) (result *Report, text, page string) {
	description, err := scenario.ReadFile("../testdata/small.toml")
	require.NoError(t, err)
	description.Checks = checks
	for target, start := range map[string]scenario.Seconds{"r0n0": 0.9, "r1n0": 1, "r2n0": 3} {
		description.Events = append(description.Events, scenario.Event{Kind: scenario.EventPause, At: start, Duration: new(scenario.Milliseconds(300)), Targets: []string{target}})
	}
	samples := []*load.Sample{
		{Scheduled: time.Second, Latency: 80_000, Outcome: load.Committed},
		{Scheduled: 3 * time.Second, Outcome: load.Unknown},
		{Scheduled: 3200 * time.Millisecond, Region: 2, Outcome: load.Refused},
	}
	result = New(description, &Measurements{Summary: summary.Summarize(workload.NewDataset(description, 1, description.GetLayout(), ""), slices.Values(samples))})
	var textOutput, pageOutput strings.Builder
	require.NoError(t, result.WriteText(&textOutput))
	require.NoError(t, result.WriteHTML(&pageOutput))
	return result, textOutput.String(), pageOutput.String()
}

func TestPeaksAndCausesIncludeTradesWithoutAResult(t *testing.T) {
	result, text, _ := renderOutage(t)
	require.Equal(t, "no_result", result.SlowestCauses[0].Cause)
	require.Regexp(t, `3.00-3.21 +2 +0,2 +inf +no result +pause r2n0\n`, text)
}

func TestPeakNamesEveryOverlappingEvent(t *testing.T) {
	result, _, _ := renderOutage(t)
	require.ElementsMatch(t, []string{"pause r0n0", "pause r1n0"}, strings.Split(result.SlowEpisodes[0].Event, "; "))
}

func TestFailedLimitNamesEveryFailingRegion(t *testing.T) {
	_, text, _ := renderOutage(t, scenario.Check{Window: scenario.Window{0, 4}, Regions: []int{0, 2}, MinCompletedFraction: new(0.9)})
	require.Contains(t, text, "region 2; also region 0 with 0.5")
}

func TestVerdictSaysThatNoLatencyLimitWasChecked(t *testing.T) {
	const note = "no latency limit was checked"
	check := scenario.Check{Window: scenario.Window{0, 2}, Regions: []int{0}, MinCompletedFraction: new(1.0)}
	result, text, page := renderOutage(t, check)
	require.True(t, result.OK)
	require.Contains(t, text, note)
	require.Contains(t, page, note)

	check.MaxP9999Ratio = new(5.0)
	_, text, page = renderOutage(t, check)
	require.NotContains(t, text+page, note)
}
