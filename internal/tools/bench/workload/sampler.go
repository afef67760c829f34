package workload

import (
	"math"
	"math/rand/v2"
)

// aliasSampler draws an index in proportion to its weight in constant time
// (Vose's alias method). It is immutable and free of pointers.
type aliasSampler []aliasEntry

type aliasEntry struct {
	threshold float32
	alias     int32
}

// newAliasSampler overwrites weights, whose sum must be positive.
func newAliasSampler(weights []float64) aliasSampler {
	sum := 0.0
	for _, weight := range weights {
		sum += weight
	}
	sampler := make(aliasSampler, len(weights))
	var small, large []int32
	for i := range weights {
		weights[i] *= float64(len(weights)) / sum
		sampler[i] = aliasEntry{threshold: 1, alias: int32(i)}
		if weights[i] < 1 {
			small = append(small, int32(i))
		} else {
			large = append(large, int32(i))
		}
	}
	for len(small) > 0 && len(large) > 0 {
		index, alias := small[len(small)-1], large[len(large)-1]
		small = small[:len(small)-1]
		sampler[index] = aliasEntry{threshold: float32(weights[index]), alias: alias}
		if weights[alias] -= 1 - weights[index]; weights[alias] < 1 {
			small, large = append(small, alias), large[:len(large)-1]
		}
	}
	return sampler
}

// newZipfSampler gives rank r the weight 1/r^exponent and maps ranks to the
// indexes below count by a random permutation.
func newZipfSampler(random *rand.Rand, count int, exponent float64) aliasSampler {
	weights := make([]float64, count)
	for rank := range weights {
		weights[rank] = math.Pow(float64(rank+1), -exponent)
	}
	random.Shuffle(count, func(i, j int) { weights[i], weights[j] = weights[j], weights[i] })
	return newAliasSampler(weights)
}

func (s aliasSampler) drawIndex(random *rand.Rand) int32 {
	index := random.IntN(len(s))
	if entry := s[index]; random.Float32() >= entry.threshold {
		return entry.alias
	}
	return int32(index)
}
