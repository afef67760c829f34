package replica

import (
	"sync/atomic"
)

const (
	// A slow operation adds slowWeight to the score and any other subtracts 1, so the score
	// rises if more than one in five is slow.
	slowWeight    = 4
	slowThreshold = 3 * slowWeight
	maxSlowScore  = 16 * slowWeight
)

// slownessFilter tells operations that are often slow from those that the kernel
// preempts now and then. Concurrent calls may lose an observation.
type slownessFilter struct{ score atomic.Int32 }

func (f *slownessFilter) observeOperation(isSlow bool) {
	if score := f.score.Load(); isSlow {
		f.score.Store(min(score+slowWeight, maxSlowScore))
	} else if score > 0 {
		f.score.Store(score - 1)
	}
}

func (f *slownessFilter) isOftenSlow() bool { return f.score.Load() >= slowThreshold }
