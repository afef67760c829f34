package protocol

import (
	"math"
	"time"
)

// DecayDuration returns value, halved for each halfLife of elapsed.
func DecayDuration(value, elapsed, halfLife time.Duration) time.Duration {
	return time.Duration(float64(value) * math.Exp2(-float64(elapsed)/float64(halfLife)))
}
