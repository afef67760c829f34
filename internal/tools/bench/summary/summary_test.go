package summary

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/tools/bench/load"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/tools/bench/workload"
)

func TestHistogramNeverUnderstatesAQuantile(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var histogram, other Histogram
	values := []float64{math.Inf(1)}
	other.Add(values[0])
	for range 19_999 {
		values = append(values, 1+random.ExpFloat64())
		histogram.Add(values[len(values)-1])
	}
	histogram.Merge(&other)
	slices.Sort(values)
	quantiles := histogram.GetQuantiles(0.5, 0.9999, 1)
	for index, rank := range []int{10_000, 19_998} {
		require.GreaterOrEqual(t, quantiles[index], values[rank-1])
		require.InEpsilon(t, values[rank-1], quantiles[index], 0.00013)
	}
	require.True(t, math.IsInf(quantiles[2], 1))
}

func TestChecks(t *testing.T) {
	description, err := scenario.ReadFile("../testdata/small.toml")
	require.NoError(t, err)
	// Each region has 10,000 trades of 30 ms in second 1; the farthest RTTs are 20, 30 and 30 ms.
	var samples []*load.Sample
	for index := range 30_000 {
		samples = append(samples, &load.Sample{Scheduled: time.Second, Latency: 30_000, Region: uint8(index % 3), HotSet: workload.NoHotSet, Outcome: load.Committed})
	}
	samples[1].Outcome = load.Refused                                   // Region 1 has one trade without a result,
	samples[2].Outcome, samples[5].Outcome = load.Unknown, load.NotSent // and region 2 has two.
	samples[0].Outcome, samples[0].HotSet = load.Rejected, 0
	samples = append(samples,
		&load.Sample{Scheduled: -1, Outcome: load.Unknown},
		&load.Sample{Scheduled: 2 * time.Second, Outcome: load.Unknown},
		&load.Sample{Scheduled: time.Second, Kind: load.Read, Latency: 60_000, Outcome: load.Committed},
		&load.Sample{Scheduled: time.Second, Kind: load.SnapshotRead, Latency: 4_000, Staleness: 96_000, Outcome: load.Committed})

	for name, test := range map[string]struct {
		check    scenario.Check
		expected bool
	}{
		"ratio at its limit":        {scenario.Check{Regions: []int{0, 1}, MaxP9999Ratio: new(1.5)}, true},
		"one region over the limit": {scenario.Check{Regions: []int{0, 1, 2}, MaxP50Ratio: new(1.49)}, false},
		"infinite p99.99":           {scenario.Check{Regions: []int{0, 1, 2}, MaxP9999Ratio: new(1e9)}, false},
		"reads alone":               {scenario.Check{Regions: []int{0}, Operation: scenario.OperationRead, MaxP50Ratio: new(2.9)}, false},
		"snapshot reads alone":      {scenario.Check{Regions: []int{0}, Operation: scenario.OperationSnapshotRead, MaxP99Milliseconds: new(4.0), MaxP99Staleness: new(96.0)}, true},
		"slow snapshot reads":       {scenario.Check{Regions: []int{0}, Operation: scenario.OperationSnapshotRead, MaxP99Milliseconds: new(3.9)}, false},
		"stale snapshot reads":      {scenario.Check{Regions: []int{0}, Operation: scenario.OperationSnapshotRead, MaxP99Staleness: new(95.0)}, false},
		"no samples":                {scenario.Check{Regions: []int{1}, Operation: scenario.OperationRead, MaxP50Ratio: new(9.0)}, false},
		"completed":                 {scenario.Check{Regions: []int{0, 1}, MinCompletedFraction: new(0.9999)}, true},
		"not completed":             {scenario.Check{Regions: []int{0, 2}, MinCompletedFraction: new(0.9999)}, false},
		"deadline missed":           {scenario.Check{Regions: []int{0}, MinCompletedFraction: new(0.5), Deadline: new(scenario.Milliseconds(29))}, false},
		"hot trades rejected":       {scenario.Check{Regions: []int{0}, HotSetOnly: true, RejectedFractionRange: []float64{1, 1}}, true},
		"few trades rejected":       {scenario.Check{Regions: []int{0}, RejectedFractionRange: []float64{0.1, 1}}, false},
		"one commit per item":       {scenario.Check{Regions: []int{0}, CommitsPerContestedItem: new(1)}, true},
		"two commits per item":      {scenario.Check{Regions: []int{0}, CommitsPerContestedItem: new(2)}, false},
	} {
		test.check.Window = scenario.Window{1, 2}
		if test.check.Operation == "" {
			test.check.Operation = scenario.OperationTrade
		}
		description.Checks = []scenario.Check{test.check}
		dataset := workload.NewDataset(description, 1, description.GetLayout(), "")
		pooled := New(description)
		pooled.Merge(Summarize(dataset, slices.Values(samples[:12_345])))
		pooled.Merge(Summarize(dataset, slices.Values(samples[12_345:])))
		items := dataset.GetContestedItems(1) // The first leaves the set before the window.
		pooled.AddContests(dataset, map[workload.Item]int{items[0]: 2, items[1]: 1})
		require.Equal(t, test.expected, pooled.EvaluateChecks(description)[0].OK, name)
		require.EqualValues(t, 10_001, pooled.Trades[0].Ratios.Count)
		require.EqualValues(t, 2, pooled.Trades[2].LateCount)
	}
}

