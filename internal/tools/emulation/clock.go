package emulation

import (
	"math"
	"sync"
	"time"

	"github.com/forestamp/forestamp/internal/server/hrtimer"
)

// maxDriftPPM keeps the emulated monotonic clock advancing.
const maxDriftPPM = 1_000_000

// ClockError is the error of one node's clocks. It is a function of the true
// time, so a restarted process continues with the same wall clock.
type ClockError struct {
	// Offset is the wall clock's error at Epoch. A clock step adds to it.
	Offset time.Duration `json:"offset_ns"`
	// MonotonicOffset is added to the monotonic clock. It must never decrease.
	MonotonicOffset time.Duration `json:"monotonic_offset_ns,omitzero"`
	// DriftPPM is the rate error of the wall and monotonic clocks.
	DriftPPM float64 `json:"drift_ppm"`
	// Epoch is the true time from which drift accumulates. If it is zero, drift
	// accumulates from the creation of the Clock.
	Epoch time.Time `json:"epoch,omitzero"`
}

// Step adds step to the wall clock.
func (e *ClockError) Step(step time.Duration) { e.Offset += step }

// SetDrift changes the drift at the true time now. Accumulated error remains.
func (e *ClockError) SetDrift(driftPPM float64, now time.Time) {
	if !e.Epoch.IsZero() {
		e.Offset += e.getDrift(now.Sub(e.Epoch))
	}
	e.DriftPPM, e.Epoch = driftPPM, now
}

func (e *ClockError) getDrift(elapsed time.Duration) time.Duration {
	return time.Duration(float64(elapsed) * e.DriftPPM / 1e6)
}

// Clock is a monotonic and a wall clock with an injected error. It is safe for
// concurrent use.
type Clock struct {
	createdAt time.Time

	mutex      sync.Mutex
	clockError ClockError
	// The monotonic clock was monotonicBase at host time hostBase.
	hostBase, monotonicBase time.Duration
}

// NewClock returns a Clock with the given error. With the zero ClockError it
// reads the host's clocks unchanged.
func NewClock(clockError ClockError) *Clock {
	clock := &Clock{createdAt: time.Now(), hostBase: hrtimer.Now()}
	clock.SetError(clockError)
	return clock
}

// SetError replaces the error. A change of the drift does not step the monotonic clock.
func (c *Clock) SetError(clockError ClockError) {
	if clockError.Epoch.IsZero() {
		clockError.Epoch = c.createdAt
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := hrtimer.Now()
	c.monotonicBase, c.hostBase = c.convertToMonotonic(now)+clockError.MonotonicOffset-c.clockError.MonotonicOffset, now
	c.clockError = clockError
}

func (c *Clock) convertToMonotonic(hostTime time.Duration) time.Duration {
	elapsed := hostTime - c.hostBase
	return c.monotonicBase + elapsed + c.clockError.getDrift(elapsed)
}

// GetMonotonic returns the emulated time since the creation of the Clock.
func (c *Clock) GetMonotonic() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.convertToMonotonic(hrtimer.Now())
}

// GetWall returns the emulated time since the Unix epoch.
func (c *Clock) GetWall() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	return time.Duration(now.UnixNano()) + c.clockError.Offset + c.clockError.getDrift(now.Sub(c.clockError.Epoch))
}

// GetSleepDuration returns the real time until GetMonotonic reaches deadline,
// or 0 if it already has.
func (c *Clock) GetSleepDuration(deadline time.Duration) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	remaining := float64(deadline) - float64(c.convertToMonotonic(hrtimer.Now()))
	return time.Duration(min(max(math.Ceil(remaining/(1+c.clockError.DriftPPM/1e6)), 0), math.MaxInt64/2))
}
