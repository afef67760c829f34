package report

import (
	"cmp"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/bench/summary"
)

const (
	maxListedTradeCount = 500
	maxEpisodeCount     = 10
	// episodeGap is the longest time between two slow trades of one episode.
	episodeGap = 150 * time.Millisecond
	// eventMargin is how many seconds before an event a trade can be scheduled
	// and still be delayed by it, and how long after it.
	eventMargin = 0.5
)

// BreakdownRow is the mean breakdown of a set of trades with a final result.
type BreakdownRow struct {
	Label string `json:"label"`
	Count int64  `json:"count"`
	summary.Breakdown
}

// Episode is a run of trades, among the slowest 0.1%, scheduled close together.
type Episode struct {
	Start    float64 `json:"start_s"`
	End      float64 `json:"end_s"`
	Count    int64   `json:"count"`
	MaxRatio float64 `json:"max_ratio"`
	Regions  []int   `json:"regions"`
	// Event is the label of the latest event near the episode, if any.
	Event string `json:"event,omitempty"`
	// Slowest is the breakdown of the episode's slowest trade.
	Slowest summary.Breakdown `json:"slowest"`
}

// SlowTrade is one of the slowest trades with a final result.
type SlowTrade struct {
	Scheduled float64 `json:"scheduled_s"`
	Region    int     `json:"region"`
	Ratio     float64 `json:"ratio"`
	summary.Breakdown
	HedgeDelay  float64 `json:"hedge_delay_ms"`
	RetryCount  int     `json:"retry_count"`
	StampCount  int     `json:"stamp_count"`
	FastPath    bool    `json:"fast_path"`
	Remote      bool    `json:"remote_result"`
	HotSet      int     `json:"hot_set"`
	BuyerGroup  int     `json:"buyer_group"`
	SellerGroup int     `json:"seller_group"`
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
			Breakdown: summary.GetBreakdown(&trade.Sample), HedgeDelay: toMilliseconds(trade.HedgeDelay.ToDuration()),
			RetryCount: int(trade.RetryCount), StampCount: int(trade.StampCount), FastPath: trade.FastPath, Remote: trade.Remote,
			HotSet: int(trade.HotSet), BuyerGroup: trade.BuyerGroup, SellerGroup: trade.SellerGroup,
		})
	}
	r.SlowEpisodes = r.findEpisodes(slices.Clone(slowest[:min(int64(len(slowest)), (completedCount+999)/1000)]))
}

// findEpisodes returns, in order of time, the episodes with the highest ratios. It reorders trades.
func (r *Report) findEpisodes(trades []summary.SlowTrade) []Episode {
	slices.SortFunc(trades, func(a, b summary.SlowTrade) int { return cmp.Compare(a.Scheduled, b.Scheduled) })
	var episodes []Episode
	for i := range trades {
		trade := &trades[i]
		if i == 0 || trade.Scheduled-trades[i-1].Scheduled > episodeGap {
			episodes = append(episodes, Episode{Start: trade.Scheduled.Seconds()})
		}
		episode := &episodes[len(episodes)-1]
		episode.End = trade.Scheduled.Seconds()
		episode.Count++
		if index, found := slices.BinarySearch(episode.Regions, int(trade.Region)); !found {
			episode.Regions = slices.Insert(episode.Regions, index, int(trade.Region))
		}
		if trade.Ratio > episode.MaxRatio {
			episode.MaxRatio, episode.Slowest, episode.Event = trade.Ratio, summary.GetBreakdown(&trade.Sample), ""
			for _, event := range r.Events {
				if event.Start-eventMargin <= episode.End && episode.End <= event.End+eventMargin {
					episode.Event = event.Label
				}
			}
		}
	}
	slices.SortFunc(episodes, func(a, b Episode) int { return cmp.Compare(b.MaxRatio, a.MaxRatio) })
	episodes = episodes[:min(len(episodes), maxEpisodeCount)]
	slices.SortFunc(episodes, func(a, b Episode) int { return cmp.Compare(a.Start, b.Start) })
	return episodes
}
