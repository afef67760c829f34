package summary

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/forestamp/forestamp/internal/tools/bench/load"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/tools/bench/workload"
)

// CheckTally holds the requests that a check selects in one region.
type CheckTally struct {
	Tally
	// InTimeCount counts final results within the check's deadline, if it has one.
	InTimeCount int64
	// These are in milliseconds, and are filled only for a check that limits them.
	Latencies, Stalenesses Histogram
}

// operations holds the scenario.Check.Operation of each load.Kind.
var operations = [...]string{load.Trade: scenario.OperationTrade, load.Read: scenario.OperationRead, load.SnapshotRead: scenario.OperationSnapshotRead}

func (t *CheckTally) merge(other *CheckTally) {
	t.Merge(&other.Tally)
	t.InTimeCount += other.InTimeCount
	t.Latencies.Merge(&other.Latencies)
	t.Stalenesses.Merge(&other.Stalenesses)
}

func (t *CheckTally) addSample(check *scenario.Check, sample *load.Sample, ratio float64) {
	if !check.Window.Contains(sample.Scheduled) || operations[sample.Kind] != cmp.Or(check.Operation, scenario.OperationTrade) ||
		check.HotSetOnly && sample.HotSet == workload.NoHotSet {
		return
	}
	t.Tally.addSample(sample, ratio)
	if check.MaxP99Milliseconds != nil && sample.Outcome.IsFinal() {
		t.Latencies.Add(float64(sample.Latency) / 1000)
	} else if check.MaxP99Milliseconds != nil {
		t.Latencies.Add(math.Inf(1))
	}
	if check.MaxP99Staleness != nil && sample.Outcome.IsFinal() {
		t.Stalenesses.Add(float64(sample.Staleness) / 1000)
	}
	t.InTimeCount += countIf(sample.Outcome.IsFinal() && (check.Deadline == nil || sample.Latency.ToDuration() <= check.Deadline.ToDuration()))
}

// Contest is the history of one item of a hot set of kind "item".
type Contest struct {
	// Start and End bound the time in which the item was in the set.
	Start, End  time.Duration
	CommitCount int
}

// AddContests records commitCounts, which has each contested item that a trade named.
func (s *Summary) AddContests(dataset *workload.Dataset, commitCounts map[workload.Item]int) {
	for setIndex, set := range dataset.Scenario.HotSets {
		for index, item := range dataset.GetContestedItems(setIndex) {
			start, end := set.Window.GetBounds()
			if period := set.RotationPeriod.ToDuration(); period > 0 {
				start += time.Duration(index/set.KeyCount) * period
				end = min(end, start+period)
			}
			if count, named := commitCounts[item]; named {
				s.Contests = append(s.Contests, Contest{Start: start, End: end, CommitCount: count})
			}
		}
	}
}

// CheckResult is the result of one [[check]].
type CheckResult struct {
	Basis string `json:"basis,omitempty"`
	// Selection describes the requests to which the limits apply.
	Selection string        `json:"selection"`
	Window    []float64     `json:"window_s"`
	OK        bool          `json:"ok"`
	Limits    []LimitResult `json:"limits"`
}

// LimitResult is the result of one limit of a check.
type LimitResult struct {
	Name     string `json:"name"`
	Expected string `json:"expected"`
	// Value is the measured value; for a limit per region, that of the worst.
	Value  Number `json:"value"`
	Detail string `json:"detail,omitempty"`
	OK     bool   `json:"ok"`
}

// Number is a measured value that may be +Inf, which JSON cannot express and
// which is therefore encoded as 1e308.
type Number float64

// MarshalJSON implements json.Marshaler.
func (n Number) MarshalJSON() ([]byte, error) {
	return fmt.Appendf(nil, "%.7g", min(float64(n), 1e308)), nil
}

// String returns the value with three decimals, or "inf".
func (n Number) String() string {
	if math.IsInf(float64(n), 1) {
		return "inf"
	}
	return fmt.Sprintf("%.3f", float64(n))
}

// EvaluateChecks returns the result of each check of the scenario.
func (s *Summary) EvaluateChecks(description *scenario.Scenario) []CheckResult {
	results := []CheckResult{}
	for index := range description.Checks {
		check := &description.Checks[index]
		result := CheckResult{
			Basis: check.Basis, Selection: describeSelection(check),
			Window: []float64{float64(check.Window[0]), float64(check.Window[1])},
			Limits: s.evaluateLimits(description, check, s.Checks[index]),
		}
		result.OK = !slices.ContainsFunc(result.Limits, func(limit LimitResult) bool { return !limit.OK })
		results = append(results, result)
	}
	return results
}

func describeSelection(check *scenario.Check) string {
	subject := strings.ReplaceAll(check.Operation, "_", " ") + "s"
	if check.HotSetOnly {
		subject = "hot-set " + subject
	}
	return fmt.Sprintf("%s from %v s to %v s in regions %s", subject, check.Window[0], check.Window[1], strings.Trim(fmt.Sprint(check.Regions), "[]"))
}

