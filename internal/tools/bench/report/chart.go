package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/forestamp/forestamp/internal/tools/bench/summary"
)

// The plot area of a chart, in SVG units.
const (
	plotLeft, plotRight     = 50.0, 940.0
	plotTop, plotBottom     = 12.0, 290.0
	chartWidth, chartHeight = 970.0, 330.0
)

// The labels of events take up to maxLaneCount lines above the plot area. characterWidth is an upper estimate.
const (
	maxLaneCount               = 6
	laneHeight, characterWidth = 14.0, 7.0
	maxPeakLabelCount          = 3
)

// chart is the geometry of one SVG plot, in SVG units.
type chart struct {
	Title, XLabel  string
	XTicks, YTicks []tick
	Lines          []line
	Bands          []band
	// Limit is the vertical position of summary.LateRatio, or 0 if it is out of range.
	Limit float64
	// Top is the position of the upper edge, which the labels of events move up.
	Top    float64
	Labels []label
}

// GetViewBox returns the value of that SVG attribute.
func (c *chart) GetViewBox() string { return fmt.Sprint(0, c.Top, chartWidth, chartHeight-c.Top) }

// label is a text from X to Right, with a vertical line at MarkX down to MarkY.
type label struct {
	X, Right, Y, MarkX, MarkY float64
	Text                      string
}

// addLabel reports whether text fits beside the line, with its baseline at y, without overlapping another label.
func (c *chart) addLabel(text string, markX, markY, y float64) bool {
	const gap = 3
	added, width := label{X: markX + gap, Y: y, MarkX: markX, MarkY: markY, Text: text}, characterWidth*float64(len(text))
	if added.X+width > chartWidth {
		added.X = max(markX-gap-width, 0)
	}
	added.Right = added.X + width
	if slices.ContainsFunc(c.Labels, func(other label) bool {
		return math.Abs(other.Y-y) < laneHeight && other.X < added.Right+gap && added.X < other.Right+gap
	}) {
		return false
	}
	c.Labels, c.Top = append(c.Labels, added), min(c.Top, y-laneHeight)
	return true
}

// addEventLabel uses the lowest lane that has room, and reports whether there is one.
func (c *chart) addEventLabel(text string, x float64) bool {
	for lane := range maxLaneCount {
		if c.addLabel(text, x, plotTop, plotTop-3-laneHeight*float64(lane)) {
			return true
		}
	}
	return false
}

type tick struct {
	Position float64
	Label    string
}

type line struct {
	Region int
	Points string
}

// band is a vertical or, for a Region, narrow horizontal strip with a tooltip.
type band struct {
	X, Y, Width, Height float64
	Class, Label        string
}

// axis maps values to positions.
type axis struct{ low, high, start, end float64 }

func (a axis) getPosition(value float64) float64 {
	fraction := (min(max(value, a.low), a.high) - a.low) / (a.high - a.low)
	return math.Round(10*(a.start+fraction*(a.end-a.start))) / 10
}

// getTicks returns at most ten ticks at multiples of 1, 2 or 5 times a power of ten.
func (a axis) getTicks() []tick {
	step := math.Pow(10, math.Floor(math.Log10((a.high-a.low)/10)))
	for _, factor := range []float64{2, 2.5, 2} {
		if (a.high-a.low)/step > 10 {
			step *= factor
		}
	}
	var ticks []tick
	for index := math.Ceil(a.low / step); index*step <= a.high; index++ {
		ticks = append(ticks, tick{a.getPosition(index * step), fmt.Sprintf("%.4g", index*step)})
	}
	return ticks
}

// newRatioChart returns a chart whose vertical axis covers the finite ratios.
func (r *Report) newRatioChart(title, xLabel string) (*chart, axis) {
	y := axis{low: 0.8, high: 1.3, start: plotBottom, end: plotTop}
	for region := range r.summary.Trades {
		if ratios := &r.summary.Trades[region].Ratios; ratios.Count > 0 {
			y.low = min(y.low, ratios.GetQuantiles(0)[0])
		}
	}
	if len(r.summary.Slowest) > 0 {
		y.high = max(y.high, 1.05*r.summary.Slowest[0].Ratio)
	}
	c := &chart{Title: title, XLabel: xLabel, YTicks: y.getTicks()}
	if y.high > summary.LateRatio {
		c.Limit = y.getPosition(summary.LateRatio)
	}
	return c, y
}

