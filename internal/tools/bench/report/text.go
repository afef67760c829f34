package report

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/forestamp/forestamp/internal/tools/bench/summary"
)

// table is a titled table. Text and HTML reports show the same tables.
type table struct {
	Title     string
	Rows      [][]string
	HasHeader bool
}

func (t *table) addRow(cells ...any) {
	var row []string
	for _, cell := range cells {
		row = append(row, fmt.Sprint(cell))
	}
	t.Rows = append(t.Rows, row)
}

func newTable(title string, header ...any) *table {
	t := &table{Title: title, HasHeader: true}
	t.addRow(header...)
	return t
}

func formatVerdict(ok bool) string {
	if ok {
		return "PASS"
	}
	return "FAIL"
}

// getDetailTables returns the tables that serve a diagnosis.
func (r *Report) getDetailTables() []*table {
	return slices.DeleteFunc([]*table{
		r.getTimelineTable(), r.getCounterTable(), r.getServerTable(), r.getEpisodeTable(), r.getBreakdownTable(),
		newCauseTable("Slowest 0.01% by cause", r.SlowestCauses), newCauseTable("Late trades by cause", r.LateCauses),
	}, func(t *table) bool { return len(t.Rows) == 0 || t.HasHeader && len(t.Rows) == 1 })
}

func (r *Report) getRegionTable() *table {
	t := newTable("Latency as a ratio of the farthest round trip", "trades of", "RTT ms", "count", "p50", "p99", "p99.9", "p99.99", "max", "late", "no result", "rejected", "hedged", "retried")
	addRow := func(label string, rtt any, s Statistics) {
		t.addRow(label, rtt, s.Count, s.P50Ratio, s.P99Ratio, s.P999Ratio, s.P9999Ratio, s.MaxRatio, s.LateCount, s.GetFailedCount(), s.RejectedCount, s.HedgedCount, s.RetriedCount)
	}
	for _, region := range r.Regions {
		addRow(fmt.Sprint("region ", region.Region), region.FarthestRTT, region.Statistics)
	}
	addRow("all regions", "", r.Trades)
	addRow("(reads)", "", r.Reads)
	return t
}

func (r *Report) getTotalTable() *table {
	t := &table{Title: "Totals"}
	t.addRow("completed", fmt.Sprintf("%.0f trades/s", r.CompletedPerSecond))
	if s := r.Trades; s.GetFailedCount() > 0 {
		t.addRow("no result", fmt.Sprintf("%d refused, %d unavailable, %d unknown, %d not sent for lack of items; in seconds %s",
			s.RefusedCount, s.UnavailableCount, s.UnknownCount, s.NotSentCount, r.formatFailedSeconds()))
	}
	t.addRow("paths", fmt.Sprintf("%.3f%% fast, %.4f%% re-stamped, %.3f%% answered by another region", 100*r.FastPathFraction, 100*r.RestampedFraction, 100*r.RemoteResultFraction))
	if r.ServerCPUPerTrade != nil {
		t.addRow("servers", fmt.Sprintf("%.0f us of CPU per trade, peak RSS %.0f MiB", *r.ServerCPUPerTrade, *r.ServerPeakRSSMiB))
	}
	if costs := r.PerTrade; costs != nil {
		t.addRow("per trade", fmt.Sprintf("%.2f frames, %.0f bytes to peers (%.0f between regions), %.1f allocations of %.0f bytes in all, %.0f bytes to disk",
			costs.FrameCount, costs.PeerBytes, costs.CrossRegionBytes, costs.AllocationCount, costs.AllocatedBytes, costs.DiskBytes))
	}
	lateness := r.GeneratorLateness
	t.addRow("generator", fmt.Sprintf("%.0f us of CPU per trade; late by p50 %.2f, p99 %.2f, p99.99 %.2f, max %.2f ms (not subtracted)",
		r.GeneratorCPUPerTrade, lateness.P50, lateness.P99, lateness.P9999, lateness.Max))
	if r.Host != nil {
		t.addRow("host", fmt.Sprintf("%.1f of %d cores busy, %.1f of them outside the servers and the generator", r.Host.BusyCores, r.Host.CoreCount, r.Host.OtherCores))
	}
	if len(r.LostRegions) > 0 {
		t.addRow("missing", fmt.Sprintf("the samples of load machines in regions %v", r.LostRegions))
	}
	return t
}

// formatFailedSeconds returns the ranges of seconds that have a trade without a final result.
func (r *Report) formatFailedSeconds() string {
	var ranges []string
	for start := 0; start < len(r.Seconds); start++ {
		end := start
		for end < len(r.Seconds) && r.Seconds[end].GetFailedCount() > 0 {
			end++
		}
		if end > start {
			ranges = append(ranges, fmt.Sprintf("[%d, %d)", start, end))
		}
		start = end
	}
	return strings.Join(ranges, " ")
}

var breakdownHeader = []any{"total", "generator", "headroom", "votes", "(fsync)", "execution", "reports", "hedge", "other"}

func formatBreakdown(b summary.Breakdown) []any {
	var cells []any
	for _, part := range []float64{b.Total, b.Lateness, b.Headroom, b.VoteWait, b.Fsync, b.ExecutionQueue, b.ReportWait, b.Hedge, b.Other} {
		cells = append(cells, strconv.FormatFloat(part, 'f', 1, 64))
	}
	return cells
}

