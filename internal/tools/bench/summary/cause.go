package summary

import (
	"iter"
	"slices"

	"github.com/forestamp/forestamp/internal/tools/bench/load"
)

// Cause is the main reason why a trade was slow. The doc comment of package report defines each.
type Cause uint8

// The causes.
const (
	CauseNoResult Cause = iota
	CauseGenerator
	CauseRetried
	CauseRestamped
	CauseHedged
	CauseHeadroom
	CauseVoteWait
	CauseLogSync
	CauseExecutionQueue
	CauseReportWait
	CauseRemoteResult
	CauseCoordinator
	CauseCount
)

var causeNames = [CauseCount]string{
	"no_result", "generator_late", "retried", "restamped", "hedged", "headroom", "vote_wait", "log_sync", "execution_queue", "report_wait", "remote_result", "coordinator",
}

func (c Cause) String() string { return causeNames[c] }

// The parts of a latency that compete for its cause. The last is the remainder.
var partCauses = [...]Cause{CauseGenerator, CauseHeadroom, CauseVoteWait, CauseExecutionQueue, CauseReportWait, CauseCoordinator}

const headroomPart, remainderPart = 1, len(partCauses) - 1

type latencyParts [len(partCauses)]load.Microseconds

func getParts(s *load.Sample) latencyParts {
	remainder := s.Latency - s.Lateness - s.Headroom - s.VoteWait - s.ExecutionQueue - s.ReportWait
	return latencyParts{s.Lateness, s.Headroom, s.VoteWait, s.ExecutionQueue, s.ReportWait, remainder}
}

// A decision takes up to two syncs in series, and each may wait for the one in progress.
const logSyncFactor = 4

// baselineStride is the number of trades of a region per trade that findBaselines examines.
const baselineStride = 16

// findBaselines returns, by region, the 10th percentile of each part: its length
// without a disturbance, even if one lasts for most of the run.
func findBaselines(samples iter.Seq[*load.Sample], regionCount int) []latencyParts {
	values, counts := make([][len(partCauses)][]load.Microseconds, regionCount), make([]int, regionCount)
	for sample := range samples {
		if sample.Kind != load.Trade || !sample.Outcome.IsFinal() {
			continue
		}
		if counts[sample.Region]++; counts[sample.Region]%baselineStride == 1 {
			for part, value := range getParts(sample) {
				values[sample.Region][part] = append(values[sample.Region][part], value)
			}
		}
	}
	baselines := make([]latencyParts, regionCount)
	for region := range values {
		for part, list := range values[region] {
			if slices.Sort(list); len(list) > 0 {
				baselines[region][part] = list[len(list)/10]
			}
		}
	}
	return baselines
}

// findCause names the part of a trade's latency that exceeds its baseline most.
// The trace covers only the attempt that answered, so the remainder is attributed
// to whatever else happened to the trade, and lastly to its coordinator.
func findCause(sample *load.Sample, baseline *latencyParts) Cause {
	if !sample.Outcome.IsFinal() {
		return CauseNoResult
	}
	excess := getParts(sample)
	for part := range excess {
		excess[part] -= baseline[part]
	}
	if sample.StampCount > 1 { // The wider margin is a consequence of the first attempt's lateness.
		excess[remainderPart], excess[headroomPart] = excess[remainderPart]+excess[headroomPart], 0
	}
	switch part := slices.Index(excess[:], slices.Max(excess[:])); {
	case partCauses[part] == CauseVoteWait && logSyncFactor*sample.Fsync >= excess[part]:
		return CauseLogSync
	case part != remainderPart:
		return partCauses[part]
	case sample.RetryCount > 0:
		return CauseRetried
	case sample.StampCount > 1:
		return CauseRestamped
	case sample.HedgeDelay > 0:
		return CauseHedged
	case sample.Remote:
		return CauseRemoteResult
	}
	return CauseCoordinator
}

// CauseTally holds the trades of one Cause.
type CauseTally struct {
	Tally
	// Breakdown is the sum over those with a final result.
	Breakdown Breakdown
}

// Causes holds a set of trades by Cause.
type Causes [CauseCount]CauseTally

// AddTrade adds trade to the tally of its cause.
func (c *Causes) AddTrade(trade *SlowTrade) {
	c[trade.Cause].addSample(&trade.Sample, trade.Ratio)
	if trade.Outcome.IsFinal() {
		c[trade.Cause].Breakdown.Merge(GetBreakdown(&trade.Sample))
	}
}

func (c *Causes) merge(other *Causes) {
	for cause := range c {
		c[cause].Merge(&other[cause].Tally)
		c[cause].Breakdown.Merge(other[cause].Breakdown)
	}
}
