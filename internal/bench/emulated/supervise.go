package emulated

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/internal/bench"
	"github.com/forestamp/forestamp/internal/bench/events"
	"github.com/forestamp/forestamp/internal/bench/load"
	"github.com/forestamp/forestamp/internal/bench/report"
	"github.com/forestamp/forestamp/internal/localcluster"
)

const (
	// maxProfiledNodeCount is the number of servers that write profiles.
	maxProfiledNodeCount = 3
	// profileLead keeps the cost of starting the profilers out of the measured load.
	profileLead = time.Second
)

func (c *cluster) Supervise(ctx context.Context, start time.Time, loadEnded <-chan struct{}, measurements *report.Measurements) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return events.Run(ctx, c.Scenario, start, loadEnded, c.injector) })
	if c.ProfileDirectory != "" {
		group.Go(func() error { return c.writeProfiles(ctx, start, loadEnded) })
	}
	var initialCounters map[string]uint64
	group.Go(func() (err error) {
		if err := load.SleepUntil(ctx, start); err != nil {
			return err
		}
		initialCPUTime := c.getUsage().CPUTime
		if initialCounters, err = c.processes.GetCounters(ctx); err != nil {
			return err
		}
		_ = load.SleepUntil(ctx, start.Add(c.Scenario.Duration.ToDuration())) // An aborted run reports its usage so far.
		measurements.ServerCPUTime += c.getUsage().CPUTime - initialCPUTime
		return nil
	})
	err := group.Wait()
	measurements.ServerPeakRSSBytes = max(measurements.ServerPeakRSSBytes, c.getUsage().PeakRSSBytes)
	counters, countersErr := c.processes.GetCounters(context.WithoutCancel(ctx))
	for name, count := range counters {
		measurements.ServerCounters[name] += count - min(count, initialCounters[name]) // A restart resets a process's counters.
	}
	return errors.Join(err, countersErr)
}

// getUsage returns the CPU time of all servers and the peak RSS of the largest.
func (c *cluster) getUsage() (total localcluster.Usage) {
	for _, node := range c.processes.GetNodes() {
		usage := node.GetUsage()
		total.CPUTime += usage.CPUTime
		total.PeakRSSBytes = max(total.PeakRSSBytes, usage.PeakRSSBytes)
	}
	return total
}

// writeProfiles profiles this process and servers of different regions and groups during the load.
func (c *cluster) writeProfiles(ctx context.Context, start time.Time, loadEnded <-chan struct{}) error {
	if err := load.SleepUntil(ctx, start.Add(-profileLead)); err != nil {
		return err
	}
	directory, err := filepath.Abs(c.ProfileDirectory)
	if err != nil {
		return err
	}
	getPath := func(name, kind string) string {
		return bench.GetRunPath(filepath.Join(directory, fmt.Sprintf("%s.%s.pprof", name, kind)), c.Scenario, c.seed)
	}
	layout := c.processes.GetLayout()
	var nodes []*localcluster.Node
	for index := range min(maxProfiledNodeCount, layout.RegionCount) {
		node := c.processes.GetNode(layout.GetNode(2*index%layout.RegionCount, index%layout.GroupCount))
		if err := node.StartCPUProfile(getPath(node.GetName(), "cpu")); err != nil {
			return err
		}
		nodes = append(nodes, node)
	}
	err = bench.WriteFile(getPath("generator", "cpu"), func(output io.Writer) error {
		if err := pprof.StartCPUProfile(output); err != nil {
			return err
		}
		<-loadEnded
		pprof.StopCPUProfile()
		return nil
	})
	for _, node := range nodes {
		if err := errors.Join(node.StopCPUProfile(), node.WriteHeapProfile(getPath(node.GetName(), "heap"))); err != nil {
			c.Progress.Printf("no profile of %s, which an event may have terminated: %v", node.GetName(), err)
			_ = os.Remove(getPath(node.GetName(), "cpu")) // It is incomplete.
		}
	}
	return err
}