func (r *Report) getBreakdownTable() *table {
	t := newTable("Mean latency breakdown in ms, of the trades with a result", append([]any{"trades", "count"}, breakdownHeader...)...)
	for _, row := range r.Breakdowns {
		t.addRow(append([]any{row.Label, row.Count}, formatBreakdown(row.Breakdown)...)...)
	}
	return t
}

func formatRegions(regions []int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(regions), "[]"), " ", ",")
}

func (r *Report) getEpisodeTable() *table {
	header := append([]any{"peak s", "extent s", "count", "regions", "max ratio"}, breakdownHeader...)
	t := newTable("Highest peaks, each with the breakdown of its slowest trade", append(header, "overlapping events")...)
	for _, episode := range r.FailedEpisodes {
		cells := []any{"", fmt.Sprintf("%.2f-%.2f", episode.Start, episode.End), episode.Count, formatRegions(episode.Regions), "inf", "no result"}
		t.addRow(slices.Concat(cells, slices.Repeat([]any{""}, len(breakdownHeader)-1), []any{episode.Event})...)
	}
	for _, episode := range r.SlowEpisodes {
		cells := []any{fmt.Sprintf("%.2f", episode.Peak), fmt.Sprintf("%.2f-%.2f", episode.Start, episode.End), episode.Count, formatRegions(episode.Regions), summary.Number(episode.MaxRatio)}
		t.addRow(append(append(cells, formatBreakdown(episode.Slowest)...), episode.Event)...)
	}
	return t
}

func (r *Report) getInvariantTable() *table {
	t := &table{Title: fmt.Sprintf("Invariants (%d calls in the history; %d observations admit only a partial check)", r.CheckedCallCount, r.PartialCheckCount)}
	for _, invariant := range r.Invariants {
		verdict := formatVerdict(invariant.OK)
		if invariant.OK && invariant.Limitation != "" {
			verdict = "note"
		}
		t.addRow(verdict, describeInvariant(invariant))
		for _, example := range invariant.Examples {
			for line := range strings.Lines(example) {
				t.addRow("", "  "+strings.TrimRight(line, "\n"))
			}
		}
	}
	return t
}

func (r *Report) getCheckTable() *table {
	t := &table{Title: "Checks"}
	for _, check := range r.Checks {
		selection := check.Selection
		if check.Basis != "" {
			selection += " (" + check.Basis + ")"
		}
		for _, limit := range check.Limits {
			t.addRow(formatVerdict(limit.OK), limit.Name, fmt.Sprintf("%.5g", float64(limit.Value)), "expected "+limit.Expected, limit.Detail, selection)
		}
	}
	return t
}

func writeTables(output io.Writer, tables []*table, lastLine string) error {
	var text strings.Builder
	for _, t := range tables {
		if len(t.Rows) == 0 {
			continue
		}
		text.WriteString("\n" + t.Title + "\n")
		for _, row := range t.Rows {
			text.WriteString("  " + strings.Join(row, "\t") + "\n")
		}
	}
	writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if _, err := fmt.Fprintf(writer, "%s\n%s\n", text.String(), lastLine); err != nil {
		return err
	}
	return writer.Flush()
}

// WriteText writes the report for a terminal.
func (r *Report) WriteText(output io.Writer) error {
	// The result comes last, where a terminal leaves it visible.
	tables := append(r.getDetailTables(), r.getRegionTable(), r.getTotalTable(), r.getDisturbanceTable(), r.getInvariantTable(), r.getCheckTable())
	return writeTables(output, tables, formatVerdict(r.OK)+" "+r.Scenario+r.formatVerdictScope())
}

// WriteComparison writes the reports of one scenario on several systems side by side.
func WriteComparison(output io.Writer, names []string, reports []*Report) error {
	t := &table{Title: "Scenario " + reports[0].Scenario, Rows: [][]string{append([]string{""}, names...)}}
	addRow := func(label string, getCell func(*Report) any) {
		cells := []any{label}
		for _, r := range reports {
			cells = append(cells, getCell(r))
		}
		t.addRow(cells...)
	}
	for region := range reports[0].Regions {
		addRow(fmt.Sprintf("region %d ratio p50 / p99 / p99.99", region), func(r *Report) any {
			s := r.Regions[region]
			return fmt.Sprint(s.P50Ratio, " / ", s.P99Ratio, " / ", s.P9999Ratio)
		})
	}
	addRow("completed trades/s", func(r *Report) any { return fmt.Sprintf("%.0f", r.CompletedPerSecond) })
	addRow("trades", func(r *Report) any { return r.Trades.Count })
	addRow(fmt.Sprint("trades above ratio ", summary.LateRatio), func(r *Report) any { return r.Trades.LateCount })
	addRow("trades without a result", func(r *Report) any { return r.Trades.GetFailedCount() })
	addRow("invariants", func(r *Report) any { return formatVerdict(r.InvariantsOK) })
	addRow("invariants and checks", func(r *Report) any { return formatVerdict(r.OK) })
	return writeTables(output, []*table{t}, "")
}
