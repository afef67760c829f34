package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/forestamp/forestamp/internal/tools/bench/monitor"
	"github.com/forestamp/forestamp/internal/tools/bench/summary"
)

// maxTimelineRowCount bounds the seconds in the text and HTML reports.
const maxTimelineRowCount = 100

// Second describes the trades scheduled in one second, and the servers in it.
type Second struct {
	Start int `json:"start_s"`
	Statistics
	MaxLateness float64           `json:"max_generator_lateness_ms"`
	MaxFsync    float64           `json:"max_fsync_ms"`
	Mean        summary.Breakdown `json:"mean"`
	LateCounts  map[string]int64  `json:"late_causes,omitempty"`
	// RegionLateCounts divides LateCounts by the region of the client.
	RegionLateCounts map[int]map[string]int64 `json:"late_causes_by_region,omitempty"`

	MaxDecisionLag  Peak              `json:"max_decision_lag,omitzero"`
	MaxExecutionLag Peak              `json:"max_execution_lag,omitzero"`
	Counters        map[string]uint64 `json:"server_counters,omitempty"`
}

// Peak is the highest sample of a time among all servers.
type Peak struct {
	Server       string  `json:"server"`
	Milliseconds float64 `json:"ms"`
}

func (p *Peak) addSample(server string, milliseconds float64) {
	if milliseconds > p.Milliseconds {
		*p = Peak{server, milliseconds}
	}
}

func (p Peak) String() string { return fmt.Sprintf("%.0f %s", p.Milliseconds, p.Server) }

func (r *Report) addSeconds(servers []monitor.Observation) {
	for index := range r.summary.Seconds {
		trades := &r.summary.Seconds[index]
		second := Second{
			Start: index, Statistics: newStatistics(&trades.Tally), MaxLateness: convertToMilliseconds(trades.MaxLateness),
			MaxFsync: convertToMilliseconds(trades.MaxFsync), Mean: trades.Breakdown.GetMean(trades.GetCompletedCount()),
			LateCounts: map[string]int64{}, RegionLateCounts: map[int]map[string]int64{},
		}
		for region := range trades.LateCounts {
			second.addLateCounts(region, &trades.LateCounts[region])
		}
		var all monitor.Samples
		for _, server := range servers {
			all.Merge(&server.Seconds[index])
			second.MaxDecisionLag.addSample(server.Name, server.Seconds[index].DecisionLag.Max)
			second.MaxExecutionLag.addSample(server.Name, server.Seconds[index].ExecutionLag.Max)
		}
		second.Counters = all.Counters
		r.Seconds = append(r.Seconds, second)
	}
}

func (s *Second) addLateCounts(region int, counts *[summary.CauseCount]int64) {
	byName := map[string]int64{}
	for cause, count := range counts {
		if name := summary.Cause(cause).String(); count > 0 {
			s.LateCounts[name] += count
			byName[name], s.RegionLateCounts[region] = count, byName
		}
	}
}

// getMainCause returns the cause of most of the second's late trades, or "".
func (s *Second) getMainCause() (mainCause string) {
	for cause := range summary.CauseCount {
		if s.LateCounts[cause.String()] > s.LateCounts[mainCause] {
			mainCause = cause.String()
		}
	}
	return mainCause
}

func (r *Report) getTimelineTable() *table {
	title, seconds := "Trades by second; lags are the largest of any server, in ms", slices.Clone(r.Seconds)
	if len(seconds) > maxTimelineRowCount {
		title += fmt.Sprintf("; only the %d worst seconds", maxTimelineRowCount)
		slices.SortFunc(seconds, func(a, b Second) int {
			return cmp.Or(cmp.Compare(b.LateCount, a.LateCount), cmp.Compare(b.MaxRatio, a.MaxRatio))
		})
		seconds = seconds[:maxTimelineRowCount]
		slices.SortFunc(seconds, func(a, b Second) int { return a.Start - b.Start })
	}
	t := newTable(title, "s", "count", "p50", "p99", "max", "late", "main cause", "no result", "hedged", "re-stamped", "remote", "generator", "fsync", "decision lag", "execution lag", "starting events")
	for _, s := range seconds {
		var labels []string
		for _, event := range r.Events {
			if int(event.Start) == s.Start {
				labels = append(labels, event.Label)
			}
		}
		t.addRow(s.Start, s.Count, s.P50Ratio, s.P99Ratio, s.MaxRatio, s.LateCount, s.getMainCause(), s.GetFailedCount(), s.HedgedCount,
			s.RestampedCount, s.RemoteResultCount, fmt.Sprintf("%.1f", s.MaxLateness), fmt.Sprintf("%.1f", s.MaxFsync), s.MaxDecisionLag, s.MaxExecutionLag, strings.Join(labels, "; "))
	}
	return t
}
