package localclustertest

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// The host has stalled if some work has waited for minStall during a sampleInterval.
	sampleInterval, minStall = 100 * time.Millisecond, 30 * time.Millisecond
	// stallRecoveryTime is how long nodes may refuse calls after a stall.
	stallRecoveryTime = 3 * time.Second
)

// lastSampleTime and lastStallTime are set by monitorStalls.
var lastSampleTime, lastStallTime atomic.Pointer[time.Time]

var startStallMonitor = sync.OnceFunc(func() {
	lastSampleTime.Store(new(time.Time))
	lastStallTime.Store(new(time.Time))
	go monitorStalls()
})

// HasHostStalled reports whether the host has withheld CPU time, memory or its disk since shortly before startTime.
// The evidence comes from the kernel, so a server that fails on an idle host has no such excuse.
func HasHostStalled(startTime time.Time) bool {
	startStallMonitor()
	for now := time.Now(); lastSampleTime.Load().Before(now); {
		time.Sleep(sampleInterval / 10)
	}
	return lastStallTime.Load().After(startTime.Add(-stallRecoveryTime))
}

func monitorStalls() {
	previous, previousTime := readWaitTimes(), time.Now()
	for {
		time.Sleep(sampleInterval)
		current, now := readWaitTimes(), time.Now()
		maxWait := now.Sub(previousTime) - sampleInterval
		for source, total := range previous {
			maxWait = max(maxWait, current[source]-total)
		}
		if maxWait >= minStall {
			lastStallTime.Store(&now)
		}
		lastSampleTime.Store(&now)
		previous, previousTime = current, now
	}
}

// readWaitTimes returns the total pressure by resource name, and the stolen time by CPU number. It omits what the kernel does not report.
func readWaitTimes() map[any]time.Duration {
	totals := map[any]time.Duration{}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return totals
	}
	for _, resource := range []string{"cpu", "io", "memory"} {
		if pressure, err := proc.PSIStatsForResource(resource); err == nil && pressure.Some != nil {
			totals[resource] = time.Duration(pressure.Some.Total) * time.Microsecond
		}
	}
	if stat, err := proc.Stat(); err == nil {
		for number, cpu := range stat.CPU {
			totals[number] = time.Duration(cpu.Steal * float64(time.Second))
		}
	}
	return totals
}
