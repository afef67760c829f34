package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"slices"

	"github.com/forestamp/forestamp/internal/tools/bench/summary"
)

//go:embed report.html.tmpl
var pageSource string

var pageTemplate = template.Must(template.New("report").Parse(pageSource))

var partNames = []string{"generator", "headroom", "votes", "execution", "reports", "hedge", "other"}

// bar is a breakdown drawn as adjacent segments, one per element of partNames.
type bar struct {
	Label    string
	Total    float64
	Segments []segment
}

type segment struct {
	Name                  string
	Milliseconds, Percent float64
}

// getBars returns the mean breakdowns and those of the episodes' slowest trades, on one scale.
func (r *Report) getBars() []bar {
	var bars []bar
	longest := 1.0
	addBar := func(label string, b summary.Breakdown) {
		added := bar{Label: label, Total: b.Total}
		length := 0.0
		for index, part := range []float64{b.Lateness, b.Headroom, b.VoteWait, b.ExecutionQueue, b.ReportWait, b.Hedge, b.Other} {
			added.Segments = append(added.Segments, segment{Name: partNames[index], Milliseconds: part})
			length += max(part, 0)
		}
		bars, longest = append(bars, added), max(longest, length)
	}
	for _, row := range r.Breakdowns {
		addBar("mean of "+row.Label, row.Breakdown)
	}
	for _, episode := range r.SlowEpisodes {
		addBar(fmt.Sprintf("peak at %.2f s", episode.Peak), episode.Slowest)
	}
	for _, scaled := range bars {
		for i := range scaled.Segments {
			scaled.Segments[i].Percent = 100 * max(scaled.Segments[i].Milliseconds, 0) / longest
		}
	}
	return bars
}

// WriteHTML writes the report as one page without scripts or external resources.
func (r *Report) WriteHTML(output io.Writer) error {
	events := newTable("Events", "start s", "end s", "event")
	for _, event := range r.Events {
		events.addRow(fmt.Sprintf("%.2f", event.Start), fmt.Sprintf("%.2f", event.End), event.Label)
	}
	tables := append(r.getDetailTables(), r.getTotalTable())
	slices.Reverse(tables)
	if len(r.Events) > 0 {
		tables = append(tables, events)
	}
	return pageTemplate.Execute(output, map[string]any{
		"Report": r, "Verdict": formatVerdict(r.OK), "VerdictScope": r.formatVerdictScope(), "Failures": r.listFailures(), "Disturbances": r.listDisturbances(), "LateRatio": summary.LateRatio,
		"LeadingTables": []*table{r.getCheckTable(), r.getInvariantTable(), r.getRegionTable()},
		"Charts":        []*chart{r.getPercentileChart(), r.getTimeChart()},
		"Bars":          r.getBars(), "PartNames": partNames, "Tables": tables,
		"Left": plotLeft, "Right": plotRight, "Top": plotTop, "Bottom": plotBottom,
	})
}