func TestLateTradesAreAttributedToCausesAndServers(t *testing.T) {
	description, err := scenario.ReadFile("../testdata/small.toml")
	require.NoError(t, err)
	dataset := workload.NewDataset(description, 1, description.GetLayout(), "")
	// The vote wait is the longest part of an undisturbed trade, which must not make it the cause.
	undisturbed := load.Sample{Region: 2, Latency: 70_000, Headroom: 10_000, VoteWait: 58_000, StampCount: 1, Outcome: load.Committed}
	undisturbed.Trade = workload.Trade{Buyer: 3, Seller: 3, FeeAccount: workload.NoAccount}
	const delay = 40_000
	for expected, disturb := range map[Cause]func(*load.Sample){
		CauseNoResult:       func(s *load.Sample) { s.Outcome = load.Refused },
		CauseGenerator:      func(s *load.Sample) { s.Lateness, s.HedgeDelay = delay, 1 },
		CauseRetried:        func(s *load.Sample) { s.RetryCount, s.HedgeDelay = 1, 1 },
		CauseRestamped:      func(s *load.Sample) { s.StampCount, s.Headroom = 2, s.Headroom+delay },
		CauseHedged:         func(s *load.Sample) { s.HedgeDelay, s.Remote = delay, true },
		CauseHeadroom:       func(s *load.Sample) { s.Headroom += delay },
		CauseVoteWait:       func(s *load.Sample) { s.VoteWait += delay },
		CauseLogSync:        func(s *load.Sample) { s.VoteWait, s.Fsync = s.VoteWait+delay, delay/2 },
		CauseExecutionQueue: func(s *load.Sample) { s.ExecutionQueue, s.Remote = delay, true },
		CauseReportWait:     func(s *load.Sample) { s.ReportWait = delay },
		CauseRemoteResult:   func(s *load.Sample) { s.Remote = true },
		CauseCoordinator:    func(*load.Sample) {},
	} {
		late := undisturbed
		late.Latency, late.Coordinator = late.Latency+delay, 1
		disturb(&late)
		pooled := New(description)
		pooled.Merge(Summarize(dataset, slices.Values(append(slices.Repeat([]*load.Sample{&undisturbed}, 100), &late))))
		require.EqualValues(t, 1, pooled.LateCauses[expected].Ratios.Count, expected)
		require.EqualValues(t, 1, pooled.Seconds[0].LateCounts[late.Region][expected], expected)
		layout := description.GetLayout()
		require.EqualValues(t, 100, pooled.Involvements.Get(layout.GetNode(2, 0)).CoordinatedCount)
		require.EqualValues(t, 1, pooled.LateInvolvements.Get(layout.GetNode(2, 1)).CoordinatedCount)
		require.EqualValues(t, 1, pooled.LateInvolvements.Get(layout.GetNode(2, dataset.GetGroup(3))).ParticipantCount)
		require.Zero(t, pooled.LateInvolvements.Get(layout.GetNode(2, 1-dataset.GetGroup(3))).ParticipantCount)
	}
}
