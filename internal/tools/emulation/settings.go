// Package emulation injects wide-area delay, jitter, packet loss, partitions and
// clock error into real processes that run on one host.
//
// A harness owns one Settings value, applies events to it, and sends it (as
// JSON) to every process, which passes it to Emulator.Update.
package emulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/topology"
)

// Settings describes the emulated environment of a whole cluster. The zero
// value has no delay, loss or clock error.
type Settings struct {
	Seed    uint64  `json:"seed"`
	Network Network `json:"network"`
	// Clocks is indexed by NodeID. Nodes past its end have a correct clock.
	Clocks []ClockError `json:"clocks,omitempty"`
}

// Network describes the links between regions. Matrices are indexed by sending
// region, then receiving region; their diagonals are ignored.
type Network struct {
	RTT      [topology.MaxRegionCount][topology.MaxRegionCount]time.Duration `json:"rtt_ns"`
	LocalRTT time.Duration                                                   `json:"local_rtt_ns"`
	// ForwardDelayFraction is the fraction of the RTT spent from the lower to the
	// higher region index. Nil means 0.5.
	ForwardDelayFraction *float64 `json:"forward_delay_fraction,omitempty"`
	Jitter               Jitter   `json:"jitter"`
	// LossRate is the fraction of 1,500-byte packets that are lost.
	LossRate [topology.MaxRegionCount][topology.MaxRegionCount]float64 `json:"loss_rate"`
	// LossBurstPackets is the mean number of consecutive losses. Zero means 1.
	LossBurstPackets float64 `json:"loss_burst_packets"`
	// PartitionCount is the number of active partitions that drop this direction.
	PartitionCount [topology.MaxRegionCount][topology.MaxRegionCount]int `json:"partition_count"`
}

// SetRTT sets the round trip between two regions.
func (n *Network) SetRTT(first, second int, rtt time.Duration) {
	n.RTT[first][second], n.RTT[second][first] = rtt, rtt
}

// SetLossRate sets the loss rate between two regions, in both directions.
func (n *Network) SetLossRate(first, second int, rate float64) {
	n.LossRate[first][second], n.LossRate[second][first] = rate, rate
}

// SetUniformLossRate sets the loss rate of every inter-region link.
func (n *Network) SetUniformLossRate(rate float64) {
	for first := range n.LossRate {
		for second := range first {
			n.SetLossRate(first, second, rate)
		}
	}
}

// AddPartition drops packets from the regions in sources to those in
// destinations, and in the other direction unless oneWay. Partitions may overlap.
func (n *Network) AddPartition(sources, destinations []int, oneWay bool) {
	n.addPartitionCount(sources, destinations, oneWay, 1)
}

// RemovePartition reverts one AddPartition call with the same arguments.
func (n *Network) RemovePartition(sources, destinations []int, oneWay bool) {
	n.addPartitionCount(sources, destinations, oneWay, -1)
}

func (n *Network) addPartitionCount(sources, destinations []int, oneWay bool, increment int) {
	for _, source := range sources {
		for _, destination := range destinations {
			n.PartitionCount[source][destination] += increment
			if !oneWay {
				n.PartitionCount[destination][source] += increment
			}
		}
	}
}

// GetDelay returns the one-way delay between two regions, without jitter.
func (n *Network) GetDelay(source, destination int) time.Duration {
	if source == destination {
		return n.LocalRTT / 2
	}
	fraction := 0.5
	if n.ForwardDelayFraction != nil {
		fraction = *n.ForwardDelayFraction
	}
	if source > destination {
		fraction = 1 - fraction
	}
	return time.Duration(fraction * float64(n.RTT[source][destination]))
}

func (n *Network) isPartitioned(source, destination int) bool {
	return source != destination && n.PartitionCount[source][destination] > 0
}

// Clone returns a copy that shares no memory with s.
func (s Settings) Clone() Settings {
	s.Clocks = slices.Clone(s.Clocks)
	if fraction := s.Network.ForwardDelayFraction; fraction != nil {
		s.Network.ForwardDelayFraction = new(*fraction)
	}
	return s
}

// Validate returns an error that names the first invalid field.
func (s Settings) Validate() error {
	for node, clock := range s.Clocks {
		if !(clock.DriftPPM > -maxDriftPPM && clock.DriftPPM < maxDriftPPM) {
			return fmt.Errorf("drift_ppm of node %d is %v, expected a magnitude below %d", node, clock.DriftPPM, maxDriftPPM)
		}
	}
	return s.Network.validateFields()
}

func (n *Network) validateFields() error {
	for source := range n.RTT {
		for destination, rtt := range n.RTT[source] {
			if rtt < 0 {
				return fmt.Errorf("rtt from region %d to %d is %v, expected at least 0", source, destination, rtt)
			}
			if rate := n.LossRate[source][destination]; !isFraction(rate) {
				return fmt.Errorf("loss_rate from region %d to %d is %v, expected 0 to 1", source, destination, rate)
			}
		}
	}
	switch {
	case n.LocalRTT < 0:
		return fmt.Errorf("local_rtt is %v, expected at least 0", n.LocalRTT)
	case n.ForwardDelayFraction != nil && !isFraction(*n.ForwardDelayFraction):
		return fmt.Errorf("forward_delay_fraction is %v, expected 0 to 1", *n.ForwardDelayFraction)
	case n.LossBurstPackets != 0 && !(n.LossBurstPackets >= 1):
		return fmt.Errorf("loss_burst_packets is %v, expected at least 1", n.LossBurstPackets)
	}
	return n.Jitter.validateFields()
}

func isFraction(value float64) bool { return value >= 0 && value <= 1 }
