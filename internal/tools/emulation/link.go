package emulation

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/forestamp/forestamp/internal/topology"
)

const (
	packetBytes = 1500
	// recoveryRoundTrips is how long a loss burst blocks its connection.
	recoveryRoundTrips = 1.25
)

// link is the state of one connection. Only the connection's reader uses it.
type link struct {
	emulator            *Emulator
	from                topology.NodeID
	source, destination int // Region indexes.
	random              *rand.Rand
	lastArrival         time.Duration
	headerBytes         int
	queue               frameQueue // The scheduler's mutex guards it.

	// jitter is the latest draw, which holds for jitterInterval under jitterSettings.
	jitter         time.Duration
	jitterInterval uint64
	jitterSettings *Settings
}

func (e *Emulator) newLink(from topology.NodeID) *link {
	seed := hashValues(e.settings.Load().Seed, uint64(from), uint64(e.self), e.linkCount.Add(1))
	return &link{
		emulator: e, from: from,
		source: e.layout.GetRegion(from), destination: e.layout.GetRegion(e.self),
		random: rand.New(rand.NewPCG(seed, ^seed)),
	}
}

func (l *link) scheduleFrame(sentAt time.Duration, tag uint64, payload []byte) {
	settings := l.emulator.settings.Load()
	if settings.Network.isPartitioned(l.source, l.destination) {
		return
	}
	arrival := l.computeArrival(settings, sentAt, l.headerBytes+len(payload))
	l.emulator.scheduler.scheduleFrame(queuedFrame{arrival: arrival, sentAt: sentAt, tag: tag, payload: payload, queue: &l.queue})
}

// computeArrival returns the host time at which the connection's next frame arrives.
func (l *link) computeArrival(settings *Settings, sentAt time.Duration, byteCount int) time.Duration {
	network := &settings.Network
	arrival := sentAt + network.GetDelay(l.source, l.destination)
	if l.source != l.destination {
		arrival += l.drawJitter(settings, sentAt)
		if l.drawLoss(network, byteCount) {
			arrival += time.Duration(recoveryRoundTrips * float64(network.RTT[l.source][l.destination]))
		}
	}
	l.lastArrival = max(l.lastArrival, arrival)
	return l.lastArrival
}

// drawJitter hashes the node pair and the resampling interval, so that all of
// the pair's connections see the same value without sharing state.
func (l *link) drawJitter(settings *Settings, sentAt time.Duration) time.Duration {
	jitter := &settings.Network.Jitter
	if jitter.Distribution == "" {
		return 0
	}
	if interval := uint64(sentAt / jitter.Resample); interval != l.jitterInterval || settings != l.jitterSettings {
		hash := hashValues(settings.Seed, uint64(l.from), uint64(l.emulator.self), interval)
		l.jitter, l.jitterInterval, l.jitterSettings = jitter.getQuantile((float64(hash>>12)+0.5)/(1<<52)), interval, settings
	}
	return l.jitter
}

// drawLoss reports whether a loss burst starts at any packet of a frame.
func (l *link) drawLoss(network *Network, byteCount int) bool {
	burstRate := network.LossRate[l.source][l.destination] / max(network.LossBurstPackets, 1)
	packetCount := (byteCount + packetBytes - 1) / packetBytes
	return burstRate > 0 && l.random.Float64() >= math.Pow(1-burstRate, float64(packetCount))
}

func hashValues(values ...uint64) uint64 {
	encoded := make([]byte, 0, 32)
	for _, value := range values {
		encoded = binary.LittleEndian.AppendUint64(encoded, value)
	}
	return xxhash.Sum64(encoded)
}
