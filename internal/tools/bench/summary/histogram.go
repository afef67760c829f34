package summary

import (
	"maps"
	"math"
	"slices"
)

// discardedBits is the number of low mantissa bits of a float64 that a bucket
// ignores. The remaining 13 bound the relative error by 0.013%.
const discardedBits = 39

// Histogram counts non-negative values, +Inf included, by bucket. Values are
// rounded up, so a quantile is never understated. The zero value is empty.
type Histogram struct {
	Counts map[uint32]int64
	Count  int64
}

func getBucket(value float64) uint32 {
	return uint32((math.Float64bits(max(value, 0)) + 1<<discardedBits - 1) >> discardedBits)
}

func getUpperBound(bucket uint32) float64 {
	return math.Float64frombits(uint64(bucket) << discardedBits)
}

func (h *Histogram) addCount(bucket uint32, count int64) {
	if h.Counts == nil {
		h.Counts = map[uint32]int64{}
	}
	h.Counts[bucket] += count
	h.Count += count
}

// Add counts value.
func (h *Histogram) Add(value float64) { h.addCount(getBucket(value), 1) }

// Merge adds the counts of other.
func (h *Histogram) Merge(other *Histogram) {
	for bucket, count := range other.Counts {
		h.addCount(bucket, count)
	}
}

// GetQuantiles returns, for each of the ascending fractions, the smallest value
// that at least this fraction of the values does not exceed. Those of an empty
// histogram are 0.
func (h *Histogram) GetQuantiles(fractions ...float64) []float64 {
	quantiles := make([]float64, len(fractions))
	index, count := 0, int64(0)
	for _, bucket := range slices.Sorted(maps.Keys(h.Counts)) {
		count += h.Counts[bucket]
		// The subtraction keeps a rounding error in the product from raising the rank.
		for ; index < len(fractions) && float64(count) >= fractions[index]*float64(h.Count)-1e-6; index++ {
			quantiles[index] = getUpperBound(bucket)
		}
	}
	return quantiles
}
