package summary

import "github.com/forestamp/forestamp/internal/tools/bench/load"

// Breakdown divides the latency of requests into parts, in milliseconds. All
// fields but Fsync add up to Total.
type Breakdown struct {
	Total    float64 `json:"total_ms"`
	Lateness float64 `json:"generator_lateness_ms"`
	Headroom float64 `json:"headroom_ms"`
	VoteWait float64 `json:"vote_wait_ms"`
	// Fsync is part of VoteWait.
	Fsync          float64 `json:"fsync_ms"`
	ExecutionQueue float64 `json:"execution_queue_ms"`
	ReportWait     float64 `json:"report_wait_ms"`
	// Hedge is the client's hedge delay, up to the latency that the other parts
	// leave: a hedge that only collected the first attempt's result added none.
	Hedge float64 `json:"hedge_ms"`
	// Other is the remainder: the hops between client, coordinator and reporting
	// replica, queues in those processes, and earlier attempts.
	Other float64 `json:"other_ms"`
}

// GetBreakdown returns the breakdown of one request with a final result.
func GetBreakdown(sample *load.Sample) Breakdown {
	convert := func(duration load.Microseconds) float64 { return float64(duration) / 1000 }
	b := Breakdown{
		Total: convert(sample.Latency), Lateness: convert(sample.Lateness), Headroom: convert(sample.Headroom),
		VoteWait: convert(sample.VoteWait), Fsync: convert(sample.Fsync),
		ExecutionQueue: convert(sample.ExecutionQueue), ReportWait: convert(sample.ReportWait),
	}
	remainder := b.Total - b.Lateness - b.Headroom - b.VoteWait - b.ExecutionQueue - b.ReportWait
	b.Hedge = min(convert(sample.HedgeDelay), max(remainder, 0))
	b.Other = remainder - b.Hedge
	return b
}

func (b *Breakdown) addScaled(other Breakdown, factor float64) {
	b.Total += other.Total * factor
	b.Lateness += other.Lateness * factor
	b.Headroom += other.Headroom * factor
	b.VoteWait += other.VoteWait * factor
	b.Fsync += other.Fsync * factor
	b.ExecutionQueue += other.ExecutionQueue * factor
	b.ReportWait += other.ReportWait * factor
	b.Hedge += other.Hedge * factor
	b.Other += other.Other * factor
}

// Merge adds other to b.
func (b *Breakdown) Merge(other Breakdown) { b.addScaled(other, 1) }

// GetMean returns the mean of the count requests whose sum is b.
func (b Breakdown) GetMean(count int64) Breakdown {
	var mean Breakdown
	mean.addScaled(b, 1/float64(max(count, 1)))
	return mean
}
