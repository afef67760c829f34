package emulated

import (
	"context"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/internal/tools/bench/events"
	"github.com/forestamp/forestamp/internal/tools/bench/load"
	"github.com/forestamp/forestamp/internal/tools/bench/monitor"
	"github.com/forestamp/forestamp/internal/tools/bench/report"
	"github.com/forestamp/forestamp/internal/tools/bench/scenario"
)

func (c *cluster) Supervise(ctx context.Context, start time.Time, loadEnded <-chan struct{}, measurements *report.Measurements) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return events.Run(ctx, c.Scenario, start, loadEnded, c.injector) })
	group.Go(func() error { return c.changeGroups(ctx, start, &measurements.Findings) })
	group.Go(func() error {
		c.profiler.WriteProfiles(ctx, start, c.Progress)
		return nil
	})
	var initialCPUTimes, finalCPUTimes []time.Duration
	group.Go(func() error {
		_ = load.SleepUntil(ctx, start) // An aborted run reports its usage so far.
		initialHostTime := getHostCPUTime()
		initialCPUTimes = c.listCPUTimes()
		_ = load.SleepUntil(ctx, start.Add(c.Scenario.Duration.ToDuration()))
		finalCPUTimes = c.listCPUTimes()
		measurements.HostCPUTime += getHostCPUTime() - initialHostTime
		return nil
	})
	observations := c.servers.Observe(ctx, start)
	err := group.Wait()
	// Unlike the metrics, the kernel's figures cover killed processes completely.
	for id, node := range c.processes.GetNodes() {
		observations[id].Metrics[monitor.CPUMetric] = (finalCPUTimes[id] - initialCPUTimes[id]).Seconds()
		observations[id].PeakRSSBytes = node.GetUsage().PeakRSSBytes
	}
	measurements.Servers = monitor.MergeObservations(measurements.Servers, observations)
	return err
}

func (c *cluster) listCPUTimes() (times []time.Duration) {
	for _, node := range c.processes.GetNodes() {
		times = append(times, node.GetUsage().CPUTime)
	}
	return times
}

// getHostCPUTime returns the busy time since boot of the cores in this process's affinity mask,
// which the servers inherit, or 0 on a system without /proc.
func getHostCPUTime() time.Duration {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	return sumAllowedCPUTimes(files)
}

func sumAllowedCPUTimes(files procfs.FS) (sum time.Duration) {
	self, err := files.Self()
	if err != nil {
		return 0
	}
	// Both are zero after an error.
	status, _ := self.NewStatus()
	stat, _ := files.Stat()
	for _, index := range status.CpusAllowedList {
		cpu := stat.CPU[int64(index)]
		sum += scenario.Seconds(cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal).ToDuration()
	}
	return sum
}
