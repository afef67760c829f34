package host

import (
	"time"

	"github.com/forestamp/forestamp/internal/server/hrtimer"
)

// Clock is a node's source of time. It is safe for concurrent use.
type Clock interface {
	// GetMonotonic returns the time since the creation of the Clock. It never decreases.
	GetMonotonic() time.Duration
	// GetWall returns the time since the Unix epoch. It may step.
	GetWall() time.Duration
	// GetSleepDuration returns the real time until GetMonotonic reaches deadline,
	// or 0 if it already has.
	GetSleepDuration(deadline time.Duration) time.Duration
}

// systemClock reads the host's clocks.
type systemClock struct{ origin time.Duration }

func NewSystemClock() Clock { return systemClock{hrtimer.Now()} }

func (c systemClock) GetMonotonic() time.Duration { return hrtimer.Now() - c.origin }

func (systemClock) GetWall() time.Duration { return time.Duration(time.Now().UnixNano()) }

func (c systemClock) GetSleepDuration(deadline time.Duration) time.Duration {
	// The bound lets a caller add the result to the current time without overflow.
	const maxDuration = 1 << 62
	now := c.GetMonotonic()
	return min(max(deadline, now)-now, maxDuration)
}
