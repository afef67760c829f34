package workload

import (
	"math/rand/v2"
	"time"

	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
)

// NoHotSet is the hot set index of background load.
const NoHotSet = -1

// Arrival is one scheduled request.
type Arrival struct {
	// Time is the scheduled arrival, after rounding to arrival_tick_ms.
	Time time.Duration
	// HotSet is an index of Scenario.HotSets, or NoHotSet.
	HotSet int
	// Rotation counts the replacements of the hot set before this arrival.
	Rotation int
	IsRead   bool
}

// Arrivals is a Poisson process that produces a fraction of one region's load.
// It has a random source of its own, so that the schedule depends only on the
// seed and not on the results of requests.
type Arrivals struct {
	scenario *scenario.Scenario
	phases   []scenario.Phase // The first contains now.
	region   int
	fraction float64
	random   *rand.Rand
	now      time.Duration
}

// NewArrivals returns the process with the given streamID, which must be unique in a run.
func NewArrivals(dataset *Dataset, region int, fraction float64, streamID uint64) *Arrivals {
	return &Arrivals{
		scenario: dataset.Scenario, phases: dataset.Scenario.GetPhases(), region: region, fraction: fraction,
		random: rand.New(rand.NewPCG(dataset.Seed, 2*streamID+1)), now: -scenario.WarmUp,
	}
}

// getRate returns the trades and reads per second in phase.
func (a *Arrivals) getRate(phase *scenario.Phase) float64 {
	return phase.TradeRate * phase.RegionShares[a.region] * a.fraction / (1 - a.scenario.Load.ReadFraction)
}

// GetExpectedLoad returns the mean number of arrivals in the remaining phases
// and their highest rate per second.
func (a *Arrivals) GetExpectedLoad() (count, peakRate float64) {
	for i := range a.phases {
		phase := &a.phases[i]
		count += a.getRate(phase) * (phase.End - phase.Start).Seconds()
		peakRate = max(peakRate, a.getRate(phase))
	}
	return count, peakRate
}

// DrawArrival returns the next arrival, or false after the last.
func (a *Arrivals) DrawArrival() (Arrival, bool) {
	for ; len(a.phases) > 0; a.phases = a.phases[1:] {
		phase := &a.phases[0]
		// The process is memoryless, so a gap that crosses the end of a phase is redrawn.
		if gap := a.random.ExpFloat64() / a.getRate(phase); gap < (phase.End - a.now).Seconds() {
			if a.now += time.Duration(gap * 1e9); a.now < phase.End {
				return a.classifyArrival(phase), true
			}
		}
		a.now = phase.End
	}
	return Arrival{}, false
}

func (a *Arrivals) classifyArrival(phase *scenario.Phase) Arrival {
	arrival := Arrival{Time: a.now, HotSet: NoHotSet, IsRead: a.random.Float64() < a.scenario.Load.ReadFraction}
	if tick := a.scenario.Load.ArrivalTick.ToDuration(); tick > 0 {
		arrival.Time += (tick - a.now%tick) % tick
	}
	position := a.random.Float64() * phase.TradeRate
	for index, rate := range phase.HotSetRates {
		if position -= rate; position < 0 {
			arrival.HotSet, arrival.Rotation = index, a.scenario.HotSets[index].GetRotation(a.now)
			break
		}
	}
	return arrival
}
