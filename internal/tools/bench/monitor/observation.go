package monitor

import (
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

// Observation is what one server did from time 0 to the end of the load.
type Observation struct {
	Name          string
	Region, Group int
	// Metrics holds the increase of each counter of the server's /metrics.
	Metrics      map[string]float64
	PeakRSSBytes int64
	Seconds      []Samples
}

// NewObservation returns an Observation without samples.
func NewObservation(name string, region, group, secondCount int) Observation {
	return Observation{Name: name, Region: region, Group: group, Metrics: map[string]float64{}, Seconds: make([]Samples, secondCount)}
}

func (o *Observation) addMetrics(increases map[string]float64, rssBytes int64) {
	for name, increase := range increases {
		o.Metrics[name] += increase
	}
	o.PeakRSSBytes = max(o.PeakRSSBytes, rssBytes)
}

// MergeObservations returns the sum of two runs on clusters of one layout. It
// modifies pooled, which may be nil.
func MergeObservations(pooled, added []Observation) []Observation {
	if pooled == nil {
		return added
	}
	for id := range added {
		pooled[id].addMetrics(added[id].Metrics, added[id].PeakRSSBytes)
		for index := range added[id].Seconds {
			pooled[id].Seconds[index].Merge(&added[id].Seconds[index])
		}
	}
	return pooled
}

// Gauge holds the sum and the maximum of the samples of a value.
type Gauge struct{ Sum, Max float64 }

func (g *Gauge) merge(other Gauge) { g.Sum, g.Max = g.Sum+other.Sum, max(g.Max, other.Max) }

// Samples holds a set of statuses. Its gauges are in milliseconds.
type Samples struct {
	Count, UnansweredCount              int
	DecisionLag, ExecutionLag, Headroom Gauge
	// Counters holds the increase of each protocol counter that had any.
	Counters map[string]uint64
}

func (s *Samples) addStatus(status *adminv1.NodeStatus, previousCounters map[string]uint64) {
	newGauge := func(value float64) Gauge { return Gauge{value, value} }
	added := Samples{
		Count: 1, DecisionLag: newGauge(status.DecisionLagMs), ExecutionLag: newGauge(status.ExecutionLagMs),
		Headroom: newGauge(status.HeadroomMs), Counters: map[string]uint64{},
	}
	for name, count := range status.Counters {
		if previous := previousCounters[name]; count >= previous { // Otherwise the process has restarted.
			count -= previous
		}
		if count > 0 && previousCounters != nil {
			added.Counters[name] = count
		}
	}
	s.Merge(&added)
}

// Merge adds the statuses of other.
func (s *Samples) Merge(other *Samples) {
	s.Count, s.UnansweredCount = s.Count+other.Count, s.UnansweredCount+other.UnansweredCount
	s.DecisionLag.merge(other.DecisionLag)
	s.ExecutionLag.merge(other.ExecutionLag)
	s.Headroom.merge(other.Headroom)
	if s.Counters == nil {
		s.Counters = map[string]uint64{}
	}
	for name, count := range other.Counters {
		s.Counters[name] += count
	}
}
