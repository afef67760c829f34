package scenario

import (
	"slices"
	"time"
)

// WarmUp is the length of the unmeasured load that precedes time 0.
const WarmUp = 5 * time.Second

// Phase is an interval in which all rates and weights are constant.
type Phase struct {
	Start, End     time.Duration
	TradeRate      float64   // All trades per second.
	BackgroundRate float64   // Trades per second outside the hot sets.
	HotSetRates    []float64 // Trades per second by hot set; 0 outside its window.
	RegionShares   []float64 // By region; the sum is 1.
}

// GetPhases returns consecutive phases from -WarmUp to the scenario's duration.
func (s *Scenario) GetPhases() []Phase {
	end := s.Duration.ToDuration()
	bounds := []time.Duration{-WarmUp, 0, end}
	for _, step := range slices.Concat(s.Load.TradesPerSecond, s.Load.RegionWeights) {
		bounds = append(bounds, min(Seconds(step[0]).ToDuration(), end))
	}
	for i := range s.HotSets {
		bounds = append(bounds, s.HotSets[i].Window[0].ToDuration(), s.HotSets[i].Window[1].ToDuration())
	}
	slices.Sort(bounds)
	bounds = slices.Compact(bounds)

	phases := make([]Phase, len(bounds)-1)
	for i := range phases {
		phase := Phase{Start: bounds[i], End: bounds[i+1], HotSetRates: make([]float64, len(s.HotSets))}
		phase.TradeRate = s.Load.TradesPerSecond.GetValues(phase.Start)[0]
		phase.BackgroundRate = phase.TradeRate
		for index := range s.HotSets {
			if set := &s.HotSets[index]; set.Window.Contains(phase.Start) {
				phase.HotSetRates[index] = set.TradesPerSecond
				phase.BackgroundRate -= set.TradesPerSecond
			}
		}
		weights, sum := s.Load.RegionWeights.GetValues(phase.Start), 0.0
		for _, weight := range weights {
			sum += weight
		}
		for _, weight := range weights {
			phase.RegionShares = append(phase.RegionShares, weight/sum)
		}
		phases[i] = phase
	}
	return phases
}
