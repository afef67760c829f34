// Package events translates a scenario's network, clocks and events into
// emulation settings and a schedule.
package events

import (
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
	"github.com/forestamp/forestamp/internal/tools/emulation"
	"github.com/forestamp/forestamp/internal/topology"
)

// Environment is the emulated network and clocks of a scenario as events change
// them. It is not safe for concurrent use.
type Environment struct {
	scenario *scenario.Scenario
	active   []*scenario.Occurrence // In order of their start; the latest prevails.
}

// NewEnvironment returns the environment in which no event is active.
func NewEnvironment(description *scenario.Scenario) *Environment {
	return &Environment{scenario: description}
}

// GetInitialSettings returns the settings for starting the cluster. Its clocks
// do not drift yet; StartDrift brings them to their offsets at time 0.
func (e *Environment) GetInitialSettings(seed uint64) emulation.Settings {
	layout := e.scenario.GetLayout()
	settings := emulation.Settings{Seed: seed, Network: e.GetNetwork()}
	for node := range topology.NodeID(layout.NodeCount()) {
		offset := e.scenario.Clock.Offset[layout.GetRegion(node)][layout.GetGroup(node)].ToDuration()
		settings.Clocks = append(settings.Clocks, emulation.ClockError{Offset: offset - time.Duration(e.getDrift(node)*float64(scenario.WarmUp)/1e6)})
	}
	return settings
}

// StartDrift starts the drift of all clocks. now is the start of the warm-up.
func (e *Environment) StartDrift(settings *emulation.Settings, now time.Time) {
	for node := range settings.Clocks {
		settings.Clocks[node].SetDrift(e.getDrift(topology.NodeID(node)), now)
	}
}

// SetActive starts or reverts an occurrence of a network or clock event, and updates settings.
func (e *Environment) SetActive(settings *emulation.Settings, occurrence *scenario.Occurrence, active bool) {
	step := time.Duration(0)
	if occurrence.Event.Kind == scenario.EventClockStep {
		step = occurrence.Event.Step.ToDuration()
	}
	if active {
		e.active = append(e.active, occurrence)
	} else {
		e.active, step = slices.DeleteFunc(e.active, func(other *scenario.Occurrence) bool { return other == occurrence }), -step
	}
	settings.Network = e.GetNetwork()
	for _, node := range occurrence.Nodes {
		settings.Clocks[node].SetDrift(e.getDrift(node), time.Now())
		settings.Clocks[node].Step(step)
	}
}

func (e *Environment) getDrift(node topology.NodeID) float64 {
	layout, drift := e.scenario.GetLayout(), 0.0
	if int(node) < layout.NodeCount() { // An added group has no clock error.
		drift = e.scenario.Clock.DriftPPM[layout.GetRegion(node)][layout.GetGroup(node)]
	}
	for _, occurrence := range e.active {
		if occurrence.Event.Kind == scenario.EventSetDrift && slices.Contains(occurrence.Nodes, node) {
			drift = *occurrence.Event.DriftPPM
		}
	}
	return drift
}

// GetNetwork returns the current network.
func (e *Environment) GetNetwork() emulation.Network {
	base := &e.scenario.Network
	network := emulation.Network{LocalRTT: base.LocalRTT.ToDuration(), ForwardDelayFraction: new(base.ForwardDelayFraction), LossBurstPackets: base.LossBurstPackets}
	for region, row := range base.RTT {
		for other, rtt := range row[:region] {
			network.SetRTT(region, other, rtt.ToDuration())
		}
	}
	network.SetUniformLossRate(base.LossRate)
	if jitter := base.Jitter; jitter != nil {
		network.Jitter = emulation.Jitter{
			Distribution: emulation.Distribution(jitter.Distribution), Median: jitter.Median.ToDuration(),
			P99: jitter.P99.ToDuration(), Max: jitter.Max.ToDuration(), Resample: jitter.Resample.ToDuration(),
		}
	}
	for _, occurrence := range e.active {
		switch event := occurrence.Event; event.Kind {
		case scenario.EventSetRTT:
			network.SetRTT(event.Link[0], event.Link[1], event.RTT.ToDuration())
		case scenario.EventSetLoss:
			network.SetLossRate(event.Link[0], event.Link[1], *event.LossRate)
		case scenario.EventPartition:
			network.AddPartition(event.Sources, event.Destinations, event.OneWay != nil && *event.OneWay)
		}
	}
	return network
}
