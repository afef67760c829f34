package pacing

import (
	"math"
	"time"
)

// maxCredit is the unused time that a rate carries over, so that a late timer does not lower it.
const maxCredit = 20 * time.Millisecond

// Unlimited is a rate without a bound.
const Unlimited = math.MaxFloat64

// Bounds is the range of a Flow's rate, in bytes per second.
type Bounds struct {
	// Min is granted however congested the disk is. It is positive, and takes precedence over Max.
	Min float64
	// Max is not exceeded however idle the disk is.
	Max float64
}

// yieldFactor is the ratio of the bounds that GetBounds returns.
const yieldFactor = 4

// GetBounds returns the bounds of work that should run at bytesPerSecond, and may take yieldFactor times as long.
func GetBounds(bytesPerSecond float64) Bounds {
	return Bounds{Min: bytesPerSecond / yieldFactor, Max: bytesPerSecond}
}

// flowState is the part of a Flow that the scheduler uses.
type flowState struct {
	bounds  Bounds
	readyAt time.Duration // The result of the last reservation.
}

// scheduler divides the rate of its controller among flows, in the order of their reservations. Like that, it has no I/O.
type scheduler struct {
	controller
	readyAt time.Duration // When the shared rate has covered all reservations.
}

// reserveBytes charges flow for byteCount bytes that it has processed, and returns when it may continue.
func (s *scheduler) reserveBytes(now time.Duration, flow *flowState, byteCount int) time.Duration {
	s.addBytes(now, byteCount)
	advance := func(readyAt time.Duration, bytesPerSecond float64) time.Duration {
		return max(readyAt+time.Duration(float64(byteCount)/bytesPerSecond*float64(time.Second)), now-maxCredit)
	}
	earliest, latest := advance(flow.readyAt, flow.bounds.Max), advance(flow.readyAt, flow.bounds.Min)
	// Work at its minimum rate uses up the shared rate, but leaves no debt that would outlast the congestion.
	granted := min(advance(s.readyAt, s.bytesPerSecond), latest)
	s.readyAt, flow.readyAt = max(s.readyAt, granted), min(max(granted, earliest), latest)
	return flow.readyAt
}
