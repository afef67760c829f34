package monitoring

import (
	"math/rand/v2"
	"time"

	"github.com/forestamp/forestamp/internal/server/api"
	"github.com/forestamp/forestamp/internal/server/host"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const (
	// The samples cover about 10 s of running time. A pause of any length is one sample.
	slownessSampleCount    = 100
	slownessSampleInterval = 100 * time.Millisecond
	// A sample that is taken more than maxWakeDelay late shows that the process could not run.
	maxWakeDelay = 20 * time.Millisecond
	// A node is slow from slowSampleCount stalled or trailing samples on, until they fall to recoveredSampleCount.
	slowSampleCount      = 40
	recoveredSampleCount = 20
)

type slownessSample struct{ isStalled, isTrailing bool }

// slownessWindow tells an operator that the node stays slow. The protocol's own estimate,
// which is one input, changes within a second and sees nothing on an idle cluster.
type slownessWindow struct {
	samples   [slownessSampleCount]slownessSample
	nextIndex int
	isSlow    bool
}

func (w *slownessWindow) addSample(sample slownessSample) *adminv1.Slowness {
	w.samples[w.nextIndex], w.nextIndex = sample, (w.nextIndex+1)%slownessSampleCount
	var stalledCount, trailingCount int
	for _, sample := range w.samples {
		if sample.isStalled {
			stalledCount++
		} else if sample.isTrailing {
			trailingCount++
		}
	}
	count := stalledCount + trailingCount
	w.isSlow = count >= slowSampleCount || w.isSlow && count > recoveredSampleCount
	return &adminv1.Slowness{
		IsSlow: w.isSlow, StalledShare: float64(stalledCount) / slownessSampleCount, TrailingShare: float64(trailingCount) / slownessSampleCount,
	}
}

// isExecutionTrailing excuses a node that has nothing to execute. The protocol's estimate also
// covers the wait for decisions, which varies widely in an idle group without a fast quorum.
func isExecutionTrailing(health api.Health, executionLag time.Duration) bool {
	return health.IsLagging && executionLag > 0
}

// monitorSlowness samples at random intervals, since fixed ones could be in phase with a periodic stall such as a CPU quota.
func (m *Monitor) monitorSlowness() {
	var window slownessWindow
	for {
		startedAt, interval := time.Now(), rand.N(2*slownessSampleInterval)
		if !host.SleepContext(m.Context, interval) {
			return
		}
		m.slowness.Store(window.addSample(slownessSample{
			isStalled: time.Since(startedAt)-interval > maxWakeDelay, isTrailing: m.isReady() && isExecutionTrailing(m.GetHealth(), m.sources.Replica.GetStatus().ExecutionLag),
		}))
	}
}
