package report

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/forestamp/forestamp/internal/tools/bench/summary"
)

const (
	maxListedTradeCount = 500
	maxEpisodeCount     = 10
	// episodeRadius is the time on either side of a peak that belongs to its episode.
	episodeRadius = 600 * time.Millisecond
	// eventMargin is the number of seconds after its end in which an event still explains a peak.
	eventMargin = 0.5
)

// BreakdownRow is the mean breakdown of a set of trades with a final result.
type BreakdownRow struct {
	Label string `json:"label"`
	Count int64  `json:"count"`
	summary.Breakdown
}

// Episode describes a peak of the ratio: the trades near it, among those that
// the summary keeps, that are closer to the peak than to their region's median.
type Episode struct {
	Start    float64 `json:"start_s"`
	End      float64 `json:"end_s"`
	Peak     float64 `json:"peak_s"` // The scheduled arrival of the slowest trade.
	Count    int64   `json:"count"`
	MaxRatio float64 `json:"max_ratio"`
	Regions  []int   `json:"regions"`
	// Event lists the events that overlap the slowest trade; see formatEvents.
	Event string `json:"event,omitempty"`
	// Slowest is the breakdown of the episode's slowest trade.
	Slowest summary.Breakdown `json:"slowest"`
}

// FailedEpisode describes trades without a final result whose scheduled arrivals have no gap above episodeRadius.
type FailedEpisode struct {
	Start   float64 `json:"start_s"`
	End     float64 `json:"end_s"`
	Count   int64   `json:"count"`
	Regions []int   `json:"regions"`
	// Event lists the events that overlap the trades; see formatEvents.
	Event string `json:"event,omitempty"`

	lastFailure time.Duration
}

// SlowTrade is one of the slowest trades with a final result.
type SlowTrade struct {
	Scheduled float64 `json:"scheduled_s"`
	Region    int     `json:"region"`
	Ratio     float64 `json:"ratio"`
	Cause     string  `json:"cause"`
	summary.Breakdown
	HedgeDelay  float64 `json:"hedge_delay_ms"`
	RetryCount  int     `json:"retry_count"`
	StampCount  int     `json:"stamp_count"`
	FastPath    bool    `json:"fast_path"`
	Remote      bool    `json:"remote_result"`
	HotSet      int     `json:"hot_set"`
	BuyerGroup  int     `json:"buyer_group"`
	SellerGroup int     `json:"seller_group"`
	Groups      []int   `json:"groups"`
	// CoordinatorGroup is -1 if it is unknown.
	CoordinatorGroup int `json:"coordinator_group"`
}

func (r *Report) addSlowTrades(completedCount int64) {
	slowest := r.summary.Slowest
	r.Breakdowns = []BreakdownRow{{"all", completedCount, r.summary.Breakdown.GetMean(completedCount)}}
	for _, row := range []struct {
		label   string
		divisor int64
	}{{"slowest 1%", 100}, {"slowest 0.1%", 1000}, {"slowest 0.01%", 10_000}} {
		count := (completedCount + row.divisor - 1) / row.divisor
		if count > int64(len(slowest)) {
			continue // The summary keeps too few trades for this row.
		}
		var sum summary.Breakdown
		for i := range slowest[:count] {
			sum.Merge(summary.GetBreakdown(&slowest[i].Sample))
		}
		r.Breakdowns = append(r.Breakdowns, BreakdownRow{row.label, count, sum.GetMean(count)})
	}
	for _, trade := range slowest[:min(len(slowest), maxListedTradeCount)] {
		r.SlowestTrades = append(r.SlowestTrades, SlowTrade{
			Scheduled: trade.Scheduled.Seconds(), Region: int(trade.Region), Ratio: trade.Ratio,
			Breakdown: summary.GetBreakdown(&trade.Sample), HedgeDelay: convertToMilliseconds(trade.HedgeDelay.ToDuration()),
			RetryCount: int(trade.RetryCount), StampCount: int(trade.StampCount), FastPath: trade.FastPath, Remote: trade.Remote,
			HotSet: int(trade.HotSet), BuyerGroup: trade.BuyerGroup, SellerGroup: trade.SellerGroup,
			Cause: trade.Cause.String(), Groups: trade.Groups, CoordinatorGroup: int(trade.Coordinator),
		})
	}
	r.SlowEpisodes, r.FailedEpisodes = r.findEpisodes(slices.Clone(slowest)), r.findFailedEpisodes()
}

// formatEvents returns the labels of all events that overlap the seconds from start to end, separated by "; ".
func (r *Report) formatEvents(start, end float64) string {
	var labels []string
	for _, event := range r.Events {
		if event.Start <= end && start <= event.End+eventMargin && !slices.Contains(labels, event.Label) {
			labels = append(labels, event.Label)
		}
	}
	return strings.Join(labels, "; ")
}

// findFailedEpisodes returns all episodes of trades without a final result, in order of time.
func (r *Report) findFailedEpisodes() []FailedEpisode {
	episodes, width := []FailedEpisode{}, r.PlannedDuration/summary.IntervalCount
	for index := range summary.IntervalCount {
		for region := range r.summary.Intervals {
			interval, start := r.summary.Intervals[region][index], float64(index)*width
			if interval.FailedCount == 0 {
				continue
			}
			if len(episodes) == 0 || start-episodes[len(episodes)-1].End > episodeRadius.Seconds() {
				episodes = append(episodes, FailedEpisode{Start: start})
			}
			episode := &episodes[len(episodes)-1]
			episode.End, episode.Count = start+width, episode.Count+interval.FailedCount
			episode.Regions = slices.Compact(slices.Sorted(slices.Values(append(episode.Regions, region))))
			episode.lastFailure = max(episode.lastFailure, interval.LastFailure)
			episode.Event = r.formatEvents(episode.Start, episode.lastFailure.Seconds())
		}
	}
	return episodes
}

// findEpisodes returns, in order of time, the episodes with the highest ratios.
// It overwrites trades, which are in descending order of ratio.
func (r *Report) findEpisodes(trades []summary.SlowTrade) []Episode {
	var episodes []Episode
	for len(trades) > 0 && len(episodes) < maxEpisodeCount {
		peak := trades[0]
		peakTime := peak.Scheduled.Seconds()
		episode := Episode{Start: peakTime, End: peakTime, Peak: peakTime, MaxRatio: peak.Ratio, Slowest: summary.GetBreakdown(&peak.Sample)}
		trades = slices.DeleteFunc(trades, func(trade summary.SlowTrade) bool {
			isNear := (trade.Scheduled - peak.Scheduled).Abs() <= episodeRadius
			if median := min(float64(r.Regions[trade.Region].P50Ratio), peak.Ratio); isNear && trade.Ratio >= (median+peak.Ratio)/2 {
				episode.Start, episode.End = min(episode.Start, trade.Scheduled.Seconds()), max(episode.End, trade.Scheduled.Seconds())
				episode.Count++
				episode.Regions = append(episode.Regions, int(trade.Region))
			}
			return isNear
		})
		episode.Regions = slices.Compact(slices.Sorted(slices.Values(episode.Regions)))
		episode.Event = r.formatEvents(peakTime, peakTime+episode.Slowest.Total/1000)
		episodes = append(episodes, episode)
	}
	slices.SortFunc(episodes, func(a, b Episode) int { return cmp.Compare(a.Start, b.Start) })
	return episodes
}
