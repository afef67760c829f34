// Package summary reduces samples to statistics that merge without loss across
// load machines and repetitions, and evaluates a scenario's checks on them.
package summary

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/tools/bench/load"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/tools/bench/workload"
	"github.com/forestamp/forestamp/internal/topology"
)

const (
	// LateRatio is the ratio above which a request is late.
	LateRatio = 2.5
	// MaxSlowestCount is the number of slowest trades that a Summary keeps.
	MaxSlowestCount = 20_000
	// IntervalCount is the number of equal intervals in Summary.Intervals.
	IntervalCount = 400
)

// Tally holds the statistics of a set of requests.
type Tally struct {
	// Ratios has +Inf for a request without a final result.
	Ratios   Histogram
	Outcomes [load.OutcomeCount]int64
	// LateCount counts ratios above LateRatio.
	LateCount, HedgedCount, RetriedCount int64
	// These count requests with a final result, by their txn.Trace.
	FastPathCount, RestampedCount, RemoteCount int64
}

// GetCompletedCount returns the number of requests with a final result.
func (t *Tally) GetCompletedCount() int64 {
	return t.Outcomes[load.Committed] + t.Outcomes[load.Rejected]
}

func countIf(condition bool) int64 {
	if condition {
		return 1
	}
	return 0
}

func (t *Tally) addSample(sample *load.Sample, ratio float64) {
	t.Ratios.Add(ratio)
	t.Outcomes[sample.Outcome]++
	t.LateCount += countIf(ratio > LateRatio)
	t.HedgedCount += countIf(sample.HedgeDelay > 0)
	t.RetriedCount += countIf(sample.RetryCount > 0)
	t.FastPathCount += countIf(sample.FastPath)
	t.RestampedCount += countIf(sample.StampCount > 1)
	t.RemoteCount += countIf(sample.Remote)
}

// Merge adds the requests of other.
func (t *Tally) Merge(other *Tally) {
	t.Ratios.Merge(&other.Ratios)
	for outcome, count := range other.Outcomes {
		t.Outcomes[outcome] += count
	}
	t.LateCount += other.LateCount
	t.HedgedCount += other.HedgedCount
	t.RetriedCount += other.RetriedCount
	t.FastPathCount += other.FastPathCount
	t.RestampedCount += other.RestampedCount
	t.RemoteCount += other.RemoteCount
}

// Second holds the trades scheduled in one second.
type Second struct {
	Tally
	MaxLateness, MaxFsync time.Duration
	// Breakdown is the sum over the trades with a final result.
	Breakdown  Breakdown
	LateCounts [topology.MaxRegionCount][CauseCount]int64
}

// Interval holds the trades of one region scheduled in 1/IntervalCount of the run.
type Interval struct {
	// MaxRatio is that of the slowest trade with a final result.
	MaxRatio    float64
	FailedCount int64
	// LastFailure is the latest time at which a trade ended without a final result.
	LastFailure time.Duration
}

// SlowTrade is a trade that was late or among the slowest.
type SlowTrade struct {
	load.Sample
	Ratio float64
	Cause Cause
	// BuyerGroup and SellerGroup are the replica groups of the two parties, and
	// Groups those of all keys.
	BuyerGroup, SellerGroup int
	Groups                  []int
}

// diagnoseTrade sets the fields that follow Ratio.
func (t *SlowTrade) diagnoseTrade(dataset *workload.Dataset, baselines []latencyParts) {
	t.Cause, t.Groups = findCause(&t.Sample, &baselines[t.Region]), t.Groups[:0]
	if t.Outcome != load.NotSent {
		t.BuyerGroup, t.SellerGroup, t.Groups = dataset.GetGroup(t.Trade.Buyer), dataset.GetGroup(t.Trade.Seller), dataset.AppendGroups(t.Groups, &t.Trade)
	}
}

// Summary holds the statistics of the requests scheduled from time 0 on.
type Summary struct {
	// Trades and Reads are indexed by region. Snapshot reads count only in Checks.
	Trades, Reads []Tally
	Seconds       []Second
	Intervals     [][IntervalCount]Interval // By region.
	// Lateness holds the generator's lateness for every request, in milliseconds.
	Lateness Histogram
	// Breakdown is the sum over all trades with a final result.
	Breakdown Breakdown
	// Slowest holds trades with a final result, in descending order of ratio.
	Slowest []SlowTrade
	// Failed holds the earliest MaxSlowestCount trades without a final result.
	Failed []SlowTrade
	// LateCauses holds all late trades.
	LateCauses Causes
	// Involvements covers all trades, without participants, and LateInvolvements the late ones.
	Involvements, LateInvolvements Involvements
	// Checks is indexed by check, then by region.
	Checks [][]CheckTally
	// Contests is filled in after the final read.
	Contests []Contest
	// LostRegions lists the regions of which a load machine delivered no samples.
	LostRegions []int
}

// New returns a Summary without requests.
func New(description *scenario.Scenario) *Summary {
	regionCount := description.GetRegionCount()
	s := &Summary{
		Trades: make([]Tally, regionCount), Reads: make([]Tally, regionCount),
		Seconds:   make([]Second, description.GetSecondCount()),
		Intervals: make([][IntervalCount]Interval, regionCount),
	}
	for range description.Checks {
		s.Checks = append(s.Checks, make([]CheckTally, regionCount))
	}
	return s
}