// hasLoad reports whether the scenario schedules requests from region in window.
func hasLoad(description *scenario.Scenario, region int, window scenario.Window) bool {
	start, end := window.GetBounds()
	return slices.ContainsFunc(description.GetPhases(), func(phase scenario.Phase) bool {
		return phase.Start < end && start < phase.End && phase.TradeRate*phase.RegionShares[region] > 0
	})
}

func (s *Summary) evaluateLimits(description *scenario.Scenario, check *scenario.Check, tallies []CheckTally) []LimitResult {
	var regions []int
	var pooled Tally
	for _, region := range check.Regions {
		if slices.Contains(s.LostRegions, region) {
			return []LimitResult{{Name: "sample_count", Expected: "all", Detail: fmt.Sprintf("a load machine of region %d delivered no samples", region)}}
		}
		if tallies[region].Ratios.Count > 0 {
			regions = append(regions, region)
			pooled.Merge(&tallies[region].Tally)
		} else if hasLoad(description, region, check.Window) {
			return []LimitResult{{Name: "sample_count", Expected: "> 0", Detail: fmt.Sprintf("region %d", region)}}
		}
	}
	if len(regions) == 0 {
		return []LimitResult{{Name: "sample_count", Expected: "> 0"}}
	}

	var limits []LimitResult
	// addRegionalLimit requires sign*measure(tally) <= sign*limit in each region.
	addRegionalLimit := func(name, relation string, sign float64, limit *float64, measure func(*CheckTally) float64) {
		if limit == nil {
			return
		}
		worst := regions[0]
		for _, region := range regions {
			if sign*measure(&tallies[region]) > sign*measure(&tallies[worst]) {
				worst = region
			}
		}
		value, detail := measure(&tallies[worst]), fmt.Sprint("region ", worst)
		if tally := &tallies[worst]; math.IsInf(value, 1) {
			detail += fmt.Sprintf(": %d of %d requests have no result", tally.Ratios.Count-tally.Outcomes[load.Committed]-tally.Outcomes[load.Rejected], tally.Ratios.Count)
		}
		for _, region := range regions {
			if other := measure(&tallies[region]); region != worst && sign*other > sign**limit {
				detail += fmt.Sprintf("; also region %d with %.5g", region, other)
			}
		}
		limits = append(limits, LimitResult{name, fmt.Sprint(relation, " ", *limit), Number(value), detail, sign*value <= sign**limit})
	}
	addRegionalLimit("p50_ratio", "<=", 1, check.MaxP50Ratio, func(t *CheckTally) float64 { return t.Ratios.GetQuantiles(0.5)[0] })
	addRegionalLimit("p9999_ratio", "<=", 1, check.MaxP9999Ratio, func(t *CheckTally) float64 { return t.Ratios.GetQuantiles(0.9999)[0] })
	addRegionalLimit("p99_ms", "<=", 1, check.MaxP99Milliseconds, func(t *CheckTally) float64 { return t.Latencies.GetQuantiles(0.99)[0] })
	addRegionalLimit("p99_staleness_ms", "<=", 1, check.MaxP99Staleness, func(t *CheckTally) float64 { return t.Stalenesses.GetQuantiles(0.99)[0] })
	addRegionalLimit("completed_fraction", ">=", -1, check.MinCompletedFraction, func(t *CheckTally) float64 { return float64(t.InTimeCount) / float64(t.Ratios.Count) })
	if check.Deadline != nil {
		limits[len(limits)-1].Expected += fmt.Sprintf(" within %v ms", *check.Deadline)
	}
	if bounds := check.RejectedFractionRange; bounds != nil {
		fraction := float64(pooled.Outcomes[load.Rejected]) / float64(pooled.Ratios.Count)
		limits = append(limits, LimitResult{"rejected_fraction", fmt.Sprint(bounds[0], " to ", bounds[1]), Number(fraction), "", bounds[0] <= fraction && fraction <= bounds[1]})
	}
	if check.CommitsPerContestedItem != nil {
		limits = append(limits, s.evaluateContests(check))
	}
	return limits
}

// evaluateContests examines the items that were in a set during the check's window.
func (s *Summary) evaluateContests(check *scenario.Check) LimitResult {
	expected := *check.CommitsPerContestedItem
	limit := LimitResult{Name: "commits_per_contested_item", Expected: fmt.Sprint("= ", expected), Value: Number(expected)}
	start, end := check.Window.GetBounds()
	itemCount, wrongCount := 0, 0
	for _, contest := range s.Contests {
		if contest.Start < end && start < contest.End {
			itemCount++
			if contest.CommitCount != expected {
				wrongCount++
				limit.Value = Number(contest.CommitCount)
			}
		}
	}
	limit.Detail, limit.OK = fmt.Sprintf("%d of %d items differ", wrongCount, itemCount), itemCount > 0 && wrongCount == 0
	return limit
}