func (r *Report) getPercentileChart() *chart {
	const maxNineCount, pointsPerNine = 5, 40
	c, y := r.newRatioChart("Ratio by percentile", "percentile; a curve that reaches the top edge has trades without a result")
	x := axis{low: 0, high: maxNineCount, start: plotLeft, end: plotRight}
	for _, percentile := range []float64{0, 50, 90, 99, 99.9, 99.99, 99.999} {
		c.XTicks = append(c.XTicks, tick{x.getPosition(-math.Log10(1 - percentile/100)), fmt.Sprint("p", percentile)})
	}
	for region := range r.summary.Trades {
		ratios := &r.summary.Trades[region].Ratios
		var fractions []float64
		// A curve ends where less than one trade is slower.
		for index := 0.0; index <= maxNineCount*pointsPerNine && math.Pow(10, index/pointsPerNine) <= float64(ratios.Count); index++ {
			fractions = append(fractions, 1-math.Pow(10, -index/pointsPerNine))
		}
		var points strings.Builder
		for index, ratio := range ratios.GetQuantiles(fractions...) {
			fmt.Fprintf(&points, "%v,%v ", x.getPosition(float64(index)/pointsPerNine), y.getPosition(ratio))
		}
		c.Lines = append(c.Lines, line{region, points.String()})
	}
	return c
}

func (r *Report) getTimeChart() *chart {
	const failureBandHeight = 4
	failureBandsBottom := plotTop + failureBandHeight*float64(len(r.summary.Intervals))
	width := r.PlannedDuration / summary.IntervalCount
	c, y := r.newRatioChart(fmt.Sprintf("Highest ratio in each %.3g s", width),
		"scheduled arrival in s; events are shaded, and bars at the top mark trades without a result")
	x := axis{low: 0, high: r.PlannedDuration, start: plotLeft, end: plotRight}
	c.XTicks = x.getTicks()
	unlabeledCount := 0
	for _, event := range r.Events {
		left := x.getPosition(event.Start)
		c.Bands = append(c.Bands, band{left, plotTop, max(x.getPosition(event.End)-left, 1.5), plotBottom - plotTop, "event", event.Label})
		if !c.addEventLabel(event.Label, left) {
			unlabeledCount++
		}
	}
	if unlabeledCount > 0 {
		c.XLabel += fmt.Sprintf("; %d events are named only in the table", unlabeledCount)
	}
	peaks := slices.SortedFunc(slices.Values(r.SlowEpisodes), func(a, b Episode) int { return cmp.Compare(b.MaxRatio, a.MaxRatio) })
	for _, peak := range peaks[:min(len(peaks), maxPeakLabelCount)] {
		top := y.getPosition(peak.MaxRatio)
		c.addLabel(fmt.Sprintf("%.2f at %.2f s", peak.MaxRatio, peak.Peak), x.getPosition(peak.Peak), top, max(top, failureBandsBottom+laneHeight))
	}
	for region := range r.summary.Intervals {
		var points strings.Builder
		for index, interval := range r.summary.Intervals[region] {
			left := x.getPosition(float64(index) * width)
			if interval.MaxRatio > 0 {
				fmt.Fprintf(&points, "%v,%v ", left, y.getPosition(interval.MaxRatio))
			} else if points.Len() > 0 {
				c.Lines = append(c.Lines, line{region, points.String()})
				points.Reset()
			}
			if interval.FailedCount > 0 {
				c.Bands = append(c.Bands, band{
					left, plotTop + float64(region)*failureBandHeight, (plotRight - plotLeft) / summary.IntervalCount, failureBandHeight,
					fmt.Sprint("color", region), fmt.Sprintf("region %d: %d trades without a result", region, interval.FailedCount),
				})
			}
		}
		c.Lines = append(c.Lines, line{region, points.String()})
	}
	return c
}
