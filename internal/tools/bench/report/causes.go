package report

import (
	"cmp"
	"slices"

	"github.com/forestamp/forestamp/internal/tools/bench/summary"
)

// CauseRow describes the trades of a set that have one cause.
type CauseRow struct {
	Cause string `json:"cause"`
	Statistics
	// Mean covers the trades with a final result.
	Mean summary.Breakdown `json:"mean"`
}

// listCauses returns the causes that have trades, the most frequent first.
func listCauses(causes *summary.Causes) []CauseRow {
	rows := []CauseRow{}
	for cause := range summary.CauseCount {
		if tally := &causes[cause]; tally.Ratios.Count > 0 {
			rows = append(rows, CauseRow{cause.String(), newStatistics(&tally.Tally), tally.Breakdown.GetMean(tally.GetCompletedCount())})
		}
	}
	slices.SortStableFunc(rows, func(a, b CauseRow) int { return cmp.Compare(b.Count, a.Count) })
	return rows
}

// getSlowestTrades returns the slowest 0.01% of the trades. Those without a final result come first.
func (r *Report) getSlowestTrades() []summary.SlowTrade {
	trades := slices.Concat(r.summary.Failed, r.summary.Slowest)
	return trades[:min(int((r.Trades.Count+9999)/10_000), len(trades), summary.MaxSlowestCount)]
}

func (r *Report) addCauses() {
	var slowest summary.Causes
	for _, trade := range r.getSlowestTrades() {
		slowest.AddTrade(&trade)
	}
	r.LateCauses, r.SlowestCauses = listCauses(&r.summary.LateCauses), listCauses(&slowest)
}

func newCauseTable(title string, rows []CauseRow) *table {
	header := []any{"cause", "count", "p50", "max", "hedged", "retried", "re-stamped", "remote", "slow path"}
	t := newTable(title+", with their mean breakdown in ms", append(header, breakdownHeader...)...)
	for _, row := range rows {
		slowPathCount := row.Count - row.GetFailedCount() - row.FastPathCount
		cells := []any{row.Cause, row.Count, row.P50Ratio, row.MaxRatio, row.HedgedCount, row.RetriedCount, row.RestampedCount, row.RemoteResultCount, slowPathCount}
		t.addRow(append(cells, formatBreakdown(row.Mean)...)...)
	}
	return t
}
