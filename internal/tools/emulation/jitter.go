package emulation

import (
	"fmt"
	"math"
	"time"
)

// Distribution names the shape of a Jitter.
type Distribution string

// The supported distributions. The empty Distribution means no jitter.
const (
	Uniform   Distribution = "uniform"   // From 0 to Max.
	Lognormal Distribution = "lognormal" // Fitted to Median and P99.
	Pareto    Distribution = "pareto"    // Fitted to Median and P99.
)

// normalP99 is the 99th percentile of the standard normal distribution.
const normalP99 = 2.3263478740408408

// Jitter is an extra one-way inter-region delay. All connections of a directed
// pair of nodes share one value, which is redrawn every Resample.
type Jitter struct {
	Distribution Distribution  `json:"distribution,omitempty"`
	Median       time.Duration `json:"median_ns"`
	P99          time.Duration `json:"p99_ns"`
	Max          time.Duration `json:"max_ns"`
	Resample     time.Duration `json:"resample_ns"`
}

func (j Jitter) validateFields() error {
	switch j.Distribution {
	case "":
		return nil
	case Uniform:
	case Lognormal, Pareto:
		if j.Median <= 0 || j.P99 < j.Median {
			return fmt.Errorf("jitter median is %v and p99 is %v, expected 0 < median <= p99", j.Median, j.P99)
		}
	default:
		return fmt.Errorf("jitter distribution is %q, expected uniform, lognormal or pareto", j.Distribution)
	}
	if j.Max <= 0 || j.Resample <= 0 {
		return fmt.Errorf("jitter max is %v and resample is %v, expected both above 0", j.Max, j.Resample)
	}
	return nil
}

// getQuantile is the inverse distribution function, for 0 < probability < 1.
func (j Jitter) getQuantile(probability float64) time.Duration {
	var exponent float64 // 0 at the median and 1 at p99.
	switch j.Distribution {
	case Uniform:
		return time.Duration(probability * float64(j.Max))
	case Lognormal:
		exponent = math.Sqrt2 * math.Erfinv(2*probability-1) / normalP99
	case Pareto:
		exponent = math.Log(0.5/(1-probability)) / math.Log(50)
	}
	value := float64(j.Median) * math.Pow(float64(j.P99)/float64(j.Median), exponent)
	return time.Duration(min(value, float64(j.Max)))
}
