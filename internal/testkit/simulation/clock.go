package simulation

import (
	"time"

	"github.com/forestamp/forestamp/internal/protocol/node"
)

// startTime is the correct wall time at which every run starts.
const startTime = 1_800_000_000 * time.Second

// hostClock is the oscillator of one host and the wall clock derived from it.
type hostClock struct {
	baseTime      time.Duration // True time of the last change of drift.
	baseMonotonic time.Duration // Reading at baseTime.
	drift         float64       // Relative rate error.
	wallOffset    time.Duration // Wall clock minus monotonic clock.
}

func (c *hostClock) getMonotonic(now time.Duration) time.Duration {
	elapsed := now - c.baseTime
	return c.baseMonotonic + elapsed + time.Duration(float64(elapsed)*c.drift)
}

func (c *hostClock) getTime(now time.Duration) node.Time {
	monotonic := c.getMonotonic(now)
	return node.Time{Monotonic: monotonic, Wall: monotonic + c.wallOffset}
}

// getDelayUntil returns the true duration after which the monotonic clock has
// passed monotonic.
func (c *hostClock) getDelayUntil(now, monotonic time.Duration) time.Duration {
	remaining := min(monotonic-c.getMonotonic(now), time.Hour)
	return time.Duration(float64(max(remaining, 0))/(1+c.drift)) + time.Microsecond
}

func (c *hostClock) setDrift(now time.Duration, drift float64) {
	c.baseTime, c.baseMonotonic, c.drift = now, c.getMonotonic(now), drift
}

// setWallError steps the wall clock to the correct time plus wallError.
func (c *hostClock) setWallError(now, wallError time.Duration) {
	c.wallOffset = startTime + now + wallError - c.getMonotonic(now)
}

// resetMonotonic moves the origin of the monotonic clock and keeps the wall clock.
func (c *hostClock) resetMonotonic(now, monotonic time.Duration) {
	c.wallOffset = c.getTime(now).Wall - monotonic
	c.baseTime, c.baseMonotonic = now, monotonic
}

// stepMonotonic advances the monotonic clock by step, as the migration of a virtual machine can,
// and keeps the wall clock.
func (c *hostClock) stepMonotonic(now, step time.Duration) {
	c.resetMonotonic(now, c.getMonotonic(now)+step)
}