// Summarize returns the Summary of samples.
func Summarize(dataset *workload.Dataset, samples iter.Seq[*load.Sample]) *Summary {
	description := dataset.Scenario
	s, rtts, duration := New(description), description.GetRTTTimeline(), description.Duration.ToDuration()
	slowThreshold, regionCount := 0.0, description.GetRegionCount()
	baselines := findBaselines(samples, regionCount)
	var late SlowTrade
	for sample := range samples {
		if sample.Scheduled < 0 || sample.Kind == load.RemoteRead {
			continue
		}
		ratio, latency := math.Inf(1), sample.Latency.ToDuration()
		if sample.Outcome.IsFinal() {
			ratio = float64(latency) / float64(rtts.GetFarthestRTT(int(sample.Region), sample.Scheduled, sample.Scheduled+latency))
		}
		s.Lateness.Add(float64(sample.Lateness) / 1000)
		for index := range description.Checks {
			s.Checks[index][sample.Region].addSample(&description.Checks[index], sample, ratio)
		}
		if sample.Kind == load.Read {
			s.Reads[sample.Region].addSample(sample, ratio)
		}
		if sample.Kind != load.Trade {
			continue
		}
		s.Trades[sample.Region].addSample(sample, ratio)
		scheduled := min(sample.Scheduled, duration-1) // arrival_tick_ms can round past the end.
		second := &s.Seconds[scheduled/time.Second]
		second.addSample(sample, ratio)
		second.MaxLateness = max(second.MaxLateness, sample.Lateness.ToDuration())
		second.MaxFsync = max(second.MaxFsync, sample.Fsync.ToDuration())
		s.Involvements.AddTrade(sample, nil, regionCount)
		if ratio > LateRatio {
			late.Sample, late.Ratio = *sample, ratio
			late.diagnoseTrade(dataset, baselines)
			s.LateCauses.AddTrade(&late)
			s.LateInvolvements.AddTrade(sample, late.Groups, regionCount)
			second.LateCounts[sample.Region][late.Cause]++
		}
		interval := &s.Intervals[sample.Region][scheduled*IntervalCount/duration]
		if !sample.Outcome.IsFinal() {
			interval.FailedCount++
			interval.LastFailure = max(interval.LastFailure, sample.Scheduled+latency)
			if s.Failed = append(s.Failed, SlowTrade{Sample: *sample, Ratio: ratio}); len(s.Failed) == 2*MaxSlowestCount {
				s.trimFailed()
			}
			continue
		}
		interval.MaxRatio = max(interval.MaxRatio, ratio)
		breakdown := GetBreakdown(sample)
		s.Breakdown.Merge(breakdown)
		second.Breakdown.Merge(breakdown)
		if ratio > slowThreshold {
			s.Slowest = append(s.Slowest, SlowTrade{Sample: *sample, Ratio: ratio})
			if len(s.Slowest) == 2*MaxSlowestCount {
				s.trimSlowest()
				slowThreshold = s.Slowest[MaxSlowestCount-1].Ratio
			}
		}
	}
	s.trimSlowest()
	for i := range s.Slowest {
		s.Slowest[i].diagnoseTrade(dataset, baselines)
	}
	s.trimFailed()
	for i := range s.Failed {
		s.Failed[i].diagnoseTrade(dataset, baselines)
	}
	return s
}

func (s *Summary) trimFailed() {
	slices.SortFunc(s.Failed, func(a, b SlowTrade) int { return cmp.Compare(a.Scheduled, b.Scheduled) })
	s.Failed = s.Failed[:min(len(s.Failed), MaxSlowestCount)]
}

func (s *Summary) trimSlowest() {
	slices.SortFunc(s.Slowest, func(a, b SlowTrade) int { return cmp.Compare(b.Ratio, a.Ratio) })
	s.Slowest = s.Slowest[:min(len(s.Slowest), MaxSlowestCount)]
}

// Merge adds other, a summary of the same scenario.
func (s *Summary) Merge(other *Summary) {
	for region := range s.Trades {
		s.Trades[region].Merge(&other.Trades[region])
		s.Reads[region].Merge(&other.Reads[region])
		for index, added := range other.Intervals[region] {
			interval := &s.Intervals[region][index]
			interval.MaxRatio = max(interval.MaxRatio, added.MaxRatio)
			interval.FailedCount += added.FailedCount
			interval.LastFailure = max(interval.LastFailure, added.LastFailure)
		}
		for index := range s.Checks {
			s.Checks[index][region].merge(&other.Checks[index][region])
		}
	}
	for index := range s.Seconds {
		second, added := &s.Seconds[index], &other.Seconds[index]
		second.Merge(&added.Tally)
		second.MaxLateness, second.MaxFsync = max(second.MaxLateness, added.MaxLateness), max(second.MaxFsync, added.MaxFsync)
		second.Breakdown.Merge(added.Breakdown)
		for region := range added.LateCounts {
			for cause, count := range added.LateCounts[region] {
				second.LateCounts[region][cause] += count
			}
		}
	}
	s.LateCauses.merge(&other.LateCauses)
	s.Involvements.merge(other.Involvements)
	s.LateInvolvements.merge(other.LateInvolvements)
	s.Lateness.Merge(&other.Lateness)
	s.Breakdown.Merge(other.Breakdown)
	s.Slowest = append(s.Slowest, other.Slowest...)
	s.trimSlowest()
	s.Failed = append(s.Failed, other.Failed...)
	s.trimFailed()
	s.Contests = append(s.Contests, other.Contests...)
	s.LostRegions = append(s.LostRegions, other.LostRegions...)
}
