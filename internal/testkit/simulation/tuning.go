package simulation

import (
	"time"

	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/node"
	"github.com/forestamp/forestamp/internal/state"
)

// nodeSettings holds the constants in which the nodes of a cluster may differ.
type nodeSettings struct {
	Tuning     node.Tuning
	QueueBytes int
}

var defaultSettings = nodeSettings{node.DefaultTuning, protocol.DefaultQueueBytes}

// drawSettings returns base with each constant replaced, with the given probability, by
// a value that makes some rare branch common.
func drawSettings(s *scheduler, base nodeSettings, probability float64) nodeSettings {
	varyDuration := func(value *time.Duration, low, high time.Duration) {
		if s.drawBool(probability) {
			*value = s.drawLogUniform(low, high)
		}
	}
	network, health, coordinator, execution := &base.Tuning.Network, &base.Tuning.Health, &base.Tuning.Coordinator, &base.Tuning.Execution
	varyValue(s, probability, &base.QueueBytes, 16<<10, 64<<10, 64<<10, 512<<10, protocol.DefaultQueueBytes) // A few requests fill the smallest.

	varyValue(s, probability, &network.LocalFramesPerSecond, 100, 1000, 100_000)
	varyDuration(&network.RemoteInterval, 100*microsecond, 20*millisecond)
	varyDuration(&network.LazyDelay, 100*microsecond, 50*millisecond)
	varyDuration(&network.LazySlack, 10*microsecond, 50*millisecond)
	varyValue(s, probability, &network.SecondRouteBytesPerSecond, 0, 2000, 1<<30)

	varyDuration(&health.UpdateInterval, 8*millisecond, 100*millisecond)
	varyDuration(&health.IntervalPerGroup, 100*microsecond, 10*millisecond)
	varyDuration(&health.SlowLag, millisecond, 500*millisecond)
	varyDuration(&health.SlowHold, 10*millisecond, 2*time.Second)
	varyValue(s, probability, &health.JitterFactor, 0, 0.5, 3)
	varyDuration(&health.MinMargin, 10*microsecond, 50*millisecond)

	varyValue[state.Slot](s, probability, &coordinator.StampPeriod, 1, 5, 25)
	varyDuration(&coordinator.RestampMargin, 8*millisecond, 100*millisecond)
	varyDuration(&coordinator.LatenessHalfLife, 10*millisecond, 10*time.Second)
	varyDuration(&coordinator.QueueAllowance, 20*millisecond, time.Second)
	varyValue(s, probability, &coordinator.BaseWindow, 4, 32, 1024)
	varyValue(s, probability, &coordinator.MaxAdmissionWait, 0, 20*millisecond, 2*time.Second)

	varyValue[state.Slot](s, probability, &base.Tuning.Ordering.ReservedSlots, 1, 25, 100, 1000)

	varyValue(s, probability, &execution.StepAttempts, 1, 1, 3, 1024)
	varyValue(s, min(2*probability, 1), &execution.ForkAttempts, 1, 1, 4, 16)
	varyDuration(&execution.WriteInterval, 100*microsecond, 300*millisecond)
	varyDuration(&execution.ShareSpan, millisecond, 10*time.Second)
	varyDuration(&execution.ShareDelay, 10*microsecond, 100*millisecond)
	varyDuration(&execution.PullDelay, 10*millisecond, time.Second)
	varyValue(s, probability, &execution.DeferDelay, 0, 5*millisecond, 50*millisecond, 300*millisecond, 10*time.Second)
	if base.QueueBytes < protocol.DefaultQueueBytes { // The programs of the workload are short.
		execution.MinEvictedBytes = 0
	}
	return base
}

func varyValue[T any](s *scheduler, probability float64, value *T, choices ...T) {
	if s.drawBool(probability) {
		*value = drawElement(s, choices...)
	}
}
